"""After a job goes back, restarts, retention and listings follow the new line."""

import shutil
from pathlib import Path

import pytest
from faults.cluster import Cluster, wait_for
from support import REFUSED, Start, block
from test_history import BatchJob, settles_on, steps


def line(cluster: Cluster, run: str, *flags: object) -> dict[int, tuple[int | None, bool]]:
    return {entry["version"]: (entry["parent"], entry["abandoned"])
            for entry in cluster.json("ls", run, *flags)}


def go_back(cluster: Cluster, run: str, top: Path) -> BatchJob:
    """From step 100 to 60, and on to 70 and 85."""
    BatchJob(cluster, run, top, 101).save(60, 80, 100)
    job = BatchJob(cluster, run, top, 102)
    job.restore(1)
    job.save(70, flags=("--history", "branch"))
    job.save(85)
    return job


def test_a_restart_does_not_return_to_the_abandoned_line(shared: Cluster, run: str, tmp_path: Path) -> None:
    go_back(shared, run, tmp_path)
    assert line(shared, run) == {1: (None, False), 2: (1, True), 3: (2, True), 4: (1, False), 5: (4, False)}
    rows = [row.split() for row in shared.run("ls", run).text.splitlines()]
    assert rows[0][-1] == "PARENT" and rows[3][-3:] == ["2", "abandoned", "step=100"]
    for version in (4, 5):
        shared.run("mark", run, version, "unfit")
    assert [shared.run("newest", run, *flags).text for flags in ((), ("--fit",))] == ["5\n", "1\n"]
    job = BatchJob(shared, run, tmp_path, 103)
    job.restore(3)
    job.refused(120)
    job.restore()
    assert (job.folder / "state").read_text() == "101 60"
    job.save(65)
    assert [version for version, (_, abandoned) in line(shared, run).items() if not abandoned] == [1, 6]


def test_one_command_returns_to_an_abandoned_line(shared: Cluster, run: str, tmp_path: Path) -> None:
    go_back(shared, run, tmp_path)
    shared.run("put", run, "next", "--base", 3, "--step", 100, "--history", "branch", "--from", 3)
    assert [version for version, (_, abandoned) in line(shared, run).items() if abandoned] == [4, 5]
    assert shared.run("get", run, "restart", "state").out == b"101 100"


def test_a_copy_continues_its_base_in_the_job_that_left_it(shared: Cluster, run: str, tmp_path: Path) -> None:
    job = go_back(shared, run, tmp_path)
    put = "put", run, "next", "--base", 3, "--step", 100, "--history", "branch"
    assert "--from" in job.call(*put, code=REFUSED)
    job.call(*put, "--from", 3)
    assert line(shared, run)[6] == (3, False)


def test_a_job_brings_back_the_line_that_an_unfit_fresh_start_left(shared: Cluster, run: str,
                                                                   tmp_path: Path) -> None:
    BatchJob(shared, run, tmp_path, 101).save(80, 100)
    BatchJob(shared, run, tmp_path, 102).save(10, flags=("--history", "afresh"))
    shared.run("mark", run, 3, "unfit")
    job = BatchJob(shared, run, tmp_path, 103)
    job.restore(2)
    job.save(120)
    assert line(shared, run) == {1: (None, False), 2: (1, False), 3: (None, True), 4: (2, False)}


def test_a_save_on_a_base_continues_what_its_job_restored(shared: Cluster, run: str, tmp_path: Path) -> None:
    BatchJob(shared, run, tmp_path, 101).save(60, 80, 100)
    job = BatchJob(shared, run, tmp_path, 102)
    job.restore(1)
    job.save(110, flags=("--history", "branch", "--base", "restart"))
    assert line(shared, run)[4] == (1, False)


def test_a_mark_does_not_reach_a_branch_through_the_base_that_it_left(shared: Cluster, run: str,
                                                                      tmp_path: Path) -> None:
    BatchJob(shared, run, tmp_path, 101).save(60, 80, 100)
    job = BatchJob(shared, run, tmp_path, 102)
    job.restore(1)
    job.save(70, 90, flags=("--history", "branch", "--base", "restart"))
    shared.run("mark", run, 3, "unfit")
    assert [(one["unfit"], one["base"]) for one in shared.json("ls", run)[3:]] == [(False, None), (False, 4)]


