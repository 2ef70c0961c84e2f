"""Calls that cannot work on a checkpoint's file. They are refused."""

import ctypes
import mmap
import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from call_cases.kit import LIBC, case, create, first_alone, got, open_together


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
def renamed_out() -> None:
    Path("chk").write_text("a")
    os.rename("chk", "other")


@first_alone
def renamed_in() -> None:
    Path("other").write_text("a")
    os.rename("other", "chk")


@first_alone
def long_name() -> None:
    """Like a C++ stream, it does not look at the error."""
    Path("chk.a").write_text("a")
    LIBC.fopen(b"chk" + 240 * b"b", b"w")
