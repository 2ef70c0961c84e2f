#!/usr/bin/python3
"""Counts the round trips and syncs in a row of a version, by delaying every packet and then every sync.

Needs root and strace. It takes the programs from $CAIRN_BUILD.
"""

import argparse
import collections
import contextlib
import fcntl
import os
import select
import struct
import sys
import tempfile
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tools"))
from faults.cluster import Cluster  # noqa: E402
from faults.hosts import become_alone, configure  # noqa: E402

HOST = "10.203.0.1"
TUNSETIFF, TUN_WITHOUT_HEADERS = 0x400454CA, 0x1001
WRITE_ONLY = ("--no-readers", "--no-restart", "--no-archive", "--no-read-back")


class Detour:
    """Every packet to HOST, also a node's to itself, takes `delay_s`."""

    def __init__(self) -> None:
        self.delay_s = 0.0
        self.tunnel = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(self.tunnel, TUNSETIFF, struct.pack("16sH22x", b"detour", TUN_WITHOUT_HEADERS))
        Path("/proc/sys/net/ipv4/conf/detour/accept_local").write_text("1")
        configure(["ip", "-batch", "-"], f"""link set lo up
            link set detour mtu 65000 txqueuelen 10000 up
            address add {HOST} dev detour
            route add {HOST} dev detour table 1
            rule add pref 1 iif lo table 1
            rule add pref 2 table local
            rule delete pref 0\n""")
        threading.Thread(target=self.relay, daemon=True).start()

    def relay(self) -> None:
        flying: collections.deque[tuple[float, bytes]] = collections.deque()
        while True:
            wait_s = max(0.0, flying[0][0] - time.monotonic()) if flying else None
            if select.select([self.tunnel], [], [], wait_s)[0]:
                flying.append((time.monotonic() + self.delay_s, os.read(self.tunnel, 65536)))
            while flying and flying[0][0] <= time.monotonic():
                os.write(self.tunnel, flying.popleft()[1])


def count(args: argparse.Namespace, detour: Detour, step: str) -> None:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder, \
            contextlib.closing(Cluster(Path(folder))) as cluster:
        hosts = ",".join(f"{HOST}:{7420 + 10 * node}" for node in range(args.nodes))
        cluster.run("init", folder, "--hosts", hosts, "--folder", folder, "--capacity", "2GiB",
                    "--archive", cluster.dir / "archive", "--tls", "always")
        (cluster.dir / "logs").mkdir()
        slow_syncs = ("strace", "-f", "--seccomp-bpf", "-o", "/dev/null", "-e", "trace=fsync,fdatasync",
                      "-e", f"inject=fsync,fdatasync:delay_exit={args.delay * 1e6:.0f}")
        for node in range(args.nodes):
            cluster.start_node(node, *(slow_syncs if step == "syncs" else ()))
        cluster.wait_healthy()
        detour.delay_s = 0 if step == "syncs" else args.delay / 2
        for ranks, keys in args.shape:
            job = cluster.json("bench", *WRITE_ONLY, "--ranks", ranks, "--bytes", 64 * keys,
                               "--block-size", 64, "--versions", 4, "--period", f"{args.delay * 20e3:.0f}ms")
            stalls, commits = ([each / args.delay for each in job[name]["each"]]
                               for name in ("stall_s", "commit_s"))
            print(f"{ranks} ranks, {keys} keys, {step}: {min(stalls):.1f}, the commit {min(commits):.1f}; "
                  f"at first {stalls[0]:.1f} and {commits[0]:.1f}", flush=True)
        detour.delay_s = 0


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--shape", type=int, nargs=2, action="append", metavar=("RANKS", "KEYS"))
    parser.add_argument("--delay", type=float, default=0.1, help="seconds for a round trip or a sync")
    arguments = parser.parse_args()
    arguments.shape = arguments.shape or [(32, 40_000), (8, 8_000), (8, 128)]
    become_alone()
    way = Detour()
    for kind in "round trips", "syncs":
        count(arguments, way, kind)
