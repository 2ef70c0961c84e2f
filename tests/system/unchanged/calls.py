"""Small programs for two ranks, which know nothing of Cairn: calls.py NAME. See test_exec_cases.py."""

import ctypes
import fcntl
import glob
import mmap
import os
import random
import shutil
import subprocess
import sys
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import mpi4py
import numpy as np

mpi4py.rc.initialize = False
mpi4py.rc.finalize = False
from mpi4py import MPI  # noqa: E402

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
    print("was given", repr(data), flush=True)


# These work, and give the same files as without the library.

@first_alone
def many_calls() -> None:
    os.makedirs("chk/empty")
    folder = os.open("chk", os.O_RDONLY)
    file = os.open("at", os.O_CREAT | os.O_RDWR, 0o640, dir_fd=folder)
    copy = os.dup(file)
    os.write(file, b"one ")
    os.close(file)
    os.writev(copy, [b"two ", b"three"])
    LIBC.dprintf(copy, b" %d", 4)
    os.pwritev(copy, [b"O"], 0)
    os.posix_fallocate(copy, 0, 40)
    fcntl.flock(copy, fcntl.LOCK_EX)
    assert os.pread(copy, 99, 0) == b"One two three 4".ljust(40, b"\0") and os.stat("chk/at").st_size == 40
    os.close(copy)

    template = ctypes.create_string_buffer(b"chk/temporaryXXXXXX")
    stream = ctypes.c_void_p(LIBC.fdopen(LIBC.mkstemp(template), b"w"))
    LIBC.fputs(b"by stdio, and more", stream)
    LIBC.fclose(stream)
    os.rename(template.value, "chk/stdio")
    os.truncate("chk/stdio", 8)
    Path("chk/none").touch()
    Path("chk/gone").write_bytes(bytes(LARGE))
    os.remove("chk/gone")
    Path("chk/replaced").write_text("old and long")
    Path("chk/new").write_text("new")
    os.replace("chk/new", "chk/replaced")
    with open(Path.cwd() / "chk/../chk/replaced", "a") as text:
        text.write(" and appended")
    np.save("chk/numpy", np.arange(99999))
    assert sorted(os.listdir("chk")) == ["at", "empty", "none", "numpy.npy", "replaced", "stdio"]
    assert glob.glob("chk/s*") == ["chk/stdio"] and not glob.glob(".*")
    assert subprocess.run(["printenv", "LD_PRELOAD"], capture_output=True).stdout.strip() == b""


@first_alone
def many_small_datasets() -> None:
    """They are more than can be kept, and what is smaller still must be read back."""
    file = create()
    for _ in range(4200):
        os.write(file, bytes(64 << 10))
    at = os.lseek(file, 0, os.SEEK_CUR)
    os.write(file, b"metadata")
    data = os.pread(file, 8, at)
    os.ftruncate(file, 0)
    os.pwrite(file, data, 0)
    os.close(file)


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


@first_alone
def through_a_link() -> None:
    os.symlink(".", "here")
    Path("here/chk").write_text("a")
    os.remove("here")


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


@first_alone
def back_from_a_link() -> None:
    os.makedirs("other/inner")
    os.symlink("other/inner", "link")
    Path("chk").write_text("the checkpoint")
    Path("link/../chk").write_text("another file")
    shutil.rmtree("other")
    os.remove("link")


@first_alone
def scanned() -> None:
    Path("chk.b").touch()
    Path("chk.a").touch()
    entries = ctypes.POINTER(ctypes.c_void_p)()
    count = LIBC.scandir(b".", ctypes.byref(entries), None, LIBC.alphasort)
    name_offset = 19
    Path("chk").write_bytes(b" ".join(ctypes.string_at(entries[i] + name_offset) for i in range(count)))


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


# These are refused.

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


@case
def atomic_mode() -> None:
    open_together().Set_atomicity(True)


@first_alone
def mapped() -> None:
    file = create()
    os.ftruncate(file, 4096)
    got(mmap.mmap(file, 4096)[:3])


@first_alone
def sent() -> None:
    shutil.copyfile(__file__, "chk")


@first_alone
def copied_by_the_kernel() -> None:
    os.copy_file_range(os.open(__file__, os.O_RDONLY), create(), 9)


