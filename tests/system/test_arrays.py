"""Arrays from the command line, and how much of the archive a region costs."""

import struct
from itertools import product

import numpy
import pytest
from faults.cluster import Cluster
from support import archive_bytes_read

FRAME_BYTES = 256 * 1024


def write(cluster: Cluster, run: str, version: int, order: str, *boxes: str) -> None:
    cluster.run(run, version, order, *boxes, program="array_writer")


def value(version: int, *cell: int) -> int:
    """As array_writer has it."""
    word = version
    for coordinate in cell:
        word = (word + coordinate + 1) * 0x9E3779B97F4A7C15 % 2**64
        word ^= word >> 29
    return word


def test_arrays_are_listed_and_read(shared: Cluster, run: str) -> None:
    write(shared, run, 1, "fortran", "-2:1,0:2", "1:3,1:4")
    assert shared.run("ls", run, 1).text.split() == ["u64", "array", "field", "[-2:3,0:4]"]
    assert shared.json("ls", run, 1) == [] == shared.json("ls", run, 1, "--arrays", "--prefix", "x")
    assert shared.json("ls", run, 1, "--arrays") == [
        {"array": "field", "type": "u64", "order": "fortran", "start": [-2, 0], "count": [5, 4]}]
    assert sorted(shared.run("ls", run, 1, "--boxes", "field").text.split()) == ["-2:1,0:2", "1:3,1:4"]

    assert shared.run("read", run, "newest", "field", "-1,1").text == f"-1,1 {value(1, -1, 1)}\n"
    column = shared.run("read", run, 1, "field", ":,0")
    assert column.text.splitlines() == [f"{x},0 {value(1, x, 0)}" for x in range(-2, 1)]
    assert "2 of the 5 cells" in column.err
    raw = shared.run("read", run, 1, "field", "0:2,:2", "--format", "raw", "--fill", 9).out
    assert raw == struct.pack("<4Q", value(1, 0, 0), value(1, 0, 1), 9, value(1, 1, 1))

    file = shared.dir / f"{run}.npy"
    file.write_bytes(shared.run("read", run, 1, "field", "1:,1:", "--format", "npy").out)
    assert numpy.load(file).tolist() == [[value(1, x, y) for y in (1, 2, 3)] for x in (1, 2)]

    for absent in ["field 2,0", "other", "field --format raw"]:
        assert shared.run("read", run, 1, *absent.split(), code=3).out == b""
    for bad in ["1", "1,x", "3:1,0", "0:2:1,0", "--fill nan", "--format png", f"{2**63},0",
                f"0:{2**61},0:{2**61} --fill 0", f"0:{2**61},0:{2**61} --format raw"]:
        assert shared.run("read", run, 1, "field", *bad.split(), code=2).out == b""


@pytest.mark.parametrize("far", [(300, 0, 0), (0, 0, 2**40), (2**14, 2**14, 2**14), (-2**40, 2**40, 2**40)])
def test_distant_boxes_are_printed_in_order(shared: Cluster, run: str, far: tuple[int, int, int]) -> None:
    corners = [(0, 0, 0), far]
    write(shared, run, 1, "c", *(",".join(f"{at}:{at + 3}" for at in corner) for corner in corners))
    cells = sorted(cell for corner in corners for cell in product(*(range(at, at + 3) for at in corner)))
    assert shared.run("read", run, 1, "field").text.splitlines() == [
        f"{x},{y},{z} {value(1, x, y, z)}" for x, y, z in cells]


def test_steps_bound_a_history(shared: Cluster, run: str) -> None:
    write(shared, run, 1, "c", "0:4")
    for version in range(2, 6):
        shared.run("put", run, version, "--base", 1, "--step", 100 * version)
    samples = shared.json("history", run, "field", 1, "--first", "step:300", "--last", "step:450")
    assert [sample["step"] for sample in samples] == [300, 400]


def test_a_cell_has_a_history(shared: Cluster, run: str) -> None:
    for version, box in enumerate(["-4:4", "0:4", "-9:0"], start=1):
        write(shared, run, version, "c", box)
    assert [(sample["version"], sample["value"]) for sample in shared.json("history", run, "field", -3)] == [
        (1, value(1, -3)), (2, None), (3, value(3, -3))]
    lines = shared.run("history", run, "field", -3, "--first", 2, "--last", 3).text.splitlines()
    assert [line.split() for line in lines[1:]] == [["2", "-", "-", "-"], ["3", "-", "-", str(value(3, -3))]]
    shared.run("mark", run, 3, "unfit")
    assert [sample["unfit"] for sample in shared.json("history", run, "field", -3)] == [False, False, True]
    assert shared.run("history", run, "field", -3).text.endswith("  unfit\n")
    shared.run("history", run, "field", 99, code=3)
    shared.run("history", run, "field", "0,0", code=2)
    shared.run("history", run + "-absent", "field", 0, code=3)


def test_cells_and_regions_have_a_history(shared: Cluster, run: str) -> None:
    write(shared, run, 1, "fortran", "-1:2,0:2")
    write(shared, run, 2, "c", "0:2,0:3")
    cells = [(-1, 1), (1, 0), (1, 1), (1, 2)]
    rows = [[*(value(1, *cell) for cell in cells[:3]), None],
            [None, *(value(2, *cell) for cell in cells[1:])]]
    assert [row["values"] for row in shared.json("history", run, "field", "-1,1", "1,:")] == rows
    lines = shared.run("history", run, "field", "-1,1", "1,:", "--first", 2).text.splitlines()
    assert [line.split()[3:] for line in lines] == [
        ["-1,1", "1,0", "1,1", "1,2"], ["-", *map(str, rows[1][1:])]]
    for absent in ["field 7:9,0", "field 7,0 8,0", "other :,0"]:
        shared.run("history", run, *absent.split(), code=3)
    for bad in ["0,0 0", ":", "1:0,0", f"0:{2**61},0:{2**61}"]:
        shared.run("history", run, "field", *bad.split(), code=2)


def test_a_thin_slice_is_read_without_the_nodes_that_would_cut_it(cluster: Cluster, run: str) -> None:
    write(cluster, run, 1, "c", "0:256,0:32,0:32")
    expected = struct.pack("<8192Q", *(value(1, x, y, 7) for x, y in product(range(256), range(32))))
    assert cluster.run("read", run, 1, "field", ":,:,7", "--format", "raw").out == expected
    cluster.kill(1)
    assert cluster.run("read", run, 1, "field", ":,:,7", "--format", "raw").out == expected


# Each of the two boxes has 32 frames, of two planes of 128 by 128 cells each.
@pytest.mark.parametrize("order", ["c", "fortran"])
def test_a_region_costs_just_the_frames_that_it_touches(cluster: Cluster, run: str, order: str) -> None:
    def ordered(*axes: str) -> str:
        return ",".join(axes if order == "c" else reversed(axes))

    write(cluster, run, 1, order, ordered("0:64", "0:128", "0:128"), ordered("0:64", "128:256", "0:128"))
    cluster.run("persist", run, 1)
    cluster.run("evict", run, 1)
    for axes, frames in [(("3", "3", "3"), 1), (("5", ":", ":"), 2), (("7:15", "200", "9"), 5),
                         (("20:", "77", ":"), 22), (("40:", "128:", "5"), 12)]:
        before = archive_bytes_read(cluster)
        cluster.run("read", run, 1, "field", ordered(*axes), "--format", "raw")
        fetched = archive_bytes_read(cluster) - before
        assert 0 < fetched <= 2 * frames * FRAME_BYTES, axes
