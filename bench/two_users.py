#!/usr/bin/python3
"""A small job alone, and then beside a large one that saves back to back into a full buffer.

It prints the small job's stalls and the times until its versions were persisted, and the part of the
archive's rate that both used together. It fails if a byte is wrong.
"""

import argparse
import itertools
import os
import signal
import statistics
import sys
import tempfile
import threading
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tools"))
from faults.cluster import Cluster  # noqa: E402

MiB = 1 << 20


def save(cluster: Cluster, run: str, versions: Iterable[int], period_s: float = 0) -> None:
    for version in versions:
        cluster.run("put", run, version, f"data={cluster.dir / run}")
        time.sleep(period_s)


def describe(label: str, versions: list[dict[str, Any]]) -> None:
    for name in "stall_s", "room_wait_s", "drain_s":
        times = [version["times"][name] for version in versions]
        print(f"{label} {name}: median={statistics.median(times):.3f} worst={max(times):.3f} each",
              *(f"{took:.2f}" for took in times))


def measure(cluster: Cluster, options: argparse.Namespace) -> None:
    data = {"small": os.urandom(options.small_mib * MiB), "large": os.urandom(options.large_mib * MiB)}
    data["alone"] = data["small"]
    for run, content in data.items():
        (cluster.dir / run).write_bytes(content)
    over = threading.Event()
    with ThreadPoolExecutor() as pool:
        endless = itertools.takewhile(lambda _: not over.is_set(), itertools.count(1))
        large = pool.submit(save, cluster, "large", endless)
        try:
            if options.latecomer:
                cluster.wait_status("a full buffer", lambda status: any(
                    version["room_wait_s"] > 1 for version in status["open"]))
            save(cluster, "small", range(1, options.versions + 1), options.period)
        finally:
            over.set()
        status = cluster.json("status")
        cluster.run("persist", "small", "newest", "--timeout", "2m")
        cluster.set_archive("rate=0")
        large.result()
    # This comes last, or the room that is kept for it would serve a latecomer.
    cluster.run("persist", "large", "newest")
    cluster.set_archive(f"rate={options.rate_mb}MB/s")
    for version in range(1, 6):
        save(cluster, "alone", [version])
        cluster.run("persist", "alone", version)
    for run, content in data.items():
        if cluster.run("get", run, "newest", "data").out != content:
            raise SystemExit(f"run {run} has wrong bytes")
    describe("alone", cluster.json("ls", "alone"))
    describe("beside", cluster.json("ls", "small"))
    print(f"share={status['drain']['bytes_per_s'] / options.rate_mb / 1e6:.3f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--folder", default="/var/tmp")
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--capacity-mib", type=int, default=600)
    parser.add_argument("--rate-mb", type=int, default=10, help="of the archive, a second")
    parser.add_argument("--large-mib", type=int, default=100)
    parser.add_argument("--small-mib", type=int, default=20)
    parser.add_argument("--period", type=float, default=5, help="seconds between the small job's versions")
    parser.add_argument("--versions", type=int, default=7, help="of the small job")
    parser.add_argument("--latecomer", action="store_true", help="it starts when the buffer is already full")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the cluster is removed.
    with tempfile.TemporaryDirectory(prefix="cairn-users-", dir=options.folder) as folder:
        cluster = Cluster(Path(folder, "cluster"))
        try:
            cluster.up("--nodes", options.nodes, "--capacity", f"{options.capacity_mib}MiB", "--tls",
                       "always", "--archive-rate", f"{options.rate_mb}MB/s")
            measure(cluster, options)
        finally:
            cluster.close()


if __name__ == "__main__":
    main()
