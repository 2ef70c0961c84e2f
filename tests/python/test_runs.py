"""Transactions, and what a run and a store offer."""

import gc
import json
import os
import subprocess
import time
import weakref
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import cairn

from .support import PATIENCE_S, MiB, assert_same, mpirun, noise, save, script


def test_leaving_the_block_commits_or_aborts(run: cairn.Run) -> None:
    assert run.restart() is None and run.newest() is None
    pytest.raises(cairn.NotFound, run.open)
    with run.begin(1, step=-3, time=0.5, attributes={"code": "hydro"}) as tx:
        tx.put("key", b"one")
    assert tx.stats().bytes == 3
    with pytest.raises(ZeroDivisionError), run.begin(2) as tx:
        tx.put("key", b"two")
        raise ZeroDivisionError("no pressure")
    with run.begin(3) as tx:
        tx.abort("changed my mind")
    run.begin(4).put("key", b"dropped")

    first, *aborted = run.versions()
    assert (first.step, first.time, first.attributes, first.blocks) == (-3, 0.5, {"code": "hydro"}, 1)
    assert [info.state for info in aborted] == ["aborted"] * 3
    assert "ZeroDivisionError: no pressure" in aborted[0].reason and "my mind" in run.outcome(3).reason
    with run.begin(2, cairn.Participant(attempt=1)) as tx:
        tx.put("key", b"again")
    restarted = run.restart()
    assert restarted is not None and (restarted.id, restarted.read("key")) == (2, b"again")


def test_an_array_may_change_after_an_asynchronous_put(run: cairn.Run) -> None:
    values = noise(MiB)
    with run.begin(1, cairn.Participant(0, 2, "job")) as tx:
        tx.put("dense", values)
        tx.put("strided", values[::2])
        commit = tx.commit_async()
    values[:] = 0
    assert not commit.ready(0.05)
    run.begin(1, cairn.Participant(1, 2, "job")).commit()
    assert commit.wait().bytes == 12 * MiB and commit.ready()
    assert_same(run.open(1).get("dense"), noise(MiB))
    assert_same(run.open(1).get("strided"), noise(MiB)[::2])


def test_borrowed_memory_is_kept_until_the_commit_ends(run: cairn.Run) -> None:
    values, text = noise(MiB), bytearray(b"text")
    alive = weakref.ref(values)
    with run.begin(1) as tx:
        tx.put("values", values, copy=False)
        tx.put("text", text, copy=False)
        del values
        assert alive() is not None
        pytest.raises(BufferError, text.clear)
    assert alive() is None
    text.clear()
    assert_same(run.open(1).get("values"), noise(MiB))


def test_a_failed_commit_raises_or_warns(store: cairn.Store, run: cairn.Run) -> None:
    half = cairn.Participant(0, 2, "job")
    commit = run.begin(1, half, deadline=0.2).commit_async()
    pytest.raises(cairn.Aborted, commit.wait).match("rank")
    with pytest.warns(RuntimeWarning, match="version 2"):
        run.begin(2, half).commit_async()
        run.abort(2)
        store.close()
        gc.collect()


def test_ranks_that_disagree_abort(run: cairn.Run) -> None:
    with pytest.raises(cairn.Aborted, match="grid"):
        first = run.begin(1, cairn.Participant(0, 2, "job"), agreed={"grid": "64"}).commit_async()
        run.begin(1, cairn.Participant(1, 2, "job"), agreed={"grid": "32"}).commit()
    pytest.raises(cairn.Aborted, first.wait)


def test_advancing_counts_as_progress(run: cairn.Run) -> None:
    with run.begin(1, deadline=3) as tx:
        for _ in range(40):
            time.sleep(0.1)
            tx.advance()
    assert run.newest() == 1


def test_threads_share_a_transaction(run: cairn.Run) -> None:
    with run.begin(1) as tx, ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda number: tx.put(str(number), noise(20_000, seed=number)), range(200)))
    for key, values in run.open(1).get_many(map(str, range(200))).items():
        assert_same(values, noise(20_000, seed=int(key)))


