#!/usr/bin/env python3
"""The rates of puts from, and reads into, CuPy's arrays, beside NumPy's. It needs $CAIRN_CONFIG."""

import importlib
import sys
import time
from collections.abc import Callable
from typing import Any

import numpy as np

import cairn


def seconds(work: Callable[[], object]) -> float:
    began = time.perf_counter()
    work()
    return time.perf_counter() - began


def measure(run: cairn.Run, xp: Any, field: Any, side: int, ghosts: int) -> str:
    held = side + 2 * ghosts
    boxes = xp.array(field[:field.size // held ** 3 * held ** 3]).reshape(-1, held, held, held)
    inner = (slice(None), *[slice(ghosts, ghosts + side)] * 3)
    regions = [cairn.Box((i * side, 0, 0), (side,) * 3) for i in range(len(boxes))]
    puts, reads = [], []

    def put_all() -> None:
        for region, box in zip(regions, boxes[inner]):
            tx.put_box("u", region.start, box)

    for _ in range(3):
        tx = run.begin_next()
        puts.append(seconds(put_all))
        tx.commit_async().wait()
        run.persist(tx.id)
        out = xp.full_like(boxes, -1)
        reads.append(seconds(lambda: run.open(tx.id).array("u").read_many(regions, out[inner])))
        if not bool((out[inner] == boxes[inner]).all()):
            sys.exit("wrong values")
    return "put {:.2f}, read {:.2f}".format(*(boxes[inner].nbytes / np.median([puts, reads], axis=1) / 1e9))


def main() -> None:
    cupy = importlib.import_module("cupy")
    field = np.cumsum(np.random.default_rng(0).normal(size=324 ** 3)) * 1e-6 + 1
    on_gpu, back = cupy.array(field), field.copy()
    print(f"a plain copy to the host: {field.nbytes / seconds(lambda: on_gpu.get(out=back)) / 1e9:.1f} GB/s")
    with cairn.connect(memory_bytes=512 << 20) as store:
        run = store.run(f"device-{time.time_ns()}")
        for side, ghosts in ((320, 0), (320, 2), (64, 2), (32, 2)):
            print(f"boxes of {side}^3 with {ghosts} ghosts, GB/s:",
                  f"host {measure(run, np, field, side, ghosts)};",
                  f"device {measure(run, cupy, field, side, ghosts)}")


if __name__ == "__main__":
    main()