@first_alone
def spliced() -> None:
    LIBC.splice(os.pipe()[0], None, create(), None, 9, 0)


@first_alone
def locked() -> None:
    os.lockf(create(), os.F_LOCK, 0)


@first_alone
def in_a_list() -> None:
    request = (ctypes.c_int * 64)(create())
    LIBC.lio_listio(0, ctypes.byref(ctypes.pointer(request)), 1, None)


@first_alone
def hard_linked() -> None:
    Path("chk").write_text("a")
    os.link("chk", "other")


@first_alone
def as_a_spawned_output() -> None:
    os.posix_spawn("/bin/echo", ["echo"], os.environ, file_actions=[(os.POSIX_SPAWN_DUP2, create(), 1)])


@case
def closed_by_another_thread() -> None:
    with ThreadPoolExecutor() as pool:
        pool.submit(open_together().Close)


@first_alone
def as_output() -> None:
    os.dup2(create(), 1)


@first_alone
def reopened() -> None:
    LIBC.freopen(b"chk", b"w", ctypes.c_void_p(LIBC.fopen(b"/dev/null", b"w")))


@first_alone
def wide_characters() -> None:
    stream = ctypes.c_void_p(LIBC.fopen(b"chk", b"w"))
    LIBC.fwprintf(stream, "lost")
    LIBC.fclose(stream)


@first_alone
def by_its_descriptor() -> None:
    got(Path(f"/proc/self/fd/{create()}").read_bytes())


@first_alone
def linked() -> None:
    Path("chk.a").write_text("a")
    os.symlink("chk.a", "chk.b")


@first_alone
def by_a_child() -> None:
    Path("chk.a").write_text("a")
    subprocess.run("echo b > chk.b", shell=True, check=True)


@first_alone
def by_a_raw_call() -> None:
    Path("chk.a").write_text("a")
    LIBC.__open(b"chk.b", os.O_CREAT | os.O_WRONLY, 0o644)


@first_alone
def by_a_fork() -> None:
    file = create()
    if os.fork() == 0:
        LIBC.write(file, b"lost", 4)
        os._exit(0)
    os.wait()
    os.close(file)


@first_alone
def as_a_childs_output() -> None:
    with open("chk", "w") as file:
        try:
            subprocess.run(["echo", "lost"], stdout=file)
        except OSError:
            pass


@first_alone
def copied_by_a_child() -> None:
    os.mkdir("chk")
    Path("chk/a").write_text("a")
    subprocess.run(["cp", "-r", "chk", "chk.copy"], check=True)


@first_alone
def deleted_by_a_child() -> None:
    os.mkdir("chk")
    Path("chk/a").write_text("a")
    subprocess.run(["rm", "-r", "chk"], check=True)


@first_alone
def renamed_out() -> None:
    Path("chk").write_text("a")
    os.rename("chk", "other")


@first_alone
def renamed_in() -> None:
    Path("other").write_text("a")
    os.rename("other", "chk")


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
def appends_at_once() -> None:
    with open("chk", "ab", buffering=0) as file:
        file.write(b"the same")
        Path(f"wrote{WORLD.rank}").touch()
        while not os.path.exists(f"wrote{1 - WORLD.rank}"):
            os.sched_yield()
    end()


@first_alone
def long_name() -> None:
    """Like a C++ stream, it does not look at the error."""
    Path("chk.a").write_text("a")
    LIBC.fopen(b"chk" + 240 * b"b", b"w")


@case
def all_by_a_child() -> None:
    """No sign is ever seen, and the job runs until it is stopped."""
    if WORLD.rank == 0:
        subprocess.run("echo a > chk; echo > done", shell=True, check=True)
    while True:
        WORLD.Barrier()


@case
def never_closed() -> None:
    create("chk.log")
    save("chk.1")
    if WORLD.rank == 1:
        Path("chk.2").write_text("part")
    WORLD.Barrier()


@first_alone
def too_large() -> None:
    Path("chk").write_bytes(os.urandom(100 * LARGE))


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


def main(name: str) -> None:
    if name == "before_mpi":
        Path("chk").write_text("early")
    if name != "without_mpi":
        MPI.Init_thread()
        CASES.get(name, save)()
        MPI.Finalize()
    if name == "after_mpi":
        Path("chk.late").write_text("late")


if __name__ == "__main__":
    main(sys.argv[1])
