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
    """Like a dask array, which shows its mask only once it is computed."""

    def __init__(self, result: Any):
        self.result = result

    def __array__(self) -> Any:
        return self.result


@pytest.mark.parametrize("values, cause", [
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


def test_the_command_keeps_the_sign_of_a_zero_in_json(run: cairn.Run) -> None:
    with run.begin(1) as tx:
        tx.put_box("a", (0,), [-0.0])
    printed = subprocess.check_output(["cairn", "history", run.name, "a", "0", "--json"])
    assert np.signbit(json.loads(printed)[0]["value"])
