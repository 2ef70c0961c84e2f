"""A run has one history: a save continues what its job restarted from or last wrote."""

import itertools
import re
import shutil
import uuid
from pathlib import Path

import pytest
from faults.cluster import BIN, Cluster, Command, wait_for
from support import ABORTED, INVALID, REFUSED, Start, block, wait_state


class BatchJob:
    """A Slurm job, imitated by its variables, with a folder of its own. Job 0 is a script outside
    any batch job, which gives a token of its own."""

    def __init__(self, cluster: Cluster, run: str, top: Path, number: int, tasks: int = 2):
        self.cluster, self.run, self.number, self.tasks = cluster, run, number, tasks
        self.folder = top / f"job-{number}"
        self.folder.mkdir(exist_ok=True)
        self.steps = itertools.count()
        self.token: tuple[str, ...] = () if number else ("--job", uuid.uuid4().hex)

    def start(self, *args: object) -> list[Command]:
        """Under srun, or straight from the script if it has no tasks."""
        script = {"SLURM_JOB_ID": str(self.number), "SLURM_PROCID": "0"} if self.number else {}
        step = {"SLURM_STEP_ID": str(next(self.steps)), "SLURM_STEP_NUM_TASKS": str(self.tasks)}
        places = [{**step, "SLURM_PROCID": str(task)} for task in range(self.tasks if self.number else 0)]
        return [Command([str(BIN / "cairn"), *map(str, args)], {**self.cluster.env, **script, **place})
                for place in places or [{}]]

    def call(self, *args: object, code: int = 0) -> str:
        return [task.finish(code) for task in self.start(*args)][0].err

    def start_save(self, step: int, *flags: object) -> list[Command]:
        (self.folder / "state").write_text(f"{self.number} {step}")
        return self.start("save", self.run, "next", self.folder, "--step", step, *self.token, *flags)

    def save(self, *steps: int, flags: tuple[object, ...] = ()) -> None:
        for step in steps:
            for task in self.start_save(step, *flags):
                task.finish()

    def refused(self, step: int, *flags: object) -> str:
        said = [task.finish(REFUSED).err for task in self.start_save(step, *flags)]
        assert all(re.search("second history.*--(history|from)", text) for text in said), said
        return said[0]

    def restore(self, version: object = "restart") -> None:
        self.call("restore", self.run, version, self.folder, *self.token)


def steps(cluster: Cluster, run: str) -> list[int]:
    return [entry["step"] for entry in cluster.json("ls", run) if entry["state"] != "aborted"]


def settles_on(cluster: Cluster, run: str, expected: list[int]) -> None:
    cluster.run("persist", run, "newest")
    wait_for("the prune", lambda: len(steps(cluster, run)) <= len(expected))
    assert steps(cluster, run) == expected


@pytest.mark.parametrize("first, second", [(101, 102), (0, 0), (101, 0), (0, 102), (101, 101)])
def test_a_fresh_start_with_low_steps_is_stopped(shared: Cluster, run: str, tmp_path: Path, first: int,
                                                 second: int) -> None:
    real = BatchJob(shared, run, tmp_path, first)
    real.save(1000, 2000, 3000, 4000, 5000)
    shared.run("retain", run, "--keep-last", 3)
    mistake = real if first == second else BatchJob(shared, run, tmp_path, second)
    for step in (10, 20, 30, 40):
        assert "version 5 (step 5000)" in mistake.refused(step)
    settles_on(shared, run, [3000, 4000, 5000])
    real.save(6000)


@pytest.mark.parametrize("flags", [(), ("--base", "restart"), ("--take-over",)])
def test_a_fresh_batch_job_is_stopped_whatever_its_step(shared: Cluster, run: str, tmp_path: Path,
                                                        flags: tuple[object, ...]) -> None:
    BatchJob(shared, run, tmp_path, 101).save(100)
    fresh = BatchJob(shared, run, tmp_path, 102)
    assert "--from 1" in fresh.refused(100, *flags)
    said = fresh.refused(5000, *flags)
    assert "SLURM_JOB_ID=101" in said and "--history trust" in said
    fresh.refused(100, "--history", "trust")
    fresh.save(5000, flags=("--history", "trust"))
    fresh.save(6000)


def test_a_restore_does_not_excuse_a_fresh_start(shared: Cluster, run: str, tmp_path: Path) -> None:
    BatchJob(shared, run, tmp_path, 101).save(1000)
    second = BatchJob(shared, run, tmp_path, 102)
    second.restore()
    second.refused(10)
    second.save(1000, 1000, 1010)


