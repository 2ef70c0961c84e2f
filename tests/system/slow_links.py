"""Saves a version over a link that is late or crowded, and reads it back. It needs a network namespace.

The nodes live in the caller's namespace and the writers in another. Their packets pass a relay.
"""

import collections
import ctypes
import fcntl
import json
import multiprocessing
import os
import select
import struct
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from faults.cluster import BIN, Cluster, Command, wait_for
from support import UNAVAILABLE, KiB, MiB, block, check, content, members, wait_state

NODES, WRITERS = "10.203.0.1", "10.203.0.2"
TUNSETIFF, TUN_WITHOUT_HEADERS = 0x400454CA, 0x1001


def open_tunnel(name: str) -> int:
    tunnel = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tunnel, TUNSETIFF, struct.pack("16sH22x", name.encode(), TUN_WITHOUT_HEADERS))
    return tunnel


class Link:
    """The writers' packets queue for `bytes_per_s`, and then wait `delay_s`. None overtakes another."""

    QUEUE_PACKETS = 1000

    def __init__(self, mtu: int):
        self.delay_s = multiprocessing.RawValue(ctypes.c_double, 0.0)
        self.bytes_per_s = multiprocessing.RawValue(ctypes.c_double, float("inf"))
        self.near, self.far = open_tunnel("near"), open_tunnel("far")
        self.holder = subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE)
        wait_for("a namespace",
                 lambda: not os.path.samefile(f"/proc/{self.holder.pid}/ns/net", "/proc/self/ns/net"))
        self.enter = ["nsenter", f"--net=/proc/{self.holder.pid}/ns/net"]
        subprocess.run(["ip", "link", "set", "far", "netns", str(self.holder.pid)], check=True)
        here: list[str] = []
        for prefix, name, own, other in (here, "near", NODES, WRITERS), (self.enter, "far", WRITERS, NODES):
            subprocess.run([*prefix, "ip", "-batch", "-"], text=True, check=True,
                           input=f"address add {own} peer {other} dev {name}\nlink set {name} mtu {mtu} up\n")
        multiprocessing.get_context("fork").Process(target=self.relay, daemon=True).start()

    def relay(self) -> None:
        # Linux shares the cores among sessions. In that of the writers and all the other tests, this could
        # fall so far behind that the kernel drops its packets, and the link is then broken, not slow.
        os.setsid()
        parent = multiprocessing.parent_process()
        assert parent
        queued: collections.deque[float] = collections.deque()
        flying: collections.deque[tuple[float, bytes]] = collections.deque()
        while True:
            wait_s = max(0.0, flying[0][0] - time.monotonic()) if flying else None
            ready = select.select([self.near, self.far, parent.sentinel], [], [], wait_s)[0]
            if parent.sentinel in ready:
                return
            now = time.monotonic()
            while queued and queued[0] <= now:
                queued.popleft()
            if self.near in ready:
                os.write(self.far, os.read(self.near, 65536))
            if self.far in ready:
                packet = os.read(self.far, 65536)
                if len(queued) < self.QUEUE_PACKETS:
                    queued.append((queued[-1] if queued else now) + len(packet) / self.bytes_per_s.value)
                    flying.append((queued[-1] + self.delay_s.value, packet))
            while flying and flying[0][0] <= now:
                os.write(self.near, flying.popleft()[1])

    def spawn(self, cluster: Cluster, *args: object) -> Command:
        cluster.commands.append(Command([*self.enter, str(BIN / "cairn"), *map(str, args)], cluster.env))
        return cluster.commands[-1]


def far_away(cluster: Cluster, link: Link, delay_s: float) -> None:
    link.delay_s.value = delay_s
    link.spawn(cluster, "put", "run", 1, block(cluster, "data", content("run", 1, 100 * KiB))).finish()
    assert link.spawn(cluster, "get", "run", 1, "data").finish().out == content("run", 1, 100 * KiB)


def late_for_a_while(cluster: Cluster, link: Link, delay_s: float, for_s: float) -> None:
    gate = cluster.dir / "gate"
    os.mkfifo(gate)
    source = block(cluster, "data", content("run", 1, 100 * KiB)).partition("=")[2]
    writer = link.spawn(cluster, "put", "run", 1, "--command", f"data=cat {gate} {source}")
    wait_state(cluster, "run", 1, "open")
    link.delay_s.value = delay_s
    time.sleep(for_s)
    link.delay_s.value = 0
    os.close(os.open(gate, os.O_RDWR))
    writer.finish()
    check(cluster, "run", 1, 100 * KiB)


