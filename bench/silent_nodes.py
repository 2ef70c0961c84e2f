#!/usr/bin/python3
"""Times a commit whose coordinator, or another node, has just died, stopped or been cut off.

With --share all nodes are short of CPU, and so lag. In the scene power-loss, a rank dies with the
coordinator's host, and the time is until the others are told. Needs root and cgroups of version 1,
and the targets cairn, cairn-object-service and cairn-load-client in $CAIRN_BUILD.
"""

import argparse
import contextlib
import secrets
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tools"))
from faults.client import Client, Job  # noqa: E402
from faults.cluster import Cluster  # noqa: E402
from faults.hosts import CUTS, HostedCluster, run_alone  # noqa: E402

FAULTS = "none", "kill", "stop", "isolate", "deafen", "mute"


@contextlib.contextmanager
def starved(cluster: Cluster, nodes: list[int], share: float) -> Iterator[None]:
    """Holds each node to that part of a core, which it shares with a process that spins."""
    top = Path("/sys/fs/cgroup/cpu")
    with contextlib.ExitStack() as undo:
        for node in nodes if share else []:
            group = top / f"cairn-starved-{secrets.token_hex(6)}"
            group.mkdir()
            undo.callback(group.rmdir)
            (group / "cpu.cfs_quota_us").write_text(str(int(1e6 * share / 4)))
            (group / "cpu.cfs_period_us").write_text("250000")
            hog = undo.enter_context(subprocess.Popen(["sh", "-c", "while :; do :; done"]))
            undo.callback(hog.kill)
            for pid in hog.pid, cluster.group(node):
                (group / "cgroup.procs").write_text(str(pid))
            undo.callback(release, top, cluster.group(node))
        yield


def release(top: Path, pid: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        (top / "cgroup.procs").write_text(str(pid))


@contextlib.contextmanager
def fault(cluster: HostedCluster, node: int, kind: str) -> Iterator[None]:
    with contextlib.ExitStack() as cure:
        if kind == "kill":
            cluster.kill(node)
            cure.callback(cluster.start_node, node)
        elif kind == "stop":
            cure.enter_context(cluster.paused(node))
        elif kind != "none":
            cure.enter_context(cluster.cut(node, *CUTS[kind]))
        yield


@contextlib.contextmanager
def writing(clients: list[Client]) -> Iterator[Job]:
    job = Job(f"run-{secrets.token_hex(4)}", "job", clients)
    try:
        assert all(call.ok for call in job.step("begin", version=1))
        yield job
    finally:
        job.kill()
        job.close()


def commit_after(cluster: HostedCluster, args: argparse.Namespace, node: int, kind: str) -> float:
    with writing([Client(cluster.dir / "client.toml") for _ in range(args.ranks)]) as job:
        with starved(cluster, cluster.members, args.share):
            time.sleep(3 if args.share else 0.5)
            with fault(cluster, node, kind):
                began = time.monotonic()
                calls = job.step("put", version=1, sizes={f"k{key}": 200 for key in range(1000)})
                calls += job.step("finish", version=1) + job.step("wait", version=1)
                assert all(call.ok for call in calls), calls
                return time.monotonic() - began


def told_after_power_loss(cluster: HostedCluster, ranks: int) -> float:
    head = cluster.coordinator()
    local = cluster.dir / "local.toml"
    local.write_text("local_home = true\n" + (cluster.dir / "client.toml").read_text())
    clients = [Client(cluster.dir / "client.toml") for _ in range(ranks)]
    clients.append(Client(local, wrapper=cluster.on_host(head)))
    with writing(clients) as job:
        others = list(range(ranks))
        job.step("finish", others, version=1)
        time.sleep(1)
        with cluster.cut(head, "all", "all"):
            began = time.monotonic()
            cluster.kill(head)
            clients[-1].kill()
            assert {call.error for call in job.step("wait", others, version=1)} == {"aborted"}
            return time.monotonic() - began


def main(args: argparse.Namespace, folder: Path) -> None:
    with contextlib.closing(HostedCluster(folder, args.nodes, stallable=False)) as cluster:
        cluster.create(256 << 20, 600, in_racks=False)
        for kind in args.faults.split(","):
            times = []
            for past_coordinator in [0, 1] * (kind != "power-loss"):
                node = (cluster.coordinator() + past_coordinator) % args.nodes
                times.append(commit_after(cluster, args, node, kind))
                cluster.wait_healthy()
            times = times or [told_after_power_loss(cluster, args.ranks)]
            print(f"{kind}:", ", another node ".join(f"{took:.2f} s" for took in times), flush=True)
        assert not cluster.crashes()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--ranks", type=int, default=24)
    parser.add_argument("--share", type=float, default=0, help="of a core for each node")
    parser.add_argument("--faults", default=",".join([*FAULTS, "power-loss"]), help="power-loss comes last")
    run_alone(parser, main)