def test_following_a_run(run: cairn.Run) -> None:
    assert run.wait_next(timeout=0) is None
    with ThreadPoolExecutor(1) as pool:
        follower = run.follow(timeout=PATIENCE_S)
        first = pool.submit(lambda: next(follower))
        save(run, 5, key=b"5")
        assert first.result().read("key") == b"5"
    save(run, 9, key=b"9")
    assert [version.id for version in run.follow(5, timeout=0.1)] == [9]


def test_bases(run: cairn.Run) -> None:
    save(run, kept=b"1", replaced=b"1", erased=b"1")
    with run.begin(2, base=1) as tx:
        tx.put("replaced", b"2")
        tx.erase("erased")
        with pytest.raises(cairn.NotFound, match="erazed"):
            tx.erase("erazed")
    version = run.open(2)
    assert version.info.base == 1
    assert {key: version.read(key) for key in version} == {"kept": b"1", "replaced": b"2"}


def test_marks_and_retention(run: cairn.Run) -> None:
    for version in range(1, 6):
        save(run, version)
    assert all(run.persist(version, PATIENCE_S) for version in range(1, 6))
    run.mark(1, pinned=True)
    run.mark(5, unfit=True)
    assert (run.newest(), run.newest_fit()) == (5, 4)
    report = run.prune(keep_last=1, keep_every=3, dry_run=True)
    assert report.pruned == [2] and sorted(dict(report.spared)) == [1] and run.open(2).id == 2
    assert run.prune(keep_last=1, keep_every=3).pruned == [2]
    pytest.raises(cairn.NotFound, run.open, 2)
    pytest.raises(cairn.Invalid, run.prune)
    for rule in (cairn.Retention(keep_last=9, keep_every=2), cairn.Retention(keep_within=900.5), None):
        run.set_retention(rule)
        assert run.retention() == rule
    for drain in (cairn.DrainRule(), cairn.DrainRule(every=7), None):
        run.set_drain_rule(drain)
        assert (run.drain_rule(), run.retention()) == (drain, None)
    assert run.persist(3, first=True)


def test_a_step_names_a_version(run: cairn.Run) -> None:
    for step in (10, 20):
        with run.begin_next(step=step) as transaction:
            transaction.put("key", b"data")
    assert run.at_step(20) == 2
    pytest.raises(cairn.NotFound, run.at_step, 2)
    pytest.raises(cairn.NotFound, run.open, 20).match("at_step")


def test_tiers(run: cairn.Run) -> None:
    version = save(run, key=noise(1000))
    assert run.persist(1)
    run.evict(1)
    assert not run.versions()[0].buffered
    run.stage(1)
    assert run.versions()[0].buffered
    assert_same(version.get("key"), noise(1000))
    report = run.verify(1)
    assert report.segments > 0 and report.unreadable_segments == 0

    with cairn.open_archive(Path(os.environ["CAIRN_CONFIG"]).with_name("cluster.toml")) as archive:
        assert_same(archive.run(run.name).open().get("key"), noise(1000))
        pytest.raises(cairn.Refused, archive.run(run.name).begin, 2)


def test_status_and_advice(store: cairn.Store, run: cairn.Run) -> None:
    run.begin(1, cairn.Participant(job="job")).commit()
    with run.begin(2, cairn.Participant(0, 3, "job")) as tx:
        status = store.status(run.name, timeline=5)
        tx.abort()
    waiting, = status.activity.open
    assert (waiting.version, waiting.waiting_for, waiting.ranks) == (2, "ranks", 3)
    assert (1, 2) in [(ranks.first, ranks.last) for ranks in waiting.awaited if not ranks.arrived]
    assert [(name, info.version) for name, info in status.activity.timeline] == [(run.name, 1), (run.name, 2)]
    assert abs(status.activity.runs[0].times.decided - time.time()) < PATIENCE_S
    everything = store.status().activity.prefixes[0]
    assert (everything.prefix, everything.archive_quota) == ("", None)
    assert 0 < status.activity.runs[0].usage.archive_bytes <= everything.usage.archive_bytes
    assert [node.node for node in status.nodes if node.reachable] == [0, 1, 2, 3]
    shown = json.loads(subprocess.check_output(["cairn", "status", "--json"]))
    assert (status.survives, status.changes) == (shown["survives"], shown["changes"])
    assert status.parity == shown["parity"] == 2
    assert all(getattr(status.nodes[0], name) == shown["nodes"][0][name]
               for name in ("host", "rack", "leaving", "lost_disks"))
    assert run.advise(1).fits and not run.advise(1 << 60).fits
    assert store.recover().lost == []


