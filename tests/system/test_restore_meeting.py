"""The ranks of a restore go on together or not at all, and one refusal refuses them all."""

import shutil
import signal
from collections.abc import Callable
from pathlib import Path

import pytest
from faults.cluster import BIN, Cluster, Command, is_stopped, wait_for
from support import ABORTED, INVALID, NOT_FOUND, REFUSED, MiB, block, put, start_put, start_rank, wait_state
from test_changing_files import preloading
from trees import cairn, describe, markers, on_hosts, restorer, restorers, spawn, write

BRIEFLY = "--deadline", "300ms"


@pytest.fixture(params=["cluster", "archive"])
def source(request: pytest.FixtureRequest, shared: Cluster, run: str) -> Callable[[], tuple[object, ...]]:
    """Gives the flags that say where to restore from, once the run is saved."""
    def flags() -> tuple[object, ...]:
        if request.param == "cluster":
            return ()
        shared.run("persist", run, "newest")
        return "--archive", shared.dir / "cluster.toml"

    return flags


def save_step(cluster: Cluster, run: str, step: int = 10) -> None:
    for rank in [cluster.spawn("put", run, "next", block(cluster, f"part{rank}", b"x"), "--step", step,
                               "--rank", rank, "--ranks", 2, "--job", "j") for rank in (0, 1)]:
        rank.finish()


def own_folders(cluster: Cluster, run: str, word: object, top: Path, *flags: object) -> list[Command]:
    return [restorer(cluster, rank, run, word, top / f"{rank}", "--per", "rank", *flags) for rank in (0, 1)]


@pytest.mark.parametrize("mode", [0o755, 0o555])
def test_ranks_in_turn_are_refused_and_change_nothing(shared: Cluster, run: str, tmp_path: Path, mode: int,
                                                      source: Callable[[], tuple[object, ...]]) -> None:
    tree = write(tmp_path / "tree", {"parts/0": 3 * MiB, "parts/1": b"1"})
    tree.chmod(mode)
    cairn(shared, "save", run, 1, tree)
    target = tmp_path / "target"
    restore = run, "restart", target, *source()
    # The same token serves again, as a job that goes back uses it.
    for _ in range(2):
        assert [rank.finish().text for rank in restorers(shared, *restore)] == ["1\n", ""]
        assert describe(target) == describe(tree)
        write(target, {"parts/0": b"work", "parts/1": b"work"})
        before = describe(target, exactly=False), target.stat().st_mode
        for number in 1, 0, 1:
            assert "at once" in restorer(shared, number, *restore, *BRIEFLY).finish(REFUSED).err
            assert (describe(target, exactly=False), target.stat().st_mode) == before


def test_what_a_rank_writes_until_it_comes_is_undone(shared: Cluster, run: str, tmp_path: Path,
                                                     source: Callable[[], tuple[object, ...]]) -> None:
    tree = write(tmp_path / "tree", {"part0": b"start", "part1": b"start"})
    cairn(shared, "save", run, 1, tree)
    target = write(tmp_path / "target", {"part0": b"try 1", "part1": b"try 1"})
    restore = run, "restart", target, "--extra", "move", *source()
    relaunched = restorer(shared, 1, *restore)
    # A refused call of another job takes long enough for that rank to have come.
    cairn(shared, "restore", *restore, "--ranks", 2, "--job", "other", *BRIEFLY, code=REFUSED)
    assert relaunched.running and (target / "part1").read_bytes() == b"try 1"
    write(target, {"part0": b"try 1, and more", "later": b"try 1"})
    restorer(shared, 0, *restore).finish()
    relaunched.finish()
    shutil.rmtree(target / ".cairn-extra-1")
    assert describe(target, exactly=False) == describe(tree, exactly=False)


def test_ranks_that_ask_for_different_things_do_not_meet(shared: Cluster, run: str, tmp_path: Path) -> None:
    for version in 1, 2:
        put(shared, run, version, 100)
    for first, second in ((1,), (2,)), ((2,), ("restart",)), ((1,), (1, "--per", "rank")):
        for rank in [restorer(shared, number, run, word, tmp_path / "out", *flags)
                     for number, (word, *flags) in enumerate([first, second])]:
            rank.finish(INVALID)
    assert not (tmp_path / "out").exists()


