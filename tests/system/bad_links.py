"""Saves many keys while some of the nodes' incoming packets are dropped. It needs namespaces of its own."""

import contextlib
import json
import sys
from pathlib import Path

from faults.hosts import HostedCluster, address_of, configure
from support import MiB, answered, content

with contextlib.closing(HostedCluster(Path(sys.argv[1]), 6, stallable=False)) as cluster:
    cluster.create(256 * MiB, 600, in_racks=False)
    sick, other = [node for node in cluster.members if node != cluster.coordinator()][-2:]
    port = cluster.status()["nodes"][sick]["address"].split(":")[1]
    builder = (cluster.coordinator() + 1) % len(cluster.members)
    bystanders = [node for node in cluster.members if node not in (builder, cluster.coordinator())]
    hosts, match, ranks, count = {
        "cut": ([sick], f"ip saddr {address_of(other)}", 24, 2500),
        "mtu": ([sick], f"tcp dport {port} meta length > 1400", 24, 200),
        "mtu-shards": ([sick], f"tcp dport {port} meta length > 1400", 24, 200),
        # The first range's builder gets its keys, and tells of pages that it then cannot store.
        "pages": (bystanders[:2], f"ip saddr {address_of(builder)} tcp dport {port} meta length > 1400",
                  8, 2500),
    }[sys.argv[2]]
    for host in hosts:
        configure([*cluster.on_host(host), "/usr/sbin/nft", "-f", "-"],
                  "table ip lossy {\nchain input { type filter hook input priority 0; "
                  f"iifname eth0 {match} drop; }}\n}}\n")
    cluster.set_archive("damage_upload=1")  # A persisted version is not repaired.
    source = cluster.dir / "block"
    # Keys that wait behind a shard would wait for 30 s, until the node gives that up.
    data, deadline = (content("r", 1, 5000), "20s") if sys.argv[2] == "mtu-shards" else (b"state", "90s")
    source.write_bytes(data)
    keys = [[content("r", rank, 16, str(key)).hex() for key in range(count)] for rank in range(ranks)]
    writers = [cluster.spawn("put", "r", 1, *(f"{key}={source}" for key in keys[rank]), "--rank", rank,
                             "--ranks", ranks, "--job", "job", "--deadline", deadline)
               for rank in range(ranks)]
    for writer in writers:
        writer.finish()
    assert cluster.run("get", "r", 1, keys[-1][-1]).out == data and not cluster.crashes()
    verified = cluster.run("verify", "r", 1, "--json", code=None)
    if "can be read, but some of its shards could not be checked" not in verified.err:
        assert json.loads(verified.out)["unreadable_segments"] == 0
    # Only now can the node get its larger shards.
    for host in hosts:
        configure([*cluster.on_host(host), "/usr/sbin/nft", "-f", "-"], "delete table ip lossy\n")
    cluster.wait_healthy()
    # A shard cannot be checked while the connection to it is still down.
    answered(lambda: cluster.spawn("verify", "r", 1))
    logs = "".join(log.read_text() for log in cluster.dir.glob("logs/node-*.log"))
    if "could not store it: too few nodes took" in logs:
        print("a builder's pages met the bad links")
print("it is saved")
