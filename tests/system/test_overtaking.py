"""A version that the buffer cannot give holds up no later one, and the archive's log keeps its place."""

from pathlib import Path

import pytest
from faults.cluster import Cluster, wait_for
from support import (UNAVAILABLE, MiB, Start, block, check, content, info, keep_unpersisted, largest, members,
                     put, shard_files, stopped, three_sharing, wait_state, whole_status)

NODES = range(9)
SIZE = 8 * MiB  # It has a shard on every node.


def alone(cluster: Cluster) -> tuple[object, ...]:
    return "--archive", cluster.dir / "cluster.toml"


def states_alone(cluster: Cluster) -> list[str]:
    return [version["state"] for version in cluster.json("ls", "r", *alone(cluster))]


def overtake(start: Start) -> tuple[Cluster, list[int]]:
    """Version 1 and its heir 2 wait for the three nodes that it returns, and 3 is persisted."""
    cluster = start("--nodes", len(NODES), "--capacity", "512MiB")
    cluster.set_archive("outage=1")
    put(cluster, "r", 1, SIZE)
    away = three_sharing(cluster, list(set(NODES) - set(members(cluster))))
    cluster.run("put", "r", 2, block(cluster, "own", b"x"), "--base", 1)
    cluster.kill(*away)
    put(cluster, "r", 3, SIZE)
    cluster.set_archive("clear=1")
    cluster.run("persist", "r", 3)
    assert [info(cluster, "r", version)["state"] for version in (1, 2)] == ["committed"] * 2
    return cluster, away


def test_readers_of_the_archive_see_the_versions_in_order(start: Start) -> None:
    cluster, _ = overtake(start)
    [run] = whole_status(cluster)["runs"]
    assert (run["newest_persisted"], run["unpersisted_versions"]) == (3, 2)
    assert run["oldest_unpersisted_s"] > 0
    assert states_alone(cluster) == ["committed", "committed", "persisted"]
    assert "not yet" in cluster.run("history", "r", "field", 0, *alone(cluster), code=UNAVAILABLE).err
    assert cluster.run("newest", "r", *alone(cluster)).text.strip() == "3"
    assert "not yet" in cluster.run("get", "r", 1, "data", *alone(cluster), code=UNAVAILABLE).err
    follower = cluster.spawn("watch", "r", "--all", "--count", 3, *alone(cluster))
    cluster.run("mark", "r", 3, "unfit")
    cluster.run("get", "r", "restart", "data", *alone(cluster), code=UNAVAILABLE)

    cluster.up()
    cluster.run("persist", "r", 2)
    assert follower.finish().text.split() == ["1", "2", "3"]
    assert states_alone(cluster) == ["persisted"] * 3
    same = cluster.run("get", "r", 2, "data", *alone(cluster)).out == content("r", 1, SIZE)
    assert same


def test_more_unreadable_versions_than_drain_at_once_are_passed(start: Start) -> None:
    cluster = start("--nodes", len(NODES), "--capacity", "512MiB")
    cluster.set_archive("outage=1")
    for version in range(1, 6):
        put(cluster, "r", version, SIZE)
    cluster.kill(*[node for node in NODES if node not in members(cluster)][:3])
    put(cluster, "r", 6, SIZE)
    cluster.set_archive("clear=1")
    cluster.run("persist", "r", 6)


def test_so_is_one_that_lacks_a_dead_node_and_two_disks(start: Start) -> None:
    cluster = start("--nodes", len(NODES), "--capacity", "512MiB")
    dead, *emptied = [node for node in NODES if node not in members(cluster)][:3]
    cluster.set_archive("outage=1")
    put(cluster, "r", 1, SIZE)
    cluster.wait_healthy()
    cluster.kill(dead, *emptied)
    for node in emptied:
        largest(shard_files(cluster, node)).unlink()
        cluster.start_node(node)
    cluster.wait_status("their return", lambda now: all(
        now["nodes"][node]["serving"] and f"node {node} is not" not in str(now["problems"])
        for node in emptied))
    cluster.set_archive("clear=1")
    put(cluster, "r", 2, SIZE)
    cluster.run("persist", "r", 2)


def test_failing_uploads_let_none_pass_though_nodes_are_down(start: Start, tmp_path: Path) -> None:
    archive = tmp_path / "archive"
    cluster = start("--nodes", 7, "--capacity", "512MiB", "--archive", archive)
    cluster.kill(*[node for node in range(7) if node not in members(cluster)][:2])
    away = archive.rename(tmp_path / "away")
    put(cluster, "r", 1, MiB)
    [blocker] = keep_unpersisted(cluster, away)
    blocker.unlink()
    blocker.symlink_to("nowhere")  # That is "unavailable", as a failed read is.
    away.rename(archive)
    put(cluster, "r", 2, MiB)
    wait_for("the later version's packs", lambda: len(list(archive.glob("data/*"))) > 1)

    def failures() -> int:
        return sum(log.read_text().count("drain failed") for log in cluster.dir.glob("logs/node-*"))

    before = failures()
    wait_for("three more tries", lambda: failures() >= before + 3)
    assert info(cluster, "r", 2)["state"] == "committed"
    (archive / "data" / blocker.name).unlink()
    cluster.run("persist", "r", 2)
    assert states_alone(cluster) == ["persisted"] * 2


def test_a_new_coordinator_lets_versions_pass_too(start: Start) -> None:
    cluster, _ = overtake(start)
    cluster.kill(cluster.coordinator())
    put(cluster, "r", 4, SIZE)
    cluster.run("persist", "r", 4)
    cluster.run("prune", "r", "--keep-last", 1)
    cluster.up()
    cluster.run("persist", "r", 1)
    check(cluster, "r", 1, SIZE)


@pytest.mark.parametrize("whole_buffer", [False, True])
def test_a_recovery_says_that_they_are_lost(start: Start, whole_buffer: bool) -> None:
    cluster, away = overtake(start)
    if whole_buffer:
        cluster.wipe(*NODES)
        cluster.up(code=None)
    cluster.run("recover", "--yes", *([] if whole_buffer else stopped(*away)))
    for version in 1, 2:
        wait_state(cluster, "r", version, "lost")
    check(cluster, "r", 3, SIZE)
    put(cluster, "r", 4, MiB)
    cluster.run("persist", "r", 4)
    assert states_alone(cluster) == ["lost", "lost", "persisted", "persisted"]
