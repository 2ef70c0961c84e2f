"""Signs that disagree on who a rank is, and tokens that come again. test_slurm.py has the real launchers."""

from pathlib import Path

import pytest
from faults.cluster import BIN, Cluster
from support import ABORTED, INVALID, NOT_FOUND, REFUSED, job_of, put, succeed
from test_processes import keys, under
from trees import write

OPEN_MPI = {"OMPI_COMM_WORLD_RANK": "0", "OMPI_COMM_WORLD_SIZE": "4", "PMIX_NAMESPACE": "1234567"}


def task(rank: int, ranks: int, job: int = 1) -> dict[str, str]:
    return {"SLURM_JOB_ID": str(job), "SLURM_STEP_ID": "0", "SLURM_PROCID": str(rank),
            "SLURM_STEP_NUM_TASKS": str(ranks)}


def test_workers_inside_tasks_commit_all_their_parts(shared: Cluster, run: str, tmp_path: Path) -> None:
    write(tmp_path, {"f": 10})
    variables = [task(rank // 2, 2) | {"RANK": str(rank), "WORLD_SIZE": "4", "LOCAL_RANK": str(rank % 2)}
                 for rank in range(4)]
    without_job = under(shared, variables[0], "put", run, 1, f"a={tmp_path}/f", "--deadline", "1s")
    assert "--job" in without_job.finish(INVALID).err
    for worker in [under(shared, variables[rank], "put", run, 1, f"part/{rank}={tmp_path}/f", "--job", "j")
                   for rank in (0, 2, 1, 3)]:
        worker.finish()
    assert keys(shared, run) == [f"part/{rank}" for rank in range(4)]


@pytest.mark.parametrize("other", [OPEN_MPI, {"PMI_RANK": "0", "PMI_SIZE": "8"},
                                   {"RANK": "0", "WORLD_SIZE": "2", "TORCHELASTIC_RUN_ID": "none"},
                                   {"HOROVOD_RANK": "1", "HOROVOD_SIZE": "8"}],
                         ids=["open-mpi", "hydra", "torch", "unknown"])
def test_signs_that_disagree_are_named(shared: Cluster, run: str, tmp_path: Path,
                                       other: dict[str, str]) -> None:
    shared.run("save", run, 1, write(tmp_path / "s", {"state": 10}))
    variables = task(1, 4) | other
    refused = [under(shared, variables, *words, "--job", "j", "--deadline", "1s") for words in (
        ("restore", run, "restart", tmp_path / "out"), ("save", run, "next", tmp_path / "s", "--step", 1))]
    refused += [under(shared, variables, run, case, program="process_probe") for case in ("restart", "c")]
    for command in refused:
        assert "SLURM_PROCID=1" in command.finish(INVALID).err and next(iter(other)) in command.err
    assert not (tmp_path / "out").exists()
    under(shared, variables, "save", run, 2, tmp_path / "s", "--ranks", 1, "--from", 1).finish()


@pytest.mark.parametrize("left", [OPEN_MPI | {"OMPI_COMM_WORLD_RANK": "5", "OMPI_COMM_WORLD_SIZE": "8"},
                                  {"RANK": "5", "WORLD_SIZE": "8"}], ids=["open-mpi", "torch"])
def test_a_rank_left_from_a_larger_launch_gets_no_folder(shared: Cluster, run: str, tmp_path: Path,
                                                         left: dict[str, str]) -> None:
    for rank in [shared.spawn("save", run, 1, write(tmp_path / str(rank), {"state": b"%d" % rank}), "--per",
                              "rank", "--rank", rank, "--ranks", 8, "--job", "j") for rank in range(8)]:
        rank.finish()
    restore = ("restore", run, "restart", tmp_path / "out", "--per", "rank", "--job", "next")
    for number in range(4):
        said = under(shared, task(number, 4) | left, *restore).finish(INVALID).err
        assert f"SLURM_PROCID={number}" in said and "RANK=5" in said
    assert not (tmp_path / "out").exists()

    # Here the ancestors show that the task has started that launch.
    launch = "env " + " ".join(f"{name}={value}" for name, value in left.items()) + ' "$@"; exit'
    others = [shared.spawn(*restore[:3], tmp_path / f"out-{rank}", *restore[4:], "--rank", rank, "--ranks", 8)
              for rank in range(8) if rank != 5]
    under(shared, task(2, 4), "-c", launch, "sh", BIN / "cairn", *restore, program="/bin/sh").finish()
    for other in others:
        other.finish()
    assert (tmp_path / "out/state").read_text() == "5"


def test_a_lone_task_in_a_step_of_four_is_refused_at_once(shared: Cluster, run: str, tmp_path: Path) -> None:
    variables = task(0, 4) | {"SLURM_GTIDS": "0", "SLURM_STEP_TASKS_PER_NODE": "2(x2)"}
    write(tmp_path, {"state": 10})
    save = under(shared, variables, "save", run, 1, tmp_path, "--deadline", "1s")
    assert "SLURM_GTIDS=0" in save.finish(INVALID).err
    shared.run("newest", run, code=NOT_FOUND)


def test_flux_says_which_ranks_share_a_host(shared: Cluster, run: str, tmp_path: Path) -> None:
    flux = {"FLUX_JOB_SIZE": "2", "PMI_SIZE": "2", "FLUX_JOB_ID": "f2", "FLUX_ENCLOSING_ID": "f1"}
    own = ("FLUX_TASK_RANK", "FLUX_TASK_LOCAL_ID", "PMI_RANK")
    write(tmp_path / "s", {"state": b"one"})
    for words in (("save", run, 1, tmp_path / "s"), ("restore", run, 1, tmp_path / "out")):
        for rank in [under(shared, flux | dict.fromkeys(own, r), *words, "--per", "host") for r in "01"]:
            rank.finish()
    assert (tmp_path / "out/state").read_text() == "one"


@pytest.mark.parametrize("asked, ranks", [(4, 4), (4, 2), (1, 4)])
def test_a_token_that_comes_again_gets_no_older_version(shared: Cluster, run: str, tmp_path: Path, asked: int,
                                                        ranks: int) -> None:
    def launch(started: int, ranks: int, *flags: object) -> set[int | None]:
        tasks = [under(shared, task(rank, ranks), "restore", run, "restart", tmp_path, *flags)
                 for rank in range(started)]
        return {command.finish(None).code for command in tasks}

    shared.run("save", run, 1, write(tmp_path, {"state": b"old"}))
    assert launch(4, 4) == {0} if asked == 4 else launch(asked, 4, "--deadline", "300ms") == {REFUSED}
    shared.run("save", run, 2, write(tmp_path, {"state": b"new"}))
    for attempt in 0, 1:
        (tmp_path / "state").unlink()
        assert launch(ranks, ranks, "--attempt", attempt) == {0}
        assert (tmp_path / "state").read_text() == "new"


def test_the_first_error_says_where_the_rank_came_from(shared: Cluster, run: str, tmp_path: Path) -> None:
    write(tmp_path, {"state": 10})
    failed = [under(shared, task(0, 4), "save", run, "next", tmp_path).finish(INVALID)]
    twins = [under(shared, task(0, 4), "save", run, 1, tmp_path) for _ in range(2)]
    failed += [twin.finish(ABORTED) for twin in twins]
    for command in failed:
        assert all(words in command.err for words in ("one rank of 4", "SLURM_PROCID=0", "--ranks 1"))


def test_the_token_of_a_dead_launch_restarts_from_no_older_version(shared: Cluster, run: str) -> None:
    for version in (1, 2):
        put(shared, run, version, 100)
    shared.run("mark", run, 2, "unfit")
    with job_of(shared, run, 2, "same") as job:
        assert [opened["version"] for opened in succeed(job.step("restart"))] == [1, 1]
    shared.run("mark", run, 2, "fit")
    with job_of(shared, run, 2, "same") as again:
        assert [opened["version"] for opened in succeed(again.step("restart"))] == [2, 2]


def test_an_old_token_restarts_from_no_older_version(shared: Cluster, run: str, tmp_path: Path) -> None:
    for version in (1, 2):
        put(shared, run, version, 100)
    shared.run("mark", run, 2, "unfit")
    with job_of(shared, run, 2, "same") as job:
        assert [opened["version"] for opened in succeed(job.step("restart"))] == [1, 1]
        shared.run("mark", run, 2, "fit")
        with job_of(shared, run, 2, "same") as again:
            assert [opened["version"] for opened in succeed(again.step("restart"))] == [2, 2]
    assert shared.run("restore", run, "restart", tmp_path, "--job", "same", "--take-over").text == "2\n"
    with job_of(shared, run, 2, "other") as job:
        assert [opened["version"] for opened in succeed(job.step("restart"))] == [2, 2]
