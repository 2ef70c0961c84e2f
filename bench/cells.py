#!/usr/bin/python3
"""Times an analyst's reads from Python, beside h5py on cached local files, and a small version's drain.

Each part gets a new cluster with TLS, and every answer is checked. Times are milliseconds: the median, p99
and worst. `kB` is what the reader received for one, and `cpu` the milliseconds of the reader and of all
nodes. It needs the Python package.
"""

import argparse
import resource
import signal
import subprocess
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from os import getpid
from threading import Event
from typing import Any

import h5py  # type: ignore[import]
import numpy as np
from distant_archive import DistantCluster, cluster_parser, distant_cluster

import cairn

RANDOM = np.random.default_rng(1)


def field(shape: tuple[int, ...], dtype: str = "f8") -> Any:
    """Waves with noise, which compress about as a solver's fields do."""
    waves = sum(np.sin(axis / (9 + number)) for number, axis in enumerate(np.indices(shape, sparse=True)))
    return (5 + waves + RANDOM.normal(0, 1e-3, shape)).astype(dtype)


def received_bytes() -> int:
    sockets = subprocess.run(["ss", "-tipHO"], capture_output=True, text=True, check=True).stdout
    return sum(int(word.split(":")[1]) for line in sockets.splitlines() if f"pid={getpid()}," in line
               for word in line.split() if word.startswith("bytes_received:"))


class Lab:
    def __init__(self, cluster: DistantCluster) -> None:
        self.cluster = cluster

    def run(self, name: str, **options: Any) -> Any:
        """Of a new Store, so with nothing cached and no connection."""
        return cairn.connect(self.cluster.folder / "client.toml", **options).run(name)

    def write(self, name: str, values: Any, box: tuple[int, ...], versions: int = 1) -> None:
        """Version N has the values plus N."""
        run = self.run(name, effort="fast")
        for version in range(versions):
            with run.begin(version) as tx:
                for start in product(*map(range, [0] * values.ndim, values.shape, box)):
                    tx.put_box("u", start, values[cairn.Box(start, box).slices()] + version)
        run.persist(versions - 1)

    def time(self, label: str, cases: Iterable[Any], read: Callable[[Any], Any],
             expected: Callable[[Any], Any]) -> None:
        def own_cpu_s() -> float:
            return sum(resource.getrusage(resource.RUSAGE_SELF)[:2])

        times, cpu_s = [], 0.0
        received, nodes_s = received_bytes(), self.cluster.node_cpu_s()
        for case in cases:
            began, cpu_before = time.perf_counter(), own_cpu_s()
            got = read(case)
            times.append(1e3 * (time.perf_counter() - began))
            cpu_s += own_cpu_s() - cpu_before
            if not np.array_equal(got, expected(case)):
                raise SystemExit(f"{label}: wrong values for {case}")
        each = 1e3 / len(times)
        nodes_s = self.cluster.node_cpu_s() - nodes_s
        print(f"{label:48}", *(f"{ms:8.2f}" for ms in np.percentile(times, [50, 99, 100])),
              f" kB {(received_bytes() - received) * each / 1e6:9.1f}",
              f" cpu {cpu_s * each:7.2f} {nodes_s * each:7.2f}", flush=True)


def series(lab: Lab) -> None:
    """Thirty buffered versions of 128^3 doubles, in boxes of 32^3."""
    values, versions = field((128,) * 3), range(30)
    lab.write("series", values, (32,) * 3, len(versions))
    files = [lab.cluster.folder.parent / f"{version}.h5" for version in versions]
    for version, path in enumerate(files):
        with h5py.File(path, "w") as file:
            file.create_dataset("u", data=values + version, chunks=(32,) * 3)

    def from_file(path: Any, places: Any) -> Any:
        with h5py.File(path) as file:
            return list(map(file["u"].__getitem__, places))

    def from_cairn(places: Any) -> Any:
        if isinstance(places[0][0], int):
            return run.history_cells("u", places).values
        box = cairn.Box([at.start for at in places[0]], [at.stop - at.start for at in places[0]])
        return run.history_region("u", box).values[:, None]

    def expected(places: Any) -> Any:
        return [[values[place] + version for place in places] for version in versions]

    cases: dict[str, Any] = {
        f"{count} cells": [list(map(tuple, cells))
                           for cells in RANDOM.integers(128, size=(9, count, 3)).tolist()]
        for count in (1, 100)}
    for axis in range(3):
        cases[f"a plane across axis {axis}"] = [
            [tuple(slice(at, at + 1) if other == axis else slice(0, 128) for other in range(3))]
            for at in RANDOM.integers(128, size=9).tolist()]
    run = lab.run("series")
    for label, places in cases.items():
        lab.time(f"{label} in 30 versions", places, from_cairn, expected)
        lab.time("    by h5py", places, lambda some: [from_file(path, some) for path in files], expected)


