"""Connecting."""

import os
from typing import Any, Literal, Self

from . import _native
from ._errors import Invalid
from ._family import Family
from ._origin import Origin
from ._run import Run
from ._status import ClusterStatus, cluster_status
from ._values import Name, RecoverReport

DEFAULT_MEMORY_BYTES = 64 << 20


class Store:
    """A client of one cluster or archive. Threads may share it and all that it opens. A fork may not."""

    def __init__(self, native: _native.Store, origin: Origin):
        self._family = Family(origin)
        self._native = self._family.adopt(native)

    def run(self, name: Name) -> Run:
        """A run comes to exist when it is first written."""
        return Run(self._native.run(name), self._family)

    def runs(self) -> list[str]:
        return self._native.runs()

    def status(self, run: Name = "", *, runs: int = 1000, timeline: int = 0) -> ClusterStatus:
        """Asks every node once. Those that do not answer within a second or two are unreachable.

        Its activity lists `run` or else the `runs` most lately active ones, and `timeline` recent attempts.
        """
        return cluster_status(self._native.status(run, runs, timeline))

    def recover(self) -> RecoverReport:
        """Accepts a loss beyond what the buffer survives, and continues from what is left and the archive."""
        return RecoverReport(**self._native.recover())

    def close(self) -> None:
        """Waits for asynchronous commits, aborts other open transactions, and closes all that it opened."""
        self._family.close()

    def __reduce__(self) -> tuple[Any, ...]:
        return self._family.origin.connect, ()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


def _absolute(path: str | os.PathLike[str]) -> bytes:
    name = os.fsencode(path)
    return name if not name or name.startswith(b"/") or b"://" in name else os.path.join(os.getcwdb(), name)


def connect(config: str | os.PathLike[str] | None = None, *, timeout: float | None = 60,
            memory_bytes: int = DEFAULT_MEMORY_BYTES, compress: bool = True, threads: int = 1,
            effort: Literal["auto", "fast", "best"] = "auto") -> Store:
    """Reads `config`, a client.toml, or else $CAIRN_CONFIG. Connections are made when first needed.

    `timeout` is how long a call keeps trying while the store does not answer. `memory_bytes` bounds the data
    on its way in or out. `threads` share the compression and decompression of a large block. `effort`
    fixes how hard to compress; by default, that depends on how long the writer waits for the nodes.
    """
    path = _absolute(config or os.environ.get("CAIRN_CONFIG") or "")
    return Origin(path, b"", timeout, memory_bytes, compress, threads, effort).connect()


def open_archive(archive: str | os.PathLike[str], *, timeout: float | None = 60,
                 memory_bytes: int = DEFAULT_MEMORY_BYTES, threads: int = 1) -> Store:
    """Reads the persisted versions with no cluster. Whatever would write raises Refused.

    `archive` is s3://BUCKET/PREFIX, a directory, or a configuration file that has an [archive].
    """
    if not archive:
        raise Invalid("the archive's name is empty")
    return Origin(b"", _absolute(archive), timeout, memory_bytes, True, threads, "auto").connect()
