"""The store gives a job its IDs, and the fit line decides where it restarts."""

import pytest

import cairn

RANKS = [cairn.Participant(rank, 2, "job") for rank in (0, 1)]


def test_ranks_that_are_versions_apart_get_the_same_ids(run: cairn.Run) -> None:
    commits = []
    for me in RANKS:
        for version in (1, 2, 3):
            tx = run.begin_next(me, step=10 * version)
            assert tx.id == version
            tx.put(str(me.rank), bytes([version]))
            commits.append(tx.commit_async())
    for commit in commits:
        commit.wait()
    assert [run.open(2).read(key) for key in "01"] == [b"\2", b"\2"]


def test_a_job_goes_on_after_an_abort_that_a_late_rank_missed(run: cairn.Run) -> None:
    run.begin_next(RANKS[0], step=10).abort()
    ahead = run.begin_next(RANKS[0], step=20)
    with pytest.raises(cairn.Aborted):
        run.begin_next(RANKS[1], step=10)
    late = run.begin_next(RANKS[1], step=20)
    assert ahead.id == late.id == 2
    ahead.commit_async()
    late.commit()


def test_a_rank_that_skips_a_checkpoint_does_not_fill_it_in(run: cairn.Run) -> None:
    with pytest.raises(cairn.Invalid, match="step"):
        run.begin_next(RANKS[0])
    skipped = run.begin_next(RANKS[0], step=10)
    ahead = run.begin_next(RANKS[1], step=20)
    pytest.raises(cairn.Aborted, skipped.commit).match("rank 1 skipped step 10")
    late = run.begin_next(RANKS[0], step=20)
    assert (skipped.id, ahead.id, late.id) == (1, 2, 2)
    ahead.commit_async()
    late.commit()


def test_own_ids_and_the_stores_go_together(run: cairn.Run) -> None:
    run.begin(7).commit_async()
    with run.begin_next(step=70) as tx:
        assert tx.id == 8


def test_unfit_versions_are_never_taken_for_none(run: cairn.Run) -> None:
    with pytest.raises(cairn.NotFound, match="no such run"):
        run.open()
    run.begin_next().commit()
    run.mark(1, unfit=True)
    pytest.raises(cairn.Refused, run.restart).match("unfit")
    pytest.raises(cairn.Refused, run.newest_fit).match("unfit")
    pytest.raises(cairn.Refused, run.begin_next, base=1).match("unfit")
    pytest.raises(cairn.Refused, run.open).match("unfit")
    assert run.open(1).info.unfit
