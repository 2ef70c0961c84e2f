"""Writing a version."""

import threading
import warnings
from array import ArrayType
from collections.abc import Iterable, Iterator, Mapping
from functools import partial
from typing import BinaryIO, Self, TypeAlias

import numpy as np
from numpy.typing import ArrayLike, DTypeLike

from . import _native
from ._convert import check_storable
from ._device import DeviceArray, any_on_device, locate
from ._errors import Error, Invalid
from ._family import Family
from ._unawaited import Watcher
from ._values import Box, Key, Name, Values, WriteStats

Buffer: TypeAlias = bytes | bytearray | memoryview | Values
_FILE_CHUNK_BYTES = 1 << 20


def _reason(error: BaseException) -> bytes:
    return f"the application raised {type(error).__name__}: {error}".encode(errors="backslashreplace")


def _checked(chunks: Iterable[Buffer], dtype: DTypeLike) -> Iterator[Buffer]:
    """Passes on chunks that are plain bytes or have that type."""
    for chunk in chunks:
        check_storable(chunk)
        if dtype is not None:
            view = memoryview(chunk)  # type: ignore[arg-type]
            plain = view.format in "Bc" and not isinstance(chunk, (np.ndarray, np.generic, ArrayType))
            if not plain and (found := np.asarray(view).dtype) != np.dtype(dtype):
                raise Invalid(f"a chunk is {found}, but the stream is {np.dtype(dtype)}; use .astype()")
        yield chunk


class Commit:
    """A commit in progress. It goes on if this is dropped, and the interpreter's exit waits for it.

    If it fails and nobody has called wait, the process does not exit with status 0.
    """

    def __init__(self, native: _native.Transaction, family: Family, name: str):
        self._family = family
        self._name = name
        self._outcome: WriteStats | Exception | None = None
        self._seen = threading.Lock()  # Is taken once, by the first to hear the outcome.
        self._watcher = Watcher(native, partial(self._collect, native))
        family.adopt_commit(self._watcher)

    def _collect(self, native: _native.Transaction) -> None:
        try:
            self._outcome = WriteStats(**native.wait(True))
        except Exception as error:
            self._outcome = error.with_traceback(None)

    def ready(self, timeout: float | None = 0) -> bool:
        """Whether wait would now return or raise at once, after waiting up to `timeout` for that."""
        if self._family.forked:
            raise Invalid("this commit was started before a fork; wait for it in the parent process")
        return self._watcher.wait(timeout)

    def wait(self) -> WriteStats:
        """Returns when the version is committed, or raises Aborted, BufferFull or OutcomeUnknown."""
        self._hear()
        assert self._outcome is not None
        if isinstance(self._outcome, Exception):
            raise self._outcome
        return self._outcome

    def failure(self) -> str | None:
        """Waits too, but returns the error's message in place of raising. None if the version is saved."""
        self._hear()
        return str(self._outcome) if isinstance(self._outcome, Exception) else None

    def _hear(self) -> None:
        self.ready(None)
        if self._seen.acquire(blocking=False) and isinstance(self._outcome, Exception):
            _native.count_unawaited_failure(-1)

    def __del__(self) -> None:
        if isinstance(self._outcome, Exception) and not self._seen.locked() and not self._family.forked:
            warnings.warn(f"nobody waited for the commit of {self._name}, which failed: {self._outcome}",
                          RuntimeWarning)


