"""cairn restore exits 0 only with the version that it named, and undoes nobody's work."""

import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from faults.cluster import BIN, Cluster, Command, is_stopped, wait_for
from support import ABORTED, INVALID, REFUSED, UNAVAILABLE, MiB
from test_changing_files import preloading
from trees import cairn, describe, markers, on_hosts, spawn, write


def rank(cluster: Cluster, number: int, *args: object, ranks: int = 2) -> Command:
    return spawn(cluster, "restore", *args, "--rank", number, "--ranks", ranks, "--job", "j")


def on_one_host(cluster: Cluster, number: int, *args: object) -> Command:
    """One of two tasks of srun."""
    return spawn(cluster, "restore", *args, "--per", "host", env={
        "SLURM_JOB_ID": "7", "SLURM_STEP_ID": "0", "SLURM_NTASKS": "2", "SLURM_GTIDS": "0,1",
        "SLURM_PROCID": str(number), "SLURM_LOCALID": str(number)})


def stopped_at_work(cluster: Cluster, target: Path, *args: object) -> Command:
    """Rank 0 of 2, paused when it has done its share and waits for the other."""
    for _ in range(20):
        shutil.rmtree(target, ignore_errors=True)
        first = rank(cluster, 0, *args, target)
        while first.running and not list(target.glob(".cairn-incomplete-*/done/0")):
            time.sleep(0.002)
        first.process.send_signal(signal.SIGSTOP)
        wait_for("the pause", lambda: not first.running or is_stopped(first.process.pid))
        if markers(target) and not list(target.glob(".cairn-incomplete-*/taken/1")):
            return first
        first.kill()
    raise AssertionError("it was never caught at work")


@pytest.mark.parametrize("mode", [0o755, 0o555])
def test_a_late_rank_writes_nothing(shared: Cluster, run: str, tmp_path: Path, mode: int) -> None:
    tree = write(tmp_path / "tree", {"parts/0": b"1", "parts/1": b"1"})
    tree.chmod(mode)
    cairn(shared, "save", run, 1, tree)
    target = tmp_path / "target"
    late = (run, 1, target, "--deadline", "10m")
    rank(shared, 0, *late).finish()
    write(target, {"parts/0": b"2", "parts/new": b"2"})
    cairn(shared, "save", run, 2, target)
    assert [entry["key"] for entry in shared.json("ls", run, 2)] == ["parts/0", "parts/1", "parts/new"]
    rank(shared, 1, *late).finish()
    assert (target / "parts/0").read_bytes() == b"2"
    assert os.listdir(target) == ["parts"] and target.stat().st_mode & 0o777 == mode


def test_a_late_rank_of_a_take_over_leaves_new_files(shared: Cluster, run: str, tmp_path: Path) -> None:
    cairn(shared, "save", run, 1, write(tmp_path / "tree", {"state": b"1"}))
    target = tmp_path / "target"
    flags = (run, "restart", target, "--take-over", "--deadline", "10m")
    rank(shared, 0, *flags).finish()
    write(target, {"state": b"2", "log": b"2"})
    rank(shared, 1, *flags).finish()
    assert {file.name: file.read_bytes() for file in target.iterdir()} == {"state": b"2", "log": b"2"}


def test_a_rank_killed_before_the_end_does_not_guess(shared: Cluster, run: str, tmp_path: Path) -> None:
    tree = write(tmp_path / "tree", {"0": b"1", "1": b"1"})
    cairn(shared, "save", run, 1, tree)
    target = tmp_path / "target"
    stopped_at_work(shared, target, run, 1).kill()
    rank(shared, 1, run, 1, target).finish()
    write(target, {"1": b"2"})
    assert "died in a restore" in rank(shared, 0, run, 1, target).finish(REFUSED).err
    assert (target / "1").read_bytes() == b"2"
    for number in (1, 0):  # With the others, it begins anew.
        rank(shared, number, run, 1, target, "--deadline", "10m").finish()
    assert describe(target) == describe(tree)


def test_a_token_that_is_used_again_restores_again(shared: Cluster, run: str, tmp_path: Path) -> None:
    tree = write(tmp_path / "tree", {"file": b"1"})
    cairn(shared, "save", run, 1, tree)
    target = tmp_path / "target"
    for _ in range(2):
        rank(shared, 0, run, 1, target).finish()
        assert (target / "file").read_bytes() == b"1"
        write(target, {"file": b"2"})
    assert len(list(target.glob(".cairn-*"))) == 1
    os.utime(next(target.glob(".cairn-restored-*/left")), (0, time.time() - 3600))
    assert "past the deadline" in rank(shared, 1, run, 1, target).finish(REFUSED).err
    assert (target / "file").read_bytes() == b"2"


