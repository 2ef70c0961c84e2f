"""Complex numbers, float16, booleans and records."""

import ctypes
import io
import json
import subprocess
from typing import Any, Literal

import numpy as np
import pytest

import cairn

from .support import assert_same, save

PARTICLE = np.dtype([("id", "i8"), ("alive", "?"), ("x", "f4", (3,)),
                     ("kind", [("name", "S5"), ("z", ">u2")])], align=True)


def wave(edge: int, dtype: str) -> Any:
    x, y, z = np.ogrid[:edge, :edge, :edge]
    values = np.exp(1j * (0.11 * x + 0.07 * y * np.cos(0.02 * z))) * (2 + np.sin(0.05 * (x + z)))
    return (values if dtype[0] == "c" else values.real > 0 if dtype == "?" else values.real).astype(dtype)


def particles(*shape: int) -> Any:
    values = np.zeros(shape, PARTICLE)
    values["id"] = np.arange(values.size).reshape(shape)
    values["x"][..., 1] = values["id"] / 8
    values["kind"] = (b"iron", 26)
    return values


@pytest.mark.parametrize("dtype", ["c8", "c16", "f2", "?"])
def test_they_come_back_from_blocks_boxes_and_commands(run: cairn.Run, dtype: str) -> None:
    values = wave(40, dtype)
    with run.begin(1) as tx:
        tx.put_many({"dense": values, "turned": values.T, "small": values[0, 0]})
        tx.put_box("u", (0, 0, 0), values[:20])
        tx.put_box("u", (20, 0, 0), np.asfortranarray(values[20:]))
    version = run.open(1)
    assert_same(version.get("turned"), values.T)
    assert_same(version.get("small"), values[0, 0])
    assert_same(version.get("dense", np.empty_like(values, order="F")), values)
    assert_same(version["dense"][3:, ::7, 5], values[3:, ::7, 5])
    assert_same(version.array("u").read().values, values)
    assert run.history("u", (21, 2, 3))[0].value == values[21, 2, 3]

    read = ["cairn", "read", run.name, "1", "u", "39:41,2,3", "--format=npy", "--fill=1"]
    npy = subprocess.check_output(read)
    assert_same(np.load(io.BytesIO(npy)).ravel(), np.array([values[39, 2, 3], 1], dtype))
    sample, = json.loads(subprocess.check_output(["cairn", "history", run.name, "u", "39,2,3", "--json"]))
    assert np.complex64(sample["value"]) == np.complex64(values[39, 2, 3])


@pytest.mark.parametrize("effort", ["fast", "best"])
@pytest.mark.parametrize("dtype", ["c8", "c16"])
def test_complex_numbers_shrink_as_their_parts_do(run: cairn.Run, dtype: str,
                                                  effort: Literal["fast", "best"]) -> None:
    values = wave(48, dtype)
    with cairn.connect(effort=effort) as store:
        run = store.run(run.name)
        whole = save(run, 1, u=values)
        assert whole.info.stored_bytes < 1.1 * save(run, 2, re=values.real, im=values.imag).info.stored_bytes
        assert_same(whole.get("u"), values)


def test_records_keep_their_fields(run: cairn.Run) -> None:
    values = particles(300, 70)
    renamed = values.view([("raw", f"S{PARTICLE.itemsize}")])
    version = save(run, dense=values, renamed=renamed, strided=values[::2].T, none=values[:0],
                   one=values[1, 2])
    assert_same(version.get("dense"), values)
    assert_same(version.get("renamed"), renamed)
    assert_same(version.get_many(["strided"])["strided"], values[::2].T)
    assert_same(version.get("none"), values[:0])
    assert_same(version.get("one"), values[1, 2:3])
    assert_same(version["dense"][5:250:3, 7], values[5:250:3, 7])
    assert_same(version["dense"].read(out=np.empty_like(values, order="F")), values)
    assert version.read("dense") == values.tobytes()
    with pytest.raises(cairn.Invalid, match="fields"):
        version.get("renamed", np.empty_like(values))


def test_a_box_of_records_is_refused(run: cairn.Run) -> None:
    with pytest.raises(cairn.Invalid, match="put each field"), run.begin(1) as tx:
        tx.put_box("p", (0,), particles(4))


def test_a_peek_claims_nothing(run: cairn.Run) -> None:
    assert run.peek() is None
    save(run, 1, u=b"one")
    with cairn.connect() as other, run.begin(2) as tx:
        seen = other.run(run.name).peek()
        assert seen is not None and seen.read("u") == b"one"
        tx.put("u", b"two")


