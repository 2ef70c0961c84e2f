"""A job has read a version only once it has all of it, and a command that is refused changes nothing."""

import contextlib
import ctypes
import os
import signal
from collections.abc import Iterator
from pathlib import Path

import pytest
from faults.cluster import Cluster, Command, is_stopped, wait_for
from support import (ABORTED, INVALID, NOT_FOUND, REFUSED, begin_and_put, block, fail, info, job_of, put,
                     start_rank, wait_state)
from test_all_or_nothing import shell
from test_changing_files import preloading
from test_history import BatchJob, steps
from test_log import issue
from trees import spawn, write


@contextlib.contextmanager
def held_up(cluster: Cluster, *args: object) -> Iterator[Command]:
    """A command that stands still from its first look at the name stop-here."""
    command = spawn(cluster, *args, env=preloading("stop_at_read") | {"STOP_AT_FILE": ""})
    try:
        wait_for("it to stop", lambda: is_stopped(command.process.pid))
        yield command
    finally:
        command.process.send_signal(signal.SIGCONT)


def in_own_folders(cluster: Cluster, verb: str, run: str, version: object, top: Path, job: str,
                   *flags: object) -> list[int]:
    """The exit codes of two ranks."""
    ranks = [cluster.spawn(verb, run, version, top / f"{job}-{rank}", "--per", "rank", "--rank", rank,
                           "--ranks", 2, "--job", job, *flags) for rank in (0, 1)]
    return [rank.finish(None).code for rank in ranks]


def test_a_failed_get_is_no_read(shared: Cluster, run: str, tmp_path: Path) -> None:
    BatchJob(shared, run, tmp_path, 101).save(100)
    job = BatchJob(shared, run, tmp_path, 102, tasks=0)
    job.call("get", run, "restart", "typo", code=NOT_FOUND)
    job.refused(200)


def test_a_fresh_start_is_refused_where_batch_jobs_restart(shared: Cluster, run: str, tmp_path: Path) -> None:
    jobs = [BatchJob(shared, run, tmp_path, number, tasks=0) for number in range(101, 105)]
    for job in jobs[:3]:
        if job is not jobs[0]:
            job.restore()
        job.call("save", run, "next", write(job.folder, {"state": 10}))
    for words in ("next",), (9, "--step", 9):
        jobs[3].call("save", run, *words, write(jobs[3].folder, {"state": 10}), code=REFUSED)
    jobs[3].restore()
    jobs[3].call("save", run, "next", jobs[3].folder)


def test_a_restore_counts_once_all_ranks_have_finished(shared: Cluster, run: str, tmp_path: Path) -> None:
    write(tmp_path, {"job-0/state": b"1", "job-1/state": b"1", "job-1/stop-here": b""})
    assert in_own_folders(shared, "save", run, "next", tmp_path, "job", "--step", 1) == [0, 0]
    restore = "restore", run, "restart", "--per", "rank", "--ranks", 2, "--job", "new", "--rank"
    first = shared.spawn(*restore, 0, tmp_path / "new-0")
    with held_up(shared, *restore, 1, tmp_path / "new-2") as second:
        first.finish()
        second.kill()
    write(tmp_path, {"new-1/state": b"old"})
    for version in "next", 2:
        assert in_own_folders(shared, "save", run, version, tmp_path, "new", "--step", 2) == [REFUSED] * 2
    assert in_own_folders(shared, "restore", run, "restart", tmp_path, "new") == [0, 0]
    assert in_own_folders(shared, "save", run, "next", tmp_path, "new", "--step", 2) == [0, 0]


@pytest.mark.parametrize("code", [0, REFUSED])
def test_a_rank_may_begin_while_another_restores(shared: Cluster, run: str, tmp_path: Path,
                                                 code: int) -> None:
    write(tmp_path, {"old-0/state": b"1", "old-1/stop-here": b"1"})
    assert in_own_folders(shared, "save", run, "next", tmp_path, "old", "--step", 1) == [0, 0]
    flags = "--ranks", 2, "--job", "new", "--deadline", "10m", "--rank"
    restore = "restore", run, "restart", "--per", "rank", *flags
    save = "put", run, "next", "--step", 2, *flags
    first = shared.spawn(*restore, 0, tmp_path / "here")
    with held_up(shared, *restore, 1, tmp_path / "there") as second:
        first.finish()
        first = shared.spawn(*save, 0, block(shared, "a", b"2"))
        wait_state(shared, run, 2, "open")
        if code:
            second.kill()
    second.finish(None)
    shared.run(*save, 1, block(shared, "b", b"2"), code=code)
    first.finish(code)


