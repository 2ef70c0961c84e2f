#!/usr/bin/python3
"""Times checkpoints and restarts on hosts with several capped cards, with TLS. It needs root.

The hosts are network namespaces, and each also has a management card of a tenth of the speed.
"""

import argparse
import contextlib
import json
import re
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tools"))
from faults.cluster import BIN, Command, wait_for  # noqa: E402
from faults.hosts import address_of, run_alone  # noqa: E402
from faults.rails import FAILURES, RailCluster  # noqa: E402


def start(cluster: RailCluster, args: argparse.Namespace, hosts: range) -> list[Command]:
    """One process of `cairn bench` on each of the hosts. The first prints the figures."""
    leader = f"{address_of(hosts[0])}:7100"
    lead = ["bench", "--ranks", args.ranks * len(hosts), "--bytes", args.bytes, "--versions", args.versions,
            "--uneven", 0, "--empty-ranks", 0, "--restart-ranks", args.ranks * len(hosts), "--no-compress",
            "--no-readers", "--no-archive", "--no-read-back", "--json",
            *(["--hosts", len(hosts), "--listen", leader] if len(hosts) > 1 else [])]
    join: list[object] = ["bench", "--join", leader]
    commands = [lead] + [join] * len(hosts[1:])
    if args.job:
        cluster.env["CAIRN_JOB_SECRET"] = "the secret of this benchmark's job"
        commands = [["job", "--archive", cluster.dir / "archive", "--folder", cluster.dir,
                     "--capacity", "6GiB", "--leader", f"{address_of(0)}:7000", "--host-count", len(hosts),
                     "--", BIN / "cairn", *command] for command in commands]
    return [cluster.spawn_on(host, *command) for host, command in zip(hosts, commands)]


def main(args: argparse.Namespace, folder: Path) -> None:
    clients = [] if args.job else [args.client_cards or args.cards] * args.clients
    cluster = RailCluster(folder, args.nodes, [args.cards] * args.nodes + clients, args.one_subnet)
    with contextlib.closing(cluster):
        if not args.job:
            cluster.create(2**31, 30, False)
            cluster.set_archive("rate=100000")
        cluster.cap_cards(args.link)
        for host in range(len(cluster.cards)):
            cluster.cap(host, args.link / 10)
        hosts = range(0 if args.job else args.nodes, len(cluster.cards))
        commands = start(cluster, args, hosts)
        if args.fail:
            victim = cluster.coordinator() if args.victim is None else args.victim
            wait_for("the writes", lambda: cluster.carried()[f"port{victim}-0"] > float(args.link) / 2)
            with cluster.failed(victim, 0, args.fail):
                time.sleep(args.outage)
        figures = json.loads(commands[0].finish().out)
        for command in commands[1:]:
            command.finish()
        carried = cluster.carried()
        logs = "".join(log.read_text() for log in folder.glob("logs/node-*"))
        print("stalls", *(f"{stall:.2f}" for stall in figures["stall_s"]["each"]),
              f"s, restart {figures['restart_s']['buffer']:.2f} s", end="; ")
        for host in 0, hosts[-1]:
            ports = [port for port in sorted(carried) if port.partition("-")[0] == f"port{host}"]
            print(f"MB by card of host {host}:", *(carried[port] // 10**6 for port in ports), end="; ")
        terms = set(re.findall("in term ([0-9]+)", logs))
        print(f"{len(terms)} terms, {logs.count('node_down')} nodes down" if logs else "")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cards", type=int, default=2)
    parser.add_argument("--client-cards", type=int, help="by default as many as a node's")
    parser.add_argument("--one-subnet", action="store_true", help="instead of one for each rail")
    parser.add_argument("--link", type=float, default=12.5e6, help="bytes a second through each card")
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--clients", type=int, default=1, help="hosts that only run ranks")
    parser.add_argument("--job", action="store_true", help="run the ranks beside the nodes, under cairn job")
    parser.add_argument("--ranks", type=int, default=1, help="on each host")
    parser.add_argument("--bytes", default="100MB")
    parser.add_argument("--versions", type=int, default=3)
    parser.add_argument("--fail", choices=FAILURES, help="how a link fails during the first checkpoint")
    parser.add_argument("--victim", type=int, help="the host with that link, by default the coordinator's")
    parser.add_argument("--outage", type=float, default=3, help="in seconds")
    run_alone(parser, main)
