#!/usr/bin/python3
"""Times a job's stalls and restart where some nodes' links are slower than the rest, but not sick.

Needs root, and the targets cairn and cairn-object-service, in $CAIRN_BUILD.
"""

import argparse
import contextlib
import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tools"))
from faults.hosts import HostedCluster, run_alone  # noqa: E402


def main(args: argparse.Namespace, folder: Path) -> None:
    size = int(args.megabytes * 1e6)
    with contextlib.closing(HostedCluster(folder, args.nodes, stallable=False)) as cluster:
        cluster.cap_all(args.link)

        def slow_down() -> None:
            for node in cluster.members[args.nodes - args.slower:]:
                cluster.cap(node, args.link * args.speed)

        if not args.only_restart:
            slow_down()
        cluster.create(4 * args.versions * size // args.nodes, 600, in_racks=False)
        cluster.set_archive("outage=1")
        bench = cluster.spawn(
            "bench", "--run", "r", "--ranks", args.ranks, "--bytes", size, "--versions", args.versions,
            "--empty-ranks", 0, "--no-readers", "--no-archive", "--no-read-back", "--json")
        if args.only_restart:
            cluster.run("watch", "r", "--all", "--count", args.versions)
            slow_down()
        seen = json.loads(bench.finish().out)
        links = args.link * (args.nodes - args.slower * (1 - args.speed))
        print("stalls:", *(f"{stall:.2f}" for stall in seen["stall_s"]["each"]),
              f"s; restart: {seen['restart_s']['buffer']:.2f} s; the bare bytes need {size / links:.2f} s")
        assert not cluster.crashes()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=32)
    parser.add_argument("--slower", type=int, default=6, help="how many of them")
    parser.add_argument("--speed", type=float, default=0.5, help="theirs, over the others'")
    parser.add_argument("--only-restart", action="store_true", help="they slow down at the last commit")
    parser.add_argument("--link", type=float, default=4e6, help="bytes a second")
    parser.add_argument("--ranks", type=int, default=256)
    parser.add_argument("--megabytes", type=float, default=400)
    parser.add_argument("--versions", type=int, default=5)
    run_alone(parser, main)
