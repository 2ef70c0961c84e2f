"""A block or a saved file as a file object."""

import errno
import io
import operator
import os
from typing import TYPE_CHECKING

from . import _native

if TYPE_CHECKING:
    from _typeshed import WriteableBuffer


class RawFile(io.RawIOBase):
    """Fetches only what is read."""

    mode = "rb"

    def __init__(self, version: _native.Version, key: str, nbytes: int):
        self._version = version
        self._nbytes = nbytes
        self._position = 0
        self.name = key

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        start = {os.SEEK_SET: 0, os.SEEK_CUR: self._position, os.SEEK_END: self._nbytes}.get(whence)
        if start is None or start + operator.index(offset) < 0:
            # As from any file. zipfile, for one, counts on that.
            raise OSError(errno.EINVAL, f"cannot seek to {offset} with whence={whence}", self.name)
        self._position = start + operator.index(offset)
        return self._position

    def readinto(self, buffer: "WriteableBuffer") -> int:
        into = memoryview(buffer).cast("B")[:max(self._nbytes - self._position, 0)]
        if into:
            self._version.read_into([(self.name, self._position, into)], None)
        self._position += len(into)
        return len(into)

    def readall(self) -> bytes:
        rest = self._version.read(self.name, min(self._position, self._nbytes), None)
        self._position += len(rest)
        return rest
