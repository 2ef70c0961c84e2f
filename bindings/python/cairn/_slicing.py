"""Turns a NumPy index into reads that fetch only the frames that it touches, in bounded memory."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from math import prod
from operator import index as as_int
from types import EllipsisType
from typing import SupportsIndex, TypeAlias

import numpy as np

from ._values import Values

Part: TypeAlias = SupportsIndex | slice | EllipsisType
Index: TypeAlias = Part | tuple[Part, ...]

GAP_BYTES = 64 << 10
"""No frame fits in a smaller gap, so reading across one fetches nothing more."""
SCRATCH_BYTES = 16 << 20
MOST_SPANS = 1 << 16


def per_axis(index: Index, ndim: int) -> list[int | slice]:
    """Fills in the ellipsis and the axes that are left out."""
    given = index if isinstance(index, tuple) else (index,)
    named = sum(part is not ... for part in given)
    if named > ndim or len(given) > named + 1:
        raise IndexError(f"{index!r} has too many indices for {ndim} dimensions")
    parts: list[int | slice] = []
    for part in given:
        if isinstance(part, EllipsisType):
            parts += [slice(None)] * (ndim - named)
        elif isinstance(part, slice):
            parts.append(part)
        elif (isinstance(part, (bool, np.bool_)) or not hasattr(part, "__index__")
              or getattr(part, "shape", None)):
            raise TypeError(f"an index is made of integers, slices and ..., not {type(part).__name__}")
        else:
            parts.append(as_int(part))
    return parts + [slice(None)] * (ndim - len(parts))


def by_position(index: Index, axes: Sequence[range]) -> list[int | range]:
    """What the index picks from each axis, by NumPy's rules."""
    chosen: list[int | range] = []
    for part, axis in zip(per_axis(index, len(axes)), axes):
        if isinstance(part, int) and not -len(axis) <= part < len(axis):
            raise IndexError(f"index {part} is outside an axis of {len(axis)}")
        chosen.append(axis[part])
    return chosen


def shape_of(chosen: Sequence[int | range]) -> tuple[int, ...]:
    return tuple(len(axis) for axis in chosen if isinstance(axis, range))


def ascending(chosen: Sequence[int | range], out: Values) -> tuple[list[range], Values]:
    """The choice as a rising range on every axis, and the view of `out` that goes with that."""
    view = out[tuple(None if isinstance(axis, int) else slice(None, None, 1 if axis.step > 0 else -1)
                     for axis in chosen)]
    return [range(axis, axis + 1) if isinstance(axis, int) else axis if axis.step > 0 else axis[::-1]
            for axis in chosen], view


def dense_strides(shape: Sequence[int], itemsize: int) -> list[int]:
    return [itemsize * prod(shape[axis + 1:]) for axis in range(len(shape))]


@dataclass(frozen=True, slots=True)
class Piece:
    """A part of a selection. Each position on its first `outer` axes has one span, which is read whole."""

    axes: list[range]
    where: tuple[slice, ...]
    """Its place in the selection."""
    outer: int
    span_bytes: int

    @property
    def spans(self) -> int:
        return prod(len(axis) for axis in self.axes[:self.outer])


def _piece(axes: list[range], where: list[range], strides: Sequence[int]) -> Piece:
    outer, span_bytes = len(axes), strides[-1]
    while outer > 0:
        axis, stride = axes[outer - 1], strides[outer - 1]
        if len(axis) > 1 and axis.step * stride - span_bytes >= GAP_BYTES:
            break
        span_bytes += (axis[-1] - axis[0]) * stride
        outer -= 1
    return Piece(axes, tuple(slice(part.start, part.stop) for part in where), outer, span_bytes)


def pieces(axes: list[range], strides: Sequence[int], out: Values) -> Iterator[tuple[Piece, bool]]:
    """Cuts up a selection from memory with these dense strides. Says if each piece needs no scratch."""
    todo = [[range(len(axis)) for axis in axes]] if out.size else []
    while todo:
        where = todo.pop()
        piece = _piece([axis[part.start:part.stop] for axis, part in zip(axes, where)], where, strides)
        target = out[piece.where]
        total = piece.spans * piece.span_bytes
        in_place = total == target.nbytes and (piece.spans == 1 or target.flags.c_contiguous)
        if piece.spans <= MOST_SPANS and (in_place or total <= SCRATCH_BYTES):
            yield piece, in_place
            continue
        cut = next(axis for axis, part in enumerate(where) if len(part) > 1)
        half = len(where[cut]) // 2
        todo += [[*where[:cut], part, *where[cut + 1:]] for part in (where[cut][half:], where[cut][:half])]
