"""Writes a version as HDF5 or Zarr, a few chunks at a time. See docs/guides/analysis.md."""

import io
import os
import re
import signal
import sys
import tempfile
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial
from itertools import chain, islice, pairwise, product
from math import isfinite, prod
from pathlib import Path
from typing import Any, Literal

import numpy as np

from ._array import Array, Region
from ._block import Block
from ._errors import Error, Invalid, NotFound, Refused, Unavailable
from ._store import connect, open_archive
from ._tiles import AxisNames, fill_all, tile_shape
from ._values import Box
from ._version import Version

_CHUNK_BYTES = 2 << 20
_BATCH_BYTES = 16 << 20
_MOST_IN_BATCH = 1024
_MOST_GAP_BYTES = 128 << 30
_EXIT_CODES: dict[type[Exception], int] = {Invalid: 2, NotFound: 3, Unavailable: 6, Refused: 7}


class _QuietFile(io.FileIO):
    """Keeps a failure from HDF5, which could then not close the file, and would crash at the exit."""

    failure: OSError | None = None

    def write(self, data: Any) -> int:
        rest = whole = memoryview(data).cast("B")
        try:
            while rest:
                rest = rest[super().write(rest):]
        except OSError as error:
            self.failure = error.with_traceback(None)
        return len(whole)

    def truncate(self, size: int | None = None) -> int:
        try:
            return super().truncate(size)
        except OSError as error:
            self.failure = error
            return 0


class _Hdf5:
    def __init__(self, path: Path, attributes: dict[str, Any]):
        import h5py  # type: ignore[import]
        access = h5py.h5p.create(h5py.h5p.FILE_ACCESS)
        access.set_libver_bounds(h5py.h5f.LIBVER_V18, h5py.h5f.LIBVER_V18)
        # What these two buffers hold is written by a destructor, which would only print an interrupt.
        access.set_cache(0, 1, 0, 1.0)
        access.set_sieve_buf_size(0)
        self._bytes = _QuietFile(path, "x+")
        access.set_fileobj_driver(h5py.h5fd.fileobj_driver, self._bytes)
        self._file = h5py.File(h5py.h5f.create(os.fsencode(path), h5py.h5f.ACC_TRUNC, fapl=access))
        self._file.attrs.update(attributes)

    def create(self, name: str, bounds: Box, dtype: np.dtype[Any], tile: tuple[int, ...], fill: Any,
               **attributes: Any) -> Any:
        self.check()
        chunks = tile if prod(tile) < prod(bounds.count) else None
        dataset = self._file.create_dataset(name, bounds.count, dtype, chunks=chunks, fillvalue=fill)
        dataset.attrs.update(attributes)
        return dataset

    def group(self, name: str) -> Any:
        return self._file.require_group(name)

    def check(self) -> None:
        if self._bytes.failure:
            raise self._bytes.failure

    def close(self) -> None:
        with self._bytes:
            self._file.close()
        self.check()


def _unpadded(dtype: np.dtype[Any]) -> np.dtype[Any]:
    """Zarr's records have no gaps between their fields."""
    if dtype.subdtype is not None:
        return np.dtype((_unpadded(dtype.base), dtype.shape))
    return np.dtype([(name, _unpadded(dtype[name])) for name in dtype.names]) if dtype.names else dtype


class _Zarr:
    def __init__(self, path: Path, attributes: dict[str, Any]):
        import zarr
        self._options: dict[str, Any] = {"store": str(path)}
        # With no fill value, a chunk that is left out is undefined.
        whole: dict[str, Any] = {"write_empty_chunks": True}
        if not zarr.__version__.startswith("2."):
            whole = {"config": whole}
            self._options["zarr_format"] = 2  # Every reader knows it, and the third has no standard records.
        self._create = partial(zarr.create, **whole)
        self._open = zarr.open_array
        self._axes = AxisNames()
        self._root = zarr.open_group(mode="w", **self._options)
        if not isfinite(time := attributes.get("cairn_time", 0)):  # JSON has no such number.
            attributes["cairn_time"] = str(time)
        self._root.attrs.update(attributes)

    def create(self, name: str, bounds: Box, dtype: np.dtype[Any], tile: tuple[int, ...], fill: Any,
               **attributes: Any) -> Any:
        array = self._create(bounds.count, chunks=tile, dtype=_unpadded(dtype), fill_value=fill, path=name,
                             **self._options)
        if dtype.names and not self._reads_as(name, _unpadded(dtype)):
            raise Invalid(f"this zarr cannot hold the records of {name!r}; export them as HDF5")
        array.attrs.update(attributes, _ARRAY_DIMENSIONS=self._axes.of(bounds))
        return array

    def group(self, name: str) -> Any:
        return self._root.require_group(name)

    def _reads_as(self, name: str, dtype: np.dtype[Any]) -> bool:
        """Zarr 3 turns a field that is an array into bytes, and cannot open nested records."""
        try:
            return bool(self._open(path=name, mode="r", **self._options).dtype == dtype)
        except (ValueError, TypeError):
            return False

    def check(self) -> None:
        pass

    close = check


