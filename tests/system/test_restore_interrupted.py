"""A restore that is killed, held up or overtaken never exits 0 wrongly, and undoes nobody's work."""

import os
import signal
from pathlib import Path

import pytest
from faults.cluster import Cluster, Command, is_stopped, remove_in_use, wait_for
from support import INVALID, REFUSED, UNAVAILABLE, MiB
from test_changing_files import preloading
from trees import cairn, describe, markers, restorer, restorers, spawn, write

# A rank is stopped before it creates such a folder.
MET, FILLED, PLACING, ENDED = "/.cairn-incomplete-", "/done/", "/placing", "/left/"


def stopping(at: str) -> dict[str, str]:
    return preloading("bad_renames") | {"STOP_AT_FOLDER": at}


def hasty(top: Path) -> dict[str, str]:
    """For a rank whose deadline is to pass when `hasten` is called. It can also be stopped."""
    return preloading("bad_renames", "hasty_clock") | {"HASTE_FILE": str(top / "haste")}


def hasten(top: Path) -> None:
    (top / "haste").touch()


def await_share(target: Path, rank: int) -> None:
    wait_for(f"the share of rank {rank}", lambda: list(target.glob(f"*/done/{rank}")))


def await_stop(command: Command) -> None:
    wait_for("the rank to stop", lambda: is_stopped(command.process.pid))


def resume(command: Command) -> Command:
    command.process.send_signal(signal.SIGCONT)
    return command.finish(None)


def one_stopped(cluster: Cluster, number: int, at: str, *args: object) -> tuple[Command, Command]:
    """That rank, once it has stopped, and the other."""
    held, other = restorer(cluster, number, *args, env=stopping(at)), restorer(cluster, 1 - number, *args)
    await_stop(held)
    return held, other


def both_stopped(cluster: Cluster, at: str, *args: object) -> list[Command]:
    ranks = [restorer(cluster, number, *args, env=stopping(at)) for number in (0, 1)]
    for rank in ranks:
        await_stop(rank)
    return ranks


def save_versions(cluster: Cluster, run: str, top: Path) -> list[Path]:
    trees = [write(top / f"saved-{version}", {"a": MiB, "b": MiB}) for version in (1, 2)]
    for version, tree in enumerate(trees, 1):
        cairn(cluster, "save", run, version, tree)
    return trees


@pytest.mark.parametrize("number, at, archive", [(0, MET, False), (1, MET, False), (0, FILLED, False),
                                                 (1, FILLED, False), (0, FILLED, True), (1, FILLED, True)])
def test_a_killed_rank_fails_the_other_and_all_begin_anew(shared: Cluster, run: str, tmp_path: Path,
                                                          number: int, at: str, archive: bool) -> None:
    _, tree = save_versions(shared, run, tmp_path)
    shared.run("persist", run, 2)
    target = write(tmp_path / "target", {"a": b"old"})
    flags = target, *(("--archive", shared.dir / "cluster.toml") if archive else ())
    killed = restorer(shared, number, run, 2, *flags, env=stopping(at))
    other = restorer(shared, 1 - number, run, 2, *flags, env=hasty(tmp_path))
    await_stop(killed)
    killed.kill()
    restorer(shared, number, run, 2, *flags, "--deadline", "300ms").finish(REFUSED)
    await_share(target, 1 - number)
    hasten(tmp_path)
    assert f"rank {number}" in other.finish(UNAVAILABLE).err
    assert sorted(target.iterdir()) == [*markers(target), target / "a"] and markers(target)
    assert (target / "a").read_bytes() == b"old"
    assert "did not finish" in cairn(shared, "save", run, 3, target, code=INVALID).err
    for rank in restorers(shared, run, 2, *flags):
        rank.finish()
    assert describe(target) == describe(tree)


@pytest.mark.parametrize("wanted", ["the same", "another version", "another run"])
def test_what_a_killed_restore_left_is_not_joined(shared: Cluster, run: str, tmp_path: Path,
                                                  wanted: str) -> None:
    trees = save_versions(shared, run, tmp_path)
    cairn(shared, "save", f"{run}-other", 1, trees[1])
    target = tmp_path / "target"
    for rank in both_stopped(shared, FILLED, run, 1, target):
        rank.kill()
    for file in target.glob(".cairn-incomplete-*/tree/*"):
        file.write_bytes(b"torn")
    name = {"the same": (run, 1), "another version": (run, 2), "another run": (f"{run}-other", 1)}[wanted]
    for rank in restorers(shared, *name, target):
        rank.finish()
    assert describe(target) == describe(trees[wanted != "the same"])


