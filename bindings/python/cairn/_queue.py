"""Gets that only queue."""

import os
import threading
import warnings
from collections import defaultdict
from collections.abc import Callable
from threading import Thread, current_thread
from typing import Any, Self

from ._device import DeviceArray
from ._values import Name, Values


class GetQueue:
    """Gets that are all done at once by `wait`, as fast as by `get_many`. A wait does every thread's.

    A `with` block waits at its end, unless an exception ends it. A thread that gives up drops only its own
    gets. Its waits then pass over those that others had queued, which stay for theirs.
    """

    def __init__(self, read: Callable[[list[Name], list[Any]], list[Any]]):
        self._read = read
        # One for each process, since a child may be forked while another thread waits.
        self._locks: dict[int, threading.RLock] = defaultdict(threading.RLock)
        self._gets: list[tuple[int, Thread, Name, Any]] = []
        self._count = 0
        # The count when a thread's wait failed, and when it gave up.
        self._failed: dict[Thread, int] = {}
        self._given_up: dict[Thread, int] = {}

    def get(self, key: Name, out: Values | DeviceArray | None = None) -> None:
        """Queues a whole block. `out` is as for Version.get, and is filled only by the wait."""
        me = current_thread()
        with self._locks[os.getpid()]:
            if self._failed:
                self._given_up.update(self._failed)
                if me in self._failed:
                    self._drop_own()
            self._gets.append((self._count, me, key, out))
            self._count += 1

    def wait(self) -> list[Any]:
        """Does the gets, and returns their arrays in order. If it fails, they stay for another wait, unless
        a get starts a new list."""
        me = current_thread()
        with self._locks[os.getpid()]:
            self._failed[me] = self._count
            first = self._given_up.get(me, 0)
            due = [(key, out) for number, thread, key, out in self._gets if number >= first or thread is me]
            arrays = self._read([key for key, _ in due], [out for _, out in due])
            self._gets = [get for get in self._gets if get[0] < first]
            self._drop_own()
            return arrays

    def clear(self) -> None:
        """Drops every thread's gets."""
        with self._locks[os.getpid()]:
            self._gets, self._failed, self._given_up = [], {}, {}

    def _drop_own(self) -> None:
        me = current_thread()
        self._failed.pop(me, None)
        self._gets = [get for get in self._gets if get[1] is not me]
        if not self._gets:
            self.clear()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: object, *_: object) -> None:
        me = current_thread()
        with self._locks[os.getpid()]:
            if kind is None and self._failed.get(me) != self._count:
                self.wait()
            else:
                self._given_up[me] = self._count
                self._drop_own()

    def __del__(self) -> None:
        if self._gets and self._gets[-1][0] >= max([0, *self._failed.values(), *self._given_up.values()]):
            warnings.warn(f"nobody waited for {len(self._gets)} queued gets, so they were not read",
                          RuntimeWarning)
