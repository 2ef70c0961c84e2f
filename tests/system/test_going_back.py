"""A user marks versions unfit and runs the same steps again."""

import json
import shutil
import signal
from pathlib import Path

import pytest
from faults.cluster import Cluster, Command, wait_for
from support import (ABORTED, INVALID, NOT_FOUND, REFUSED, UNAVAILABLE, MiB, Start, block, content, info,
                     job_of, put, put_cold, succeed, wait_state)
from test_prune import archived_bytes
from trees import restorer, restorers


def ids(cluster: Cluster, run: str) -> list[int]:
    return [entry["version"] for entry in cluster.json("ls", run)]


def write(cluster: Cluster, run: str, *versions: int) -> None:
    for version in versions:
        put(cluster, run, version, 100)
    cluster.run("persist", run, versions[-1])


def start_next(cluster: Cluster, run: str, rank: int, step: int, *flags: object) -> Command:
    return cluster.spawn("put", run, "next", block(cluster, f"rank-{rank}", b"%d" % step), "--step", step,
                         "--rank", rank, "--ranks", 2, "--job", "job", "--history", "trust", "--json", *flags)


def finish_next(cluster: Cluster, run: str, step: int, *ranks: Command) -> int:
    version: int
    (version,) = {json.loads(rank.finish(0).out)["version"] for rank in ranks}
    assert [cluster.run("get", run, version, f"rank-{rank}").out for rank in (0, 1)] == [b"%d" % step] * 2
    return version


def test_the_example_runs_the_same_steps_again(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "256MiB")
    cluster.run(program="minimal")
    for version in (2, 3):
        cluster.run("mark", "minimal", version, "unfit")
    cluster.run(program="minimal")
    assert [entry["step"] for entry in cluster.json("ls", "minimal")] == [10, 20, 30, 20, 30, 40]
    assert cluster.run("get", "minimal", 5, "heat").out == cluster.run("get", "minimal", 3, "heat").out


def test_next_is_above_every_committed_id(shared: Cluster, run: str) -> None:
    assert shared.run("put", run, "next").text == "1\n"
    put(shared, run, 40, 100)
    shared.run("mark", run, 40, "unfit")
    assert shared.run("put", run, "next").text == "41\n"
    put(shared, run, 2 ** 64 - 1, 100)
    assert "highest ID" in shared.run("put", run, "next", "--allow-empty", code=REFUSED).err


def test_ranks_get_one_id_across_failovers(cluster: Cluster) -> None:
    for step in (1, 2):
        early = start_next(cluster, "r", 0, step)
        wait_state(cluster, "r", step, "open")
        if step == 1:
            cluster.kill(cluster.coordinator())
        assert finish_next(cluster, "r", step, early, start_next(cluster, "r", 1, step)) == step


def test_a_late_rank_never_joins_a_later_version(shared: Cluster, run: str) -> None:
    start_next(shared, run, 0, 10, "--deadline", "200ms").finish(ABORTED)
    ahead = start_next(shared, run, 0, 20)
    wait_state(shared, run, 2, "open")
    start_next(shared, run, 1, 10).finish(ABORTED)
    assert finish_next(shared, run, 20, ahead, start_next(shared, run, 1, 20)) == 2


def test_a_rank_that_missed_a_version_does_not_fill_it_in(shared: Cluster, run: str) -> None:
    waiting = start_next(shared, run, 0, 10)
    wait_state(shared, run, 1, "open")
    ahead = start_next(shared, run, 1, 20)
    wait_state(shared, run, 2, "open")
    assert "rank 1 skipped step 10" in waiting.finish(ABORTED).err
    assert finish_next(shared, run, 20, ahead, start_next(shared, run, 0, 20)) == 2


def test_several_ranks_must_name_their_checkpoint(shared: Cluster, run: str, tmp_path: Path) -> None:
    for command in (("put", run, "next"), ("save", run, "next", folder_with_a_file(tmp_path))):
        refused = shared.run(*command, "--ranks", 2, "--job", "job", "--deadline", "200ms", code=INVALID)
        assert "--step" in refused.err
    shared.run("ls", run, code=NOT_FOUND)


