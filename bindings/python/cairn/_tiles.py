"""How tools cut an array into equal chunks, and what they must know of its gaps."""

from collections.abc import Iterable, Sequence
from math import prod

from ._values import Box


def tile_shape(box: Sequence[int], whole: Sequence[int], order: str, cells: int) -> tuple[int, ...]:
    """At most `cells`: a slab of a box of that shape, or several such boxes, so no frame is read twice."""
    tile = [max(count, 1) for count in box]
    slowest_first = range(len(tile))[::1 if order == "C" else -1]
    for axis in slowest_first:
        while prod(tile) > cells and tile[axis] > 1:
            tile[axis] = (tile[axis] + 1) // 2
    while 2 * prod(tile) <= cells and (short := [axis for axis in slowest_first if tile[axis] < whole[axis]]):
        axis = min(reversed(short), key=tile.__getitem__)
        tile[axis] = min(2 * tile[axis], whole[axis])
    return tuple(tile)


def fill_all(boxes: Iterable[Box], bounds: Box) -> bool:
    """For boxes within the bounds that do not overlap."""
    return sum(prod(box.count) for box in boxes) == prod(bounds.count)


class AxisNames:
    """Arrays share a dimension if they have the same coordinates along the same axis."""

    def __init__(self) -> None:
        self._known: dict[int, dict[range, int]] = {}

    def of(self, bounds: Box) -> list[str]:
        names = []
        for axis, span in enumerate(map(range, bounds.start, bounds.stop)):
            spans = self._known.setdefault(axis, {})
            number = spans.setdefault(span, len(spans))
            names.append(f"dim_{axis}_{number}" if number else f"dim_{axis}")
        return names
