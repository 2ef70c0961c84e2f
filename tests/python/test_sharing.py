"""A Store that signal handlers and other threads use in the middle of a call."""

import signal
import sys
import threading
from pathlib import Path

import numpy as np
import pytest

import cairn

from .support import paused, save
from .test_waiting import interrupt


@pytest.mark.parametrize("call", ["begin_next", "keys"])
def test_a_handler_that_repeats_the_interrupted_call_is_refused(small_cluster: Path, call: str) -> None:
    with cairn.connect(small_cluster / "client.toml", timeout=None) as store:
        run = store.run(f"handler-{call}")
        version = save(run, key=b"bytes")

        def work() -> object:
            return run.begin_next() if call == "begin_next" else list(version.keys())

        before = signal.signal(signal.SIGALRM, lambda *_: work())
        try:
            with paused(small_cluster, "node-*.pid"), pytest.raises(cairn.Invalid, match="signal handler"):
                signal.setitimer(signal.ITIMER_REAL, 1)
                work()
        finally:
            signal.signal(signal.SIGALRM, before)
        assert list(version.keys()) == ["key"]


def test_ctrl_c_ends_the_history_of_evicted_versions(small_cluster: Path) -> None:
    with cairn.connect(small_cluster / "client.toml", timeout=None) as store:
        run = store.run("silent-history")
        for version in range(1, 5):
            with run.begin(version) as tx:
                tx.put_box("u", (0,), np.full(4, version))
            run.persist(version)
            run.evict(version)
        with paused(small_cluster, "archive.pid"):
            interrupt(lambda: run.history("u", (0,)), after_s=1)
        assert [sample.value for sample in run.history("u", (0,))] == [1, 2, 3, 4]


def test_close_closes_what_another_thread_opens_meanwhile() -> None:
    def open_runs(store: cairn.Store, runs: list[cairn.Run], busy: threading.Event) -> None:
        with pytest.raises(cairn.Invalid):
            while True:
                runs.append(store.run("opened-meanwhile"))
                if len(runs) == 2000:
                    busy.set()

    before = sys.getswitchinterval()
    sys.setswitchinterval(1e-6)
    try:
        for _ in range(20):
            store, busy = cairn.connect(), threading.Event()
            runs: list[cairn.Run] = []
            opener = threading.Thread(target=open_runs, args=(store, runs, busy), daemon=True)
            opener.start()
            busy.wait()
            store.close()
            opener.join()
            pytest.raises(cairn.Invalid, runs[-1].newest)
    finally:
        sys.setswitchinterval(before)
