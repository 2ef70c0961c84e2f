#!/usr/bin/python3
"""Times each step of a job while a node is sick, beside the healthy time, on links that are capped.

Needs root, and the targets cairn, cairn-object-service and bad_disk, in $CAIRN_BUILD.
"""

import argparse
import contextlib
import filecmp
import random
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tools"))
from faults.cluster import BIN, Command  # noqa: E402
from faults.hosts import SICKNESSES, HostedCluster, run_alone  # noqa: E402

STEPS = ("stall", "restart", "cold-restart", "drain")


class Job:
    def __init__(self, cluster: HostedCluster, args: argparse.Namespace):
        self.cluster, self.args = cluster, args
        self.version = 0
        self.buffered = False
        self.parts = [cluster.dir / f"part-{rank}" for rank in range(args.ranks)]
        for part in self.parts:
            part.write_bytes(random.randbytes(int(args.megabytes * 1e6) // args.ranks))

    def start_writers(self) -> list[Command]:
        self.version += 1
        self.buffered = True
        return [self.cluster.spawn("put", "r", self.version, f"{part.name}={part}", "--rank", rank,
                                   "--ranks", len(self.parts), "--job", "job")
                for rank, part in enumerate(self.parts)]

    def settle(self) -> None:
        self.cluster.set_archive("rate=0")
        self.cluster.run("persist", "r", self.version)
        self.cluster.run("prune", "r", "--keep-last", 1)
        self.cluster.set_archive(f"rate={self.args.archive:.0f}")

    def start(self, step: str) -> list[Command]:
        if step == "stall":
            return self.start_writers()
        if step == "drain" or self.version == 0 or (step == "restart" and not self.buffered):
            for writer in self.start_writers():
                writer.finish()
        if step == "drain":
            return [self.cluster.spawn("persist", "r", self.version)]
        self.settle()
        if step == "cold-restart":
            self.cluster.run("evict", "r", self.version)
            self.buffered = False
        return [Command(["sh", "-c", 'exec "$0" get r "$1" "$2" >"$3.out"', str(BIN / "cairn"),
                         str(self.version), part.name, str(part)], self.cluster.env) for part in self.parts]

    @contextlib.contextmanager
    def afflicted(self, node: int, fault: str) -> Iterator[None]:
        if fault == "killed":
            self.cluster.kill(node)
            yield
            self.cluster.start_node(node)
        else:
            with self.cluster.paused(node) if fault == "paused" else self.cluster.sick(node, fault):
                yield

    def seconds(self, step: str, fault: str = "", after_s: float = 0) -> float:
        status = self.cluster.wait_status("no problem", lambda status: not status["problems"])
        leader = status["coordinator"]
        seated = {each["node"]: each["catalog_member"] for each in status["nodes"]}
        nodes = sorted(seated, key=lambda node: ((node == leader) != self.args.coordinator, seated[node]))
        commands = self.start(step)
        began = time.monotonic()
        time.sleep(after_s)
        with contextlib.ExitStack() as faults:
            for node in nodes[:self.args.sick if fault else 0]:
                faults.enter_context(self.afflicted(node, fault))
            for command in commands:
                try:
                    command.process.wait(max(0, began + self.args.cure_after - time.monotonic()))
                except subprocess.TimeoutExpired:
                    faults.close()
                command.finish()
            took = time.monotonic() - began
        if "restart" in step:
            assert all(filecmp.cmp(part, f"{part}.out", shallow=False) for part in self.parts)
        self.settle()
        return took


def main(args: argparse.Namespace, folder: Path) -> None:
    with contextlib.closing(HostedCluster(folder, args.nodes, stallable=True)) as cluster:
        cluster.cap_all(args.link)
        cluster.create(int(args.megabytes * 4e6) // args.nodes, 600, in_racks=False)
        cluster.set_archive(f"rate={args.archive:.0f}")
        job = Job(cluster, args)
        for step in args.steps:
            healthy = min(job.seconds(step) for _ in range(args.healthy_runs))
            print(f"{step}, healthy: {healthy:.1f} s", flush=True)
            for fault in args.faults:
                took = job.seconds(step, fault, args.at * healthy)
                print(f"{step}, {fault}: {took:.1f} s, {took / healthy:.2f} times", flush=True)
        assert not cluster.crashes()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps", nargs="+", choices=STEPS, default=STEPS)
    parser.add_argument("--faults", nargs="*", choices=("killed", "paused", *SICKNESSES), default=SICKNESSES)
    parser.add_argument("--coordinator", action="store_true", help="it is the one that falls sick")
    parser.add_argument("--sick", type=int, default=1, help="how many nodes do")
    parser.add_argument("--at", type=float, default=0.35, help="when, as a part of the healthy time")
    parser.add_argument("--cure-after", type=float, default=60, help="seconds into a step")
    parser.add_argument("--healthy-runs", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--ranks", type=int, default=8)
    parser.add_argument("--megabytes", type=float, default=300)
    parser.add_argument("--link", type=float, default=8e6, help="bytes a second")
    parser.add_argument("--archive", type=float, default=50e6, help="bytes a second")
    run_alone(parser, main)
