"""A run has one history, and ranks that fall out of step find each other again."""

import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import cairn

from .support import restart_all

RANKS = [cairn.Participant(rank, 2, "job") for rank in (0, 1)]


def program(run: cairn.Run, lines: str) -> str:
    """Runs them in a new process, and gives what that failed with."""
    script = f"import cairn\nrun = cairn.connect().run({run.name!r})\n{lines}"
    return subprocess.run([sys.executable, "-c", script], stderr=subprocess.PIPE, text=True).stderr


def steps(run: cairn.Run) -> list[int | None]:
    return [info.step for info in run.versions() if info.state != "aborted"]


def test_a_program_that_starts_afresh_is_stopped(run: cairn.Run) -> None:
    assert not program(run, "run.begin_next(step=1000).commit()")
    for step in (10, 1000, 2000):
        assert "second history" in program(run, f"run.begin_next(step={step}).commit()")
    assert "second history" in program(run, "run.restart(); run.begin_next(step=10).commit()")
    assert steps(run) == [1000]


@pytest.mark.parametrize("lines", ["run.restart(); run.begin_next(step=1000)",
                                   "run.open(); run.begin_next(step=1010)",
                                   "run.begin_next(step=1010, history='trust')",
                                   "run.begin_next(step=1000, from_=1)",
                                   "run.begin_next(step=10, history='afresh')"])
def test_a_program_that_continues_or_asks_goes_on(run: cairn.Run, lines: str) -> None:
    assert not program(run, "run.begin_next(step=1000).commit()")
    assert not program(run, f"{lines}.commit_async()\nrun.begin_next(step=1020).commit()")
    assert len(steps(run)) == 3


def test_a_program_may_connect_for_each_checkpoint(run: cairn.Run) -> None:
    for step in (10, 20, 20):
        with cairn.connect() as store:
            store.run(run.name).begin_next(step=step).commit()
    assert steps(run) == [10, 20, 20]


def test_a_step_is_judged_against_the_jobs_open_version(run: cairn.Run) -> None:
    pending = run.begin_next(step=30)
    pytest.raises(cairn.Refused, run.begin_next, step=20).match("second history")
    pytest.raises(cairn.Invalid, run.begin_next, step=20, history="new").match("history must be")
    pending.commit()


def test_one_rank_restarts_for_all(run: cairn.Run) -> None:
    assert not program(run, "run.begin_next(step=10).commit()")
    assert run.restart(cairn.Participant(0, 1, "job"))
    with cairn.connect() as store:
        other = store.run(run.name).begin_next(RANKS[1], step=20).commit_async()
        run.begin_next(RANKS[0], step=20).commit()
        other.wait()


def test_ranks_that_differ_on_the_step_abort_a_named_id(run: cairn.Run) -> None:
    first = run.begin(1, RANKS[0], step=200)
    pytest.raises(cairn.Aborted, run.begin, 1, RANKS[1], step=300).match("ranks 0 and 1 .* 200 and 300")
    pytest.raises(cairn.Aborted, first.commit)
    run.begin(2, RANKS[1]).commit_async()
    run.begin(2, RANKS[0], step=200).commit()


def test_a_mistyped_name_is_no_fresh_start(store: cairn.Store, run: cairn.Run) -> None:
    run.begin(1).commit()
    pytest.raises(cairn.Refused, store.run(run.name + "\n").restart).match(run.name)


@pytest.mark.parametrize("first", [0, 1, None])
def test_a_skipped_step_costs_only_that_step(run: cairn.Run, first: int | None) -> None:
    """`first` is the rank that begins first when they part. With None, they begin each version at once."""
    together, parted = threading.Barrier(2), threading.Event()

    def work(rank: int) -> None:
        for turn, step in enumerate((10, 20, 30, 40) if rank == 0 else (10, 30, 40)):
            if turn < 2:
                together.wait()
            if turn == 1 and first == 1 - rank:
                parted.wait()
            try:
                transaction = run.begin_next(RANKS[rank], step=step, deadline=30)
                if turn == 1:
                    parted.set()
                transaction.commit()
            except cairn.Aborted as error:
                assert step == 20 and "rank 1 skipped" in str(error)

    with ThreadPoolExecutor(2) as pool:
        list(pool.map(work, (0, 1)))
    assert steps(run) == [10, 30, 40]


def test_a_lone_rank_saves_under_the_token_that_holds_the_run(run: cairn.Run) -> None:
    restart_all(run, RANKS)
    run.begin_next(cairn.Participant(0, 1), step=10).commit()
    assert run.outcome(1).job == "job"


def test_ranks_that_connect_anew_try_a_step_again(run: cairn.Run) -> None:
    with cairn.connect() as store:
        tried = [store.run(run.name).begin_next(me, step=10) for me in RANKS]
        tried[1].abort()
    with cairn.connect() as store:
        for commit in [store.run(run.name).begin_next(me, step=10).commit_async() for me in RANKS]:
            commit.wait()
    assert steps(run) == [10]