@pytest.mark.parametrize("word", [1, "restart", "newest"])
def test_one_refusal_refuses_all_and_fences_nobody(shared: Cluster, run: str, tmp_path: Path,
                                                   word: object) -> None:
    put(shared, run, 1, 100, "--job", "owner")
    top = write(tmp_path / "top", {"1/used": 1})
    before = describe(top)
    for number in 0, 1:
        restorer(shared, number, run, word, top / f"{number}", "--per", "rank", "--take-over",
                 *BRIEFLY).finish(REFUSED)
    said = [rank.finish(REFUSED).err for rank in own_folders(shared, run, word, top, "--take-over")]
    assert "rank 1" in said[0] and all("used" in text and "--extra move" in text for text in said)
    assert describe(top) == before
    put(shared, run, 2, 100, "--job", "owner")

    ranks = own_folders(shared, run, word, top, "--take-over", "--extra", "move")
    assert [rank.finish().text for rank in ranks] == ["1\n" if word == 1 else "2\n", ""]
    assert (top / "0/data").read_bytes() == (top / "1/data").read_bytes()
    assert "for good" in start_put(shared, run, 3, 100, "--job", "owner").finish(REFUSED).err


def test_ranks_with_one_folder_take_a_run_over(shared: Cluster, run: str, tmp_path: Path) -> None:
    tree = write(tmp_path / "tree", {"a": MiB, "b": MiB})
    cairn(shared, "save", run, 1, tree, "--job", "owner")
    for rank in restorers(shared, run, "restart", tmp_path / "target", "--take-over"):
        rank.finish()
    assert describe(tmp_path / "target") == describe(tree)
    assert "for good" in spawn(shared, "save", run, 2, tree, "--job", "owner").finish(REFUSED).err


@pytest.mark.parametrize("saved", [True, False], ids=["restored", "afresh"])
def test_calls_that_were_refused_do_not_count(shared: Cluster, run: str, tmp_path: Path, saved: bool) -> None:
    """However often one rank has tried alone, or all have failed, they can save once they have met."""
    if saved:
        put(shared, run, 1, 100)
        write(tmp_path / "1", {"extra": 1})
        for rank in own_folders(shared, run, "restart", tmp_path):
            rank.finish(REFUSED)
    for step, alone in (10, (1, 1)), (20, (0,)):
        for number in alone:
            restorer(shared, number, run, "restart", tmp_path / f"{number}", "--per", "rank", *BRIEFLY,
                     "--extra", "keep").finish(REFUSED)
        for rank in own_folders(shared, run, "restart", tmp_path, "--extra", "keep"):
            rank.finish(0 if saved else NOT_FOUND)
        save_step(shared, run, step)
        saved = True
    restorer(shared, 0, run, "restart", tmp_path / "0", "--per", "rank", *BRIEFLY).finish(REFUSED)
    save_step(shared, run, 30)


@pytest.mark.parametrize("word, code", [("restart", 0), (1, 0), ("restart", NOT_FOUND)])
def test_no_version_has_parts_from_before_and_after_a_restore(shared: Cluster, run: str, tmp_path: Path,
                                                              word: object, code: int) -> None:
    if code == 0:
        put(shared, run, 1, 100)
    early = start_rank(shared, run, 2, 0, 2, job="j")
    wait_state(shared, run, 2, "open")
    restorer(shared, 1, run, word, tmp_path / "1", "--per", "rank", *BRIEFLY).finish(REFUSED)
    wait_state(shared, run, 2, "open")
    for rank in own_folders(shared, run, word, tmp_path):
        rank.finish(code)
    early.finish(ABORTED)
    start_rank(shared, run, 2, 1, 2, job="j").finish(ABORTED)
    save_step(shared, run)


@pytest.mark.parametrize("ranks, attempt", [(3, 0), (2, 1)])
def test_a_restore_ends_a_try_of_any_rank_count_and_attempt(shared: Cluster, run: str, tmp_path: Path,
                                                            ranks: int, attempt: int) -> None:
    def save(rank: int, state: bytes) -> Command:
        return shared.spawn("put", run, "next", block(shared, f"part{rank}", state), "--step", 10,
                            "--rank", rank, "--ranks", ranks, "--job", "j", "--attempt", attempt)

    put(shared, run, 1, 100, "--job", "j")
    early = save(0, b"first")
    wait_state(shared, run, 2, "open")
    for rank in own_folders(shared, run, "restart", tmp_path):
        rank.finish()
    again = [save(rank, b"second") for rank in range(1, ranks)]
    early.finish(ABORTED)
    for rank in save(0, b"second"), *again:
        rank.finish()
    assert {shared.run("get", run, "restart", f"part{rank}").out for rank in range(ranks)} == {b"second"}


