"""What the cases share."""

import ctypes
import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from mpi4py import MPI

WORLD = MPI.COMM_WORLD
LIBC = ctypes.CDLL(None)
LIBC.fopen.restype = LIBC.fdopen.restype = ctypes.c_void_p
LARGE = 1 << 20
CASES: dict[str, Callable[[], object]] = {}


def case(work: Callable[[], object]) -> Callable[[], object]:
    CASES[work.__name__] = work
    return work


def first_alone(work: Callable[[], object]) -> Callable[[], object]:
    """A case for rank 0, which ends a checkpoint after it."""
    def whole() -> None:
        if WORLD.rank == 0:
            work()
        end()
    CASES[work.__name__] = whole
    return work


def end() -> None:
    WORLD.Barrier()
    if WORLD.rank == 0:
        Path("done").write_text("")
    WORLD.Barrier()


@contextmanager
def in_turn() -> Iterator[None]:
    """Rank 0 and then rank 1, by a message that the library does not see."""
    if WORLD.rank == 1:
        WORLD.recv(source=0)
    yield
    if WORLD.rank == 0:
        WORLD.send(None, dest=1)


def create(name: str = "chk") -> int:
    return os.open(name, os.O_CREAT | os.O_RDWR, 0o644)


def open_together(name: str = "chk", mode: int = MPI.MODE_RDWR) -> MPI.File:
    return MPI.File.Open(WORLD, name, MPI.MODE_CREATE | mode)


def save(name: str = "chk", text: str = "whole") -> None:
    if WORLD.rank == 0:
        Path(name).parent.mkdir(exist_ok=True)
        Path(name).write_text(text)
    end()


def got(data: object) -> None:
    """In one write, which no other process's output can split."""
    os.write(1, f"was given {data!r}\n".encode())