def test_a_late_rank_does_not_undo_another_restore(shared: Cluster, run: str, tmp_path: Path) -> None:
    for version in (1, 2):
        cairn(shared, "save", run, version, write(tmp_path / "tree", {"file": b"%d" % version}))
    target = tmp_path / "target"
    rank(shared, 0, run, 1, target).finish()
    cairn(shared, "restore", run, 2, target, "--deadline", "10m")
    assert "another restore" in rank(shared, 1, run, 1, target).finish(REFUSED).err
    assert (target / "file").read_bytes() == b"2"


def test_a_rank_that_cannot_join_takes_no_run_over(shared: Cluster, run: str, tmp_path: Path) -> None:
    def save(version: int) -> None:
        cairn(shared, "save", run, version, write(tmp_path / "tree", {"a": MiB, "b": MiB}), "--job", "owner")

    save(1)
    stopped_at_work(shared, tmp_path / "begun", run, "newest").kill()
    save(2)
    for number in (0, 1):
        again = rank(shared, number, run, "newest", tmp_path / "begun", "--take-over")
        assert "had begun with version 1" in again.finish(ABORTED).err
    save(3)

    target = tmp_path / "finished"
    rank(shared, 0, run, 1, target).finish()
    os.utime(next(target.glob(".cairn-restored-*/left")), (0, time.time() - 3600))
    assert "past the deadline" in rank(shared, 1, run, 1, target, "--take-over").finish(REFUSED).err
    save(4)


@pytest.mark.parametrize("ranks", [(0,), (0, 1)], ids=["in turn", "together"])
def test_ranks_take_a_run_over_however_they_arrive(shared: Cluster, run: str, tmp_path: Path,
                                                   ranks: tuple[int, ...]) -> None:
    tree = write(tmp_path / "tree", {"a": MiB, "b": MiB})
    cairn(shared, "save", run, 1, tree, "--job", "owner")
    target = tmp_path / "target"
    for each in [rank(shared, number, run, "restart", target, "--take-over") for number in ranks]:
        each.finish()
    if len(ranks) == 1:
        rank(shared, 1, run, "restart", target, "--take-over").finish()
    assert describe(target) == describe(tree)
    assert "for good" in spawn(shared, "save", run, 2, tree, "--job", "owner").finish(REFUSED).err


@pytest.mark.parametrize("other", ["version", "run"])
def test_what_a_killed_restore_left_is_not_joined(shared: Cluster, run: str, tmp_path: Path,
                                                  other: str) -> None:
    wanted = (run, 2) if other == "version" else (f"{run}-other", 1)
    for name in (run, 1), wanted:
        tree = write(tmp_path / "tree", {"a": 2 * MiB, "b": 2 * MiB})
        cairn(shared, "save", *name, tree)
    stopped_at_work(shared, tmp_path / "target", run, 1).kill()
    for each in [rank(shared, r, *wanted, tmp_path / "target", "--deadline", "10m") for r in (0, 1)]:
        each.finish()
    assert describe(tmp_path / "target") == describe(tree)


@pytest.mark.parametrize("event", ["another restore", "a deletion"])
def test_a_restore_whose_folder_has_gone_does_not_succeed(shared: Cluster, run: str, tmp_path: Path,
                                                          event: str) -> None:
    for version in (1, 2):
        tree = write(tmp_path / "tree", {"a": MiB, "b": MiB})
        cairn(shared, "save", run, version, tree)
    target = tmp_path / "target"
    first = stopped_at_work(shared, target, run, 1)
    if event == "a deletion":
        shutil.rmtree(markers(target)[0])
    else:
        cairn(shared, "restore", run, 2, target)
    first.process.send_signal(signal.SIGCONT)
    assert first.finish(None).code != 0
    assert event == "a deletion" or describe(target) == describe(tree)


def test_every_rank_of_a_host_waits_for_its_folder(shared: Cluster, run: str, tmp_path: Path) -> None:
    tree = write(tmp_path / "tree", {"file": b"new"})
    cairn(shared, "save", run, 1, tree)
    target = write(tmp_path / "target", {"file": b"old"})
    alone = on_one_host(shared, 1, run, 1, target, "--deadline", "300ms")
    assert "first rank" in alone.finish(UNAVAILABLE).err
    for order in (1, 0), (0, 1):
        for each in [on_one_host(shared, number, run, 1, target, "--deadline", "10m") for number in order]:
            each.finish()
            assert (target / "file").read_bytes() == b"new"
        assert describe(target) == describe(tree)
        write(target, {"file": b"old"})


