"""Lets background commits end before the process does, on each way out that Python has."""

import atexit
import functools
import os
import threading
from collections.abc import Callable
from typing import Any

from . import _native

WATCHER_NAME = "cairn-commit"


@atexit.register
def _finish_commits() -> None:
    while watchers := [thread for thread in threading.enumerate() if thread.name == WATCHER_NAME
                       and thread.is_alive() and thread is not threading.current_thread()]:
        _native.abort_open_transactions()
        watchers[0].join()


def _guarded_exit(end: Callable[[int], Any]) -> Callable[[int], Any]:
    @functools.wraps(end)
    def guarded(status: int) -> Any:
        succeeds = status % 256 == 0
        try:
            # A program that gives up is not held back. But a worker of multiprocessing always ends here.
            if succeeds or not threading.main_thread().is_alive():
                _finish_commits()
        except BaseException:  # Ctrl-C must not make it return.
            status, succeeds = status % 256 or 1, False
        if succeeds and _native.tell_unawaited_failures():
            end(1)
        _native.tell_unsaved_commits()
        end(status)
    return guarded


def _guarded_exec(replace: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(replace)
    def guarded(*args: Any, **keywords: Any) -> Any:
        _finish_commits()
        _native.tell_unsaved_commits()
        replace(*args, **keywords)
    return guarded


@functools.cache
def guard_ways_out() -> None:
    """These skip all exit handlers. The other functions of the family os.exec* call the last two."""
    for name, guard in ("_exit", _guarded_exit), ("execv", _guarded_exec), ("execve", _guarded_exec):
        setattr(os, name, guard(getattr(os, name)))
