"""A file that changes while put or save reads it, or a producer that fails, never becomes a version."""

import contextlib
import mmap
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from faults.cluster import BIN, Cluster, Command, wait_for
from support import ABORTED, INVALID, NOT_FOUND, MiB, wait_state
from trees import cairn, spawn, write

SIZE = 9 * MiB


@pytest.fixture(params=["disk", "memory"])
def file(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[Path]:
    with tempfile.TemporaryDirectory(dir=tmp_path if request.param == "disk" else "/dev/shm") as folder:
        yield write(Path(folder), {"state": SIZE}) / "state"


@contextlib.contextmanager
def mapped(file: Path) -> Iterator[Callable[[int], None]]:
    """Gives a function that writes a step. After the first, which is written here, none changes the times."""
    with file.open("r+b") as opened, mmap.mmap(opened.fileno(), 0) as memory:
        def step(number: int) -> None:
            memory[:] = bytes([number]) * len(memory)
        step(1)
        yield step


def preloading(*names: str) -> dict[str, str]:
    return {"LD_PRELOAD": " ".join(str(BIN.parent / f"lib/lib{name}.so") for name in names)}


def change_while_reading(cluster: Cluster, args: list[object], file: Path, change: Callable[[], object],
                         env: dict[str, str] | None = None) -> Command:
    writer = spawn(cluster, *args, env=preloading("stop_at_read") | {"STOP_AT_FILE": str(file)} | (env or {}))
    status = Path(f"/proc/{writer.process.pid}/status")
    wait_for("the reading to stop", lambda: "T (stopped)" in status.read_text())
    change()
    writer.process.send_signal(signal.SIGCONT)
    return writer


def aborts_if_changed(cluster: Cluster, run: str, command: str, file: Path, change: Callable[[], object],
                      env: dict[str, str] | None = None) -> None:
    args: list[object] = [command, run, 1, file.parent if command == "save" else f"k={file}"]
    writer = change_while_reading(cluster, args, file, change, env)
    assert "changed while it was being" in writer.finish(ABORTED).err
    cluster.run("newest", run, code=NOT_FOUND)


def rewrite(file: Path) -> None:
    before = file.stat()
    with file.open("r+b") as opened:
        opened.write(bytes(SIZE))
    os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))


CHANGES: dict[str, Callable[[Path], object]] = {
    "cut short": lambda file: os.truncate(file, 2 * MiB),
    "grown": lambda file: os.truncate(file, 2 * SIZE),
    "rewritten": rewrite,
}


@pytest.mark.parametrize("command", ["put", "save"])
@pytest.mark.parametrize("change", CHANGES)
def test_a_change_while_reading(shared: Cluster, run: str, file: Path, command: str, change: str) -> None:
    aborts_if_changed(shared, run, command, file, lambda: CHANGES[change](file))


@pytest.mark.parametrize("command", ["put", "save"])
def test_a_change_through_a_mapping(shared: Cluster, run: str, file: Path, command: str) -> None:
    with mapped(file) as step:
        aborts_if_changed(shared, run, command, file, lambda: step(2))


@pytest.mark.parametrize("command, seconds", [("put", 1), ("save", 1), ("save", 2)])
def test_time_stamps_of_whole_seconds(shared: Cluster, run: str, tmp_path: Path, command: str,
                                      seconds: int) -> None:
    coarse = {"COARSE_TIMES_SECONDS": str(seconds)}
    time.sleep(seconds - time.time() % seconds + 0.02)
    file = write(tmp_path / "tree", {"state": SIZE}) / "state"
    aborts_if_changed(shared, run, command, file, lambda: rewrite(file),
                      coarse | preloading("stop_at_read", "coarse_times"))
    spawn(shared, command, run, 1, file.parent if command == "save" else f"state={file}",
          env=coarse | preloading("coarse_times")).finish()
    assert shared.run("get", run, 1, "state").out == bytes(SIZE)


def replace(file: Path) -> None:
    write(file.parent, {"progress.tmp": 4}).joinpath("progress.tmp").rename(file)


def test_excluded_names_may_come_and_go(shared: Cluster, run: str, tmp_path: Path) -> None:
    tree = write(tmp_path / "tree", {"state": SIZE, "progress": 4, "sub/progress-1": 4, "sub/kept": 1})

    def churn() -> None:
        replace(tree / "progress")
        (tree / "sub/progress-1").rename(tree / "sub/progress-2")

    change_while_reading(shared, ["save", run, 1, tree, "--exclude", "progress*"], tree / "state",
                         churn).finish()
    job = ["save", run, 2, tree, "--exclude", "progress*", "--ranks", 2, "--job", "j"]
    first = spawn(shared, *job, "--rank", 0)
    wait_state(shared, run, 2, "open")
    replace(tree / "progress")
    cairn(shared, *job, "--rank", 1)
    first.finish()
    for version in (1, 2):
        assert [entry["key"] for entry in shared.json("ls", run, version)] == ["state", "sub/kept"]


@pytest.mark.parametrize("change", [replace, Path.unlink, lambda file: file.with_name("new").touch(),
                                    lambda file: file.parent.chmod(0o700)],
                         ids=["replaced", "removed", "added", "closed"])
