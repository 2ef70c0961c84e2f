#!/usr/bin/python3
"""Measures the one-machine goals on local clusters that it starts and removes. Prints a line for each part.

journal/figures-local.md explains the figures.
"""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
MIB = 1 << 20
VERSIONS = 4
WRITE_ONLY = ("--no-readers", "--no-restart", "--no-archive", "--no-read-back")

Figures = dict[str, float]


class Cluster:
    def __init__(self, options: argparse.Namespace, folder: Path) -> None:
        self.options = options
        self.folder = folder
        self.environment = {**os.environ, "CAIRN_CONFIG": str(folder / "client.toml")}

    def run(self, *words: object, keep_output: bool = True) -> str:
        output = subprocess.PIPE if keep_output else subprocess.DEVNULL
        done = subprocess.run([str(word) for word in words], env=self.environment, text=True,
                              stdout=output, stderr=subprocess.PIPE)
        if done.returncode != 0:
            raise SystemExit(f"{words} failed: {done.stderr[-1000:]}")
        return done.stdout

    def cairn(self, *words: object, keep_output: bool = True) -> str:
        return self.run(self.options.build / "bin/cairn", *words, keep_output=keep_output)

    def timed(self, *words: object) -> float:
        began = time.monotonic()
        self.cairn(*words, keep_output=False)
        return time.monotonic() - began

    def bench(self, *words: object, size: int = 0, ranks: int = 0, versions: int = VERSIONS) -> Any:
        output = self.cairn("bench", "--json", "--ranks", ranks or self.options.ranks,
                            "--bytes", size or self.options.bytes, "--versions", versions, *words)
        return json.loads(output.splitlines()[-1])

    def set_node_memory(self, node_memory: str) -> None:
        self.cairn("down", self.folder)
        config = self.folder / "cluster.toml"
        kept = [line for line in config.read_text().splitlines() if "node_memory" not in line]
        config.write_text("\n".join([f'node_memory = "{node_memory}"', *kept, ""]))
        self.cairn("up", self.folder)

    def of_nodes(self, name: str) -> list[str]:
        """A file from /proc for each node."""
        return [Path("/proc", pid.read_text().strip(), name).read_text()
                for pid in self.folder.glob("node-*.pid")]

    def node_cpu_s(self) -> float:
        ticks = (int(field) for stat in self.of_nodes("stat") for field in stat.split(")")[-1].split()[11:13])
        return sum(ticks) / os.sysconf("SC_CLK_TCK")

    def node_peak_mib(self) -> float:
        return max(int(status.split("VmHWM:")[1].split()[0]) for status in self.of_nodes("status")) / 1024

    @contextlib.contextmanager
    def drain_held(self) -> Iterator[None]:
        group = int((self.folder / "archive.pid").read_text())
        os.killpg(group, signal.SIGSTOP)
        try:
            yield
        finally:
            os.killpg(group, signal.SIGCONT)

    def disk_read_rate(self) -> float:
        """Bytes a second when the shard files are read directly, 16 at a time."""
        files = [file for file in self.folder.glob("node-*/shards/*") if file.stat().st_size > MIB]
        began = time.monotonic()
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(lambda file: self.run("dd", f"if={file}", "of=/dev/null", "bs=4M", "iflag=direct"),
                          files))
        return sum(file.stat().st_size for file in files) / (time.monotonic() - began)


@contextlib.contextmanager
def local_cluster(options: argparse.Namespace, nodes: int = 0, node_memory: str = "",
                  tls: str = "on") -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory(prefix="cairn-local-", dir=options.folder) as folder:
        cluster = Cluster(options, Path(folder, "cluster"))
        try:
            cluster.cairn("up", cluster.folder, "--nodes", nodes or options.nodes, "--archive-rate", "4GB/s",
                          "--capacity", 3 * (VERSIONS + 1) * options.bytes, "--tls", tls)
            if node_memory:
                cluster.set_node_memory(node_memory)
            yield cluster
        finally:
            cluster.cairn("down", cluster.folder)


def stall(options: argparse.Namespace, *flags: str, nodes: int = 0) -> Figures:
    """With the drain held, so that the nodes' CPU time is the writes' alone."""
    with local_cluster(options, nodes) as cluster, cluster.drain_held():
        cluster.bench(*WRITE_ONLY, versions=1)  # A node pays once for the first use of its memory.
        before = cluster.node_cpu_s()
        job = cluster.bench(*WRITE_ONLY, *flags)
        return {"stall_s": job["stall_s"]["median"], "worst_s": job["stall_s"]["worst"],
                "ratio": job["compression_ratio"],
                "client_cpu": job["client_cpu_s"]["median"] / job["bytes"] * 1e9,
                "node_cpu": (cluster.node_cpu_s() - before) / (VERSIONS * job["bytes"]) * 1e9,
                "client_mib": job["client_memory_bytes"] / MIB}


