"""A run in the real xarray and dask."""

import pickle
import shutil
import subprocess
from pathlib import Path
from typing import Any

import dask
import distributed
import numpy as np
import pytest
import xarray

import cairn

from .support import MiB, PATIENCE_S, bytes_received, noise, script


def put(run: cairn.Run, step: int | None, start: tuple[int, ...], **arrays: Any) -> int:
    with run.begin_next(step=step, time=None if step is None else step / 4) as tx:
        for name, values in arrays.items():
            tx.put_box(name, start, values)
    return tx.id


def moving(run: cairn.Run, order: Any = "C") -> Any:
    """Saves a patch that moves, and gives what xarray should show."""
    whole = np.full((3, 8, 5), np.nan)
    for number in range(3):
        whole[number, number:number + 6] = patch = noise(6, 5, seed=number)
        put(run, 10 * number, (number - 2, 1), u=np.asarray(patch, order=order))
    return xarray.DataArray(whole, {"step": [0, 10, 20], "x": range(-2, 6), "y": range(1, 6)})


@pytest.mark.parametrize("order", "CF")
def test_steps_are_a_dimension_and_gaps_are_missing(run: cairn.Run, order: str) -> None:
    wanted = moving(run, order)
    ds = xarray.open_dataset(run.name, engine="cairn", dims=("x", "y"), cache=False)
    assert ds.time.values.tolist() == [0, 2.5, 5] and ds.version.values.tolist() == [1, 2, 3]
    points = xarray.DataArray([4, 0, 2], dims="point")
    choices: list[dict[str, Any]] = [
        {}, {"step": -1}, {"step": 0, "x": 7, "y": 1}, {"x": slice(None, None, -3)}, {"x": slice(3, 3)},
        {"step": [2, 0], "x": [5, 1, 1], "y": slice(1, 5, 2)}, {"x": points, "y": points}, {"y": []}]
    for choice in choices:
        xarray.testing.assert_equal(ds.u.isel(choice).drop_vars(["time", "version"]), wanted.isel(choice))


def test_only_what_is_chosen_is_read(run: cairn.Run) -> None:
    far = 1 << 24
    put(run, 0, (0,), u=noise(2 * MiB))
    put(run, 1, (far,), u=[1.5])
    before = bytes_received()
    got = xarray.open_dataset(run).u.sel(dim_0=[7, far]).values
    assert bytes_received() - before < 4 * MiB
    np.testing.assert_equal(got, [[noise(8)[7], np.nan], [np.nan, 1.5]])


def test_it_follows_the_current_line(run: cairn.Run) -> None:
    ids = [put(run, step, (0,), u=[float(step)]) for step in (1, 2, 3, 9)]
    run.mark(ids[0], unfit=True)
    run.open(ids[1]).array("u").read()
    with run.begin_next(step=3, history="branch", from_=ids[1]) as tx:
        tx.put_box("u", (0,), [-3.0])
    put(run, 4, (0,), u=[4.0])
    put(run, 4, (0,), u=[-4.0])
    ds = xarray.open_dataset(run)
    assert ds.step.values.tolist() == [2, 3, 4] and ds.u.values.ravel().tolist() == [2, -3, -4]


def test_a_long_series_stays_that_of_the_opened_line(run: cairn.Run) -> None:
    ids = [put(run, step, (step % 2,), u=[step / 2, -step], n=[step]) for step in range(70)]
    ds = xarray.open_dataset(run, cache=False, fill_values={"n": -1})
    for _ in range(2):
        np.testing.assert_equal(ds.u[:, 0].values, [np.nan if step % 2 else step / 2 for step in range(70)])
        assert ds.n.values.tolist() == [[-1, step] if step % 2 else [step, -1] for step in range(70)]
        run.open(ids[60]).array("u").read()
        with run.begin_next(step=61, history="branch", from_=ids[60]) as tx:
            tx.put_box("u", (0,), [99.0])
    assert run.open(ids[-1]).info.abandoned


