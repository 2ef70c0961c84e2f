"""Other users of the cluster of capped_loop.sh. It needs the Python package on the PYTHONPATH.

`prepare` writes what they need, and `read` reads it until standard input ends, checking every byte.
"""

import argparse
import random
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import cairn

BLOCK_BYTES = 8 << 20
BLOCKS = 16
OLD_RUNS = 8
PATIENCE_S = 600


def block(run: int, number: int) -> bytes:
    return random.Random(run * BLOCKS + number).randbytes(BLOCK_BYTES)


def write_evicted(store: cairn.Store, number: int) -> None:
    run = store.run(f"old/{number}")
    with run.begin(1) as tx:
        for key in range(BLOCKS):
            tx.put(str(key), block(number, key))
    assert run.persist(1, PATIENCE_S)
    run.evict(1)


def write_finished(store: cairn.Store, number: int, size: int) -> None:
    run = store.run(f"finished/{number}")
    with run.begin(1) as tx:
        tx.put("state", random.Random(number).randbytes(size))
    assert run.persist(1, PATIENCE_S)


def read(number: int, cells: bool, blocks: list[list[bytes]], stop: threading.Event) -> list[float]:
    """Returns how long each read took."""
    times: list[float] = []
    draw = random.Random(number)
    with cairn.connect() as store:
        version = store.run(f"old/{number % OLD_RUNS}").open(1)
        while not stop.is_set():
            key = draw.randrange(BLOCKS) if cells else len(times) % BLOCKS
            at, size = (draw.randrange(BLOCK_BYTES - 8), 8) if cells else (0, BLOCK_BYTES)
            began = time.monotonic()
            got = bytes(version[str(key)][at:at + size])
            times.append(time.monotonic() - began)
            assert got == blocks[number % OLD_RUNS][key][at:at + size]
    return times


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=["prepare", "read"])
    parser.add_argument("--whole", type=int, default=0, help="readers of whole evicted versions")
    parser.add_argument("--cells", type=int, default=0, help="readers of their single cells")
    parser.add_argument("--finished", type=int, default=0, help="runs that have ended")
    parser.add_argument("--finished-bytes", type=int, default=0, help="of all those together")
    options = parser.parse_args()
    readers = options.whole + options.cells
    if options.action == "prepare":
        with cairn.connect() as store, ThreadPoolExecutor(32) as pool:
            for number in range(OLD_RUNS if readers else 0):
                write_evicted(store, number)
            size = options.finished_bytes // max(options.finished, 1)
            list(pool.map(lambda number: write_finished(store, number, size), range(options.finished)))
    elif readers:
        blocks = [[block(run, key) for key in range(BLOCKS)] for run in range(OLD_RUNS)]
        stop = threading.Event()
        began = time.monotonic()
        with ThreadPoolExecutor(readers) as pool:
            jobs = [pool.submit(read, number, number >= options.whole, blocks, stop)
                    for number in range(readers)]
            sys.stdin.read()
            stop.set()
        times = sorted(took for job in jobs for took in job.result())
        print(f"reads_per_s={len(times) / (time.monotonic() - began):.1f}",
              f"read_s={times[len(times) // 2]:.2f},{times[-1]:.2f}")


if __name__ == "__main__":
    main()
