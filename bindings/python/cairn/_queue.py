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

    A `with` block waits at its end, unless an exception ends it.
    """

    def __init__(self, read: Callable[[list[Name], list[Any]], list[Any]]):
        self._read = read
        # One for each process, since a child may be forked while another thread waits.
        self._locks: dict[int, threading.RLock] = defaultdict(threading.RLock)
        self.clear()

    def get(self, key: Name, out: Values | DeviceArray | None = None) -> None:
        """Queues a whole block. `out` is as for Version.get, and is filled only by the wait."""
        with self._locks[os.getpid()]:
            if self._tried:
                self.clear()
            self._keys.append(key)
            self._outs.append(out)

    def wait(self) -> list[Any]:
        """Does the gets, and returns their arrays in order. If it fails, they stay for another wait, unless
        a get starts a new list."""
        with self._locks[os.getpid()]:
            self._tried = True
            arrays = self._read(self._keys, self._outs)
            self.clear()
            return arrays

    def clear(self) -> None:
        """Drops the gets."""
        with self._locks[os.getpid()]:
            self._keys: list[Name] = []
            self._outs: list[Any] = []
            self._tried = False

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: object, *_: object) -> None:
        with self._locks[os.getpid()]:
            if kind is None and not self._tried:
                self.wait()
            self.clear()

    def __del__(self) -> None:
        if self._keys and not self._tried:
            warnings.warn(f"nobody waited for {len(self._keys)} queued gets, so they were not read",
                          RuntimeWarning)