def test_a_rank_killed_while_it_moves_files_leaves_the_target_marked(shared: Cluster, run: str,
                                                                     tmp_path: Path) -> None:
    tree, _ = save_versions(shared, run, tmp_path)
    target = write(tmp_path / "target", {"a": b"old", "b": b"old"})
    ranks = [restorer(shared, number, run, 1, target, env=hasty(tmp_path) | {"STOP_AT_NAME": "b"})
             for number in (0, 1)]
    wait_for("a rank to stop", lambda: any(is_stopped(rank.process.pid) for rank in ranks))
    other, mover = sorted(ranks, key=lambda rank: is_stopped(rank.process.pid))
    mover.kill()
    hasten(tmp_path)
    assert "moving the tree" in other.finish(UNAVAILABLE).err
    assert markers(target) and (target / "a").read_bytes() != (target / "b").read_bytes() == b"old"
    for rank in restorers(shared, run, 1, target):
        rank.finish()
    assert describe(target) == describe(tree)


def test_a_rank_killed_after_the_end_spoils_nothing(shared: Cluster, run: str, tmp_path: Path) -> None:
    tree, _ = save_versions(shared, run, tmp_path)
    target = tmp_path / "target"
    killed, other = one_stopped(shared, 0, ENDED, run, 1, target)
    killed.kill()
    other.finish()
    write(target, {"b": b"work"})
    restorer(shared, 0, run, 1, target, "--deadline", "300ms").finish(REFUSED)
    cairn(shared, "save", run, 3, target)
    assert [entry["key"] for entry in shared.json("ls", run, 3)] == ["a", "b"]
    assert shared.run("get", run, 3, "b").out == b"work"
    for rank in restorers(shared, run, 1, target):
        rank.finish()
    assert describe(target) == describe(tree)


@pytest.mark.parametrize("at", [MET, FILLED, PLACING])
@pytest.mark.parametrize("later", ["another job", "its own job"])
def test_an_overtaken_restore_fails_and_leaves_the_later_work(shared: Cluster, run: str, tmp_path: Path,
                                                              at: str, later: str) -> None:
    _, tree = save_versions(shared, run, tmp_path)
    target = tmp_path / "target"
    ranks = [restorer(shared, number, run, 1, target, env=stopping(at)) for number in (0, 1)]
    # Only a rank that finds all shares done comes to the placing.
    wait_for("a rank to stop", lambda: any(is_stopped(rank.process.pid) for rank in ranks))
    other, held = sorted(ranks, key=lambda rank: is_stopped(rank.process.pid))
    other.kill()
    if later == "another job":
        cairn(shared, "restore", run, 2, target)
    else:
        for rank in restorers(shared, run, 2, target):
            rank.finish()
    assert describe(target) == describe(tree)
    write(target, {"b": b"work"})
    assert resume(held).code != 0
    assert [(target / name).read_bytes() for name in "ab"] == [(tree / "a").read_bytes(), b"work"]
    assert not markers(target)


@pytest.mark.parametrize("per", ["job", "rank"])
@pytest.mark.parametrize("since", ["work", "new names", "a restore", "half a restore"])
def test_ranks_that_wake_after_their_meeting_leave_what_came_since(shared: Cluster, run: str, tmp_path: Path,
                                                                   per: str, since: str) -> None:
    save_versions(shared, run, tmp_path)
    folders = [write(tmp_path / f"folder-{rank * (per == 'rank')}", {"a": b"old", "b": b"old"})
               for rank in (0, 1)]
    ranks = [restorer(shared, rank, run, 1, folder, "--per", per, "--extra", "move", env=stopping(MET))
             for rank, folder in enumerate(folders)]
    for rank in ranks:
        await_stop(rank)
    target = folders[0]
    if since.endswith("restore"):
        later = spawn(shared, "restore", run, 2, target, env=stopping(FILLED))
        await_stop(later)
        assert since == "half a restore" or resume(later).code == 0
    else:
        write(target, {"a": b"new", "b": b"new"} if since == "work" else {"c": b"new"})
    before = describe(target, exactly=False)
    assert resume(ranks[0]).code == REFUSED and "has changed since" in ranks[0].err
    after = describe(target, exactly=False)
    if per == "job":  # The other rank has yet to be told.
        after = {path: content for path, content in after.items() if "-called-off" not in path}
    assert after == before
    assert since != "half a restore" or resume(later).code == 0
    if per == "job":
        assert resume(ranks[1]).code == REFUSED and not list(target.glob(".cairn-*"))
    else:
        ranks[1].kill()


