"""Programs that misled release 0.6.0. With the word `mended`, each has the barrier that its stop asks for."""

import os
import shutil
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from mpi4py import MPI

from call_cases.kit import WORLD, case, create, got, in_turn, open_together
from call_cases.unmet import compute as compute_until

MENDED = "mended" in sys.argv


def put(name: str, number: object = 1) -> None:
    Path(name).write_text(str(number))


def get(name: str) -> int:
    return int(Path(name).read_text()) if os.path.exists(name) else 0


def put_by_rename(name: str, number: object = 1) -> None:
    put(f"{name}.tmp", number)
    os.rename(f"{name}.tmp", name)


def talk() -> None:
    """It orders the ranks, but is no meeting."""
    WORLD.bcast(WORLD.gather(None))


def barrier_if_mended() -> None:
    WORLD.Barrier() if MENDED else talk()


def compute() -> None:
    for _ in range(5):
        time.sleep(0.25)
        WORLD.Barrier()


def die() -> None:
    talk()
    os.kill(os.getpid(), signal.SIGKILL)


@case
def is_interrupted() -> None:
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        for step in 1, 2, 3:
            with open(f"chk{step}.{WORLD.rank}", "w") as file:
                file.write("cells ")
                if step == 3:
                    signal.raise_signal(getattr(signal, sys.argv[2]))
                file.write("dust")
            WORLD.Barrier()
    except BaseException:
        MPI.Finalize()  # As mpi4py does at the exit.
        raise


@case
def idle_rank_is_late() -> None:
    for step in 1, 2:
        if WORLD.rank == 0:
            put(f"chk.{step}.0")
            put("done")
        if step == 1:
            WORLD.Barrier()
    time.sleep(7)  # Release 0.6.0 took 5 s of silence for a proof.
    die()


@case
def indexes_after_its_head() -> None:
    for step in 1, 2, 3:
        for part in "field", "head", "index":
            if WORLD.rank == 0:
                put(f"chk.{part}", step)
            if part != "head":
                WORLD.Barrier()


@case
def deletes_its_newest() -> None:
    """As bad, or to make room."""
    for step, name in enumerate(sys.argv[2:], 1):
        put(f"chk{name}.{WORLD.rank}", step)
        for _ in range(3):
            WORLD.Barrier()
    os.remove(f"chk{name}.{WORLD.rank}")
    WORLD.Barrier()
    die()


@case
def checks_before_it_meets() -> None:
    for step, name in enumerate("AB", 1):
        put(f"chk{name}.{WORLD.rank}", step)
        talk()
        if name == "B":
            os.remove(f"chkB.{WORLD.rank}")
        for _ in range(3):
            WORLD.Barrier()


@case
def holds_a_lock_and_scratch() -> None:
    if WORLD.rank == 0:
        Path("chk.lock").touch()
        put("chk.work")
    WORLD.Barrier()
    put(f"chk.{WORLD.rank}.dat")
    WORLD.Barrier()
    if WORLD.rank == 0:
        os.remove("chk.work")
        os.remove("chk.lock")
    WORLD.Barrier()


@case
def deletes_and_writes_anew() -> None:
    step = get(name := f"chk.{WORLD.rank}")
    got(step)
    WORLD.Barrier()
    for step in range(step + 1, int(sys.argv[2]) + 1):
        Path(name).unlink(missing_ok=True)
        WORLD.Barrier()
        if step == 4:
            os.write(create(name), b"half")
            die()
        put(name, step)
        barrier_if_mended()


@case
def finishes_late() -> None:
    """After so many barriers, by a rename or a marker."""
    put("chk.3.new", 3)
    for _ in range(int(sys.argv[3])):
        WORLD.Barrier()
    os.rename("chk.3.new", "chk.last") if sys.argv[2] == "rename" else Path("chk.3.last").touch()
    WORLD.Barrier()
    die()


@case
def writers_take_turns() -> None:
    for step in 1, 2, 3:
        if WORLD.rank == step % 2:
            put(f"chk{step}", step)
        barrier_if_mended()


@case
def coarsens() -> None:
    for step in 1, 2, 3:
        for block in range(2 if (WORLD.rank, step) == (1, 1) else 1):
            put(f"chk{step}.block.{WORLD.rank}.{block}", step)
        talk()
        if WORLD.rank == 0:
            put(f"chk{step}.header", step)
        barrier_if_mended()


@case
def only_signs_in_rank_0() -> None:
    for step in 1, 2, 3:
        if WORLD.rank == 1:
            put(f"chk.{step}", step)
        talk()
        if WORLD.rank == 0:
            put("done")
            got(step)
        barrier_if_mended()


@case
def takes_numbered_folders_in_turn() -> None:
    step = max(get(f"chk.{number}/data") for number in (0, 1))
    got(step)
    WORLD.Barrier()
    for step in range(step + 1, int(sys.argv[2]) + 1):
        if WORLD.rank == 0:
            os.mkdir("chk.tmp")
            put("chk.tmp/data", step)
            os.rename("chk.tmp", f"chk.{step % 2}")
        WORLD.Barrier()
        if WORLD.rank == 0:
            shutil.rmtree(f"chk.{1 - step % 2}", ignore_errors=True)
        WORLD.Barrier()
    if step == 3:
        die()


