"""A version goes on to its commit when nodes fail under it, and then survives one more failure."""

import re
from pathlib import Path

import pytest
from faults.client import Job
from faults.cluster import Cluster, wait_for
from support import (MiB, Start, begin_and_put, check, commit, digests, drain_held, in_own_network, info,
                     job_of, members, put, shard_bytes, shard_files, succeed, three_sharing, wait_state)


def others(cluster: Cluster, nodes: int) -> list[int]:
    """All but the coordinator, and those with no seat first."""
    seated, leader = members(cluster), cluster.coordinator()
    return sorted(set(range(nodes)) - {leader}, key=lambda node: node in seated)


@pytest.mark.parametrize("nodes", [8, 18])
def test_a_version_commits_though_two_nodes_die_under_it(start: Start, nodes: int) -> None:
    """Some segments are settled on them, and others on their way. Only 18 nodes have spares."""
    cluster = start("--nodes", nodes, "--capacity", "1GiB", "--replace-after", "1h")
    cluster.wait_healthy()
    with drain_held(cluster), job_of(cluster, "r", 4) as job:
        first = begin_and_put(job, 1, 100)
        settled = begin_and_put(job, 2, 2 * MiB)
        succeed(job.step("finish", version=2))
        wait_state(cluster, "r", 2, "finished")
        dead = others(cluster, nodes)[:2]
        with cluster.paused(*dead):
            for part in succeed(job.step("put", version=1, sizes={"more": 2 * MiB})):
                first.update(part)
            succeed(commit(job, 1) + job.step("wait", version=2))
            # With no spare, the fullest node has two shards of some segments.
            fullest = max(set(range(nodes)) - set(dead), key=lambda node: shard_bytes(cluster, node))
            cluster.wipe(fullest)
            assert (digests(cluster, "r", 1), digests(cluster, "r", 2)) == (first, settled)
        cluster.up()
        cluster.run("wait")
    cluster.run("persist", "r", 2)
    for version in (1, 2):
        assert cluster.json("verify", "r", version)["bad_shards"] == 0


def test_an_open_version_outlives_three_disks_in_turn(cluster: Cluster) -> None:
    with job_of(cluster, "r", 2) as job:
        parts = begin_and_put(job, 1, MiB // 2)
        succeed(job.step("finish", [0], version=1))
        wait_for("its shards", lambda: all(shard_files(cluster, node) for node in range(6)))
        cluster.wait_status("rank 0 to finish", lambda status: status["open"][0]["why"].startswith("rank 1 "))
        for node in others(cluster, 6)[:3]:
            cluster.wipe(node)
            cluster.up()
            cluster.run("wait")
        succeed(commit(job, 1, [1]))
    assert digests(cluster, "r", 1) == parts


def test_open_versions_get_no_room_that_committed_ones_need(start: Start) -> None:
    """The node's new disk has room for its shards of either, but not of both."""
    cluster = start("--nodes", 4, "--capacity", "1GiB")
    cluster.wait_healthy()
    with drain_held(cluster), job_of(cluster, "r", 4) as job:
        for version in range(1, 42):
            begin_and_put(job, version, MiB // 4)
            if version <= 20:
                succeed(commit(job, version))
            elif version > 21:
                succeed(job.step("finish", version=version))
                wait_state(cluster, "r", version, "finished")
        share = cluster.status()["nodes"][3]["unpersisted_bytes"]
        cluster.wipe(3)
        config = cluster.dir / "cluster.toml"
        config.write_text(re.sub(r'(?s)(.*\ncapacity = )"[^"]*"', rf'\1"{share * 0.65 // 1024:.0f}KiB"',
                                 config.read_text()))
        cluster.up()
        cluster.wait_status("only open versions to lack shards", lambda status: (
            status["nodes"][3]["unpersisted_bytes"] > share * 0.55 and not status["reduced_protection"]))


def test_second_slots_do_not_fill_their_nodes(start: Start) -> None:
    cluster = start("--nodes", 6, "--capacity", "96MiB", "--replace-after", "1h")
    cluster.wait_healthy()

    def fullest() -> int:
        return max(int(node["unpersisted_bytes"] or 0) for node in cluster.status()["nodes"])

    with drain_held(cluster), job_of(cluster, "r", 1) as job:
        version = 1
        while fullest() < 10 * MiB:
            begin_and_put(job, version, 2 * MiB)
            succeed(commit(job, version))
            version += 1
        succeed(job.step("begin", version=version))
        begin_and_put(job, version + 1, 2 * MiB)
        succeed(job.step("finish", version=version + 1))
        wait_state(cluster, "r", version + 1, "finished")
        cluster.kill(*others(cluster, 6)[:2])
        succeed(job.step("abort", version=version))
        cluster.wait_status("the stand-ins to be tried", lambda status: (
            "lacks room" in str(status["problems"])
            and all(each["spare_nodes"] is not None for each in status["reduced_protection"])))
        cluster.up()
        cluster.wait_healthy()
        assert fullest() < 15.5 * MiB


def test_a_rank_leaves_a_home_that_gets_only_small_packets(tmp_path: Path) -> None:
    assert "saved" in in_own_network("bad_links.py", tmp_path / "cluster", "mtu-shards", as_init=True)


def finish_behind_another(cluster: Cluster, job: Job) -> dict[str, str]:
    """Version 2 is whole on the nodes, and waits for version 1."""
    succeed(job.step("begin", version=1))
    parts = begin_and_put(job, 2, 2 * MiB)
    succeed(job.step("finish", version=2))
    wait_state(cluster, "r", 2, "finished")
    return parts


def test_with_three_parity_shards_a_version_commits_though_three_nodes_die(start: Start) -> None:
    """Only spares can give it back a margin of two."""
    cluster = start("--nodes", 12, "--parity", 3, "--capacity", "1GiB", "--replace-after", "1h")
    cluster.wait_healthy()
    with drain_held(cluster), job_of(cluster, "r", 4) as job:
        parts = finish_behind_another(cluster, job)
        order = others(cluster, 12)
        cluster.wipe(*order[:3])
        succeed(job.step("abort", version=1) + job.step("wait", version=2))
        cluster.wipe(*order[3:5])
        assert digests(cluster, "r", 2) == parts


def test_a_version_that_has_lost_too_many_shards_ends_and_its_next_try_commits(start: Start) -> None:
    cluster = start("--nodes", 8, "--capacity", "1GiB", "--replace-after", "1h")
    cluster.wait_healthy()
    with drain_held(cluster), job_of(cluster, "r", 4) as job:
        finish_behind_another(cluster, job)
        cluster.kill(*three_sharing(cluster, others(cluster, 8)[:4]))
        succeed(job.step("abort", version=1))
        wait_state(cluster, "r", 2, "aborted")
        assert "lost more shards than its parity covers with nodes" in info(cluster, "r", 2)["reason"]
    put(cluster, "r", 2, 2 * MiB)
    check(cluster, "r", 2, 2 * MiB)
