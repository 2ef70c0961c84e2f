"""A node that is fuller than the rest, and jobs that share a small buffer."""

import itertools
import re
import subprocess

import pytest

from faults.cluster import Cluster, wait_for
from support import (FULL, MiB, Start, block, check, content, drain_held, put, shard_files, start_put,
                     start_rank, wait_state)
from test_disks import restart_on_bad_disk


def resize_last_node(cluster: Cluster, capacity: str) -> None:
    config = cluster.dir / "cluster.toml"
    config.write_text(re.sub(r'(?s)(.*\ncapacity = )"[^"]*"', rf'\1"{capacity}"', config.read_text()))


def start_with_a_small_node(start: Start) -> Cluster:
    # Writers would go around it if the others were over twice its size.
    cluster = start("--nodes", 4, "--capacity", "60MiB")
    cluster.down()
    resize_last_node(cluster, "8MiB")
    cluster.up()
    return cluster


def test_a_full_node_delays_a_version_rather_than_cost_it_a_parity_shard(start: Start) -> None:
    cluster = start_with_a_small_node(start)
    with drain_held(cluster):
        put(cluster, "r", 1, 8 * MiB)
        # The other nodes have plenty of room.
        put(cluster, "r", 2, 10 * MiB, "--when-full", "refuse", code=FULL)
        waiting = start_put(cluster, "r", 3, 10 * MiB)
        wait_state(cluster, "r", 3, "open")
        cluster.wait_healthy()
    waiting.finish()
    check(cluster, "r", 3, 10 * MiB)


def test_a_shard_that_a_full_node_turns_away_is_not_left_out(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "60MiB")
    # The scrub must not meet the hang first, or writers would go around that node.
    config = cluster.dir / "cluster.toml"
    config.write_text('scrub_rate = "1kB/s"\n' + re.sub(r"(?m)^scrub_rate = .*", "", config.read_text()))
    hangs = [restart_on_bad_disk(cluster, node) / "hang" for node in (2, 3)]
    with drain_held(cluster):
        put(cluster, "r", 1, 14 * MiB)
        cluster.wait_healthy()
        before = shard_files(cluster, 0)
        # Two disks hang, so the version has its room and a segment under way when node 3 becomes smaller.
        for hang in hangs:
            hang.touch()
        waiting = start_put(cluster, "r", 2, 2 * MiB)
        wait_for("its first shard", lambda: set(shard_files(cluster, 0)) - set(before))
        cluster.kill(3)
        resize_last_node(cluster, "8MiB")
        cluster.start_node(3)
        cluster.wait_status("its return", lambda status: status["nodes"][3]["serving"])
        hangs[0].unlink()
        with pytest.raises(subprocess.TimeoutExpired):
            waiting.process.wait(4)
    waiting.finish()
    check(cluster, "r", 2, 2 * MiB)


def test_a_waiting_writer_does_not_take_the_room_that_a_successor_is_owed(start: Start) -> None:
    cluster = start_with_a_small_node(start)
    address = cluster.json("status")["nodes"][3]["address"].replace("127.0.0.1", "127.0.1.4")
    admin = ("--config", cluster.dir / "cluster.toml")
    with drain_held(cluster):
        for version in range(1, 13):
            put(cluster, "r", version, MiB)
        # Node 3 has 6 MiB of shards, and room for the first rank's but not for the second's.
        first = start_rank(cluster, "r", 13, 0, 2, size=MiB)
        cluster.wait_status("the first rank", lambda status: [v["finished"] for v in status["open"]] == [1])
        waiting = start_rank(cluster, "r", 13, 1, 2, size=6 * MiB)
        cluster.wait_status("the wait", lambda status: [v["waiting_for"] for v in status["open"]] == ["room"])
        cluster.run("replace", 3, address, *admin)
        cluster.start_node(4)
        cluster.wait_status("repair", lambda status: not waiting.running or (
            status["buffer_healthy"] and "to get room" in str(status["changes"])))
        # The empty successor has room for them, but then not for what it is owed.
        with pytest.raises(subprocess.TimeoutExpired):
            waiting.process.wait(2)
        cluster.wait_healthy()
    waiting.finish()
    cluster.run("retire", 3, *admin)
    cluster.wipe(3)
    first.finish()
    check(cluster, "r", 13, MiB, "rank-0")
    check(cluster, "r", 13, 6 * MiB, "rank-1")


