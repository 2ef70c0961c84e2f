"""Ranks that restart, go back or try again stay together, and a call that fails fences nobody."""

from concurrent.futures import ThreadPoolExecutor

import pytest

import cairn

from .support import mpirun, restart_all, save, script

RANKS = [cairn.Participant(rank, 2, "job") for rank in (0, 1)]


def save_old_job(store: cairn.Store, name: str, *versions: int) -> None:
    with store.run(name) as old:
        for version in versions:
            save(old, version, state=b"old").close()


def hand_in(run: cairn.Run, me: cairn.Participant, state: bytes) -> cairn.Commit:
    tx = run.begin_next(me, step=10, deadline=60)
    tx.put(str(me.rank), state)
    return tx.commit_async()


def test_ranks_of_one_store_get_one_version_and_go_back_together(store: cairn.Store, run: cairn.Run) -> None:
    save_old_job(store, run.name, 1, 2)
    assert restart_all(run, RANKS) == [2, 2]
    run.mark(2, unfit=True)
    assert restart_all(cairn.connect().run(run.name), RANKS) == [1, 1]


def test_a_rank_that_restarts_without_the_others_is_refused(run: cairn.Run) -> None:
    hasty = cairn.connect(timeout=1).run(run.name)
    pytest.raises(cairn.Refused, hasty.restart, RANKS[1]).match("rank 0 of 2 did not come")


@pytest.mark.parametrize("ranks, root, first",
                         [(3, 0, ""), (1, 0, ""), (3, 2, "cairn.mpi.participant(world)")])
def test_one_rank_restarts_alone_and_all_save(run: cairn.Run, ranks: int, root: int, first: str) -> None:
    for _ in range(2):
        script(run, f"""
            from mpi4py import MPI
            world, step = MPI.COMM_WORLD, 0
            {first}
            if world.rank == {root} and (saved := run.restart(cairn.Participant(0, 1))):
                step = saved.info.step
            with run.begin_next(world, step=world.bcast(step, root={root}) + 100) as tx:
                tx.put(str(world.rank), b"part")
            """, mpirun(ranks))
    assert [version.step for version in run.versions()] == [100, 200]


def test_a_second_try_does_not_fill_in_the_first(run: cairn.Run) -> None:
    assert restart_all(run, RANKS) == [None, None]
    first = hand_in(run, RANKS[0], b"first")
    assert restart_all(run, RANKS) == [None, None]
    second = [hand_in(run, me, b"second") for me in reversed(RANKS)]
    pytest.raises(cairn.Aborted, first.wait)
    for commit in second:
        commit.wait()
    assert [run.open().read(key) for key in "01"] == [b"second"] * 2


def test_a_higher_attempt_brings_a_rank_that_never_began(run: cairn.Run) -> None:
    run.begin_next(RANKS[0], step=10).abort()
    again = [run.begin_next(cairn.Participant(rank, 2, "job", 1), step=10) for rank in (0, 1)]
    assert again[0].id == again[1].id


def test_threads_with_a_run_each_get_ids_of_their_own(store: cairn.Store, run: cairn.Run) -> None:
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda _: store.run(run.name).begin_next().commit(), range(20)))
    assert [info.state for info in run.versions()].count("aborted") == 0


def test_a_begin_that_fails_fences_nobody(run: cairn.Run) -> None:
    owner, stray = cairn.Participant(0, 1, "owner"), cairn.Participant(0, 1, "stray", take_over=True)
    run.begin_next(owner).commit()
    pytest.raises(cairn.Invalid, run.begin_next, stray, attributes={"input": "x" * 5000})
    pytest.raises(cairn.NotFound, run.begin_next, stray, base=7)
    pytest.raises(cairn.Invalid, run.restart, cairn.Participant(2, 2, "stray", take_over=True))
    run.begin_next(owner).commit()


def test_two_halves_of_a_launch_share_no_version(run: cairn.Run) -> None:
    script(run, """
        from mpi4py import MPI
        world = MPI.COMM_WORLD
        cairn.mpi.participant(world)
        me = cairn.mpi.participant(world.Split(world.rank // 2))
        if world.rank in (0, 3):
            try:
                run.begin_next(me, step=1).commit()
            except cairn.Aborted:
                pass
        world.Barrier()
        """, mpirun(4))
    (version,) = run.versions()
    assert "another MPI communicator" in version.reason
