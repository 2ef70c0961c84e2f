"""Timeouts while parts of the store are frozen, disks in the wrong place, and what recover must keep."""

import re
import shutil
import time

import pytest
from faults.cluster import Cluster, wait_for
from support import (REFUSED, UNAVAILABLE, MiB, Start, check, drain_held, info, keep_unpersisted, members,
                     node_statuses, put, put_cold, shard_bytes, shard_files, used_bytes)


def test_a_read_from_a_paused_archive_gives_up(cluster: Cluster) -> None:
    put_cold(cluster, "r", 1, 20 * MiB)
    with cluster.paused("archive"):
        cluster.run("get", "r", 1, "data", "--timeout", "2s", code=UNAVAILABLE)
    check(cluster, "r", 1, 20 * MiB)


@pytest.mark.parametrize("count", [3, 5])
def test_calls_to_paused_nodes_give_up(cluster: Cluster, count: int) -> None:
    with drain_held(cluster):
        put(cluster, "r", 1, 20 * MiB)
        cluster.wait_healthy()
        with cluster.paused(*members(cluster)[:count]):
            cluster.run("get", "r", 1, "data", "--timeout", "2s", code=UNAVAILABLE)
            put(cluster, "r", 2, 20 * MiB, "--timeout", "2s", code=UNAVAILABLE)
        check(cluster, "r", 1, 20 * MiB)


def test_two_nodes_whose_folders_were_swapped_lose_nothing(cluster: Cluster) -> None:
    def swap() -> None:
        spare = cluster.node_dir(0).rename(cluster.dir / "spare")
        cluster.node_dir(5).rename(cluster.node_dir(0))
        spare.rename(cluster.node_dir(5))

    with drain_held(cluster):
        put(cluster, "r", 1, 9 * MiB)
        cluster.wait_healthy()
        cluster.kill(0, 5)
        swap()
        for node in (0, 5):
            cluster.start_node(node)
            assert cluster.started[f"node-{node}"].wait(60) == REFUSED
        check(cluster, "r", 1, 9 * MiB)
        swap()
        cluster.up()
        cluster.wait_healthy()
        assert cluster.json("verify", "r", 1)["bad_shards"] == 0
        cluster.kill(2)
        check(cluster, "r", 1, 9 * MiB)


def test_a_new_catalog_finds_the_shards_on_stand_ins(start: Start) -> None:
    cluster = start("--nodes", 17, "--capacity", "1GiB", "--replace-after", "2s")
    # A node that is late for a new cluster must not use up its one spare.
    cluster.kill(13)
    time.sleep(4)
    cluster.up()
    cluster.wait_healthy()
    three = [node for node in range(17) if node not in members(cluster)][-3:]
    runs = [f"r{run}" for run in range(4)]
    with drain_held(cluster):
        for run in runs:
            put(cluster, run, 1, MiB)
        cluster.wait_healthy()
        *wiped, dead = sorted(three, key=lambda node: shard_bytes(cluster, node))
        others: int = sum(node["used_bytes"] for node in node_statuses(cluster) if node["node"] != dead)
        cluster.wipe(dead)
        wait_for("stand-ins to get the dead node's shards", lambda: used_bytes(cluster) > others)
        cluster.wait_status("the end of repair", lambda status: status["coordinator"] is not None
                            and status["versions_awaiting_repair"] == 0)
        cluster.down()
        for node in range(17):
            shutil.rmtree(cluster.node_dir(node) / "catalog", ignore_errors=True)
        cluster.wipe(*wiped)
        cluster.up()
        cluster.run("recover", "--yes")
        for run in runs:
            check(cluster, run, 1, MiB)


def lose_all_shards(cluster: Cluster) -> None:
    cluster.kill(*range(6))
    for file in [file for node in range(6) for file in shard_files(cluster, node)]:
        file.unlink()
    cluster.up()


def test_recover_does_not_take_a_failing_read_for_a_loss(cluster: Cluster) -> None:
    with drain_held(cluster):
        put(cluster, "r", 1, MiB)
        blocker, = keep_unpersisted(cluster)
    # Version 2 reaches the archive, but cannot be persisted before version 1.
    put(cluster, "r", 2, MiB)
    wait_for("its data and index to be uploaded",
             lambda: sum(file.is_file() for file in (cluster.dir / "archive").glob("**/data/*/*")) == 2)
    with drain_held(cluster):
        assert info(cluster, "r", 2)["state"] == "committed"
        cluster.set_archive("short_body=1")
        lose_all_shards(cluster)
        blocker.unlink()
        cluster.kill(5)
        # With a --timeout, the same exit code could come before any read.
        failed = cluster.run("recover", "--yes", "--stopped", 5, code=UNAVAILABLE)
        # A read tries both tiers, and may report either.
        assert re.search("a segment's shards|GET .*/data/|the archive does not answer", failed.err)
    cluster.run("recover", "--yes", "--stopped", 5)
    assert info(cluster, "r", 1)["state"] == "lost"
    check(cluster, "r", 2, MiB)
