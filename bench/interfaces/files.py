#!/usr/bin/python3
"""Times save and restore against the C++ library, cp and the disk, on a local cluster of its own.

The contenders take turns, each round has new data, and every restored tree is compared with its source.
journal/figures-interfaces.md explains the figures.
"""

import argparse
import contextlib
import os
import random
import shutil
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

import numpy

MIB = 1 << 20


def field(size: int) -> bytes:
    """Doubles that vary smoothly, with noise in their low bits."""
    steps = numpy.random.default_rng().normal(0, 1e-6, size // 8 + 1)
    return bytes((1 + numpy.cumsum(steps)).tobytes()[:size])


def large(root: Path, sizes: list[int], data: Callable[[int], bytes]) -> None:
    for number, size in enumerate(sizes):
        with (root / f"part-{number}").open("wb") as file:
            for offset in range(0, size, 64 * MIB):
                file.write(data(min(64 * MIB, size - offset)))


def small(root: Path, count: int, per_folder: int, size: Callable[[], int],
          data: Callable[[int], bytes]) -> None:
    for number in range(count):
        folder = root / f"group-{number // per_folder}"
        if number % per_folder == 0:
            folder.mkdir()
        (folder / f"file-{number}.dat").write_bytes(data(size()))


def skewed_size() -> int:
    """The median is 1.1 KB and the mean 3.3 KB."""
    return min(int(random.lognormvariate(7, 1.5)), MIB)


class Bench:
    def __init__(self, programs: Path, folder: Path) -> None:
        self.programs, self.folder = programs, folder
        self.source, self.copy = folder / "source", folder / "copy"
        self.version = 0
        self.times: dict[str, list[float]] = defaultdict(list)

    def run(self, *words: object) -> str:
        environment = os.environ | {"CAIRN_CONFIG": str(self.folder / "cluster/client.toml"),
                                    "PATH": f"{self.programs}:{os.environ['PATH']}"}
        return subprocess.run(list(map(str, words)), env=environment, check=True, text=True,
                              stdout=subprocess.PIPE).stdout

    def timed(self, name: str, *commands: list[object]) -> None:
        self.run("sync", "-f", self.folder)
        began = time.monotonic()
        outputs = [self.run(*command) for command in commands]
        own_clock = commands[0][0] in ("files_library", "files_floor")
        self.times[name].append(float(outputs[0]) if own_clock else time.monotonic() - began)

    def write(self, name: str, program: list[object], *words: object) -> None:
        """Waits for the drain afterwards, so that it slows no later step."""
        self.version += 1
        self.timed(name, [*program, "bench", self.version, *words])
        self.run("cairn", "persist", "bench", self.version)

    def discard(self, tree: Path) -> None:
        """Small files stay until the end: for minutes after many are removed, ext4 without a journal creates
        new ones many times more slowly, which would count against cp."""
        if any(path.is_dir() for path in tree.iterdir()):
            tree.rename(tempfile.mkdtemp(dir=self.folder))
        else:
            shutil.rmtree(tree)

    @contextlib.contextmanager
    def checked_copy(self) -> Iterator[None]:
        yield
        self.run("diff", "-r", self.source, self.copy)
        self.discard(self.copy)

    def save_and_restore(self) -> None:
        self.write("save", ["cairn", "save"], self.source)
        with self.checked_copy():
            self.timed("restore", ["cairn", "restore", "bench", self.version, self.copy])
        self.write("save --base, unchanged", ["cairn", "save"], self.source, "--base", self.version)

    def library(self) -> None:
        files = sorted(self.source.iterdir())
        self.write("library put", ["files_library", "put"], *files)
        self.timed("library get", ["files_library", "get", "bench", self.version, *files])
        self.copy.mkdir()
        with self.checked_copy():
            copies = [self.copy / file.name for file in files]
            self.timed("library get into files", ["files_library", "write", "bench", self.version, *copies])

    def cp(self) -> None:
        with self.checked_copy():
            self.timed("cp -r and sync", ["cp", "-r", self.source, self.copy], ["sync", "-f", self.copy])

    def floor(self) -> None:
        with self.checked_copy():
            self.timed("floor, from memory", ["files_floor", self.source, self.copy])

    def case(self, name: str, make: Callable[[Path], None], rival: Callable[[], None], rounds: int) -> None:
        self.times.clear()
        for number in range(rounds):
            self.source.mkdir()
            make(self.source)
            for contender in (self.save_and_restore, self.floor, rival)[::1 if number % 2 == 0 else -1]:
                contender()
            self.discard(self.source)
            self.run("cairn", "prune", "bench", "--keep-last", 1)
        print(name)
        for what, times in self.times.items():
            print(f"  {what:24}{statistics.median(times):7.3f} s ({min(times):.3f} to {max(times):.3f})")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", help="the start of their names; by default all")
    parser.add_argument("--build", type=Path, default=Path(__file__).resolve().parents[2] / "build")
    parser.add_argument("--folder", type=Path, default=Path("/var/tmp"))
    parser.add_argument("--mib", type=int, default=1024, help="of large files")
    parser.add_argument("--files", type=int, default=100_000, help="how many small ones")
    parser.add_argument("--rounds", type=int, default=5)
    options = parser.parse_args()
    total, count = options.mib * MIB, options.files
    with tempfile.TemporaryDirectory(dir=options.folder) as folder:
        bench = Bench(options.build.resolve() / "bin", Path(folder))
        cases: list[tuple[str, Callable[[Path], None], Callable[[], None]]] = [
            ("one large file, random", partial(large, sizes=[total], data=os.urandom), bench.library),
            ("eight large files, field", partial(large, sizes=[total // 8] * 8, data=field), bench.library),
            ("tiny: one file of 4 KiB", partial(large, sizes=[4096], data=field), bench.library),
            ("small files of 4 KiB, random, 1,000 a folder",
             partial(small, count=count, per_folder=1000, size=lambda: 4096, data=os.urandom), bench.cp),
            ("small files, skewed sizes, field, 50 a folder",
             partial(small, count=count, per_folder=50, size=skewed_size, data=field), bench.cp)]
        try:
            bench.run("cairn", "up", f"{folder}/cluster", "--capacity", max(2 * total, 1024 * MIB),
                      "--archive", f"{folder}/archive")
            for name, make, rival in cases:
                if not options.cases or name.startswith(tuple(options.cases)):
                    bench.case(name, make, rival, options.rounds)
        finally:
            bench.run("cairn", "down", f"{folder}/cluster")


if __name__ == "__main__":
    main()
