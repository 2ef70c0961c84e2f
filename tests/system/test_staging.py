"""What `stage` brings into the buffer is there, is found by readers, and is checked by `verify`."""

import itertools
import re
import signal
import time
from pathlib import Path

import pytest
from faults.cluster import Cluster, wait_for
from support import (FULL, KiB, MiB, Start, block, check, content, copy_in_use, damage, info, largest, put,
                     put_cold, set_versions_ahead)

SIZE = 12 * MiB
MANY_SEGMENTS = [f"key-{number}" for number in range(24)]


@pytest.fixture
def archive(tmp_path: Path) -> Path:
    return tmp_path / "archive"


@pytest.fixture
def cluster(start: Start, archive: Path) -> Cluster:
    return start("--nodes", 4, "--capacity", "128MiB", "--archive", archive)


def take_away(archive: Path) -> None:
    archive.rename(archive.with_name("away"))


def put_heir(cluster: Cluster, version: int, size: int) -> None:
    key = f"more-{version}"
    cluster.run("put", "r", version, block(cluster, key, content("r", version, size, key)),
                "--base", version - 1)
    cluster.run("persist", "r", version)
    cluster.run("evict", "r", version)


def put_spread(cluster: Cluster) -> None:
    """Version 1 is only in the archive, and has so many segments that every node owns some."""
    ranks = [cluster.spawn("put", "r", 1, block(cluster, key, content("r", 1, MiB, key)), "--job", "job",
                           "--rank", rank, "--ranks", len(MANY_SEGMENTS))
             for rank, key in enumerate(MANY_SEGMENTS)]
    for rank in ranks:
        rank.finish()
    cluster.run("persist", "r", 1)
    cluster.run("evict", "r", 1)


def check_spread(cluster: Cluster) -> None:
    for key in MANY_SEGMENTS:
        check(cluster, "r", 1, MiB, key)


def test_an_heir_does_not_push_out_its_base(cluster: Cluster, archive: Path) -> None:
    set_versions_ahead(cluster, 0)  # So that the staging has to evict, and the base is the oldest.
    put(cluster, "r", 1, SIZE)
    put_heir(cluster, 2, SIZE)
    for version in range(1, 5):
        put(cluster, "other", version, SIZE)
        cluster.run("persist", "other", version)
    wait_for("the base to be listed as buffered", lambda: bool(info(cluster, "r", 1)["buffered"]))
    cluster.run("stage", "r", 2)
    take_away(archive)
    assert cluster.run("get", "r", 2, "data").out == content("r", 1, SIZE)
    check(cluster, "r", 2, SIZE, "more-2")


@pytest.mark.parametrize("latency_ms", [0, 60])
def test_a_chain_that_does_not_fit_is_refused(start: Start, latency_ms: int) -> None:
    cluster = start("--nodes", 4, "--capacity", "32MiB")
    put_cold(cluster, "r", 1, 4 * MiB)
    for version in range(2, 11):
        put_heir(cluster, version, 4 * MiB)
    # Nodes that wait for a slow archive say so in the cluster's map, which then keeps changing.
    cluster.set_archive(f"latency_ms={latency_ms}")
    cluster.run("stage", "r", 10, code=FULL)


def test_nodes_that_restart_in_turn_do_not_make_the_buffer_full(start: Start) -> None:
    cluster = start("--nodes", 5)
    put_spread(cluster)
    cluster.set_archive("rate=2000000")
    stage = cluster.spawn("stage", "r", 1)
    for node in itertools.takewhile(lambda _: stage.running, [*range(5)] * 2):
        cluster.kill(node)
        cluster.start_node(node)
        cluster.wait_serving()
    stage.finish()


