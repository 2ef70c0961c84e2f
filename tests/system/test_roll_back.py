"""When the owner accepts older disks, a client that has seen more gets an error, never the older state."""

import json
from pathlib import Path

import pytest
from faults.cluster import PATIENCE_S, Cluster, copy_tree
from support import Start, begin_and_put, commit, drain_held, fail, job_of, newest, put, succeed

NODES = range(4)


@pytest.fixture
def cluster(start: Start) -> Cluster:
    return start("--nodes", len(NODES), "--capacity", "64MiB")


def snapshot_all(cluster: Cluster) -> list[Path]:
    cluster.kill(*NODES)
    old = [cluster.dir / f"snapshot-{node}" for node in NODES]
    for node in NODES:
        copy_tree(cluster.node_dir(node), old[node])
    cluster.up()
    return old


def roll_back_all(cluster: Cluster, old: list[Path]) -> None:
    cluster.kill(*NODES)
    for node in NODES:
        cluster.roll_back(node, old[node])
    cluster.up()
    cluster.run("recover", "--disks", "older", "--trust-jobs")


def test_lost_versions_are_an_error_until_a_recovery(cluster: Cluster) -> None:
    put(cluster, "r", 1, 100)
    cluster.run("persist", "r", 1)
    with job_of(cluster, "r", 1, "reader") as reader, job_of(cluster, "r", 1, "writer") as writer:
        with drain_held(cluster):
            old = snapshot_all(cluster)
            begin_and_put(writer, 2)
            succeed(commit(writer, 2))
            assert succeed(reader.step("newest")) == [2]
            watch = cluster.spawn("watch", "r", "--after", 1, "--json", "--timeout", 2 * PATIENCE_S)
            assert watch.process.stdout and json.loads(watch.process.stdout.readline())["version"] == 2
            roll_back_all(cluster, old)

        assert newest(cluster, "r") == 1
        for op in ("newest", "open", "versions", "next", "restart"):
            assert "older state" in fail(reader.step(op, version=1, limit_ms=1, take_over=True), "lost")[0]
        assert "older state" in watch.finish(1).err

        # Later commits do not hide it, whoever makes them. The writer has yet to ask anything.
        for version in (2, 3, 4):
            put(cluster, "other", version, 100)
        begin_and_put(writer, 1, run="third")
        succeed(commit(writer, 1, run="third"))
        fail(reader.step("newest") + writer.step("newest"), "lost")

        cluster.wipe(*NODES)
        cluster.up()
        cluster.run("recover", "--yes")
        assert succeed(reader.step("newest") + writer.step("newest")) == [1, 1]


def test_a_writer_whose_open_version_is_gone_does_not_wait_for_ever(cluster: Cluster) -> None:
    with drain_held(cluster), job_of(cluster, "r", 2) as job:
        old = snapshot_all(cluster)
        begin_and_put(job, 1)
        succeed(job.step("finish", [0], version=1))
        roll_back_all(cluster, old)
        fail(commit(job, 1, [1]) + job.step("wait", [0], version=1), "outcome_unknown")


def test_so_is_a_lost_mark_but_not_a_roll_back_that_loses_nothing(cluster: Cluster) -> None:
    with drain_held(cluster), job_of(cluster, "r", 1) as early, job_of(cluster, "r", 1) as late:
        put(cluster, "r", 1, 100)
        succeed(early.step("newest"))
        old = snapshot_all(cluster)
        succeed(late.step("mark", version=1, mark="unfit"))
        roll_back_all(cluster, old)
        put(cluster, "r", 2, 100)
        fail(late.step("open", version=1), "lost")
        succeed(early.step("open", version=1))
