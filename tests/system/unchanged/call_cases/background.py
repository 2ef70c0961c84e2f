"""Programs that count on their last checkpoint. The test keeps its commit from ending for a while."""

import os
import signal
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from mpi4py import MPI

from call_cases.kit import CASES, LARGE, LIBC, WORLD, case, create, end, open_together, save


def reach(point: str) -> None:
    """Tells the test, and waits for its answer."""
    Path(f"{point}.{WORLD.rank}").write_text(str(os.getpid()))
    while not os.path.exists(f"{point}.passed"):
        time.sleep(0.01)


def after_two_checkpoints(work: Callable[[], object],
                          before_close: Callable[[MPI.File], object] = id) -> None:
    save("chk.1", "first")
    file = open_together("chk.2", MPI.MODE_WRONLY)
    file.Write_at_all(WORLD.rank * LARGE, bytes([WORLD.rank]) * LARGE)
    before_close(file)
    file.Close()
    reach("written")
    end()
    if WORLD.rank == 0:
        os.remove("chk.1")
    reach("ended")
    work()


def in_one_rank(work: Callable[[], object]) -> None:
    work() if WORLD.rank == 1 else signal.pause()


def read_back() -> None:
    assert Path("chk.2").read_bytes() == bytes(LARGE) + b"\1" * LARGE


def write_next() -> None:
    Path(f"chk.3.{WORLD.rank}").write_text("third")
    end()


def sync_second() -> None:
    os.fsync(os.open("chk.2", os.O_RDONLY))


def sync_and_die() -> None:
    sync_second()
    os.kill(os.getpid(), signal.SIGKILL)


def compute() -> None:
    while True:
        WORLD.Barrier()


BY_ALL: dict[str, Callable[[], object]] = {
    "finalize": lambda: None, "next": write_next, "read": read_back, "compute": compute}
BY_ONE: dict[str, Callable[[], object]] = {
    "MPI_Abort": partial(WORLD.Abort, 9), "exit": partial(LIBC.exit, 9), "_exit": partial(os._exit, 9),
    "quick_exit": partial(LIBC.quick_exit, 9), "refusal": lambda: os.lockf(create("chk.2"), os.F_LOCK, 0),
    "capital_Exit": partial(LIBC._Exit, 9), "exit_0": partial(LIBC.exit, 0),
    "sync": sync_and_die, "append": lambda: open("chk.2", "ab", buffering=0).write(b"more"),
    "kill": lambda: os.kill(os.getpid(), signal.SIGKILL)}
for name, work in (BY_ALL | {name: partial(in_one_rank, work) for name, work in BY_ONE.items()}).items():
    CASES[f"then_{name}"] = partial(after_two_checkpoints, work)


@case
def synced_then_kill() -> None:
    after_two_checkpoints(BY_ONE["kill"], MPI.File.Sync)


def write_alone_then_die(flags: int = 0, write_flags: int = 0, before: Callable[[], object] = int,
                         other_rank: Callable[[], object] = int, saves_first: bool = True) -> None:
    """Rank 1 writes the second checkpoint, and deletes the first."""
    if saves_first:
        save("chk.1", "first")
    if WORLD.rank == 1:
        before()
        file = os.open("chk.2", os.O_CREAT | os.O_WRONLY | flags, 0o644)
        os.pwritev(file, [bytes(LARGE), b"\1" * LARGE], 0, write_flags)
        os.close(file)
    WORLD.Barrier()
    if WORLD.rank == 0:
        other_rank()
    reach("written")
    end()
    if WORLD.rank == 1:
        os.remove("chk.1")
    in_one_rank(BY_ONE["kill"])


CASES.update(
    O_SYNC=partial(write_alone_then_die, os.O_SYNC),
    O_SYNC_later=partial(write_alone_then_die, os.O_SYNC, before=lambda: os.close(create("chk.2"))),
    RWF_SYNC=partial(write_alone_then_die, write_flags=os.RWF_SYNC),
    synced_by_another=partial(write_alone_then_die, other_rank=sync_second),
    syncfs=partial(write_alone_then_die, other_rank=lambda: LIBC.syncfs(os.open("/proc", os.O_RDONLY))),
    unsynced=write_alone_then_die,
    after_real_files=partial(write_alone_then_die, saves_first=False))
