"""A paused node holds copies of requests that were answered through other nodes, and passes them on later."""

import contextlib

import pytest
from support import Start, commit, fail, job_of, put, succeed

# Each picks its node at random, so about a quarter meet the paused one.
CLIENTS = 16


@pytest.mark.parametrize("failover", [False, True])
def test_a_refused_begin_does_not_abort_the_next(start: Start, failover: bool) -> None:
    cluster = start("--nodes", 6 if failover else 4, "--capacity", "256MiB", "--lease", "60s")
    with contextlib.ExitStack() as stack:
        jobs = [stack.enter_context(job_of(cluster, f"r{number}", 1)) for number in range(CLIENTS)]
        for job in jobs:
            succeed(job.step("begin", version=1) + commit(job, 1))
        coordinator = cluster.coordinator()
        node = (coordinator + 1) % 4
        with cluster.paused(node):
            for job in jobs:
                fail(job.step("begin", version=3, base=2), "not_found")
                succeed(job.step("begin", version=3, deadline_ms=600_000))
            if failover:
                cluster.kill(coordinator)
                cluster.start_node(coordinator)
                put(cluster, "other", 1, 100)
        cluster.wait_healthy()
        for job in jobs:
            succeed(commit(job, 3))