def test_a_take_over_shuts_out_a_job_in_its_first_leg(shared: Cluster, run: str, tmp_path: Path) -> None:
    first, old, new = (BatchJob(shared, run, tmp_path, number) for number in (101, 102, 103))
    first.save(100)
    old.restore()
    new.call("restore", run, "restart", new.folder, "--take-over")
    assert all("was taken over" in task.finish(REFUSED).err for task in old.start_save(200))
    new.save(200)


def test_a_batch_jobs_restore_counts_for_its_token(shared: Cluster, run: str, tmp_path: Path) -> None:
    BatchJob(shared, run, tmp_path, 101).save(100)
    remote = BatchJob(shared, run, tmp_path, 0)
    BatchJob(shared, run, tmp_path, 102, tasks=0).call("restore", run, 1, remote.folder, *remote.token)
    remote.save(200)


def test_a_restore_holds_a_version_that_it_names(shared: Cluster, run: str, tmp_path: Path) -> None:
    for version in 1, 2:
        shared.run("save", run, version, write(tmp_path / "state", {"stop-here": 10}), "--step", version)
    shared.run("persist", run, 2)
    with held_up(shared, "restore", run, "step:1", tmp_path / "out") as restore:
        assert shared.json("prune", run, "--keep-last", 1)["pruned"] == []
    restore.finish()


def test_ranks_with_an_archive_alone_name_no_step(shared: Cluster, run: str, tmp_path: Path) -> None:
    put(shared, run, 1, 10, "--step", 100)
    shared.run("persist", run, 1)
    archive = "--archive", shared.dir / "cluster.toml"
    assert in_own_folders(shared, "restore", run, "step:100", tmp_path, "job", *archive) == [INVALID] * 2


def test_a_take_over_shuts_out_the_old_batch_job(shared: Cluster, run: str, tmp_path: Path) -> None:
    old, new = (BatchJob(shared, run, tmp_path, number) for number in (101, 102))
    old.save(100)
    new.call("restore", run, "restart", new.folder, "--take-over")
    assert all("was taken over" in task.finish(REFUSED).err for task in old.start_save(200))
    new.save(200)
    old.call("restore", run, "restart", old.folder, "--take-over")
    old.save(300)


@pytest.mark.parametrize("job", ["PBS_JOBID=7.server", "LSB_JOBID=7"])
def test_a_requeued_job_has_read_nothing(shared: Cluster, run: str, tmp_path: Path, job: str) -> None:
    save = f"cairn save {run} next {write(tmp_path, {'state': 10})} --step"
    shell(shared, f"{save} 1 && ({save} 2); exit", 0, "timeout", "10m", "env", job)
    assert "second history" in shell(shared, f"{save} 3; exit", REFUSED, "timeout", "10m", "env", job).err


def test_pbs_tells_the_ranks_of_two_starts_apart(shared: Cluster, run: str, tmp_path: Path) -> None:
    save = f"cairn save {run} next {write(tmp_path, {'state': 10})} --ranks 1 --step"
    job, rank = ["env", "PBS_JOBID=7.server"], ["PMI_RANK=0", "PMI_SIZE=1"]
    shell(shared, f"{save} 1; exit", 0, *job, "PBS_JOBCOOKIE=FIRST")
    shell(shared, f"{save} 2", 0, *job, *rank, "PBS_JOBCOOKIE=FIRST")
    said = shell(shared, f"{save} 4", REFUSED, *job, *rank, "PBS_JOBCOOKIE=SECOND").err
    assert "second history" in said and "FIRST" not in said


