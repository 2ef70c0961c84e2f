"""Blocks in and out, whole and sliced."""

import io
import random
import subprocess
import tracemalloc
from collections.abc import Iterator
from typing import Any

import numpy as np
import pytest

import cairn

from .support import FRAME_BYTES, GiB, MiB, assert_same, by_whole_frames, bytes_received, noise, save


def test_every_type_comes_back_with_its_shape(run: cairn.Run) -> None:
    blocks = {code: noise(3, 4, 5, dtype=code) for code in "i1 u1 i2 u2 i4 u4 i8 u8 q f4 f8".split()}
    version = save(run, **blocks, text=b"abc", numbers=[[1, 2], [3, 4]], time=0.25)
    for key, got in version.get_many(list(blocks)).items():
        assert_same(got, blocks[key])
    assert version.read("text") == b"abc"
    assert version.get("numbers").tolist() == [[1, 2], [3, 4]]
    assert version["time"][0] == 0.25
    assert subprocess.check_output(["cairn", "get", run.name, "1", "f4"]) == blocks["f4"].tobytes()


@pytest.mark.parametrize("values", [np.zeros(2, "G"), np.zeros(2, "g"), np.zeros(2, ">f8"), "text",
                                    np.array([None]), np.zeros(2, "f8,O"), np.zeros((1,) * 9)])
def test_what_would_not_come_back_the_same_is_refused_and_the_version_goes_on(run: cairn.Run,
                                                                              values: Any) -> None:
    with run.begin(1) as tx:
        with pytest.raises(cairn.Invalid, match="format|dimensions"):
            tx.put("odd", values)
    assert list(run.open(1)) == []


@pytest.mark.parametrize("values", [np.ma.masked_equal([1, 2], 2),  # type: ignore[no-untyped-call]
                                    np.datetime64("2026-01-01"), np.timedelta64(5, "s")])
def test_a_mask_or_a_unit_of_time_is_not_dropped(run: cairn.Run, values: Any) -> None:
    with run.begin(1) as tx:
        pytest.raises(cairn.Invalid, tx.put, "odd", values).match("mask|unit")
        pytest.raises(cairn.Invalid, tx.put_box, "odd", [0], values).match("mask|unit")
        tx.put_box("plain", [0], [1, 2])
    with run.begin(2) as tx:
        tx.put("covered", run.open(1).array("plain")[...])
    assert run.open(2).get("covered").tolist() == [1, 2]
    pytest.raises(cairn.Invalid, run.begin(3).put_many, {"odd": values}).match("mask|unit")


def test_empty_differs_from_absent(run: cairn.Run) -> None:
    version = save(run, nothing=b"", rows=np.empty((0, 3), "f4"))
    assert version.read("nothing") == b"" and list(version.stream("nothing")) == []
    assert_same(version.get("rows"), np.empty((0, 3), "f4"))
    assert version["rows"][:, 1].shape == (0,)
    assert "nothing" in version and version.stat("absent") is None
    reads: list[Any] = [version.get, version.read, version.stream]
    for read in reads:
        pytest.raises(cairn.NotFound, read, "absent").match("absent")
    pytest.raises(KeyError, version.get_many, ["rows", "absent"]).match("absent")


def test_a_block_and_a_box_over_2_gib_from_one_rank(run: cairn.Run) -> None:
    values = np.zeros(2 * GiB + 3 * MiB, np.uint8)
    marks = np.arange(7, values.size, 40 * MiB + 1).tolist() + [2 * GiB - 1, 2 * GiB, values.size - 1]
    values[marks] = np.arange(1, len(marks) + 1)
    with run.begin(1) as tx:
        tx.put("big", values)
        tx.put_box("big", [0], values)
    version = run.open(1)
    assert version.info.bytes == 2 * values.size
    stored: list[Any] = [version["big"], version.array("big")]
    for one in stored:
        assert_same(one[2 * GiB - 2:], values[2 * GiB - 2:])
        got = np.asarray(one)
        assert got.shape == values.shape and np.count_nonzero(got) == len(marks)
        assert_same(got[marks], values[marks])
        del got


