"""Arrays in a global index space."""

import random
import subprocess
from itertools import product
from typing import Any, Literal

import numpy as np
import pytest

import cairn
from cairn import Box

from .support import FRAME_BYTES, assert_same, by_whole_frames, bytes_received, noise

ORIGIN = (-10, 0, 5)
HOLE = Box((10, 60, 5), (20, 60, 80))


def save_mesh(run: cairn.Run, order: Literal["C", "F"]) -> Any:
    """Saves eight boxes but one, each from memory with ghost cells. Returns the masked whole."""
    whole = noise(40, 120, 160)
    mask = np.zeros(whole.shape, bool)
    mask[HOLE.slices(ORIGIN)] = True
    with run.begin(1) as tx:
        for start in product((-10, 10), (0, 60), (5, 85)):
            if start != HOLE.start:
                padded = np.asarray(np.pad(whole[Box(start, HOLE.count).slices(ORIGIN)], 1), order=order)
                tx.put_box("density", start, padded[1:-1, 1:-1, 1:-1])
    return np.where(mask, np.nan, whole)


@pytest.mark.parametrize("order", "CF")
def test_slices_are_coordinates_and_gaps_are_masked(run: cairn.Run, order: Literal["C", "F"]) -> None:
    margin = 3
    padded = np.pad(save_mesh(run, order), margin, constant_values=np.nan)
    array = run.open(1).array("density")
    assert (array.bounds, array.order, array.dtype) == (Box(ORIGIN, (40, 120, 160)), order, padded.dtype)
    draw = random.Random(2)
    for _ in range(100):
        index: list[int | slice] = []
        local: list[int | slice] = []
        for first, count in zip(ORIGIN, array.bounds.count):
            step = draw.choice([1, 1, 1, 2, -1, -9, 17])
            start, stop = sorted((draw.randint(1, count + 5) for _ in range(2)), reverse=step < 0)
            shift = first - margin
            single = draw.random() < 0.3 and bool(index)
            index.append(start + shift if single else slice(start + shift, stop + shift, step))
            local.append(start if single else slice(start, stop, step))
        got, wanted = array[tuple(index)], padded[tuple(local)]
        assert np.array_equal(got.data, wanted, equal_nan=True), index
        assert np.array_equal(np.broadcast_to(got.mask, got.shape), np.isnan(wanted)), index
    assert_same(array[-1, ::-1].data, padded[12, 122:2:-1, 3:-3])
    assert array[-10, 0, 5] == array.cell(ORIGIN) == padded[3, 3, 3]
    assert array[HOLE.start] is np.ma.masked and array.cell(HOLE.start) is None
    pytest.raises(cairn.Invalid, np.asarray, array).match("covers")


@pytest.mark.parametrize("start", [(0, 0), (4, 4), (-3, 2)])
def test_what_has_a_shape_is_indexed_as_in_numpy(run: cairn.Run, start: tuple[int, int]) -> None:
    values = noise(8, 6)
    with run.begin(1) as tx:
        tx.put_box("rho", start, values)
        tx.put("rho", values)
    array = run.open(1).array("rho")
    pytest.raises(AttributeError, getattr, array, "shape").match("view")
    like: Any
    index: Any
    for like in (array.view(), run.open(1)["rho"]):
        assert (like.shape, like.ndim, like.size, len(like)) == (values.shape, 2, 48, 8)
        for index in np.s_[0, -1, :4, -3:, 4:99, 0:0, ::-3, 5:2, ..., (0, -1), (slice(-99, 2), slice(4, 8))]:
            assert_same(np.asarray(like[index]), np.asarray(values[index]))
        assert_same(np.asarray(like), values)
        pytest.raises(IndexError, like.__getitem__, 8)
        pytest.raises(IndexError, like.__getitem__, (0, -7))


def test_regions_fill_any_memory_and_report_the_uncovered(run: cairn.Run) -> None:
    whole = save_mesh(run, "C")
    version = run.open(1)
    array = version.array("density")
    padded = np.full((42, 122, 162), 7.0, order="F")
    inner = padded[1:-1, 1:-1, 1:-1]
    with pytest.raises(cairn.NotFound, match="no box of the array"):
        array.read(out=inner)
    with pytest.raises(cairn.NotFound, match="no box of the array"):
        array.read_many([array.bounds], [inner])
    _, uncovered = array.read(out=inner, allow_gaps=True)
    assert_same(padded, np.pad(np.nan_to_num(whole, nan=7), 1, constant_values=7))
    assert sum(np.prod(box.count) for box in uncovered) == np.prod(HOLE.count)

    regions = [Box((0, 50, 80), (15, 20, 10)), Box(ORIGIN, (2, 0, 2))]
    for region, (values, _) in zip(regions, array.read_many(regions), strict=True):
        assert np.array_equal(values, whole[region.slices(ORIGIN)], equal_nan=True)
    assert len(array.boxes()) == 7 and array.boxes(Box(ORIGIN, (1, 1, 1))) == [Box(ORIGIN, HOLE.count)]
    assert version.arrays("den") == [cairn.ArrayInfo("density", array.dtype, array.bounds, "C")]
    pytest.raises(cairn.Invalid, array.read, Box((0,), (1,)))
    pytest.raises(cairn.Invalid, array.read, HOLE, np.empty(HOLE.count, "f4"))
    pytest.raises(cairn.NotFound, version.array, "pressure")


