"""A rank wakes up after another process has committed its version."""

import signal

from faults.cluster import Cluster
from support import begin_and_put, commit, fail, job_of, succeed


def test_its_abort_is_refused(cluster: Cluster) -> None:
    with job_of(cluster, "r", 1) as first, job_of(cluster, "r", 1) as second:
        begin_and_put(first, 1)
        first.ranks[0].process.send_signal(signal.SIGSTOP)
        cluster.kill(*range(6))
        cluster.up()
        begin_and_put(second, 1)
        succeed(commit(second, 1))
        first.ranks[0].process.send_signal(signal.SIGCONT)
        fail(first.step("abort", version=1), "refused")
