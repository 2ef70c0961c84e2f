"""Saves many keys while some of one node's incoming packets are dropped. It needs namespaces of its own."""

import contextlib
import sys
from pathlib import Path

from faults.hosts import HostedCluster, address_of, configure
from support import MiB, content

RANKS = 24

with contextlib.closing(HostedCluster(Path(sys.argv[1]), 6, stallable=False)) as cluster:
    cluster.create(256 * MiB, 600, in_racks=False)
    sick, other = [node for node in cluster.members if node != cluster.coordinator()][-2:]
    port = cluster.status()["nodes"][sick]["address"].split(":")[1]
    match, count = {"cut": (f"ip saddr {address_of(other)}", 2500),
                    "mtu": (f"tcp dport {port} meta length > 1400", 200)}[sys.argv[2]]
    configure([*cluster.on_host(sick), "/usr/sbin/nft", "-f", "-"],
              "table ip lossy {\nchain input { type filter hook input priority 0; "
              f"iifname eth0 {match} drop; }}\n}}\n")
    source = cluster.dir / "block"
    source.write_bytes(b"state")
    keys = [[content("r", rank, 16, str(key)).hex() for key in range(count)] for rank in range(RANKS)]
    writers = [cluster.spawn("put", "r", 1, *(f"{key}={source}" for key in keys[rank]), "--rank", rank,
                             "--ranks", RANKS, "--job", "job", "--deadline", "90s") for rank in range(RANKS)]
    for writer in writers:
        writer.finish()
    assert cluster.run("get", "r", 1, keys[-1][-1]).out == b"state" and not cluster.crashes()
print("it is saved")
