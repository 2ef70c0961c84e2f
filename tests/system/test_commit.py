"""The commit protocol: ranks, attempts, order, deadlines, leases and outcomes."""

import os
import signal
import socket

from faults.cluster import Cluster, wait_for
from support import (ABORTED, NOT_FOUND, REFUSED, UNAVAILABLE, KiB, MiB, begin_and_put, block, check, commit,
                     digests, fail, info, job_of, newest, put, start_rank, succeed, used_bytes, wait_state)


def test_all_ranks_commit_one_version(shared: Cluster, run: str) -> None:
    for rank in [start_rank(shared, run, 7, rank, 9) for rank in range(9)]:
        rank.finish()
    assert shared.json("ls", run, 7)[0]["size"] == 300 * KiB
    assert [entry["key"] for entry in shared.json("ls", run, 7)] == [f"rank-{rank}" for rank in range(9)]
    assert info(shared, run, 7)["bytes"] == 9 * 300 * KiB
    for number in range(9):
        check(shared, run, 7, 300 * KiB, f"rank-{number}")
    assert run in shared.run("ls").text


def test_an_empty_rank_block_and_version_all_commit(shared: Cluster, run: str) -> None:
    idle = shared.spawn("put", run, 1, "--rank", 1, "--ranks", 2, "--job", "job")
    start_rank(shared, run, 1, 0, 2, size=0).finish()
    idle.finish()
    shared.run("put", run, 2)
    for _ in ("buffer", "archive"):
        assert shared.run("get", run, 1, "rank-0").out == b""
        shared.run("get", run, 1, "rank-1", code=NOT_FOUND)
        assert shared.json("ls", run, 2) == []
        for version in (1, 2):
            shared.run("persist", run, version)
            shared.run("evict", run, version)


def test_a_version_inherits_nothing(shared: Cluster, run: str) -> None:
    shared.run("put", run, 1, block(shared, "old", b"1"))
    shared.run("put", run, 2, block(shared, "new", b"2"))
    shared.run("get", run, 2, "old", code=NOT_FOUND)
    shared.run("get", run, 1, "new", code=NOT_FOUND)


def test_ids_rise_from_zero_to_the_largest_with_gaps(shared: Cluster, run: str) -> None:
    shared.run("newest", run, code=NOT_FOUND)
    ids = [0, 9, 10, 2**32, 2**63, 2**64 - 1]
    for version in ids:
        put(shared, run, version, 100)
        assert newest(shared, run) == version
    for version in (5, 10, 2**64 - 1):
        put(shared, run, version, 1, code=REFUSED)
    shared.run("get", run, 5, "data", code=NOT_FOUND)
    assert [entry["version"] for entry in shared.json("ls", run)] == ids
    for version in ids:
        check(shared, run, version, 100)


def test_a_second_process_for_one_rank_aborts_the_attempt(shared: Cluster, run: str) -> None:
    with job_of(shared, run, 3) as job:
        begin_and_put(job, 1, who=[0, 1])
        twin = start_rank(shared, run, 1, 1, 3).finish(ABORTED)
        for message in [twin.err, *fail(commit(job, 1, [0, 1]), "aborted")]:
            assert "rank 1" in message
    shared.run("newest", run, code=NOT_FOUND)


def test_two_ranks_writing_one_key_abort_and_are_named(shared: Cluster, run: str) -> None:
    keys = ["a", "contested", "b", "contested"]
    ranks = [shared.spawn("put", run, 9, block(shared, key, b"x"), "--rank", rank, "--ranks", 4, "--job", "j")
             for rank, key in enumerate(keys)]
    for rank in ranks:
        message = rank.finish(ABORTED).err
        assert "contested" in message and "1" in message and "3" in message


def test_one_rank_writing_a_key_twice_saves_nothing(shared: Cluster, run: str) -> None:
    result = shared.run("put", run, 1, block(shared, "twice", b"1"), block(shared, "twice", b"2"), code=None)
    assert result.code != 0 and "twice" in result.err
    shared.run("newest", run, code=NOT_FOUND)


def test_ranks_that_disagree_on_their_number_commit_nothing(shared: Cluster, run: str) -> None:
    first = start_rank(shared, run, 1, 0, 2, "--deadline", "10s")
    wait_state(shared, run, 1, "open")
    second = start_rank(shared, run, 1, 1, 3).finish(None)
    assert second.code != 0 and "2" in second.err and "3" in second.err
    first.finish(ABORTED)
    shared.run("newest", run, code=NOT_FOUND)


def test_the_deadline_names_the_rank_that_never_arrived(shared: Cluster, run: str) -> None:
    for rank in [start_rank(shared, run, 1, rank, 8, "--deadline", "15s") for rank in (0, 1, 2, 3, 4, 6, 7)]:
        assert "rank 5" in rank.finish(ABORTED).err
    start_rank(shared, run, 1, 5, 8).finish(ABORTED)


