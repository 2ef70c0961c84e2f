"""Nothing is evicted unseen, so room for a run's next version is made while the archive is well."""

import json
import re
import subprocess

import pytest
from faults.cluster import Cluster, wait_for
from support import (FULL, MiB, Start, block, check, content, file_sizes, info, node_statuses, put,
                     put_cold, set_versions_ahead, small_file_system, start_put, whole_status)

NODES = (0, 1, 2, 3)
FLAGS = ("--nodes", 4, "--capacity", "128MiB")


@pytest.fixture
def cluster(start: Start) -> Cluster:
    return start(*FLAGS)


def save(cluster: Cluster, run: str, version: int, size: int) -> None:
    put(cluster, run, version, size)
    cluster.run("persist", run, version)


def wait_free(cluster: Cluster, size: int) -> None:
    """With four nodes, each holds half of a version's bytes."""
    wait_for("the room to be made", lambda: all(
        node["capacity_bytes"] - node["used_bytes"] > size * 0.55 for node in node_statuses(cluster)))


@pytest.mark.parametrize("ahead", [1, 3])
def test_checkpoints_get_through_an_outage_of_a_used_buffer(cluster: Cluster, ahead: int) -> None:
    if ahead != 1:
        set_versions_ahead(cluster, ahead)
    size = 12 * MiB
    for version in range(1, 8):
        save(cluster, "r", version, size)
    wait_free(cluster, ahead * size)
    assert info(cluster, "r", 7)["buffered"] and info(cluster, "r", 5)["buffered"] == (ahead == 1)
    with cluster.paused("archive"):
        for version in range(8, 8 + ahead):
            put(cluster, "r", version, size, "--when-full", "refuse")
            check(cluster, "r", version, size)


def test_each_active_run_gets_room_and_keeps_its_restart_point(cluster: Cluster) -> None:
    size = 8 * MiB
    save(cluster, "a", 1, size)
    for version in range(1, 8):
        save(cluster, "b", version, size)
    wait_free(cluster, 2 * size)
    assert info(cluster, "a", 1)["buffered"] and info(cluster, "b", 7)["buffered"]
    with cluster.paused("archive"):
        put(cluster, "a", 2, size, "--when-full", "refuse")
        put(cluster, "b", 8, size, "--when-full", "refuse")


def test_a_restart_point_goes_only_when_a_writer_needs_its_room(cluster: Cluster) -> None:
    save(cluster, "r", 1, 4 * MiB)
    save(cluster, "r", 2, 40 * MiB)
    wait_for("all else to go", lambda: not info(cluster, "r", 1)["buffered"])
    assert info(cluster, "r", 2)["buffered"]
    put(cluster, "r", 3, 40 * MiB)
    assert not info(cluster, "r", 2)["buffered"]


def save_on_last(cluster: Cluster, run: str, version: int, size: int) -> None:
    own = block(cluster, "own", content(run, version, size))
    cluster.run("put", run, version, own, "--base", version - 1)
    cluster.run("persist", run, version)


def test_a_restart_points_bases_stay_while_other_versions_can_make_the_room(cluster: Cluster) -> None:
    save(cluster, "a", 1, 12 * MiB)
    for version in 2, 3:
        save_on_last(cluster, "a", version, 100)
    for version in 1, 2, 3:
        save(cluster, "b", version, 14 * MiB)
    wait_free(cluster, 14 * MiB)
    assert info(cluster, "a", 3)["buffered"] and not info(cluster, "b", 1)["buffered"]


def test_a_run_on_bases_gets_room_from_them(cluster: Cluster) -> None:
    save(cluster, "r", 1, 12 * MiB)
    for version in range(2, 7):
        save_on_last(cluster, "r", version, 12 * MiB)
    wait_free(cluster, 12 * MiB)
    with cluster.paused("archive"):
        put(cluster, "r", 7, 12 * MiB, "--base", 6, "--when-full", "refuse")


