"""Work goes around a node whose disk hangs."""

import contextlib
from collections.abc import Iterator

from faults.cluster import Cluster, wait_for
from support import MiB, Start, begin_and_put, check, commit, digests, job_of, put_cold, succeed
from test_disks import restart_on_bad_disk

SIZE = 48 * MiB


@contextlib.contextmanager
def hung(cluster: Cluster, node: int) -> Iterator[None]:
    fault = cluster.dir / f"faults-{node}/hang"
    fault.touch()
    try:
        yield
    finally:
        fault.unlink()


def held_by(cluster: Cluster, node: int) -> int:
    return int(cluster.status()["nodes"][node]["unpersisted_bytes"])


def test_a_staged_version_is_read_and_the_node_comes_back(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "1GiB")
    put_cold(cluster, "r", 1, SIZE)
    for node in range(4):
        restart_on_bad_disk(cluster, node)
    cluster.run("stage", "r", 1)
    sick = int(next(cluster.dir.glob("node-*/shards/*.staged")).parts[-3].removeprefix("node-"))
    with hung(cluster, sick):
        check(cluster, "r", 1, SIZE)
        cluster.wait_status("the node to be named", lambda status: not status["healthy"] and (
            f"node {sick} has a disk that has not answered" in str(status["problems"])))
    # Writers avoid it while it counts as slow.
    cluster.wait_status("it to be well", lambda status: status["healthy"] and not status["problems"])
    before = held_by(cluster, sick)
    with job_of(cluster, "r", 1) as job:
        begin_and_put(job, 2, SIZE)
        wait_for("its shards", lambda: held_by(cluster, sick) > before)


def test_a_commit_that_needs_a_survey_does_not_wait_for_the_node(cluster: Cluster) -> None:
    sick, restarted = ((cluster.coordinator() + step) % 6 for step in (1, 2))
    restart_on_bad_disk(cluster, sick)
    with hung(cluster, sick), job_of(cluster, "r", 1) as job:
        parts = begin_and_put(job, 1, SIZE)
        wait_for("its shards", lambda: held_by(cluster, restarted) > 4 * MiB)
        cluster.stop(restarted)
        cluster.start_node(restarted)
        succeed(commit(job, 1))
        cluster.run("persist", "r", 1)
        assert digests(cluster, "r", 1) == parts
