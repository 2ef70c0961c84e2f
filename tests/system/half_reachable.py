"""One node keeps its heartbeats, but not its port or its large packets. It needs namespaces of its own."""

import contextlib
import sys
from pathlib import Path

from faults.cluster import wait_for
from faults.hosts import HostedCluster, configure
from support import KiB, MiB, check, put

with contextlib.closing(HostedCluster(Path(sys.argv[1]), 5, stallable=False)) as cluster:
    cluster.create(64 * MiB, 600, in_racks=False)
    sick = (cluster.coordinator() + (sys.argv[2] != "coordinator")) % 5
    port = cluster.status()["nodes"][sick]["address"].split(":")[1]
    hook, rule = {"port": ("input", f"iifname eth0 tcp dport {port} reject with tcp reset"),
                  "packets": ("output", "oifname eth0 meta length > 1400 drop")}[sys.argv[3]]
    nft = [*cluster.on_host(sick), "/usr/sbin/nft", "-f", "-"]
    configure(nft, f"table ip sick {{\nchain one {{ type filter hook {hook} priority 0; {rule}; }}\n}}\n")

    def log_of(node: int) -> str:
        return (cluster.dir / "logs" / f"node-{node}.log").read_text()

    wait_for("the node to notice", lambda: "check its firewall and MTU" in log_of(sick))
    wait_for("a sound coordinator to count it as down",
             lambda: any(f'"event":"node_down","peer":{sick}' in log_of(node)
                         for node in range(5) if node != sick))
    put(cluster, "r", 1, 300 * KiB, "--timeout", "120s")
    check(cluster, "r", 1, 300 * KiB)
    configure(nft, "flush ruleset\n")
    cluster.wait_healthy()
    assert not cluster.crashes()
print("it was set aside, and came back")
