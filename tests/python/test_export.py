"""`cairn export`, read back by the real h5py and zarr."""

import json
import os
import subprocess
import sys
import tracemalloc
from pathlib import Path
from typing import Any

import h5py  # type: ignore[import]
import numpy as np
import pytest
import xarray
import zarr

import cairn

from .support import MiB, assert_same, noise, save, script

pytestmark = pytest.mark.parametrize("ending", ["h5", "zarr"])


@pytest.fixture(autouse=True)
def this_python_first(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("PATH", os.path.dirname(sys.executable), prepend=os.pathsep)


def opened(path: Path) -> Any:
    return h5py.File(path) if path.suffix == ".h5" else zarr.open_group(str(path), mode="r")


def test_arrays_blocks_and_attributes_leave_whole(run: cairn.Run, tmp_path: Path, ending: str) -> None:
    cube = noise(70, 64, 66)
    blocks = {"waves": noise(5, 3) * 1j, "flags": noise(4) > 0, "half": np.ones(3, "f2"), "none": noise(0, 2),
              "records": np.array([(1, 2.5)], "i4,f8"), "cube": cube}
    with run.begin(1, step=7, attributes={"solver": "ppm"}) as tx:
        tx.put_many(blocks)
        tx.put_box("cube", (-5, 0, 0), np.asfortranarray(cube[:33]))
        tx.put_box("cube", (28, 0, 0), np.asfortranarray(cube[33:]))
        tx.put_box("counts", (0,), [0, 1])
        tx.put_box("fine/patches", (0, 0), np.ones((2, 2)))
        tx.put_box("fine/patches", (1 << 20, 1 << 20), np.ones((1, 1)))
    path = tmp_path / f"out.{ending}"
    subprocess.run(["cairn", "export", run.name, "newest", path], check=True)
    out = opened(path)
    assert dict(out.attrs) == {"solver": "ppm", "cairn_run": run.name, "cairn_version": 1, "cairn_step": 7}
    for key, values in blocks.items():
        assert_same(out[f"blocks/{key}"][...], values)
    assert_same(out["cube"][...], cube)
    assert list(out["cube"].attrs["start"]) == [-5, 0, 0]
    np.testing.assert_equal([out["fine/patches"][at, at] for at in (1, 2, 9999, -1)], [1, np.nan, np.nan, 1])
    assert sorted(out["boxes/fine/patches"][...].tolist()) == [[[0, 0], [2, 2]], [[1 << 20] * 2, [1, 1]]]
    assert list(tmp_path.iterdir()) == [path]
    if ending == "zarr":
        assert_same(xarray.open_zarr(path, consolidated=False).counts.values, np.arange(2))


def test_padded_records_leave_too(run: cairn.Run, tmp_path: Path, ending: str) -> None:
    inner = np.dtype("i1,f8", align=True)
    records = np.array([(1, [(2, 3.5), (4, 5.5)])], np.dtype([("a", "i2"), ("b", inner, 2)], align=True))
    version, out = save(run, records=records), tmp_path / f"out.{ending}"
    if ending == "zarr" and not zarr.__version__.startswith("2."):
        with pytest.raises(cairn.Invalid, match="export them as HDF5"):
            cairn.export(version, out)
        assert not out.exists()
        return
    cairn.export(version, out)
    back = opened(out)["blocks/records"][...]
    assert back["a"].tolist() == [1] and back["b"].tolist() == [[(2, 3.5), (4, 5.5)]]


def test_a_python_without_the_package_is_named(run: cairn.Run, tmp_path: Path, ending: str,
                                               monkeypatch: pytest.MonkeyPatch) -> None:
    save(run, u=[1])
    subprocess.run([sys.executable, "-m", "venv", "--without-pip", tmp_path], check=True)
    monkeypatch.setenv("PATH", str(tmp_path / "bin"), prepend=os.pathsep)
    monkeypatch.delenv("PYTHONPATH", raising=False)
    ended = subprocess.run(["cairn", "export", run.name, "1", tmp_path / f"out.{ending}"],
                           capture_output=True, text=True)
    assert ended.returncode == 1
    assert f"export needs Cairn's Python package in {tmp_path}/bin/python3" in ended.stderr


def test_no_name_collides_or_leads_outside(run: cairn.Run, tmp_path: Path, ending: str) -> None:
    places = {"a": "a/%self", "a!": "a!", "a/b": "a/b", "../up": "%2E./up", "/root": "%/root", "50%": "50%25",
              ".zattrs": "%2Ezattrs", "\udcff": "%FF"}
    with run.begin(1) as tx:
        for number, name in enumerate(places):
            tx.put(name, [number])
            tx.put_box(name, (0,), [-number])
        tx.put_box("blocks/a!", (0,), [99])
    cairn.export(run.open(1), tmp_path / f"out.{ending}")
    out = opened(tmp_path / f"out.{ending}")
    for number, place in enumerate(places.values()):
        assert (out[f"blocks/{place}"][0], out[place][0]) == (number, -number)
    assert out["%62locks/a!"][0] == 99


def test_it_holds_only_a_part_in_memory(run: cairn.Run, tmp_path: Path, ending: str) -> None:
    values = np.broadcast_to(np.arange(1024.0), (16384, 1024))
    with run.begin(1) as tx:
        tx.put("u", values)
        tx.put_box("u", (0, 0), values)
    tracemalloc.start()
    cairn.export(run.open(1), tmp_path / f"out.{ending}")
    _, peak = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert MiB < peak < values.nbytes * 3 / 4
    assert opened(tmp_path / f"out.{ending}")["u"][-1, -1] == 1023
    subprocess.run(["rm", "-r", tmp_path / f"out.{ending}"], check=True)


def test_a_failure_leaves_nothing_under_the_name(run: cairn.Run, tmp_path: Path, ending: str) -> None:
    def status(*words: Any, before: tuple[str, ...] = ()) -> int:
        return subprocess.run([*before, "cairn", "export", run.name, *words]).returncode

    save(run, u=noise(MiB))
    path = tmp_path / f"out.{ending}"
    assert status("1", path, before=("prlimit", f"--fsize={MiB}")) == 1
    assert status("2", path) == status("1", path, "--prefix", "v") == 3
    assert status("1", path, "--format", "csv") == 2
    assert not list(tmp_path.iterdir())
    script(run, f"""
        os.fsync = lambda _: os.kill(os.getpid(), 9)
        cairn.export(run.open(1), {str(path)!r})""", status=-9)
    assert not path.exists()
    path.write_text("mine")
    assert status("1", path) == 2 and path.read_text() == "mine"


def test_a_program_outlives_a_failed_export(run: cairn.Run, tmp_path: Path, ending: str) -> None:
    save(run, u=noise(MiB))
    script(run, f"""
        import resource
        resource.setrlimit(resource.RLIMIT_FSIZE, ({MiB}, -1))
        try:
            cairn.export(run.open(1), {str(tmp_path / f"out.{ending}")!r})
        except Exception:
            raise SystemExit(42)""", status=42)


def test_zeros_are_stored_and_are_not_missing(run: cairn.Run, tmp_path: Path, ending: str) -> None:
    with run.begin(1) as tx:
        tx.put("still", np.zeros(9))
        tx.put_box("ids", (0,), [0, 2 ** 60 + 1])
        tx.put_box("ids", (MiB,), [0])
    cairn.export(run.open(1), path := tmp_path / f"out.{ending}")
    wanted = np.zeros(MiB + 1, int)
    wanted[1] = 2 ** 60 + 1
    assert_same(opened(path)["ids"][...], wanted)
    if ending == "zarr":
        assert_same(xarray.open_zarr(path, consolidated=False).ids.values, wanted)
        for name in "ids", "blocks/still":
            assert opened(path)[name].nchunks_initialized == opened(path)[name].nchunks


def test_nested_records_can_be_opened_or_are_refused(run: cairn.Run, tmp_path: Path, ending: str) -> None:
    records = np.ones(2, [("a", "i2"), ("b", [("c", "f8"), ("d", "i4")])])
    version, path = save(run, records=records), tmp_path / f"out.{ending}"
    try:
        cairn.export(version, path)
    except cairn.Invalid:
        assert ending == "zarr" and not zarr.__version__.startswith("2.") and not path.exists()
    else:
        assert_same(opened(path)["blocks/records"][...], records)


def test_a_disk_that_is_full_for_a_moment_fails_it(run: cairn.Run, tmp_path: Path, ending: str) -> None:
    save(run, a=noise(2000), b=noise(2000))
    path = tmp_path / f"out.{ending}"
    script(run, f"""
        import resource
        version = run.open(1)
        blocks = version.get_many(["a", "b"])

        class WhileFull:
            def items(self):
                resource.setrlimit(resource.RLIMIT_FSIZE, (1, -1))
                try:
                    yield from blocks.items()
                finally:
                    resource.setrlimit(resource.RLIMIT_FSIZE, (-1, -1))

        version.get_many = lambda keys: WhileFull()
        cairn.export(version, {str(path)!r})""", status=1)
    assert not path.exists()


def test_links_and_empty_folders_become_groups(run: cairn.Run, tmp_path: Path, ending: str) -> None:
    (tmp_path / "tree/plots/2d").mkdir(parents=True)
    (tmp_path / "tree/plots/a").write_bytes(b"a")
    (tmp_path / "tree/latest").symlink_to("plots/a")
    subprocess.run(["cairn", "save", run.name, "1", tmp_path / "tree"], check=True)
    cairn.export(run.open(1), path := tmp_path / f"out.{ending}")
    blocks = opened(path)["blocks"]
    assert sorted(blocks) == ["latest", "plots"] and sorted(blocks["plots"]) == ["2d", "a"]
    assert blocks["latest"].attrs["cairn_link"] == "plots/a" and bytes(blocks["plots/a"][:]) == b"a"


def test_attributes_that_a_format_cannot_hold(run: cairn.Run, tmp_path: Path, ending: str) -> None:
    with run.begin(1, time=np.nan, attributes={"": "unnamed"}) as tx:
        tx.put("x", b"x")
    cairn.export(run.open(1), path := tmp_path / f"out.{ending}")
    attributes = dict(opened(path).attrs)
    assert attributes["%"] == "unnamed" and np.isnan(float(attributes["cairn_time"]))
    if ending == "zarr":
        json.loads((path / ".zattrs").read_text(), parse_constant=pytest.fail)


def test_attributes_with_the_exports_own_names(run: cairn.Run, tmp_path: Path, ending: str) -> None:
    theirs = {"cairn_step": "first", "cairn_time": "noon", "cairn_note": "plain"}
    with run.begin(1, step=7, attributes=theirs) as tx:
        tx.put("x", b"x")
    cairn.export(run.open(1), path := tmp_path / f"out.{ending}")
    attributes = dict(opened(path).attrs)
    assert attributes["cairn_step"] == 7 and "cairn_time" not in attributes
    assert [attributes[f"cairn{name}"] for name in ("%5Fstep", "%5Ftime", "_note")] == list(theirs.values())
