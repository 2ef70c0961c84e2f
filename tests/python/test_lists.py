"""Values that are no arrays come back as they were put, or are refused."""

import json
import subprocess
from collections import deque
from typing import Any

import numpy as np
import pytest

import cairn

from .support import save

MASKED = np.ma.array([1., -999.], mask=[False, True])  # type: ignore[no-untyped-call]


class Lazy:
    """Shows its mask only once it is converted."""

    def __init__(self, result: Any):
        self.result = result

    def __array__(self) -> Any:
        return self.result


class Table:
    """Like a data frame, which gives its columns one type before NumPy sees them."""

    def __init__(self, **columns: list[float]):
        self.dtypes = list(columns)
        self.floats = np.array(list(columns.values()), dtype=float).T

    def __array__(self, dtype: Any = None) -> Any:
        return np.asarray(self.floats, dtype)

    def __len__(self) -> int:
        return len(self.floats)

    def __getitem__(self, row: int) -> Any:
        return self.floats[row]


class Column(Lazy):
    dtype = "Int64"


@pytest.mark.parametrize("values, cause", [
    (Table(float64=[.5, 1.5], int64=[1, 2 ** 60 + 1]), "rounded"), (Column(np.array([1, np.nan])), "missing"),
    ([Table(float64=[.5], int64=[2 ** 60 + 1])], "rounded"),
    (Table(Sparse_int64=[2 ** 60 + 1]), "rounded"),
    ([12345678901234567891, 1234567890123456789], "rounded"), ([[0.5], [2 ** 53 + 1]], "rounded"),
    ((np.array([2 ** 60 + 1]), np.array([0.5])), "rounded"),
    ([np.array(2 ** 53 + 1), 1.5], "rounded"), (deque([MASKED, MASKED]), "masked"),
    ([[MASKED], [np.array([3., 4.])]], "masked"), (Lazy(MASKED), "masked")])
def test_a_conversion_that_changes_a_value_is_refused(run: cairn.Run, values: Any, cause: str) -> None:
    tx = run.begin(1)
    pytest.raises(cairn.Invalid, tx.put, "key", values).match(cause)
    pytest.raises(cairn.Invalid, tx.put_box, "array", (0,) * np.ndim(values), values).match(cause)


def test_large_values_that_convert_exactly_are_kept(run: cairn.Run) -> None:
    values = [2 ** 60, 1e300, 0.5, float("inf")]
    assert save(run, key=values).get("key").tolist() == values
    assert save(run, 2, key=Lazy(np.array(values))).get("key").tolist() == values
    table = Table(int64=[1, 2], float64=[1e300, 0.5])
    assert save(run, 3, key=table).get("key").tolist() == [[1, 1e300], [2, 0.5]]


def test_the_command_keeps_the_sign_of_a_zero_in_json(run: cairn.Run) -> None:
    with run.begin(1) as tx:
        tx.put_box("a", (0,), [-0.0])
    printed = subprocess.check_output(["cairn", "history", run.name, "a", "0", "--json"])
    assert np.signbit(json.loads(printed)[0]["value"])