def test_slurm_tells_two_starts_with_one_count_apart(shared: Cluster, run: str, tmp_path: Path) -> None:
    """A first start inherits the count of the job that submitted it."""
    save = f"cairn save {run} next {write(tmp_path, {'state': 10})} --step"
    job = ["env", "SLURM_JOB_ID=7", "SLURM_RESTART_COUNT=1"]
    shell(shared, f"{save} 1 && {save} 2; exit", 0, *job)
    assert "second history" in shell(shared, f"{save} 3; exit", REFUSED, *job).err


def test_lsf_tells_the_ranks_of_a_rerun_from_the_first(shared: Cluster, run: str, tmp_path: Path) -> None:
    save = f"cairn save {run} next {write(tmp_path, {'state': 10})} --ranks 1 --step"
    rank = ["env", "LSB_JOBID=7", "PMI_RANK=0", "PMI_SIZE=1"]
    shell(shared, f"{save} 1", 0, *rank)
    assert "second history" in shell(shared, f"{save} 2", REFUSED, *rank, "LSB_RESTART=Y").err
    rerun = "env", "LSB_JOBID=7", "LSB_RESTART=Y"
    shell(shared, f"cairn restore {run} restart {tmp_path} --job rerun; exit", 0, *rerun)
    shell(shared, f"{save} 2 --job rerun", 0, *rank, "LSB_RESTART=Y")


@pytest.mark.parametrize(("job", "again"), [("LSB_JOBID=7", "LSB_RESTART=Y"),
                                            ("AWS_BATCH_JOB_ID=7", "AWS_BATCH_JOB_ATTEMPT=2")])
def test_a_rerun_may_delete_its_own_run(shared: Cluster, run: str, tmp_path: Path, job: str,
                                        again: str) -> None:
    shell(shared, f"cairn save {run} next {write(tmp_path, {'state': 10})}; exit", 0, "env", job)
    remove = f"cairn rm {run} --all --yes; exit"
    assert "may still run" in shell(shared, remove, REFUSED, "env", f"{job}0", again).err
    shell(shared, remove, 0, "env", job, again)


def test_a_refusal_names_who_has_the_token_now(shared: Cluster, run: str) -> None:
    put(shared, run, 1, 10, "--job", "job", *issue(shared, "ada", run))
    writer = start_rank(shared, run, 2, 0, 2, *issue(shared, "bob", run))
    wait_state(shared, run, 2, "open")
    assert 'credential "bob"' in put(shared, run, 3, 10, code=REFUSED).err
    writer.kill()


def test_a_quota_refuses_no_restore(shared: Cluster, run: str, tmp_path: Path) -> None:
    put(shared, run, 1, 100_000)
    shared.run("quota", run, "--archive", "1KiB")
    for version in 1, "newest":
        shared.run("restore", run, version, tmp_path, "--take-over")


def test_a_refused_save_fences_nobody(shared: Cluster, run: str, tmp_path: Path) -> None:
    real = BatchJob(shared, run, tmp_path, 0)
    real.save(100)
    write(tmp_path, {"stray-0/state": 10, "stray-1/state": 10})
    (tmp_path / "stray-1/link").symlink_to(real.folder / "state")
    flags = "--step", 150, "--history", "trust"
    shared.run("save", run, "next", tmp_path / "stray-1", "--per", "host", *flags, code=INVALID)
    assert in_own_folders(shared, "save", run, "next", tmp_path, "stray", *flags) == [ABORTED, INVALID]
    real.save(200)


@pytest.mark.parametrize("obstacle", ["mkdir state; touch state/a.log",
                                      "touch state; mount --bind state state",
                                      "mkdir extra; mount --bind extra extra"])
def test_a_refused_restore_fences_nobody(shared: Cluster, run: str, tmp_path: Path, obstacle: str) -> None:
    real = BatchJob(shared, run, tmp_path, 0)
    real.save(100)
    restore = f"cairn restore {run} restart . --take-over --extra move --keep '*.log'"
    shell(shared, f"cd {tmp_path}; mkdir out; cd out; {obstacle}; {restore}", INVALID, "unshare", "-rm")
    real.save(200)


