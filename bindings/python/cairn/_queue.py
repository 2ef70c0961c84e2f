"""Gets that only queue."""

import os
import threading
import warnings
from collections import defaultdict
from collections.abc import Callable
from typing import Any, Self

from ._device import DeviceArray
from ._values import Name, Values


class GetQueue:
    """Gets that are all done at once by `wait`, as fast as by `get_many`. A wait does every thread's.

    A `with` block waits at its end, unless an exception ends it. While several threads are in such blocks,
    only the end of its own block drops a thread's gets.
    """

    def __init__(self, read: Callable[[list[Name], list[Any]], list[Any]]):
        self._read = read
        # One for each process, since a child may be forked while another thread waits.
        self._locks: dict[int, threading.RLock] = defaultdict(threading.RLock)
        self._blocks = 0
        self._gets: list[tuple[threading.Thread, Name, Any]] = []
        self._tried = False

    def get(self, key: Name, out: Values | DeviceArray | None = None) -> None:
        """Queues a whole block. `out` is as for Version.get, and is filled only by the wait."""
        with self._locks[os.getpid()]:
            if self._tried:
                self.clear()
            self._gets.append((threading.current_thread(), key, out))

    def wait(self) -> list[Any]:
        """Does the gets, and returns their arrays in order. If it fails, they stay for another wait, unless
        a get starts a new list."""
        with self._locks[os.getpid()]:
            self._tried = self._blocks < 2  # Another block would not have heard of a failure.
            arrays = self._read([key for _, key, _ in self._gets], [out for _, _, out in self._gets])
            self.clear()
            return arrays

    def clear(self) -> None:
        """Drops the gets."""
        with self._locks[os.getpid()]:
            self._gets, self._tried = [], False

    def __enter__(self) -> Self:
        with self._locks[os.getpid()]:
            self._blocks += 1
        return self

    def __exit__(self, kind: object, *_: object) -> None:
        with self._locks[os.getpid()]:
            try:
                if kind is None and not self._tried:
                    self.wait()
                if self._blocks == 1:
                    self.clear()
            finally:
                self._blocks -= 1
                if self._blocks:
                    self._gets = [get for get in self._gets if get[0] is not threading.current_thread()]

    def __del__(self) -> None:
        if self._gets and not self._tried:
            warnings.warn(f"nobody waited for {len(self._gets)} queued gets, so they were not read",
                          RuntimeWarning)
