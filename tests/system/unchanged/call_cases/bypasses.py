"""Files that change behind the library's back. They are refused."""

import os
import subprocess
from pathlib import Path

from call_cases.kit import LIBC, WORLD, case, create, first_alone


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


@case
def all_by_a_child() -> None:
    """No sign is ever seen, and the job runs until it is stopped."""
    if WORLD.rank == 0:
        subprocess.run("echo a > chk; echo > done", shell=True, check=True)
    while True:
        WORLD.Barrier()
