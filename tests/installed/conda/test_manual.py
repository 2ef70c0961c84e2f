"""The manual's blocks that need the package, or arrays. tests/system/test_pages.py runs the others."""

import os
import subprocess
from pathlib import Path
from typing import Any

import h5py  # type: ignore[import]
import numpy as np
import pytest
import xarray
from faults.pages import block_with

import cairn

SOURCE = Path(os.environ["SOURCE"])
ANALYSIS, ARRAYS = SOURCE / "docs/guides/analysis.md", SOURCE / "docs/guides/arrays.md"


def field(step: int, *shape: int) -> Any:
    return np.arange(np.prod(shape), dtype=float).reshape(shape) + step


def save(name: str, array: str, start: tuple[int, ...], *shape: int) -> None:
    run = cairn.connect().run(name)
    for step in 100, 400:
        with run.begin_next(step=step) as tx:
            tx.put_box(array, start, field(step, *shape))


def shell(page: Path, phrase: str, run: str, folder: Path) -> str:
    script = block_with(page, phrase).replace("supernova", run)
    return subprocess.check_output(["bash", "-e", "-c", script], cwd=folder, text=True)


def test_the_readme() -> None:
    save("readme", "level/8/density", (0, 0), 300, 200)
    names: dict[str, Any] = {"cairn": cairn}
    exec(block_with(SOURCE / "README.md", 'run("blob")').replace("blob", "readme"), names)
    assert np.array_equal(names["cells"], field(400, 300, 200)[128:256]) and len(names["samples"]) == 2


def test_analysis(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("MPLBACKEND", "agg")
    save("analysis", "density", (0, 0, 0), 4, 5, 6)
    names: dict[str, Any] = {"xarray": xarray}
    exec(block_with(ANALYSIS, "xarray.open_dataset").replace("supernova", "analysis"), names)
    assert np.array_equal(names["ds"].density.sel(step=400), field(400, 4, 5, 6))
    shell(ANALYSIS, "cairn export", "analysis", tmp_path)
    with h5py.File(tmp_path / "last.h5") as file:
        assert np.array_equal(file["density"], field(400, 4, 5, 6))


def test_arrays_from_the_shell(tmp_path: Path) -> None:
    save("from-the-shell", "density", (128, -32), 64, 32)
    shown = shell(ARRAYS, "cairn history", "from-the-shell", tmp_path)
    assert all(f"{field(step, 64, 32)[2, 25]:.0f}" in shown for step in (100, 400))
    part = np.load(tmp_path / "part.npy")
    assert np.array_equal(part[:, :32], field(400, 64, 32)) and np.isnan(part[:, 32:]).all()
