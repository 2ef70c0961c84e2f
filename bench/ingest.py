#!/usr/bin/python3
"""Measures what nodes take in, and what a byte costs, on local clusters that it starts and removes.

bench/floor.cpp and bench/roof.cpp give the limits. journal/figures-local.md and cost-of-a-byte.md explain the
figures, of which those of CPU are seconds for a GB.
"""

import argparse
import contextlib
import json
import os
import re
import signal
import subprocess
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path

from local import ROOT, WRITE_ONLY, Cluster, Figures

WRITE = (*WRITE_ONLY, "--borrow", "--block-size", "4MiB")


@contextlib.contextmanager
def on_cores(cores: set[int]) -> Iterator[None]:
    """Confines the processes that start meanwhile."""
    before = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, before)


@contextlib.contextmanager
def started(options: argparse.Namespace, nodes: int, tls: str) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory(prefix="cairn-ingest-", dir=options.folder) as folder:
        cluster = Cluster(options, Path(folder, "cluster"))
        try:
            # Large enough for files of the full size.
            capacity = nodes * max(2 * options.bytes, 16 << 30)
            cluster.cairn("up", cluster.folder, "--nodes", nodes, "--tls", tls, "--capacity", capacity)
            yield cluster
        finally:
            cluster.cairn("down", cluster.folder)


def floor(options: argparse.Namespace) -> Figures:
    with tempfile.TemporaryDirectory(prefix="cairn-floor-", dir=options.folder) as folder:
        job = json.loads(subprocess.check_output([options.build / "bin/floor_bench", folder, "--bytes",
                                                  str(options.bytes), "--streams", str(4 * options.ranks)]))
    return {"stall_s": job["stall_s"] * options.bytes / job["bytes"],
            "node_cpu": job["receiver_cpu_s"] / job["bytes"] * 1e9}


def received_bytes(cluster: Cluster) -> int:
    return sum(file.stat().st_size for file in cluster.folder.glob("node-*/shards/*"))


def checkpoint(options: argparse.Namespace, tls: str) -> Figures:
    with started(options, options.nodes, tls) as cluster, cluster.drain_held():
        # A node pays once for the first use of its memory.
        cluster.bench(*WRITE, size=options.bytes // 4, versions=1)
        cpu_s, received = cluster.node_cpu_s(), received_bytes(cluster)
        job = cluster.bench(*WRITE, "--run", "timed", versions=1)
        cpu_s, received = cluster.node_cpu_s() - cpu_s, received_bytes(cluster) - received
        cluster.cairn("verify", "timed", "newest")
    return {"stall_s": job["stall_s"]["median"], "node_cpu": cpu_s / received * 1e9}


def both_ways(output: str) -> Figures:
    return {f"{way}_{name}": value for way, figures in json.loads(output).items()
            for name, value in figures.items()}


def one_node(options: argparse.Namespace, tls: str, stand_in: bool = False) -> Figures:
    """The node has cores of its own, and the sender the rest. The three other nodes are idle."""
    cores = sorted(os.sched_getaffinity(0))
    own, rest = set(cores[:options.cores]), set(cores[options.cores:])
    if not rest:
        raise SystemExit("--cores leaves none for the sender")
    with started(options, 4, tls) as cluster, on_cores(rest):
        # With an address of its own, it does not leave a part of its cores to the others.
        cluster.cairn("down", cluster.folder)
        config = cluster.folder / "cluster.toml"
        config.write_text(config.read_text().replace('address = "127.0.0.1:', 'address = "127.0.0.2:', 1))
        if stand_in:
            # The scrub would find that the stand-in keeps little of each shard.
            config.write_text(re.sub(r"scrub_rate = .*", 'scrub_rate = "1KiB/s"', config.read_text()))
        preload = [f"LD_PRELOAD={options.build / 'lib/libfast_disk.so'}"] if stand_in else []
        with on_cores(own):
            cluster.run("env", *preload, options.build / "bin/cairn", "up", cluster.folder)
        pid = (cluster.folder / "node-0.pid").read_text().strip()
        return both_ways(cluster.run(options.build / "bin/replay_bench", config, pid,
                                     "--bytes", options.bytes, "--shard", options.shard << 10,
                                     "--threads", len(rest), *(["--ends-only"] if stand_in else [])))


def roof(options: argparse.Namespace) -> Figures:
    return both_ways(subprocess.check_output(
        [options.build / "bin/roof_bench", f"--bytes={options.bytes}", f"--shard={options.shard << 10}",
         f"--cores={options.cores}"], text=True))


def small_ranks(options: argparse.Namespace, effort: str) -> Figures:
    """The main job as a crowded host has it, with 8 MB for each rank. The CPU time is the ranks' own."""
    with started(options, options.nodes, "always") as cluster, cluster.drain_held():
        job = cluster.bench("--no-readers", "--no-archive", "--no-read-back", "--effort", effort,
                            "--data", options.data, "--restart-ranks", options.ranks,
                            size=8_000_000 * options.ranks, versions=6)
    gb = job["bytes"] / 1e9
    return {"first_cpu": job["client_cpu_s"]["each"][0] / gb, "write_cpu": job["client_cpu_s"]["median"] / gb,
            "restart_cpu": job["restart_cpu_s"] / gb, "ratio": job["compression_ratio"]}


PARTS: dict[str, Callable[[argparse.Namespace], Figures]] = {
    "floor": floor,
    "plain": lambda options: checkpoint(options, "off"),
    "tls": lambda options: checkpoint(options, "always"),
    "one-plain": lambda options: one_node(options, "off"),
    "one-tls": lambda options: one_node(options, "always"),
    "fast-plain": lambda options: one_node(options, "off", stand_in=True),
    "fast-tls": lambda options: one_node(options, "always", stand_in=True),
    "roof": roof,
    "ranks-fast": lambda options: small_ranks(options, "fast"),
    "ranks-best": lambda options: small_ranks(options, "best"),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("parts", nargs="*", help=f"of {', '.join(PARTS)}; by default all")
    parser.add_argument("--build", type=lambda text: Path(text).resolve(), default=ROOT / "build")
    parser.add_argument("--folder", default="/var/tmp", help="on the disk to measure; /dev/shm for memory")
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--ranks", type=int, default=32)
    parser.add_argument("--cores", type=int, default=12, help="of the node that is measured alone")
    parser.add_argument("--bytes", type=int, default=2 << 30, help="in one version")
    parser.add_argument("--shard", type=int, default=494, help="in KiB; a large rank's have 1022")
    parser.add_argument("--data", default="field", help="of the small ranks, as for `cairn bench`")
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    if unknown := set(options.parts) - set(PARTS):
        parser.error(f"there is no part {unknown.pop()}")
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the cluster is removed.
    for part in (options.parts or list(PARTS)) * options.rounds:
        print(part, *(f"{name}={value:.2f}" for name, value in PARTS[part](options).items()), flush=True)


if __name__ == "__main__":
    main()
