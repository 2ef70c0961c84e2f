"""Closes the coordinator's host to new and old incoming connections. It needs namespaces of its own."""

import contextlib
import sys
from pathlib import Path

from faults.hosts import HostedCluster, configure
from support import KiB, MiB, check, put

with contextlib.closing(HostedCluster(Path(sys.argv[1]), 5, stallable=False)) as cluster:
    cluster.create(64 * MiB, 600, in_racks=False)
    put(cluster, "r", 1, 300 * KiB)
    sick = cluster.coordinator()
    port = cluster.status()["nodes"][sick]["address"].split(":")[1]
    configure([*cluster.on_host(sick), "/usr/sbin/nft", "-f", "-"],
              "table ip closed {\nchain input { type filter hook input priority 0; "
              f"iifname eth0 tcp dport {port} drop; }}\n}}\n")
    if sys.argv[2] == "cold":
        cluster.kill(*cluster.members)
        for node in sick, *(set(cluster.members) - {sick}):
            cluster.start_node(node)
    put(cluster, "r", 2, 300 * KiB, "--timeout", "120s")
    check(cluster, "r", 1, 300 * KiB)
    assert cluster.coordinator() != sick and not cluster.crashes()
print("another node took over")
