"""The strongest codec, through every way of writing and reading."""

import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any, Literal

import numpy as np
import pytest
from numpy.typing import NDArray

import cairn

from .support import PATIENCE_S, MiB, assert_same, bytes_received, noise, paused, save


def related(*cells: int, dtype: str = "f8") -> NDArray[Any]:
    """Two noisy variables, and four that follow from them."""
    a, b = np.random.default_rng(0).uniform(1, 2, (2, *cells)).astype(dtype)
    return np.stack([a, b, a * b, b / a, a + b, 3 * a])


@pytest.fixture
def best(run: cairn.Run) -> Iterator[cairn.Run]:
    with cairn.connect(effort="best") as store:
        yield store.run(run.name)


def stored_bytes(run: cairn.Run, values: NDArray[Any], effort: Literal["fast", "best"], version: int) -> int:
    with cairn.connect(effort=effort) as store:
        save(store.run(run.name), version, u=values)
    before = bytes_received()
    assert_same(run.open(version).get("u"), values)
    return bytes_received() - before


@pytest.mark.parametrize("values", [related(16, 20, 24), related(50, 48, 52), related(40, 40, 40, dtype="f4"),
                                    related(300, 400), np.moveaxis(related(50, 48, 52), 0, -1).copy()],
                         ids=["small", "slabs", "float32", "flat", "interleaved"])
def test_derived_variables_are_not_stored(run: cairn.Run, values: NDArray[Any]) -> None:
    assert stored_bytes(run, values, "best", 1) < 0.4 * stored_bytes(run, values, "fast", 2)


def test_any_part_of_a_block_in_slabs_comes_back(best: cairn.Run) -> None:
    u = related(50, 48, 52)
    u[:, :16] = noise(6, 16, 48, 52) % 4  # This slab is left to the narrow codecs.
    large = related(70, 64, 64)
    version = save(best, small=u[0, 0, 0], u=u, after=u[1, 1, 1], large=large, noise=noise(3, 64, 64, 64))
    for key, values in {"small": u[0, 0, 0], "u": u, "after": u[1, 1, 1], "large": large}.items():
        assert_same(version.get(key), values)
    assert_same(version.get("noise"), noise(3, 64, 64, 64))
    slices: list[Any] = [np.s_[3], np.s_[2:5, 10:40, 7], np.s_[5, 49, 47, 51:], np.s_[:, 33, 1, 2]]
    for where in slices:
        assert_same(version["u"][where], u[where])
    assert subprocess.check_output(["cairn", "get", best.name, "1", "u"]) == u.tobytes()


def test_nodes_cut_cells_out_of_the_wide_frames_that_they_hold_whole(best: cairn.Run) -> None:
    boxes = {f"box{number}": related(16, 20, 24) * 2**number for number in range(64)}
    save(best, **boxes)
    deadline = time.monotonic() + PATIENCE_S
    while True:  # While a node is late, as on a busy machine, readers fetch whole frames.
        with cairn.connect() as store:
            version = store.run(best.name).open(1)
            before = bytes_received()
            for number in range(len(boxes)):  # In their order they would be read ahead.
                values = boxes[key := f"box{number * 27 % len(boxes)}"]
                assert version[key][5, 15, 3, 7] == values[5, 15, 3, 7]
            # A frame has a third of its box's bytes, and about one in four spans two shards.
            if (received := bytes_received() - before) < len(boxes) * values.nbytes / 3 / 2:
                break
        assert time.monotonic() < deadline, received


@pytest.mark.parametrize("memory_bytes", [64 * MiB, 8 * MiB])
def test_a_stream_does_not_fetch_slabs_for_each_variable(best: cairn.Run, memory_bytes: int) -> None:
    u = np.random.default_rng(0).uniform(1, 2, (32, 16, 64, 64))
    u[1::4] = 3 * u[::4]
    save(best, u=u)
    with cairn.connect(memory_bytes=memory_bytes) as store:
        block = store.run(best.name).open(1)["u"]
        before = bytes_received()
        assert_same(block.read(np.s_[:], out=np.empty(u.shape, order="F")), u)
        assert bytes_received() - before < u.nbytes * (1 if memory_bytes == 64 * MiB else 4)


def test_slabs_that_lose_cost_nothing(run: cairn.Run) -> None:
    draw = np.random.default_rng(0)
    u = draw.choice(draw.normal(size=50).round(3), (30, 30, 30, 30))  # Only zstd sees that these are few.
    u[1] = u[0]
    assert stored_bytes(run, u, "best", 1) < 1.01 * stored_bytes(run, u, "fast", 2)


def test_a_cell_costs_one_frame(best: cairn.Run) -> None:
    u = related(50, 48, 52)
    version = save(best, u=u)
    before = bytes_received()
    assert version["u"][4, 30, 2, 2] == u[4, 30, 2, 2]
    assert version["u"][1, 30, 2, 3] == u[1, 30, 2, 3]
    assert bytes_received() - before < 0.7 * MiB