@pytest.mark.parametrize("upset", ["in turn", "with its disk"])
def test_nor_do_nodes_that_go_between_its_passes(start: Start, upset: str) -> None:
    """So each pass finds segments that their owners lack."""
    cluster = start("--nodes", 5)
    put_spread(cluster)

    def bytes_read_at(rate: str, seconds: float = 0) -> int:
        time.sleep(seconds)
        return int(cluster.set_archive(f"rate={rate}")["bytes_read"])

    read = bytes_read_at("200kB/s")
    stage = cluster.spawn("stage", "r", 1, "--timeout", "10m")
    for node in range(5):
        wait_for("a pass", lambda: not stage.running or bytes_read_at("200kB/s") > read + 200 * KiB)
        stage.process.send_signal(signal.SIGSTOP)
        wait_for("its fetches to end", lambda: bytes_read_at("0") > bytes_read_at("0", 0.5) - 100 * KiB)
        if upset == "with its disk":
            cluster.wipe(0)
            cluster.start_node(0)
        elif node > 0:
            cluster.start_node(node - 1)
        cluster.wait_serving()
        if upset == "in turn":
            cluster.kill(node)
        read = bytes_read_at("200kB/s")
        stage.process.send_signal(signal.SIGCONT)
    cluster.set_archive("rate=0")
    stage.finish()


def test_copies_are_found_after_their_owners_have_changed(cluster: Cluster, archive: Path) -> None:
    put_spread(cluster)
    cluster.run("stage", "r", 1)
    cluster.up("--nodes", 6)
    wait_for("the version to be listed as buffered", lambda: bool(info(cluster, "r", 1)["buffered"]))
    take_away(archive)
    check_spread(cluster)


def test_a_version_is_buffered_though_some_segments_have_two_copies(cluster: Cluster) -> None:
    put_spread(cluster)
    cluster.run("stage", "r", 1)
    cluster.stop(3)
    cluster.run("stage", "r", 1)
    cluster.up("--nodes", 6)
    wait_for("the version to be listed as buffered", lambda: bool(info(cluster, "r", 1)["buffered"]))


def test_a_restored_backup_gets_a_version_that_was_only_staged(cluster: Cluster, archive: Path) -> None:
    put_cold(cluster, "r", 1, MiB)
    backup = copy_in_use(archive, archive.with_name("backup"))
    put_cold(cluster, "r", 2, SIZE)
    cluster.run("stage", "r", 2)
    cluster.down()
    take_away(archive)
    backup.rename(archive)
    for node in range(4):
        cluster.start_node(node)
    cluster.wait_status("the older copy", lambda now: "--older-archive" in str(now["problems"]))
    cluster.run("recover", "--older-archive")
    check(cluster, "r", 2, SIZE)
    cluster.run("persist", "r", 2)
    assert cluster.run("get", "r", 2, "data", "--archive", archive).out == content("r", 2, SIZE)


def test_a_node_with_no_room_is_left_out(cluster: Cluster, archive: Path) -> None:
    put_spread(cluster)
    config = cluster.dir / "small.toml"
    usual = (cluster.dir / "cluster.toml").read_text()
    config.write_text(re.sub(r'(?m)^capacity = .*', 'capacity = "2MiB"', usual))
    cluster.stop(3)
    cluster.start_node(3, config=config)
    cluster.wait_serving()
    cluster.run("stage", "r", 1)
    take_away(archive)
    check_spread(cluster)


def test_a_node_whose_disk_fails_is_left_out(cluster: Cluster, archive: Path) -> None:
    put_spread(cluster)
    # The node finds out by the first copy that it writes.
    (cluster.node_dir(3) / "shards").rename(cluster.node_dir(3) / "away")
    cluster.run("stage", "r", 1)
    take_away(archive)
    check_spread(cluster)


def test_verify_reads_staged_copies(cluster: Cluster) -> None:
    cluster.down()
    config = cluster.dir / "cluster.toml"
    config.write_text('scrub_rate = "1kB/s"\n' + re.sub(r"(?m)^scrub_rate = .*", "", config.read_text()))
    cluster.up()
    put_cold(cluster, "r", 1, SIZE)
    cluster.run("stage", "r", 1)
    damage(largest(cluster.dir.glob("node-*/shards/*.staged")))
    cluster.run("verify", "r", 1, code=1)
    cluster.run("stage", "r", 1)
    cluster.run("verify", "r", 1)