@pytest.mark.parametrize("turns", [[(0, 200), (0, 300), (1, 200), (0, 400), (1, 300)],
                                   [(0, 200), (1, 200), (0, 300), (1, 300), (0, 400), (1, 400)],
                                   [(0, 200), (1, 250), (0, 300), (1, 350)],
                                   [(1, 200), (0, 250), (1, 300), (0, 350)]])
@pytest.mark.parametrize("numbers", [(101, 102), (0, 0)], ids=["batch", "scripts"])
def test_of_two_jobs_in_turn_one_goes_on(shared: Cluster, run: str, tmp_path: Path,
                                         turns: list[tuple[int, int]], numbers: tuple[int, int]) -> None:
    jobs = [BatchJob(shared, run, tmp_path, number) for number in numbers]
    jobs[0].save(100)
    jobs[1].restore()
    winner = turns[0][0]
    for job, step in turns:
        if job == winner:
            jobs[job].save(step)
        elif job == 0 and jobs[job].token:  # Its one token has owned the run.
            assert "for good" in jobs[job].start_save(step)[0].finish(REFUSED).err
        else:
            jobs[job].refused(step)
            jobs[job].refused(step, "--history", "trust")
    assert steps(shared, run) == [100, *(step for job, step in turns if job == winner)]


def test_two_copies_of_a_script_with_one_token_are_two_jobs(shared: Cluster, run: str,
                                                            tmp_path: Path) -> None:
    first, second = (BatchJob(shared, run, tmp_path, number, tasks=0) for number in (101, 102))
    for step in (100, 200):
        first.save(step, flags=("--job", "same"))
        second.refused(step, "--job", "same")


def test_not_every_rank_need_know_the_batch_job(shared: Cluster, run: str, tmp_path: Path) -> None:
    job = BatchJob(shared, run, tmp_path, 101, tasks=0)
    put = ("put", run, "next", "--step", 100, "--ranks", 2, "--job", "launch")
    remote = shared.spawn(*put, "--rank", 1)
    wait_state(shared, run, 1, "open")
    job.call(*put, block(shared, "state", b"state"), "--rank", 0)
    remote.finish()
    job.save(200)


def test_a_refused_job_fences_nobody(shared: Cluster, run: str, tmp_path: Path) -> None:
    real = BatchJob(shared, run, tmp_path, 0)
    real.save(100)
    BatchJob(shared, run, tmp_path, 0).refused(100, "--take-over")
    real.save(200)


def test_jobs_that_save_at_once_leave_one_history(shared: Cluster, run: str, tmp_path: Path) -> None:
    jobs = [BatchJob(shared, run, tmp_path, number) for number in (101, 102, 103)]
    winners = set()
    for step in (100, 200, 300):
        started = [job.start_save(step) for job in jobs]
        codes = [{task.finish(None).code for task in tasks} for tasks in started]
        assert sorted(codes, key=min) == [{0}, {REFUSED}, {REFUSED}]
        winners.add(codes.index({0}))
    assert len(winners) == 1 and steps(shared, run) == [100, 200, 300]


def test_jobs_that_are_trusted_go_on_with_rising_steps(shared: Cluster, run: str, tmp_path: Path) -> None:
    for step in -5, 0, 250:
        BatchJob(shared, run, tmp_path, 0).save(step, flags=("--history", "trust"))
    job = BatchJob(shared, run, tmp_path, 0)
    for step in 100, 250:
        job.refused(step, "--history", "trust")
    assert "--history must be" in job.call("put", run, "next", "--history", "new", code=INVALID)


@pytest.mark.parametrize("reading", [("get", "restart", "state"), ("get", 1, "state"), ("restore", "newest"),
                                     ("restore", 1), ("restore", "restart", "--take-over")])
def test_any_read_of_the_restart_point_is_a_restart(shared: Cluster, run: str, tmp_path: Path,
                                                    reading: tuple[object, ...]) -> None:
    BatchJob(shared, run, tmp_path, 101).save(100)
    job = BatchJob(shared, run, tmp_path, 102, tasks=0)
    job.refused(200)
    job.call(reading[0], run, reading[1], *([job.folder] if reading[0] == "restore" else []), *reading[2:])
    job.tasks = 2
    job.save(200)


@pytest.mark.parametrize("second", [0, 102])
def test_going_back_takes_marks_or_a_flag(shared: Cluster, run: str, tmp_path: Path, second: int) -> None:
    BatchJob(shared, run, tmp_path, 101).save(100, 200, 300, 400)
    job = BatchJob(shared, run, tmp_path, second)
    shared.run("mark", run, 4, "unfit")
    job.restore()
    job.save(400)
    job.restore(1)
    job.refused(200)
    job.save(200, flags=("--history", "branch"))
    job.save(300)
    assert steps(shared, run) == [100, 200, 300, 400, 400, 200, 300]


