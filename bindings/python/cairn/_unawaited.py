"""Lets background commits end before the process does, on each way out that Python has."""

import atexit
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
            if succeeds:  # A program that gives up is not held back.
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
    def guarded(path: Any, *args: Any, **keywords: Any) -> Any:
        if isinstance(path, int) or (os.path.isfile(path) and os.access(path, os.X_OK)):
            _finish_commits()
            _native.tell_unsaved_commits()
        replace(path, *args, **keywords)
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


def _program_has_ended() -> bool:
    return not any(thread.is_alive() for thread in threading.enumerate() if thread.name != _WATCHER_NAME
                   and (thread is threading.main_thread() or not thread.daemon))


class Watcher:
    """Calls `collect` once a commit has ended. It has a thread, unless the exit has gone too far for that."""

    join: Callable[[], object]

    def __init__(self, native: _native.Transaction, collect: Callable[[], None]):
        self._ended = threading.Event()
        self._unwatched: tuple[_native.Transaction, Callable[[], None]] | None = None
        main = threading.main_thread()
        in_handler = threading.current_thread() is main and not main.is_alive()
        try:
            if not _exited.is_set():
                # Python joins it before any exit handler runs, in the workers of multiprocessing too.
                thread = threading.Thread(target=self._watch, args=(native, collect, in_handler),
                                          name=_WATCHER_NAME, daemon=False)
                thread.start()
                self.join = thread.join
                return
        except RuntimeError:  # Python 3.12 starts none in an exit handler.
            pass
        self._unwatched = native, collect
        self.join = self.wait
        _late.append(self)

    def _watch(self, native: _native.Transaction, collect: Callable[[], None], in_handler: bool) -> None:
        try:
            while not in_handler and not native.ready(200):
                if _program_has_ended():
                    _native.abort_what_commits_wait_for()
        finally:
            collect()
            self._ended.set()

    def wait(self, timeout: float | None = None) -> bool:
        seconds = threading.TIMEOUT_MAX if timeout is None else min(timeout, threading.TIMEOUT_MAX)
        if self._unwatched is None:
            return self._ended.wait(seconds)
        native, collect = self._unwatched
        if native.ready(int(1000 * max(seconds, 0))):
            self._unwatched = None
            self._watch(native, collect, True)
        return self._ended.is_set()


class _Late(list[Watcher]):
    """Waits for the commits that have no thread, when the interpreter frees its modules."""

    def __del__(self) -> None:
        for watcher in self:
            _native.abort_what_commits_wait_for()
            watcher.wait()


_late = _Late()