def test_a_put_has_the_step_of_its_pruned_base(shared: Cluster, run: str, tmp_path: Path) -> None:
    BatchJob(shared, run, tmp_path, 101).save(100, 200)
    shared.run("put", run, 3, "--base", "restart", "--job", "a")
    shared.run("persist", run, 3)
    shared.run("rm", run, 2, "--yes")
    assert "second history" in shared.run("put", run, 4, "--base", 1, code=REFUSED).err
    assert "(step 200)" in shared.run("put", run, 150, f"state={__file__}", "--step", 150, code=REFUSED).err
    shared.run("put", run, 4, "--base", "restart")


def test_an_unfit_fresh_start_leaves_no_restart_point(shared: Cluster, run: str, tmp_path: Path) -> None:
    BatchJob(shared, run, tmp_path, 101).save(100)
    BatchJob(shared, run, tmp_path, 102).save(10, flags=("--history", "afresh"))
    shared.run("mark", run, 2, "unfit")
    assert "unfit or abandoned" in shared.run("get", run, "restart", "state", code=REFUSED).err


def test_plain_puts_abandon_nothing(shared: Cluster, run: str) -> None:
    for version in (1, 5):
        shared.run("put", run, version, block(shared, "key", b"x"), "--step", version, "--job", "j")
    shared.run("mark", run, 5, "unfit")
    shared.run("put", run, 6, "--base", 1)
    assert line(shared, run) == {1: (None, False), 5: (1, False), 6: (5, False)}


@pytest.mark.parametrize("command, kept", [("prune", [60, 70, 85]), ("retain", [60, 100, 70, 85])])
def test_the_last_versions_are_those_of_the_line(shared: Cluster, run: str, tmp_path: Path, command: str,
                                                 kept: list[int]) -> None:
    job = go_back(shared, run, tmp_path)
    shared.run("persist", run, "newest")
    assert "are left" not in shared.run(command, run, "--keep-last", 3).err
    settles_on(shared, run, kept)
    if command == "retain":
        job.save(90)
        settles_on(shared, run, [70, 85, 90])


def test_the_line_outlives_its_fork_the_coordinator_and_the_catalog(start: Start, tmp_path: Path) -> None:
    cluster = start("--nodes", 4, "--capacity", "256MiB")
    go_back(cluster, "r", tmp_path)
    for version in (1, 3):
        cluster.run("mark", "r", version, "pinned")
    cluster.run("persist", "r", "newest")
    cluster.run("prune", "r", "--keep-last", 1)
    assert steps(cluster, "r") == [60, 100, 85]
    cluster.run("mark", "r", 5, "unfit")
    archive = ("--archive", cluster.dir / "cluster.toml")

    def check(*flags: object) -> None:
        assert line(cluster, "r", *flags) == {1: (None, False), 3: (2, True), 5: (4, False)}
        assert cluster.run("get", "r", "restart", "state", *flags).out == b"101 60"

    wait_for("the mark", lambda: bool(cluster.json("ls", "r", *archive)[-1]["unfit"]))
    check(*archive)
    cluster.kill(cluster.coordinator())
    check()
    cluster.down()
    for node in range(4):
        shutil.rmtree(cluster.node_dir(node))
    cluster.up(code=None)
    cluster.run("recover", "--yes")
    check()


def test_an_unpersisted_version_on_an_evicted_base_is_listed_as_abandoned(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "256MiB")
    cluster.run("put", "r", 1, block(cluster, "old", b"x"), "--step", 10)
    cluster.run("persist", "r", 1)
    cluster.run("evict", "r", 1)
    cluster.set_archive("damage_upload=1")
    cluster.run("put", "r", 2, block(cluster, "new", b"y"), "--step", 30, "--base", 1)
    cluster.run("put", "r", 3, block(cluster, "new", b"z"), "--step", 20, "--history", "branch", "--from", 1)
    entry = cluster.json("ls", "r")[1]
    assert (entry["state"], entry["buffered"], entry["abandoned"]) == ("committed", False, True)
