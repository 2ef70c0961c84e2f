"""Gets that only queue."""

import os
import sys
import threading
import warnings
from collections import defaultdict
from collections.abc import Callable
from typing import Any, Self

from ._device import DeviceArray
from ._values import Name, Values


def _caller() -> object:
    try:
        return sys.modules["asyncio"].current_task() or threading.current_thread()
    except (KeyError, AttributeError, RuntimeError):  # This thread has no event loop.
        return threading.current_thread()


class GetQueue:
    """Gets that are all done at once by `wait`, as fast as by `get_many`. A wait does every thread's.

    A `with` block waits at its end, unless an exception ends it. While several threads or tasks are in such
    blocks, only the end of its own block drops a get.
    """

    def __init__(self, read: Callable[[list[Name], list[Any]], list[Any]]):
        self._read = read
        # One for each process, since a child may be forked while another thread waits.
        self._locks: dict[int, threading.RLock] = defaultdict(threading.RLock)
        self._blocks: list[object] = []  # Who has entered each.
        self._gets: list[tuple[tuple[object, int], Name, Any]] = []
        self._tried = False

    def get(self, key: Name, out: Values | DeviceArray | None = None) -> None:
        """Queues a whole block. `out` is as for Version.get, and is filled only by the wait."""
        with self._locks[os.getpid()]:
            if self._tried:
                self.clear()
            # A helper that is in no block works for the only one who is.
            caller = self._blocks[0] if len(set(self._blocks)) == 1 else _caller()
            self._gets.append((self._block_of(caller), key, out))

    def wait(self) -> list[Any]:
        """Does the gets, and returns their arrays in order. If it fails, they stay for another wait, unless
        a get starts a new list."""
        with self._locks[os.getpid()]:
            self._tried = len(set(self._blocks)) < 2  # The others would not have heard of a failure.
            arrays = self._read([key for _, key, _ in self._gets], [out for _, _, out in self._gets])
            self.clear()
            return arrays

    def clear(self) -> None:
        """Drops the gets."""
        with self._locks[os.getpid()]:
            self._gets, self._tried = [], False

    def _block_of(self, caller: object) -> tuple[object, int]:
        return caller, self._blocks.count(caller)

    def __enter__(self) -> Self:
        with self._locks[os.getpid()]:
            self._blocks.append(_caller())
        return self

    def __exit__(self, kind: object, *_: object) -> None:
        with self._locks[os.getpid()]:
            caller = _caller() if _caller() in self._blocks else self._blocks[-1]
            block = self._block_of(caller)
            try:
                if kind is None and not self._tried:
                    self.wait()
                if len(self._blocks) == 1:
                    self.clear()
            finally:
                self._blocks.remove(caller)
                if self._blocks:
                    self._gets = [get for get in self._gets if get[0] != block]

    def __del__(self) -> None:
        if self._gets and not self._tried:
            warnings.warn(f"nobody waited for {len(self._gets)} queued gets, so they were not read",
                          RuntimeWarning)
