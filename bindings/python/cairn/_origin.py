"""Handles pickle as where they came from: a path and names. The process that loads one has its own secret."""

import os
from collections.abc import Callable
from dataclasses import astuple, dataclass
from functools import lru_cache
from typing import TYPE_CHECKING, TypeVar

from . import _native
from ._errors import Lost

if TYPE_CHECKING:
    from ._array import Array
    from ._block import Block
    from ._run import Run
    from ._store import Store
    from ._values import VersionInfo
    from ._version import Version

KEPT_VERSIONS = 64
_Result = TypeVar("_Result")


@dataclass(frozen=True)
class Origin:
    """The arguments that a Store was connected with. Paths are absolute."""

    config: bytes
    archive: bytes
    timeout: float | None
    memory_bytes: int
    compress: bool
    threads: int
    effort: str

    def connect(self) -> "Store":
        from ._store import Store
        return Store(_native.connect(*astuple(self)), self)

    def run(self, name: str) -> "Run":
        return self.use(lambda store: store.run(name))

    def use(self, work: Callable[["Store"], _Result]) -> _Result:
        """With a shared Store. One from before a loss says Lost for good, and is then replaced."""
        try:
            return work(_shared_store(self, self.epoch()))
        except Lost:
            _shared_store.cache_clear()
            return work(_shared_store(self, self.epoch()))

    def epoch(self) -> tuple[int, int]:
        """Changes when connections can be shared no longer: with a fork, or a new configuration."""
        known = os.path.exists(self.config)
        return os.getpid(), os.stat(self.config).st_mtime_ns if known else 0


@dataclass(frozen=True)
class VersionOrigin:
    store: Origin
    run: str
    id: int
    identity: tuple[str, int, float]
    """Tells it from another that is written under its ID after a loss."""

    @staticmethod
    def of(store: Origin, run: str, info: "VersionInfo") -> "VersionOrigin":
        return VersionOrigin(store, run, info.version, (info.job, info.attempt, info.times.opened))

    def open(self) -> "Version":
        version = self.store.use(lambda store: store.run(self.run).open(self.id))
        if version._origin != self:
            raise Lost(f"version {self.id} of run {self.run!r} has been written anew since it was opened")
        return version

    def shared(self) -> "Version":
        """Tasks come by the thousand, so they share the versions that were used last. Nobody closes these."""
        return _shared_version(self, self.store.epoch())

    def array(self, name: str) -> "Array":
        return self.shared().array(name)

    def block(self, key: str) -> "Block":
        return self.shared()[key]


@lru_cache(8)
def _shared_store(origin: Origin, epoch: object) -> "Store":
    return origin.connect()


@lru_cache(KEPT_VERSIONS)
def _shared_version(origin: VersionOrigin, epoch: object) -> "Version":
    return origin.open()
