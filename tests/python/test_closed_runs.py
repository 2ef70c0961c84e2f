"""A Run that is closed keeps no other job out."""

import contextlib
import json
import subprocess
import time
from pathlib import Path

import cairn

from .support import PATIENCE_S, MiB, paused, save

# Each picks its node at random, so about a quarter meet the paused one.
STORES = 24


def takes(run: cairn.Run) -> bool:
    me = cairn.Participant(0, 1, "next")
    with contextlib.suppress(cairn.Refused), run.begin_next(me, history="trust") as tx:
        tx.put("state", b"next")
    return run.newest() == 2


def test_a_run_closed_beside_a_paused_node_is_free_while_its_process_reads(small_cluster: Path) -> None:
    config = small_cluster / "client.toml"
    me = cairn.Participant(0, 1, "first")
    with contextlib.ExitStack() as stack:
        other, *stores = (stack.enter_context(cairn.connect(config, memory_bytes=8 * MiB))
                          for _ in range(1 + STORES))
        save(other.run("input"), field=b"field").close()
        runs = [store.run(f"r{number}") for number, store in enumerate(stores)]
        for run in runs:
            with run.begin_next(me) as tx:
                tx.put("state", b"first")
        status = json.loads(subprocess.check_output(["cairn", "status", "--json", "--config", config]))
        with paused(small_cluster, f"node-{(status['coordinator'] + 1) % 4}.pid"):
            time.sleep(3)  # Its clients move to other nodes.
            for run in runs:
                run.close()
            time.sleep(1)
        held = [other.run(f"r{number}") for number in range(STORES)]
        end = time.monotonic() + PATIENCE_S
        while held := [run for run in held if not takes(run)]:
            assert time.monotonic() < end, f"{len(held)} runs are still held"
            for store in stores:
                with store.run("input").open(1) as version:
                    version.get("field")