class Transaction:
    """One rank's part of an open version. Dropping it before a commit aborts the version.

    As a context manager it commits on a clean exit and aborts on an exception. If the block itself called
    commit, commit_async or abort, leaving it does nothing more.
    """

    def __init__(self, native: _native.Transaction, family: Family, run: str):
        self._native = family.adopt(native)
        self._family = family
        self.id = native.id()
        self._name = f"version {self.id} of run {run!r}"
        self._settled = False
        self._commit: Commit | None = None

    def put(self, key: Name, values: ArrayLike | Buffer | DeviceArray, *, copy: bool = True) -> None:
        """Puts a block with its type and shape. The values may have any strides, and may change on return.

        With copy=False, values that are contiguous in C order are read where they are. They must then stay
        unchanged until the commit has ended or abort has returned.
        """
        memory, device = locate(values)
        self._native.put(key, memory, copy, device)

    def put_many(self, blocks: Mapping[Key, ArrayLike | Buffer | DeviceArray]) -> None:
        """The same as a put for each, but faster for small blocks. If one is refused, the version aborts."""
        try:
            blocks = dict(blocks)
            if not any_on_device(blocks.values()):
                return self._native.put_many(blocks)
            for key, values in blocks.items():
                self.put(key, values)
        except BaseException as error:
            self._native.abandon(_reason(error))  # The caller cannot tell which were put.
            raise

    def put_stream(self, key: Name, source: Iterable[Buffer] | BinaryIO, dtype: DTypeLike = None,
                   shape: Iterable[int] = ()) -> None:
        """Puts a block of any size, from a binary file or from contiguous chunks. With no dtype it is bytes.

        A chunk is bytes, or has that dtype. Any other, or an exception from the source, aborts the version.
        """
        if isinstance(source, (str, bytes, bytearray, memoryview, np.ndarray)):
            raise TypeError("put_stream takes a file or an iterable of chunks; use put for one buffer")
        chunks = iter(partial(source.read, _FILE_CHUNK_BYTES), b"") if hasattr(source, "read") else source
        element = b"" if dtype is None else np.empty(0, dtype)
        self._native.put_stream(key, _checked(chunks, dtype), element, shape)

    def put_box(self, array: Name, start: Iterable[int], values: ArrayLike | DeviceArray) -> None:
        """Puts the box of an array whose first cell is at `start`. Boxes that overlap abort the version.

        The values may have any order and strides, as with a slice that leaves out ghost cells, and may change
        on return.
        """
        self._native.put_box(array, start, *locate(values))

    def erase(self, key: Name) -> None:
        """Leaves out a block of the base. This and the next two raise NotFound if it lacks what they name."""
        self._native.erase(key)

    def erase_box(self, array: Name, box: Box) -> None:
        """Leaves out the base's box that is exactly this one. To replace such a box, just put it."""
        self._native.erase_box(array, box)

    def erase_array(self, array: Name) -> None:
        """Leaves out all the base's boxes of an array, as when the mesh has changed."""
        self._native.erase_array(array)

    def advance(self) -> None:
        """Counts as progress, for a rank that works for longer than the deadline without putting anything."""
        self._native.advance()

    def commit(self) -> WriteStats:
        """Returns when every rank has finished and the version is saved.

        Ctrl-C asks for an abort, which may come too late: Run.outcome tells.
        """
        if self._commit is not None:
            return self._commit.wait()
        self._settled = True
        try:
            self._native.start_commit(False)
            return WriteStats(**self._native.wait(False))
        except BaseException as error:
            if not isinstance(error, Error):
                self._native.abandon(_reason(error))
            raise

    def commit_async(self) -> Commit:
        """Starts the commit and returns at once."""
        if self._commit is None:
            self._native.start_commit(True)
            self._commit = Commit(self._native, self._family, self._name)
            self._settled = True
        return self._commit

    def abort(self, reason: str = "aborted by the application") -> None:
        """Aborts the version for all ranks. Raises Refused if it has already committed."""
        self._native.abort(reason)
        self._settled = True
        if self._commit is not None:
            self._commit._hear()

    def stats(self) -> WriteStats:
        return WriteStats(**self._native.stats())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, _: object, error: BaseException | None, __: object) -> None:
        if self._settled or self._family.forked:
            return
        if error is None:
            self.commit()
        else:
            self._native.abandon(_reason(error))

    def __repr__(self) -> str:
        return f"<cairn.Transaction for {self._name}>"