def test_all_ranks_are_refused_a_base_that_was_unfit_for_one(shared: Cluster, run: str) -> None:
    put(shared, run, 1, 100)
    shared.run("mark", run, 1, "unfit")
    first = start_next(shared, run, 0, 20, "--base", 1).finish(REFUSED)
    shared.run("mark", run, 1, "fit")
    second = start_next(shared, run, 1, 20, "--base", 1, "--deadline", "2s").finish(REFUSED)
    assert "is unfit" in first.err and first.err == second.err
    finish_next(shared, run, 20,
                *(start_next(shared, run, rank, 20, "--base", 1, "--attempt", 1) for rank in (0, 1)))


def test_a_higher_attempt_writes_the_same_step_again(shared: Cluster, run: str) -> None:
    start_next(shared, run, 0, 10, "--deadline", "200ms").finish(ABORTED)
    finish_next(shared, run, 10, *(start_next(shared, run, rank, 10, "--attempt", 1) for rank in (0, 1)))


def test_pruning_counts_fit_versions(shared: Cluster, run: str) -> None:
    for name, command in ((run, "prune"), (run + "-rule", "retain")):
        write(shared, name, 1, 2, 3, 4, 5, 6)
        for version in (4, 5):
            shared.run("mark", name, version, "unfit")
        shared.run(command, name, "--keep-last", 3)
        wait_for("the prune", lambda: 1 not in ids(shared, name))
        assert ids(shared, name) == [2, 3, 4, 5, 6]


@pytest.mark.parametrize("earlier", [("--keep-last", 100), ("--keep-every", 1), ("--all",)])
def test_a_new_rule_leaves_what_the_earlier_kept(shared: Cluster, run: str, earlier: tuple[object]) -> None:
    shared.run("retain", run, *earlier)
    write(shared, run, 1, 2, 3)
    assert "cairn prune" in shared.run("retain", run, "--keep-every", 1000).err
    shared.run("retain", run, "--keep-every", 1000)
    write(shared, run, 4, 5)
    wait_for("the new rule", lambda: 4 not in ids(shared, run))
    assert ids(shared, run) == [1, 2, 3, 5]
    assert shared.json("prune", run, "--keep-every", 1000)["pruned"] == [1, 2, 3]


def test_an_unfit_newest_is_refused_or_told(shared: Cluster, run: str, tmp_path: Path) -> None:
    write(shared, run, 1, 2)
    shared.run("mark", run, 2, "unfit")
    assert "unfit" in shared.run("restore", run, "newest", tmp_path / "out", code=REFUSED).err
    assert not (tmp_path / "out").exists()
    assert "unfit" in shared.run("restore", run, 2, tmp_path / "out").err
    assert "unfit" in shared.run("get", run, "newest", "data", code=REFUSED).err
    assert "unfit" in shared.run("get", run, 2, "data").err
    for base in ("newest", 2):
        assert "unfit" in shared.run("put", run, "next", "--base", base, code=REFUSED).err
    assert "unfit" in shared.run("save", run, "next", tmp_path / "out", "--base", "newest").err
    shared.run("put", run, "next", "--base", "restart")
    assert [info(shared, run, version)["base"] for version in (3, 4)] == [None, 3]


def test_what_inherits_from_an_unfit_version_is_unfit(shared: Cluster, run: str) -> None:
    put(shared, run, 1, 100)
    put(shared, run, 2, 100)
    for version in (3, 4):
        put(shared, run, version, 100, "--base", version - 1)
    early = start_next(shared, run, 0, 50, "--base", 4)
    wait_state(shared, run, 5, "open")
    assert "3, 4" in shared.run("mark", run, 2, "unfit").err
    finish_next(shared, run, 50, early, start_next(shared, run, 1, 50, "--base", 4))
    assert [entry["unfit"] for entry in shared.json("ls", run)] == [False, True, True, True, True]
    shared.run("mark", run, 4, "fit")
    assert shared.run("newest", run, "--fit").text == "4\n"


def test_all_unfit_is_not_none(shared: Cluster, run: str, tmp_path: Path) -> None:
    write(shared, run, 1)
    shared.run("mark", run, 1, "unfit")
    archive = ("--archive", shared.dir / "cluster.toml")
    wait_for("the mark", lambda: bool(shared.json("ls", run, *archive)[0]["unfit"]))
    restore = ("restore", run, "restart", tmp_path / "out")
    for command in (restore, (*restore, *archive),
                    (*restore, "--take-over"), ("newest", run, "--fit"), ("newest", run, "--fit", *archive),
                    ("get", run, "restart", "data"), ("put", run, 2, "--base", "restart")):
        assert "every version" in shared.run(*command, code=REFUSED).err
    assert all("every version" in rank.finish(REFUSED).err for rank in restorers(shared, *restore[1:]))
    assert "unfit" in shared.run("save", run, "next", folder_with_a_file(tmp_path), "--base", "restart").err


