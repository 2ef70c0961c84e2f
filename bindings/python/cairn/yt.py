"""Loads a hierarchy that the AMReX adapter has saved into yt. See docs/guides/analysis.md.

    import cairn.yt
    ds = cairn.yt.load(run.open(), "state", particles=["tracers"])
"""

import hashlib
from collections.abc import Callable, Iterable, Iterator
from typing import Any, TypeVar

import numpy as np
from yt.data_objects.static_output import Dataset
from yt.frontends.boxlib.api import BoxlibFieldInfo, BoxlibGrid
from yt.geometry.grid_geometry_handler import GridIndex
from yt.utilities.io_handler import BaseIOHandler

from ._amrex import Hierarchy, Particles
from ._errors import Invalid
from ._values import Values
from ._version import Version

__all__ = ["load"]

_FLUID = "boxlib"
"""As in a plotfile, so that the same scripts work."""
_BATCH_VALUES = 4 << 20
_Item = TypeVar("_Item")
_Field = tuple[str, str]


class _Covering:
    """For yt's covering grids, which take every ratio to be 2."""

    _skip_add = True  # Other datasets keep yt's own classes.
    _min_level = 0  # yt's search for a finer level to start from has too narrow a margin.

    def _setup_data_source(self: Any, *state: Any) -> None:
        super()._setup_data_source(*state)  # type: ignore[misc]
        source = state[0].data_source if state else self._data_source
        source.uncounted_refinements = self.ds.level_offsets.take(source.max_level, mode="clip")

    def _update_level_state(self: Any, state: Any) -> None:
        """yt interpolates as if a coarse cell's centre were one fine cell from its edge."""
        if state.current_level < self.level:
            ratio = self.ds.relative_refinement(state.current_level, state.current_level + 1)
            state.global_startindex = state.global_startindex + 0.5 - 1 / ratio
        super()._update_level_state(state)  # type: ignore[misc]


class _Grid(BoxlibGrid):  # type: ignore[misc]
    def select_ires(self, source: Any) -> Any:
        return super().select_ires(source) - getattr(source, "uncounted_refinements", 0)


class _Index(GridIndex):  # type: ignore[misc]
    grid = _Grid
    raw_fields = ()

    def __init__(self, ds: Any, dataset_type: str):
        self.dataset_type = dataset_type
        super().__init__(ds, dataset_type)

    def _count_grids(self) -> None:
        self.dataset = self.ds
        self.num_grids = sum(len(level.boxes) for level in self.ds.saved.levels)

    def _parse_index(self) -> None:
        saved: Hierarchy = self.ds.saved
        self.max_level = len(saved.levels) - 1
        self.level_dds = np.array([(saved.high - saved.low) / level.cells for level in saved.levels])
        self.firsts = np.cumsum([0] + [len(level.boxes) for level in saved.levels])
        depths = np.repeat(np.arange(len(saved.levels)), np.diff(self.firsts))
        starts, stops = np.concatenate([level.boxes for level in saved.levels]).transpose(1, 0, 2)
        self.grid_start_index = np.ascontiguousarray(starts)
        self.grid_levels[:, 0] = depths
        self.grid_dimensions[:] = stops - starts
        self.grid_left_edge.d[:] = saved.low + starts * self.level_dds[depths]
        self.grid_right_edge.d[:] = saved.low + stops * self.level_dds[depths]
        self.grids = np.empty(self.num_grids, object)
        for number, depth in enumerate(depths.tolist()):
            self.grids[number] = self.grid(number, -1, index=self)
            self.grids[number].Level = depth

    def _populate_grid_objects(self) -> None:
        saved: Hierarchy = self.ds.saved
        for depth, ratio in enumerate(saved.ratios):
            starts, stops = np.ascontiguousarray(saved.levels[depth].boxes.transpose(1, 2, 0) * ratio)
            for child, (start, stop) in enumerate(saved.levels[depth + 1].boxes, self.firsts[depth + 1]):
                meets = ((starts < stop[:, None]) & (stops > start[:, None])).all(0)
                for parent in (np.flatnonzero(meets) + self.firsts[depth]).tolist():
                    self.grids[parent]._children_ids.append(child)
                    self.grids[child]._parent_id.append(parent)
        for grid in self.grids:
            grid._prepare_grid()
            grid._setup_dx()

    def _detect_output_fields(self) -> None:
        self.field_list = [(_FLUID, name) for name in self.ds.saved.components]
        self.field_list += [(kind, name) for kind, saved in self.ds.species.items() for name in saved.fields]

    def _get_particle_type_counts(self) -> dict[str, int]:
        return {kind: sum(saved.counts) for kind, saved in self.ds.species.items()}


def _batches(items: Iterable[_Item], size: Callable[[_Item], int]) -> Iterator[list[_Item]]:
    batch, values = [], 0
    for item in items:
        batch.append(item)
        values += size(item)
        if values >= _BATCH_VALUES:
            yield batch
            batch, values = [], 0
    if batch:
        yield batch


