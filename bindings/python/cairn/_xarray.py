"""`xarray.open_dataset(RUN, engine="cairn")`. Only xarray imports this. See docs/guides/analysis.md."""

import os
import uuid
import warnings
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from math import prod
from typing import Any, TypeVar

import numpy as np
import pandas
import xarray
from xarray.backends import BackendArray, BackendEntrypoint
from xarray.core import indexing

from ._array import Array
from ._errors import Invalid, NotFound
from ._origin import KEPT_VERSIONS, VersionOrigin
from ._run import Run
from ._slicing import SCRATCH_BYTES
from ._store import Store, connect, open_archive
from ._tiles import AxisNames, fill_all, tile_shape
from ._values import ArrayInfo, Box, Values, VersionInfo

_VERSIONS_AT_ONCE = 8
_CHUNK_BYTES = 128 << 20
_SERIES_BYTES = 64 << 10
"""To read less of a version takes less time than to open it."""
_SCHEME = "cairn://"
_EXACT_INTEGERS = 2 ** 53
_Item = TypeVar("_Item")
_Result = TypeVar("_Result")


def _each(work: Callable[[_Item], _Result], items: Sequence[_Item]) -> list[_Result]:
    if len(items) < 2:
        return list(map(work, items))
    with ThreadPoolExecutor(_VERSIONS_AT_ONCE) as pool:
        return list(pool.map(work, items))


def _line_of(run: Run) -> list[VersionInfo]:
    """The newest fit version of each step on the run's current line, or all fit ones if none has a step."""
    line = [info for info in run.versions()
            if info.state in ("committed", "persisted") and not info.abandoned and not info.unfit]
    if not line:
        raise NotFound(f"run {run.name!r} has no fit version")
    by_step = {info.step: info for info in line if info.step is not None}
    if by_step and (others := [info.version for info in line if info.step is None]):
        warnings.warn(f"versions {others} of run {run.name!r} have no step, and are left out")
    return [by_step[step] for step in sorted(by_step)] or line


def _find(store: Store, given: str) -> tuple[Run, list[VersionInfo]]:
    """open_mfdataset takes a plain name for a path, and puts the working folder before it."""
    run = store.run(given.removeprefix(_SCHEME))
    plain = given.removeprefix(os.path.join(os.getcwd(), "")) if os.path.isabs(given) else given
    if plain != given and given not in store.runs():
        run = store.run(plain)
    return run, _line_of(run)


def _places(part: Any, count: int) -> Any:
    places = np.atleast_1d(part)
    if (outside := (places < -count) | (places >= count)).any():
        raise IndexError(f"index {places[outside][0]} is outside an axis of {count}")
    return places % count


def _within(old: Any, new: Any, count: int) -> Any:
    """What `new` picks of what `old` has picked of an axis."""
    picked = range(count)[old] if isinstance(old, slice) else old
    if not isinstance(new, slice):
        places = _places(new, len(picked))
        places = picked.start + picked.step * places if isinstance(picked, range) else picked[places]
        return places if np.ndim(new) else int(places[0])
    if not isinstance(picked := picked[new], range):
        return picked
    return slice(picked.start, picked.stop if picked.stop >= 0 else None, picked.step) if picked else slice(0)


class _Variable(xarray.Variable):  # type: ignore[misc]
    """Gives each opening its own keys in dask. xarray tells openings apart only by a file's time."""

    __slots__ = ()

    def __reduce_ex__(self, protocol: Any) -> Any:
        return xarray.Variable, (self.dims, self._data, self._attrs, self._encoding, True)

    def chunk(self, *args: Any, **keywords: Any) -> Any:
        for options in keywords, keywords.get("from_array_kwargs") or {}:
            if str(options.get("name")).startswith("open_dataset-"):
                options["name"] += uuid.uuid4().hex
        return self.to_base_variable().chunk(*args, **keywords)


