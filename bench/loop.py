#!/usr/bin/python3
"""The lab's loop in small: checkpoints of random bytes into a buffer of two, with readers, retention,
and a distant archive. It fails if a byte is wrong.

`share` is the part of the archive's rate at which the drain ran while it had packs to send.
`first_over` is the time until the first version was persisted, over what its bytes need.
"""

import json
import signal
from datetime import datetime
from pathlib import Path

from distant_archive import S3_PREFIX_LIMITS, cluster_parser, distant_cluster

BUFFER_OF_TWO = 2.8  # Parity, and the twelfth that is kept for repair.


def drains(logs: Path) -> list[tuple[float, float]]:
    """When each version committed, and when it was persisted."""
    events = [json.loads(line) for log in logs.glob("node-*.log") for line in log.read_text().splitlines()
              if '"event":"persist"' in line]
    ends = [datetime.fromisoformat(event["time"]).timestamp() for event in events]
    return [(end - event["drain_s"], end) for event, end in zip(events, ends)]


def busy_seconds(spans: list[tuple[float, float]]) -> float:
    busy = reached = 0.0
    for begin, end in sorted(spans):
        busy += max(0.0, end - max(begin, reached))
        reached = max(reached, end)
    return busy


def main() -> None:
    parser = cluster_parser(__doc__)
    parser.add_argument("--versions", type=int, default=20)
    parser.add_argument("--period", type=float, default=1.4, help="over the time that a version's bytes need")
    parser.set_defaults(nodes=16, ranks=128, bytes=1_250_000_000, rate_mb=125)
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the cluster is removed.
    need_s = options.bytes / 1e6 / options.rate_mb
    with distant_cluster(options, int(BUFFER_OF_TWO * options.bytes)) as cluster:
        cluster.cairn("retain", "loop", "--keep-last", 3)
        cluster.set_archive(f"rate={options.rate_mb}MB/s", f"latency_ms={options.latency_ms}",
                            f"stream_rate={options.stream_mb}MB/s", *S3_PREFIX_LIMITS)
        job = cluster.bench("--run", "loop", "--no-restart", "--no-read-back", "--period",
                            f"{options.period * need_s * 1000:.0f}ms", *options.bench_flags,
                            versions=options.versions)
        cluster.set_archive("rate=0", "latency_ms=0")
        cluster.cairn("verify", "loop", "newest")
        spans = drains(cluster.folder / "logs")
    for series in "stall_s", "room_wait_s", "persist_lag_s":
        print(series, *(f"{value:.1f}" for value in job[series]["each"]))
    print(f"share={options.versions * need_s / busy_seconds(spans):.3f}",
          f"first_over={job['persist_lag_s']['each'][0] / need_s:.2f}")


if __name__ == "__main__":
    main()
