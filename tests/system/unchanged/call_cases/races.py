"""Writes in no known order, and reads of bytes that a rank cannot have. They are refused."""

import os
from collections.abc import Callable
from functools import partial
from pathlib import Path

from call_cases.kit import (CASES, LARGE, WORLD, case, create, end, first_alone, got, in_turn, open_together,
                            save)


@case
def race() -> None:
    file = create()
    with in_turn():
        os.pwrite(file, bytes([WORLD.rank]) * LARGE, 0)
    os.close(file)
    end()


@case
def race_with_truncation() -> None:
    file = create()
    with in_turn():
        os.ftruncate(file, 5) if WORLD.rank == 0 else os.pwrite(file, b"x", 9)
    os.close(file)
    end()


@case
def appends_at_once() -> None:
    save("chk.large", "x" * (5 << 20))  # The stub of a small one has its size at once, which orders them.
    with open("chk", "ab", buffering=0) as file:
        file.write(b"the same")
        Path(f"wrote{WORLD.rank}").touch()
        while not os.path.exists(f"wrote{1 - WORLD.rank}"):
            os.sched_yield()
    end()


@first_alone
def read_of_bulk() -> None:
    file = create()
    os.write(file, b"x" * LARGE)
    got(os.pread(file, 8, 9999))


def read_in_turn(reader: int) -> None:
    """Rank 0 makes the file."""
    with in_turn():
        file = create()
        os.pwrite(file, b"old", 0) if WORLD.rank == 0 else None
    WORLD.Barrier()
    if WORLD.rank == reader:
        WORLD.recv(source=1 - reader)
        got(os.pread(file, 3, 0))
    else:
        os.pwrite(file, b"new", 0)
        WORLD.send(None, dest=reader)
    end()


@case
def unshared_for_its_maker() -> None:
    read_in_turn(0)


@case
def unshared_for_another() -> None:
    read_in_turn(1)


@case
def unshared_in_mpi() -> None:
    file, data = open_together(), bytearray(3)
    with in_turn():
        file.Write_at(0, b"new") if WORLD.rank == 0 else file.Read_at(0, data)
    if WORLD.rank == 1:
        got(data)
    file.Close()
    end()


@case
def stale_in_mpi() -> None:
    file = open_together()
    file.Write_at(0, b"old")
    WORLD.Barrier()
    with in_turn():
        file.Write_at(0, b"new") if WORLD.rank == 0 else file.Read_at(0, bytearray(3))
    file.Close()
    end()


def read_past_own_bytes(order: Callable[[], object], at: int = 2, size: int = 2) -> None:
    """Rank 0 reads its own two bytes, and what rank 1 has written before `order`."""
    file, data = open_together(), bytearray(at + size)
    for text in (b"xx", b"c" * size):
        WORLD.Barrier()
        file.Write_at(0, b"ab") if WORLD.rank == 0 else file.Write_at(at, text)
        order()
    if WORLD.rank == 0:
        file.Read_at(0, data)
        got(bytes(data))
    file.Close()
    end()


def by_a_gather() -> None:
    WORLD.allgather(None)


def by_a_send() -> None:
    WORLD.recv(source=1) if WORLD.rank == 0 else WORLD.send(None, dest=0)


def by_a_receive() -> None:
    WORLD.Ssend(b"x", dest=1) if WORLD.rank == 0 else WORLD.Recv(bytearray(1), source=0)


def by_a_split() -> None:
    WORLD.Split().Free()


for order in by_a_gather, by_a_send, by_a_receive, by_a_split:
    CASES[f"small_read_{order.__name__}"] = partial(read_past_own_bytes, order)
    CASES[f"large_read_{order.__name__}"] = partial(read_past_own_bytes, order, size=LARGE)
CASES["read_of_two_writes"] = partial(read_past_own_bytes, by_a_send, at=1)
