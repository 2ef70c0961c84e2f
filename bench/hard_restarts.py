#!/usr/bin/python3
"""Times restarts beside nodes that turn slow at the last commit, or with blocks that all ranks want.

Needs root, and the targets cairn and cairn-object-service, in $CAIRN_BUILD.
"""

import argparse
import contextlib
import json
import os
import random
import signal
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tools"))
from faults.cluster import BIN, Command  # noqa: E402
from faults.hosts import HostedCluster, address_of, run_alone  # noqa: E402

CASES = ("healthy", "slow-links", "starved", "common")
SPEED = 0.25


def pinned(first: int, cores: int) -> list[str]:
    return ["taskset", "-c", f"{first}-{first + cores - 1}"] if cores else []


class PinnedCluster(HostedCluster):
    def __init__(self, folder: Path, nodes: int, cores: int):
        super().__init__(folder, nodes, stallable=False)
        self.cores = cores

    def start_node(self, node: int, *wrapper: object, config: Path | None = None) -> None:
        super().start_node(node, *pinned(node * self.cores, self.cores), *wrapper, config=config)


@contextlib.contextmanager
def starved(cluster: HostedCluster, nodes: list[int]) -> Iterator[None]:
    """They stand still for 30 ms of every 40, as beside a program of higher priority."""
    groups = [cluster.group(node) for node in nodes]
    ended = threading.Event()

    def starve() -> None:
        while not ended.is_set():
            for sign, share in ((signal.SIGSTOP, 1 - SPEED), (signal.SIGCONT, SPEED)):
                for group in groups:
                    os.killpg(group, sign)
                time.sleep(0.04 * share)

    thread = threading.Thread(target=starve)
    thread.start()
    try:
        yield
    finally:
        ended.set()
        thread.join()


def sent_bytes(cluster: HostedCluster) -> int:
    ports = {f"port{node}:" for node in cluster.members}
    lines = map(str.split, Path("/proc/net/dev").read_text().splitlines())
    return sum(int(fields[1]) for fields in lines if fields[0] in ports)


def restart(args: argparse.Namespace, cluster: HostedCluster, case: str, run: str) -> str:
    hosts = range(args.hosts) if args.beside_nodes else range(args.nodes, args.nodes + args.hosts)
    weak = random.Random(run).sample(cluster.members, args.weak)

    def on(host: int, *flags: object) -> Command:
        place = host - hosts[0]
        cores = args.nodes * args.node_cores + place * args.host_cores
        pin = pinned(cores, args.host_cores)
        words = [*cluster.on_host(host), *pin, BIN / "cairn", "bench", *flags]
        return Command(list(map(str, words)), cluster.env)

    meeting = f"{address_of(hosts[0])}:7100"
    leader = on(hosts[0], "--run", run, "--ranks", args.ranks, "--bytes", int(args.megabytes * 1e6),
                "--versions", 1, "--empty-ranks", 0, "--no-readers", "--no-archive", "--json", *args.flags,
                *(("--hosts", args.hosts, "--listen", meeting) if args.hosts > 1 else ()),
                *(("--common", args.common) if case == "common" else ()))
    others = [on(host, "--join", meeting) for host in hosts[1:]]
    assert leader.process.stderr
    lines = iter(leader.process.stderr.readline, b"")
    if not any(b"committed" in line for line in lines):
        leader.finish()
    leader.process.send_signal(signal.SIGSTOP)
    for node in weak if case == "slow-links" else ():
        cluster.cap(node, args.link * SPEED)
    before = sent_bytes(cluster)
    with starved(cluster, weak if case == "starved" else []):
        leader.process.send_signal(signal.SIGCONT)
        seen = json.loads(leader.finish().out)
    sent = sent_bytes(cluster) - before
    for other in others:
        other.finish()
    for node in weak if case == "slow-links" else ():
        cluster.uncap(node)
    stored = args.megabytes * 1e6 / seen["compression_ratio"]
    links = args.link * (args.nodes - (args.weak * (1 - SPEED) if case == "slow-links" else 0))
    need = f", which need {stored / links:.2f} s" if links else ""
    met = max(host["begun_s"] for host in seen["timelines"][-1]["hosts"])
    return (f"{case}: {seen['restart_s']['buffer']:.2f} s, the meeting {met:.2f}; "
            f"CPU {seen['restart_cpu_s']:.1f} s; nodes sent {sent / stored:.2f} of the stored bytes{need}")


def main(args: argparse.Namespace, folder: Path) -> None:
    cases = args.cases.split(",")
    with contextlib.closing(PinnedCluster(folder, args.nodes, args.node_cores)) as cluster:
        for host in () if args.beside_nodes else range(args.nodes, args.nodes + args.hosts):
            cluster.add_host(host)
            if args.host_link:
                cluster.cap(host, args.host_link)
        if args.link:
            cluster.cap_all(args.link)
        cluster.create(int(4e6 * len(cases) * args.megabytes / args.nodes), 600, in_racks=False)
        cluster.set_archive("outage=1")
        if args.beside_nodes:
            config = Path(cluster.env["CAIRN_CONFIG"])
            config.write_text("local_home = true\n" + config.read_text())
        for number, case in enumerate(cases):
            print(restart(args, cluster, case, f"r{number}"), flush=True)
        assert not cluster.crashes()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", default=",".join(CASES), help="in this order; they may repeat")
    parser.add_argument("--nodes", type=int, default=32)
    parser.add_argument("--weak", type=int, default=3, help="how many of them run at a quarter")
    parser.add_argument("--link", type=float, default=8e6, help="bytes a second, or 0 for no cap")
    parser.add_argument("--hosts", type=int, default=8, help="of the ranks")
    parser.add_argument("--host-link", type=float, default=0, help="the same for their links")
    parser.add_argument("--beside-nodes", action="store_true", help="they are the first nodes' hosts")
    parser.add_argument("--node-cores", type=int, default=0, help="gives each node cores of its own")
    parser.add_argument("--host-cores", type=int, default=0, help="the same for each host")
    parser.add_argument("--ranks", type=int, default=96)
    parser.add_argument("--megabytes", type=float, default=800)
    parser.add_argument("--common", default="550kB", help="what every rank reads in that case")
    parser.add_argument("flags", nargs="*", help="for `cairn bench`, after --")
    run_alone(parser, main)
