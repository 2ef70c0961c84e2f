"""A paused node holds copies of requests that were answered through other nodes, and passes them on later."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest
from faults.client import Job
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


def test_a_step_that_was_saved_does_not_abort_an_earlier_one_after_going_back(start: Start) -> None:
    cluster = start("--nodes", 6, "--capacity", "256MiB", "--lease", "60s")
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(CLIENTS) as pool:
        def save(job: Job, version: int) -> None:
            succeed(job.step("begin-next", version=version) + commit(job, version))

        def go_back(job: Job) -> None:
            save(job, 3)
            succeed(job.step("mark", [0], version=2, mark="unfit") + job.step("restart"))
            succeed(job.step("begin-next", [1], version=2, deadline_ms=600_000))

        jobs = [stack.enter_context(job_of(cluster, f"r{number}", 2)) for number in range(CLIENTS)]
        for job in jobs:
            save(job, 1)
        with cluster.paused((cluster.coordinator() + 1) % 6):
            list(pool.map(go_back, jobs))
        cluster.wait_healthy()
        for job in jobs:
            succeed(job.step("begin-next", [0], version=2, deadline_ms=600_000) + commit(job, 2))
