"""Reads what include/cairn/amrex.hpp and amrex_particles.hpp save. Every vector is padded to three axes."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import lru_cache

import numpy as np
from numpy.typing import ArrayLike

from ._array import Array
from ._errors import Invalid, NotFound
from ._values import Box, Values
from ._version import Version

_FAR_ENDS = {"cartesian": (1, 1, 1), "cylindrical": (1, 1, 2 * np.pi), "spherical": (1, np.pi, 2 * np.pi)}
"""For the axes that a mesh lacks, in the order of AMReX's coordinate systems."""


def _padded(vectors: Values, fill: ArrayLike) -> Values:
    whole = np.empty((*vectors.shape[:-1], 3), vectors.dtype)
    whole[...] = fill
    whole[..., :vectors.shape[-1]] = vectors
    return whole


def _names(version: Version, name: str) -> list[str]:
    return version.read(f"{name}/components").decode(errors="surrogateescape").split("\0")[:-1]


@dataclass
class Level:
    array: Array
    first: Values
    """AMReX's index of the domain's first cell."""
    cells: Values
    boxes: Values
    """The start and stop of each, counted from that cell."""


class Hierarchy:
    def __init__(self, version: Version, name: str):
        if f"{name}/mesh" not in version:
            raise NotFound(f"{version._name} has no hierarchy {name!r} saved with a cairn::amr::Mesh")
        mesh = version.get(f"{name}/mesh")
        if mesh.ndim != 2 or mesh.shape[1] not in (9, 15, 21) or mesh[0, 0] != 1:
            raise Invalid(f"the block {name}/mesh is not a mesh")
        self.dimensions = int(mesh[0, 1])
        self.coordinates = list(_FAR_ENDS)[int(mesh[0, 2])]
        self.components = _names(version, name)
        firsts, lasts, low, high, periodic, ratios = mesh[:, 3:].reshape(len(mesh), -1, 6).transpose(2, 0, 1)
        self.low = _padded(low[0], [0])
        self.high = _padded(high[0], _FAR_ENDS[self.coordinates])
        self.periodic = tuple(map(bool, _padded(periodic[0], [0])))
        if (ratios != ratios[:, :1]).any() or (ratios[:-1] < 2).any():
            raise Invalid(f"yt needs each level refined alike along all axes, not by {ratios[:-1].tolist()}")
        self.ratios: list[int] = ratios[:-1, 0].astype(int).tolist()
        self.levels = [self._level(version, f"{name}/level/{depth}", first, last)
                       for depth, (first, last) in enumerate(zip(firsts.astype(int), lasts.astype(int)))]

    def _level(self, version: Version, name: str, first: Values, last: Values) -> Level:
        vectors = version.get(f"{name}/layout")[4:].reshape(-1, 2, self.dimensions)
        if vectors[0, 1].any():
            raise Invalid(f"yt needs values at the cells' centres, but {name} has them on faces or nodes")
        boxes = _padded(vectors[1:] - first, [0]) + [[0], [1]]
        return Level(version.array(name), first, _padded(last - first + 1, [1]), boxes)

    def read(self, component: str, places: Sequence[tuple[int, int]]) -> list[Values]:
        """Each place is a level and the number of a box."""
        index = self.components.index(component)
        found = {}
        for depth, level in enumerate(self.levels):
            numbers = [number for wanted, number in places if wanted == depth]
            starts, stops = level.boxes[numbers].transpose(1, 0, 2)
            counts = (stops - starts).tolist()
            regions = [Box((*start, index), (*count[:self.dimensions], 1))
                       for start, count in zip((starts[:, :self.dimensions] + level.first).tolist(), counts)]
            for number, count, region in zip(numbers, counts, level.array.read_many(regions)):
                found[depth, number] = region.values.reshape(count, order="A")
        return [found[place] for place in places]

    def finest_cells(self, positions: Values) -> Values:
        """For a row of each coordinate. What has left the domain counts as being at its edge."""
        cells = self.levels[-1].cells[:, None]
        scaled = (positions - self.low[:, None]) * (cells / (self.high - self.low)[:, None])
        found: Values = scaled.clip(0, cells - 1).astype(int)
        return found


class Particles:
    """A piece is what one rank had in one tile."""

    def __init__(self, version: Version, name: str, mesh: Hierarchy):
        header = version.get(f"{name}/particles").tolist()
        if len(header) != 5 or header[:2] != [1, mesh.dimensions]:
            raise Invalid(f"the block {name}/particles is not of particles in {mesh.dimensions} dimensions")
        _, self._dimensions, reals, ints, _ = header
        rows = [("reals", row) for row in range(self._dimensions, reals)]
        rows += [("ints", row) for row in range(ints)]
        names = _names(version, name) or ([f"real_comp{number}" for number in range(reals - self._dimensions)]
                                          + [f"int_comp{number}" for number in range(ints)])
        self._rows = {f"particle_{own}": row for own, row in zip(names, rows, strict=True)}
        self._axes = [f"particle_position_{axis}" for axis in "xyz"]
        self.fields = [*self._axes, "particle_id", "particle_cpu", *self._rows]
        self._middle = (mesh.low + mesh.high) / 2
        self._array = lru_cache(lambda part: version.array(f"{name}/{part}"))
        self.positions = lru_cache(64)(self._positions)

        has_any = any(info.name == f"{name}/ids" for info in version.arrays(f"{name}/ids"))
        self._pieces = self._array("ids").boxes() if has_any else []
        self.counts = [piece.count[-1] for piece in self._pieces]
        ends = np.empty((len(self._pieces), 1, 1, 1, 1, self._dimensions, 2))
        if has_any:
            regions = [Box(piece.start, ends.shape[1:]) for piece in self._pieces]
            self._array("bounds").read_many(regions, ends)
        self._least, self._greatest = (mesh.finest_cells(_padded(ends[:, 0, 0, 0, 0, :, end], self._middle).T)
                                       for end in (0, 1))

    def pieces_in(self, start: Values, stop: Values) -> Iterator[tuple[int, Values, Values]]:
        """Those that may have a particle in these cells of the finest level, with their first and last."""
        for piece in np.flatnonzero(((self._least < stop) & (self._greatest >= start)).all(0)):
            yield piece, self._least[:, piece], self._greatest[:, piece]

    def _read_rows(self, pieces: Sequence[int], part: str, first: int, rows: int = 1) -> list[Values]:
        regions = [Box((*self._pieces[piece].start[:4], first, 0), (1, 1, 1, 1, rows, self.counts[piece]))
                   for piece in pieces]
        return [region.values.ravel() for region in self._array(part).read_many(regions)]

    def _positions(self, piece: int) -> Values:
        positions = np.empty((3, self.counts[piece]))
        saved, = self._read_rows([piece], "reals", 0, self._dimensions)
        positions[:self._dimensions] = saved.reshape(self._dimensions, -1)
        positions[self._dimensions:] = self._middle[self._dimensions:, None]
        return positions

    def read(self, pieces: Sequence[int], field: str) -> list[Values]:
        if field in self._rows:
            return self._read_rows(pieces, *self._rows[field])
        if field in self._axes[:self._dimensions]:
            return self._read_rows(pieces, "reals", self._axes.index(field))
        if field in self._axes:
            return [np.full(self.counts[piece], self._middle[self._axes.index(field)]) for piece in pieces]
        # Below a bit that marks it as valid, AMReX packs an ID of 39 bits and a rank of 24.
        shift, bits = (24, 39) if field == "particle_id" else (0, 24)
        return [(ids.view(np.int64) >> shift) % (1 << bits) for ids in self._read_rows(pieces, "ids", 0)]