@pytest.mark.parametrize("index, frames", [(np.s_[3, 5, 7], 1), (np.s_[:, 2], 16), (np.s_[::8, :, 1], 8)])
def test_a_slice_fetches_only_its_frames(run: cairn.Run, index: Any, frames: int) -> None:
    values = noise(16, 1024, 128, dtype="i8")  # Each plane is four frames.
    with run.begin(1) as tx:
        tx.put_box("cube", (0, 0, 0), values)
    array = by_whole_frames(run).array("cube")
    before = bytes_received()
    assert np.array_equal(array[index], values[index])
    assert 0.5 < (bytes_received() - before) / FRAME_BYTES < frames + 0.5


def test_overlapping_boxes_abort(run: cairn.Run) -> None:
    with pytest.raises(cairn.Aborted, match="overlap"), run.begin(1) as tx:
        tx.put_box("line", [0], np.zeros(4))
        tx.put_box("line", [3], np.zeros(4))


def test_history_through_a_change_of_dimensions(run: cairn.Run) -> None:
    for version, shape in enumerate([(2,), (2, 2), (2,)], 1):
        with run.begin(version) as tx:
            tx.put_box("u", [0] * len(shape), np.full(shape, version))
    assert [one.value for one in run.history("u", [1])] == [1, None, 3]
    assert [one.value for one in run.history("u", [1, 1])] == [None, 2, None]
    with pytest.raises(cairn.Invalid, match="dimensions"):
        run.history("u", [1, 1, 1])


def test_history_follows_the_line_and_refuses_a_misspelt_name(run: cairn.Run) -> None:
    def save(step: int, back_to: int | None = None) -> None:
        with run.begin_next(step=step, history="branch" if back_to else "check", from_=back_to) as tx:
            tx.put_box("density", [0], np.array([step]))
            tx.put("notes", b"a block")

    for step in (60, 80, 100):
        save(step)
    save(90, back_to=1)
    save(95)
    assert [one.value for one in run.history("density", [0])] == [60, 90, 95]
    assert [(info.parent, info.abandoned) for info in run.versions()] == [
        (None, False), (1, True), (2, True), (1, False), (4, False)]
    assert run.open(3).info.abandoned
    for name in ("densty", "notes"):
        with pytest.raises(cairn.NotFound, match=name):
            run.history(name, [0])
    assert [one.value for one in run.history("density", [7])] == [None] * 3
    assert run.history("density", [0], first=6) == []
    subprocess.run(["cairn", "rewind", run.name, "step:90", "--take-over"], check=True)
    assert [(one.version.version, one.value) for one in run.history("density", [0])] == [(1, 60), (6, 90)]


def test_history_through_versions_on_a_base(run: cairn.Run) -> None:
    name = b"\xffid"
    with run.begin(1, step=10) as tx:
        tx.put_box(name, [0], np.array([1, 2 ** 62 + 1]))
        tx.put_box(name, [2], [3, 4])
    with run.begin(2, step=20, base=1) as tx:
        tx.erase_box(name, Box([2], [2]))
    with run.begin(3, step=30, base=2, allow_empty=True) as tx:
        tx.erase_array(name)
    samples = run.history(name, [1])
    assert [one.version.step for one in samples] == [10, 20, 30]
    assert [one.value for one in samples] == [2 ** 62 + 1, 2 ** 62 + 1, None]
    assert [one.value for one in run.history(name, [3], 1, 2)] == [4, None]
    assert [info.name for info in run.open(2).arrays()] == ["\udcffid"]


def test_the_most_arrays_commit_beside_many_blocks(run: cairn.Run) -> None:
    """The blocks push the arrays into one range of the index."""
    with run.begin(1) as tx:
        for number in range(65536):
            tx.put_box(f"patch/{number}/density", [2 ** 40 + 16 * number] * 8, np.ones((1,) * 8))
        for first in range(0, 1_200_000, 10_000):
            tx.put_many({f"particles/{number}": b"x" for number in range(first, first + 10_000)})
    assert len(run.open(1).arrays()) == 65536