def test_any_strides_go_in_and_out(run: cairn.Run) -> None:
    whole = noise(70, 80, 90)
    views = {"fortran": np.asfortranarray(whole), "ghosts": whole[2:-2, 2:-2, 2:-2], "line": whole[::3, 5, 7],
             "mixed": whole[::-1, ::3, ::-2].transpose(1, 2, 0),
             "spread": np.broadcast_to(whole[0, 0], (9, 90))}
    version = save(run, **views)
    outs = {key: np.zeros(view.shape, order="F") for key, view in views.items()}
    for key, got in version.get_many(outs).items():
        assert got is outs[key]
        assert_same(got, views[key])
    padded = np.zeros_like(whole)
    version.get("ghosts", out=padded[2:-2, 2:-2, 2:-2])
    assert_same(padded, np.pad(views["ghosts"], 2))


def test_no_copy_of_an_array_is_made(run: cairn.Run) -> None:
    values = np.arange(16.0 * MiB).reshape(4096, 4096)
    out = np.empty_like(values)
    tracemalloc.start()  # NumPy reports its arrays to it.
    try:
        version = save(run, dense=values, strided=values[:, ::2])
        version.get("dense", out)
        version.get("strided", out[:, 1::2])
        assert tracemalloc.get_traced_memory()[1] < MiB
        version["dense"].read(np.s_[:, ::2], out[:, ::2])
        assert tracemalloc.get_traced_memory()[1] < 20 * MiB
    finally:
        tracemalloc.stop()
    assert np.array_equal(out[:, ::2], values[:, ::2]) and np.array_equal(out[:, 1::2], values[:, ::2])