def asynchronous(options: argparse.Namespace) -> Figures:
    """With a spare core for each rank's packing."""
    ranks = options.ranks // 4
    with local_cluster(options) as cluster, cluster.drain_held():
        job = cluster.bench(*WRITE_ONLY, "--async", "--data", "field",
                            "--client-memory", 2 * options.bytes // ranks + 64 * MIB, ranks=ranks)
        return {"blocked_s": job["blocked_s"]["median"], "first_s": job["blocked_s"]["each"][0],
                "memcpy_s": job["memcpy_s"]["median"], "stall_s": job["stall_s"]["median"]}


def tiny(options: argparse.Namespace) -> Figures:
    with local_cluster(options) as cluster:
        job = cluster.bench(*WRITE_ONLY, "--period", "50ms", size=8192, ranks=8, versions=40)
        before = cluster.node_cpu_s()
        time.sleep(1)
        return {"stall_ms": 1e3 * job["stall_s"]["median"], "worst_ms": 1e3 * job["stall_s"]["worst"],
                "commit_ms": 1e3 * job["commit_s"]["median"], "idle_cores": cluster.node_cpu_s() - before}


def drain(options: argparse.Namespace) -> Figures:
    with local_cluster(options) as cluster:
        with cluster.drain_held():
            job = cluster.bench(*WRITE_ONLY, "--run", "drain", versions=1)
        read_limit_s = job["bytes"] / cluster.disk_read_rate()
        before = cluster.node_cpu_s()
        cluster.cairn("persist", "drain", "newest")
        return {"node_cpu": (cluster.node_cpu_s() - before) / job["bytes"] * 1e9,
                "read_limit_s": read_limit_s}


def reads(options: argparse.Namespace, data: str) -> Figures:
    with local_cluster(options) as cluster:
        with cluster.drain_held():
            busy = cluster.bench("--data", data, "--no-archive", "--no-read-back", "--readers", 4, versions=3)
        return {"restart_s": busy["restart_s"]["buffer"],
                "p50_ms": 1e3 * busy["read_s"]["during_checkpoint"]["p50"],
                "p99_ms": 1e3 * busy["read_s"]["during_checkpoint"]["p99"]}


def cells(options: argparse.Namespace) -> Figures:
    """As `reads`, with TLS and enough readers for a p99, and with what they cost the stall."""
    with local_cluster(options, tls="always") as cluster, cluster.drain_held():
        job = cluster.bench("--data", options.data, "--no-archive", "--no-read-back", "--no-restart",
                            "--read-time", "100ms", "--readers", 8)
    during = job["read_s"]["during_checkpoint"]
    return {"stall_s": job["stall_s"]["median"], "p50_ms": 1e3 * during["p50"], "p99_ms": 1e3 * during["p99"]}


def memory(options: argparse.Namespace) -> Figures:
    """The whole job on 6 nodes with 128 MiB each, at one size and at ten times that."""
    figures = {}
    with local_cluster(options, 6, "128MiB") as cluster:
        for name, size in ("small", options.bytes // 10), ("large", options.bytes):
            job = cluster.bench("--read-time", "1s", size=size, versions=1)
            figures[f"node_{name}_mib"] = cluster.node_peak_mib()
    traffic = job["evicted_read_traffic"]
    return {**figures, "archive_restart_s": job["restart_s"]["archive"],
            "evicted_requests": traffic["requests"] / job["read_s"]["evicted"]["count"],
            "request_kib": traffic["bytes"] / traffic["requests"] / 1024}


def library(options: argparse.Namespace) -> Figures:
    with local_cluster(options, 6) as cluster, cluster.drain_held():
        program, lib = cluster.folder.parent / "operations", options.build / "lib"
        cluster.run("g++", "-O2", "-std=c++17", ROOT / "bench/operations.cpp", "-I", ROOT / "include",
                    "-o", program, "-L", lib, f"-Wl,-rpath,{lib}", "-lcairn")
        return {name: 1e3 * float(took) for name, took in map(str.split, cluster.run(program).splitlines())}


def commands(options: argparse.Namespace) -> Figures:
    """On copies of a program, which the codec was not made for."""
    figures = {}
    compiler = subprocess.check_output(["g++", "-print-prog-name=cc1plus"], text=True)
    sample = Path(compiler.strip()).read_bytes()
    with local_cluster(options, 6) as cluster:
        file = cluster.folder.parent / "input"
        for run, size in ("small", 1000), ("large", options.bytes):
            with file.open("wb") as out:
                for start in range(0, size, len(sample)):
                    out.write(sample[:size - start])
                os.fsync(out.fileno())
            for name, words in {"put": ("put", run, 1, f"a={file}"), "persist": ("persist", run, 1),
                                "get": ("get", run, 1, "a"), "ls": ("ls", run), "verify": ("verify", run, 1),
                                "evict": ("evict", run, 1), "stage": ("stage", run, 1)}.items():
                figures[f"{run}.{name}"] = 1e3 * cluster.timed(*words)
    return figures


PARTS: dict[str, Callable[[argparse.Namespace], Figures]] = {
    "random": lambda options: stall(options, "--block-size", "4MiB"),
    "random-32k": lambda options: stall(options, "--block-size", "32KiB"),
    "random-4-nodes": lambda options: stall(options, "--block-size", "4MiB", nodes=4),
    "field": lambda options: stall(options, "--data", "field", "--block-size", "4MiB"),
    "field-32k": lambda options: stall(options, "--data", "field", "--block-size", "32KiB"),
    "async": asynchronous,
    "tiny": tiny,
    "drain": drain,
    "read-random": lambda options: reads(options, "random"),
    "read-field": lambda options: reads(options, "field"),
    "cells": cells,
    "memory": memory,
    "library-ms": library,
    "commands-ms": commands,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("parts", nargs="*", help=f"of {', '.join(PARTS)}; by default all")
    parser.add_argument("--build", type=lambda text: Path(text).resolve(), default=ROOT / "build")
    parser.add_argument("--folder", default="/var/tmp", help="on the disk to measure")
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--ranks", type=int, default=32)
    parser.add_argument("--bytes", type=int, default=2 << 30, help="in one version")
    parser.add_argument("--data", default="field", help="for the part `cells`, as `cairn bench` takes it")
    options = parser.parse_args()
    if unknown := set(options.parts) - set(PARTS):
        parser.error(f"there is no part {unknown.pop()}")
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the cluster is removed.
    for part in options.parts or PARTS:
        figures = PARTS[part](options).items()
        print(part, *(f"{name}={value:.{0 if value >= 100 else 3}f}" for name, value in figures), flush=True)


if __name__ == "__main__":
    main()
