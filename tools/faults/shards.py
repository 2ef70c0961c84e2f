"""Reads the headers of shards on the nodes' disks, to show which placements a run has really had."""

import contextlib
import os
import struct
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from .groups import SLOTS, first_group, mix
from .history import Recorder

PAGE = 4096
ANEW, THIRD_PARITY = 1 << 15, 1 << 14


class Shard(NamedTuple):
    name: tuple[bytes, int]  # Its segment and index.
    group: int
    slots: int


def shards_in(file: Path) -> Iterator[Shard]:
    """As docs/formats/buffer.md lays them out. The file may be in use."""
    salt, at = mix(int(file.stem.rpartition("-")[2], 16)), 0
    with contextlib.suppress(OSError), file.open("rb", buffering=0) as source:
        while len(masked := os.pread(source.fileno(), 48, at)) == 48:
            header = b"".join(struct.pack("<Q", word ^ mix((salt + at + 8 * number) % 2**64))
                              for number, word in enumerate(struct.unpack("<6Q", masked)))
            magic, index, segment, length, group, slots = struct.unpack("<4sxB2x24sI8xHH", header)
            if magic == b"CSHD":
                yield Shard((segment, index), group, slots)
                at += (63 + length) // PAGE * PAGE
            at += PAGE


class Survey:
    """Of a cluster without racks that began with `nodes` nodes. Each shard on a node is counted once."""

    def __init__(self, nodes: int, recorder: Recorder):
        self.groups = [first_group(nodes, number) for number in range(nodes if nodes > SLOTS else 1)]
        self.recorder = recorder
        self.seen: set[tuple[int, Shard]] = set()

    def look(self, node: int, folder: Path) -> None:
        """A shard comes to a spare by a writer's detour, or by a repair beside a node that is away."""
        counts: Counter[str] = Counter()
        for shard in (shard for file in folder.glob("shards/*.shards") for shard in shards_in(file)):
            if (node, shard) not in self.seen:
                self.seen.add((node, shard))
                group = self.groups[shard.group % THIRD_PARITY % len(self.groups)]
                counts.update(shards=1, placed_anew=bool(shard.group & ANEW),
                              of_parity_3=bool(shard.group & THIRD_PARITY),
                              on_spares=node in group and not shard.slots >> group.index(node) & 1)
        self.recorder.note("evidence", **counts)
