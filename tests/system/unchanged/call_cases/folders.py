"""Programs that meet real files, or count on what an earlier job left."""

import errno
import itertools
import os
import shutil
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from call_cases.kit import WORLD, case, create, end, first_alone, got, open_together, save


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
    first = max(steps, default=0) + 1
    for step in range(first, first + int(sys.argv[2])):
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


@first_alone
def rotates_and_may_die() -> None:
    """The checkpoint is `chk`, or a file in it."""
    state, way = Path(sys.argv[2]), sys.argv[3]
    got([file.read_text() for file in (state, Path(str(state).replace("chk", "chk.old")), Path("clock"))])
    Path("clock").write_text("new")
    if state.parent.name:
        os.remove("chk.old/state")
    os.rename("chk", "chk.old")
    state.parent.mkdir(exist_ok=True)
    state.write_text("new")
    if way == "dies":
        os.kill(os.getpid(), signal.SIGKILL)


def write_and_rename(name: str) -> None:
    Path(f"{name}.tmp").write_text(name)
    os.rename(f"{name}.tmp", name)
    WORLD.Barrier()


@case
def writes_each_field() -> None:
    for field in "density", "energy":
        write_and_rename(f"chk.100.{field}")


@case
def writes_a_file_after_the_end() -> None:
    began = time.monotonic()
    write_and_rename("chk.fields")
    Path("chk.clock").write_text("1")
    was_prompt = time.monotonic() - began < 2  # If not, no stop need come.
    while was_prompt:
        time.sleep(0.01)
        WORLD.Barrier()


@case
def marks_after_a_barrier() -> None:
    for name in "chk.1", "chk.2":
        write_and_rename(name)
        Path(f"{name}.ok").touch()
        WORLD.Barrier()


@case
def has_a_note_in_each_folder() -> None:
    got(sorted(map(str, Path().glob("chk*"))))
    step = len([file.read_text() for file in Path().glob("chk.*/state")]) + 1
    os.makedirs(f"chk.{step}", exist_ok=True)
    Path(f"chk.{step}/info").write_text("note")
    save(f"chk.{step}/state")


@case
def alternates() -> None:
    for name in "chk_odd.h5", "chk_even.h5":
        write_and_rename(name)
        for _ in range(int(sys.argv[2])):
            WORLD.Barrier()


@case
def only_reads() -> None:
    got([Path(name).read_text() for name in sys.argv[2:]])


@case
def deletes_its_backup_last() -> None:
    step = int(Path("chk/in/state").read_text()) if os.path.exists("chk") else 0
    if step > 0:
        os.rename("chk", "chk.old")
    os.makedirs("chk/in")
    save("chk/in/state", str(step + 1))
    shutil.rmtree("chk.old", ignore_errors=True)


@case
def takes_two_folders_in_turn() -> None:
    step = max([int(file.read_text()) for file in Path().glob("chk.?/state")], default=0) + 1
    os.mkdir("chk.tmp")
    Path("chk.tmp/state").write_text(str(step))
    os.rename("chk.tmp", f"chk.{'ab'[step % 2]}")
    end()
    shutil.rmtree(f"chk.{'ba'[step % 2]}", ignore_errors=True)


@case
def seeks_a_free_name() -> None:
    """For the new checkpoint, or for the one before."""
    def rename(source: str) -> None:
        for number in itertools.count(1):
            try:
                return os.rename(source, f"chk.{number}")
            except OSError as error:
                assert error.errno == errno.ENOTEMPTY

    steps = {file.parent.name: int(file.read_text()) for file in sorted(Path().glob("chk*/state"))}
    got(steps)
    if sys.argv[2] == "old" and steps:
        rename("chk")
    os.mkdir("chk")
    Path("chk/state").write_text(str(len(steps) + 1))
    if sys.argv[2] == "new":
        rename("chk")
    end()


@case
def deletes_before_it_writes() -> None:
    """The second checkpoint gets no further than that."""
    for name, text in ("chk.head", "head"), ("chk.cells.0", "cells"), ("chk.cells.1", ""), ("chk.dust", ""):
        Path(name).write_text(text)
    end()
    for name in sys.argv[2:]:
        os.remove(name)
    WORLD.Barrier()


@case
def locks_its_first() -> None:
    Path("chk.1.busy").touch()
    save("chk.1")
    os.remove("chk.1.busy")


@case
def replaces_a_real_one_by_halves() -> None:
    os.remove("chk.0")
    writes_each_field()


@case
def renames_after_the_close() -> None:
    file = open_together("new.rst")
    file.Write_at_all(0, b"whole")
    file.Close()
    os.rename("new.rst", sys.argv[2])


@case
def renames_after_a_barrier() -> None:
    save("chk.1.new")
    WORLD.Barrier()
    os.rename("chk.1.new", "chk.1")
    WORLD.Barrier()
    os.kill(os.getpid(), signal.SIGKILL)


@case
def writes_one_rank_at_a_time() -> None:
    first = len([file.read_text() for file in Path().glob("chk.*.0")]) + 1
    WORLD.Barrier()
    for step in first, first + 1:
        for rank in range(WORLD.size):
            write_and_rename(f"chk.{step}.{rank}") if rank == WORLD.rank else WORLD.Barrier()


@case
def writes_in_threads() -> None:
    """The ranks meet between their files of the second checkpoint."""
    with ThreadPoolExecutor() as pool:
        for step, ranks in (1, [0, 1]), (2, [0]), (2, [1]):
            if WORLD.rank in ranks:
                pool.submit(Path(f"chk.{step}.{WORLD.rank}").write_text, "part").result()
            WORLD.Barrier()
