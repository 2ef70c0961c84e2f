#!/usr/bin/python3
"""Times the stall of a checkpoint under which nodes are killed, over that of the healthy one before it.

Needs root, and the targets cairn and cairn-object-service, in $CAIRN_BUILD. journal/dying-nodes.md has the
roofline. The job ends with a restart on the nodes that are left, which checks every byte.
"""

import argparse
import contextlib
import json
import random
import subprocess
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tools"))
from faults.cluster import BIN  # noqa: E402
from faults.groups import draw_victims, most_in_a_group  # noqa: E402
from faults.hosts import HostedCluster, run_alone  # noqa: E402
from shifting_nodes import throttled  # noqa: E402

VERSIONS = 3  # The first opens the connections, the second is healthy, and the third meets the deaths.
SAMPLE_S = 0.25


def carried(nodes: list[int]) -> list[tuple[int, int]]:
    """The bytes that each has received and sent."""
    rows = (line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines())
    ports = {row[0]: row for row in rows}
    return [(int(ports[f"port{node}"][9]), int(ports[f"port{node}"][1])) for node in nodes]


def trace(nodes: list[int], link: float, over: threading.Event) -> None:
    """Prints how full each link is, in tenths. Only repair sends much."""
    began = then = time.monotonic()
    before = carried(nodes)
    while not over.wait(SAMPLE_S):
        now, after = time.monotonic(), carried(nodes)
        ways = [[(new[way] - old[way]) / (now - then) / link for old, new in zip(before, after)]
                for way in (0, 1)]
        print(f"{now - began:5.2f} s", *(
            f"{name} {''.join(str(min(int(10 * part), 9)) for part in parts)} {sum(parts) / len(parts):4.0%}"
            for name, parts in zip(("in", "out"), ways)), sep="   ")
        then, before = now, after


def main(args: argparse.Namespace, folder: Path) -> None:
    size = int(args.megabytes * 1e6)
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(contextlib.closing(HostedCluster(folder, args.nodes, stallable=False)))
        cluster.create(16 * size // args.nodes, 600, False, *["--parity", args.parity] * (args.parity != 2))
        draw = random.Random(args.seed)
        victims = draw_victims(cluster, draw, args.kill, args.coordinator, args.sharing)
        left = sorted(set(cluster.members) - set(victims))
        set_speed = stack.enter_context(throttled(cluster, args))
        slow = draw.sample(left, args.slower)
        for node in cluster.members:
            set_speed(node, args.speed if node in slow else 1)
        words = [BIN / "cairn", "bench", "--run", "r", "--ranks", args.ranks, "--bytes", size, "--json",
                 "--versions", VERSIONS, "--empty-ranks", 0, "--no-readers", "--no-read-back", "--no-archive",
                 "--faults", 1, *["--client-memory", args.client_memory] * bool(args.client_memory)]
        # No drain shares the links, and nothing can be read from the archive.
        cluster.set_archive("outage=1")
        bench = subprocess.Popen(list(map(str, words)), env=cluster.env, text=True, stdout=subprocess.PIPE,
                                 stderr=subprocess.PIPE)
        limit = threading.Timer(args.limit, bench.kill)
        limit.daemon = True
        limit.start()
        over = threading.Event()
        said: list[str] = []
        healthy = began = ended = 0.0
        aborted = ""
        for line in bench.stderr or []:
            said.append(line)
            if line.startswith(f"version {VERSIONS - 1} committed"):
                healthy = float(line.split()[-2])
            elif line == f"version {VERSIONS} begins\n":
                began = time.monotonic()
                threading.Timer(args.at * healthy, cluster.kill, victims).start()
                if args.trace:
                    threading.Thread(target=trace, args=(left, args.link, over), daemon=True).start()
            elif line == f"version {VERSIONS} begins again\n":
                aborted = f"begun again {time.monotonic() - began - args.at * healthy:.1f} s after that; "
            elif line.startswith(f"version {VERSIONS} committed"):
                ended = float(line.split()[-2])
                over.set()
        over.set()
        out = bench.communicate()[0]
        assert bench.returncode == 0, "".join(said[-12:])
        seen = json.loads(out)
        print(f"nodes {victims} of {args.nodes}, {most_in_a_group(args.nodes, victims)} in a group: "
              f"{aborted}stall {ended:.2f} s, of which the commit "
              f"{seen['commit_s']['each'][-1]:.2f}; healthy {healthy:.2f} s; {ended / healthy:.2f} times")
        assert not cluster.crashes()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--parity", type=int, default=2)
    parser.add_argument("--kill", type=int, default=2, help="how many nodes")
    parser.add_argument("--coordinator", action="store_true", help="it is one of them")
    parser.add_argument("--sharing", type=int, help="so many of them share a group; by default as drawn")
    parser.add_argument("--slower", type=int, default=0, help="so many others are slow throughout")
    parser.add_argument("--speed", type=float, default=0.25, help="theirs, over the others'")
    parser.add_argument("--cores", type=float, help="of each healthy node, in place of a limit on its link")
    parser.add_argument("--at", type=float, default=0.35, help="when, as a part of the healthy stall")
    parser.add_argument("--link", type=float, default=8e6, help="bytes a second")
    parser.add_argument("--ranks", type=int, default=32)
    parser.add_argument("--megabytes", type=float, default=400)
    parser.add_argument("--client-memory", help="little makes each rank write many segments")
    parser.add_argument("--seed", type=int, help="for the choice of nodes")
    parser.add_argument("--limit", type=float, default=110, help="seconds for the whole job")
    parser.add_argument("--trace", action="store_true", help="print the links' use during that checkpoint")
    run_alone(parser, main)