def test_too_many_fields_are_refused_and_the_version_goes_on(run: cairn.Run) -> None:
    def records(fields: int) -> Any:
        return np.ones(2, [(f"field_{number:06}", "f8") for number in range(fields)])

    with run.begin(1) as tx:
        tx.put("most", records(1150))
        for fields in 1200, 40_000:
            pytest.raises(cairn.Invalid, tx.put, "more", records(fields)).match("the limit")
    assert_same(run.open(1).get("most"), records(1150))


@pytest.mark.parametrize("dtype", ["?", "f2", "c8", "c16"])
def test_a_slice_masks_its_gaps(run: cairn.Run, dtype: str) -> None:
    with run.begin(1) as tx:
        for start in 0, 2:
            tx.put_box("u", [start], np.ones(1, dtype))
    assert run.open(1).array("u")[:].tolist() == [1, None, 1]


def test_packed_structs_are_not_taken_for_integers(run: cairn.Run) -> None:
    class Cell(ctypes.Structure):
        _pack_ = 1
        _fields_ = [("material", ctypes.c_int32), ("density", ctypes.c_double)]

    cells: Any = (Cell * 100)()
    with pytest.raises(cairn.Invalid, match="records"):
        run.begin(1).put_box("cells", [0], cells)


def test_a_read_of_some_fields_leaves_the_others(run: cairn.Run) -> None:
    particles: Any = np.array([(1, 2, 3)] * 9, [("x", "f8"), ("charge", "f8"), ("v", "f8")])
    version = save(run, some=particles[["x", "v"]])
    reads: list[Any] = [lambda out: version.get("some", out), lambda out: version["some"].read(..., out),
                        lambda out: version.read_into([("some", 0, memoryview(out))]),
                        lambda out: version.get_many({"some": out}),
                        lambda out: version.read_into([("some", 0, out)])]
    for read in reads:
        particles[:] = (0, 99, 0)
        read(particles[["x", "v"]])
        assert particles.tolist() == [(1, 99, 3)] * 9


def test_no_read_leaves_its_values_under_an_old_mask(run: cairn.Run) -> None:
    with run.begin(1) as tx:
        tx.put("u", [1.0, 2.0])
        tx.put_box("u", [0], [1.0, 2.0])
    version = run.open(1)
    out = np.ma.masked_invalid([0, np.nan])  # type: ignore[no-untyped-call]
    reads: list[Any] = [lambda: version.get("u", out), lambda: version["u"].read(..., out),
                        lambda: version.array("u").read(out=out)]
    for read in reads:
        pytest.raises(cairn.Invalid, read).match("masked")


def test_renaming_the_fields_of_a_result_changes_no_other(run: cairn.Run) -> None:
    version = save(run, p=np.zeros(3, [("x", "f8"), ("z", "f8")]))
    block = version["p"]
    for result in version.get("p"), block[:]:
        result.dtype.names = ("z", "x")
    assert block[:].dtype.names == version.get("p").dtype.names == ("x", "z")


def test_integers_are_not_rounded_where_no_type_shows_it(run: cairn.Run) -> None:
    class Table:
        def __array__(self, dtype: Any = None, copy: Any = None) -> Any:
            return np.column_stack([[2 ** 60 + 1], [0.5]]).astype(dtype)

    records = [np.array([(2 ** 60 + 1,)], [("id", kind)]) for kind in ("i8", "u8")]
    tx = run.begin(1)
    for values in Table(), records:
        pytest.raises(cairn.Invalid, tx.put, "ids", values).match("rounded")


def test_a_tensor_of_bfloat16_is_not_taken_for_float16(run: cairn.Run) -> None:
    class Tensor:
        dtype = "torch.bfloat16"
        __cuda_array_interface__ = {"typestr": "<f2", "shape": (0,)}

    pytest.raises(cairn.Invalid, run.begin(1).put, "weights", Tensor()).match("bfloat16")


def test_a_solvers_own_array_may_hold_large_floats_but_no_mask(run: cairn.Run) -> None:
    class Field:
        cells = np.full((2, 2), 3e16)
        _mask = np.zeros((2, 2), bool)

        def __array__(self, dtype: Any = None, copy: Any = None) -> Any:
            return self.cells

    assert_same(save(run, u=Field()).get("u"), Field.cells)
    Field._mask[0, 0] = True
    pytest.raises(cairn.Invalid, run.begin(2).put, "u", Field()).match("masked")
