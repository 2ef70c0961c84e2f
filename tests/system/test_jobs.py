"""Who owns a run, and where a restart starts."""

from faults.cluster import Cluster
from support import (ABORTED, NOT_FOUND, REFUSED, UNAVAILABLE, begin_and_put, block, check, commit, content,
                     digests, fail, info, job_of, newest, put, start_rank, succeed)


def test_a_second_job_is_refused_by_name(shared: Cluster, run: str) -> None:
    with job_of(shared, run, 2, "first-owner") as job:
        sent = begin_and_put(job, 1)
        for version in (1, 2):
            assert "first-owner" in put(shared, run, version, 100, code=REFUSED).err
        succeed(commit(job, 1))
        assert "first-owner" in put(shared, run, 2, 100, code=REFUSED).err
    assert digests(shared, run, 1) == sent


def test_taking_over_aborts_the_old_job_and_fences_it_for_good(shared: Cluster, run: str) -> None:
    with job_of(shared, run, 2, "old") as old:
        begin_and_put(old, 1)
        begin_and_put(old, 2)
        succeed(old.step("finish", version=2))
        put(shared, run, 1, 100, "--job", "new", "--take-over")
        fail(commit(old, 1) + old.step("wait", version=2), "aborted")
        fail(old.step("begin", version=3), "refused")
    put(shared, run, 3, 100, "--job", "third")
    put(shared, run, 4, 100, "--job", "old", "--take-over", code=REFUSED)
    check(shared, run, 1, 100)
    assert info(shared, run, 2)["state"] == "aborted"


def test_a_new_run_restarts_from_nothing(shared: Cluster, run: str) -> None:
    with job_of(shared, run, 2) as job:
        assert succeed(job.step("restart")) == [None, None]
    shared.run("get", run, "restart", "data", code=NOT_FOUND)


def test_a_restart_that_races_a_commit_agrees_with_its_outcome(shared: Cluster, run: str) -> None:
    saved = None
    for version in range(1, 11):
        with job_of(shared, run, 2, f"old-{version}") as old, job_of(shared, run, 3, f"new-{version}") as new:
            begin_and_put(old, version, size=version * 50_000, take_over=True)
            succeed(old.step("finish", version=version))
            picked = [opened and opened["version"] for opened in succeed(new.step("restart", take_over=True))]
            errors = {call.error for call in old.step("wait", version=version)}
        assert errors in ({None}, {"aborted"})
        saved = version if errors == {None} else saved
        assert picked == [saved] * 3


def test_restart_skips_an_unfit_version_which_stays_readable(shared: Cluster, run: str) -> None:
    put(shared, run, 1, 100)
    put(shared, run, 2, 100)
    shared.run("mark", run, 2, "--unfit")
    assert shared.run("get", run, "restart", "data").out == content(run, 1, 100)
    assert shared.run("get", run, 2, "data").out == content(run, 2, 100)
    with job_of(shared, run, 1) as job:
        assert succeed(job.step("restart"))[0]["version"] == 1


def test_going_back_is_writing_a_higher_id_and_no_save_is_skipped(shared: Cluster, run: str) -> None:
    for version in (1, 2, 3):
        put(shared, run, version, 100)
    older = shared.run("get", run, 1, "data").out
    assert "3" in shared.run("put", run, 2, block(shared, "data", older), code=REFUSED).err
    shared.run("put", run, 4, block(shared, "data", older))
    assert shared.run("get", run, "newest", "data").out == older
    check(shared, run, 2, 100)


def test_a_reader_waiting_for_a_dead_job_keeps_its_timeout(shared: Cluster, run: str) -> None:
    put(shared, run, 1, 100)
    with job_of(shared, run, 1) as job:
        begin_and_put(job, 2)
    with job_of(shared, run, 1) as reader:
        (call,) = reader.step("next", version=1, limit_ms=1500)
        assert succeed([call]) == [None] and 1.4 < call.end - call.start < 60
    assert newest(shared, run) == 1


def test_watch_follows_the_committed_versions_in_order(shared: Cluster, run: str) -> None:
    watcher = shared.spawn("watch", run, "--all", "--count", 3)
    put(shared, run, 1, 100)
    start_rank(shared, run, 2, 0, 2, "--deadline", "1s").finish(ABORTED)
    put(shared, run, 3, 100)
    put(shared, run, 7, 100)
    assert watcher.finish().text.split() == ["1", "3", "7"]
    shared.run("watch", run, "--timeout", "1s", code=UNAVAILABLE)
