#!/usr/bin/python3
"""Times reads through `cairn mount`, beside `cairn get`. Needs $CAIRN_CONFIG and the target file_writer.

bench/mount.py [MIB] [FLAG...], where the flags go to both commands. See journal/written-files.md.
"""

import contextlib
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

BIN = Path(os.environ.get("CAIRN_BUILD", Path(__file__).parents[1] / "build"), "bin")
MiB = 1 << 20
SIZE = int(sys.argv[1] if len(sys.argv) > 1 else 512) * MiB
FLAGS = sys.argv[2:]
RUN = f"mount-bench-{os.getpid()}"
FORMS = {1: "saved", 2: "written in blocks of 16 MiB", 3: "written in rows of 1 KiB"}


def run(*words: object) -> None:
    subprocess.run([BIN / str(words[0]), *map(str, words[1:])], check=True, stdout=subprocess.DEVNULL)


@contextlib.contextmanager
def cold_file(folder: Path, version: int) -> Iterator[int]:
    with subprocess.Popen([BIN / "cairn", "mount", folder, *FLAGS]) as mount:
        try:
            while mount.poll() is None and not folder.is_mount():
                time.sleep(0.01)
            with (folder / RUN / str(version) / "field").open("rb") as file:
                yield file.fileno()
        finally:
            mount.terminate()


def seconds(work: Callable[[], object]) -> float:
    began = time.perf_counter()
    work()
    return time.perf_counter() - began


def read_in_order(file: int, threads: int) -> None:
    def read_share(start: int) -> None:
        for offset in range(start, start + SIZE // threads, MiB):
            assert len(os.pread(file, MiB, offset)) == MiB

    with ThreadPoolExecutor(threads) as pool:
        list(pool.map(read_share, range(0, SIZE, SIZE // threads)))


def measure(folder: Path, version: int) -> list[float]:
    rates = [SIZE / 1e6 / seconds(lambda: run("cairn", "get", RUN, version, "field", *FLAGS))]
    for threads in (1, 4):
        with cold_file(folder, version) as file:
            rates.append(SIZE / 1e6 / seconds(lambda: read_in_order(file, threads)))
    with cold_file(folder, version) as file:
        cells = [seconds(lambda: os.pread(file, 8, random.randrange(SIZE - 8))) for _ in range(50)]
    return [*rates, 1e3 * statistics.median(cells)]


def main() -> None:
    with tempfile.TemporaryDirectory() as source, tempfile.TemporaryDirectory() as folder:
        np.sin(np.arange(SIZE // 8) / 1000).tofile(f"{source}/field")
        run("cairn", "save", RUN, 1, source)
        run("file_writer", RUN, 2, 8, 16 * MiB, f"{source}/field")
        run("file_writer", RUN, 3, 8, 1024, f"{source}/field")
        run("cairn", "persist", RUN, 3)
        print("| File | `get`, MB/s | One thread, MB/s | Four, MB/s | One cell, ms |\n|---|---|---|---|---|")
        for version, form in FORMS.items():
            medians = np.median([measure(Path(folder), version) for _ in range(3)], axis=0)
            print("| {} | {:,.0f} | {:,.0f} | {:,.0f} | {:.1f} |".format(form, *medians), flush=True)


if __name__ == "__main__":
    main()
