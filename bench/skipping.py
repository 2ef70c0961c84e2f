#!/usr/bin/python3
"""A job that saves three times as fast as the archive drains, with room for three versions.

`wait_s` is what saves waited for room. `behind` is the longest time from a commit until the archive had that
version or a later one, in drains. journal/skipping.md has the figures.
"""

import argparse
import json
import os
import statistics
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tools"))

from faults.cluster import Cluster  # noqa: E402


def measure(cluster: Cluster, options: argparse.Namespace, file: Path) -> dict[str, Any]:
    def save(run: str, version: int) -> None:
        cluster.run("put", run, version, f"state={file}", "--ranks", 1)

    save("alone", 1)
    cluster.run("persist", "alone", 1)
    drain_s = cluster.json("ls", "alone")[0]["times"]["drain_s"]
    cluster.run("rm", "alone", "--all", "--yes")
    if options.drain != "all":
        cluster.run("retain", "job", "--drain", options.drain)
    began = time.monotonic()
    for version in range(options.versions):
        time.sleep(max(0, began + version * drain_s / 3 - time.monotonic()))
        save("job", version + 1)
    took = time.monotonic() - began
    cluster.run("persist", "job", "newest")
    times = [one["times"] for one in cluster.json("ls", "job")]
    behind = [min(later["persisted"] for later in times[place:] if later["persisted"]) - one["decided"]
              for place, one in enumerate(times)]
    stalls = [one["stall_s"] for one in times]
    return {"drain_s": drain_s, "period_s": took / (options.versions - 1),
            "persisted": sum(bool(one["persisted"]) for one in times),
            "wait_s": sum(one["room_wait_s"] for one in times), "stall_s": statistics.median(stalls),
            "worst_stall_s": max(stalls), "behind": max(behind) / drain_s}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--drain", default="newest", help="as `cairn retain` takes it")
    parser.add_argument("--bytes", type=int, default=256 << 20)
    parser.add_argument("--archive-rate", default="64MB/s")
    parser.add_argument("--latency-ms", type=int, default=20)
    parser.add_argument("--room", type=float, default=3.2, help="in versions")
    parser.add_argument("--versions", type=int, default=30)
    parser.add_argument("--folder", default="/var/tmp")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="cairn-skipping-", dir=options.folder) as folder:
        file = Path(folder, "state")
        file.write_bytes(os.urandom(options.bytes))
        cluster = Cluster(Path(folder, "cluster"))
        try:
            # Six nodes add half for parity, and writers may fill 11/12.
            cluster.up("--nodes", 6, "--capacity", int(options.room * options.bytes * 1.5 * 12 / 11),
                       "--archive-rate", options.archive_rate, "--tls", "always")
            cluster.set_archive(f"latency_ms={options.latency_ms}")
            figures = measure(cluster, options, file)
            print(json.dumps({name: round(value, 3) for name, value in figures.items()}))
        finally:
            cluster.close()


if __name__ == "__main__":
    main()
