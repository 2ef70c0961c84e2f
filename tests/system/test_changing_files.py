"""A file that changes while put or save reads it, or a producer that fails, never becomes a version."""

import contextlib
import mmap
import os
import signal
import subprocess
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from faults.cluster import BIN, Cluster, wait_for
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


def aborts_if_changed(cluster: Cluster, run: str, command: str, file: Path,
                      change: Callable[[], object]) -> None:
    stop = {"LD_PRELOAD": str(BIN.parent / "lib/libstop_at_read.so"), "STOP_AT_FILE": str(file)}
    writer = spawn(cluster, command, run, 1, file.parent if command == "save" else f"k={file}", env=stop)
    status = Path(f"/proc/{writer.process.pid}/status")
    wait_for("the reading to stop", lambda: "T (stopped)" in status.read_text())
    change()
    writer.process.send_signal(signal.SIGCONT)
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


def test_a_mapping_that_comes_and_goes(shared: Cluster, run: str, file: Path) -> None:
    def read_and_write() -> None:
        with file.open("r+b") as opened, mmap.mmap(opened.fileno(), 0) as memory:
            memory[:] = memory[::-1]

    aborts_if_changed(shared, run, "save", file, read_and_write)


def test_a_small_mapped_file_changes_after_its_reading(shared: Cluster, run: str, file: Path) -> None:
    small = write(file.parent, {f"a-{number}": MiB for number in range(9)}) / "a-0"
    with mapped(small) as step:
        aborts_if_changed(shared, run, "save", file, lambda: step(2))


def test_ranks_that_read_different_steps_of_a_mapping(shared: Cluster, run: str, file: Path) -> None:
    job = ["save", run, 1, file.parent, "--ranks", 2, "--job", "j"]
    with mapped(file) as step:
        first = spawn(shared, *job, "--rank", 0)
        wait_state(shared, run, 1, "open")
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
