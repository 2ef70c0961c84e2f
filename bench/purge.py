#!/usr/bin/python3
"""Times reading a long log after a purge, and mending it.

Needs the targets cairn, cairn-object-service and scale_bench, in $CAIRN_BUILD.
"""

import argparse
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tools"))
from faults.cluster import Cluster, wait_for  # noqa: E402


def time_opening(cluster: Cluster, archive: Path, label: str) -> None:
    for way, place in (("a directory", archive), ("S3", cluster.dir / "cluster.toml")):
        times = []
        for _ in range(5):
            began = time.monotonic()
            cluster.run("newest", "run-0", "--archive", place)
            times.append(time.monotonic() - began)
        times.sort()
        print(f"newest, {label}, {way}: {times[2]:.2f} s ({times[0]:.2f} to {times[-1]:.2f})", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--versions", type=int, default=100_000)
    parser.add_argument("--runs", type=int, default=32, help="that write the versions side by side")
    parser.add_argument("--latency-ms", type=int, default=20)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(Path(folder) / "cluster")
        try:
            cluster.up("--nodes", 4, "--capacity", "4GiB", "--archive-rate", "100GB/s")
            log = next((cluster.dir / "archive").rglob("log"))
            runs = [f"run-{number}" for number in range(options.runs)]
            writers = [cluster.spawn("soak", cluster.dir, f"--run={run}", "--ranks=1", "--rank-bytes=1000",
                                     f"--versions={options.versions // len(runs)}", program="scale_bench")
                       for run in runs]
            for run, writer in zip(runs, writers):
                writer.finish(limit_s=3600)
                cluster.run("persist", run, "newest")
            cluster.kill(0, 1, 2, 3)
            cluster.set_archive(f"latency_ms={options.latency_ms}")
            entries = sorted(log.glob("0*"))
            time_opening(cluster, log.parent, f"{len(entries)} entries")

            oldest_kept = entries[len(entries) // 10].name
            for file in list(log.rglob("0*")):
                if file.name < oldest_kept:
                    file.unlink()
            time_opening(cluster, log.parent, "without the oldest tenth")

            cluster.up()
            began = time.monotonic()
            wait_for("the log to be mended", lambda: "has been mended" in str(cluster.status()["problems"]))
            added = [file.stat().st_size for file in log.glob("0*") if file > entries[-1]]
            print(f"mended {time.monotonic() - began:.1f} s after the cluster was up, "
                  f"with {len(added)} entries of {sum(added) / 1e6:.1f} MB in all")
            time_opening(cluster, log.parent, "mended")
        finally:
            cluster.close()


if __name__ == "__main__":
    main()
