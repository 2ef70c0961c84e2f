"""Lets background commits end before the process does, on each way out that Python has."""

import atexit
import contextlib
import functools
import os
import sys
import threading
from collections.abc import Callable
from types import ModuleType
from typing import Any

from . import _native

_WATCHER_NAME = "cairn-commit"
_exited = threading.Event()


def _finish_commits() -> None:
    while watchers := [thread for thread in threading.enumerate() if thread.name == _WATCHER_NAME
                       and thread.is_alive() and thread is not threading.current_thread()]:
        _native.abort_what_commits_wait_for()
        watchers[0].join()


@atexit.register
def _at_exit() -> None:
    _finish_commits()
    _exited.set()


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


def _guard(name: str, guard: Callable[[Any], Any]) -> None:
    """Replaces that function of os, also where `from os import` has already bound it."""
    plain = getattr(os, name)
    guarded = guard(plain)
    for module in list(sys.modules.values()):
        # This does not wake a module that is loaded lazily.
        names = object.__getattribute__(module, "__dict__") if issubclass(type(module), ModuleType) else {}
        if names.get(name) is plain:
            names[name] = guarded


# These skip all exit handlers. The other functions of the family os.exec* call the last two.
_guard("_exit", _guarded_exit)
_guard("execv", _guarded_exec)
_guard("execve", _guarded_exec)


def start_watcher(watch: Callable[[], None]) -> threading.Thread | None:
    """Runs it in a thread that the process waits for. Once that is too late, it runs it at once."""
    if not _exited.is_set():
        # As a daemon, it is joined only after the open transactions that it may wait for are aborted.
        thread = threading.Thread(target=watch, name=_WATCHER_NAME, daemon=True)
        with contextlib.suppress(RuntimeError):  # Python 3.12 starts none in an exit handler.
            thread.start()
            return thread
    watch()
    return None
