"""Checkpoints that have no end, or go on after it. They are refused."""

import os
from collections.abc import Callable
from pathlib import Path

from mpi4py import MPI

from call_cases.kit import WORLD, case, create, end, got, open_together, save


@case
def opened_after_the_end() -> None:
    if WORLD.rank == 0:
        for name in ("chk.1a", "chk.1b", "done", "chk.2a"):
            Path(name).write_text("part")
    WORLD.Barrier()


@case
def opened_late_by_another() -> None:
    file = create("chk.a")
    end()
    os.close(file)
    if WORLD.rank == 1:
        Path("chk.b").write_text("part")
    WORLD.Barrier()


@case
def next_begun_by_another() -> None:
    """Rank 1 writes, rank 0 gives the sign, and the only barrier is in the middle of a checkpoint."""
    for step in "12":
        if WORLD.rank == 1:
            Path("chk.a").write_text(step)
        WORLD.Barrier()
        if WORLD.rank == 1:
            Path("chk.b").write_text(step)
        WORLD.gather(None)
        if WORLD.rank == 0:
            Path("done").write_text(step)
        WORLD.bcast(None)


@case
def never_closed() -> None:
    create("chk.log")
    save("chk.1")
    if WORLD.rank == 1:
        Path("chk.2").write_text("part")
    WORLD.Barrier()


@case
def never_ended() -> None:
    Path(f"chk.{WORLD.rank}").write_text("part")


@case
def left_open() -> None:
    create()
    end()


@case
def nothing_matches() -> None:
    save("other")


@case
def file_for_each_rank() -> None:
    MPI.File.Open(MPI.COMM_SELF, f"chk.{WORLD.rank}", MPI.MODE_CREATE | MPI.MODE_WRONLY).Close()


@case
def second_file() -> None:
    file = open_together("chk.a")
    if WORLD.rank == 1:
        Path("chk.b").write_text("b")
    file.Close()


@case
def file_grows() -> None:
    save("chk.0")
    save("chk.1", "half")
    if WORLD.rank == 1:
        with open("chk.1", "a") as file:
            file.write("the rest")
    end()


def change_committed(work: Callable[[int], object]) -> None:
    save("chk.0")
    save("chk.1", "half")
    if WORLD.rank == 1:
        work(file := create("chk.1"))
        os.close(file)
        got("no refusal")
    end()


def change_together(at: int, data: bytes) -> None:
    save("chk.0")
    save("chk.1", "half")
    file = open_together("chk.1")
    file.Write_at_all(at, data)
    file.Close()
    end()


@case
def start_changes() -> None:
    change_together(0, b"H")


@case
def end_changes() -> None:
    change_together(1, b"the rest")


@case
def header_changes() -> None:
    change_committed(lambda file: os.write(file, b"H"))


@case
def old_bytes_are_read() -> None:
    change_committed(lambda file: got(os.pread(file, 4, os.write(file, b"H"))))


@case
def folder_grows() -> None:
    save("chk.0/a")
    save("chk.1/a")
    save("chk.1/b")
