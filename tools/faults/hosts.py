"""A cluster whose nodes each have a network namespace, so that packets between them can be dropped.

The caller must be alone in new network and process namespaces. Clients and the archive stay in the caller's.
"""

import argparse
import contextlib
import os
import secrets
import shutil
import socket
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path

from .cluster import BIN, PATIENCE_S, Cluster, wait_for

HUB = "10.201.0.1"
ARCHIVE_PORT = 9000
MATCH = {"all": "!= 0.0.0.0", "nodes": f"!= {HUB}", "clients": HUB,
         "archive": f"{HUB} tcp sport {ARCHIVE_PORT}"}
CUTS = {  # Whose packets are dropped on their way in, and on their way out.
    "isolate": ("all", "all"),
    "deafen": ("all", None),
    "mute": (None, "all"),
    "cut-from-nodes": ("nodes", "nodes"),
    "cut-from-clients": ("clients", "clients"),
}
SICKNESSES = ("slow-disk", "hung-disk", "half-link", "slow-link", "crawling-link", "slow-archive",
              "cut-from-archive")


def address_of(node: int) -> str:
    return f"10.201.0.{10 + node}"


def configure(program: list[str], script: str) -> None:
    subprocess.run(program, input=script, text=True, check=True)


def become_alone() -> None:
    """Starts this script again in new namespaces, unless it is there."""
    if os.getpid() != 1:
        os.execvp("unshare", ["unshare", "--net", "--pid", "--kill-child", "--mount-proc", *sys.argv])


def run_alone(parser: argparse.ArgumentParser, main: Callable[[argparse.Namespace, Path], None]) -> None:
    """Calls a script's `main` there, with its arguments and a folder for its cluster."""
    parser.add_argument("--dir", type=Path, help="for data and logs; by default a temporary folder")
    arguments = parser.parse_args()
    become_alone()
    with tempfile.TemporaryDirectory() as scratch:
        main(arguments, arguments.dir or Path(scratch))