def evicted(lab: Lab) -> None:
    """A thousand versions of one box of 32^3 doubles, 50 ms away."""
    values, versions = field((32,) * 3), range(1000)
    lab.write("evicted", values, values.shape, len(versions))
    run = lab.run("evicted")
    for version in versions:
        run.evict(version)
    lab.cluster.set_archive("rate=0", "latency_ms=50")
    fresh = lab.run("evicted")
    lab.time("a cell in 1,000 evicted versions, 50 ms away", [(3, 4, 5)],
             lambda cell: [sample.value for sample in fresh.history("u", cell)],
             lambda cell: [values[cell] + version for version in versions])


def mixed(lab: Lab) -> None:
    """Cells, lines, planes and cubes of one version: anywhere, or near a few places by Zipf's law."""
    for shape, box, dtype in [((256,) * 3, (32,) * 3, "f8"), ((150, 210, 190), (19, 23, 13), "f4"),
                              ((200, 240, 260), (100, 240, 130), "f8"), ((3000, 2500), (300, 500), "f4")]:
        values, name = field(shape, dtype), f"{dtype}-" + "x".join(map(str, box))
        lab.write(name, values, box)
        array = lab.run(name).open(0).array("u")
        anywhere = RANDOM.integers(shape, size=(2000, len(shape)))
        skewed = anywhere[RANDOM.zipf(1.2, 2000) % 2000] + RANDOM.integers(4, size=anywhere.shape)
        near = (skewed % shape).tolist()
        cases: dict[str, Any] = {
            "cells anywhere": map(tuple, anywhere.tolist()),
            "skewed cells": map(tuple, near),
            "cells in a row": [(*at[:-1], last) for at in near[:5] for last in range(shape[-1])],
            "slow lines": [(slice(None), *at[1:]) for at in near[:200]],
            "slices of the first axis": [at[0] for at in near[:30]],
            "slices of the last axis": [(..., at[-1]) for at in near[:30]],
            "cubes of 20": [tuple(slice(max(0, end - 19), end + 1) for end in at) for at in near[:200]]}
        for label, places in cases.items():
            lab.time(f"{name}: {label}", places, array.__getitem__, values.__getitem__)


def persist(lab: Lab) -> None:
    """From the commit of 6 MB on 8 ranks until it is persisted, 100 ms away."""
    lab.cluster.set_archive("rate=0", "latency_ms=100")
    flags = ("--no-readers", "--no-restart", "--period", "2s")
    lag = lab.cluster.bench(*flags, size=6 * 10**6, ranks=8, versions=9)["persist_lag_s"]
    print("a small version until it is persisted, 100 ms away, in s:", lag, flush=True)


def stall(lab: Lab) -> None:
    """A writer's stall while eight threads read slices across the fastest axis, as fast as they can."""
    values = field((256,) * 3)
    lab.write("sliced", values, (32,) * 3)
    # No node cuts cells for a restart.
    cut, whole = lab.run("sliced").open(0).array("u"), lab.run("sliced").restart().array("u")
    done = Event()

    def read(array: Any) -> int:
        count = 0
        while not done.is_set():
            count += 1
            if not np.array_equal(array[..., count % 256], values[..., count % 256]):
                raise SystemExit("a slice has wrong values")
        return count

    lab.cluster.set_archive("rate=0")
    for label, arrays in 3 * [("no readers", []), ("nodes cut", [cut] * 8), ("whole frames", [whole] * 8)]:
        done.clear()
        began = time.perf_counter()
        with ThreadPoolExecutor(8) as pool:
            counts = pool.map(read, arrays)
            try:
                figures = lab.cluster.bench("--no-readers", "--no-restart", "--period", "1s",
                                            size=50 * 10**6, ranks=8, versions=5)
            finally:
                done.set()
        print(f"{label:12}: {sum(counts) / (time.perf_counter() - began):4.0f} slices/s; stall in s:",
              figures["stall_s"], flush=True)


def main(options: argparse.Namespace) -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the cluster is removed.
    for part in [options.only] if options.only else PARTS:
        with distant_cluster(options, 4 * 10**9) as cluster:
            PARTS[part](Lab(cluster))


PARTS = {"mixed": mixed, "series": series, "evicted": evicted, "persist": persist, "stall": stall}

if __name__ == "__main__":
    parser = cluster_parser(__doc__)
    parser.add_argument("--only", choices=PARTS)
    parser.set_defaults(nodes=6)
    main(parser.parse_args())
