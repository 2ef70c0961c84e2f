#!/usr/bin/python3
"""Compares what `cairn advise` forecasts with the waits that follow, on a local cluster.

    bench/advice.py DIR [--archive-rate 40MB/s] [--versions 24] [--seed 1]

Two runs write versions of random sizes, back to back or after a random pause. One run's data compresses.
"""

import argparse
import random
import statistics
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tools"))
from faults.cluster import Cluster  # noqa: E402

MiB = 1 << 20


def data(draw: random.Random, size: int, compressible: bool) -> bytes:
    noise = draw.randbytes(size)
    return noise.translate(bytes(range(16)) * 16) if compressible else noise


def measure(cluster: Cluster, draw: random.Random, versions: int, largest: int) -> None:
    errors, wrong, total = [], 0, 0.0
    file = cluster.dir / "input"
    print("run      MiB  forecast_s  waited_s  put_s")
    for version in range(1, versions + 1):
        run = draw.choice(["noise", "smooth"])
        size = draw.randint(largest // 5, largest)
        file.write_bytes(data(draw, size, run == "smooth"))
        time.sleep(draw.choice([0, 0, 0, draw.uniform(0, 3)]))
        advice = cluster.json("advise", run, size)
        began = time.monotonic()
        waited = cluster.json("put", run, version, f"data={file}")["room_wait_s"]
        took = time.monotonic() - began
        forecast = advice["wait_s"]
        shown = "unknown" if forecast is None else f"{forecast:.2f}"
        print(f"{run:<6} {size // MiB:5}  {shown:>10}  {waited:8.2f}  {took:5.2f}", flush=True)
        # Asking for room takes a round trip even when there is some.
        wrong += (waited > 0.3) != (forecast is None or forecast > 0.3)
        total += waited
        if forecast:
            errors.append(abs(forecast - waited))
    print(f"waited {total:.1f} s in all; wrong about a wait of over 0.3 s: {wrong} of {versions}")
    if errors:
        print(f"error of {len(errors)} forecast waits: median {statistics.median(errors):.2f} s, "
              f"worst {max(errors):.2f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path)
    parser.add_argument("--archive-rate", default="40MB/s")
    parser.add_argument("--capacity-mib", type=int, default=800)
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--versions", type=int, default=24)
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    cluster = Cluster(args.dir)
    try:
        cluster.up("--nodes", args.nodes, "--capacity", f"{args.capacity_mib}MiB",
                   "--archive-rate", args.archive_rate)
        measure(cluster, random.Random(args.seed), args.versions, args.capacity_mib * MiB // 3)
    finally:
        cluster.close()


if __name__ == "__main__":
    main()
