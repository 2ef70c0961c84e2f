#!/usr/bin/env python3
"""Times xarray and export against the same work done without them, on the cluster of $CAIRN_CONFIG."""

import argparse
import functools
import os
import secrets
import shutil
import statistics
import tempfile
import time
from collections.abc import Callable
from itertools import product
from pathlib import Path
from typing import Any

import h5py  # type: ignore[import]
import numpy as np
import xarray
import zarr

import cairn


def measure(name: str, work: Callable[[], Any], wanted: Any = None) -> None:
    walls, cpus = [], []
    for _ in range(3):
        wall, cpu = time.perf_counter(), time.process_time()
        got = work()
        walls.append(time.perf_counter() - wall)
        cpus.append(time.process_time() - cpu)
        assert wanted is None or np.array_equal(got, wanted), name
    print(f"{name:36} first {1e3 * walls[0]:7.1f} ms, median {1e3 * statistics.median(walls):7.1f} ms, "
          f"CPU {1e3 * statistics.median(cpus):7.1f} ms", flush=True)


def wave(edge: int) -> Any:
    x, y, z = np.ogrid[:edge, :edge, :edge]
    return np.exp(1j * (0.11 * x + 0.07 * y * np.cos(0.02 * z))) * (2 + np.sin(0.05 * (x + z)))


def complex_ratios(edge: int) -> None:
    values = wave(edge)
    ways = {"complex": {"u": values}, "two blocks of reals": {"re": values.real, "im": values.imag},
            "pairs of reals": {"u": values[..., None].view(float)}}
    for (name, blocks), best in product(ways.items(), (False, True)):
        with cairn.connect(effort="best" if best else "fast") as store:
            run = store.run(f"analysis-{secrets.token_hex(4)}")
            with run.begin(1) as tx:
                tx.put_many(blocks)
            print(f"ratio of {name}, {best=}: {values.nbytes / run.open(1).info.stored_bytes:.2f}")


def reads(run: cairn.Run, cube: Any, steps: int, folder: Path) -> None:
    offsets = np.arange(steps)
    measure("xarray: open", lambda: xarray.open_dataset(run, engine="cairn"))
    xarray.open_dataset(run, engine="cairn", chunks={}).chunk(64).chunk(step=1).to_zarr(folder / "all.zarr")
    for name, source in {"cairn": run, "zarr": folder / "all.zarr"}.items():
        u = xarray.open_dataset(source, engine=name, cache=False).u
        measure(f"xarray on {name}: a cell's series", lambda: u[:, 5, 6, 7].values, cube[5, 6, 7] + offsets)
        measure(f"xarray on {name}: a plane's series", lambda: u[:, 5].values, np.add.outer(offsets, cube[5]))
        measure(f"xarray on {name}: one step", lambda: u[0].values, cube)
        chunked = xarray.open_dataset(source, engine=name, chunks={}).u
        measure(f"xarray on {name}: the maximum", lambda: chunked.max().compute(num_workers=4),
                cube.max() + offsets[-1])
    measure("history: a cell's series", lambda: run.history("u", (5, 6, 7)))
    measure("Array.read: one step", lambda: run.open(1).array("u").read().values, cube)


def exports(version: cairn.Version, folder: Path) -> None:
    def write(name: str) -> None:
        shutil.rmtree(folder)
        folder.mkdir()
        if name.startswith("export"):
            cairn.export(version, folder / name)
        elif name.endswith("zarr"):
            zarr.save_array(str(folder / name), version.array("u").read().values)
        else:
            with h5py.File(folder / name, "w") as file:
                file["u"] = version.array("u").read().values
                file.flush()
                os.fsync(file.id.get_vfd_handle())

    for name in ("export.h5", "all in memory.h5", "export.zarr", "all in memory, unsynced.zarr"):
        measure(name, functools.partial(write, name))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--edge", type=int, default=128, help="of a cube of doubles, in boxes of 32")
    parser.add_argument("--steps", type=int, default=30)
    given = parser.parse_args()
    cube = np.ascontiguousarray(wave(given.edge).real)
    run = cairn.connect().run(f"analysis-{secrets.token_hex(4)}")
    for step in range(given.steps):
        with run.begin_next(step=step) as tx:
            for start in product(range(0, given.edge, 32), repeat=3):
                tx.put_box("u", start, cube[cairn.Box(start, [32] * 3).slices()] + step)
    with tempfile.TemporaryDirectory() as folder:
        reads(run, cube, given.steps, Path(folder))
        exports(run.open(1), Path(folder))
    complex_ratios(min(given.edge, 64))


if __name__ == "__main__":
    main()
