"""The store gives a job its IDs, and the fit line decides where it restarts."""

import pytest

import cairn

RANKS = [cairn.Participant(rank, 2, "job") for rank in (0, 1)]


def test_ranks_that_are_versions_apart_get_the_same_ids(run: cairn.Run) -> None:
    commits = []
    for me in RANKS:
        for version in (1, 2, 3):
            tx = run.begin_next(me)
            assert tx.id == version
            tx.put(str(me.rank), bytes([version]))
            commits.append(tx.commit_async())
    for commit in commits:
        commit.wait()
    assert [run.open(2).read(key) for key in "01"] == [b"\2", b"\2"]


def test_a_job_goes_on_after_an_abort_that_a_late_rank_missed(run: cairn.Run) -> None:
    run.begin_next(RANKS[0]).abort()
    ahead = run.begin_next(RANKS[0])
    with pytest.raises(cairn.Aborted):
        run.begin_next(RANKS[1])
    late = run.begin_next(RANKS[1])
    assert ahead.id == late.id == 2
    ahead.commit_async()
    late.commit()


def test_a_rank_whose_call_failed_does_not_mix_two_versions(run: cairn.Run) -> None:
    with pytest.raises(cairn.NotFound):
        run.begin_next(RANKS[1], base=99)
    first = run.begin_next(RANKS[0])
    with pytest.raises(cairn.Aborted, match="how many versions"):
        run.begin_next(RANKS[1])
    with pytest.raises(cairn.Aborted):
        first.commit()


def test_own_ids_and_the_stores_go_together(run: cairn.Run) -> None:
    run.begin(7).commit_async()
    with run.begin_next(step=70) as tx:
        assert tx.id == 8


def test_unfit_versions_are_never_taken_for_none(run: cairn.Run) -> None:
    with pytest.raises(cairn.NotFound, match="no such run"):
        run.open()
    run.begin_next().commit()
    run.mark(1, unfit=True)
    for call in (run.restart, run.newest_fit, lambda: run.begin_next(base=1)):
        with pytest.raises(cairn.Refused, match="unfit"):
            call()
    with pytest.warns(RuntimeWarning, match="unfit"):
        run.open()
