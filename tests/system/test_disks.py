"""Empty, old, damaged, failing and full disks, and the repair that follows."""

import errno
import os
from pathlib import Path

import pytest
from faults.cluster import BIN, Cluster, wait_for
from support import (FULL, LARGE, UNAVAILABLE, KiB, MiB, Start, begin_and_put, check, damage, drain_held,
                     file_sizes, fill, job_of, largest, members, newest, node_statuses, put, put_cold,
                     shard_files, start_put, used_bytes, wait_state, whole_status)


def test_blank_nodes_are_rebuilt_unasked_one_after_another(cluster: Cluster) -> None:
    with drain_held(cluster):
        put(cluster, "r", 1, LARGE)
        for node in range(4):
            cluster.wait_healthy()
            cluster.wipe(node)
            cluster.up()
        check(cluster, "r", 1, LARGE)


def test_an_interrupted_repair_loses_nothing(cluster: Cluster) -> None:
    with drain_held(cluster):
        put(cluster, "r", 1, 4 * LARGE)
        cluster.wait_healthy()
        cluster.wipe(2)
        cluster.start_node(2)
        wait_for("the repair to start", lambda: shard_files(cluster, 2))
        cluster.kill(*range(6))
        cluster.up()
        cluster.wait_healthy()
        cluster.wipe(0)
        check(cluster, "r", 1, 4 * LARGE)


def test_a_version_committed_without_one_node_survives_another(cluster: Cluster) -> None:
    with drain_held(cluster):
        cluster.kill(1)
        put(cluster, "r", 1, LARGE)
        cluster.wipe(5)
        cluster.up()
        check(cluster, "r", 1, LARGE)


def test_a_node_with_an_old_disk_catches_up(cluster: Cluster) -> None:
    with drain_held(cluster):
        put(cluster, "r", 1, 9 * MiB)
        node = cluster.coordinator()
        old = cluster.snapshot(node)
        put(cluster, "r", 2, 9 * MiB)
        cluster.wait_healthy()
        cluster.roll_back(node, old)
        cluster.up()
        assert newest(cluster, "r") == 2
        cluster.wait_healthy()
        assert cluster.json("verify", "r", 2)["bad_shards"] == 0
        check(cluster, "r", 2, 9 * MiB)


@pytest.mark.parametrize("disk", ["old", "empty"])
@pytest.mark.parametrize("lagging", [1, 2])
def test_a_commit_that_a_plain_majority_would_lose(cluster: Cluster, lagging: int, disk: str) -> None:
    """Some members lag. Of those with the commit, one forgets it and the others die."""
    put(cluster, "r", 1, 100)
    cluster.wait_healthy()
    forgetful, *others = members(cluster)
    old = cluster.snapshot(forgetful)
    cluster.wait_healthy()
    cluster.kill(*others[:lagging])
    acknowledged = put(cluster, "r", 2, 100, "--timeout", "12s", code=None).code == 0
    assert acknowledged or lagging == 2
    cluster.kill(*others[lagging:], forgetful)
    if disk == "old":
        cluster.roll_back(forgetful, old)
    else:
        cluster.wipe(forgetful)
    for node in (forgetful, *others[:lagging]):
        cluster.start_node(node)
    answer = cluster.run("newest", "r", "--timeout", "8s", code=None)
    assert answer.code == UNAVAILABLE or answer.code == 0 and (int(answer.out) == 2 or not acknowledged)
    for node in others[lagging:]:
        cluster.start_node(node)
    if acknowledged:
        assert newest(cluster, "r") == 2
        check(cluster, "r", 2, 100)


@pytest.mark.parametrize("nodes", [4, 6])
def test_all_nodes_die_at_once_and_one_stays_dead(start: Start, nodes: int) -> None:
    cluster = start("--nodes", nodes, "--capacity", "768MiB")
    with drain_held(cluster):
        put(cluster, "r", 1, LARGE)
        dead = cluster.coordinator()
        cluster.kill(*range(nodes))
        for node in set(range(nodes)) - {dead}:
            cluster.start_node(node)
        check(cluster, "r", 1, LARGE)
        put(cluster, "r", 2, MiB)
    cluster.run("persist", "r", 2)


