"""An array in a global index space."""

from collections.abc import Iterable, Sequence
from itertools import product
from math import prod
from operator import index as as_int
from typing import TYPE_CHECKING, Any, NamedTuple, NoReturn

import numpy as np
from numpy.typing import DTypeLike

from . import _native
from ._device import DeviceArray, any_on_device, by_device
from ._errors import Invalid
from ._origin import VersionOrigin
from ._slicing import Index, Piece, ascending, by_position, dense_strides, per_axis, pieces, shape_of
from ._values import Box, Values, array_info, check_out


class Region(NamedTuple):
    values: Values
    uncovered: list[Box]
    """The parts that no box covers. Their cells are left alone in an `out`, and otherwise are NaN or 0."""


def _choose(part: int | slice, first: int, end: int) -> int | range:
    if isinstance(part, int):
        return part
    step = 1 if part.step is None else as_int(part.step)
    start, stop = (first, end) if step > 0 else (end - 1, first - 1)
    return range(start if part.start is None else part.start, stop if part.stop is None else part.stop, step)


class Array:
    """Indexed by integers, slices and an ellipsis, which hold coordinates: -1 is the cell before 0.

    A slice's open ends are the array's bounds. The result is a masked array, whose mask is the cells that no
    box covers. So that nothing takes it for a NumPy array, it has no `shape`; its view() has.
    """

    def __init__(self, native: _native.Array, origin: VersionOrigin):
        self._origin = origin
        self._native = native
        info = array_info(*native.info())
        self.name = info.name
        self.dtype = info.dtype
        self.bounds = info.bounds
        self.order = info.order
        self.ndim = len(info.bounds.count)
        self._blank = self.dtype.type(np.nan if self.dtype.kind in "fc" else 0)

    def view(self) -> "ArrayView":
        """The bounds, indexed as in NumPy, for dask and other code that expects that. It reads nothing."""
        return ArrayView(self)

    def boxes(self, region: Box | None = None) -> list[Box]:
        """The boxes as they were put: all, or those that meet `region`."""
        return [Box(*box) for box in self._native.boxes(region)]

    def cell(self, at: Iterable[int]) -> Any:
        """A plain number, or None if no box covers the cell."""
        value = np.empty((1,) * self.ndim, self.dtype)
        uncovered, = self._native.read_into(((at, value),), True, None)
        return None if uncovered else value.item()

    def read(self, region: Box | None = None, out: Values | DeviceArray | None = None, *,
             allow_gaps: bool = False) -> Region:
        """A region, by default the bounds. `out` must have its type and shape, and may have any strides.

        With an `out`, a cell that no box covers raises NotFound, unless `allow_gaps` is set.
        """
        return self.read_many([self.bounds if region is None else region], [out], allow_gaps=allow_gaps)[0]

    def read_many(self, regions: Iterable[Box], out: Iterable[Values | DeviceArray | None] | None = None, *,
                  allow_gaps: bool = False) -> list[Region]:
        """Does all reads at once, fetching each frame one time."""
        regions = list(regions)
        outs: Sequence[Any] = [None] * len(regions) if out is None else list(out)
        if not all(isinstance(region, Box) for region in regions):
            raise TypeError("a region must be a cairn.Box; index the array to read by slices")
        if len(outs) != len(regions):
            raise Invalid(f"there are {len(regions)} regions, but out has {len(outs)} arrays")
        arrays = [np.empty(region.count, self.dtype, self.order) if given is None else given
                  for region, given in zip(regions, outs)]
        allow_gaps = allow_gaps or all(given is None for given in outs)
        gaps: dict[int, list[Box]] = {}
        groups = by_device(enumerate(arrays)) if any_on_device(arrays) else {None: list(enumerate(arrays))}
        for device, reads in groups.items():
            places = ((regions[i].start, check_out(into, regions[i].count, self.dtype)) for i, into in reads)
            gaps |= {i: [Box(*box) for box in boxes] for (i, _), boxes
                     in zip(reads, self._native.read_into(places, allow_gaps, device)) if boxes}
        for i, boxes in gaps.items():
            for box in boxes if outs[i] is None else ():
                arrays[i][box.slices(regions[i].start)] = self._blank
        return [Region(values, gaps.get(i, [])) for i, values in enumerate(arrays)]

    def __getitem__(self, index: Index) -> Any:
        """A masked array. If every axis has an integer, a number or numpy.ma.masked."""
        return self._pick(list(map(_choose, per_axis(index, self.ndim), self.bounds.start, self.bounds.stop)))

    def _pick(self, chosen: list[int | range]) -> Any:
        values = np.empty(shape_of(chosen), self.dtype, self.order)
        mask = np.zeros(values.shape, bool, self.order)
        axes, target = ascending(chosen, values)
        if self._fill(axes, target, ascending(chosen, mask)[1]):
            np.copyto(values, self._blank, where=mask)
            masked: Values = np.ma.MaskedArray(values, mask)  # type: ignore[no-untyped-call]
        else:
            masked = np.ma.MaskedArray(values)  # type: ignore[no-untyped-call]
        return masked if masked.ndim else masked[()]

    def _fill(self, axes: list[range], out: Values, mask: Values) -> bool:
        """Returns whether any cell is uncovered."""
        if all(axis.step == 1 for axis in axes):
            start = [axis.start for axis in axes]
            uncovered, = self._native.read_into(((start, out),), True, None)
            for box in uncovered:
                mask[Box(*box).slices(start)] = True
            return bool(uncovered)
        # Steps are planned with the slowest axis first, as if the array were one box.
        flip = slice(None, None, 1 if self.order == "C" else -1)
        axes = axes[flip]
        out, mask = (out, mask) if self.order == "C" else (out.T, mask.T)
        extents = [max(count, axis.stop - axis.start) for count, axis in zip(self.bounds.count[flip], axes)]
        for piece, _ in pieces(axes, dense_strides(extents, self.dtype.itemsize), out):
            self._fill_piece(piece, flip, out[piece.where], mask[piece.where])
        return bool(mask.any())

    def _fill_piece(self, piece: Piece, flip: slice, out: Values, mask: Values) -> None:
        """Reads the region around each span, and picks the cells from those."""
        outer, inner = piece.axes[:piece.outer], piece.axes[piece.outer:]
        around = [1] * len(outer) + [axis[-1] - axis[0] + 1 for axis in inner]
        values = np.empty((piece.spans, *around), self.dtype)
        gaps = np.zeros(values.shape, bool)
        starts = list(product(*outer, *(axis[:1] for axis in inner)))
        order = range(self.ndim)[flip]
        reads = ((at[flip], span.transpose(order)) for at, span in zip(starts, values))
        found = self._native.read_into(reads, True, None)
        for at, span, uncovered in zip(starts, gaps, found):
            for box in uncovered:
                span[Box(*box).slices(at[flip])[flip]] = True
        picks = (slice(None),) * (1 + len(outer)) + tuple(slice(None, None, axis.step) for axis in inner)
        out[...] = values[picks].reshape(out.shape)
        mask[...] = gaps[picks].reshape(out.shape)

    def __array__(self, dtype: DTypeLike = None, copy: bool | None = None) -> Values:
        if copy is False:
            raise Invalid("an array is not in memory, so it cannot be viewed without a copy")
        values, uncovered = self.read()
        if uncovered:
            raise Invalid(f"no box of {self.name!r} covers {uncovered[0]}; use [...] for a masked array")
        return np.asarray(values, dtype)

    def __reduce__(self) -> tuple[Any, ...]:
        return self._origin.array, (self.name,)

    if not TYPE_CHECKING:
        @property
        def shape(self) -> NoReturn:
            raise AttributeError("a cairn.Array is indexed by coordinates, so it has no shape; "
                                 "use its view(), which is indexed as in NumPy, or bounds.count")

    __iter__ = None  # Indexing never runs out, so iteration by it would never end.

    def __repr__(self) -> str:
        return f"<cairn.Array {self.name!r}: {self.dtype} in {self.bounds}>"


class ArrayView:
    """An Array's bounds, indexed as in NumPy: 0 is the first cell and -1 the last. Gaps are masked."""

    def __init__(self, array: Array):
        self._array = array
        self.dtype = array.dtype
        self.shape = array.bounds.count
        self.ndim = array.ndim
        self.size = prod(self.shape)

    def __getitem__(self, index: Index) -> Any:
        bounds = self._array.bounds
        return self._array._pick(by_position(index, list(map(range, bounds.start, bounds.stop))))

    def __array__(self, dtype: DTypeLike = None, copy: bool | None = None) -> Values:
        return self._array.__array__(dtype, copy)

    def __len__(self) -> int:
        return self.shape[0]

    def __repr__(self) -> str:
        return f"<cairn.ArrayView of {self._array.name!r}: {self.dtype} of shape {self.shape}>"
