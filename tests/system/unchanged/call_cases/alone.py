"""One rank's calls, which give the same files as without the library."""

import ctypes
import fcntl
import glob
import os
import shutil
import subprocess
from pathlib import Path

import numpy as np

from call_cases.kit import LARGE, LIBC, create, first_alone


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


@first_alone
def through_a_link() -> None:
    os.symlink(".", "here")
    Path("here/chk").write_text("a")
    os.remove("here")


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