def test_an_unknown_effort_is_refused(store: cairn.Store) -> None:
    with pytest.raises(cairn.Invalid, match="'auto', 'fast' or 'best'"):
        cairn.connect(effort="most")  # type: ignore[arg-type]


def test_regions_of_a_box_in_slabs_come_back(best: cairn.Run) -> None:
    u = related(50, 48, 52)
    with best.begin(1) as tx:
        tx.put_box("u", [0, 0, 0, 0], u)
        tx.put_box("u", [0, 50, 0, 0], u[:, ::-1])
    both = np.concatenate([u, u[:, ::-1]], axis=1)
    array = best.open(1).array("u")
    for where in [np.s_[:, :, :, :], np.s_[4:5, :, :, :], np.s_[1:4, 10:90, 5:6, 7:30]]:
        assert_same(np.asarray(array[where]), both[where])


def put_apart(tx: cairn.Transaction, way: str, box: int, u: NDArray[Any]) -> list[tuple[str, NDArray[Any]]]:
    parts = [u[0], u[1:4], u[4], u[5]] if way == "vectors" else list(u)
    for number, part in enumerate(parts):
        if way == "arrays":
            tx.put_box(f"{box}/{number}", [0] * part.ndim, part)
        elif way == "streams":
            tx.put_stream(f"{box}/{number}", iter(part), part.dtype, part.shape)
        else:
            tx.put(f"{box}/{number}", part)
        tx.put(f"{box}/{number}/unit", b"kg")
    return [(f"{box}/{number}", part) for number, part in enumerate(parts)]


@pytest.mark.parametrize("way", ["blocks", "vectors", "arrays", "streams"])
@pytest.mark.parametrize("boxes, cells", [(9, (16, 20, 24)), (2, (50, 48, 52))])
def test_variables_that_are_put_apart_are_related(best: cairn.Run, way: str, boxes: int, cells: Any) -> None:
    u = related(boxes, *cells)
    with best.begin(1) as tx:
        parts = [part for box in range(boxes) for part in put_apart(tx, way, box, u[:, box])]
    version = best.open(1)
    before = bytes_received()
    for key, part in parts:
        assert_same(np.asarray(version.array(key)[:, :, :]) if way == "arrays" else version.get(key), part)
    assert bytes_received() - before < 0.35 * u.nbytes
    assert bytes(version.get("1/2/unit")) == b"kg"


def test_unrelated_neighbours_keep_their_own_frames(best: cairn.Run) -> None:
    u = np.random.default_rng(0).uniform(1, 2, (6, 16, 20, 24))
    version = save(best, **{f"u{number}": part for number, part in enumerate(u)})
    before = bytes_received()
    assert_same(version.get("u3"), u[3])
    assert bytes_received() - before < 1.5 * u[3].nbytes


def test_a_variable_outlives_those_that_it_follows_from(best: cairn.Run) -> None:
    u = related(50, 48, 52)
    u[:, :16] = noise(6, 16, 48, 52) % 4  # This slab is left to the narrow codecs.
    save(best, **{f"u{number}": part for number, part in enumerate(u)})
    with best.begin(2, base=1) as tx:
        tx.erase("u0")
        tx.put("u1", -u[1])
    assert best.persist(1, PATIENCE_S) and best.persist(2, PATIENCE_S)
    assert best.prune(keep_last=1).pruned == [1]
    version = best.open(2)
    assert_same(version.get("u1"), -u[1])
    for number in range(2, 6):
        assert_same(version.get(f"u{number}"), u[number])


@pytest.mark.parametrize("planes", [15, 40])
def test_a_neighbour_that_does_not_fit_its_shape_is_refused(best: cairn.Run, planes: int) -> None:
    u = related(16, 40, 48)
    tx = best.begin(1)
    put_apart(tx, "blocks", 0, u)
    pytest.raises(cairn.Invalid, tx.put_stream, "odd", iter(related(planes, 40, 48)[0]), u.dtype, u[0].shape)


def test_the_background_compresses_hard_only_while_the_drain_lags(small_cluster: Path) -> None:
    u = related(16, 40, 48)
    with cairn.connect(small_cluster / "client.toml", memory_bytes=128 * MiB) as store:
        run = store.run("lagging")

        def share_stored(version: int) -> float:
            tx = run.begin(version)
            put_apart(tx, "blocks", version, u)
            tx.commit_async().wait()
            return run.open(version).info.stored_bytes / u.nbytes

        assert share_stored(1) > 0.8
        assert run.persist(1, PATIENCE_S)
        with paused(small_cluster, "archive.pid"):
            for version in (2, 3):
                tx = run.begin(version)
                tx.put("filler", np.random.default_rng(version).bytes(17 * MiB))
                tx.commit_async().wait()
            assert share_stored(4) < 0.35