@pytest.mark.parametrize("word, flags", [("restart", ()), ("newest", ()), ("restart", ("--take-over",))])
def test_a_commit_between_the_starts_of_the_ranks_leaves_them_one_version(
        shared: Cluster, run: str, tmp_path: Path, word: str, flags: tuple[str, ...]) -> None:
    """The first rank could have found nothing, and then a version that is pruned."""
    first = restorer(shared, 0, run, word, tmp_path / "0", "--per", "rank", *flags)
    for version in 1, 2:
        shared.run("put", run, version, block(shared, "state", b"%d" % version), "--job", "owner")
    shared.run("persist", run, 2)
    assert shared.json("prune", run, "--keep-last", 1)["pruned"] == [1]
    restorer(shared, 1, run, word, tmp_path / "1", "--per", "rank", *flags).finish()
    assert first.finish().text == "2\n"
    assert (tmp_path / "0/state").read_bytes() == (tmp_path / "1/state").read_bytes() == b"2"


def test_ranks_without_a_cluster_take_the_version_of_the_first(shared: Cluster, run: str,
                                                               tmp_path: Path) -> None:
    def persist(version: int) -> Path:
        tree = write(tmp_path / f"{version}", {"a": MiB, f"only-{version}": MiB})
        cairn(shared, "save", run, version, tree)
        shared.run("persist", run, version)
        return tree

    older, target = persist(1), tmp_path / "target"
    restore = run, "newest", target, "--archive", shared.dir / "cluster.toml"
    first = restorer(shared, 0, *restore)
    wait_for("the first rank", lambda: markers(target))
    persist(2)
    restorer(shared, 1, *restore).finish()
    assert first.finish().text == "1\n" and describe(target) == describe(older)


@pytest.mark.parametrize("ranks", [1, 2])
@pytest.mark.parametrize("fits", [True, False])
@pytest.mark.parametrize("word", ["restart", "newest"])
def test_a_take_over_checks_what_was_committed_during_its_checks(shared: Cluster, run: str, tmp_path: Path,
                                                                 ranks: int, fits: bool, word: str) -> None:
    cairn(shared, "save", run, 1, write(tmp_path / "1", {"a": b"1", "b": b"1"}), "--job", "owner")
    target = write(tmp_path / "target", {"a": b"0"})
    restore = "restore", run, word, target, "--take-over", "--ranks", ranks, "--job", "heir", "--rank"
    others = [spawn(shared, *restore, rank) for rank in range(1, ranks)]
    held = spawn(shared, *restore, 0, env=preloading("bad_renames") | {"STOP_AT_ACCESS": "."})
    wait_for("its check", lambda: is_stopped(held.process.pid))
    newer = write(tmp_path / "2", {"a" if fits else "b": b"2", "c": b"2"})
    cairn(shared, "save", run, 2, newer, "--job", "owner")
    held.process.send_signal(signal.SIGCONT)
    said = "".join(rank.finish(0 if fits else REFUSED).text for rank in [held, *others])
    if fits:
        assert said == "2\n" and describe(target) == describe(newer)
    else:
        assert list(target.iterdir()) == [target / "a"] and (target / "a").read_bytes() == b"0"
    cairn(shared, "save", run, 3, newer, "--job", "owner", code=REFUSED if fits else 0)


def test_every_rank_of_a_host_waits_for_its_folder(shared: Cluster, run: str, tmp_path: Path,
                                                   source: Callable[[], tuple[object, ...]]) -> None:
    def task(number: int, *flags: object) -> Command:
        return spawn(shared, "restore", run, 1, target, "--per", "host", *origin, *flags, env={
            "SLURM_JOB_ID": "7", "SLURM_STEP_ID": "0", "SLURM_NTASKS": "2", "SLURM_GTIDS": "0,1",
            "SLURM_PROCID": str(number), "SLURM_LOCALID": str(number)})

    tree = write(tmp_path / "tree", {"file": b"new"})
    cairn(shared, "save", run, 1, tree)
    origin, target = source(), write(tmp_path / "target", {"file": b"old"})
    for order in (1, 0), (0, 1):
        task(order[0], *BRIEFLY).finish(REFUSED)
        assert (target / "file").read_bytes() == b"old" and not markers(target)
        for each in [task(number) for number in order]:
            each.finish()
            assert (target / "file").read_bytes() == b"new"
        assert describe(target) == describe(tree)
        write(target, {"file": b"old"})