class _Coordinate(xarray.IndexVariable):  # type: ignore[misc]
    """Takes no memory. To make an index, xarray of 2023 asks for `data`, and then does not use it."""

    __slots__ = ()

    @property
    def data(self) -> Any:
        return self._data.array


class _Lazy(indexing.LazilyIndexedArray):  # type: ignore[misc]
    """xarray would count a place beyond either end on from the other, or list all places of a long axis."""

    __slots__ = ()

    def _updated_key(self, new_key: Any) -> Any:
        parts = iter(indexing.expanded_indexer(new_key.tuple, self.ndim))
        key = tuple(old if isinstance(old, int) else _within(old, next(parts), count)
                    for old, count in zip(self.key.tuple, self.array.shape))
        basic = all(isinstance(part, (int, slice)) for part in key)
        return indexing.BasicIndexer(key) if basic else indexing.OuterIndexer(key)


@dataclass(repr=False, eq=False)
class _Steps(BackendArray):  # type: ignore[misc]
    """One array in all steps. A step that lacks it has no version here."""

    name: str
    versions: list[VersionOrigin | None]
    bounds: Box
    order: str
    dtype: np.dtype[Any]
    fill: Any

    @property
    def shape(self) -> tuple[int, ...]:
        return (len(self.versions), *self.bounds.count)

    def __getitem__(self, key: Any) -> Any:
        if not isinstance(key, indexing.VectorizedIndexer):
            return self._read(key.tuple)
        return indexing.explicit_indexing_adapter(key, self.shape, indexing.IndexingSupport.OUTER, self._read)

    def _read(self, key: tuple[Any, ...]) -> Values:
        steps, *axes = (range(first, first + count)[part] if isinstance(part, slice)
                        else (_places(part, count) + first).tolist()
                        for part, first, count in zip(key, (0, *self.bounds.start), self.shape))
        # Each step lies in the order of the boxes, which spares turning them.
        turn = slice(None, None, 1 if self.order == "C" else -1)
        out = np.empty((len(steps), *map(len, axes[turn])), self.dtype)
        out = out.transpose(0, *range(1, out.ndim)[turn])

        def read_step(number: int) -> None:
            if (version := self.versions[steps[number]]) is None:
                out[number] = self.fill
            else:
                self._gather(version.array(self.name), axes, out[number])

        left = set(range(len(steps) if out.size else 0))
        if (len(left) > KEPT_VERSIONS and out.nbytes <= _CHUNK_BYTES and out[0].nbytes <= _SERIES_BYTES
                and all(len(axis) == 1 or axis == range(axis[0], axis[-1] + 1) for axis in (steps, *axes))):
            left -= self._read_series(steps, Box((axis[0] for axis in axes), out.shape[1:]), out)
        _each(read_step, sorted(left))
        return out.squeeze(tuple(axis for axis, part in enumerate(key) if isinstance(part, int)))

    def _read_series(self, steps: Sequence[int], region: Box, out: Values) -> set[int]:
        """Opens all versions in one call. Returns the places that it filled, as the run may have changed."""
        places = {version: place for place, step in enumerate(steps) if (version := self.versions[step])}
        if not places:
            return set()
        ids = [version.id for version in places]
        one = next(iter(places))
        try:
            series = one.store.use(
                lambda store: store.run(one.run).history_region(self.name, region, min(ids), max(ids)))
        except Invalid:  # The array has several types.
            return set()
        if series.values.dtype != self.dtype:
            return set()
        rows = {places[version]: row for row, info in enumerate(series.versions)
                if (version := VersionOrigin.of(one.store, one.run, info)) in places}
        values: Any = series.values[list(rows.values())]
        out[list(rows)] = values.filled(self.fill if values.mask.any() else 0)
        return set(rows)

    def _gather(self, array: Array, axes: Sequence[Sequence[int]], out: Values) -> None:
        """An axis has a range or a list of coordinates. Lists are picked from the ranges around them."""
        spans = [axis if isinstance(axis, range) else range(min(axis), max(axis) + 1) for axis in axes]
        sparse = [number for number, (axis, span) in enumerate(zip(axes, spans))
                  if axis is not span and (len(axis) != len(span) or axis != list(span))]
        if not sparse:
            return self._fill(array, spans, out)
        if prod(map(len, spans)) * out.itemsize > max(SCRATCH_BYTES, out.nbytes):
            cut = max(sparse, key=lambda number: len(spans[number]))
            if (rising := sorted(set(axes[cut]))) != axes[cut]:  # Halves of others would span nearly as much.
                picked = np.empty((*out.shape[:cut], len(rising), *out.shape[cut + 1:]), self.dtype)
                self._gather(array, [*axes[:cut], rising, *axes[cut + 1:]], picked)
                out[...] = picked.take(np.searchsorted(rising, axes[cut]), cut)
                return
            half = len(axes[cut]) // 2
            for part in (slice(half), slice(half, None)):
                self._gather(array, [*axes[:cut], axes[cut][part], *axes[cut + 1:]],
                             out[(slice(None),) * cut + (part,)])
            return
        around = np.empty(list(map(len, spans)), self.dtype)
        self._fill(array, spans, around)
        for number in sparse:
            around = around.take(np.array(axes[number]) - spans[number].start, number)
        out[...] = around

    def _fill(self, array: Array, spans: list[range], out: Values) -> None:
        if array.dtype == self.dtype and all(span.step == 1 for span in spans):
            region = Box((span.start for span in spans), out.shape)
            for gap in array.read(region, out, allow_gaps=True).uncovered:
                out[gap.slices(region.start)] = self.fill
            return
        found = array[tuple(slice(span.start, span.stop, span.step) for span in spans)]
        values = found.filled(0)
        if array.dtype.kind in "iu" and self.dtype.kind in "fc" and max(
                int(values.max()), -int(values.min())) > _EXACT_INTEGERS:
            raise Invalid(f"{self.name!r} has integers that {self.dtype} would round; open the run with "
                          f"fill_values={{{self.name!r}: ...}} to keep their type")
        out[...] = values
        if found.mask.any():
            out[found.mask] = self.fill


