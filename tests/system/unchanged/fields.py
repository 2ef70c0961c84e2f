"""Parallel HDF5: flat, chunked and compressed fields, and so many groups that it reads its metadata back.
It takes the arguments of program.h."""

import os
import signal
import sys

import h5py  # type: ignore[import]
import numpy as np
from mpi4py import MPI
from numpy.typing import NDArray

WORLD = MPI.COMM_WORLD
SIDE = 48
GROUPS = 300
KINDS = {"flat": {}, "chunked": {"chunks": (8, 8, SIDE), "fillvalue": -1},
         "gzip": {"chunks": (8, SIDE, 12), "compression": "gzip"}}
MINE = np.s_[:, :, SIDE * WORLD.rank // WORLD.size:SIDE * (WORLD.rank + 1) // WORLD.size]


def shrink_cache(file: h5py.File) -> None:
    cache = file.id.get_mdc_config()
    cache.set_initial_size = True
    cache.initial_size = cache.min_size = cache.max_size = 32 << 10
    file.id.set_mdc_config(cache)


def save(step: int, field: NDArray[np.float64]) -> None:
    with h5py.File(f"chk{step}.h5", "w", driver="mpio", comm=WORLD) as file:
        shrink_cache(file)
        file.attrs["step"] = step
        for kind, options in KINDS.items():
            cells = file.create_dataset(kind, (SIDE,) * 3, "f8", **options)
            with cells.collective:
                cells[MINE] = field
            file.flush()
        for number in range(GROUPS):
            file.create_group(f"g{number}")["same"] = [step, number]  # Every rank writes these bytes.
        for number in range(0, GROUPS, 7):
            file[f"g{number}"].attrs["late"] = number
        if os.environ.get("DIE_AT") == str(step) and WORLD.rank == WORLD.size - 1:
            os.kill(os.getpid(), signal.SIGKILL)


def main() -> None:
    z, y, x = np.ogrid[:SIDE, :SIDE, :SIDE]
    step, field = 0, (np.sin(x / 9) * np.cos(y / 7) + z)[MINE]
    if len(sys.argv) > 2:
        with h5py.File(sys.argv[2], "r", driver="mpio", comm=WORLD) as file:
            step, field = int(file.attrs["step"]), sum(file[kind][MINE] for kind in KINDS) / len(KINDS)
    for step in range(step + 1, int(sys.argv[1]) + 1):
        field = field * 1.5 + step
        save(step, field)


if __name__ == "__main__":
    main()
