"""The cases of languages.py in Python. The blocks are arrays before the clock starts, as in a program."""

import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import numpy as np
from numpy.typing import NDArray

import cairn

Values = NDArray[Any]
SMALL_BLOCKS, BOXES, SIDE = 200_000, 1024, 32
KEYS = [f"block/{1_000_000 + number}" for number in range(SMALL_BLOCKS)]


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


def put_many(name: str, run: cairn.Run, version: int, data: Values) -> None:
    blocks = dict(zip(KEYS, data))
    with timed(name), run.begin(version) as tx:
        tx.put_many(blocks)


def get_queued(name: str, run: cairn.Run, data: Values, back: Values) -> None:
    gets = [(KEYS[i], back[i]) for i in np.arange(len(back)) * 7919 % len(back)]
    with timed_read(name, data, back), run.open().queue() as queue:
        for key, out in gets:
            queue.get(key, out)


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
    blocks, outs = list(data), list(back)
    boxes = [cairn.Box((number * SIDE, 0, 0), (SIDE,) * 3) for number in range(BOXES)]
    with timed("box_write"), run.begin(5) as tx:
        for box, values in zip(boxes, blocks):
            tx.put_box("field", box.start, values)
    with timed_read("box_read", data, back):
        run.open(5).array("field").read_many(boxes, outs)


def main() -> None:
    data = np.fromfile(sys.argv[1])
    both = data, np.full_like(data, 0)
    run = cairn.connect().run("interfaces")
    run.begin(1).commit()

    data, back = (values.reshape(8, 128, 256, 256) for values in both)
    write("bulk_write", run, 2, data)
    get_each("bulk_read", run, data, back)

    data, back = (values.reshape(-1, 32)[:SMALL_BLOCKS] for values in both)
    write("small_write", run, 3, data)
    get_many("small_read_many", run, data, back)
    get_queued("small_read_queued", run, data, back)
    get_each("small_read_each", run, data, back)

    held = SIDE + 2
    data, back = (values[:BOXES * held ** 3].reshape(BOXES, held, held, held)[:, 1:-1, 1:-1, 1:-1]
                  for values in both)
    write("section_write", run, 4, data)
    get_many("section_read", run, data, back)
    arrays(run, data, back)

    data, back = (values.reshape(-1, 32)[:SMALL_BLOCKS] for values in both)
    put_many("small_write_many", run, 6, data)
    run.open(6).get_many(dict(zip(KEYS, back)))
    check(data, back)


if __name__ == "__main__":
    main()
