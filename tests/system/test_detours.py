"""Shards that went to spares are read, verified, drained and repaired, and no placement aborts a version."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from faults.cluster import Cluster
from support import (MiB, Start, begin_and_put, commit, digests, drain_held, job_of, members, shard_files,
                     succeed, wait_state)
from test_disks import restart_on_bad_disk


def without_seats(cluster: Cluster, nodes: int) -> list[int]:
    return sorted(set(range(nodes)) - set(members(cluster)))


@pytest.mark.parametrize("then", ["two-more-die", "spares-are-wiped"])
def test_a_version_is_whole_without_the_nodes_that_hung(start: Start, then: str) -> None:
    """Their disks take nothing, and they die before they could. So only spares have those shards."""
    cluster = start("--nodes", 12, "--capacity", "1GiB", "--replace-after", "1h")
    cluster.wait_healthy()
    free = without_seats(cluster, 12)
    late, others = free[:2], free[2:]
    hangs = [restart_on_bad_disk(cluster, node) / "hang" for node in late]
    cluster.wait_healthy()
    with drain_held(cluster):
        with job_of(cluster, "r", 4) as job:
            for hang in hangs:
                hang.touch()
            parts = begin_and_put(job, 1, MiB)
            succeed(commit(job, 1))
        cluster.kill(*late, others[0])
        for node in late:
            for file in shard_files(cluster, node):
                file.unlink()
        assert digests(cluster, "r", 1) == parts
        cluster.up()
        cluster.wait_healthy()
        assert cluster.json("verify", "r", 1)["bad_shards"] == 0
        if then == "spares-are-wiped":
            for pair in others[:2], others[2:4]:
                cluster.wipe(*pair)
                cluster.up()
                cluster.wait_healthy()
        cluster.kill(*others[-2:])
        assert digests(cluster, "r", 1) == parts
        cluster.up()
    cluster.run("persist", "r", 1)
    cluster.run("evict", "r", 1)
    cluster.kill(*late)
    assert digests(cluster, "r", 1) == parts


def test_a_version_fits_though_a_node_is_away_for_its_first_part(start: Start) -> None:
    """Stripes without it would fill the other three."""
    cluster = start("--nodes", 4, "--capacity", "64MiB", "--replace-after", "1h")
    cluster.wait_healthy()
    away = next(node for node in range(4) if node != cluster.coordinator())
    with drain_held(cluster), job_of(cluster, "r", 1) as job:
        cluster.kill(away)
        cluster.wait_status("it to be down", lambda status: not status["nodes"][away]["serving"])
        parts = begin_and_put(job, 1, 100)
        for number in range(18):
            parts.update(*succeed(job.step("put", version=1, sizes={str(number): MiB})))
        succeed(job.step("finish", version=1))
        wait_state(cluster, "r", 1, "committed")
        cluster.up()
        cluster.wait_healthy()
    assert digests(cluster, "r", 1) == parts


def test_a_version_fits_though_a_node_pauses(start: Start) -> None:
    """It is the coordinator, so nobody tells the writer. Stripes without it would fill the other three."""
    cluster = start("--nodes", 4, "--capacity", "64MiB", "--replace-after", "1h")
    cluster.wait_healthy()
    leader = cluster.coordinator()

    def pause() -> None:
        with cluster.paused(leader):
            began.set()
            time.sleep(1.5)

    began = threading.Event()
    with drain_held(cluster), job_of(cluster, "r", 1) as job, ThreadPoolExecutor() as pool:
        parts = begin_and_put(job, 1, 100)
        resumed = pool.submit(pause)
        began.wait()
        for number in range(18):
            parts.update(*succeed(job.step("put", version=1, sizes={str(number): MiB})))
        succeed(commit(job, 1))
        resumed.result()
    assert digests(cluster, "r", 1) == parts


@pytest.mark.parametrize("called_down", [False, True])
def test_a_version_with_three_parity_shards_fits_though_two_nodes_pause(start: Start,
                                                                        called_down: bool) -> None:
    """Stripes that went around both would fill the other ten."""
    cluster = start("--nodes", 12, "--capacity", "576MiB", "--parity", 3)
    cluster.wait_healthy()
    tenth = int(cluster.json("advise", "r", 1)["free_bytes"] * 0.09)
    with drain_held(cluster), job_of(cluster, "r", 1) as job:
        parts = begin_and_put(job, 1, 100)
        with cluster.paused(*without_seats(cluster, 12)[:2]):
            if called_down:
                cluster.wait_status("two down", lambda now: sum(n["serving"] for n in now["nodes"]) == 10)
            parts.update(*succeed(job.step("put", version=1, sizes={str(n): tenth for n in range(9)})))
        parts.update(*succeed(job.step("put", version=1, sizes={"last": tenth})))
        succeed(commit(job, 1))
    assert digests(cluster, "r", 1) == parts