def _variable(name: str, found: dict[VersionOrigin, ArrayInfo], line: list[VersionOrigin],
              fill: Any) -> tuple[_Steps, tuple[int, ...]]:
    """The values, and the chunks that suit them."""
    if len({len(info.bounds.count) for info in found.values()}) > 1:
        raise Invalid(f"the array {name!r} changes its number of dimensions; name it in drop_variables")
    start = [min(axis) for axis in zip(*(info.bounds.start for info in found.values()))]
    stop = [max(axis) for axis in zip(*(info.bounds.stop for info in found.values()))]
    bounds = Box(start, (end - first for first, end in zip(start, stop)))
    dtype = np.result_type(*{info.dtype for info in found.values()})
    if fill is None:
        fill = np.nan
        if dtype.kind not in "fc" and (len(found) < len(line) or not all(
                _each(lambda version: fill_all(version.array(name).boxes(), bounds), line))):
            dtype = np.result_type(dtype, np.float32)
    elif dtype.kind not in "fc" and np.asarray(fill).astype(dtype).item() != fill:
        raise Invalid(f"the fill value {fill!r} does not fit {name!r}, which is {dtype}")
    newest, info = list(found.items())[-1]
    corner = newest.array(name).boxes(Box(info.bounds.start, [1] * len(start)))
    tile = tile_shape((corner or [bounds])[0].count, bounds.count, info.order, _CHUNK_BYTES // dtype.itemsize)
    versions = [version if version in found else None for version in line]
    return _Steps(name, versions, bounds, info.order, dtype, fill), (1, *tile)


def _labels(line: list[VersionInfo]) -> dict[str, Any]:
    ids = np.array([info.version for info in line], np.uint64)
    labels: dict[str, Any] = {"version": _Variable("step", ids)}
    if line[0].step is not None:
        labels["step"] = [info.step for info in line]
    if any(info.time is not None for info in line):
        labels["time"] = _Variable("step", np.array([info.time for info in line], float))
    return labels


class Backend(BackendEntrypoint):  # type: ignore[misc]
    description = "A run of the Cairn checkpoint store, with its steps as a dimension"

    def guess_can_open(self, filename_or_obj: object) -> bool:
        given = filename_or_obj
        return given.startswith(_SCHEME) if isinstance(given, str) else isinstance(given, Run)

    def open_dataset(self, filename_or_obj: str | Run, *, drop_variables: str | Iterable[str] | None = None,
                     config: str | os.PathLike[str] | None = None,
                     archive: str | os.PathLike[str] | None = None, prefix: str = "",
                     dims: Sequence[str] | Mapping[str, Sequence[str]] = (),
                     fill_values: Mapping[str, Any] | None = None, mask_and_scale: object = None,
                     decode_times: object = None, decode_timedelta: object = None, use_cftime: object = None,
                     concat_characters: object = None, decode_coords: object = None) -> Any:
        """No value is encoded, so the last six change nothing."""
        run = filename_or_obj
        if not isinstance(run, Run):
            with connect(config) if archive is None else open_archive(archive) as store:
                run, line = store._family.origin.use(partial(_find, given=os.fspath(run)))
        elif config is not None or archive is not None:
            raise Invalid("a Run has its store already; give config or archive only with a run's name")
        else:
            line = _line_of(run)
        origins = [VersionOrigin.of(run._family.origin, run.name, info) for info in line]
        arrays: dict[str, dict[VersionOrigin, ArrayInfo]] = {}
        for origin, infos in zip(origins, _each(lambda origin: origin.shared().arrays(prefix), origins)):
            for info in infos:
                arrays.setdefault(info.name, {})[origin] = info
        fill_values = fill_values or {}
        if unknown := {*fill_values, *(dims if isinstance(dims, Mapping) else ())} - arrays.keys():
            raise NotFound(f"no step of run {run.name!r} has an array {min(unknown)!r}")
        for name in [drop_variables] if isinstance(drop_variables, str) else drop_variables or ():
            arrays.pop(name, None)

        variables = {}
        spans: dict[str, range] = {}
        usual = AxisNames()
        for name in sorted(arrays):
            steps, chunks = _variable(name, arrays[name], origins, fill_values.get(name))
            names = usual.of(steps.bounds)
            given = (dims.get(name, ()) if isinstance(dims, Mapping) else dims)[:len(names)]
            names[:len(given)] = given
            for dim, span in zip(names, map(range, steps.bounds.start, steps.bounds.stop)):
                if spans.setdefault(dim, span) != span:
                    raise Invalid(f"the dimension {dim!r} is {span} in {name!r}, but {spans[dim]} elsewhere; "
                                  "give dims for each array by its name")
            names.insert(0, "step")
            variables[name] = _Variable(names, _Lazy(steps),
                                        encoding={"preferred_chunks": dict(zip(names, chunks))})
        coords = {dim: _Coordinate(dim, pandas.RangeIndex(span)) for dim, span in spans.items()}
        coords |= _labels(line)
        if taken := coords.keys() & variables.keys() - {"time", "version"}:
            raise Invalid(f"the array {min(taken)!r} has a dimension's name; name it in drop_variables")
        coords = {f"cairn_{name}" if name in variables else name: values for name, values in coords.items()}
        # Given as coordinates, these would lose their class.
        labels = {name: coords.pop(name) for name in list(coords) if isinstance(coords[name], _Variable)}
        return xarray.Dataset(variables | labels, coords, line[-1].attributes).set_coords(list(labels))