_Output = _Hdf5 | _Zarr
_FORMATS: dict[str, type[_Output]] = {"hdf5": _Hdf5, "h5": _Hdf5, "zarr": _Zarr}


def _escape(found: re.Match[str]) -> str:
    return "".join(f"%{byte:02X}" for byte in os.fsencode(found[0])) or "%"


def _path_of(name: str, has_children: bool) -> str:
    """Escapes what either format would take for something else. Both allow no dataset within a dataset."""
    odd = r"^$|^\.|^z(?=arr\.json$)|[%\\\0\udc80-\udcff]"
    parts = [re.sub(odd, _escape, part) for part in name.split("/")]
    return "/".join(parts + ["%self"] * has_children)


def _tiles(boxes: Iterable[Box], bounds: Box, tile: tuple[int, ...]) -> Iterator[Box]:
    """Those that the boxes touch, each once."""
    seen: set[tuple[int, ...]] = set()
    stop = bounds.stop
    for box in boxes:
        for start in product(*(range(first - (first - origin) % edge, end, edge)
                               for first, end, origin, edge in zip(box.start, box.stop, bounds.start, tile))):
            if start not in seen:
                seen.add(start)
                yield Box(start, (min(edge, end - first) for edge, first, end in zip(tile, start, stop)))


def _write_array(output: _Output, path: str, array: Array) -> None:
    bounds, boxes = array.bounds, array.boxes()
    dense = fill_all(boxes, bounds)
    largest = max((box.count for box in boxes), key=prod)
    cells = _CHUNK_BYTES // array.dtype.itemsize
    # xarray takes Zarr's fill value for the mark of a missing cell, which 0 is not.
    writes_gaps = not dense and isinstance(output, _Zarr) and array.dtype.kind not in "fc"
    gap_cells = prod(bounds.count) - sum(prod(box.count) for box in boxes)
    if writes_gaps and gap_cells * array.dtype.itemsize > _MOST_GAP_BYTES:
        raise Invalid(f"Zarr would need {gap_cells} zeros for the gaps of {array.name!r}; export it as HDF5")
    if not dense and not writes_gaps:  # A chunk takes its whole room even if it is mostly a gap.
        cells = min(cells, max(prod(largest), 4096))
    tile = tile_shape(largest, bounds.count, array.order, cells)
    fill = None if dense else np.array(array._blank, array.dtype)[()]
    target = output.create(path, bounds, array.dtype, tile, None if writes_gaps else fill, start=bounds.start)
    if not dense:
        table = np.array([(box.start, box.count) for box in boxes])
        whole = Box((0, 0, 0), table.shape)
        output.create(f"boxes/{path}", whole, table.dtype, table.shape, None)[...] = table

    tiles = _tiles([bounds] if writes_gaps else boxes, bounds, tile)
    at_once = min(_BATCH_BYTES // (prod(tile) * array.dtype.itemsize), _MOST_IN_BATCH)

    def read() -> list[tuple[Box, Region]]:
        batch = list(islice(tiles, at_once))
        outs = [np.empty(box.count, array.dtype) if dense else np.full(box.count, fill) for box in batch]
        return list(zip(batch, array.read_many(batch, outs, allow_gaps=not dense)))

    with ThreadPoolExecutor(1) as reader:
        ahead = reader.submit(read)
        while regions := ahead.result():
            ahead = reader.submit(read)
            for box, region in regions:
                target[box.slices(bounds.start)] = region.values
            output.check()


def _write_blocks(output: _Output, version: Version, prefix: str) -> None:
    small: dict[str, Any] = {}
    small_bytes = 0

    def flush() -> None:
        for key, values in version.get_many(list(small)).items():
            small.pop(key)[...] = values

    blocks: Iterable[Block | None] = chain(version.blocks(prefix), [None])
    for block, following in pairwise(blocks):
        assert block is not None
        has_children = (following is not None and following.key.startswith(block.key)
                        and bool(version._native.list_page(block.key + "/", "", 1)))
        bounds = Box((0,) * block.ndim, block.shape)
        tile = tile_shape(block.shape, block.shape, "C", max(_BATCH_BYTES // block.dtype.itemsize, 1))
        target = output.create("blocks/" + _path_of(block.key, has_children), bounds, block.dtype, tile, None)
        if block.nbytes > _CHUNK_BYTES:
            for box in _tiles([bounds], bounds, tile):
                target[box.slices()] = block[box.slices()]
                output.check()
        elif block.nbytes:
            small[block.key] = target
            small_bytes += block.nbytes
        if small_bytes > _BATCH_BYTES or len(small) == _MOST_IN_BATCH:
            flush()
            small_bytes = 0
    flush()


def _text(given: str) -> str:
    return re.sub("[\0\udc80-\udcff]", _escape, given)


def _write_links_and_folders(output: _Output, version: Version, prefix: str) -> None:
    for name, target in version._native.links_and_folders():
        if name and name.startswith(prefix):
            group = output.group("blocks/" + _path_of(name, False))
            if target:
                group.attrs["cairn_link"] = _text(target)


def _attributes(version: Version) -> dict[str, Any]:
    info = version.info
    own = {"run": _text(version._origin.run), "version": info.version, "step": info.step, "time": info.time}
    escaped = {"": "%"} | {f"cairn_{name}": f"cairn%5F{name}" for name in own}
    return ({escaped.get(name) or _text(name): _text(value) for name, value in info.attributes.items()}
            | {f"cairn_{name}": value for name, value in own.items() if value is not None})


def _sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def _check_free(path: Path) -> None:
    if os.path.lexists(path):
        raise Invalid(f"{str(path)!r} exists already")
    if not path.parent.is_dir():
        raise Invalid(f"there is no folder {str(path.parent)!r}")


def export(version: Version, path: str | os.PathLike[str], *, format: Literal["hdf5", "zarr"] | None = None,
           prefix: str = "") -> None:
    """Writes the arrays and blocks whose names start with `prefix`. It needs h5py or zarr.

    By default the path's ending tells the format. The path must be new, and appears only once all is on disk.
    """
    path = Path(path).absolute()
    if (kind := _FORMATS.get(format or path.suffix[1:])) is None:
        raise Invalid("the format must be hdf5 or zarr: give it, or end the name with .h5, .hdf5 or .zarr")
    _check_free(path)
    names = [info.name for info in version.arrays(prefix)]
    if prefix and not names and next(version.keys(prefix), None) is None:
        raise NotFound(f"{version._name} has no array or block that starts with {prefix!r}")
    folders = {name[:found.start()] for name in names for found in re.finditer("/", name)}
    with tempfile.TemporaryDirectory(prefix=".cairn-export-", dir=path.parent) as folder:
        draft = Path(folder, "partial")
        with closing(kind(draft, _attributes(version))) as output:
            for name in names:
                place = re.sub("^b(?=(locks|oxes)(/|$))", _escape, _path_of(name, name in folders))
                _write_array(output, place, version.array(name))
            _write_blocks(output, version, prefix)
            _write_links_and_folders(output, version, prefix)
        for written in Path(folder).rglob("*"):
            _sync(written)
        _check_free(path)
        draft.rename(path)
    _sync(path.parent)


def main(config: str, archive: str, timeout: str, run: str, version: str, path: str, format: Any,
         prefix: str) -> int:
    """The rest of `cairn export`, which has checked these words."""
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        if signal.getsignal(number) != signal.SIG_IGN:
            signal.signal(number, lambda number, _: sys.exit(128 + number))
    try:
        reach: Any = open_archive if archive else connect
        with reach(archive or config, timeout=float(timeout), threads=4) as store:
            export(store.run(run).open(int(version)), path, format=format or None, prefix=prefix)
    except ImportError as error:
        print(f"cairn: {error}; install it for {sys.executable}", file=sys.stderr)
        return 1
    except (Error, OSError, RuntimeError, TypeError) as error:
        print(f"cairn: {error}", file=sys.stderr)
        return _EXIT_CODES.get(type(error), 1)
    return 0