@case
def links_after_a_barrier() -> None:
    got(first := get("latest"))
    for step in [1, 2, 3] * (first == 0):
        put(f"chk.{step}", step)
        WORLD.Barrier()
        Path("latest").unlink(missing_ok=True)
        os.symlink(f"chk.{step}", "latest")
        WORLD.Barrier()


@case
def reads_each_write_back() -> None:
    file = create()
    for number in range(3000):
        for at in 0, 8 * number + 8:
            os.pwrite(file, cell := number.to_bytes(4), at)
            assert os.pread(file, 4, at) == cell
    os.close(file)


@case
def reads_after_a_flag_file() -> None:
    file = open_together()
    if WORLD.rank == 0:
        file.Write_at(0, b"old")
    WORLD.Barrier()
    if WORLD.rank == 0:
        file.Write_at(0, b"new")
        put("flag")
    while not os.path.exists("flag"):
        time.sleep(0.01)
    if MENDED:
        WORLD.Barrier()
    if WORLD.rank == 1:
        file.Read_at(0, text := bytearray(3))
        got(bytes(text))
    file.Close()


@case
def reads_only_its_data() -> None:
    step = get("chk.h5") + 1
    put("chk.h5", step)
    put("chk.xmf", step)


@case
def threads_write_between_barriers() -> None:
    with ThreadPoolExecutor() as pool:
        for step in 1, 2:
            for rank in range(WORLD.size):
                if rank == WORLD.rank:
                    pool.submit(put_by_rename, f"chk.{step}.{rank}").result()
                WORLD.Barrier()


@case
def a_threads_rank_falls_idle() -> None:
    with ThreadPoolExecutor() as pool:
        for step in range(1, 6):
            if WORLD.rank == 0 or step < 3:
                pool.submit(put_by_rename, f"chk.{step}.{WORLD.rank}").result()
            WORLD.Barrier()


@case
def deletes_its_cells() -> None:
    if WORLD.rank == 0:
        for name in "chk.cells", "chk.head", "done":
            put(name)
        os.remove("chk.cells")
    WORLD.Barrier()
    die()


@case
def renames_each_field() -> None:
    for name in sys.argv[2:]:
        put("chk.tmp")
        os.rename("chk.tmp", name)
        WORLD.Barrier()


@case
def writes_on_two_file_systems() -> None:
    for text in "12":
        for name in "a/chk", "b/chk":
            if WORLD.rank == 0:
                put(name, name + text)
        put("done")


@case
def names_by_time() -> None:
    for name in "1", "1.5":
        put(f"chk{name}.{WORLD.rank}")
        WORLD.Barrier()
        if WORLD.rank == 0:
            put("done")
        barrier_if_mended()


@case
def keeps_totals() -> None:
    for step in range(1, 5):
        if WORLD.rank == 0:
            put_by_rename("totals", step)
            if step == 1:
                put("chk", step)
        talk()


@case
def rewrites_one_file() -> None:
    """Or with a number, a new one each time."""
    for step in 1, 2, 3:
        if WORLD.rank == 0:
            if "deletes" in sys.argv:
                Path(sys.argv[2].format(step - 1)).unlink(missing_ok=True)
            put(sys.argv[2].format(step), step)
            got(step)
        compute()
    die()


@case
def only_touches_its_marker() -> None:
    for step in 1, 2:
        put(f"chk.{step}")
        os.close(create("done"))


@case
def writes_slowly() -> None:
    """One checkpoint, with that form of name for each rank's two files, and a long way between them."""
    form, way = sys.argv[2:]
    os.makedirs("chk.1", exist_ok=True)
    for level in 0, 1:
        if way == "waits" and WORLD.rank == level:
            time.sleep(2.1)
        with in_turn():
            put(form.format(level, WORLD.rank))
        compute() if way == "computes" else WORLD.Barrier()
    put("done")


@case
def writes_files_at_once() -> None:
    for name in sys.argv[2:]:
        put(name)


@case
def goes_on_after_a_prune() -> None:
    Path("chk").read_text()
    put("chk.3")
    talk()
    compute_until("pruned")
    with open("chk.3", "a") as file:
        file.write("the rest")


@case
def renames_all_at_the_end() -> None:
    for part in "ab":
        put(f"chk.0.{part}")
    for part in "ab":
        os.rename(f"chk.0.{part}", f"chk.1.{part}")


@case
def writes_its_totals_last() -> None:
    got((get("chk"), get("totals")))
    for step in 1, 2:
        put("chk", step)
        put_by_rename("totals", step) if "renames" in sys.argv else put("totals", step)
        WORLD.Barrier()


@case
def waits_and_deletes_the_old_one() -> None:
    step = get("chk.1.0") + 1
    put(f"chk.{step}.{WORLD.rank}")
    compute()
    if step == 2 and WORLD.rank == 0:
        os.remove("chk.1.0")
    WORLD.Barrier()
    if WORLD.rank == 0:
        put("done")