@pytest.mark.parametrize("per, saved_on, restored_on, codes", [
    ("host", [0, 0, 1, 1], [0, 1, 2, 3], [0, INVALID, 0, INVALID]),
    ("host", [0, 1], [0, 1, 2], [0, 0, INVALID]),
    ("host", [0, 1, 2, 3], [0, 0, 1, 1], [INVALID] * 4),
    ("host", [0, 0, 1, 1], [0, 0, 0, 0], [INVALID] * 4),
    ("host", [0, 1], [0, 0, 1, 1], [INVALID] * 4),
    ("rank", [0, 0], [0, 0, 0], [INVALID] * 3)])
def test_no_rank_is_given_an_empty_folder(shared: Cluster, run: str, tmp_path: Path, per: str,
                                          saved_on: list[int], restored_on: list[int],
                                          codes: list[int]) -> None:
    tree = write(tmp_path / "tree", {"file": 1})
    on_hosts(shared, saved_on, lambda _: ["save", run, 1, tree, "--per", per])
    ranks = on_hosts(shared, restored_on, lambda r: [
        "restore", run, 1, tmp_path / f"{r}", "--per", per], None)
    assert [each.code for each in ranks] == codes


def under_mpirun(cluster: Cluster, launch: str, hosts: list[int], folder: Path, *args: object,
                 absent: tuple[int, ...] = ()) -> list[int | None]:
    """The ranks' exit codes. Open MPI tells how many ranks a host has, but not which."""
    launch += str(os.getpid())  # A job's ranks meet by its token, so the same test beside this needs another.
    started = []
    for number, host in enumerate(hosts):
        env = {"OMPI_COMM_WORLD_RANK": number, "OMPI_COMM_WORLD_SIZE": len(hosts), "PMIX_NAMESPACE": launch,
               "OMPI_COMM_WORLD_LOCAL_RANK": hosts[:number].count(host),
               "OMPI_COMM_WORLD_LOCAL_SIZE": hosts.count(host)}
        line = ["unshare", "-ru", "sh", "-c", f'hostname h{host} && exec "$@"', "sh", BIN / "cairn",
                *args, folder / f"{host}", "--per", "host"]
        if number not in absent:
            started.append(Command(list(map(str, line)), cluster.env | {k: str(v) for k, v in env.items()}))
    cluster.commands.extend(started)
    return [command.finish(None).code for command in started]


def save_under_mpirun(cluster: Cluster, run: str, hosts: list[int], folder: Path) -> None:
    write(folder, {f"{host}/part{host}": 1 for host in hosts})
    assert under_mpirun(cluster, "1", hosts, folder, "save", run, 1) == [0] * len(hosts)


@pytest.mark.parametrize("saved_on, restored_on", [
    ([0, 0, 1, 1], [0, 0, 0, 0]),
    ([0, 0, 1, 1, 2, 2, 3, 3], [0, 0, 0, 0, 1, 1, 1, 1]),
    ([0, 1, 2], [0, 0, 1, 1])])
def test_no_host_is_given_a_part_of_its_folders(shared: Cluster, run: str, tmp_path: Path,
                                                saved_on: list[int], restored_on: list[int]) -> None:
    save_under_mpirun(shared, run, saved_on, tmp_path / "saved")
    codes = under_mpirun(shared, "2", restored_on, tmp_path / "new", "restore", "--deadline", "2s", run, 1)
    on_first_host = [code for code, host in zip(codes, restored_on) if host == 0]
    assert on_first_host[0] == UNAVAILABLE and INVALID in on_first_host and 0 not in on_first_host
    assert not (tmp_path / "new/0").exists()


@pytest.mark.parametrize("saved_on, restored_on, absent", [
    ([0, 0, 0, 1, 1], [0, 0, 0, 1, 1], (1, 2, 4)),
    ([0, 1, 0, 1, 0], [0, 1, 0, 1, 1], ()),
    ([0, 1], [0, 1, 0, 1], ()),
    ([0], [0, 0], (1,))])
