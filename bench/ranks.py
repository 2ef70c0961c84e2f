#!/usr/bin/python3
"""Measures what a rank costs beside its bytes: many ranks on two cores, with TLS and disks in memory.

Prints milliseconds of CPU for each rank, and stalls in seconds. journal/figures-local.md has the figures.
"""

import argparse
import os
import signal
from pathlib import Path

from local import ROOT, WRITE_ONLY, Cluster, Figures, local_cluster


def job(options: argparse.Namespace, cluster: Cluster, rank_bytes: int, *flags: object) -> Figures:
    before = cluster.node_cpu_s()
    seen = cluster.bench("--empty-ranks", 0, "--restart-ranks", options.ranks, *flags,
                         size=options.ranks * rank_bytes, versions=options.versions)
    each = 1e3 / options.ranks
    figures = {"first_cpu": seen["client_cpu_s"]["each"][0] * each,
               "cpu": seen["client_cpu_s"]["median"] * each,
               "nodes_cpu": (cluster.node_cpu_s() - before) * each / options.versions,
               "first_stall": seen["stall_s"]["each"][0], "stall": seen["stall_s"]["median"],
               "ratio": seen["compression_ratio"]}
    if "--no-restart" not in flags:
        figures |= {"restart": seen["restart_s"]["buffer"],
                    "restart_cpu": seen.get("restart_cpu_s", 0) * each}
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=lambda text: Path(text).resolve(), default=ROOT / "build")
    parser.add_argument("--folder", default="/dev/shm")
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--ranks", type=int, default=64)
    parser.add_argument("--versions", type=int, default=5)
    parser.add_argument("--data", default="field", help="as for `cairn bench`")
    options = parser.parse_args()
    options.bytes = options.ranks * 8_000_000
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the cluster is removed.
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[:2])
    with local_cluster(options, tls="always") as cluster, cluster.drain_held():
        os.sched_setaffinity(0, cores[-2:])
        for name, figures in {
            "4KiB": job(options, cluster, 4096, "--block-size", 4096, "--uneven", 0, *WRITE_ONLY),
            "8MB": job(options, cluster, 8_000_000, "--data", options.data, "--no-readers", "--no-archive",
                       "--no-read-back"),
        }.items():
            print(name, *(f"{key}={value:.3f}" for key, value in figures.items()))


if __name__ == "__main__":
    main()
