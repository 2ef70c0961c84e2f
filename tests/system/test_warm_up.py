"""Ranks that have met for a restart connect to their nodes while the program computes."""

import contextlib
import json
from pathlib import Path

from faults.cluster import Cluster, wait_for
from test_bench import workers


def ports_reached(process: int) -> list[int]:
    """Of its established TCP connections."""
    held = set()
    for link in Path(f"/proc/{process}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            held.add(str(link.readlink()))
    rows = (line.split() for line in Path(f"/proc/{process}/net/tcp").read_text().splitlines()[1:])
    return [int(row[2][-4:], 16) for row in rows if row[3] == "01" and f"socket:[{row[9]}]" in held]


def test_ranks_connect_before_their_first_version(shared: Cluster) -> None:
    bench = shared.spawn("bench", "--ranks", 2, "--bytes", "1MiB", "--compute", "1h", "--no-readers")
    wait_for("the writers", lambda: {"writer-0", "writer-1"} <= set(workers(bench)))
    for writer in workers(bench).values():
        wait_for("a connection to each node", lambda: len(set(ports_reached(writer))) == 5)
    assert not shared.status().get("open_versions")
    bench.kill()


def test_a_version_may_begin_while_they_do(shared: Cluster) -> None:
    bench = shared.spawn("bench", "--ranks", 4, "--bytes", "64MiB", "--versions", 2, "--compute", "900ms",
                         "--no-readers", "--no-archive", "--json")
    figures = json.loads(bench.finish().out)
    assert (figures["checked_bytes"], figures["wrong_bytes"]) == (2 * figures["bytes"], 0)