def test_slices_agree_with_numpy(run: cairn.Run) -> None:
    arrays = {"cube": noise(20, 130, 110), "rows": noise(5, 70_000, dtype="i2"),
              "line": noise(400_000, dtype="f4")}
    version = save(run, **arrays)
    draw = random.Random(1)

    def part(length: int) -> int | slice:
        start, stop = [draw.choice([None, draw.randint(-length - 2, length + 2)]) for _ in range(2)]
        steps = [None, None, 2, -1, -7, length // 2, 10 ** 20]
        if draw.random() < 0.3:
            return draw.randrange(-length, length)
        return slice(start, stop, draw.choice(steps))

    for key, values in arrays.items():
        for _ in range(100):
            index = tuple(map(part, values.shape))[:draw.randint(0, values.ndim + 1)]
            assert_same(version[key][index], values[index])
    cube = version["cube"]
    assert_same(cube[..., np.int32(3)], arrays["cube"][..., 3])
    assert_same(np.asarray(cube), arrays["cube"])
    out = np.zeros((130, 20)).T
    assert cube.read(np.s_[::-1, :, 4], out=out) is out
    assert_same(out, arrays["cube"][::-1, :, 4])


@pytest.mark.parametrize("index, frames", [(np.s_[3, 5, 7], 1), (np.s_[9], 4), (np.s_[:, 2], 16),
                                           (np.s_[::8, :, 1], 8), (np.s_[-2:, ::512, ::9], 4)])
def test_a_slice_fetches_only_its_frames(run: cairn.Run, index: Any, frames: int) -> None:
    values = noise(16, 1024, 128, dtype="i8")  # Each plane is four frames.
    save(run, cube=values)
    block = by_whole_frames(run)["cube"]
    before = bytes_received()
    assert_same(block[index], values[index])
    assert 0.8 * frames < (bytes_received() - before) / FRAME_BYTES < frames + 0.5
    with cairn.connect() as store:
        assert_same(store.run(run.name).open(1)["cube"][index], values[index])


def test_bad_reads_name_their_cause(run: cairn.Run) -> None:
    version = save(run, grid=noise(4, 5))
    grid: Any = version["grid"]
    for index in (4, (0, -6), (0, 0, 0), (..., ...)):
        pytest.raises(IndexError, grid.read, index)
    for odd in ([0, 1], np.array([0, 1]), None, True, np.True_, 1.5):
        pytest.raises(TypeError, grid.read, odd)
    for out in (np.empty((5, 4)), np.empty((4, 5), "f4"), np.broadcast_to(0.0, (4, 5))):
        pytest.raises(cairn.Invalid, grid.read, ..., out).match("out is")
        pytest.raises(ValueError, version.get, "grid", out).match("shape|read-only")
    for offset, size in ((161, None), (0, 161), (1, 2 ** 64 - 1), (-1, 1), (0, -1)):
        pytest.raises(cairn.Invalid, version.read, "grid", offset, size)
        pytest.raises(cairn.Invalid, version.stream, "grid", offset, size)
    for buffer in (np.empty(2, object), np.empty(4)[::2]):
        pytest.raises(cairn.Invalid, version.read_into, [("grid", 0, buffer)]).match("raw bytes")


def test_raw_ranges(run: cairn.Run) -> None:
    waves = noise(1000) + 1j
    raw = waves.tobytes()
    version = save(run, waves=waves.view("f8"))
    assert version.read("waves", 5, 9) == raw[5:14] and version.read("waves", 15_990) == raw[15_990:]
    assert list(version.stream("waves", 1, 12_000, chunk_bytes=7000)) == [raw[1:7001], raw[7001:12_001]]
    some, head = np.empty(3, complex), bytearray(4)
    version.read_into([("waves", 32, some), ("waves", 0, head)])
    assert some.tolist() == waves[2:5].tolist() and head == raw[:4]


def test_many_blocks_in_one_call(run: cairn.Run) -> None:
    blocks = {str(number): noise(4, 6, seed=number)[:, ::1 + number % 2] for number in range(600)}
    with run.begin(1) as tx:
        tx.put_many(blocks)
        tx.put_many({b"list": [1, 2]})
    for key, got in run.open(1).get_many(list(blocks)).items():
        assert_same(got, blocks[key])
    assert run.open(1).get("list").tolist() == [1, 2]
    with pytest.raises(cairn.Aborted), run.begin(2) as tx:
        pytest.raises(cairn.Invalid, tx.put_many, blocks | {"odd": np.zeros(1, "g")})


def test_streams(run: cairn.Run) -> None:
    values = noise(300, 1000, dtype="f4")
    with run.begin(1) as tx:
        tx.put_stream("rows", iter(values), values.dtype, values.shape)
        tx.put_stream("file", io.BytesIO(values.tobytes()))
        tx.put_stream("gaps", [b"", b"a", b"", b"bc"])
    version = run.open(1)
    assert_same(version.get("rows"), values)
    assert version.read("file") == values.tobytes() and version.read("gaps") == b"abc"


def test_a_failing_stream_aborts_the_version(run: cairn.Run) -> None:
    def chunks() -> Iterator[bytes]:
        yield b"half"
        raise ZeroDivisionError

    tx = run.begin(1)
    pytest.raises(ZeroDivisionError, tx.put_stream, "key", chunks())
    pytest.raises(cairn.Aborted, tx.commit).match("ZeroDivisionError")


def test_names_need_not_be_utf8(store: cairn.Store, run: cairn.Run) -> None:
    odd = store.run(run.name.encode() + b"\xff")
    with odd.begin(1, cairn.Participant(job=b"\x80"), attributes={"\udcfe": "é\udc81"}) as tx:
        tx.put(b"\xff\xfe", b"1")
        tx.put("é", b"2")
    assert run.name + "\udcff" in store.runs()
    version = store.run(odd.name).open()
    assert (version.info.job, version.info.attributes) == ("\udc80", {"\udcfe": "é\udc81"})
    assert {key: version.read(key) for key in version} == {"é": b"2", "\udcff\udcfe": b"1"}
    pytest.raises(cairn.NotFound, version.read, b"\xfd").match(r"\\xfd")
    pytest.raises(cairn.Invalid, version.read, "a\0b").match("zero byte")


def test_listing_goes_on_across_pages(run: cairn.Run) -> None:
    keys = [f"level/{number % 2}/{number}" for number in range(10_000)]
    version = save(run, **dict.fromkeys(keys, np.zeros((1, 2), "i2")))
    assert list(version) == sorted(keys)
    assert list(version.keys("level/0/")) == sorted(keys[::2])
    block = next(version.blocks("level/1/77"))
    assert (block.key, block.nbytes, block.dtype, block.shape) == ("level/1/77", 4, np.dtype("i2"), (1, 2))