def test_ranks_that_wake_after_they_met_in_the_folder_leave_a_later_restore(shared: Cluster, run: str,
                                                                            tmp_path: Path) -> None:
    trees = save_versions(shared, run, tmp_path)
    shared.run("persist", run, 1)
    target = tmp_path / "target"
    ranks = [restorer(shared, rank, run, 1, target, "--archive", shared.dir / "cluster.toml",
                      env=preloading("bad_renames") | {"STOP_AFTER_LINK": "verdict"}) for rank in (0, 1)]
    for rank in ranks:
        await_stop(rank)
    cairn(shared, "restore", run, 2, target)
    for rank in ranks:
        rank.process.send_signal(signal.SIGCONT)
    for rank in ranks:
        rank.finish(REFUSED)
    assert describe(target) == describe(trees[1])


@pytest.mark.parametrize("changed, sees", [("a", 0), ("b", 1), ("c", 0)])
@pytest.mark.parametrize("other_at", [MET, FILLED])
def test_a_rank_whose_files_are_unchanged_is_called_off_too(shared: Cluster, run: str, tmp_path: Path,
                                                            changed: str, sees: int, other_at: str) -> None:
    save_versions(shared, run, tmp_path)
    target = write(tmp_path / "target", {"a": b"old", "b": b"old"})
    first = restorer(shared, sees, run, 1, target, "--extra", "move", env=stopping(MET))
    other = restorer(shared, 1 - sees, run, 1, target, "--extra", "move",
                     env=stopping(other_at) | hasty(tmp_path))
    for rank in first, other:
        await_stop(rank)
    write(target, {changed: b"new"})
    assert resume(first).code == REFUSED
    cairn(shared, "save", f"{run}-later", 1, target)
    hasten(tmp_path)
    assert resume(other).code == REFUSED and "has changed since" in other.err
    files = {"a": b"old", "b": b"old", changed: b"new"}
    assert sorted(os.listdir(target)) == [entry["key"] for entry in shared.json("ls", f"{run}-later", 1)]
    assert {file.name: file.read_bytes() for file in target.iterdir()} == files
    cairn(shared, "save", f"{run}-later", 2, target)


def test_of_two_restores_at_once_the_earlier_fails_in_all_ranks(shared: Cluster, run: str,
                                                                tmp_path: Path) -> None:
    _, tree = save_versions(shared, run, tmp_path)
    target = tmp_path / "target"
    earlier = both_stopped(shared, FILLED, run, 1, target)
    later = spawn(shared, "restore", run, 2, target, env=stopping(FILLED))
    await_stop(later)
    for rank in earlier:
        assert resume(rank).code == REFUSED and "another restore" in rank.err
    assert resume(later).code == 0 and describe(target) == describe(tree)


@pytest.mark.parametrize("event", ["another restore", "a deletion"])
def test_a_restore_whose_folder_has_gone_does_not_succeed(shared: Cluster, run: str, tmp_path: Path,
                                                          event: str) -> None:
    _, tree = save_versions(shared, run, tmp_path)
    target = tmp_path / "target"
    held, waiting = one_stopped(shared, 1, FILLED, run, 1, target)
    await_share(target, 0)
    if event == "a deletion":
        remove_in_use(markers(target)[0])
    else:
        cairn(shared, "restore", run, 2, target)
    assert waiting.finish(None).code != 0 and resume(held).code != 0
    assert describe(target) == describe(tree) if event == "another restore" else not os.listdir(target)