class _Reader(BaseIOHandler):  # type: ignore[misc]
    _dataset_type = "cairn"

    def io_iter(self, chunks: Iterable[Any], fields: list[_Field]) -> Iterator[tuple[_Field, Any, Values]]:
        every = (grid for chunk in chunks for grid in chunk.objs)
        for grids in _batches(every, lambda grid: int(grid.ActiveDimensions.prod())):
            places = [(grid.Level, grid.id - self.ds.index.firsts[grid.Level]) for grid in grids]
            for field in fields:
                for grid, values in zip(grids, self.ds.saved.read(field[1], places)):
                    yield field, grid, values.astype(float, copy=False)

    def _picks(self, chunks: list[Any], saved: Particles) -> Iterator[tuple[int, Values | slice]]:
        """To yt, a particle belongs to the finest grid that holds it, whichever had it when it was saved."""
        for grid in (grid for chunk in chunks for grid in chunk.objs):
            start, count = grid.start_index[:, None], grid.ActiveDimensions[:, None]
            scale = (self.ds.saved.levels[-1].cells // self.ds.saved.levels[grid.Level].cells)[:, None]
            for piece, *ends in saved.pieces_in(start * scale, (start + count) * scale):
                first, last = (np.stack(ends, 1) // scale - start).T
                own = grid.child_mask[tuple(map(slice, first.clip(0), last + 1))]
                if own.size == np.prod(last - first + 1.0) and own.all():
                    yield piece, slice(None)
                elif own.any():
                    cells = self.ds.saved.finest_cells(saved.positions(piece)) // scale - start
                    inside = np.flatnonzero(((cells >= 0) & (cells < count)).all(0))
                    yield piece, inside[grid.child_mask[tuple(cells[:, inside])]]

    def _read_particle_coords(self, chunks: Iterable[Any], ptf: dict[str, list[str]]) -> Iterator[Any]:
        chunks = list(chunks)
        for kind in ptf:
            for piece, chosen in self._picks(chunks, saved := self.ds.species[kind]):
                yield kind, tuple(row[chosen] for row in saved.positions(piece)), 0.0

    def _read_particle_fields(self, chunks: list[Any], ptf: dict[str, list[str]],
                              selector: Any) -> Iterator[tuple[_Field, Values]]:
        for kind, names in ptf.items():
            saved: Particles = self.ds.species[kind]
            for picks in _batches(self._picks(chunks, saved), lambda pick: saved.counts[pick[0]]):
                def column(name: str) -> Values:
                    pieces, chosen = zip(*picks)
                    return np.concatenate([row[own] for row, own in zip(saved.read(pieces, name), chosen)])

                mask = slice(None)
                if not getattr(selector, "is_all_data", False):
                    mask = selector.select_points(*(column(f"particle_position_{x}") for x in "xyz"), 0.0)
                if mask is not None:
                    yield from (((kind, name), column(name)[mask]) for name in names)


class CairnDataset(Dataset):  # type: ignore[misc]
    _index_class = _Index
    _field_info_class = BoxlibFieldInfo
    fluid_types = ("gas", "deposit", "index", _FLUID)

    def __new__(cls, *_: object) -> "CairnDataset":
        """Passes by yt's cache, which knows only files."""
        return object.__new__(cls)

    def __init__(self, version: Version, name: str, particles: list[str], options: dict[str, Any]):
        self._arguments = version, name, particles, options
        self.saved = Hierarchy(version, name)
        self.species = {kind: Particles(version, kind, self.saved) for kind in particles}
        self.particle_types = self.particle_types_raw = tuple(particles)
        super().__init__(f"{version._origin.run}_{version.id}".replace("/", "_"), "cairn", **options)

    def __reduce__(self) -> tuple[Any, ...]:
        return CairnDataset, self._arguments

    @classmethod
    def _is_valid(cls, *_: object, **__: object) -> bool:
        return False

    @property
    def unique_identifier(self) -> str:
        return hashlib.sha256(repr((self._arguments[0]._origin, self._arguments[1:])).encode()).hexdigest()

    def _parse_parameter_file(self) -> None:
        saved, info = self.saved, self._arguments[0].info
        self.parameters.update(info.attributes, step=info.step)
        self.current_time = info.time or 0.0
        self.dimensionality = saved.dimensions
        self.geometry = saved.coordinates
        self.domain_left_edge, self.domain_right_edge = saved.low.copy(), saved.high.copy()
        self.domain_dimensions = saved.levels[0].cells
        self._periodicity = saved.periodic
        self.cosmological_simulation = 0
        self.current_redshift = self.omega_lambda = self.omega_matter = self.hubble_constant = 0.0
        # yt has one ratio, and counts a larger one as several levels.
        self.ref_factors = saved.ratios
        self.refine_by = min(saved.ratios, default=2)
        powers = [round(np.log(ratio) / np.log(self.refine_by)) for ratio in saved.ratios]
        if [self.refine_by ** power for power in powers] != saved.ratios:
            raise Invalid(f"yt needs ratios that are powers of the least, not {saved.ratios}")
        self.level_offsets = np.cumsum([0] + [power - 1 for power in powers])

    def _add_object_class(self, name: str, base: type) -> None:
        covers = name in ("covering_grid", "smoothed_covering_grid") and set(self.saved.ratios) - {2}
        super()._add_object_class(name, type(base.__name__, (_Covering, base), {}) if covers else base)

    def relative_refinement(self, coarse: int, fine: int) -> Any:
        offsets = self.level_offsets.take([coarse, fine], mode="clip").tolist()
        return self.refine_by ** int(fine - coarse + offsets[1] - offsets[0])

    def _set_code_unit_attributes(self) -> None:
        for name, unit in {"length": "cm", "mass": "g", "time": "s", "velocity": "cm/s"}.items():
            if not hasattr(self, f"{name}_unit"):
                setattr(self, f"{name}_unit", self.quan(1.0, unit))


def load(version: Version, name: str, particles: Iterable[str] = (), **options: Any) -> Any:
    """A yt dataset that reads grids as they are needed. Its fields have the names of a plotfile's.

    `options` are yt's `units_override` and `unit_system`.
    """
    kinds = [particles] if isinstance(particles, str) else list(particles)
    return CairnDataset(version, name, kinds, options)
