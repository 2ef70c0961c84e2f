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


def sync_and_die() -> None:
    os.fsync(os.open("chk.2", os.O_RDONLY))
    os.kill(os.getpid(), signal.SIGKILL)


def compute() -> None:
    while True:
        WORLD.Barrier()


BY_ALL: dict[str, Callable[[], object]] = {
    "finalize": lambda: None, "next": write_next, "read": read_back, "compute": compute}
BY_ONE: dict[str, Callable[[], object]] = {
    "MPI_Abort": partial(WORLD.Abort, 9), "exit": partial(LIBC.exit, 9), "_exit": partial(os._exit, 9),
    "quick_exit": partial(LIBC.quick_exit, 9), "refusal": lambda: os.lockf(create("chk.2"), os.F_LOCK, 0),
    "sync": sync_and_die, "append": lambda: open("chk.2", "ab", buffering=0).write(b"more"),
    "kill": lambda: os.kill(os.getpid(), signal.SIGKILL)}
for name, work in (BY_ALL | {name: partial(in_one_rank, work) for name, work in BY_ONE.items()}).items():
    CASES[f"then_{name}"] = partial(after_two_checkpoints, work)


@case
def synced_then_kill() -> None:
    after_two_checkpoints(BY_ONE["kill"], MPI.File.Sync)
