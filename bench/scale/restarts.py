#!/usr/bin/python3
"""Times a node's start and a coordinator's failover in a local cluster. See journal/figures-scale.md."""

import argparse
import statistics
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tools"))

from faults.cluster import Cluster  # noqa: E402


def wait_log(log: Path, after: int, text: bytes) -> None:
    end = time.monotonic() + 60
    while text not in log.read_bytes()[after:]:
        if time.monotonic() > end:
            raise TimeoutError(f"{log} never said {text!r}")
        time.sleep(0.001)


def one_round(cluster: Cluster, run: str) -> tuple[float, float, float]:
    """Kills the coordinator and starts its node again."""
    cluster.wait_healthy()
    node = cluster.coordinator()
    began = time.monotonic()
    cluster.kill(node)
    cluster.run("newest", run)
    failover = time.monotonic() - began

    log = cluster.dir / "logs" / f"node-{node}.log"
    old = log.stat().st_size
    began = time.monotonic()
    cluster.start_node(node)
    wait_log(log, old, b'"event":"start"')
    listening = time.monotonic() - began
    wait_log(log, old, b"following node")
    return failover, listening, time.monotonic() - began


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="of a cluster that `cairn up` started; it is left stopped")
    parser.add_argument("--run", default="soak")
    parser.add_argument("--rounds", type=int, default=9)
    args = parser.parse_args()
    cluster = Cluster(args.folder.resolve())
    try:
        rounds = [one_round(cluster, args.run) for _ in range(args.rounds)]
    finally:
        cluster.close()
    for name, times in zip(("failover", "start, until it listens", "start, until it serves"), zip(*rounds)):
        print(f"{name}: median {statistics.median(times):.3f} s, {min(times):.3f} to {max(times):.3f}")


if __name__ == "__main__":
    main()
