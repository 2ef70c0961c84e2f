"""A node that stops in the ordinary way closes its writers' connections. They have not died."""

import os
import signal
import time

from support import KiB, Start, begin_and_put, commit, digests, job_of, succeed


def test_paused_ranks_keep_their_leases_when_their_home_stops(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "256MiB", "--lease", "600s")
    # Each rank picks its home at random.
    with job_of(cluster, "r", 16) as job:
        sent = begin_and_put(job, 1, KiB, deadline_ms=3_600_000)
        for rank in job.ranks:
            os.kill(rank.process.pid, signal.SIGSTOP)
        cluster.stop((cluster.coordinator() + 1) % 4)
        time.sleep(2)  # A rank that has hung up gets one second.
        for rank in job.ranks:
            os.kill(rank.process.pid, signal.SIGCONT)
        succeed(commit(job, 1))
    assert digests(cluster, "r", 1) == sent