def test_integers_become_floats_only_for_gaps_and_are_never_rounded(run: cairn.Run) -> None:
    put(run, None, (0,), whole=[1, 2], flags=[True, False], ids=[1, 2 ** 53 + 1])
    put(run, None, (0,), whole=[3, 4])
    ds = xarray.open_dataset(run)
    assert ds.whole.values.dtype == int and "step" not in ds.coords
    np.testing.assert_equal(ds["flags"].values, [[1, 0], [np.nan, np.nan]])
    pytest.raises(cairn.Invalid, ds.ids.load)
    filled = xarray.open_dataset(run, fill_values={"ids": -1})
    assert filled.ids.values.tolist() == [[1, 2 ** 53 + 1], [-1, -1]]
    pytest.raises(cairn.Invalid, xarray.open_dataset, run, fill_values={"ids": 0.5})


def test_mistakes_are_named(run: cairn.Run) -> None:
    pytest.raises(cairn.NotFound, xarray.open_dataset, run)
    put(run, 0, (0,), short=[1.0], long=[1.0, 2.0], odd=[1.0])
    put(run, 1, (0, 0), odd=[[1.0]])
    with pytest.raises(cairn.Invalid, match="drop_variables"):
        xarray.open_dataset(run)
    with pytest.raises(cairn.Invalid, match="the dimension 'x'"):
        xarray.open_dataset(run, drop_variables="odd", dims=["x"])
    pytest.raises(cairn.NotFound, xarray.open_dataset, run, dims={"misspelt": ["x"]})
    assert xarray.open_dataset(run, drop_variables="odd").sizes == {"step": 2, "dim_0": 2, "dim_0_1": 1}


def test_dask_computes_in_other_processes(run: cairn.Run, tmp_path: Path) -> None:
    wanted = moving(run).max("step").values
    ds = xarray.open_dataset(f"cairn://{run.name}", engine="cairn", chunks={})
    assert ds.u.chunks[0] == (1, 1, 1)
    highest = pickle.loads(pickle.dumps(ds)).u.max("step")
    np.testing.assert_equal(highest.compute(scheduler="processes", num_workers=1).values, wanted)
    limits = {f"distributed.comm.timeouts.{name}": f"{PATIENCE_S}s" for name in ("connect", "tcp")}
    with (dask.config.set(limits),
          distributed.LocalCluster(n_workers=1, threads_per_worker=2, host="127.0.0.1", protocol="tcp",
                                   processes=False, dashboard_address="127.0.0.1:0",
                                   local_directory=str(tmp_path)) as cluster,
          distributed.Client(cluster)):
        np.testing.assert_equal(highest.compute().values, wanted)


def test_cairn_alone_imports_none_of_the_tools(run: cairn.Run) -> None:
    script(run, "assert not {'xarray', 'pandas', 'dask', 'yt', 'h5py', 'zarr'} & set(sys.modules)")


def test_two_openings_share_no_values(run: cairn.Run) -> None:
    opened = []
    for value in 1.0, 2.0:
        with run.begin_next(step=0, history="trust") as tx:
            tx.put_box("u", (0,), [value])
        opened.append(xarray.open_dataset(f"cairn://{run.name}", engine="cairn", chunks={}))
    assert [(ds.u.item(), ds.version.item()) for ds in dask.compute(*opened)] == [(1, 1), (2, 2)]


def test_an_index_beyond_the_end_is_an_error(run: cairn.Run) -> None:
    put(run, 0, (0,), u=[1, 2, 3])
    cells = xarray.open_dataset(run.name, engine="cairn").u.variable
    for index in (0, 3), (1, 0), (0, [0, 4]):
        pytest.raises(IndexError, lambda: cells[index].values)


def test_a_result_pickles_without_this_package(run: cairn.Run) -> None:
    put(run, 0, (0,), u=[1.0, 2.0])
    pickled = pickle.dumps(xarray.open_dataset(run.name, engine="cairn").u.sum())
    assert b"cairn" not in pickled and pickle.loads(pickled) == 3


@pytest.mark.parametrize("first", [0, -5])
def test_a_very_long_axis_has_its_coordinates(run: cairn.Run, first: int) -> None:
    with run.begin_next(step=0) as tx:
        tx.put_box("id", (first,), np.arange(first, 10_000))
        tx.put_box("id", (1 << 40,), [1 << 40])
    ids = xarray.open_dataset(run, dims=["n"], fill_values={"id": -9}).id.sel(step=0)
    assert type(ids.n.variable) is xarray.IndexVariable
    assert ids.sel(n=slice(1000, 9000)).sel(n=1500).values == 1500
    assert ids.sel(n=slice(10, 13)).values.tolist() == [10, 11, 12, 13]
    assert ids.sel(n=1 << 40).values == 1 << 40


