"""Times the ways to read many blocks, on a local cluster that it starts: see journal/figures-interfaces.md.

    make all && /usr/bin/python3 bench/interfaces/reads.py [PART...]
"""

import argparse
import json
import os
import subprocess
import tempfile
from collections.abc import Callable
from pathlib import Path

KIB = 1 << 10
MIB = 1 << 20
Blocks = tuple[str, int, int, str]


class Bench:
    def __init__(self, programs: Path, cluster: Path) -> None:
        self.programs = programs
        self.environment = os.environ | {"CAIRN_CONFIG": str(cluster / "client.toml")}
        self.archive = cluster / "cluster.toml"
        self.written: set[Blocks] = set()

    def run(self, program: str, *words: object) -> str:
        return subprocess.check_output([self.programs / program, *map(str, words)], env=self.environment,
                                       text=True)

    def blocks(self, count: int, size: int, layout: str) -> Blocks:
        blocks = (f"{layout}-{count}-{size}", count, size, layout)
        if blocks not in self.written:
            self.run("read_loops", *blocks, "write")
            self.run("cairn", "persist", blocks[0], 1)
            self.written.add(blocks)
        return blocks

    def archive_bytes(self) -> int:
        nodes = json.loads(self.run("cairn", "status", "--json"))["nodes"]
        return sum(node["archive_bytes_read"] for node in nodes)

    def read(self, blocks: Blocks, order: str, way: str, *, evicted_by: str = "",
             alone: bool = False, restarts: bool = False, most: int = 1 << 30) -> None:
        run, _, size, layout = blocks
        if evicted_by:
            self.run("cairn", "evict", run, 1)
            before = self.archive_bytes()
        source = self.archive if alone else "restart" if restarts else evicted_by or "open"
        printed = self.run("read_loops", *blocks, source, order, way, most)
        count, seconds, cpu, received, sent, *calls = map(float, printed.split())
        line = (f"{size:7} B {layout:8} {order:10} {way:7} {seconds:6.3f} s; "
                f"a block: {1e6 * seconds / count:7.1f} us, CPU {1e6 * cpu / count:7.1f}, "
                f"{sent / count:5.2f} sends; {received / count / size:6.2f} bytes for one")
        if calls[-1] > 0:
            line += ", p50/p99/worst " + "/".join(f"{1e6 * call:.0f}" for call in calls)
        if evicted_by:
            line += f", {(self.archive_bytes() - before) / 1e6:.2f} MB evicted, after {evicted_by}"
        print(line + ", from the archive alone" * alone, flush=True)


def in_order(bench: Bench) -> None:
    for size in 256, 4 * KIB, 32 * KIB, MIB, 8 * MIB:
        for way in "many", "loop":
            bench.read(bench.blocks(64 * MIB // size, size, "sorted"), "written", way)


def evicted(bench: Bench) -> None:
    for size in 256, 32 * KIB, MIB, 8 * MIB:
        for way, call in ("many", "restart"), ("loop", "open"), ("loop", "restart"):
            bench.read(bench.blocks(64 * MIB // size, size, "sorted"), "written", way, evicted_by=call)


def scattered(bench: Bench) -> None:
    blocks = bench.blocks(500_000, 256, "shuffled")
    for order in "share6", "share64", "share2000", "stride64", "stride2000", "random":
        bench.read(blocks, order, "many")
    for order in "stride64", "stride2000":
        bench.read(blocks, order, "many", restarts=True)
    bench.read(blocks, "random", "queue")
    for order in "random", "skewed":
        bench.read(blocks, order, "loop", most=5000)
    bench.read(blocks, "share64", "many", evicted_by="open")


def listing(bench: Bench) -> None:
    for call in "", "open":
        bench.read(bench.blocks(2_000_000, 64, "shuffled"), "keys", "list", evicted_by=call)


def other_orders(bench: Bench) -> None:
    cases = [("sorted", "reverse", "many loop threads"), ("sorted", "stride6", "many loop"),
             ("dealt", "keys", "loop"), ("shuffled", "keys", "many loop"), ("shuffled", "written", "loop")]
    for size in 1000, 12_000, 200_000:
        for layout, order, ways in cases:
            for way in ways.split():
                bench.read(bench.blocks(80_000_000 // size, size, layout), order, way, most=20_000)
        for order in "random", "skewed":
            bench.read(bench.blocks(80_000_000 // size, size, "sorted"), order, "loop", most=2000)


def distant(bench: Bench) -> None:
    for size in 1000, 200_000:
        for layout, order in ("sorted", "reverse"), ("sorted", "stride6"), ("shuffled", "keys"):
            for way in "many", "loop":
                bench.read(bench.blocks(80_000_000 // size, size, layout), order, way, evicted_by="open")
        for way in "many", "loop":
            bench.read(bench.blocks(80_000_000 // size, size, "sorted"), "written", way, alone=True)


PARTS: dict[str, Callable[[Bench], None]] = {
    part.__name__: part for part in (in_order, evicted, scattered, listing, other_orders, distant)}


def main() -> None:
    parser = argparse.ArgumentParser(description="Times the ways to read many blocks.")
    parser.add_argument("parts", nargs="*", help=f"of {', '.join(PARTS)}; by default all")
    parser.add_argument("--build", type=Path, default=Path(__file__).resolve().parents[2] / "build")
    parser.add_argument("--folder", default="/dev/shm", help="for the cluster; a disk would hide overhead")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=args.folder) as folder:
        cluster = Path(folder) / "cluster"
        bench = Bench(args.build / "bin", cluster)
        try:
            bench.run("cairn", "up", cluster, "--tls", "always", "--archive-latency", "100ms",
                      "--archive-rate", "400MB/s")
            for part in args.parts or PARTS:
                PARTS[part](bench)
        finally:
            bench.run("cairn", "down", cluster)


if __name__ == "__main__":
    main()
