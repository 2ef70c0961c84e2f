"""Other threads and Ctrl-C during every kind of wait."""

import os
import signal
import threading
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

import cairn

from .support import PATIENCE_S, MiB, assert_same, noise, paused, save


def interrupt(endless: Callable[[], object], after_s: float = 0.2) -> None:
    """The signal comes from a thread of Python's, which can run only if the call has released the GIL."""
    timer = threading.Timer(after_s, os.kill, (os.getpid(), signal.SIGINT))
    # A job in a script's background starts with SIGINT ignored.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt):
            timer.start()
            endless()
    finally:
        timer.cancel()


def test_waits_for_others(run: cairn.Run) -> None:
    interrupt(run.wait_next)
    half = cairn.Participant(0, 2, "job")
    interrupt(run.begin(1, half, deadline=None).commit)
    assert "KeyboardInterrupt" in run.outcome(1, "job").reason

    commit = run.begin(2, half, deadline=None).commit_async()
    interrupt(commit.wait)
    run.begin(2, cairn.Participant(1, 2, "job")).commit()
    assert commit.wait().bytes == 0


def test_a_handler_may_use_the_store_and_the_wait_goes_on(run: cairn.Run) -> None:
    before = signal.signal(signal.SIGALRM, lambda *_: save(run, 7))
    try:
        signal.setitimer(signal.ITIMER_REAL, 0.2)
        assert run.wait_next(timeout=PATIENCE_S) == 7
    finally:
        signal.signal(signal.SIGALRM, before)


def test_a_stream_that_puts_does_not_deadlock(run: cairn.Run) -> None:
    tx = run.begin(1)

    def chunks() -> Iterator[bytes]:
        tx.put("inner", b"")
        yield b""

    pytest.raises(cairn.Invalid, tx.put_stream, "outer", chunks()).match("middle of its put")


def test_waits_for_the_archive_and_for_room(small_cluster: Path) -> None:
    store = cairn.connect(small_cluster / "client.toml", timeout=None, memory_bytes=8 * MiB)
    run = store.run("archive")
    values = noise(3 * MiB, dtype="i8")
    block = save(run, key=values)["key"]
    run.persist(1)
    run.evict(1)
    with paused(small_cluster, "archive.pid"):
        interrupt(block.read)
        interrupt(lambda: run.stage(1))
        save(run, 2, key=values)
        interrupt(lambda: run.persist(2))
        with pytest.raises(cairn.BufferFull), run.begin(3, when_full="refuse") as tx:
            tx.put_stream("key", iter(lambda: values.data, None))
        too_much = noise(6 * MiB, dtype="i8")
        interrupt(lambda: save(run, 4, key=too_much), after_s=2)
    assert_same(block.read(), values)
    assert run.outcome(4).state == "aborted"


def test_waits_for_a_silent_cluster(small_cluster: Path) -> None:
    store = cairn.connect(small_cluster / "client.toml", timeout=None, memory_bytes=8 * MiB)
    run = store.run("silent")
    values = noise(3 * MiB)
    block = save(run, key=values[:MiB // 8])["key"]
    tx = run.begin(2)
    with paused(small_cluster, "node-*.pid"):
        calls: list[Callable[[], object]] = [run.newest, store.runs, run.restart, block.read,
                                             lambda: tx.put("key", values), lambda: run.verify(1),
                                             lambda: run.begin(3)]
        for call in calls:
            interrupt(call)
        hasty = cairn.connect(small_cluster / "client.toml", timeout=0.2).run("silent")
        pytest.raises(cairn.Unavailable, hasty.newest)
    assert_same(block.read(), values[:MiB // 8])
    assert run.newest() == 1