def test_hosts_whose_first_ranks_get_all_folders_restore(shared: Cluster, run: str, tmp_path: Path,
                                                         saved_on: list[int], restored_on: list[int],
                                                         absent: tuple[int, ...]) -> None:
    save_under_mpirun(shared, run, saved_on, tmp_path / "saved")
    codes = under_mpirun(shared, "2", restored_on, tmp_path / "new", "restore", run, 1, absent=absent)
    assert set(codes) == {0}
    for host in saved_on:
        assert [file.name for file in tmp_path.glob(f"new/{host}/part*")] == [f"part{host}"]


def test_a_first_rank_hears_from_the_others_before_a_take_over(shared: Cluster, run: str,
                                                               tmp_path: Path) -> None:
    save_under_mpirun(shared, run, [0, 1], tmp_path / "saved")
    live = "put", run, "next", "--command", "k=echo", "--job", "live"
    shared.run(*live)
    restore = "restore", "--take-over", run, 1
    codes = under_mpirun(shared, "2", [0, 1, 0, 1], tmp_path / "new", *restore, "--deadline", "2s",
                         absent=(2, 3))
    assert codes == [UNAVAILABLE] * 2
    shared.run(*live)
    assert under_mpirun(shared, "3", [0, 1, 0, 1], tmp_path / "new", *restore) == [0] * 4
    shared.run(*live, code=REFUSED)


def test_a_commit_between_the_starts_of_a_hosts_ranks_stops_no_take_over(shared: Cluster, run: str,
                                                                         tmp_path: Path) -> None:
    save_under_mpirun(shared, run, [0, 1], tmp_path / "saved")
    restore = shared, "2", [0, 1, 0, 1], tmp_path / "new", "restore", "--take-over", run, "restart"
    with ThreadPoolExecutor() as pool:
        first = pool.submit(under_mpirun, *restore, absent=(2, 3))
        time.sleep(1)  # They have most likely chosen by then. If not, they must pass all the same.
        assert under_mpirun(shared, "1", [0, 1], tmp_path / "saved", "save", run, 2) == [0, 0]
        assert under_mpirun(*restore, absent=(0, 1)) + first.result() == [0] * 4


def test_a_first_rank_finds_the_others_after_they_have_taken_the_run(shared: Cluster, run: str,
                                                                     tmp_path: Path) -> None:
    save_under_mpirun(shared, run, [0, 1], tmp_path / "saved")
    restore = shared, "2", [0, 1, 0, 1], tmp_path / "new", "restore", "--take-over", run, "restart"
    assert under_mpirun(*restore) == [0] * 4
    with ThreadPoolExecutor() as pool:
        others = pool.submit(under_mpirun, *restore, "--attempt", 1, absent=(0, 1))
        time.sleep(1)  # They have most likely gone on by then. If not, they must pass all the same.
        assert under_mpirun(*restore, "--attempt", 1, absent=(2, 3)) + others.result() == [0] * 4


def test_an_unfinished_restore_is_never_saved(shared: Cluster, run: str, tmp_path: Path) -> None:
    job = write(tmp_path / "job", {"state/file": 1, "state/.cairn-incomplete-0/tree/other": 1})
    for args in (job,), (job / "state", "--exclude", ".*"):
        assert "did not finish" in cairn(shared, "save", run, 1, *args, code=INVALID).err


def test_a_rank_that_waits_holds_no_file_open(shared: Cluster, run: str, tmp_path: Path) -> None:
    """NFS would keep a hidden name for it, so that the mark could not be removed."""
    cairn(shared, "save", run, 1, write(tmp_path / "tree", {"a": MiB, "b": MiB}))
    waiting = stopped_at_work(shared, tmp_path / "target", run, 1)
    held = [file.resolve() for file in Path(f"/proc/{waiting.process.pid}/fd").iterdir()]
    waiting.kill()
    assert {file.is_dir() for file in held if tmp_path / "target" in file.parents} == {True}


@pytest.mark.parametrize("second, code", [("file", REFUSED), ("other", 0)])
def test_a_late_rank_knows_what_its_own_job_has_restored_since(shared: Cluster, run: str, tmp_path: Path,
                                                               second: str, code: int) -> None:
    for version, name in (1, "file"), (2, second):
        cairn(shared, "save", run, version, write(tmp_path / f"{version}", {name: b"%d" % version}))
    flags = (tmp_path / "target", "--extra", "keep", "--deadline", "10m")
    for version, number in (1, 0), (2, 0), (2, 1):
        rank(shared, number, run, version, *flags).finish()
    rank(shared, 1, run, 1, *flags).finish(code)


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
