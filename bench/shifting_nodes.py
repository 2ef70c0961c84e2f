#!/usr/bin/python3
"""Times a job's stalls where other nodes are slow in each version, and where nodes die in one.

Their links are slow, or with --cores they are short of CPU, which needs cgroups of version 1.
Needs root, and the targets cairn and cairn-object-service, in $CAIRN_BUILD.
"""

import argparse
import contextlib
import json
import random
import secrets
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tools"))
from faults.cluster import BIN  # noqa: E402
from faults.hosts import HostedCluster, run_alone  # noqa: E402

CPU_PERIOD_US = 40_000


def carried() -> int:
    """The bytes that all nodes have received."""
    rows = (line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines())
    return sum(int(row[9]) for row in rows if row[0].startswith("port"))


@contextlib.contextmanager
def throttled(cluster: HostedCluster, args: argparse.Namespace) -> Iterator[Callable[[int, float], None]]:
    """Gives a function that sets a node's speed, where 1 is a healthy one's."""
    if not args.cores:
        yield lambda node, speed: cluster.cap(node, args.link * speed)
        return
    top = Path("/sys/fs/cgroup/cpu")
    groups = [top / f"cairn-bench-{secrets.token_hex(6)}" for _ in cluster.members]

    def hold(node: int, speed: float) -> None:
        (groups[node] / "cpu.cfs_quota_us").write_text(str(int(CPU_PERIOD_US * args.cores * speed)))

    try:
        for node, group in enumerate(groups):
            group.mkdir()
            (group / "cpu.cfs_period_us").write_text(str(CPU_PERIOD_US))
            (group / "cgroup.procs").write_text(str(cluster.group(node)))
        yield hold
    finally:
        cluster.close()
        for group in groups:
            with contextlib.suppress(OSError):
                group.rmdir()


def main(args: argparse.Namespace, folder: Path) -> None:
    size = int(args.megabytes * 1e6)
    draw = random.Random(args.seed)
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(contextlib.closing(HostedCluster(folder, args.nodes, stallable=False)))
        cluster.create(4 * args.versions * size // args.nodes, 600, in_racks=False)
        set_speed = stack.enter_context(throttled(cluster, args))
        for node in cluster.members:
            set_speed(node, 1)
        if not args.drain:
            cluster.set_archive("outage=1")
        head = cluster.coordinator()
        others = [node for node in cluster.members if node != head and node >= 5]
        victims = [head] * args.kill_coordinator + random.Random(args.seed).sample(others, args.kill)
        slow: set[int] = set()

        def shift(count: int) -> None:
            nonlocal slow
            before, slow = slow, set(draw.sample(cluster.members, count))
            if args.slow_coordinator and slow and head not in slow:
                slow = {head, *sorted(slow)[1:]}
            for node in slow - before:
                set_speed(node, args.speed)
            for node in before - slow:
                set_speed(node, 1)

        def pause(*nodes: int) -> None:
            with cluster.paused(*nodes):
                time.sleep(args.pause)

        shift(args.slower)
        words = ["timeout", args.limit, BIN / "cairn", "bench", "--run", "r", "--ranks", args.ranks,
                 "--bytes", size, "--versions", args.versions, "--empty-ranks", 0, "--no-readers",
                 "--no-read-back", "--json", *["--no-archive"] * (not args.drain),
                 *(["--client-memory", args.client_memory] if args.client_memory else [])]
        start = carried()
        bench = subprocess.Popen(list(map(str, words)), env=cluster.env, text=True, stdout=subprocess.PIPE,
                                 stderr=subprocess.PIPE)
        said = []
        for line in bench.stderr or []:
            said.append(line)
            if line.startswith(f"version {args.versions} begins\n") and victims:
                threading.Timer(args.kill_after, pause if args.pause else cluster.kill, victims).start()
            elif line.startswith(f"version {args.versions} committed"):
                moved = carried() - start
                shift(args.slower if args.slow_restart else 0)
            elif " committed after" in line:
                shift(args.slower)
        out = bench.communicate()[0]
        assert bench.returncode == 0, "".join(said[-12:])
        seen = json.loads(out)
        links = args.link * (args.nodes - args.slower * (1 - args.speed))
        floor = "" if args.cores else f"; 14+2 at the sum of the links needs {size * 16 / 14 / links:.2f} s"
        print("stalls:", *(f"{stall:.2f}" for stall in seen["stall_s"]["each"]), "s; commits:",
              *(f"{took:.2f}" for took in seen["commit_s"]["each"]),
              f"s; restart: {seen['restart_s']['buffer']:.2f} s; nodes received "
              f"{moved / size / args.versions:.3f} of the bytes{floor}", flush=True)
        assert not cluster.crashes()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=32)
    parser.add_argument("--slower", type=int, default=3, help="how many of them, drawn anew at each commit")
    parser.add_argument("--speed", type=float, default=0.25, help="theirs, over the others'")
    parser.add_argument("--slow-coordinator", action="store_true", help="the first one is always among them")
    parser.add_argument("--link", type=float, default=4e6, help="bytes a second")
    parser.add_argument("--cores", type=float, help="of each healthy node, in place of a limit on its link")
    parser.add_argument("--slow-restart", action="store_true", help="some are slow during the restart too")
    parser.add_argument("--ranks", type=int, default=256)
    parser.add_argument("--megabytes", type=float, default=500)
    parser.add_argument("--client-memory", help="little makes each rank write many segments")
    parser.add_argument("--versions", type=int, default=4)
    parser.add_argument("--kill", type=int, default=0, help="so many nodes die in the last version")
    parser.add_argument("--kill-coordinator", action="store_true")
    parser.add_argument("--kill-after", type=float, default=2, help="seconds into that version")
    parser.add_argument("--pause", type=float, default=0, help="they only stop, for so many seconds")
    parser.add_argument("--drain", action="store_true", help="also drain, evict and restart from the archive")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--limit", type=int, default=200, help="seconds for the job")
    run_alone(parser, main)
