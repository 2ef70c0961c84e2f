"""Checkpoints that end, follow each other and restart as they should."""

import ctypes
import os
import subprocess
import sys
from pathlib import Path

from call_cases.kit import (LARGE, LIBC, WORLD, case, create, end, first_alone, got, in_turn, open_together,
                            save)


@case
def one_name_again() -> None:
    for text in ("the first and longest", "second", "the third"):
        with in_turn():
            with open("chk", "w" if WORLD.rank == 0 else "a") as file:
                file.write(text)
        end()
        assert Path("chk").read_text() == 2 * text
        WORLD.Barrier()


@case
def numbers_are_used_again() -> None:
    """A child deletes each checkpoint, so the next may get its inode."""
    for number in range(4):
        if WORLD.rank == 0:
            subprocess.run("rm -rf chk", shell=True, check=True)
        save("chk/file", str(number) * (9 - number))
        assert Path("chk/file").read_text() == str(number) * (9 - number)
        WORLD.Barrier()


@case
def other_ends() -> None:
    """The end is closed by stdio, and then gets its name by a rename. Each counts only once it is whole."""
    stream = ctypes.c_void_p(LIBC.fopen(b"done", b"w") if WORLD.rank == 0 else None)
    for text in ("half", "whole"):
        if WORLD.rank == 0:
            Path("chk").write_text(text)
        WORLD.Barrier()
    if WORLD.rank == 0:
        LIBC.fclose(stream)
    WORLD.Barrier()
    if WORLD.rank == 0:
        Path("chk").write_text("again")
        Path("nearly").write_text("")
        os.rename("nearly", "done")


@case
def written_over() -> None:
    """Neither MPI_File_open nor Fortran's default open truncates."""
    for number, size in enumerate((10 * LARGE, 10 * LARGE, 11 * LARGE), 1):
        file = open_together()
        file.Write_at_all(WORLD.rank * size, bytes([2 * number + WORLD.rank]) * size)
        file.Close()
        own = create(f"chk.{WORLD.rank}")
        os.write(own, b"record %d" % number)
        os.ftruncate(own, 8)
        os.write(own, os.pread(own, 99, 0) * (9 - number))
        os.close(own)
        end()


@case
def end_is_only_read() -> None:
    """Fortran opens for both what it only reads."""
    if WORLD.rank == 0:
        Path("chk.a").write_text("first")
        Path("done").write_text("1")
    for name in ("chk.a", "chk.b"):
        WORLD.Barrier()
        if WORLD.rank == 0:
            Path(name).write_text("again")
            os.close(create("done"))
    WORLD.Barrier()
    if WORLD.rank == 0:
        os.write(marker := create("done"), b"1 2")
        os.close(marker)


@case
def with_side_files() -> None:
    if WORLD.rank == 0:
        with open("notes.out", "a") as notes:
            notes.write(Path("chk").read_text() if os.path.exists("chk") else "start ")
    save()


@case
def rotation() -> None:
    """For --end rename. Moving the old checkpoint aside ends nothing."""
    for text in ("first", "second"):
        if WORLD.rank == 0:
            Path("chk.new").write_text(text)
            if os.path.exists("chk"):
                os.rename("chk", "chk.old")
        WORLD.Barrier()
        if WORLD.rank == 0:
            os.rename("chk.new", "chk")
        WORLD.Barrier()


@case
def one_checkpoint() -> None:
    save()


@case
def arguments() -> None:
    if WORLD.rank == 0:
        got(sys.argv[2:])
    save()


@first_alone
def too_large() -> None:
    Path("chk").write_bytes(os.urandom(100 * LARGE))