def crowded(cluster: Cluster, link: Link, ranks: float, mib_each: float, mbit_s: float) -> None:
    link.bytes_per_s.value = mbit_s * 1e6 / 8
    size = int(mib_each * MiB)
    writers = []
    for rank in range(int(ranks)):
        part = block(cluster, f"rank-{rank}", content("run", 1, size, f"rank-{rank}"))
        writers.append(
            link.spawn(cluster, "put", "run", 1, part, "--rank", rank, "--ranks", int(ranks), "--job", "job"))
    for writer in writers:
        writer.finish()
    for rank in range(int(ranks)):
        check(cluster, "run", 1, size, f"rank-{rank}")


def limit_downlink(mbit_s: float) -> None:
    burst = max(16, int(mbit_s))
    subprocess.run(f"tc qdisc add dev near root tbf rate {mbit_s}mbit burst {burst}k latency 100ms".split(),
                   check=True)


def crowded_readers(cluster: Cluster, link: Link, ranks: float, mib_each: float, mbit_s: float) -> None:
    """Each read takes far longer than its timeout, and the store answers all the while."""
    size = int(mib_each * MiB)
    parts = {f"rank-{rank}": content("run", 1, size, f"rank-{rank}") for rank in range(int(ranks))}
    cluster.run("put", "run", 1, *(block(cluster, key, data) for key, data in parts.items()))
    limit_downlink(mbit_s)
    readers = {key: link.spawn(cluster, "get", "run", 1, key, "--timeout", "10s") for key in parts}
    for key, reader in readers.items():
        assert reader.finish().out == parts[key]
    counts = json.loads(subprocess.check_output(["ip", "-j", "-s", "link", "show", "near"]))
    times = counts[0]["stats64"]["tx"]["bytes"] / (size * ranks)
    print(f"the link carried the data {times:.2f} times")
    assert times < 1.8


def hopeless_reader(cluster: Cluster, link: Link, mib: float, mbit_s: float) -> None:
    """Three of eight nodes are dead, and the others' slow replies are of no use."""
    (cluster.dir / "archive/data").touch()
    cluster.run("put", "run", 1, block(cluster, "data", content("run", 1, int(mib * MiB))))
    cluster.kill(*set(range(8)) - set(members(cluster)))
    limit_downlink(mbit_s)
    link.spawn(cluster, "get", "run", 1, "data", "--timeout", "5s").finish(UNAVAILABLE, limit_s=120)


def slow_readers(cluster: Cluster, link: Link, ranks: float, mib_each: float, mbit_s: float) -> None:
    """The archive is faster than their link, and four nodes have 32 MiB each."""
    nodes = range(4)
    cluster.kill(*nodes)
    config = cluster.dir / "cluster.toml"
    config.write_text(config.read_text().replace('node_memory = "1GiB"', 'node_memory = "32MiB"'))
    for node in nodes:
        cluster.start_node(node)
    cluster.run("wait")  # The version fits only in stripes over all four.
    data = content("run", 1, int(mib_each * MiB))
    source = block(cluster, "", data)
    cluster.run("put", "run", 1, *(f"rank-{rank}{source}" for rank in range(int(ranks))))
    cluster.run("persist", "run", 1)
    cluster.run("evict", "run", 1)
    limit_downlink(mbit_s)

    def peak_bytes() -> int:
        files = [Path(f"/proc/{cluster.group(node)}/status").read_text() for node in nodes]
        return max(int(file.partition("VmHWM:")[2].split()[0]) for file in files) * KiB

    before = peak_bytes()
    readers = [link.spawn(cluster, "get", "run", 1, f"rank-{rank}") for rank in range(int(ranks))]
    with ThreadPoolExecutor(len(readers)) as pool:
        assert all(pool.map(lambda reader: reader.finish().out == data, readers))
    print(f"a node grew by {(peak_bytes() - before) // MiB} MiB")
    assert peak_bytes() < before + 48 * MiB


CASES: dict[str, Callable[..., None]] = {
    "far_away": far_away, "late_for_a_while": late_for_a_while, "crowded": crowded,
    "crowded_readers": crowded_readers, "slow_readers": slow_readers, "hopeless_reader": hopeless_reader}


def main(folder: Path, nodes: int, mtu: int, case: str, numbers: list[float]) -> None:
    link = Link(mtu)
    cluster = Cluster(folder)
    cluster.run("init", folder, "--hosts", ",".join(f"{NODES}:{7420 + 10 * node}" for node in range(nodes)),
                "--folder", folder, "--capacity", "1GiB", "--archive", folder / "archive")
    (folder / "logs").mkdir()
    try:
        for node in range(nodes):
            cluster.start_node(node)
        cluster.run("wait")
        began = time.monotonic()
        CASES[case](cluster, link, *numbers)
        print(f"saved and read in {time.monotonic() - began:.1f} s")
    finally:
        cluster.close()


if __name__ == "__main__":
    main(Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3]), sys.argv[4], list(map(float, sys.argv[5:])))
