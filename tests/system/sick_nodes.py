"""Works beside a node that is sick, until status names it. It needs namespaces of its own."""

import contextlib
import itertools
import re
import sys
from pathlib import Path

from faults.cluster import wait_for
from faults.hosts import HostedCluster
from support import MiB, block, content

RANKS, SIZE = 12, 2 * MiB
kind, step, words = sys.argv[2:]

with contextlib.closing(HostedCluster(Path(sys.argv[1]), 6, stallable=True)) as cluster:
    cluster.cap_all(8e6)
    cluster.create(256 * MiB, 600, in_racks=False)
    sick = next(node["node"] for node in cluster.status()["nodes"] if not node["catalog_member"])
    parts = {f"rank-{rank}": content("r", rank, SIZE) for rank in range(RANKS)}
    blocks = [block(cluster, key, data) for key, data in parts.items()]
    versions = itertools.count(1)

    def drain() -> None:
        version = next(versions)
        for writer in [cluster.spawn("put", "r", version, part, "--rank", rank, "--ranks", RANKS,
                                     "--job", "j")
                       for rank, part in enumerate(blocks)]:
            writer.finish()
        cluster.run("persist", "r", version)

    def restart() -> None:
        for key, reader in [(key, cluster.spawn("get", "r", "newest", key)) for key in parts]:
            assert reader.finish().out == parts[key]

    def named() -> list[str]:
        return [problem for problem in cluster.status()["problems"] if re.search(words, problem)]

    def work() -> list[str]:
        {"drain": drain, "restart": restart}[step]()
        return named()

    drain()
    with cluster.sick(sick, kind):
        assert all(problem.startswith(f"node {sick} ") for problem in wait_for("its name", work))
        cluster.run("evict", "r", "newest")
        restart()
    wait_for("its return", lambda: not named())
    assert not cluster.crashes()
print("it is well")