def test_other_names_may_not(shared: Cluster, run: str, tmp_path: Path,
                             change: Callable[[Path], object]) -> None:
    tree = write(tmp_path / "tree", {"read/first": 2 * MiB, "state": SIZE})
    aborts_if_changed(shared, run, "save", tree / "state", lambda: change(tree / "read/first"))


def test_a_mapping_that_comes_and_goes(shared: Cluster, run: str, file: Path) -> None:
    def read_and_write() -> None:
        with file.open("r+b") as opened, mmap.mmap(opened.fileno(), 0) as memory:
            memory[:] = memory[::-1]

    aborts_if_changed(shared, run, "save", file, read_and_write)


def test_a_small_mapped_file_changes_after_its_reading(shared: Cluster, run: str, file: Path) -> None:
    small = write(file.parent, {f"a-{number}": MiB for number in range(9)}) / "a-0"
    with mapped(small) as step:
        aborts_if_changed(shared, run, "save", file, lambda: step(2))


def await_first_share(cluster: Cluster, run: str) -> None:
    wait_for("its share", lambda: any(
        each["run"] == run and each["finished"] == 1 for each in cluster.status()["open"]))


def test_a_file_changes_after_its_reading_and_before_a_mapped_one(shared: Cluster, run: str,
                                                                  tmp_path: Path) -> None:
    tree = write(tmp_path / "tree", {"a": 2 * MiB, "b": 2 * MiB, "c": 2 * MiB})
    with mapped(tree / "c") as step:
        def change() -> None:
            rewrite(tree / "a")
            step(2)

        aborts_if_changed(shared, run, "save", tree / "b", change)


@pytest.mark.parametrize("ranks", [1, 2])
def test_a_mapping_ends_before_its_file_is_read(shared: Cluster, run: str, tmp_path: Path,
                                                ranks: int) -> None:
    tree = write(tmp_path / "tree", {name: 2 * MiB for name in "abcd"})
    job = ["save", run, 1, tree, "--ranks", ranks, "--job", "j", "--deadline", "5m"]
    with contextlib.ExitStack() as program:
        step = program.enter_context(mapped(tree / "d"))

        def last_step() -> None:
            rewrite(tree / "a")
            step(2)
            program.close()

        others = [spawn(shared, *job, "--rank", rank) for rank in range(1, ranks)]  # It has a and c.
        if others:
            await_first_share(shared, run)
        for each in change_while_reading(shared, [*job, "--rank", 0], tree / "b", last_step), *others:
            assert "changed while it was being" in each.finish(ABORTED).err


def test_ranks_go_on_waiting_for_each_other_through_a_restart(cluster: Cluster, tmp_path: Path) -> None:
    job = ["save", "r", 1, write(tmp_path / "tree", {"state": SIZE}), "--ranks", 2, "--job", "j"]
    with mapped(tmp_path / "tree/state"):
        first = spawn(cluster, *job, "--rank", 0, "--deadline", "5m")
        await_first_share(cluster, "r")
        coordinator = cluster.coordinator()
        cluster.kill(coordinator)
        cluster.up()
        await_first_share(cluster, "r")
        cairn(cluster, *job, "--rank", 1)
        first.finish()
    assert cluster.run("get", "r", 1, "state").out == b"\1" * SIZE


def test_ranks_that_read_different_steps_of_a_mapping(shared: Cluster, run: str, file: Path) -> None:
    job = ["save", run, 1, file.parent, "--ranks", 2, "--job", "j"]
    with mapped(file) as step:
        first = spawn(shared, *job, "--rank", 0)
        await_first_share(shared, run)
        step(2)
        cairn(shared, *job, "--rank", 1, code=ABORTED)
        first.finish(ABORTED)
        for rank in [spawn(shared, *job, "--rank", rank, "--attempt", 1) for rank in range(2)]:
            rank.finish()
        cairn(shared, "put", run, 2, f"state={file}")
    assert shared.run("get", run, 1, "state").out == shared.run("get", run, 2, "state").out == b"\2" * SIZE


def test_files_that_are_not_what_their_size_says(shared: Cluster, run: str, tmp_path: Path) -> None:
    with (write(tmp_path, {"file": b"skipped, read"}) / "file").open("rb", buffering=0) as rest:
        rest.read(9)
        subprocess.run([BIN / "cairn", "put", run, "1", "kernel=/proc/version", "rest=-"], stdin=rest,
                       env=shared.env, check=True)
    assert shared.run("get", run, 1, "kernel").out == Path("/proc/version").read_bytes()
    assert shared.run("get", run, 1, "rest").out == b"read"


def test_a_producer_must_succeed(shared: Cluster, run: str, tmp_path: Path) -> None:
    absent = tmp_path / "absent"
    for command in (f"tar c {absent}", f"tar c {absent} | cat", "false; echo", "echo part; kill -9 $$"):
        assert command in cairn(shared, "put", run, 1, "--command", f"k={command}", code=ABORTED).err
    shared.run("newest", run, code=NOT_FOUND)
    cairn(shared, "put", run, 1, "k=/dev/null", "--command", "k=true", code=INVALID)
    cairn(shared, "put", run, 1, "--command", "a=echo x=1", "--command", "b=head -c 3000000 /dev/zero")
    assert [shared.run("get", run, 1, key).out for key in "ab"] == [b"x=1\n", bytes(3_000_000)]
    assert "| cairn put" not in cairn(shared, "put", "--help").text