class HostedCluster(Cluster):
    def __init__(self, folder: Path, nodes: int, stallable: bool):
        if os.getpid() != 1:
            raise RuntimeError("this would change a network that is not the harness's own")
        super().__init__(folder)
        self.stallable = stallable
        self.bucket = folder / "archive" / "cairn"
        self.members = list(range(nodes))
        self.env.update(AWS_ACCESS_KEY_ID=secrets.token_hex(8), AWS_SECRET_ACCESS_KEY=secrets.token_hex(16))
        configure(["ip", "-batch", "-"], f"link set lo up\nlink add hub up type bridge\n"
                                         f"address add {HUB}/24 dev hub\n")
        self.racks: dict[int, str] = {}
        self.link_rate: float | None = None
        self.holders: list[int] = []
        for node in range(nodes):
            self.add_host(node)

    def on_host(self, node: int) -> list[str]:
        return ["nsenter", "--net", "--target", str(self.holders[node])]

    def stall_file(self, node: int) -> Path:
        """If the cluster is stallable, the node's writes to its catalog wait while this exists."""
        return self.dir / f"faults-{node}" / "stall"

    def start_node(self, node: int, *wrapper: object, config: Path | None = None) -> None:
        if self.stallable:
            self.stall_file(node).parent.mkdir(exist_ok=True)
            wrapper = ("env", f"LD_PRELOAD={BIN.parent / 'lib/libbad_disk.so'}",
                       f"BAD_DISK_FOLDER={self.dir}/",
                       f"BAD_DISK_FAULTS={self.stall_file(node).parent}", *wrapper)
        super().start_node(node, *wrapper, config=config)

    def listed(self, node: int) -> str:
        """Its address in the configuration."""
        return address_of(node)

    def start_holder(self) -> int:
        holder = subprocess.Popen(["unshare", "--net", "sleep", "infinity"]).pid
        wait_for("a namespace", lambda: not os.path.samefile(f"/proc/{holder}/ns/net", "/proc/self/ns/net"))
        return holder

    def add_host(self, node: int) -> None:
        holder = self.start_holder()
        self.holders.append(holder)
        configure(["ip", "-batch", "-"], f"link add name port{node} up master hub type veth "
                                         f"peer name eth0 netns {holder}\n")
        configure([*self.on_host(node), "ip", "-batch", "-"],
                  f"link set lo up\nlink set eth0 up\naddress add {address_of(node)}/24 dev eth0\n")

    def start_archive(self) -> None:
        self.bucket.mkdir(parents=True)
        (self.dir / "logs").mkdir()
        self.start_process("archive", [BIN / "cairn-object-service", "--folder", self.dir / "archive",
                                       "--listen", f"{HUB}:{ARCHIVE_PORT}"])
        with socket.socket() as probe:
            wait_for("the object service", lambda: probe.connect_ex((HUB, ARCHIVE_PORT)) == 0)

    def create(self, node_capacity: int, replace_after_s: int, in_racks: bool, *flags: object) -> None:
        """If `in_racks`, each two nodes share a rack, and each has two disks. `cairn init` gets the flags."""
        self.start_archive()
        self.run("init", self.dir, "--hosts", ",".join(map(self.listed, self.members)),
                 "--folder", self.dir, "--capacity", node_capacity * len(self.members),
                 "--archive", "s3://cairn", "--archive-endpoint", f"http://{HUB}:{ARCHIVE_PORT}",
                 "--archive-region", "us-east-1", "--archive-tls", "off",
                 "--replace-after", f"{replace_after_s}s", *flags)
        if in_racks:
            self.racks = {node: f"r{node // 2}" for node in self.members}
            config = self.dir / "cluster.toml"
            head, *tables = config.read_text().split("\n[[node]]\n")
            config.write_text(head + "".join(
                f'\n[[node]]\nrack = "{self.racks[node]}"\n'
                f'disks = {list(map(str, self.disks(node)))}\n{table}'
                for node, table in enumerate(tables)))
        self.prepare_disks(node_capacity)
        for node in self.members:
            self.start_node(node)
        self.wait_healthy()

    def prepare_disks(self, node_capacity: int) -> None:
        """Plain folders need nothing."""

    def disks(self, node: int) -> list[Path]:
        """They are named after the node, so a successor gets its own."""
        return [self.dir / disk / f"node-{node}" for disk in ("disk-a", "disk-b")] if self.racks else []

    def rack_of(self, node: int) -> list[int]:
        return [member for member in self.members if self.racks[member] == self.racks[node]]

    def wipe(self, *nodes: int) -> None:
        super().wipe(*nodes)
        for disk in (disk for node in nodes for disk in self.disks(node)):
            shutil.rmtree(disk)

    def administer(self, *args: object) -> None:
        self.run(*args, "--config", self.dir / "cluster.toml", "--timeout", f"{PATIENCE_S}s")

    def add(self, replaces: int | None = None) -> None:
        """On a new host. Returns when it serves."""
        node = len(self.holders)
        self.add_host(node)
        self.administer(*(["add"] if replaces is None else ["replace", str(replaces)]), address_of(node))
        self.start_node(node)
        self.members.append(node)
        if replaces in self.racks:
            self.racks[node] = self.racks[replaces]
        self.wait_status("the new node", lambda status: status["nodes"][-1]["serving"])

    def retire(self, node: int) -> None:
        """Its disk is destroyed as soon as the command returns."""
        self.administer("retire", node)
        self.wipe(node)
        self.members.remove(node)

    @contextlib.contextmanager
    def cut(self, node: int, incoming: str | None, outgoing: str | None) -> Iterator[None]:
        """Silently drops what the node would get from, and send to, those named in MATCH."""
        chains = [f"chain {hook} {{ type filter hook {hook} priority 0; "
                  f"{side} eth0 ip {end} {MATCH[who]} drop; }}"
                  for hook, side, end, who in [("input", "iifname", "saddr", incoming),
                                               ("postrouting", "oifname", "daddr", outgoing)] if who]
        nft = [*self.on_host(node), "/usr/sbin/nft", "-f", "-"]  # Only root has it on the path.
        configure(nft, "\n".join(["table ip cut {", *chains, "}\n"]))
        try:
            yield
        finally:
            configure(nft, "delete table ip cut\n")

    def ends_of_link(self, node: int) -> list[tuple[list[str], str]]:
        """For each, the words that run a command there, and its device."""
        return [([], f"port{node}"), (self.on_host(node), "eth0")]

    def cap(self, node: int, rate: float | None, archive_rate: float | None = None) -> None:
        """Limits the node's link each way, and within it the way to the archive, in bytes a second."""
        for (host, device), port in zip(self.ends_of_link(node), ("sport", "dport")):
            def limit(place: str, bytes_per_s: float | None) -> str:
                shape = f"{bytes_per_s:.0f}bps burst 128k" if bytes_per_s else "100gbit burst 16m"
                return f"qdisc replace dev {device} {place} tbf rate {shape} latency 50ms\n"

            script = limit("root handle 1:", rate)
            if archive_rate:
                script += (f"qdisc replace dev {device} parent 1:1 handle 2: htb default 1\n" + "".join(
                    f"class add dev {device} parent 2: classid 2:{way} htb rate 100gbit burst 16m "
                    f"cburst 16m quantum 65536\n" for way in (1, 2))
                    + limit("parent 2:1", rate) + limit("parent 2:2", archive_rate)
                    + f"filter add dev {device} parent 2: protocol ip u32 "
                      f"match ip {port} {ARCHIVE_PORT} 0xffff flowid 2:2\n")
            configure([*host, "/usr/sbin/tc", "-batch", "-"], script)

    def cap_all(self, rate: float) -> None:
        self.link_rate = rate
        for node in self.members:
            self.cap(node, rate)

    def uncap(self, node: int) -> None:
        """Gives the node the others' link again."""
        for host, device in self.ends_of_link(node):
            configure([*host, "/usr/sbin/tc", "-batch", "-"], f"qdisc delete dev {device} root\n")
        if self.link_rate:
            self.cap(node, self.link_rate)

    @contextlib.contextmanager
    def sick(self, node: int, kind: str) -> Iterator[None]:
        """One of SICKNESSES. Slow is a tenth of a link, and crawling a hundredth. Those of disks need a
        stallable cluster."""
        tenth = (self.link_rate or 8e6) / 10
        with contextlib.ExitStack() as cure:
            if kind == "cut-from-archive":
                cure.enter_context(self.cut(node, "archive", None))
            elif kind.endswith("disk"):
                fault = self.stall_file(node).with_name("rate" if kind == "slow-disk" else "hang")
                fault.write_text(f"{tenth}\n")
                cure.callback(fault.unlink)
            else:
                self.cap(node, *{"slow-link": (tenth, None), "crawling-link": (tenth / 10, None),
                                 "half-link": (5 * tenth, None),
                                 "slow-archive": (self.link_rate, tenth / 2)}[kind])
                cure.callback(self.uncap, node)
            yield
