"""New processes and commands that go back under one token share no version with an earlier try."""

from pathlib import Path

import pytest
from faults.cluster import Cluster
from support import ABORTED, NOT_FOUND, REFUSED, block, commit, fail, job_of, put, succeed
from trees import write


def team(rank: int, attempt: int = 0) -> tuple[object, ...]:
    return "--rank", rank, "--ranks", 2, "--job", "job", "--attempt", attempt


def save_step(cluster: Cluster, run: str, code: int, attempt: int = 0) -> str:
    """Returns the errors of both ranks."""
    ranks = [cluster.spawn("put", run, "next", block(cluster, f"part{rank}", b"x"), "--step", 10,
                           *team(rank, attempt)) for rank in (0, 1)]
    return "".join(rank.finish(code).err for rank in ranks)


def test_a_new_process_begins_a_try_that_the_others_must_join(shared: Cluster, run: str) -> None:
    put(shared, run, 1, 100)
    with job_of(shared, run, 2, "job") as job, job_of(shared, run, 2, "job") as spare:
        succeed(job.step("restart"))
        job.ranks[1].kill()
        job.ranks[1], spare.ranks[1] = spare.ranks[1], job.ranks[1]
        succeed(job.step("restart", [1]) + job.step("begin", [1], version=2))
        assert "different calls of restart" in fail(job.step("begin", [0], version=2), "aborted")[0]
        succeed(job.step("abort", [1], version=2) + job.step("restart", [0]) + job.step("begin", version=3))
        succeed(job.step("put", version=3, sizes={"state": 100}) + commit(job, 3))


def test_a_higher_attempt_does_not_let_a_replaced_process_into_the_new_try(shared: Cluster, run: str) -> None:
    put(shared, run, 1, 100)
    with job_of(shared, run, 3, "job") as job:
        succeed(job.step("restart"))
        job.ranks[1], job.ranks[2] = job.ranks[2], job.ranks[1]
        succeed(job.step("restart", attempt=1))
        job.ranks[1], job.ranks[2] = job.ranks[2], job.ranks[1]
        succeed(job.step("begin", [0], version=2, attempt=1))
        errors = fail(job.step("begin", [1], version=2, attempt=1), "aborted")
        assert "different calls of restart" in errors[0]


@pytest.mark.parametrize("attempt", [0, 1])
def test_a_higher_attempt_does_not_hide_a_rank_that_has_not_gone_back(shared: Cluster, run: str,
                                                                      attempt: int) -> None:
    put(shared, run, 1, 100)
    with job_of(shared, run, 2, "job") as job:
        succeed(job.step("restart") + job.step("restart", [1], attempt=attempt))
        succeed(job.step("begin", [1], version=2, attempt=1))
        errors = fail(job.step("begin", [0], version=2, attempt=1), "aborted")
        assert "different calls of restart" in errors[0]


@pytest.mark.parametrize("version", ["restart", "1"])
def test_a_rank_that_has_not_restored_shares_no_version_with_one_that_has(
        shared: Cluster, run: str, tmp_path: Path, version: str) -> None:
    def restore(rank: int, attempt: int) -> None:
        shared.run("restore", run, version, tmp_path / str(rank), "--per", "rank", *team(rank, attempt))

    put(shared, run, 1, 100)
    restore(1, 0)
    assert "rank 0 has restored less often" in save_step(shared, run, ABORTED)
    restore(0, 1)
    restore(1, 1)
    save_step(shared, run, 0, attempt=1)


@pytest.mark.parametrize("again", [(1,), (1, 0), (0, 1)], ids=str)
def test_a_restore_that_failed_in_one_rank_may_be_repeated(shared: Cluster, run: str, tmp_path: Path,
                                                           again: tuple[int, ...]) -> None:
    def restore(rank: int, *flags: str, code: int = 0) -> None:
        shared.run("restore", run, "restart", tmp_path / str(rank), "--per", "rank", *team(rank), *flags,
                   code=code)

    put(shared, run, 1, 100)
    write(tmp_path / "1", {"extra": 1})
    restore(0)
    restore(1, code=REFUSED)
    for rank in again:
        restore(rank, "--extra", "keep")
    save_step(shared, run, 0)


@pytest.mark.parametrize("ranks, code", [((0,), 0), ((0, 1), 0), ((0, 1, 1), ABORTED), ((0, 1, 1, 0), 0),
                                         ((0, 1, 1, 0, 1), ABORTED)], ids=str)
def test_to_start_afresh_again_is_another_try(shared: Cluster, run: str, tmp_path: Path,
                                              ranks: tuple[int, ...], code: int) -> None:
    for rank in ranks:
        shared.run("restore", run, "restart", tmp_path, "--per", "rank", *team(rank), code=NOT_FOUND)
    assert ("rank 0 has restored less often" in save_step(shared, run, code)) == (code == ABORTED)
