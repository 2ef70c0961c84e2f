"""What has been opened through one Store, so that closing the Store really ends its connections."""

import os
import threading
from typing import Protocol, TypeVar
from weakref import WeakSet


class Closable(Protocol):
    def close(self) -> None: ...


C = TypeVar("C", bound=Closable)


class Family:
    def __init__(self) -> None:
        self.commits: WeakSet[threading.Thread] = WeakSet()
        self._handles: WeakSet[Closable] = WeakSet()
        self._process = os.getpid()

    @property
    def forked(self) -> bool:
        return self._process != os.getpid()

    def adopt(self, handle: C) -> C:
        self._handles.add(handle)
        return handle

    def close(self) -> None:
        for commit in self.commits.copy():
            commit.join()
        for handle in self._handles.copy():
            handle.close()