@pytest.mark.parametrize("since", ["work", "another restore"])
def test_a_rank_that_sleeps_through_the_end_writes_nothing(shared: Cluster, run: str, tmp_path: Path,
                                                           since: str) -> None:
    save_versions(shared, run, tmp_path)
    target = tmp_path / "target"
    env = stopping(FILLED) | hasty(tmp_path)
    tasks = [spawn(shared, "restore", run, 1, target, "--per", "host", env=env | {
        "SLURM_JOB_ID": "7", "SLURM_STEP_ID": "0", "SLURM_NTASKS": "2", "SLURM_GTIDS": "0,1",
        "SLURM_PROCID": number, "SLURM_LOCALID": number}) for number in "01"]
    await_stop(tasks[0])
    wait_for("the other to wait", lambda: target in open_files(tasks[1]))
    tasks[1].process.send_signal(signal.SIGSTOP)
    await_stop(tasks[1])
    assert resume(tasks[0]).code == 0
    if since == "another restore":
        cairn(shared, "restore", run, 2, target)
    write(target, {"a": b"work"})
    hasten(tmp_path)
    assert resume(tasks[1]).code in ({0} if since == "work" else {REFUSED, UNAVAILABLE})
    assert sorted(os.listdir(target)) == ["a", "b"] and (target / "a").read_bytes() == b"work"


def open_files(command: Command) -> list[Path]:
    return [file.resolve() for file in Path(f"/proc/{command.process.pid}/fd").iterdir()]


def test_a_rank_that_waits_holds_no_file_open(shared: Cluster, run: str, tmp_path: Path) -> None:
    """NFS would keep a hidden name for it, so that the mark could not be removed."""
    save_versions(shared, run, tmp_path)
    target = tmp_path / "target"
    held, waiting = one_stopped(shared, 1, FILLED, run, 1, target)
    await_share(target, 0)
    waiting.process.send_signal(signal.SIGSTOP)
    await_stop(waiting)
    assert {file.is_dir() for file in open_files(waiting) if target in file.parents} == {True}
    for rank in held, waiting:
        rank.kill()


def test_ranks_that_see_different_folders_do_not_succeed(shared: Cluster, run: str, tmp_path: Path) -> None:
    save_versions(shared, run, tmp_path)
    ranks = [restorer(shared, rank, run, 1, tmp_path / f"host-{rank}", env=hasty(tmp_path))
             for rank in (0, 1)]
    for rank in 0, 1:
        await_share(tmp_path / f"host-{rank}", rank)
    hasten(tmp_path)
    assert all("--per host" in rank.finish(UNAVAILABLE).err for rank in ranks)
    assert all(list(folder.iterdir()) == markers(folder) != [] for folder in tmp_path.glob("host-*"))


def test_an_unfinished_restore_is_never_saved(shared: Cluster, run: str, tmp_path: Path) -> None:
    job = write(tmp_path / "job", {"state/file": 1, "state/.cairn-incomplete-0/tree/other": 1})
    for args in (job,), (job / "state", "--exclude", ".*"):
        assert "did not finish" in cairn(shared, "save", run, 1, *args, code=INVALID).err


@pytest.mark.parametrize("earlier", ["old", "new/in-a-folder"])
def test_an_overtaken_restore_takes_no_file_away(shared: Cluster, run: str, tmp_path: Path,
                                                 earlier: str) -> None:
    for version, name in (1, earlier), (2, "new"):
        cairn(shared, "save", run, version, write(tmp_path / f"{version}", {name: 1}))
    target = write(tmp_path / "target", {"new": 1})
    first = spawn(shared, "restore", run, 1, target, "--extra", "move",
                  env=preloading("bad_renames") | {"STOP_AT_NAME": "new"})
    wait_for("it to stop", lambda: "T (stopped)" in Path(f"/proc/{first.process.pid}/status").read_text())
    cairn(shared, "restore", run, 2, target)
    first.process.send_signal(signal.SIGCONT)
    assert first.finish(None).code != 0
    assert os.listdir(target) == ["new"]
    assert (target / "new").read_bytes() == (tmp_path / "2/new").read_bytes()


@pytest.mark.parametrize("saved", ["quota/field", "z"])
def test_a_quota_s_boundary_stops_a_restore_with_nothing_moved(shared: Cluster, run: str, tmp_path: Path,
                                                               saved: str) -> None:
    cairn(shared, "save", run, 1, write(tmp_path / "tree", {"a": b"1", saved: b"1"}))
    names = ["a", "extra/file", "quota/field"]
    target = write(tmp_path / "target", dict.fromkeys(names, b"2"))
    env = preloading("bad_renames") | {"OTHER_QUOTA": str(target / "quota")}
    assert "quota" in spawn(shared, "restore", run, 1, target, "--extra", "move", env=env).finish(INVALID).err
    assert [(target / name).read_bytes() for name in names] == [b"2"] * 3
