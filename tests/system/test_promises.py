"""P1 to P5 in their plain cases, with a buffer that holds two versions and a slow drain."""

import pytest
from faults.cluster import Cluster
from support import (ABORTED, FULL, LARGE, NOT_FOUND, REFUSED, TWO_VERSIONS, Start, begin_and_put, check,
                     commit, digests, drain_held, fail, fill, info, job_of, newest, put, put_cold,
                     shard_files, start_put, start_rank, succeed, wait_state)


@pytest.fixture
def tight(start: Start) -> Cluster:
    return start(*TWO_VERSIONS, "--archive-rate", "16MB/s")


def test_p1_a_committed_version_survives_the_loss_of_each_node_in_turn(tight: Cluster) -> None:
    with tight.paused("archive"):
        put(tight, "r", 1, LARGE)
        for node in range(6):
            with tight.paused(node):
                check(tight, "r", 1, LARGE)
        tight.wipe(0)
        check(tight, "r", 1, LARGE)
        assert info(tight, "r", 1)["state"] == "committed"
    tight.run("persist", "r", 1)


@pytest.mark.usual_waits
def test_p1_a_persisted_version_survives_the_loss_of_the_buffer(tight: Cluster) -> None:
    put(tight, "r", 1, LARGE)
    tight.run("persist", "r", 1)
    tight.wipe(*range(6))
    tight.up()
    tight.run("recover", "--yes")
    check(tight, "r", 1, LARGE)


def test_p2_reads_see_neither_an_open_nor_an_aborted_version(tight: Cluster) -> None:
    with job_of(tight, "r", 2) as job:
        first = begin_and_put(job, 1, LARGE // 2)
        succeed(commit(job, 1))
        begin_and_put(job, 2, LARGE // 2)
        succeed(job.step("finish", [0], version=2))
        tight.run("get", "r", 2, "0/noise", code=NOT_FOUND)
        assert digests(tight, "r", 1) == first
        succeed(job.step("abort", [1], version=2))
        tight.run("get", "r", 2, "0/noise", code=NOT_FOUND)
        assert newest(tight, "r") == 1
        second = begin_and_put(job, 2, LARGE // 2, attempt=1)
        succeed(commit(job, 2, attempt=1))
    assert digests(tight, "r", 2) == second != first
    assert digests(tight, "r", 1) == first


def test_p2_an_open_version_that_loses_three_nodes_shards_at_once_is_aborted(tight: Cluster) -> None:
    with job_of(tight, "r", 1) as job:
        begin_and_put(job, 1)
        begin_and_put(job, 2, LARGE // 2)
        succeed(job.step("finish", version=2))
        wait_state(tight, "r", 2, "finished")
        tight.kill(0, 1, 2)
        for file in [file for node in range(3) for file in shard_files(tight, node)]:
            file.unlink()
        tight.up()
        succeed(job.step("abort", version=1))
        [message] = fail(job.step("wait", version=2), "aborted")
        assert "while it was open; write it again" in message
        tight.run("get", "r", 2, "0/noise", code=NOT_FOUND)
        second = begin_and_put(job, 2, attempt=1)
        succeed(commit(job, 2, attempt=1))
    assert digests(tight, "r", 2) == second


def test_p3_a_finished_version_waits_for_a_lower_open_one(tight: Cluster) -> None:
    put(tight, "r", 1, LARGE)
    with job_of(tight, "r", 2) as job:
        begin_and_put(job, 2)
        begin_and_put(job, 3)
        succeed(job.step("finish", version=3))
        wait_state(tight, "r", 3, "finished")
        assert newest(tight, "r") == 1
        tight.run("get", "r", 3, "0/noise", code=NOT_FOUND)
        succeed(commit(job, 2) + job.step("wait", version=3))
        assert newest(tight, "r") == 3


def test_p4_a_full_buffer_refuses_or_delays_and_drops_nothing(tight: Cluster) -> None:
    with tight.paused("archive"):
        assert fill(tight, "r", 1) == [1, 2]
        tight.run("evict", "r", 1, code=REFUSED)
        put(tight, "r", 4, LARGE, "--when-full", "refuse", code=FULL)
        held = start_put(tight, "r", 5, LARGE)
        wait_state(tight, "r", 5, "open")
        for version in (1, 2):
            check(tight, "r", version, LARGE)
        assert held.running
    held.finish()
    for version in (1, 2, 5):
        check(tight, "r", version, LARGE)


def test_p4_many_versions_pass_through_the_small_buffer(tight: Cluster) -> None:
    for version in range(1, 6):
        put(tight, "r", version, LARGE)
        with tight.paused("archive"):
            check(tight, "r", version, LARGE)
    assert info(tight, "r", 1)["state"] == "persisted" and not info(tight, "r", 1)["buffered"]
    for version in range(1, 6):
        check(tight, "r", version, LARGE)


def test_p5_a_missed_deadline_aborts(tight: Cluster) -> None:
    start_rank(tight, "r", 1, 0, 2, "--deadline", "2s").finish(ABORTED)
    assert info(tight, "r", 1)["state"] == "aborted"


def test_p5_an_evicted_version_reads_while_the_buffer_is_full_of_unpersisted_data(tight: Cluster) -> None:
    put_cold(tight, "r", 1, LARGE)
    with drain_held(tight):
        unpersisted = fill(tight, "r", 2)
        fill(tight, "rest", 1, LARGE // 8)
        for reader in [tight.spawn("get", "r", 1, "data") for _ in range(3)]:
            assert len(reader.finish().out) == LARGE
        check(tight, "r", 1, LARGE)
        tight.run("stage", "r", 1, code=FULL)
        for version in unpersisted:
            assert info(tight, "r", version)["state"] == "committed"
            check(tight, "r", version, LARGE)