def test_the_deadline_names_a_stalled_rank_and_its_host(shared: Cluster, run: str) -> None:
    with job_of(shared, run, 3) as job:
        begin_and_put(job, 1, deadline_ms=5000)
        for message in fail(commit(job, 1, [0, 1]), "aborted"):
            assert "rank 2" in message and socket.gethostname() in message
        fail(commit(job, 1, [2]), "aborted")


def test_steady_progress_outlasts_the_deadline(shared: Cluster, run: str) -> None:
    with job_of(shared, run, 1) as job:
        start = job.step("begin", version=1, deadline_ms=5000)[0].end
        number = 0
        while (calls := job.step("put", version=1, sizes={f"k{number}": 50 * KiB}))[0].end < start + 12:
            succeed(calls + job.step("next", version=0, limit_ms=200))
            number += 1
        succeed(commit(job, 1))


def test_a_killed_rank_aborts_the_version_long_before_the_deadline(shared: Cluster, run: str) -> None:
    with job_of(shared, run, 3) as job:
        begin_and_put(job, 1, deadline_ms=3_600_000)
        job.ranks[1].kill()
        for message in fail(commit(job, 1, [0, 2]), "aborted"):
            assert "rank 1" in message


def test_a_silent_rank_loses_its_lease(shared: Cluster, run: str) -> None:
    with job_of(shared, run, 2) as job:
        begin_and_put(job, 1, deadline_ms=3_600_000)
        os.kill(job.ranks[1].process.pid, signal.SIGSTOP)
        assert "rank 1" in fail(commit(job, 1, [0]), "aborted")[0]
        os.kill(job.ranks[1].process.pid, signal.SIGCONT)
        fail(commit(job, 1, [1]), "aborted")


def test_nothing_of_an_old_attempt_reaches_a_new_one(shared: Cluster, run: str) -> None:
    with job_of(shared, run, 2) as old, job_of(shared, run, 2) as new:
        begin_and_put(old, 1)
        succeed(old.step("put", version=1, sizes={"stale": 1000}) + old.step("finish", [0], version=1))
        shared.run("abort", run, 1)
        fail(new.step("begin", version=1), "aborted")
        sent = begin_and_put(new, 1, attempt=1)
        succeed(new.step("finish", [0], version=1, attempt=1))
        fail(commit(old, 1, [1]), "aborted")
        assert info(shared, run, 1)["state"] == "open"
        succeed(commit(new, 1, [1], attempt=1) + new.step("wait", [0], version=1, attempt=1))
        fail(old.step("wait", [0], version=1), "aborted")
    assert digests(shared, run, 1) == sent
    shared.run("outcome", run, 1, "--job", "job", "--attempt", 0, code=ABORTED)
    shared.run("outcome", run, 1, "--job", "job", "--attempt", 1)


def test_aborting_a_lower_version_releases_the_higher_ones_in_order(shared: Cluster, run: str) -> None:
    with job_of(shared, run, 2) as job:
        sent = {version: begin_and_put(job, version) for version in (1, 2, 3)}
        succeed(job.step("finish", version=3) + job.step("finish", version=2))
        wait_state(shared, run, 3, "finished")
        shared.run("newest", run, code=NOT_FOUND)
        shared.run("abort", run, 1)
        succeed(job.step("wait", version=3))
        assert succeed(job.step("next", [0], version=0, limit_ms=60_000)) == [2]
        fail(job.step("begin", version=1, attempt=1), "refused")
    assert [digests(shared, run, version) for version in (2, 3)] == [sent[2], sent[3]]


def test_outcome_tells_open_aborted_and_committed_apart(shared: Cluster, run: str) -> None:
    waiting = start_rank(shared, run, 1, 0, 2)
    wait_state(shared, run, 1, "open")
    shared.run("outcome", run, 1, "--job", "job", "--timeout", "2s", code=UNAVAILABLE)
    shared.run("abort", run, 1)
    waiting.finish(ABORTED)
    put(shared, run, 1, 100, "--job", "other", "--take-over")
    shared.run("outcome", run, 1, "--job", "job", code=ABORTED)
    shared.run("outcome", run, 1, "--job", "other")
    shared.run("abort", run, 1, code=REFUSED)
    check(shared, run, 1, 100)


def test_a_killed_job_is_followed_at_once_and_its_debris_goes(cluster: Cluster) -> None:
    put(cluster, "r", 1, MiB)
    before = used_bytes(cluster)
    with job_of(cluster, "r", 4) as job:
        begin_and_put(job, 2, 24 * MiB)
        succeed(job.step("finish", [0, 1, 2], version=2))
        wait_for("the shards to land", lambda: used_bytes(cluster) > before + 72 * MiB)
    with job_of(cluster, "r", 3, "next") as job:
        assert [opened["version"] for opened in succeed(job.step("restart"))] == [1, 1, 1]
    assert info(cluster, "r", 2)["state"] == "aborted"
    wait_for("the debris to go", lambda: used_bytes(cluster) <= before + MiB)
