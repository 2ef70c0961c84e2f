"""Recovery, repair and listings with more shards and versions than one message can name.

With CAIRN_COUNTS=lab the counts are the lab's: 1.4 million shards on each node, and 10,000 unpersisted
versions. That needs 30 GB under --basetemp, and -s shows the times. Otherwise they just fill a few pages.
"""

import contextlib
import os
import shutil
import time
from collections.abc import Iterator
from typing import Any

from faults.cluster import Cluster, wait_for
from support import Start, drain_held, info, newest

LAB = os.environ.get("CAIRN_COUNTS") == "lab"
NODES = 4
# A tiny segment has three shards.
SEGMENTS, RANKS, VERSIONS = (1_872_000, 8000, 10_000) if LAB else (4400, 20, 300)
LIMIT_S = 3600 if LAB else 360


@contextlib.contextmanager
def step(name: str) -> Iterator[None]:
    began = time.monotonic()
    yield
    print(f"{name}: {time.monotonic() - began:.1f} s", flush=True)


def bench(cluster: Cluster, command: str, *flags: object) -> None:
    cluster.spawn(command, cluster.dir, *flags, program="scale_bench").finish(limit_s=LIMIT_S)


def recover(cluster: Cluster) -> Any:
    with step("recover"):
        report = cluster.json("recover", "--yes")
    assert report.pop("log_gap") == "" and bool(report.pop("unknown")) == report["rebuilt_catalog"]
    return report


def wait_repaired(cluster: Cluster, segments: int = 0) -> None:
    """Each node then has a page of 4 KiB for about three quarters of the segments."""
    def repaired() -> bool:
        status = cluster.status()
        return bool(status and status["coordinator"] is not None and status["versions_awaiting_repair"] == 0
                    and all(n["serving"] and n["used_bytes"] >= 2900 * segments for n in status["nodes"]))

    wait_for("the repair", repaired, LIMIT_S)


def lose_catalog(cluster: Cluster) -> None:
    cluster.kill(*range(NODES))
    for node in range(NODES):
        shutil.rmtree(cluster.node_dir(node) / "catalog")
    cluster.up()


def test_many_shards(start: Start) -> None:
    cluster = start("--nodes", NODES, "--capacity", "40GiB" if LAB else "1GiB")
    counts = ("--segments", SEGMENTS, "--ranks", RANKS)
    with drain_held(cluster):
        with step("write"):
            bench(cluster, "shards", *counts)
        assert recover(cluster)["lost"] == []

        with step("repair of an empty node"):
            cluster.wipe(3)
            cluster.up()
            wait_repaired(cluster, SEGMENTS)

        # A quarter of the segments now have only the shard that was rebuilt.
        cluster.kill(*range(NODES))
        for node in (0, 1):
            for file in cluster.node_dir(node).rglob("*.shards"):
                file.unlink()
        cluster.up()
        assert recover(cluster)["lost"] == []
        bench(cluster, "shards", *counts, "--check")
        with step("repair of two nodes"):
            wait_repaired(cluster, SEGMENTS)
        lose_catalog(cluster)

    assert recover(cluster) == {"rebuilt_catalog": True, "kept_versions": 1, "lost": []}
    with step("drain"):
        cluster.spawn("persist", "shards", 1, "--timeout", f"{LIMIT_S}s").finish(limit_s=LIMIT_S)
    cluster.kill(0)
    with step("census with a node down"):
        assert info(cluster, "shards", 1)["buffered"]


def test_many_unpersisted_versions(start: Start) -> None:
    cluster = start("--nodes", NODES, "--capacity", "4GiB")
    with drain_held(cluster):
        with step("write"):
            bench(cluster, "records", "--versions", VERSIONS)
        with step("failover"):
            cluster.kill(cluster.coordinator())
            assert newest(cluster, "records") == VERSIONS
        with step("return of the node"):
            cluster.up()
            wait_repaired(cluster)
        wait_for("a node to note every version", lambda: any(
            len(list((cluster.node_dir(node) / "committed").glob("[0-9a-f]" * 16))) == VERSIONS
            for node in range(NODES)))
        lose_catalog(cluster)

    assert recover(cluster) == {"rebuilt_catalog": True, "kept_versions": VERSIONS, "lost": []}
    with step("listing"):
        assert [entry["version"] for entry in cluster.json("ls", "records")] == list(range(1, VERSIONS + 1))
    assert cluster.run("get", "records", 1, "data").text == "1"
