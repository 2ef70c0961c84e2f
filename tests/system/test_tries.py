"""The ranks of a job restart in a meeting, and no version mixes what they did before and after it."""

from concurrent.futures import Future

import pytest
from faults.client import Job
from faults.cluster import Cluster, wait_for
from faults.history import Call
from support import Start, begin_and_put, commit, digests, fail, info, job_of, put, succeed


def enter(cluster: Cluster, job: Job) -> list[Future[Call]]:
    """Returns once the store holds the restarts of all ranks but the last two."""
    size = len(job.ranks)
    calls = [job.send(rank, "restart") for rank in range(size - 2)]
    with job_of(cluster, job.run, 1, job.token, timeout_s=1) as probe:
        me = {"run": job.run, "job": job.token, "attempt": 0, "rank": size - 2, "ranks": size}
        absent = f": rank {size - 1} of {size} did not come"
        wait_for("the ranks", lambda: absent in probe.ranks[0].call("restart", **me).message)
    return calls


def let_in_the_rest(job: Job, waiting: list[Future[Call]]) -> set[int]:
    """Returns the versions that all ranks get."""
    calls = job.step("restart", list(range(len(waiting), len(job.ranks))))
    calls += [rank.receive(call) for rank, call in zip(job.ranks, waiting)]
    return {opened["version"] for opened in succeed(calls)}


def save_next(job: Job, version: int) -> list[Call]:
    return job.step("begin-next", version=version) + job.step("put", version=version, sizes={"state": 100})


def test_ranks_wait_for_the_last_and_get_what_is_the_restart_point_then(shared: Cluster, run: str) -> None:
    for version in (1, 2):
        put(shared, run, version, 100)
    with job_of(shared, run, 3) as job:
        waiting = enter(shared, job)
        shared.run("mark", run, 2, "unfit")
        assert not waiting[0].done()
        assert let_in_the_rest(job, waiting) == {1}
        # Each reads by itself, and keeps its version whatever is marked since.
        early = job.step("read", [0])
        shared.run("mark", run, 2, "fit")
        assert succeed(early + job.step("read", [1, 2])) == [digests(shared, run, 1)] * 3


def test_a_restart_that_lacks_ranks_names_them_and_changes_nothing(shared: Cluster, run: str) -> None:
    with job_of(shared, run, 2, "owner") as owner, job_of(shared, run, 3, timeout_s=2) as job:
        begin_and_put(owner, 1)
        for rank, absent in enumerate(("1-2", "0, 2", "0-1")):
            (error,) = fail(job.step("restart", [rank], take_over=True), "refused")
            assert f"ranks {absent} of 3 did not come" in error
        succeed(commit(owner, 1))


def test_a_rank_that_died_in_its_call_does_not_count_until_it_is_replaced(shared: Cluster, run: str) -> None:
    put(shared, run, 1, 100)
    with job_of(shared, run, 3) as job, job_of(shared, run, 3, timeout_s=2) as hasty:
        enter(shared, job)
        job.ranks[0].kill()
        assert all("did not come" in error for error in fail(hasty.step("restart", [1, 2]), "refused"))
        with job_of(shared, run, 1) as spare:
            job.ranks[0], spare.ranks[0] = spare.ranks[0], job.ranks[0]
        assert let_in_the_rest(job, []) == {1}


@pytest.mark.parametrize("who", ["coordinator", "home"])
@pytest.mark.parametrize("fault", ["killed", "paused"])
def test_a_meeting_outlives_a_node(start: Start, who: str, fault: str) -> None:
    cluster = start("--nodes", 5, "--capacity", "256MiB")
    cluster.wait_healthy()
    put(cluster, "r", 1, 100)
    # Each rank picks its node at random.
    with job_of(cluster, "r", 16) as job:
        waiting = enter(cluster, job)
        node = (cluster.coordinator() + (who == "home")) % 5
        if fault == "killed":
            cluster.kill(node)
            assert let_in_the_rest(job, waiting) == {1}
            succeed(save_next(job, 2))
        else:
            with cluster.paused(node):
                assert let_in_the_rest(job, waiting) == {1}
                succeed(save_next(job, 2))
            cluster.wait_healthy()
        succeed(commit(job, 2))


def test_a_rank_that_alone_calls_again_is_refused_and_mixes_no_tries(shared: Cluster, run: str) -> None:
    put(shared, run, 1, 100)
    with job_of(shared, run, 3) as job, job_of(shared, run, 3, timeout_s=1) as hasty:
        succeed(job.step("restart"))
        fail(hasty.step("restart", [0]), "refused")
        succeed(job.step("begin-next", [0], version=2, deadline_ms=600_000))
        succeed(job.step("finish", [0], version=2))
        fail(hasty.step("restart", [1, 2]), "refused")
        assert info(shared, run, 2)["state"] == "open"
        succeed(job.step("restart"))
        assert "restarted" in fail(job.step("wait", [0], version=2), "aborted")[0]
        succeed(save_next(job, 2) + commit(job, 2))
    assert info(shared, run, 3)["step"] is not None and len(digests(shared, run, 3)) == 3


@pytest.mark.parametrize("attempt", [0, 1])
def test_a_replaced_process_does_not_join_the_new_try(shared: Cluster, run: str, attempt: int) -> None:
    put(shared, run, 1, 100)
    with job_of(shared, run, 3, "job") as job:
        succeed(job.step("restart"))
        job.ranks[1], job.ranks[2] = job.ranks[2], job.ranks[1]
        succeed(job.step("restart", attempt=attempt))
        job.ranks[1], job.ranks[2] = job.ranks[2], job.ranks[1]
        succeed(job.step("begin", [0], version=2, attempt=attempt))
        errors = fail(job.step("begin", [1], version=2, attempt=attempt), "aborted")
        assert "different calls of restart" in errors[0]
