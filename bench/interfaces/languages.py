"""Times the same work through each language's interface: see journal/figures-interfaces.md.

    make install wheel PREFIX=DIR && /usr/bin/python3 bench/interfaces/languages.py DIR

Each entry is a program that takes the data's path, uses the cluster in CAIRN_CONFIG, checks what it reads,
and prints a line "CASE SECONDS" for each case that it has.
"""

import argparse
import os
import shlex
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

import numpy as np

HERE = Path(__file__).resolve().parent
BASELINE = "C++"


def output(*argv: object, env: dict[str, str]) -> str:
    return subprocess.run([*map(str, argv)], env=env, check=True, text=True, stdout=subprocess.PIPE).stdout


def build_entries(work: Path, wheels: Path, env: dict[str, str]) -> dict[str, list[object]]:
    def compiled(compiler: str, source: str, package: str) -> list[object]:
        flags = shlex.split(output("pkg-config", "--cflags", "--libs", package, env=env))
        program = work / source.replace(".", "_")
        output(compiler, "-O2", HERE / source, *flags, "-o", program, env=env)
        return [program]

    python = work / "env/bin/python"
    output(sys.executable, "-m", "venv", "--system-site-packages", "--without-pip", work / "env", env=env)
    output(python, "-m", "pip", "install", "--no-index", "--find-links", wheels, "cairn", env=env)
    return {
        BASELINE: compiled("g++", "cases.cpp", "cairn"),
        "C": compiled("gcc", "cases.c", "cairn"),
        "Fortran": compiled("gfortran", "cases.f90", "cairn-fortran"),
        "Python": [python, HERE / "cases.py"],
    }


def write_data(path: Path) -> None:
    """512 MiB of doubles: new waves each time, with noise in their low bits."""
    random = np.random.default_rng()
    z, y, x = (np.sin(np.arange(n) * random.uniform(0.01, 0.05) + random.uniform(0, 6))
               for n in (1024, 256, 256))
    field = 2 + z[:, None, None] * y[:, None] * x
    (field + random.random(field.shape) * 1e-9).tofile(path)


def time_entry(argv: list[object], work: Path, env: dict[str, str]) -> dict[str, float]:
    """On a cluster of its own, whose drain is too slow to matter."""
    with tempfile.TemporaryDirectory(dir=work) as folder:
        cluster = Path(folder) / "cluster"
        output("cairn", "up", cluster, "--nodes", 6, "--capacity", "4GiB", "--archive-rate", "1MB/s", env=env)
        try:
            printed = output(*argv, work / "data", env=env | {"CAIRN_CONFIG": str(cluster / "client.toml")})
        finally:
            output("cairn", "down", cluster, env=env)
    return {case: float(seconds) for case, seconds in map(str.split, printed.splitlines())}


def print_table(times: dict[str, dict[str, list[float]]], names: list[str]) -> None:
    print("| Case |", " | ".join(names), "|\n|---|" + "---|" * len(names))
    for case, entries in times.items():
        # Where C++ has no call for many at once, its loop is the measure.
        baseline = entries.get(BASELINE) or times[case.removesuffix("_many")][BASELINE]

        def cell(name: str) -> str:
            if name not in entries:
                return ""
            ms = [1000 * seconds for seconds in entries[name]]
            ratio = statistics.median(entries[name]) / statistics.median(baseline)
            share = "" if name == BASELINE else f"**{ratio:.2f}**: "
            return f"{share}{statistics.median(ms):.0f} ({min(ms):.0f}-{max(ms):.0f})"
        print(f"| {case} |", " | ".join(map(cell, names)), "|")


def main() -> None:
    parser = argparse.ArgumentParser(description="Times each language's interface against C++.")
    parser.add_argument("prefix", type=Path, help="where Cairn is installed")
    parser.add_argument("--wheels", type=Path, default=HERE.parents[1] / "build", help="where the wheel is")
    parser.add_argument("--rounds", type=int, default=7)
    parser.add_argument("--folder", default="/dev/shm", help="for the clusters; a disk would hide overhead")
    args = parser.parse_args()
    prefix = args.prefix.resolve()
    env = os.environ | {"PREFIX": str(prefix), "PATH": f"{prefix}/bin:{os.environ['PATH']}",
                        "PKG_CONFIG_PATH": f"{prefix}/lib/pkgconfig"}

    times: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    with tempfile.TemporaryDirectory(dir=args.folder) as folder, tempfile.TemporaryDirectory() as programs:
        entries = build_entries(Path(programs), args.wheels, env)
        names = list(entries)
        for turn in range(args.rounds):
            write_data(Path(folder) / "data")
            first = turn % len(names)
            for name in names[first:] + names[:first]:
                for case, seconds in time_entry(entries[name], Path(folder), env).items():
                    times[case][name].append(seconds)
    print_table(times, names)


if __name__ == "__main__":
    main()