def test_what_a_restart_point_borrows_is_not_evicted_for_the_room_ahead(cluster: Cluster) -> None:
    save(cluster, "r", 1, 28 * MiB)
    save_on_last(cluster, "r", 2, 2 * MiB)
    save_on_last(cluster, "r", 3, 20 * MiB)
    wait_for("the base that lends nothing to go", lambda: not info(cluster, "r", 2)["buffered"])
    assert info(cluster, "r", 1)["buffered"]
    with cluster.paused("archive"):
        assert cluster.run("get", "r", 3, "data").out == content("r", 1, 28 * MiB)


def test_a_reader_takes_neither_a_restart_point_nor_the_room_ahead(cluster: Cluster) -> None:
    for version in 1, 2, 3:
        put_cold(cluster, "old", version, 40 * MiB)
    save(cluster, "old", 4, 1000)
    save(cluster, "r", 1, 16 * MiB)
    for version in 1, 2, 3:
        check(cluster, "old", version, 40 * MiB)
    with cluster.paused("archive"):
        assert info(cluster, "r", 1)["buffered"]
        put(cluster, "r", 2, 16 * MiB, "--when-full", "refuse")


def test_a_restart_points_copies_come_before_the_room_ahead(cluster: Cluster) -> None:
    put_cold(cluster, "r", 1, 28 * MiB)
    save(cluster, "other", 1, MiB)
    save(cluster, "other", 2, 28 * MiB)
    wait_for("the nodes to want the room", lambda: not info(cluster, "other", 1)["buffered"])
    check(cluster, "r", 1, 28 * MiB)
    wait_for("the copies",
             lambda: sum(file_sizes(cluster.dir.glob("node-*/shards/*.staged")).values()) > 7 * MiB)


def test_another_runs_small_versions_do_not_push_out_a_small_restart_point(cluster: Cluster) -> None:
    save(cluster, "a", 1, MiB)
    save(cluster, "b", 1, MiB)
    save_on_last(cluster, "b", 2, 100)
    for version in range(1, 35):
        put(cluster, "busy", version, 256 * 1024)
    wait_for("later ones to go", lambda: not info(cluster, "busy", 2)["buffered"])
    with cluster.paused("archive"):
        assert info(cluster, "a", 1)["buffered"] and info(cluster, "b", 2)["buffered"]
        check(cluster, "a", 1, MiB)


def test_advice_in_an_outage_counts_only_the_room_that_is_free(cluster: Cluster) -> None:
    def advice(size: int) -> dict[str, object]:
        return dict(cluster.json("advise", "r", size))

    save(cluster, "r", 1, 40 * MiB)
    with cluster.paused("archive"):
        put(cluster, "r", 2, 16 * MiB)
        wait_for("the wait to be foreseen", lambda: advice(16 * MiB)["must_wait"])
        assert advice(16 * MiB)["wait_s"] is None and not advice(4 * MiB)["must_wait"]
        put(cluster, "r", 3, 4 * MiB, "--when-full", "refuse")
    wait_for("the room to count again", lambda: not advice(16 * MiB)["must_wait"])


def test_advice_counts_the_read_back_of_a_restart_point(cluster: Cluster) -> None:
    for run in "earlier", "r":
        save(cluster, run, 1, 24 * MiB)
    wait_for("the nodes to let both go", lambda: all(
        node["unpersisted_bytes"] == 0 for node in cluster.json("status")["nodes"]))
    wait_for("the wait to be foreseen", lambda: bool(cluster.json("advise", "r", 24 * MiB)["must_wait"]))
    advice = cluster.json("advise", "r", 24 * MiB)
    assert advice["fits"] and advice["wait_s"] != 0 and 8 * MiB < advice["free_bytes"] < 24 * MiB
    assert not cluster.json("advise", "r", 8 * MiB)["must_wait"]


def test_room_is_not_made_of_what_the_archive_has_lost(cluster: Cluster) -> None:
    save(cluster, "r", 1, 16 * MiB)
    lost = list((cluster.dir / "archive").glob("**/data/*/0-*"))
    assert lost
    for pack in lost:
        pack.unlink()
    save(cluster, "r", 2, 28 * MiB)
    wait_for("the first to go", lambda: not info(cluster, "r", 1)["buffered"])
    check(cluster, "r", 1, 16 * MiB)


