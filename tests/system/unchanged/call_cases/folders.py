"""Programs that meet real files, or count on what an earlier job left."""

import os
import signal
import sys
from pathlib import Path

from call_cases.kit import WORLD, case, create, end, first_alone, got, save


@first_alone
def changes_a_real_file() -> None:
    assert os.read(file := create(), 4) == b"real"
    os.truncate("chk", 1) if sys.argv[2] == "truncate" else os.pwrite(file, b"new", 0)


@first_alone
def deletes_a_real_file_and_dies() -> None:
    got(Path("chk.1").read_text())
    create("chk.2")
    os.remove("chk.1")
    os.kill(os.getpid(), signal.SIGKILL)


@case
def keeps_two() -> None:
    steps = sorted(int(file.read_text()) for file in Path().glob("chk.*/0"))
    got(steps)
    for step in range(max(steps, default=0) + 1, max(steps, default=0) + 3):
        WORLD.Barrier()
        os.makedirs(f"chk.{step}", exist_ok=True)
        save(f"chk.{step}/0", str(step))
        if WORLD.rank == 0 and step > 2:
            os.remove(f"chk.{step - 2}/0")
            os.rmdir(f"chk.{step - 2}")


@case
def one_folder() -> None:
    got([file.read_text() for file in Path().glob("chk/*")])
    WORLD.Barrier()
    os.makedirs("chk", exist_ok=True)
    Path(f"chk/{WORLD.rank}").write_text("part")
    end()


@first_alone
def private_folders() -> None:
    if os.path.exists("out"):
        Path("out/chk/cells").read_text()
        got([oct(os.stat(name).st_mode & 0o777) for name in ("out", "out/chk", "out/chk/note")])
        return
    os.mkdir("out", 0o710)
    os.mkdir("out/chk", 0o700)
    for name in "cells", "note":
        Path("out/chk", name).write_text("secret")
    os.chmod("out/chk/note", 0o640)


@first_alone
def reads_only_a_guess() -> None:
    if os.path.exists("chk.guess"):
        Path("chk.guess").read_text()
    for name in "chk.guess", "chk":
        Path(name).write_text("step 1")


@first_alone
def copies_the_old_one() -> None:
    Path("chk.next").write_text("step 1")
    Path("chk.copy").write_text(Path("chk").read_text())


@case
def only_restarts() -> None:
    got({file.name: file.read_text() for file in sorted(Path().iterdir()) if file.is_file()})


@first_alone
def links_the_latest() -> None:
    link, cells = Path("latest"), sys.argv[2]
    step = int(Path(link, cells).read_text()) + 1 if Path(link, cells).exists() else 1
    (file := Path(f"chk.{step}", cells)).parent.mkdir(exist_ok=True)
    file.write_text(str(step))
    link.unlink(missing_ok=True)
    link.symlink_to(f"chk.{step}")