def test_a_fresh_start_with_an_id_or_no_step_is_stopped(shared: Cluster, run: str, tmp_path: Path) -> None:
    BatchJob(shared, run, tmp_path, 101).save(100)
    for number, words in (102, ("next",)), (103, (9, "--step", 150)):
        job = BatchJob(shared, run, tmp_path, number, tasks=0)
        put = "put", run, *words, block(shared, "notes", b"notes")
        assert "second history" in job.call(*put, code=REFUSED)
        job.call(*put, "--history", "trust")
        BatchJob(shared, run, tmp_path, 0).refused(50)
    assert not any(entry["abandoned"] for entry in shared.json("ls", run))


def test_the_history_outlives_the_coordinator_and_the_catalog(start: Start, tmp_path: Path) -> None:
    cluster = start("--nodes", 4, "--capacity", "256MiB")
    first, second = (BatchJob(cluster, "r", tmp_path, number) for number in (101, 102))
    first.save(100)
    second.restore()
    cluster.kill(cluster.coordinator())
    second.save(200)
    cluster.up()
    cluster.run("persist", "r", "newest")
    cluster.down()
    for node in range(4):
        shutil.rmtree(cluster.node_dir(node))
    cluster.up(code=None)
    cluster.run("recover", "--yes", "--trust-jobs")
    first.refused(300)
    second.save(300)


def test_keep_every_counts_steps(shared: Cluster, run: str, tmp_path: Path) -> None:
    BatchJob(shared, run, tmp_path, 0).save(*range(0, 2501, 250))
    shared.run("persist", run, "newest")
    rule = ("--keep-last", 2, "--keep-every", 1000)
    assert shared.json("prune", run, *rule, "--dry-run")["pruned"] == [2, 3, 4, 6, 7, 8]
    said = shared.run("retain", run, *rule).text
    assert "last 2 fit versions" in said and "steps that are multiples of 1000" in said
    settles_on(shared, run, [0, 1000, 2000, 2250, 2500])


def test_keep_every_keeps_the_good_step(shared: Cluster, run: str, tmp_path: Path) -> None:
    shared.run("retain", run, "--keep-last", 3, "--keep-every", 5)
    shell = BatchJob(shared, run, tmp_path, 0)
    shell.save(*range(1, 12))
    for version in (10, 11):
        shared.run("mark", run, version, "unfit")
    shell.restore()
    shell.save(*range(10, 19))
    settles_on(shared, run, [5, 10, 15, 16, 17, 18])
    assert not any(entry["unfit"] for entry in shared.json("ls", run))


@pytest.mark.parametrize("command", ["put", "save"])
def test_ranks_that_differ_on_the_step_abort_a_named_id(shared: Cluster, run: str, tmp_path: Path,
                                                        command: str) -> None:
    (tmp_path / "state").write_text("state")

    def start_rank(rank: int, step: int) -> Command:
        part = block(shared, f"part-{rank}", b"part") if command == "put" else tmp_path
        return shared.spawn(command, run, 2, part, "--rank", rank, "--ranks", 2, "--job", "j", "--step", step)

    first = start_rank(0, 200)
    wait_state(shared, run, 2, "open")
    for rank in (start_rank(1, 300), first):
        assert "ranks 0 and 1 differ on the step: 200 and 300" in rank.finish(ABORTED).err


def test_newest_gives_no_unfit_bytes(shared: Cluster, run: str) -> None:
    for version in (1, 2):
        shared.run("put", run, version, block(shared, "key", b"%d" % version))
    shared.run("mark", run, 2, "unfit")
    for command in ("get", "read"):
        refused = shared.run(command, run, "newest", "key", code=REFUSED)
        assert "is unfit" in refused.err and not refused.out
    assert [shared.run("get", run, version, "key").out for version in (2, "restart")] == [b"2", b"1"]
    assert "key" in shared.run("ls", run, "newest").text


def test_a_job_may_restore_before_it_marks(shared: Cluster, run: str, tmp_path: Path) -> None:
    BatchJob(shared, run, tmp_path, 101).save(100, 200)
    job = BatchJob(shared, run, tmp_path, 102)
    job.restore(1)
    job.refused(200)
    assert "saved or read version 1" in job.refused(300, "--history", "trust")
    shared.run("mark", run, 2, "unfit")
    job.save(200)


def test_a_look_at_an_old_version_is_no_start_from_it(shared: Cluster, run: str, tmp_path: Path) -> None:
    BatchJob(shared, run, tmp_path, 101).save(100, 200)
    job = BatchJob(shared, run, tmp_path, 102, tasks=0)
    job.call("get", run, 1, "state")
    job.save(300, flags=("--history", "trust"))
