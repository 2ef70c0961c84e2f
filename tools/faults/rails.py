"""A hosted cluster whose hosts have several fast cards beside a slow one, and links that can fail."""

import contextlib
import json
import subprocess
from collections.abc import Iterator
from pathlib import Path

from .cluster import BIN, Command, wait_for
from .hosts import HostedCluster, address_of, configure

FAILURES = ("unplug", "silence", "card-down", "switch-down", "small-packets")


def rail_address(host: int, card: int, one_subnet: bool) -> str:
    return f"10.210.{card}.{10 + host}" if one_subnet else f"10.{210 + card}.0.{10 + host}"


class RailCluster(HostedCluster):
    """`cards` has the number of fast cards of each host. The first hosts run nodes, and the rest are for
    clients. Each also has eth0, which its name resolves to, and whose driver reports a tenth of the speed."""

    def __init__(self, folder: Path, nodes: int, cards: list[int], one_subnet: bool):
        self.cards, self.one_subnet = cards, one_subnet
        configure(["ip", "-batch", "-"], "".join(f"link add rail{card} up type bridge\n"
                                                 for card in range(max(cards))))
        super().__init__(folder, nodes, stallable=False)
        for host in range(nodes, len(cards)):
            self.add_host(host)

    def on_host(self, node: int) -> list[str]:
        return ["nsenter", "--net", "--mount", "--uts", "--target", str(self.holders[node])]

    def start_holder(self) -> int:
        holder = subprocess.Popen(["unshare", "--net", "--mount", "--uts", "sleep", "infinity"]).pid
        wait_for("a namespace", lambda: Path(f"/proc/{holder}/comm").read_text() == "sleep\n", period_s=0.01)
        return holder

    def add_host(self, node: int) -> None:
        super().add_host(node)
        script = [f"hostname {address_of(node)}", "mount -t tmpfs none /sys/class/net", "cd /sys/class/net",
                  "mkdir -p eth0/device", "echo 1000 >eth0/speed"]
        for card in range(self.cards[node]):
            configure(["ip", "-batch", "-"], f"link add name port{node}-{card} up master {self.switch(card)} "
                                             f"type veth peer name fast{card} netns {self.holders[node]}\n")
            script += [f"mkdir -p fast{card}/device", f"echo 10000 >fast{card}/speed",
                       self.bring_up(node, card)]
            if self.one_subnet:
                script += [f"ip rule add from {rail_address(node, card, True)} table {100 + card}"]
        if self.one_subnet:
            script += [f"echo {value} >/proc/sys/net/ipv4/conf/all/{name}"
                       for name, value in (("arp_ignore", 1), ("arp_announce", 2), ("rp_filter", 2))]
        configure([*self.on_host(node), "sh", "-e"], "\n".join(script))

    def switch(self, card: int) -> str:
        return f"rail{0 if self.one_subnet else card}"

    def bring_up(self, host: int, card: int) -> str:
        own = rail_address(host, card, self.one_subnet)
        route = f"; ip route replace 10.210.0.0/16 dev fast{card} table {100 + card}" * self.one_subnet
        return f"ip link set fast{card} up; ip address replace {own}/16 dev fast{card}{route}"

    def listed(self, node: int) -> str:
        return "+".join([*(rail_address(node, card, self.one_subnet) for card in range(self.cards[node])),
                         address_of(node)])

    def spawn_on(self, host: int, *args: object) -> Command:
        self.commands.append(Command([*self.on_host(host), str(BIN / "cairn"), *map(str, args)], self.env))
        return self.commands[-1]

    def cap_cards(self, rate: float) -> None:
        """Limits every fast card each way, in bytes a second."""
        shape = f"root tbf rate {rate:.0f}bps burst 128k latency 50ms\n"
        for host, count in enumerate(self.cards):
            for there, device in [(list[str](), f"port{host}-"), (self.on_host(host), "fast")]:
                configure([*there, "/usr/sbin/tc", "-batch", "-"],
                          "".join(f"qdisc add dev {device}{card} {shape}" for card in range(count)))

    def carried(self) -> dict[str, int]:
        """The bytes so far, both ways, through portHOST-CARD, and through portHOST for eth0."""
        links = json.loads(subprocess.check_output(["ip", "-json", "-statistics", "link"]))
        return {link["ifname"]: link["stats64"]["rx"]["bytes"] + link["stats64"]["tx"]["bytes"]
                for link in links}

    @contextlib.contextmanager
    def failed(self, host: int, card: int, how: str) -> Iterator[None]:
        """`how` is one of FAILURES. A switch takes that card's link of every host."""
        hosts = [other for other, count in enumerate(self.cards)
                 if count > card and (other == host or how == "switch-down")]
        fail, mend = ("down", "up") if how == "unplug" else ("nomaster", f"master {self.switch(card)}")

        def set_ports(state: str) -> None:
            configure(["ip", "-batch", "-"], "".join(f"link set port{one}-{card} {state}\n" for one in hosts))

        if how == "card-down":
            configure([*self.on_host(host), "sh", "-e"],
                      f"ip link set fast{card} down; ip address flush dev fast{card}")
            yield
            configure([*self.on_host(host), "sh", "-e"], self.bring_up(host, card))
        elif how == "small-packets":
            nft = [*self.on_host(host), "/usr/sbin/nft", "-f", "-"]
            configure(nft, "table ip mtu {\nchain input { type filter hook input priority 0; "
                           f"iifname fast{card} meta length > 1300 drop; }}\n}}\n")
            yield
            configure(nft, "delete table ip mtu\n")
        else:
            set_ports(fail)
            yield
            set_ports(mend)
