"""Reading a version."""

import io
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any, Self, TypeVar, overload

import numpy as np

from . import _native
from ._array import Array
from ._block import Block
from ._device import DeviceArray, by_device
from ._errors import Invalid, NotFound
from ._family import Family
from ._file import RawFile
from ._origin import VersionOrigin
from ._outs import fill, is_plain
from ._records import dtype_of
from ._queue import GetQueue
from ._values import ArrayInfo, Key, Name, Values, array_info, version_info

_PAGE_BLOCKS = 4096
_Out = TypeVar("_Out", bound=DeviceArray)


class Version:
    """A committed version. Reads return exactly its bytes, from whichever tier has them.

    `version[key]` is a Block, which reads nothing until it is sliced. `in` and iteration are by key.
    """

    def __init__(self, native: _native.Version, family: Family, run: str):
        self._native = family.adopt(native)
        self._family = family
        self.info = version_info(native.info())
        self.id = self.info.version
        self._origin = VersionOrigin.of(family.origin, run, self.info)
        self._name = f"version {self.id} of run {run!r}"

    def stat(self, key: Name) -> Block | None:
        """None only if the version surely has no such key."""
        found, = self._native.stat((key,))
        return None if found is None else Block(self._native, self._origin, *found)

    def blocks(self, prefix: Name = "") -> Iterator[Block]:
        """The blocks whose keys start with `prefix`, in byte order, in bounded memory."""
        after = ""
        while page := self._native.list_page(prefix, after, _PAGE_BLOCKS):
            yield from (Block(self._native, self._origin, *found) for found in page)
            after = page[-1][0]

    def keys(self, prefix: Name = "") -> Iterator[str]:
        return (block.key for block in self.blocks(prefix))

    @overload
    def get(self, key: Name, out: Values | None = None) -> Values: ...
    @overload
    def get(self, key: Name, out: _Out) -> _Out: ...

    def get(self, key: Name, out: Any = None) -> Any:
        """A whole block, with its type and shape. `out` must have the same, and may have any strides."""
        if out is None:
            out = self._place_for(key, *self._native.stat((key,)))
        if is_plain(out):
            self._native.read_blocks(((key, out),), None)
        else:
            self._fill((key,), (out,))
        return out

    def get_many(self, keys: Iterable[Key] | Mapping[Key, Values]) -> dict[Key, Values]:
        """Whole blocks, read at once, which is much faster than a loop. A mapping gives each key's `out`."""
        if isinstance(keys, (str, bytes)):
            raise TypeError("get_many takes several keys; use get for one")
        if isinstance(keys, Mapping):
            names, outs = list(keys), list(keys.values())
        else:
            names = list(keys)
            outs = self._places_for(names)
        self._fill(names, outs)
        return dict(zip(names, outs))

    def queue(self) -> GetQueue:
        """For a loop that wants the speed of get_many, in any order."""
        return GetQueue(self._get_all)

    def read(self, key: Name, offset: int = 0, size: int | None = None) -> bytes:
        """A range of a block's bytes, by default up to its end. Raises Invalid if it passes that."""
        return self._native.read(key, offset, size)

    def read_into(self,
                  reads: Iterable[tuple[Name, int, Values | bytearray | memoryview | DeviceArray]]) -> None:
        """For each (key, offset, buffer), fills the contiguous buffer with raw bytes. All go at once."""
        given = list(reads)

        def read(places: list[Any]) -> None:
            placed = ((key, offset, place) for (key, offset, _), place in zip(given, places))
            for device, group in by_device(placed).items():
                self._native.read_into(group, device)

        fill([out for _, _, out in given], read)

    def stream(self, key: Name, offset: int = 0, size: int | None = None, *,
               chunk_bytes: int = 16 << 20) -> Iterator[bytes]:
        """The same as read, in pieces."""
        whole = self[key].nbytes
        end = whole if size is None else offset + size
        if not 0 <= offset <= end <= whole or chunk_bytes <= 0:
            raise Invalid(f"cannot read {key!r} from {offset} to {end} in chunks of {chunk_bytes} bytes; "
                          f"it has {whole}")
        return (self.read(key, at, min(chunk_bytes, end - at)) for at in range(offset, end, chunk_bytes))

    def open(self, key: Name) -> io.BufferedReader:
        """A block or a saved file as a seekable, read-only file, which fetches only what is read."""
        block = self[key]
        return io.BufferedReader(RawFile(self._native, block.key, block.nbytes))

    def array(self, name: Name) -> Array:
        """Raises NotFound if there is no such array. Arrays and blocks do not share their names."""
        return Array(self._family.adopt(self._native.array(name)), self._origin)

    def arrays(self, prefix: Name = "") -> list[ArrayInfo]:
        """The arrays whose names start with `prefix`, in byte order."""
        return [array_info(*found) for found in self._native.arrays(prefix)]

    def close(self) -> None:
        """Closes this and its Blocks. Dropping them does the same."""
        self._native.close()

    def _missing(self, key: Name) -> NotFound:
        return NotFound(f"{self._name} has no key {key!r}")

    def _get_all(self, keys: Sequence[Name], outs: Sequence[Any]) -> list[Any]:
        fresh = iter(self._places_for([key for key, out in zip(keys, outs) if out is None]))
        arrays = [next(fresh) if out is None else out for out in outs]
        self._fill(keys, arrays)
        return arrays

    def _fill(self, keys: Sequence[Name], outs: Sequence[Any]) -> None:
        if all(map(is_plain, outs)):
            return self._native.read_blocks(zip(keys, outs), None)

        def read(places: list[Any]) -> None:
            for device, reads in by_device(zip(keys, places)).items():
                self._native.read_blocks(reads, device)

        fill(outs, read)

    def _places_for(self, keys: Sequence[Name]) -> list[Values]:
        return list(map(self._place_for, keys, self._native.stat(keys)))

    def _place_for(self, key: Name, found: tuple[str, int, int | str, tuple[int, ...]] | None) -> Values:
        if found is None:
            raise self._missing(key)
        _, nbytes, kind, shape = found
        dtype = dtype_of(kind)
        return np.empty(shape or nbytes // dtype.itemsize, dtype)

    def __getitem__(self, key: Name) -> Block:
        if (block := self.stat(key)) is None:
            raise self._missing(key)
        return block

    def __contains__(self, key: Name) -> bool:
        return self.stat(key) is not None

    def __iter__(self) -> Iterator[str]:
        return self.keys()

    def __reduce__(self) -> tuple[Any, ...]:
        return self._origin.open, ()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __repr__(self) -> str:
        return f"<cairn.Version: {self._name}>"
