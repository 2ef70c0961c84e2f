"""Ranks that share a file, which is the same as without the library."""

import os
import random
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from mpi4py import MPI

from call_cases.kit import LARGE, WORLD, case, create, end, in_turn, open_together


@case
def random_turns() -> None:
    """Ranks write over each other and truncate, with a barrier between their turns."""
    choice = random.Random(1)
    file = create()
    for _ in range(200):
        WORLD.Barrier()
        turn, at = choice.randrange(2), choice.randrange(40 * LARGE)
        data = choice.randbytes(choice.randrange(99999))
        cuts = choice.randrange(20) == 0
        if WORLD.rank == turn:
            os.ftruncate(file, at) if cuts else os.pwrite(file, data, at)
    os.close(file)
    end()


@case
def same_bytes() -> None:
    file = create()
    os.pwrite(file, b"header", 0)
    os.pwrite(file, b"x" * LARGE, 100)
    os.close(file)
    end()


@case
def shared_reads() -> None:
    file, data = open_together(), bytearray(6)
    file.Write_at(WORLD.rank * 4, b"ab" if WORLD.rank == 0 else b"cd")
    WORLD.Barrier()
    file.Read_at_all(2, data)
    assert data[:4] == b"\0\0cd"
    WORLD.Barrier()
    file.Write_at(10 + WORLD.rank, bytes([WORLD.rank + 1]))
    WORLD.Barrier()
    file.Read_at(10, data)
    assert data[:2] == b"\1\2"
    file.Close()
    WORLD.Barrier()
    if WORLD.rank == 0:
        with open("chk", "r+b") as alone:
            alone.write(alone.read()[::-1])
    end()


@case
def read_after_a_collective_write() -> None:
    file, data = open_together(), bytearray(4)
    file.Write_at(2 * WORLD.rank, b"ab")
    file.Write_at_all(9 + WORLD.rank, b"x")
    file.Read_at(0, data)
    assert data == b"abab"
    file.Close()
    end()


@case
def slower_rank_reads_ahead() -> None:
    """As in HDF5, both write the same, and a read of metadata goes on into that."""
    file, data = open_together(), bytearray(12)
    file.Write_at(0, b"meta")
    with in_turn():
        file.Read_at(0, data)
        file.Write_at(8, b"same" * 999)
    assert WORLD.rank == 0 or data == b"meta\0\0\0\0same"
    file.Close()
    end()


@case
def nothing_is_posted() -> None:
    """A file that is only written, or whose writes are collective, leaves no ranges in the folder."""
    file = open_together(mode=MPI.MODE_WRONLY)
    file.Write_at(WORLD.rank, b"x")
    WORLD.allgather(None)
    file.Close()
    file = open_together("chk.both")
    for at in (0, 2):
        file.Write_at_all(at + WORLD.rank, b"x")
    WORLD.Barrier()
    assert not subprocess.check_output(["find", "-name", "*-posts-*"])
    file.Close()
    end()


@case
def by_threads() -> None:
    file = create()
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda i: os.pwrite(file, bytes([i]) * 99999, i * 99999), range(WORLD.rank, 64, 2)))
    os.close(file)
    end()


@case
def appends_in_turn() -> None:
    """The file stays open, and only a message says whose turn it is."""
    with open("chk", "ab", buffering=0) as file:
        with in_turn():
            file.write(b"the same")
        WORLD.bcast(None, root=1)
    end()


@case
def sizes_in_turn() -> None:
    """Each rank writes where it finds the file's end."""
    file = create()
    ways: list[Callable[[], int]] = [lambda: os.fstat(file).st_size, lambda: os.stat("chk").st_size,
                                     lambda: os.lseek(file, 0, os.SEEK_END)]
    for ask in ways:
        for turn in (0, 1) * 2:
            WORLD.Barrier()
            size = ask()
            WORLD.Barrier()
            if WORLD.rank == turn:
                os.pwrite(file, b"rank %d" % turn, size)
    os.close(file)
    end()


@case
def size_after_a_gather() -> None:
    file = open_together(mode=MPI.MODE_WRONLY)
    for part in range(3):
        WORLD.Allgather(b"x", bytearray(2))
        at = WORLD.bcast(file.Get_size())
        file.Write_at_all(at + WORLD.rank * 4, bytes([1 + 2 * part + WORLD.rank]) * 4)
    file.Close()
    end()


@case
def size_before_a_collective_write() -> None:
    """Rank 1 asks late, but a collective write waits for it."""
    file = open_together(mode=MPI.MODE_WRONLY)
    for _ in range(100_000 * WORLD.rank):
        file.Get_position()
    file.Write_at_all(file.Get_size() + WORLD.rank * 4, bytes([1 + WORLD.rank]) * 4)
    file.Close()
    end()


@case
def in_order() -> None:
    file = open_together(mode=MPI.MODE_WRONLY)
    file.Preallocate(100)
    for part in range(50):
        file.Write_ordered(bytes([part, WORLD.rank]) * (1 + 20_000 * WORLD.rank))
    file.Close()
    end()