def test_closing(store: cairn.Store, run: cairn.Run) -> None:
    version = save(run, key=b"1")
    other = cairn.connect().run(run.name)
    pytest.raises(cairn.Refused, other.begin, 2)
    committing, unfinished = run.begin(2, allow_empty=True), run.begin(3)
    commit = committing.commit_async()
    store.close()
    assert commit.wait().bytes == 0
    assert [info.state == "aborted" for info in other.versions()] == [False, False, True]
    for call in (store.runs, run.newest, unfinished.commit, lambda: version.get("key")):
        pytest.raises(cairn.Invalid, call).match("closed")
    assert save(other, 4, key=b"4").id == 4


@pytest.mark.parametrize("arguments, error, message", [
    ({"version": -1}, cairn.Invalid, "version is -1"), ({"version": 2 ** 64}, ValueError, "must be from 0"),
    ({"version": 1.0}, TypeError, "version must be an integer"), ({"me": 3}, TypeError, "Participant"),
    ({"deadline": float("nan")}, cairn.Invalid, "deadline"),
    ({"when_full": "drop"}, cairn.Invalid, "when_full"),
    ({"attributes": {"step": 1}}, TypeError, "attribute's value"),
    ({"base": -1}, cairn.Invalid, "base"),
    ({"me": cairn.Participant(0, 2)}, cairn.Invalid, "job token")])
def test_bad_arguments(run: cairn.Run, arguments: Any, error: type[Exception], message: str) -> None:
    with pytest.raises(error, match=message):
        run.begin(**{"version": np.int64(1)} | arguments)


def test_mpi_ranks_write_and_a_new_launch_restarts(run: cairn.Run) -> None:
    script(run, """
        from mpi4py import MPI
        comm = MPI.COMM_WORLD
        assert run.restart(comm) is None
        with run.begin(1, comm) as tx:
            tx.put(str(comm.rank), [comm.rank] * 2)
        assert cairn.mpi.participant(comm.Split(comm.rank % 2)).job == run.open(1).info.job
        """, mpirun(3))
    script(run, """
        from mpi4py import MPI
        me = cairn.mpi.participant(MPI.COMM_WORLD)
        for bad in MPI.COMM_NULL, MPI.COMM_SELF.Create_intercomm(0, MPI.COMM_WORLD, 1 - me.rank):
            try:
                cairn.mpi.participant(bad)
                sys.exit("a communicator without one group was taken")
            except cairn.Invalid:
                pass
        MPI.Finalize()
        version = run.restart(me)
        assert me.ranks == 2 and me.job != version.info.job
        assert [version.get(key).tolist() for key in version] == [[0, 0], [1, 1], [2, 2]]
        """, mpirun(2))
    assert run.open().info.ranks == 3


def test_an_empty_version_does_not_displace_data(run: cairn.Run) -> None:
    with run.begin_next(step=1) as tx:
        tx.put("state", b"1")
    pytest.raises(cairn.Aborted, run.begin_next(step=2).commit).match("allow_empty")
    assert run.newest() == 1
    run.begin_next(step=2, allow_empty=True).commit()
    assert run.open().info.step == 2


def test_a_version_with_its_own_id_goes_back_on_request(run: cairn.Run) -> None:
    for version in 1, 2:
        with run.begin(version, step=100 * version) as tx:
            tx.put("x", b"x")
    run.open(1)
    pytest.raises(cairn.Refused, run.begin, 3, step=150, history="branch").match("only read version 1")
    with run.begin(3, step=150, history="branch", from_=1) as tx:
        tx.put("x", b"y")
    assert [info.abandoned for info in run.versions()] == [False, True, False]
