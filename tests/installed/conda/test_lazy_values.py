"""Values that show their masks only once they are computed or read."""

import secrets
from pathlib import Path
from typing import Any

import dask.array
import netCDF4  # type: ignore[import]
import numpy as np
import pytest

import cairn


@pytest.fixture
def run() -> cairn.Run:
    return cairn.connect().run(f"conda-{secrets.token_hex(6)}")


def assert_refused(tx: cairn.Transaction, values: Any) -> None:
    for given in (values, [values, values], [(values,)]):
        pytest.raises(cairn.Invalid, tx.put, "key", given).match("masked")
        pytest.raises(cairn.Invalid, tx.put_box, "array", (0,) * np.ndim(given), given).match("masked")


def test_dask_arrays(run: cairn.Run) -> None:
    with run.begin(1) as tx:
        for start in (0, 8):
            tx.put_box("level", (start,), np.full(4, 7, np.int32))
    level = dask.array.from_array(run.open(1).array("level").view(), chunks=4) + 1
    with run.begin(2) as tx:
        assert_refused(tx, level)
        tx.put("covered", [level[:4], level[8:]])
    assert run.open(2).get("covered").tolist() == [[8] * 4] * 2


def test_netcdf_variables(run: cairn.Run, tmp_path: Path) -> None:
    with netCDF4.Dataset(tmp_path / "wind.nc", "w") as file, run.begin(1) as tx:
        file.createDimension("x", 3)
        whole, holed = (file.createVariable(name, "f4", ("x",), fill_value=-999) for name in "uv")
        whole[:], holed[:] = [1, 2, 3], [1, -999, 3]
        assert_refused(tx, holed)
        tx.put("wind", [whole, whole])
    assert run.open(1).get("wind").tolist() == [[1, 2, 3]] * 2
