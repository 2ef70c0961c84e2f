"""Repair gives way to checkpoints, but a light and steady load must not starve it."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

from faults.cluster import Cluster, wait_for
from support import KiB, MiB, Start, commit, drain_held, job_of, shard_files, succeed

LARGE = 96 * MiB
SMALL = 64 * KiB  # Its shards are large enough to take turns on a link.


def trickle(cluster: Cluster, run: str, saved: list[int], stop: threading.Event) -> None:
    with job_of(cluster, run, 1) as job:
        while not stop.wait(0.1):
            version = len(saved) + 1
            succeed(job.step("begin", version=version))
            succeed(job.step("put", version=version, sizes={"noise": SMALL}))
            succeed(commit(job, version))
            saved.append(version)


def test_repair_keeps_pace_under_a_trickle(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "1GiB")
    runs: dict[str, list[int]] = {"a": [], "b": [], "c": []}
    stop = threading.Event()
    with (drain_held(cluster), job_of(cluster, "large", 1) as job, ThreadPoolExecutor() as pool,
          contextlib.ExitStack() as ending):
        ending.callback(stop.set)
        # It stays open until the trickle is there, or it would be repaired before that.
        succeed(job.step("begin", version=1, deadline_ms=3_600_000))
        succeed(job.step("put", version=1, sizes={"noise": LARGE}))
        cluster.wait_status("its shards", lambda status: status["nodes"][3]["used_bytes"] >= 0.4 * LARGE)
        cluster.wipe(3)
        writers = [pool.submit(trickle, cluster, run, saved, stop) for run, saved in runs.items()]
        cluster.start_node(3)
        wait_for("the trickle to reach node 3", lambda: len(shard_files(cluster, 3)) > 20)
        succeed(commit(job, 1))
        cluster.wait_status("their return", lambda status: status["nodes"][3]["used_bytes"] >= 0.4 * LARGE)
        stop.set()
        for writer in writers:
            writer.result()
        # With only its least share of the link, repair would have brought one byte in 16.
        assert sum(map(len, runs.values())) * SMALL < 0.5 * LARGE
        cluster.wait_healthy()
