#!/usr/bin/python3
"""Times opening and reading an archive with no cluster, against the same through its cluster.

Needs the targets cairn, cairn-object-service and scale_bench, in $CAIRN_BUILD.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tools"))

from faults.cluster import BIN, Cluster  # noqa: E402

TRIES = 5


def report(what: str, work: Callable[[], object], before: Callable[[], object] = lambda: None) -> None:
    times = []
    for _ in range(TRIES):
        before()
        began = time.monotonic()
        work()
        times.append(time.monotonic() - began)
    times.sort()
    print(f"{what:58} {times[TRIES // 2]:7.3f} s ({times[0]:.3f} to {times[-1]:.3f})", flush=True)


def time_opening(cluster: Cluster, ways: dict[str, Path], label: str) -> None:
    expected = cluster.run("get", "soak", "newest", "0").out
    for name, archive in ways.items():
        def read(archive: Path = archive) -> None:
            assert cluster.run("get", "soak", "newest", "0", "--archive", archive).out == expected
        report(f"{label}: newest block from {name}", read)


def time_bulk(cluster: Cluster, ways: dict[str, Path], mib: int) -> None:
    file = cluster.dir / "block"
    with file.open("wb") as out:
        for _ in range(mib):
            out.write(os.urandom(1 << 20))
    cluster.run("put", "bulk", 1, f"block={file}")
    cluster.run("persist", "bulk", 1)
    choices: dict[str, list[str | Path]] = {name: ["--archive", archive] for name, archive in ways.items()}
    choices["S3, through the cluster"] = []
    for name, flags in choices.items():
        get: list[str | Path] = [BIN / "cairn", "get", "bulk", "1", "block", *flags]
        cluster.run("evict", "bulk", 1)
        with subprocess.Popen(get, env=cluster.env, stdout=subprocess.PIPE) as reader:
            subprocess.run(["cmp", file, "-"], stdin=reader.stdout, check=True)

        def read(get: list[str | Path] = get) -> None:
            subprocess.run(get, env=cluster.env, stdout=subprocess.DEVNULL, check=True)
        report(f"{mib} MiB from {name}", read, lambda: cluster.run("evict", "bulk", 1))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--versions", type=int, default=10_000)
    parser.add_argument("--mib", type=int, default=1024)
    parser.add_argument("--latency-ms", type=int, default=20)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(Path(folder) / "cluster")
        try:
            cluster.up("--nodes", 16, "--capacity", f"{4 * options.mib}MiB", "--archive-rate", "100GB/s")
            log = next((cluster.dir / "archive").rglob("log"))
            ways = {"a directory": log.parent, "S3": cluster.dir / "cluster.toml"}
            for count in (10, options.versions - 10):
                cluster.set_archive("latency_ms=0")
                subprocess.run([BIN / "scale_bench", "soak", cluster.dir, "--run=soak", f"--versions={count}",
                                "--ranks=1", "--rank-bytes=1000"], stdout=subprocess.DEVNULL, check=True)
                cluster.set_archive(f"latency_ms={options.latency_ms}")
                time_opening(cluster, ways, f"{len(list(log.glob('0*')))} entries")
            (log / "volumes").rename(cluster.dir / "volumes")
            time_opening(cluster, ways, "the same without volumes")
            (cluster.dir / "volumes").rename(log / "volumes")
            time_bulk(cluster, ways, options.mib)
        finally:
            cluster.close()


if __name__ == "__main__":
    main()