@pytest.mark.parametrize("per, saved_on, restored_on, codes", [
    ("host", [0, 0, 1, 1], [0, 1, 2, 3], [REFUSED, INVALID, REFUSED, INVALID]),
    ("host", [0, 1], [0, 1, 2], [REFUSED, REFUSED, INVALID]),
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
    assert list(tmp_path.iterdir()) == [tree]


def under_mpirun(cluster: Cluster, launch: str, hosts: list[int], folder: Path, *args: object,
                 absent: tuple[int, ...] = ()) -> list[int | None]:
    """The ranks' exit codes. Open MPI tells how many ranks a host has, but not which."""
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
    ([0, 1, 2], [0, 0, 1, 1]),
    ([0, 0, 1, 2], [0, 1, 0, 1])])
def test_no_host_is_given_a_part_of_its_folders(shared: Cluster, run: str, tmp_path: Path,
                                                saved_on: list[int], restored_on: list[int]) -> None:
    save_under_mpirun(shared, run, saved_on, tmp_path / "saved")
    codes = under_mpirun(shared, "2", restored_on, tmp_path / "new", "restore", run, 1)
    assert INVALID in codes and set(codes) <= {INVALID, REFUSED}
    assert not (tmp_path / "new").exists()

    shared.run("persist", run, 1)
    codes = under_mpirun(shared, "3", restored_on, tmp_path / "new", "restore", run, 1, *BRIEFLY, "--archive",
                         shared.dir / "cluster.toml")
    assert {code for code, host in zip(codes, restored_on) if host == 0} == {INVALID, REFUSED}
    assert not list(tmp_path.glob("new/0/*"))


@pytest.mark.parametrize("saved_on, restored_on", [
    ([0, 0, 0, 1, 1], [0, 0, 0, 1, 1]),
    ([0, 1, 0, 1, 0], [0, 1, 0, 1, 1]),
    ([0, 1], [0, 1, 0, 1]),
    ([0], [0, 0])])
def test_hosts_whose_first_ranks_get_all_folders_restore(shared: Cluster, run: str, tmp_path: Path,
                                                         saved_on: list[int], restored_on: list[int],
                                                         source: Callable[[], tuple[object, ...]]) -> None:
    save_under_mpirun(shared, run, saved_on, tmp_path / "saved")
    assert set(under_mpirun(shared, "2", restored_on, tmp_path / "new", "restore", run, 1, *source())) == {0}
    for host in saved_on:
        assert [file.name for file in tmp_path.glob(f"new/{host}/*")] == [f"part{host}"]


def test_a_first_rank_hears_from_the_others_before_a_take_over(shared: Cluster, run: str,
                                                               tmp_path: Path) -> None:
    save_under_mpirun(shared, run, [0, 1], tmp_path / "saved")
    live = "put", run, "next", "--command", "k=echo", "--job", "live", "--history", "trust"
    shared.run(*live)
    restore = shared, "2", [0, 1, 0, 1], tmp_path / "new", "restore", "--take-over", run, 1
    assert under_mpirun(*restore, *BRIEFLY, absent=(2, 3)) == [REFUSED] * 2
    shared.run(*live)
    for attempt in 0, 0, 1:
        assert under_mpirun(*restore, "--attempt", attempt) == [0] * 4
        shared.run(*live, code=REFUSED)


def test_hosts_whose_ranks_are_not_counted_need_a_cluster(shared: Cluster, run: str, tmp_path: Path) -> None:
    def tasks(*flags: object) -> list[Command]:
        return [spawn(shared, "restore", run, 1, tmp_path / "out", "--per", "host", *flags, env={
            "SLURM_JOB_ID": "7", "SLURM_STEP_ID": "0", "SLURM_NTASKS": "2", "SLURM_PROCID": number,
            "SLURM_LOCALID": number}) for number in "10"]

    put(shared, run, 1, 100)
    shared.run("persist", run, 1)
    for task in tasks("--archive", shared.dir / "cluster.toml"):
        assert "--per rank" in task.finish(INVALID).err
    assert not (tmp_path / "out").exists()
    for task in tasks():
        task.finish()
        assert (tmp_path / "out/data").exists()
