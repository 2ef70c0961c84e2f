"""A pytest plugin: a test fails at once if a signal that it did not send ends a process of its clusters."""

import contextlib
import ctypes
import os
import signal
import sys
from collections.abc import Iterator
from types import SimpleNamespace
from typing import Any

import pytest

from faults.cluster import Cluster

PR_SET_CHILD_SUBREAPER = 36
sent: set[tuple[int, int]] = set()  # Processes and signals.


def note_signal(event: str, args: tuple[Any, ...]) -> None:
    if event in ("os.kill", "os.killpg"):
        sent.add((abs(args[0]), args[1]))


def pytest_configure() -> None:
    # What `cairn up` leaves running then becomes this process's child, which is told how it ends.
    assert ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) == 0
    sys.addaudithook(note_signal)


@pytest.hookimpl(tryfirst=True, optionalhook=True)  # type: ignore[misc]
def pytest_xdist_newgateway(gateway: Any) -> None:
    """Under -v, xdist asks each worker for these facts. If its main thread is then still busy, the tests run
    in another, which no signal's handler can interrupt."""
    gateway._cache_rinfo = SimpleNamespace(version_info=sys.version_info, platform=sys.platform, cwd=".")


def exit_code(cluster: Cluster, name: str) -> int | None:
    """As Popen gives it: a signal's number is negative."""
    process = cluster.group(name)
    if (started := cluster.started.get(name)) and started.pid == process and started.returncode is not None:
        return started.returncode
    end = os.waitid(os.P_PID, process, os.WEXITED | os.WNOHANG | os.WNOWAIT)
    return None if end is None else end.si_status if end.si_code == os.CLD_EXITED else -end.si_status


def new_deaths(cluster: Cluster) -> Iterator[str]:
    """An exit with an error is a death only if a sanitizer caused it, since many tests provoke one."""
    # These send SIGTERM, and later SIGKILL: the first to all, the second to what it started before a failure.
    stopping = any(command.argv[1:2] in (["down"], ["up"]) and command.process.returncode is None
                   for command in cluster.commands)
    for file in cluster.dir.glob("*.pid"):
        with contextlib.suppress(OSError, ValueError):  # It is being written or removed, or is no child.
            if (code := exit_code(cluster, file.stem)) is None:
                continue
            number = -code if code < 0 else signal.SIGTERM
            death = cluster.group(file.stem), number
            if death in sent or (stopping and number in (signal.SIGTERM, signal.SIGKILL)):
                continue
            sent.add(death)  # So it is judged once.
            if code <= 0:
                name = signal.Signals(number).name if code else "SIGTERM or SIGINT"
                yield f"{file.stem} of {cluster.dir} died of {name}, which the test did not send"
            elif crashes := cluster.crashes():
                yield f"{file.stem} of {cluster.dir} exited {code} after {crashes[0]}"


def look(*_: object) -> None:
    """As a signal's handler, this ends whatever wait the test is in."""
    if found := [death for cluster in list(Cluster.open) for death in new_deaths(cluster)]:
        pytest.fail("\n".join(found))


@pytest.fixture(autouse=True)
def watch_for_deaths() -> Iterator[None]:
    """A SIGCHLD may go to another thread, and then ends no wait of this one. A timer's signal comes again."""
    look()
    signal.signal(signal.SIGALRM, look)
    signal.setitimer(signal.ITIMER_REAL, 0.25, 0.25)
    yield
    signal.setitimer(signal.ITIMER_REAL, 0)
    look()
    with contextlib.suppress(ChildProcessError):
        while process := os.waitpid(-1, os.WNOHANG)[0]:
            sent.difference_update((process, number) for number in signal.Signals)
