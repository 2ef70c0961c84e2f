"""A block as an array that reads only what is sliced."""

from math import prod
from typing import Any

import numpy as np
from numpy.typing import DTypeLike

from . import _native
from ._errors import Invalid
from ._origin import VersionOrigin
from ._outs import fill
from ._records import dtype_of
from ._slicing import Index, Piece, ascending, by_position, dense_strides, pieces, shape_of
from ._values import Values, check_out


class Block:
    """Indexed as in NumPy, by integers, slices and an ellipsis. Plain bytes are one dimension of uint8."""

    __slots__ = ("_version", "_origin", "key", "nbytes", "_kind", "shape")

    def __init__(self, version: _native.Version, origin: VersionOrigin, key: str, nbytes: int,
                 kind: int | str, shape: tuple[int, ...]):
        self._origin = origin
        self._version = version
        self.key = key
        self.nbytes = nbytes
        self._kind = kind
        self.shape = shape or (nbytes // self.dtype.itemsize,)

    @property
    def dtype(self) -> np.dtype[Any]:
        return dtype_of(self._kind)

    @property
    def ndim(self) -> int:
        return len(self.shape)

    @property
    def size(self) -> int:
        return prod(self.shape)

    def read(self, index: Index = ..., out: Values | None = None) -> Values:
        """The same as indexing. `out` must have the result's type and shape, and may have any strides."""
        chosen = by_position(index, list(map(range, self.shape)))
        shape = shape_of(chosen)
        out = np.empty(shape, self.dtype) if out is None else check_out(out, shape, self.dtype)
        strides = dense_strides(self.shape, out.itemsize)

        def read(places: list[Values]) -> None:
            axes, view = ascending(chosen, np.asarray(places[0]))
            for piece, in_place in pieces(axes, strides, view):
                self._fill(piece, in_place, strides, view[piece.where])

        fill((out,), read)
        return out

    def _fill(self, piece: Piece, in_place: bool, strides: list[int], out: Values) -> None:
        first = sum(axis[0] * stride for axis, stride in zip(piece.axes, strides))
        if in_place and not out.flags.c_contiguous:
            return self._version.read_strided(self.key, first, out)
        steps = [axis.step * stride if len(axis) > 1 else 0 for axis, stride in zip(piece.axes, strides)]
        offsets = np.array([first], np.int64)
        for count, step in zip(out.shape[:piece.outer], steps):
            offsets = np.add.outer(offsets, np.arange(count) * step)
        spans = out if in_place else np.empty(piece.spans * piece.span_bytes, np.uint8)
        self._version.read_spans(self.key, offsets, spans)
        if not in_place:
            spacing = dense_strides(out.shape[:piece.outer], piece.span_bytes) + steps[piece.outer:]
            out[...] = np.ndarray(out.shape, self.dtype, spans, strides=spacing)

    def __getitem__(self, index: Index) -> Any:
        """An array, or a number if every axis has an integer."""
        values = self.read(index)
        return values if values.ndim else values[()]

    def __array__(self, dtype: DTypeLike = None, copy: bool | None = None) -> Values:
        if copy is False:
            raise Invalid("a block is not in memory, so it cannot be viewed without a copy")
        return np.asarray(self.read(), dtype)

    def __reduce__(self) -> tuple[Any, ...]:
        return self._origin.block, (self.key,)

    def __len__(self) -> int:
        return self.shape[0]

    def __repr__(self) -> str:
        return f"<cairn.Block {self.key!r}: {self.dtype} of shape {self.shape}>"