def test_staged_copies_that_are_in_use_stay(cluster: Cluster) -> None:
    put_cold(cluster, "r", 1, 8 * MiB)
    save(cluster, "r", 2, MiB)
    cluster.run("stage", "r", 1)
    save(cluster, "r", 3, 32 * MiB)
    wait_for("the others to go", lambda: not info(cluster, "r", 2)["buffered"])
    assert info(cluster, "r", 1)["buffered"]


def wait_for_look(cluster: Cluster) -> None:
    cluster.wait_status("the wait to be named", lambda now: any(
        one["waiting_for"] == "room" and "seen in the archive" in one["why"] for one in now["open"]))


def test_in_an_outage_writers_wait_and_the_last_copy_stays(cluster: Cluster) -> None:
    save(cluster, "r", 1, 16 * MiB)
    with cluster.paused("archive"):
        for pack in (cluster.dir / "archive").glob("**/data/*/*"):
            pack.unlink()
        writer = start_put(cluster, "other", 1, 54 * MiB, "--deadline", "3s")
        wait_for_look(cluster)
        cluster.wait_status("the cause to be named", lambda now: any(
            "evict only what they can see" in line and 'version 1 of run "r"' in line
            for line in now["problems"]))
        assert writer.running and whole_status(cluster)["open"][0]["room_wait_s"] > 0
        check(cluster, "r", 1, 16 * MiB)
    writer.finish()
    check(cluster, "other", 1, 54 * MiB)
    check(cluster, "r", 1, 16 * MiB)


@pytest.mark.parametrize("limit", ["--when-full=refuse", "--timeout=6s"])
def test_in_an_outage_writers_are_refused_and_a_smaller_version_fits(cluster: Cluster, limit: str) -> None:
    save(cluster, "r", 1, 40 * MiB)
    with cluster.paused("archive"):
        assert "seen in the archive" in put(cluster, "other", 1, 40 * MiB, limit, code=FULL).err
        put(cluster, "other", 1, 8 * MiB, "--when-full", "refuse")
        assert info(cluster, "r", 1)["buffered"]


def test_a_node_stops_while_puts_wait_for_eviction(cluster: Cluster) -> None:
    save(cluster, "r", 1, 48 * MiB)
    node = (cluster.coordinator() + 1) % len(NODES)
    with cluster.paused("archive"):
        writer = start_put(cluster, "other", 1, 24 * MiB, "--json")
        wait_for_look(cluster)
        cluster.stop(node)
    assert json.loads(writer.finish().out)["room_wait_s"] > 0.1


@pytest.mark.parametrize("nodes", ["running", "down"])
def test_nodes_serve_on_a_file_system_that_another_program_has_filled(cluster: Cluster, nodes: str) -> None:
    disk = cluster.dir / "disk"
    config = cluster.dir / "cluster.toml"
    cluster.kill(*NODES)
    with small_file_system(disk) as inside:
        subprocess.run([*inside, "cp", "-a", *map(cluster.node_dir, NODES), disk], check=True)
        config.write_text(re.sub(r'folder = ".*(node-\d)"', r'folder = "disk/\1"', config.read_text()))
        for node in NODES:
            cluster.start_node(node, *inside)
        cluster.wait_healthy()
        save(cluster, "r", 1, 16 * MiB)
        if nodes == "down":
            cluster.kill(*NODES)
        filled = subprocess.run([*inside, "dd", "if=/dev/zero", f"of={disk}/other", "bs=1M"],
                                capture_output=True)
        assert b"No space left" in filled.stderr
        for node in NODES if nodes == "down" else ():
            cluster.start_node(node, *inside)
        put(cluster, "r", 2, MiB)
        check(cluster, "r", 1, 16 * MiB)
        subprocess.run([*inside, "rm", disk / "other"], check=True)
        reserves = [f"{disk}/node-{node}/reserve" for node in NODES]
        wait_for("the reserves to be back", lambda: b"0" not in subprocess.check_output(
            [*inside, "stat", "--format=%b", *reserves]).split())
