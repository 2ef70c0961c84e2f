"""The cases of ratios.py in Python. The blocks are arrays before the clock starts, as in a program."""

import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import numpy as np
import xarray
from numpy.typing import NDArray

import cairn
from cairn._xarray import Backend

Values = NDArray[Any]
BLOCKS, *SHAPE = map(int, sys.argv[3:])
KEYS = [f"block/{1_000_000 + number}" for number in range(BLOCKS)]


@contextmanager
def timed(name: str) -> Iterator[None]:
    start = time.perf_counter()
    yield
    print(name, time.perf_counter() - start)


def check(data: Values, back: Values) -> None:
    """Clears what it has checked."""
    if not np.array_equal(data, back):
        sys.exit("wrong values")
    back[...] = 0


@contextmanager
def timed_read(name: str, data: Values, back: Values) -> Iterator[None]:
    with timed(name):
        yield
    check(data, back)


def write(name: str, run: cairn.Run, version: int, data: Values) -> None:
    blocks = list(data)
    with timed(name), run.begin(version) as tx:
        for key, values in zip(KEYS, blocks):
            tx.put(key, values)


def get_each(name: str, run: cairn.Run, data: Values, back: Values) -> None:
    outs = list(back)
    with timed_read(name, data, back):
        version = run.open()
        for key, out in zip(KEYS, outs):
            version.get(key, out)


def get_many(name: str, run: cairn.Run, data: Values, back: Values) -> None:
    outs = dict(zip(KEYS, back))
    with timed_read(name, data, back):
        run.open().get_many(outs)


def arrays(run: cairn.Run, data: Values, back: Values) -> None:
    blocks, outs, count = list(data), list(back), data.shape[1:]
    boxes = [cairn.Box((number * count[0], 0, 0), count) for number in range(BLOCKS)]
    with timed("put_box"), run.begin(4) as tx:
        for box, values in zip(boxes, blocks):
            tx.put_box("field", box.start, values)
    with timed_read("read_boxes", data, back):
        run.open(4).array("field").read_many(boxes, outs)
    with timed("read_array"):
        whole = run.open(4).array("field")[...]
    check(data, whole.reshape(data.shape))
    for name in "xarray:first", "xarray:read_array":  # The first also loads parts of xarray.
        with timed(name):
            whole = xarray.open_dataset(run.name, engine=Backend).field[-1].values
        check(data, whole.reshape(data.shape))


def main() -> None:
    data = np.fromfile(sys.argv[2]).reshape(BLOCKS, *SHAPE)
    back = -data
    run = cairn.connect().run(sys.argv[1])
    run.begin(1).commit()
    write("put", run, 2, data)
    get_many("get_many", run, data, back)
    get_each("get", run, data, back)
    data, back = (values[:, 1:-1, 1:-1, 1:-1] for values in (data, back))
    write("put_section", run, 3, data)
    get_many("get_sections", run, data, back)
    arrays(run, data, back)


if __name__ == "__main__":
    main()
