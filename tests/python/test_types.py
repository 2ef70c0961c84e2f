"""One type's bytes are never taken for another's."""

import array
from typing import Any

import numpy as np
import pytest

import cairn

from .support import assert_same, save


@pytest.mark.parametrize("chunk", [
    np.ones(8, "f4"), np.ones(8, "i8"), np.ones(8, "u1"), np.ones(8, ">f8"), np.ones(8, complex),
    array.array("f", [1] * 8), np.ones(8, "f4").data, np.int64(1),
    np.ma.masked_array(np.ones(2), [True, False])])  # type: ignore[no-untyped-call]
def test_a_stream_refuses_a_chunk_of_another_type(run: cairn.Run, chunk: Any) -> None:
    with pytest.raises(cairn.Invalid), run.begin(1) as tx:
        tx.put_stream("key", [np.ones(2), chunk], "f8")
    assert run.newest() is None


def test_a_stream_takes_its_own_type_and_bytes(run: cairn.Run) -> None:
    ones = np.ones(2)
    chunks: list[Any] = [ones, ones.tobytes(), memoryview(ones.tobytes()), array.array("d", [1, 1])]
    with run.begin(1) as tx:
        tx.put_stream("key", chunks, float)
    assert_same(run.open(1).get("key"), np.ones(8))


@pytest.mark.parametrize("dtype", ["f8", "i4", "f2", ">f4", "c16"])
def test_read_into_refuses_numbers_of_another_type(run: cairn.Run, dtype: str) -> None:
    version = save(run, key=np.full(8, 1.5, "f4"))
    pytest.raises(cairn.Invalid, version.read_into, [("key", 0, np.empty(1, dtype))])
