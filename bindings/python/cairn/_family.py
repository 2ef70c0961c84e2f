"""What has been opened through one Store, so that closing the Store really ends its connections."""

import os
from typing import Protocol, TypeVar
from weakref import WeakValueDictionary

from . import _native
from ._origin import Origin
from ._unawaited import Watcher


class Closable(Protocol):
    def close(self) -> None: ...


C = TypeVar("C", bound=Closable)


class Family:
    def __init__(self, origin: Origin) -> None:
        self.origin = origin
        # Unlike a WeakSet, these can be listed while another thread adds to them.
        self._commits: WeakValueDictionary[int, Watcher] = WeakValueDictionary()
        self._handles: WeakValueDictionary[int, Closable] = WeakValueDictionary()
        self._closed = False
        self._process = os.getpid()

    @property
    def forked(self) -> bool:
        return self._process != os.getpid()

    def adopt(self, handle: C) -> C:
        self._handles[id(handle)] = handle
        if self._closed:  # It was being opened meanwhile.
            handle.close()
        return handle

    def adopt_commit(self, watcher: Watcher) -> None:
        self._commits[id(watcher)] = watcher

    def close(self) -> None:
        # A commit may be waiting for a version that is still open.
        for reference in self._handles.valuerefs():
            if isinstance(handle := reference(), _native.Transaction) and not handle.committing():
                handle.close()
        for watcher in self._commits.valuerefs():
            if (commit := watcher()) is not None:
                commit.join()
        self._closed = True
        for reference in self._handles.valuerefs():
            if (handle := reference()) is not None:
                handle.close()