def test_damaged_shards_are_read_around_and_verify_repairs_them(cluster: Cluster) -> None:
    with drain_held(cluster):
        put(cluster, "r", 1, LARGE)
        for node in (0, 2, 4):
            cluster.wait_healthy()
            assert shard_files(cluster, node)
            for file in shard_files(cluster, node):
                damage(file)
            check(cluster, "r", 1, LARGE)
            wait_for("a clean version", lambda: cluster.run("verify", "r", 1, code=None).code == 0)


def test_the_scrub_finds_damage_that_nobody_reads(cluster: Cluster) -> None:
    with drain_held(cluster):
        put(cluster, "r", 1, 8 * MiB)
        cluster.wait_healthy()
        damaged = file_sizes(shard_files(cluster, 3))
        for file in damaged:
            damage(file)
        wait_for("the node's quarter of the version to be written again", lambda: 2 * MiB <= sum(
            size - damaged.get(file, 0) for file, size in file_sizes(shard_files(cluster, 3)).items()))
        cluster.wait_healthy()
        assert cluster.json("verify", "r", 1)["bad_shards"] == 0


def test_torn_files_are_ignored_and_rebuilt(cluster: Cluster) -> None:
    with drain_held(cluster):
        put(cluster, "r", 1, LARGE)
        cluster.wait_healthy()
        cluster.kill(1)
        for file in shard_files(cluster, 1):
            os.truncate(file, file.stat().st_size // 3 + 1)
        cluster.up()
        cluster.wait_healthy()
        assert cluster.json("verify", "r", 1)["bad_shards"] == 0
        check(cluster, "r", 1, LARGE)


def test_damage_in_the_archive_is_an_error_never_wrong_bytes(cluster: Cluster) -> None:
    put_cold(cluster, "r", 1, 4 * MiB)
    damage(largest((cluster.dir / "archive").rglob("data/*/*")))
    assert cluster.run("get", "r", 1, "data", code=1).out == b""
    cluster.run("verify", "r", 1, code=1)


def restart_on_small_disk(cluster: Cluster, node: int) -> None:
    folder = cluster.node_dir(node)
    cluster.wipe(node)
    folder.mkdir()
    script = 'mount -t tmpfs -o size=400m tmpfs "$0" && exec "$@"'
    cluster.start_node(node, "unshare", "--map-root-user", "--mount", "sh", "-c", script, folder)
    cluster.wait_healthy()


def test_a_file_system_that_really_fills(cluster: Cluster) -> None:
    restart_on_small_disk(cluster, 0)
    put(cluster, "r", 1, LARGE)
    cluster.run("persist", "r", 1)
    filler = Path(f"/proc/{cluster.group(0)}/root{cluster.node_dir(0)}/filler")
    with job_of(cluster, "other", 2) as job:
        begin_and_put(job, 1, 9 * MiB)
        with pytest.raises(OSError) as full, filler.open("wb", buffering=0) as out:
            while True:
                out.write(bytes(MiB))
        assert full.value.errno == errno.ENOSPC
        saved = put(cluster, "r", 2, LARGE, "--when-full", "refuse", code=None).code
        assert saved in (0, FULL)
        cluster.run("abort", "other", 1)
    cluster.run("evict", "r", 1)
    check(cluster, "r", 1, LARGE)
    filler.unlink()
    cluster.wait_healthy()
    before = used_bytes(cluster)
    put(cluster, "r", 3, LARGE)
    assert used_bytes(cluster) > before
    for version in (2, 3) if saved == 0 else (3,):
        check(cluster, "r", version, LARGE)


def test_a_small_file_system_keeps_a_reserve_of_its_own_size(start: Start) -> None:
    """A 24th of the configured capacity is more than the whole file system."""
    cluster = start("--nodes", 4, "--capacity", "48GiB")
    for node in (0, 1):
        cluster.wait_healthy()
        restart_on_small_disk(cluster, node)
    with drain_held(cluster):
        for version in (1, 2, 3):
            put(cluster, "r", version, 4 * MiB, "--when-full", "refuse")
        assert cluster.json("verify", "r", 3)["bad_shards"] == 0


def restart_on_bad_disk(cluster: Cluster, node: int, part: str = "shards") -> Path:
    """Returns the folder for the faults that bad_disk.cpp describes. They hit that part of the node's."""
    faults = cluster.dir / f"faults-{node}"
    faults.mkdir(exist_ok=True)
    cluster.kill(node)
    cluster.start_node(node, "env", f"LD_PRELOAD={BIN.parent / 'lib/libbad_disk.so'}",
                       f"BAD_DISK_FOLDER={cluster.node_dir(node) / part}/", f"BAD_DISK_FAULTS={faults}")
    cluster.wait_healthy()
    return faults


def test_stage_does_not_take_failing_reads_for_damage(start: Start) -> None:
    cluster = start("--nodes", 6, "--capacity", "384MiB")
    faults = [restart_on_bad_disk(cluster, node) / "read" for node in range(3)]
    with drain_held(cluster):
        put(cluster, "r", 1, 8 * MiB)
        for fault in faults:
            fault.touch()
        cluster.run("verify", "r", 1, "--timeout", "5s", code=None)  # So the nodes find out.
        stage = cluster.run("stage", "r", 1, "--timeout", "5s", code=None)
        assert stage.code in (0, UNAVAILABLE), stage.err
        for fault in faults:
            fault.unlink()
        cluster.run("stage", "r", 1)
        check(cluster, "r", 1, 8 * MiB)


@pytest.mark.parametrize("call", ["write", "sync"])
def test_a_disk_that_fails_is_named_left_out_and_rebuilt(cluster: Cluster, call: str) -> None:
    fault = restart_on_bad_disk(cluster, 2) / call
    with drain_held(cluster):
        put(cluster, "r", 1, LARGE)
        fault.touch()
        put(cluster, "r", 2, LARGE)
        status = cluster.wait_status("the disk to be blamed", lambda status: status["nodes"][2]["problem"])
        assert f"cannot {call}" in status["nodes"][2]["problem"] and not status["healthy"]
        check(cluster, "r", 2, LARGE)
        cluster.kill(2)
        cluster.up()
        cluster.wait_healthy()
        cluster.wipe(0)
        for version in (1, 2):
            check(cluster, "r", version, LARGE)


@pytest.mark.parametrize("part", [".", "catalog"], ids=["folder", "catalog"])
def test_syncs_fail_under_a_member_of_the_catalog_and_then_the_coordinator(start: Start, part: str) -> None:
    cluster = start("--nodes", 5, "--capacity", "320MiB")
    faults = [restart_on_bad_disk(cluster, node, part) / "sync" for node in range(5)]
    with drain_held(cluster):
        for version, after_coordinator in (1, 1), (3, 0):
            node = (cluster.coordinator() + after_coordinator) % 5
            assert node in members(cluster)
            faults[node].touch()
            put(cluster, "r", version, MiB)
            put(cluster, "r", version + 1, MiB)
            status = cluster.wait_status("the node to be blamed", lambda status: any(
                f"node {node}" in text and "has failed" in text for text in status["problems"]))
            assert faults[node].stat().st_size > 0 and not status["healthy"]
            faults[node].unlink()
            if part != "catalog":  # A disk of shards that has failed stays out until a restart.
                restart_on_bad_disk(cluster, node, part)
            cluster.wait_healthy()
        cluster.kill(*range(5))
        cluster.up()
        assert newest(cluster, "r") == 4
        for version in range(1, 5):
            check(cluster, "r", version, MiB)


@pytest.mark.parametrize("fault", ["full", "quota"])
def test_writes_go_around_a_node_that_is_out_of_space(start: Start, fault: str) -> None:
    cluster = start("--nodes", 5, "--capacity", "640MiB")
    full = restart_on_bad_disk(cluster, 2) / fault
    with drain_held(cluster):
        put(cluster, "r", 1, LARGE)
        full.touch()
        for version in (2, 3):
            put(cluster, "r", version, LARGE, "--timeout", "30s")
        status = whole_status(cluster)
        assert "node 2 is out of space" in str(status["problems"]) and not status["healthy"]

        # It gets what it missed, and a part of what follows.
        full.unlink()
        cluster.wait_healthy()
        before = node_statuses(cluster)[2]["used_bytes"]
        put(cluster, "r", 4, LARGE)
        assert node_statuses(cluster)[2]["used_bytes"] > before
        cluster.wipe(0)
        for version in (1, 2, 3):
            check(cluster, "r", version, LARGE)


def test_a_disk_with_sectors_of_16_kib_works(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "256MiB")
    with drain_held(cluster):
        put(cluster, "r", 1, MiB)
        (restart_on_bad_disk(cluster, 2) / "sectors").touch()
        put(cluster, "r", 2, 3 * MiB + 1)
        assert node_statuses(cluster)[2]["serving"]
        cluster.wait_healthy()
        cluster.wipe(0)
        check(cluster, "r", 1, MiB)
        check(cluster, "r", 2, 3 * MiB + 1)


@pytest.mark.parametrize("mask", [0x02, 0x80])
def test_a_flipped_bit_in_a_nodes_small_files_is_made_good(start: Start, mask: int) -> None:
    cluster = start("--nodes", 4, "--capacity", "64MiB")
    folder = cluster.node_dir(0)

    def notes() -> dict[Path, bytes]:
        return {file: file.read_bytes() for file in folder.glob("committed/" + "?" * 16)}

    with drain_held(cluster):
        put(cluster, "r", 1, 300 * 1024)
        before = wait_for("the node's note", notes)
        cluster.kill(0)
        for file in (folder / "map", *before):
            data = file.read_bytes()
            file.write_bytes(bytes([data[0] ^ mask]) + data[1:])
        cluster.up()
        cluster.wait_healthy()
        wait_for("the files to be written again",
                 lambda: notes() == before and (folder / "map").read_bytes()[0] == data[0])


@pytest.mark.parametrize("call", ["write", "sync"])
def test_nothing_commits_on_disks_that_fail(start: Start, call: str) -> None:
    """Two good disks cannot hold a version that survives a failure."""
    cluster = start("--nodes", 4, "--capacity", "256MiB")
    faults = [restart_on_bad_disk(cluster, node) / call for node in (0, 1)]
    put(cluster, "r", 1, MiB)
    cluster.run("persist", "r", 1)
    for fault in faults:
        fault.touch()
    doomed = start_put(cluster, "r", 2, MiB, "--timeout", "5s", "--deadline", "5s")
    wait_for("both disks to fail", lambda: all(fault.stat().st_size for fault in faults))
    assert doomed.finish(None).code != 0
    wait_state(cluster, "r", 2, "aborted")
    check(cluster, "r", 1, MiB)


def test_a_persisted_version_damaged_beyond_parity_reads_from_the_archive(cluster: Cluster) -> None:
    put(cluster, "r", 1, LARGE)
    cluster.run("persist", "r", 1)
    for file in [file for node in range(4) for file in shard_files(cluster, node)]:
        damage(file)
    check(cluster, "r", 1, LARGE)


def test_a_node_that_returns_with_another_nodes_disk_gives_no_wrong_answer(cluster: Cluster) -> None:
    with drain_held(cluster):
        put(cluster, "r", 1, LARGE)
        cluster.wait_healthy()
        first, second = members(cluster)[:2]
        cluster.roll_back(first, cluster.snapshot(second))
        cluster.up("--timeout", "20s", code=None)
        put(cluster, "r", 2, MiB)
        check(cluster, "r", 1, LARGE)
        check(cluster, "r", 2, MiB)


def test_a_buffer_that_filled_unevenly_keeps_room_for_repair(start: Start) -> None:
    """Each node but the last misses one version, so the last fills first."""
    cluster = start("--nodes", 4, "--capacity", "32MiB")
    with drain_held(cluster):
        for node in range(3):
            cluster.kill(node)
            put(cluster, "r", node, 2 * MiB)
            cluster.up()
        saved = fill(cluster, "r", 3, 400 * KiB)
        cluster.wait_healthy()
        cluster.wipe(1)
        cluster.up()
        cluster.wait_healthy()
        for version in saved:
            check(cluster, "r", version, 400 * KiB)
