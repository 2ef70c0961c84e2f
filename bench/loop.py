#!/usr/bin/python3
"""The lab's loop in small: checkpoints of random bytes into a buffer of two, with readers, retention,
and a distant archive. It fails if a byte is wrong.

`share` is the part of the archive's rate at which the drain ran while it had packs to send. Names decide
which of several services gets a pack, so the busiest one's part counts.
`first_over` is the time until the first version was persisted, over what its bytes need.
`sent_ratio` is what the archive took over what was stored, and `verdicts` counts nodes taken for slow.
"""

import json
import signal
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, wait
from datetime import datetime
from pathlib import Path
from typing import Any

from distant_archive import S3_PREFIX_LIMITS, cluster_parser, distant_cluster

BUFFER_OF_TWO = 2.45  # With the twelfth that is kept for repair, but without parity.


def logged(logs: Path, event: str) -> list[Any]:
    return [json.loads(line) for log in logs.glob("node-*.log") for line in log.read_text().splitlines()
            if f'"event":"{event}"' in line]


def drains(logs: Path) -> list[tuple[float, float]]:
    """When each version committed, and when it was persisted."""
    events = logged(logs, "persist")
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
    parser.add_argument("--speeds", type=float, nargs="+", default=[1],
                        help="a service for each, with that many times an equal part of the rate")
    parser.set_defaults(nodes=16, ranks=128, bytes=1_250_000_000, rate_mb=125)
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the cluster is removed.
    need_s = options.bytes / 1e6 / options.rate_mb
    rates = [int(speed * options.rate_mb * 1e6 / len(options.speeds)) for speed in options.speeds]
    shards = min(options.nodes, 16)
    capacity = int(BUFFER_OF_TWO * options.bytes * shards / (shards - 2))
    with distant_cluster(options, capacity, len(rates)) as cluster:
        cluster.cairn("retain", "loop", "--keep-last", 3)
        for service, rate in enumerate(rates):
            cluster.set_archive(f"rate={rate}", f"latency_ms={options.latency_ms}",
                                f"stream_rate={options.stream_mb}MB/s", *S3_PREFIX_LIMITS, service=service)
        uploads = []
        with ThreadPoolExecutor() as pool:
            running = pool.submit(cluster.bench, "--run", "loop", "--no-restart", "--no-read-back",
                                  "--period", f"{options.period * need_s * 1000:.0f}ms", *options.bench_flags,
                                  versions=options.versions)
            while wait([running], 0.2).not_done:
                uploads.append(len(list(cluster.folder.parent.glob("objects*/bucket/.Uploads/*"))))
        job = running.result()
        taken = [cluster.set_archive("rate=0", "latency_ms=0", service=service)["bytes_written"]
                 for service in range(len(rates))]
        cluster.cairn("verify", "loop", "newest")
        spans = drains(cluster.folder / "logs")
        verdicts = Counter(event["way"] for event in logged(cluster.folder / "logs", "slow"))
    for series in "stall_s", "room_wait_s", "persist_lag_s":
        print(series, *(f"{value:.1f}" for value in job[series]["each"]))
    needed_s = max(size / rate for size, rate in zip(taken, rates))
    sent_ratio = sum(taken) / (options.versions * options.bytes)
    print(f"share={needed_s / sent_ratio / busy_seconds(spans):.3f}",
          f"first_over={job['persist_lag_s']['each'][0] / need_s:.2f}", f"sent_ratio={sent_ratio:.3f}",
          f"most_uploads={max(uploads)}", f"verdicts={verdicts.total()}", *verdicts)


if __name__ == "__main__":
    main()
