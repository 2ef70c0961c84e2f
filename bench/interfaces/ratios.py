#!/usr/bin/python3
"""Times saving and reading through every interface, and prints each one's ratio to the C++ library.

It needs `make all`, gfortran, xarray, mpirun and FUSE. Every turn has a new cluster with TLS, and every
round new data. The interfaces take turns, and all that is read is checked.
See journal/every-interface.md.

Each language has a program `cases RUN DATA BLOCKS NZ NY NX`, which prints lines of "CASE SECONDS".
"""

import argparse
import os
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np

HERE = Path(__file__).resolve().parent
LIBRARY = "C++"
# Blocks, and each one's shape with its layer of ghost cells. Then the side of the boxes under `cairn exec`.
INPUTS = {"tiny": ((3, 5, 7, 11), 6), "many": ((20_000, 5, 4, 5), 0), "middle": ((900, 19, 23, 41), 45),
          "large": ((3, 150, 190, 230), 118)}


class Bench:
    def __init__(self, tree: Path, work: Path) -> None:
        self.tree, self.work = tree, work
        self.env = os.environ | {"PATH": f"{tree}/build/bin:{os.environ['PATH']}", "PYTHONPATH": str(work),
                                 "CAIRN_CONFIG": f"{work}/cluster/client.toml"}
        self.times: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
        shutil.copytree(tree / "bindings/python/cairn", work / "cairn")
        for name in "_native.so", "_native.libs":
            (work / "cairn" / name).symlink_to(tree / "build/lib" / name)
        self.languages: dict[str, list[object]] = {
            LIBRARY: self.compiled("g++", HERE / "cases.cpp"), "C": self.compiled("gcc", HERE / "cases.c"),
            "Fortran": self.compiled("gfortran", HERE / "cases.f90", f"-I{tree}/build/fortran",
                                     tree / "build/libcairn_fortran.a"),
            "Python": [sys.executable, HERE / "cases.py"]}
        self.mpi_program = self.compiled("mpicxx", HERE.parent / "exec.cpp", "-DOMPI_SKIP_MPICXX")

    def run(self, *words: object, **env: str) -> str:
        return subprocess.run(list(map(str, words)), env=self.env | env, cwd=self.work, check=True, text=True,
                              stdout=subprocess.PIPE).stdout

    def compiled(self, compiler: str, source: Path, *more: object) -> list[object]:
        program, lib = self.work / source.name.replace(".", "_"), self.tree / "build/lib"
        self.run(compiler, "-O2", f"-I{self.tree}/include", source, *more, f"-L{lib}", f"-Wl,-rpath,{lib}",
                 "-lcairn", "-o", program)
        return [program]

    @contextmanager
    def cluster(self) -> Iterator[None]:
        """Its drain is too slow to matter."""
        self.run("cairn", "up", "cluster", "--nodes", 6, "--capacity", "4GiB", "--archive-rate", "1MB/s",
                 "--tls", "always")
        try:
            yield
        finally:
            self.run("cairn", "down", "cluster")
            shutil.rmtree(self.work / "cluster")

    @contextmanager
    def timed(self, case: str, interface: str) -> Iterator[None]:
        began = time.perf_counter()
        yield
        self.times[case][interface].append(time.perf_counter() - began)

    def language(self, name: str, shape: tuple[int, ...]) -> None:
        for line in self.run(*self.languages[name], "run", "data", *shape).splitlines():
            case, seconds = line.split()
            interface, _, case = case.rpartition(":")
            self.times[case][interface or name].append(float(seconds))
        if name == LIBRARY:  # A command also has to connect.
            for case in "put", "get_many":
                self.times[f"connect, {case}"][name].append(
                    self.times["connect"][name][-1] + self.times[case][name][-1])

    def files(self) -> None:
        with self.timed("connect, put", "save"):
            self.run("cairn", "save", "run", 1, "files")
        with self.timed("connect, get_many", "restore"):
            self.run("cairn", "restore", "run", 1, "copy")
        self.run("diff", "-r", "files", "copy")
        shutil.rmtree(self.work / "copy")
        with self.timed("connect, get_many", "cp -r, for scale"):
            self.run("cp", "-r", "files", "copy")
        shutil.rmtree(self.work / "copy")
        folder = self.work / "mount"
        folder.mkdir(exist_ok=True)
        with subprocess.Popen(["cairn", "mount", folder], env=self.env) as mount:
            try:
                while mount.poll() is None and not folder.is_mount():
                    time.sleep(0.01)
                self.read_mounted(folder / "run/1")
            finally:
                mount.terminate()

    def read_mounted(self, version: Path) -> None:
        """From within the version's folder, as tar does. A path through it asks the cluster each time."""
        names, data = sorted(os.listdir(self.work / "files")), np.fromfile(self.work / "data")
        back = -data
        with self.timed("get", "mount"):
            folder = os.open(version, os.O_RDONLY)
            for name, block in zip(names, back.reshape(len(names), -1)):
                file = os.open(name, os.O_RDONLY, dir_fd=folder)
                os.readv(file, [block.data])
                os.close(file)
            os.close(folder)
        if not np.array_equal(data, back):
            sys.exit("the mount gave wrong bytes")

    def unchanged(self, mode: str, side: int) -> None:
        def launch(*words: object, steps: int) -> list[str]:
            script = f'. {HERE}/../../tests/installed/mpi.bash; cd job; launch 4 "$@"'
            return self.run("bash", "-c", script, "-", *words, SIDE=str(side), STEPS=str(steps)).splitlines()

        (self.work / "job").mkdir()
        capture = ["cairn", "exec", "run", "--match", "chk*", "--end", "chk*", "--self-contained", "--"]
        for line in launch(*(capture if mode != "native" else []), *self.mpi_program, mode, "chk", steps=4):
            seconds, *first = line.split()
            self.times[f"4 ranks, {'first' if first else 'later'}"][
                LIBRARY if mode == "native" else f"exec, {mode}"].append(float(seconds))
        if mode != "native":
            launch(*self.mpi_program, mode, "plain", steps=1)
            self.run("cairn", "restore", "run", "newest", "job/copy")
            self.run("bash", "-c", "cmp <(cat job/plain*) <(cat job/copy/chk*)")
        shutil.rmtree(self.work / "job")

    def make_data(self, shape: tuple[int, ...]) -> None:
        """New waves each time, with noise in their low bits."""
        random = np.random.default_rng()
        z, y, x = (np.sin(np.arange(n) * random.uniform(0.01, 0.05) + random.uniform(0, 6))
                   for n in (shape[0] * shape[1], *shape[2:]))
        field = 2 + z[:, None, None] * y[:, None] * x
        field += random.random(field.shape) * 1e-9
        field.tofile(self.work / "data")
        shutil.rmtree(self.work / "files", ignore_errors=True)
        (self.work / "files").mkdir()
        for number, block in enumerate(field.reshape(shape)):
            (self.work / f"files/{1_000_000 + number}").write_bytes(block.tobytes())

    def compare(self, name: str, parts: list[str], rounds: int) -> None:
        shape, side = INPUTS[name]
        turns: list[tuple[Callable[..., None], tuple[object, ...]]] = [
            (self.language, (language, shape)) for language in self.languages
            if "languages" in parts or (language == LIBRARY and "files" in parts)]
        turns += [(self.files, ())] if "files" in parts else []
        turns += [(self.unchanged, (mode, side)) for mode in ("native", "blocks", "view", "stream")
                  if "exec" in parts and side]
        self.times.clear()
        for number in range(rounds):
            self.make_data(shape)
            for turn, arguments in turns[::-1 if number % 2 else 1]:
                with self.cluster():
                    turn(*arguments)
        for case, entries in self.times.items():
            if LIBRARY in entries and len(entries) > 1:
                own = entries.pop(LIBRARY)
                print(f"{name}, {case}: {1e3 * statistics.median(own):.1f} ms",
                      *(f"{interface} {statistics.median(times) / statistics.median(own):.2f}"
                        for interface, times in entries.items()), sep="; ", flush=True)


def main() -> None:
    parts = ["languages", "files", "exec"]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--inputs", nargs="+", choices=INPUTS, default=list(INPUTS))
    parser.add_argument("--parts", nargs="+", choices=parts, default=parts)
    parser.add_argument("--tree", type=Path, default=HERE.parents[1], help="the source, with its build")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--folder", default="/dev/shm", help="for all data; a disk would hide overhead")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the cluster is removed.
    with tempfile.TemporaryDirectory(dir=options.folder) as work:
        bench = Bench(options.tree.resolve(), Path(work))
        for name in options.inputs:
            bench.compare(name, options.parts, options.rounds)


if __name__ == "__main__":
    main()