def test_a_take_over_checks_its_folder_once(shared: Cluster, run: str, tmp_path: Path) -> None:
    """Otherwise a job that commits faster than that check takes could never be taken over."""
    state = write(tmp_path / "state", {"stop-here/x": 10})
    shared.run("save", run, "next", state)
    libc, opened_or_closed = ctypes.CDLL(None), 0x30
    looks = []
    for commits in 0, 1:
        out = write(tmp_path / f"out-{commits}", {"plots/1.png": 10})
        with open(libc.inotify_init1(os.O_CLOEXEC), "rb", buffering=0) as events:
            libc.inotify_add_watch(events.fileno(), bytes(out / "plots"), opened_or_closed)
            with held_up(shared, "restore", run, "restart", out, "--take-over", "--keep", "*.png") as restore:
                if commits:
                    shared.run("save", run, "next", state)
            assert int(restore.finish().out) == 1 + commits
            looks.append(len(events.read(1 << 16)))
    assert looks[0] == looks[1]


def test_a_lone_restart_leaves_no_try_unfinished(shared: Cluster, run: str) -> None:
    with job_of(shared, run, 2) as job, job_of(shared, run, 1) as alone:
        begin_and_put(job, 1, who=[0])
        assert "could mix two tries" in fail(alone.step("restart"), "refused")[0]


@pytest.mark.parametrize("other, code", [(1.5, ABORTED), (0.50000001, 0)])
def test_ranks_agree_on_the_time(shared: Cluster, run: str, other: float, code: int) -> None:
    first = start_rank(shared, run, 1, 0, 2, "--time", 0.5)
    wait_state(shared, run, 1, "open")
    start_rank(shared, run, 1, 1, 2, "--time", other).finish(code)
    assert ("differ on the time" in first.finish(code).err) == bool(code)


def test_a_batch_job_rewinds_a_run_without_steps(shared: Cluster, run: str, tmp_path: Path) -> None:
    job = BatchJob(shared, run, tmp_path, 101)
    for version in 1, 2, 3:
        job.call("save", run, version, write(job.folder, {"state": 10}))
    job.tasks = 0
    job.call("rewind", run, 2)
    assert [info(shared, run, 4)[name] for name in ("parent", "ranks")] == [2, 2]
    assert "saved or read version 3" in job.call("save", run, "next", job.folder, code=REFUSED)


def test_a_script_goes_on_after_its_own_rewind(shared: Cluster, run: str, tmp_path: Path) -> None:
    script = BatchJob(shared, run, tmp_path, 0)
    script.save(100, 200)
    script.call("rewind", run, "step:100", *script.token)
    script.refused(300)
    script.restore()
    script.save(150)


def test_a_run_whose_ids_may_be_steps_is_not_rewound(shared: Cluster, run: str) -> None:
    for version in 10, 20:
        put(shared, run, version, 10)
    assert "its own IDs" in shared.run("rewind", run, 10, code=REFUSED).err


def test_a_step_is_unfit_in_abandoned_versions_too(shared: Cluster, run: str, tmp_path: Path) -> None:
    job = BatchJob(shared, run, tmp_path, 0)
    job.save(100, 200)
    job.restore(1)
    job.save(200, flags=("--history", "branch", "--from", 1))
    shared.run("mark", run, "step:200", "unfit")
    assert [entry["unfit"] for entry in shared.json("ls", run)] == [False, True, True]


def test_a_short_line_is_filled_up_with_abandoned_versions(shared: Cluster, run: str, tmp_path: Path) -> None:
    BatchJob(shared, run, tmp_path, 0).save(100, 200, 300)
    shared.run("put", run, "next", block(shared, "state", b"afresh"), "--step", 1, "--history", "afresh")
    shared.run("persist", run, "newest")
    shared.run("prune", run, "--keep-last", 3)
    assert steps(shared, run) == [200, 300, 1]


def test_a_repeated_try_is_told_to_raise_its_attempt(shared: Cluster, run: str) -> None:
    start_rank(shared, run, 1, 0, 2, "--deadline", "1s").finish(ABORTED)
    assert "--attempt 1" in start_rank(shared, run, 1, 0, 2).finish(ABORTED).err
    for rank in [start_rank(shared, run, 1, rank, 2, "--attempt", 1) for rank in (0, 1)]:
        rank.finish()
