"""yt on the versions that amrex_plot_test.cpp has saved, and on its plotfiles of the same states."""

import os
import pickle
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from faults.pages import block_with
from yt.frontends.boxlib.api import AMReXDataset

import cairn.yt


def both(dimensions: int, number: int = 1) -> tuple[Any, Any]:
    version = cairn.connect().run(f"amrex-{dimensions}d-TheMeshComesBack").open(number)
    return cairn.yt.load(version, "state", ["tracers"]), AMReXDataset(f"plt{dimensions}")


def assert_close(ours: Any, theirs: Any) -> None:
    assert str(ours.units) == str(theirs.units) and theirs.size > 0
    np.testing.assert_allclose(ours.d, theirs.d, rtol=1e-13)


def test_the_guides_example() -> None:
    code = block_with(Path(os.environ["SOURCE"], "docs/guides/analysis.md"), "cairn.yt.load")
    names: dict[str, Any] = {}
    exec(code.replace("supernova", "amrex-3d-TheMeshComesBack"), names)
    assert_close(*(ds.all_data().sum(("gas", "mass")) for ds in (names["ds"], both(3)[1])))


def test_one_spherical_dimension_fills_a_ball() -> None:
    ours, _ = both(1)  # To yt 4.1, this plotfile has no volume.
    assert ours.all_data().sum(("index", "cell_volume")).d == pytest.approx(4 / 3 * np.pi * 2 ** 3)


@pytest.mark.parametrize("dimensions", [2, 3])
def test_integrals_are_the_plotfiles(dimensions: int) -> None:
    datasets = both(dimensions)
    assert_close(*(ds.current_time for ds in datasets))
    for field in [("index", "cell_volume"), ("gas", "mass"), ("boxlib", "phi")]:
        assert_close(*(ds.all_data().sum(field) for ds in datasets))


def test_so_are_parts_projections_and_covering_grids() -> None:
    datasets = both(3)
    field = ("boxlib", "phi")
    assert_close(*(ds.sphere("c", 0.4).mean(field, weight=("gas", "mass")) for ds in datasets))
    assert_close(*(ds.slice(1, 0.6)[field] for ds in datasets))
    assert_close(*(ds.proj(field, 2)[field] for ds in datasets))
    assert_close(*(ds.covering_grid(1, ds.domain_center, [10] * 3)[field] for ds in datasets))
    # The plotfile's own covering grid is wrong from a ratio of 4 on, so this lays its grids over each other.
    cells = np.zeros([128] * 3)
    for grid in datasets[1].index.grids:
        width = (8, 4, 1)[grid.Level]
        start = grid.get_global_startindex() * width
        place = tuple(map(slice, start, start + grid.ActiveDimensions * width))
        cells[place] = np.kron(grid[field].d, np.ones([width] * 3))
    fine = datasets[0].covering_grid(2, datasets[0].domain_center, [40] * 3)
    assert_close(fine[field], datasets[1].arr(cells[64:104, 64:104, 64:104], grid[field].units))
    copy = pickle.loads(pickle.dumps(datasets[0]))
    assert_close(copy.r[field], datasets[1].r[field])


@pytest.mark.parametrize("number", [1, 2])
def test_so_are_particles(number: int) -> None:
    datasets = both(3, number)
    assert_close(*(ds.r["deposit", "tracers_mass"] for ds in datasets))
    assert datasets[0].particle_type_counts == {"tracers": 3000}
    for name in ["id", "cpu", "position_x", "position_z", "mass", "age", "heat", "kind"]:
        assert_close(*(np.sort(ds.r["tracers", f"particle_{name}"]) for ds in datasets))
        assert_close(*(np.sort(ds.sphere("c", 0.4)["all", f"particle_{name}"]) for ds in datasets))


def test_a_name_without_a_mesh_is_not_found() -> None:
    with pytest.raises(cairn.NotFound, match="saved with a cairn::amr::Mesh"):
        cairn.yt.load(cairn.connect().run("amrex-3d-TheMeshComesBack").open(), "tracers")


@pytest.mark.parametrize("ratios", [(2, 2), (2, 4), (4, 2), (4, 4)])
def test_covering_grids_have_each_cell_in_its_place(ratios: tuple[int, int]) -> None:
    """Each level covers the middle of the last, and a cell's value is the x of its centre."""
    cells = np.cumprod([16, *ratios]).tolist()
    run = cairn.connect().run(f"yt-ratios-{ratios[0]}-{ratios[1]}")
    with run.begin(1) as tx:
        tx.put("state/components", b"phi\0")
        tx.put("state/mesh", [[1., 3, 0] + [0, count - 1, 0, 1, 1, ratio] * 3
                              for count, ratio in zip(cells, [*ratios, 1])])
        for level, count in enumerate(cells):
            edge = count >> level
            first = (count - edge) // 2
            corners = [0] * 6 + [first] * 3 + [first + edge - 1] * 3
            tx.put(f"state/level/{level}/layout", [0] * 4 + corners)
            x = (np.indices((edge, edge, edge, 1))[0] + first + 0.5) / count
            tx.put_box(f"state/level/{level}", (first, first, first, 0), x)
    ds = cairn.yt.load(run.open(1), "state")
    field = ("boxlib", "phi")
    for level, count in enumerate(cells):
        x = ds.covering_grid(level, [0.5] * 3, [count, 2, 2])[field].d[:, 0, 0]  # It wraps around.
        error = np.roll(x, count // 2) - (np.arange(count) + 0.5) / count
        assert abs(error).max() < 1 / 32 and error[count // 2] == 0 and error.mean() == 0
        smooth = ds.smoothed_covering_grid(level, [0.5] * 3, [count // 4, 2, 2])
        np.testing.assert_allclose(smooth[field].d, smooth["index", "x"].d, rtol=1e-13)