def test_status_names_a_node_that_has_no_room_for_its_shards(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "1GiB")
    with drain_held(cluster):
        for version in range(1, 5):
            put(cluster, "r", version, 3 * MiB)
        cluster.wipe(3)
        resize_last_node(cluster, "4MiB")
        cluster.start_node(3)
        cluster.wait_status("the cause", lambda status: re.search(r"3 lacks room for 2\.. MiB", str(status)))
        cluster.stop(3)
        resize_last_node(cluster, "8MiB")
        cluster.start_node(3)
        cluster.wait_healthy()


@pytest.mark.parametrize("nodes, added", [(5, 1), (18, 0)])
def test_others_take_the_shards_of_a_node_that_returns_too_small(start: Start, nodes: int,
                                                                 added: int) -> None:
    cluster = start("--nodes", nodes, "--capacity", "2GiB")
    small = nodes - 1
    with drain_held(cluster):
        for version in range(1, 7):
            put(cluster, "r", version, 8 * MiB)
        cluster.up("--nodes", nodes + added)
        cluster.wait_healthy()
        cluster.wipe(small)
        cluster.wait_status("the loss", lambda status: not status["nodes"][small]["serving"])
        config = cluster.dir / "cluster.toml"
        head, *entries = config.read_text().split("[[node]]")
        entries[small] = re.sub(r"(?m)^capacity = .*", 'capacity = "1MiB"', entries[small])
        config.write_text("[[node]]".join([head, *entries]))
        cluster.start_node(small)
        cluster.wait_status("its return", lambda status: status["nodes"][small]["serving"])
        cluster.wait_healthy()
        cluster.wipe(small, 0)
        for version in range(1, 7):
            check(cluster, "r", version, 8 * MiB)


def test_a_node_retires_from_a_full_buffer_whose_drain_works(start: Start) -> None:
    cluster = start("--nodes", 5, "--capacity", "40MiB")
    put(cluster, "r", 1, MiB)
    cluster.run("persist", "r", 1)
    # The drain stands still from here, as it seems to when writers refill all that it frees.
    with drain_held(cluster):
        put(cluster, "r", 2, 19 * MiB)
        retiring = cluster.spawn("retire", 4, "--config", cluster.dir / "cluster.toml")
        cluster.wait_status("the node to leave", lambda status: status["changes"] or not retiring.running)
    retiring.finish()
    cluster.wipe(4)
    check(cluster, "r", 2, 19 * MiB)


def slow_down_a_disk(cluster: Cluster) -> None:
    rate = restart_on_bad_disk(cluster, (cluster.coordinator() + 1) % 4) / "rate"
    rate.write_text("1e6")
    versions = itertools.count(1)

    def named() -> bool:
        version = next(versions)
        put(cluster, "before", version, 8 * MiB)
        cluster.run("persist", "before", version)
        return "has a slow disk" in str(cluster.status()["problems"])

    wait_for("the verdict", named)


@pytest.mark.parametrize("slow_disk", [False, True])
def test_jobs_that_fit_the_buffer_only_in_turn_all_save(start: Start, slow_disk: bool) -> None:
    cluster = start("--nodes", 4, "--capacity", "128MiB")
    if slow_disk:
        slow_down_a_disk(cluster)
    blocks = {f"r{job}": block(cluster, "data", content(f"r{job}", 1, 12 * MiB)) for job in range(16)}
    for saving in [cluster.spawn("put", run, 1, data, "--job", run) for run, data in blocks.items()]:
        saving.finish()
    for run in blocks:
        check(cluster, run, 1, 12 * MiB)


def test_runs_of_one_job_all_save_in_turn_while_one_pauses(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "128MiB")
    blocks = {f"r{member}": block(cluster, "data", content(f"r{member}", 1, 12 * MiB))
              for member in range(20)}
    paused = start_rank(cluster, "paused", 1, 0, 2, "--deadline", "10m")
    cluster.wait_status("its first rank", lambda status: [v["finished"] for v in status["open"]] == [1])
    with drain_held(cluster):
        members = [cluster.spawn("put", run, 1, data, "--job", "job") for run, data in blocks.items()]
        cluster.wait_status("a full buffer", lambda status: status["unpersisted_versions"] >= 2)
        # For longer than room is kept for a version.
        with pytest.raises(subprocess.TimeoutExpired):
            paused.process.wait(4)
    for saving in [*members, start_rank(cluster, "paused", 1, 1, 2, "--deadline", "10m"), paused]:
        saving.finish()
    for run in blocks:
        check(cluster, run, 1, 12 * MiB)
