"""yt on the versions that amrex_plot_test.cpp has saved, and on its plotfiles of the same states."""

import pickle
from typing import Any

import numpy as np
import pytest
from yt.frontends.boxlib.api import AMReXDataset

import cairn.yt


def both(dimensions: int, number: int = 1) -> tuple[Any, Any]:
    version = cairn.connect().run(f"amrex-{dimensions}d-TheMeshComesBack").open(number)
    return cairn.yt.load(version, "state", ["tracers"]), AMReXDataset(f"plt{dimensions}")


def assert_close(ours: Any, theirs: Any) -> None:
    assert str(ours.units) == str(theirs.units) and theirs.size > 0
    np.testing.assert_allclose(ours.d, theirs.d, rtol=1e-13)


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
    assert_close(*(ds.covering_grid(2, ds.domain_center, [40] * 3)[field] for ds in datasets))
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