def folder_with_a_file(parent: Path) -> Path:
    (parent / "in").mkdir()
    (parent / "in" / "file").write_text("state")
    return parent / "in"


def test_a_mistyped_run_is_no_such_run(shared: Cluster, run: str, tmp_path: Path) -> None:
    for command in (("restore", run, "restart", tmp_path), ("restore", run, 1, tmp_path), ("newest", run),
                    ("ls", run),
                    ("get", run, "restart", "key"), ("mark", run, 1, "unfit"), ("abort", run, 1),
                    ("prune", run, "--keep-last", 1),
                    ("newest", run, "--archive", shared.dir / "cluster.toml")):
        assert "no such run" in shared.run(*command, code=NOT_FOUND).err
    for rank in restorers(shared, run, "restart", tmp_path):
        assert "no such run" in rank.finish(NOT_FOUND).err


def test_looking_leaves_the_run_to_its_job_and_gives_one_version(cluster: Cluster, tmp_path: Path) -> None:
    def look(rank: int) -> Command:
        return restorer(cluster, rank, "r", "restart", tmp_path / f"rank-{rank}", "--per", "rank")

    def seen(*ranks: Command) -> set[bytes]:
        for rank in ranks:
            rank.finish()
        return {(tmp_path / f"rank-{rank}/state").read_bytes() for rank in (0, 1)}

    def save(state: bytes) -> None:
        cluster.run("put", "r", ids(cluster, "r")[-1] + 1, block(cluster, "state", state), "--job", "job")

    put(cluster, "r", 1, 100, "--job", "job")
    save(b"first")
    assert seen(look(0), look(1)) == {b"first"}
    early = look(1)
    save(b"second")
    cluster.kill(cluster.coordinator())
    assert seen(early, look(0)) == {b"second"}
    with job_of(cluster, "r", 1) as live:
        succeed(live.step("restart"))
        assert seen(look(0), look(1)) == {b"second"}
    save(b"third")


@pytest.mark.parametrize("word", ["restart", "newest"])
def test_a_prune_during_a_restore_leaves_the_folder_as_it_was(cluster: Cluster, tmp_path: Path,
                                                              word: str) -> None:
    def held() -> dict[str, bytes]:
        return {file.name: file.read_bytes() for file in folder.glob("[!.]*")}

    folder = tmp_path / "state"
    folder.mkdir()
    (folder / "data").write_bytes(b"before")
    put_cold(cluster, "r", 1, 64 * MiB)
    restore = cluster.spawn("restore", "r", word, folder)
    while restore.running and not any(folder.glob(".cairn-incomplete-*")):
        pass
    restore.process.send_signal(signal.SIGSTOP)
    try:
        write(cluster, "r", 2)
        # The restart point is spared until its reader has been silent for a while.
        wait_for("the prune", lambda: bool(cluster.json("prune", "r", "--keep-last", 1)["pruned"] == [1]))
        wait_for("the sweep", lambda: archived_bytes(cluster) < 32 * MiB)
    finally:
        restore.process.send_signal(signal.SIGCONT)
    if restore.finish(None).code == 0:  # It had read everything before it was stopped.
        assert held() == {"data": content("r", 1, 64 * MiB)}
    else:
        assert restore.code == UNAVAILABLE and "pruned" in restore.err
        assert held() == {"data": b"before"}
    assert cluster.run("restore", "r", "restart", folder).text == "2\n"
    assert list(folder.iterdir()) == [folder / "data"] and held() == {"data": content("r", 2, 100)}


def test_recover_says_what_it_cannot_know(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "256MiB")
    write(cluster, "r", 1)
    cluster.kill("archive")
    put(cluster, "r", 2, 100)
    cluster.down()
    for node in range(4):
        shutil.rmtree(cluster.node_dir(node))
    cluster.up()
    said = cluster.run("recover", "--yes")
    assert ids(cluster, "r") == [1]
    assert "Versions lost: not known" in said.text
    assert all(word in said.err for word in ("pins", "unfit marks", "Retention rules"))
