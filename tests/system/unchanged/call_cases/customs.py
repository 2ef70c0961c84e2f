"""What the libraries and languages of real programs do."""

import ctypes
import os
import resource
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from mpi4py import MPI

from call_cases.kit import LIBC, WORLD, case, create, end, first_alone, got, open_together, save
from call_cases.unmet import compute


@case
def empty_probe() -> None:
    save("chk.a")
    os.close(create(f"chk.b{WORLD.rank}"))
    end()
    os.remove(f"chk.b{WORLD.rank}")


def write_through_a_buffer(reads: bool) -> None:
    for text in b"first", b"again":
        with open(create(f"chk.{WORLD.rank}"), "r+b") as file:
            if reads:
                os.pread(file.fileno(), 1, 0)
            file.write(text)
            save("chk.head", text.decode())
        WORLD.Barrier()


@case
def reopened_and_buffered() -> None:
    write_through_a_buffer(False)


@case
def read_and_buffered() -> None:
    write_through_a_buffer(True)


@case
def written_over_by_all() -> None:
    for text in b"first", b"again":
        os.pwrite(file := create(), text, 5 * WORLD.rank)
        os.close(file)
        end()


@case
def reserved() -> None:
    file = create()
    if WORLD.rank == 0:
        os.posix_fallocate(file, 0, 8)
    WORLD.bcast(None)
    os.pwrite(file, b"cell", 4 * WORLD.rank)
    os.close(file)
    shared = open_together("chk.shared")
    shared.Write_at_all(0, b"head")
    shared.Preallocate(100)
    shared.Set_size(12)
    shared.Write_at_all(4 + 4 * WORLD.rank, b"cell")
    shared.Close()
    end()


@case
def seeks_in_a_shared_stream() -> None:
    os.pwrite(file := create(), b"head" * 9, 0)
    os.close(file)
    WORLD.Barrier()
    stream = ctypes.c_void_p(LIBC.fopen(b"chk", b"r+b"))
    assert LIBC.fseek(stream, ctypes.c_long(5 + 4 * WORLD.rank), os.SEEK_SET) == 0
    assert LIBC.fputs(b"cell", stream) >= 0 and LIBC.fclose(stream) == 0
    end()


@case
def keeps_errno() -> None:
    save()
    file = os.open("chk", os.O_RDONLY)
    ctypes.set_errno(0)
    assert ctypes.CDLL(None, use_errno=True).read(file, ctypes.create_string_buffer(99), 99) == 5
    assert ctypes.get_errno() == 0


@case
def appends_by_collective_writes() -> None:
    file = open_together(mode=MPI.MODE_WRONLY)
    for field in range(20):
        assert file.Get_size() == field * 100_001
        file.Write_at_all(field * 100_001 + WORLD.rank, bytes([field]) * 100_000 ** WORLD.rank)
    file.Close()
    end()


@first_alone
def many_files() -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (256, 256))
    for number in range(400):
        Path(f"chk.{number}").write_text("cell")


@first_alone
def deleted_file_is_let_go() -> None:
    """NFS would keep one that is held, and its folder could not be removed."""
    Path("chk.gone").write_text("a")
    os.remove("chk.gone")
    assert not any("chk.gone" in os.path.realpath(link) for link in Path("/proc/self/fd").iterdir())
    Path("chk").write_text("b")


@case
def barrier_in_unlike_threads() -> None:
    WORLD.Barrier() if WORLD.rank == 1 else ThreadPoolExecutor().submit(WORLD.Barrier).result()
    WORLD.bcast(None, root=1)
    save()


@case
def fails_under_a_temporary_name() -> None:
    for step in 1, 2, 3:
        file = open_together("chk.tmp")
        file.Write_at_all(0, b"half" if step == 3 else b"whole")
        file.Close()
        if WORLD.rank == 0 and step < 3:
            os.rename("chk.tmp", f"chk.{step}")
        WORLD.Barrier()


@case
def stays_open() -> None:
    file = create(f"chk.{WORLD.rank}")
    for _ in range(2):
        os.pwrite(file, b"cell", 0)
        end()
    got("no refusal")


@first_alone
def moved_by_a_child() -> None:
    Path("chk.tmp").write_text("whole")
    got(os.system("mv chk.tmp chk.1"))


@case
def folder_moved_by_a_child() -> None:
    """The first look for such things is due after a second, and no earlier meeting can have used it up."""
    if WORLD.rank == 0:
        os.mkdir("chk.tmp")
        Path("chk.tmp/0").write_text("whole")
        os.system("mv chk.tmp chk.1")
        time.sleep(1)
    WORLD.Barrier()
    got("no refusal")


@case
def deletes_its_marker_first() -> None:
    Path(f"chk.flow{WORLD.rank}").write_text("flow")
    if WORLD.rank == 0:
        os.close(create("done"))
        os.remove("done")
        marker = create("done")
        os.remove("done")
        os.close(marker)
    WORLD.Barrier()
    save("chk.dust")


@case
def reads_a_replaced_file() -> None:
    save("chk", "first")
    file = os.open("chk", os.O_RDONLY)
    WORLD.Barrier()
    if WORLD.rank == 0:
        os.remove("chk")
    save("chk", "again")
    assert os.read(file, 9) == b"first"


@case
def shrinks_later() -> None:
    save()
    for _ in range(3):
        time.sleep(0.7)
        WORLD.Barrier()
    os.write(file := create(), b"less")
    os.close(file)
    end()


@case
def hears_no_bulk() -> None:
    file = open_together()
    before = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    for block in range(3072 * WORLD.rank):
        file.Write_at(block << 15, bytes(1 << 15))
    file.Close()
    assert WORLD.rank == 1 or resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - before < 96 << 10


@case
def probes_long_before() -> None:
    Path(f"chk.probe{WORLD.rank}").write_text("a")
    os.remove(f"chk.probe{WORLD.rank}")
    WORLD.Barrier()
    compute("probed")
    time.sleep(2.1)
    save("chk.probe0")


@case
def holds_a_lock_file() -> None:
    lock = create("done") if WORLD.rank == 0 else -1
    WORLD.Barrier()
    if WORLD.rank == 1:
        Path("chk").write_text("whole")
    WORLD.Barrier()
    if WORLD.rank == 0:
        os.close(lock)
        os.remove("done")


@first_alone
def opens_its_output_first() -> None:
    with open("chk.next", "w") as file:
        file.write(Path("chk").read_text())


@case
def writers_rotate() -> None:
    for rank in 1, 0:
        if WORLD.rank == rank:
            for name in "chk", "done":
                Path(name).write_text(str(rank))
        WORLD.Barrier()


@first_alone
def asks_about_its_path() -> None:
    Path("chk").write_text("whole")
    assert os.pathconf("chk", "PC_LINK_MAX") == os.pathconf(".", "PC_LINK_MAX")
    LIBC.canonicalize_file_name.restype = LIBC.realpath.restype = ctypes.c_char_p
    assert LIBC.canonicalize_file_name(b"chk") == LIBC.realpath(b"chk", None) == os.getcwdb() + b"/chk"