def test_a_place_beyond_the_ends_is_an_error_without_coordinates_too(run: cairn.Run) -> None:
    for step in range(3):
        put(run, step, (0,), u=np.arange(5.0))
    u = xarray.open_dataset(run, dims=["x"], cache=False).u.reset_coords(drop=True).drop_vars(["step", "x"])
    choices: list[dict[str, Any]] = [{"step": -4}, {"step": 3}, {"x": [0, 5]}, {"x": [-6]}]
    for choice in choices:
        pytest.raises(IndexError, lambda: u.isel(choice).values)
    pytest.raises(IndexError, lambda: u.isel(x=slice(1, 3)).isel(x=[2]).values)
    assert u.isel(step=-3, x=[-5, 4]).values.tolist() == [0, 4]


def test_a_long_series_of_integers_passes_over_another_mesh(run: cairn.Run) -> None:
    for step in range(70):
        if step == 30:
            put(run, step, (0,), phase=np.full(2, -1, "i4"))
        put(run, step, (0,), phase=np.full(8, step, "i4"))
    assert xarray.open_dataset(run).phase[:, 5].values.tolist() == list(range(70))


def test_unsorted_cells_are_fetched_once(run: cairn.Run) -> None:
    field = noise(2_000_000, 4)
    put(run, 0, (0, 0), t=field)
    cells = np.random.default_rng(1).choice(len(field), 200)
    cells = np.r_[cells, cells[:9]]
    before = bytes_received()
    np.testing.assert_equal(xarray.open_dataset(run).t[0, cells].values, field[cells])
    assert bytes_received() - before < 2 * field.nbytes


def test_an_ensemble_opens_by_its_plain_names(store: cairn.Store, run: cairn.Run) -> None:
    names = [f"{run.name}/{member}" for member in range(2)]
    for member, name in enumerate(names):
        put(store.run(name), 0, (0,), u=[member])
    if not hasattr(xarray, "DataTree"):  # Releases that old ask the file system about a plain name.
        names = [f"cairn://{name}" for name in names]
    for options in {}, {"decode_times": False}, {"decode_cf": False}:
        ds = xarray.open_mfdataset(names, engine="cairn", combine="nested", concat_dim="member",
                                   data_vars="all", coords="minimal", compat="override", **options)
        assert ds.u.values.ravel().tolist() == [0, 1]


def test_an_archive_that_was_made_again_opens(tmp_path: Path) -> None:
    folder, archive = tmp_path / "cluster", tmp_path / "archive"
    for trial in 1, 2:
        try:
            subprocess.run(["cairn", "up", folder, "--nodes", "4", "--capacity", "128MiB",
                            "--archive", archive], check=True)
            with cairn.connect(folder / "client.toml") as store:
                store.run("sim").persist(put(store.run("sim"), 1, (0,), u=[trial]))
        finally:
            subprocess.run(["cairn", "down", folder], check=True)
        assert xarray.open_dataset("sim", engine="cairn", archive=archive).u.values.tolist() == [[trial]]
        shutil.rmtree(folder)
        shutil.rmtree(archive)


def test_random_choices_of_choices_pick_what_numpy_picks(run: cairn.Run) -> None:
    put(run, 0, (0,), u=np.arange(9))
    u = xarray.open_dataset(run, dims=["x"], cache=False).u.variable[0]
    random = np.random.default_rng(7)
    for _ in range(300):
        got, wanted = u, np.arange(9)
        for _ in range(3):
            first, last = map(int, random.integers(-11, 11, 2))
            choice: Any = slice(first, last, int(random.choice([-2, -1, 1, 3])))
            if len(wanted) and random.random() < 0.4:
                choice = random.integers(-len(wanted), len(wanted), 5)
            got, wanted = got[choice], wanted[choice]
        assert got.values.tolist() == wanted.tolist()
