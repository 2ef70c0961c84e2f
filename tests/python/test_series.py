"""Many cells and regions in many versions, and what a sparse read fetches."""

import time
from itertools import product
from typing import Any, Literal

import numpy as np
import pytest

import cairn
from cairn import Box

from .support import FRAME_BYTES, PATIENCE_S, assert_same, bytes_received, noise


def test_cells_and_regions_have_histories(run: cairn.Run) -> None:
    values = np.arange(12.0).reshape(4, 3)
    for version, start in [(1, 0), (2, 2)]:
        with run.begin(version, step=10 * version) as tx:
            tx.put_box("u", [start, 0], values + 100 * version)
    cells = run.history_cells("u", np.array([[1, 2], [3, 0], [1, 2]]))
    assert [version.step for version in cells.versions] == [10, 20]
    assert cells.values.mask.tolist() == [[False] * 3, [True, False, True]]
    expected = np.array([[105, 109, 105], [np.nan, 203, np.nan]])
    assert np.array_equal(cells.values.data, expected, equal_nan=True)
    assert_same(run.history_region("u", Box([2, 1], [2, 2]), first=2).values.data, values[None, :2, 1:] + 200)
    assert run.history_region("u", Box([2, 1], [2, 2]), first=3).values.shape == (0, 2, 2)
    assert run.history_region("u", Box([2, 1], [0, 2])).values.shape == (2, 0, 2)
    with pytest.raises(cairn.NotFound, match='"v"'):
        run.history_cells("v", [(0, 0)])
    wrong: list[list[list[int]]] = [[], [[0]], [[0, 0], [0]]]
    for places in wrong:
        with pytest.raises(cairn.Invalid):
            run.history_cells("u", places)


@pytest.mark.parametrize("dtype, order, evicted", [("u8", "C", False), ("u2", "F", False), ("u8", "F", True)])
def test_only_the_cells_of_a_sparse_read_are_sent(run: cairn.Run, dtype: str, order: Literal["C", "F"],
                                                  evicted: bool) -> None:
    values = noise(70, 66, 50, dtype=dtype)
    with run.begin(1) as tx:
        for start in product((0, 35), (0, 33), (0,)):
            tx.put_box("u", start, np.array(values[Box(start, (35, 33, 50)).slices()], order=order))
    if evicted:
        run.persist(1)
        run.evict(1)

    def excess(place: Any) -> int:
        with cairn.connect() as store:
            array = store.run(run.name).open(1).array("u")
            before = bytes_received()
            assert np.array_equal(array[place], values[place])
            return int(bytes_received() - before - values[place].nbytes)

    deadline = time.monotonic() + PATIENCE_S
    places = (np.s_[3, 4, 5], np.s_[:, 40, 7], np.s_[..., 31], np.s_[:, 2], np.s_[36],
              np.s_[30:41, 28:39, 20:32])
    # While a node is late, as on a busy machine, readers fetch whole frames. Otherwise every read is cut.
    while max(wasted := list(map(excess, places * 2))) > FRAME_BYTES / 8:
        assert time.monotonic() < deadline, wasted
