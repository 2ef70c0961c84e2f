"""The catalog with one old or empty disk, on real processes."""

import pytest

from faults.cluster import Cluster, wait_for
from support import UNAVAILABLE, MiB, Start, check, content, drain_held, members, newest, put


def restarts_from(cluster: Cluster, version: int) -> bool:
    return cluster.run("get", "r", "restart", "data").out == content("r", version, MiB)


def test_a_disk_that_forgot_an_election_elects_no_second_coordinator(start: Start) -> None:
    cluster = start("--nodes", 5, "--capacity", "256MiB")
    for version in (1, 2):
        put(cluster, "r", version, MiB)
    cluster.run("persist", "r", 2)
    first = cluster.coordinator()
    also_paused, forgetful, witness, last = (node for node in range(5) if node != first)
    old = cluster.snapshot(forgetful)
    cluster.wait_healthy()
    with drain_held(cluster):
        with cluster.paused(first, also_paused):
            cluster.run("mark", "r", 2, "unfit")
            cluster.kill(*range(5))
        cluster.roll_back(forgetful, old)

        # These three are a majority, and none of them knows of the mark.
        for node in (first, also_paused, forgetful):
            cluster.start_node(node)
        cluster.run("get", "r", "restart", "data", "--timeout", "5s", code=UNAVAILABLE)
        cluster.start_node(witness)
        assert restarts_from(cluster, 1)
        cluster.start_node(last)
        cluster.wait_healthy()
        cluster.kill(cluster.coordinator())
        assert restarts_from(cluster, 1)


@pytest.mark.parametrize("disk", ["old", "empty"])
@pytest.mark.parametrize("nodes", [5, 7])
def test_all_restart_with_a_bad_disk_and_another_node_dead(start: Start, nodes: int, disk: str) -> None:
    cluster = start("--nodes", nodes, "--capacity", "256MiB")
    bad, dead = members(cluster)[:2]
    put(cluster, "r", 1, MiB)
    old = cluster.snapshot(bad)
    cluster.wait_healthy()
    put(cluster, "r", 2, MiB)
    cluster.run("persist", "r", 2)
    cluster.kill(*range(nodes))
    if disk == "old":
        cluster.roll_back(bad, old)
    else:
        cluster.wipe(bad)
    for node in set(range(nodes)) - {dead}:
        cluster.start_node(node)
    assert newest(cluster, "r") == 2
    put(cluster, "r", 3, MiB)
    check(cluster, "r", 2, MiB)


def test_a_damaged_store_counts_as_empty_and_catches_up(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "256MiB")
    put(cluster, "r", 1, MiB, "--job", "the-only-job")
    cluster.stop(0)
    store = cluster.node_dir(0) / "catalog" / "records.db"
    assert b"the-only-job" in store.read_bytes()
    store.write_bytes(store.read_bytes().replace(b"the-only-job", b"the-only-jog"))
    cluster.start_node(0)
    wait_for("the store to be set aside", store.with_name("damaged.db").exists)
    cluster.wait_healthy()
    cluster.kill(1)
    cluster.run("outcome", "r", 1, "--job", "the-only-job")
