"""Reads and syncs that fail for a while prove nothing, and delete nothing."""

import shutil
from pathlib import Path

import pytest
from faults.cluster import BIN, Cluster, wait_for
from support import UNAVAILABLE, MiB, Start, check, drain_held, keep_unpersisted, newest, put, shard_files

NODES = range(4)
SIZE = 4 * MiB


@pytest.fixture
def cluster(start: Start) -> Cluster:
    return start("--nodes", len(NODES), "--capacity", "256MiB")


def fault_file(cluster: Cluster, node: int, call: str) -> Path:
    folder = cluster.dir / f"faults-{node}"
    folder.mkdir(exist_ok=True)
    return folder / call


def start_on_bad_disks(cluster: Cluster, part: str) -> None:
    """The faults that bad_disk.cpp describes hit the files whose paths in a node's folder begin so."""
    for node in NODES:
        cluster.start_node(node, "env", f"LD_PRELOAD={BIN.parent / 'lib/libbad_disk.so'}",
                           f"BAD_DISK_FOLDER={cluster.node_dir(node)}/{part}",
                           f"BAD_DISK_FAULTS={fault_file(cluster, node, 'any').parent}")


def begin_fault(cluster: Cluster, call: str) -> list[Path]:
    faults = [fault_file(cluster, node, call) for node in NODES]
    for fault in faults:
        fault.touch()
    return faults


def end_fault(faults: list[Path]) -> None:
    wait_for("each node to meet the fault", lambda: all(fault.stat().st_size for fault in faults))
    for fault in faults:
        fault.unlink()


def notes(cluster: Cluster) -> list[Path]:
    return list(cluster.dir.glob("node-*/committed/" + "?" * 16))


def put_unpersisted(cluster: Cluster) -> None:
    """Leaves the nodes dead."""
    with drain_held(cluster):
        put(cluster, "r", 1, SIZE)
        cluster.wait_healthy()
        wait_for("the notes", lambda: len(notes(cluster)) == len(NODES))
        cluster.kill(*NODES)
        keep_unpersisted(cluster)


@pytest.mark.parametrize("at_start", [False, True])
def test_shards_that_cannot_be_read_are_not_lost(cluster: Cluster, at_start: bool) -> None:
    put_unpersisted(cluster)
    faults = begin_fault(cluster, "read") if at_start else []
    start_on_bad_disks(cluster, "shards/0")
    cluster.wait_serving()
    faults = faults or begin_fault(cluster, "read")
    cluster.run("get", "r", 1, "data", "--timeout", "3s", code=UNAVAILABLE)
    end_fault(faults)
    check(cluster, "r", 1, SIZE)


def test_recover_keeps_what_was_on_disks_that_were_away(cluster: Cluster) -> None:
    with drain_held(cluster):
        put(cluster, "r", 1, SIZE)
        cluster.wait_healthy()
        folders = [shard_files(cluster, node)[0].parent for node in range(3)]
        for folder in folders:
            folder.rename(folder.with_name("away"))
        cluster.wait_status("the disks to fail", lambda status: all(
            "disk has failed" in (node["problem"] or "") for node in status["nodes"][:3]))
        cluster.run("get", "r", 1, "data", "--timeout", "2s", code=UNAVAILABLE)
        for folder in folders:
            folder.with_name("away").rename(folder)
        cluster.run("recover", "--yes", code=None)
        check(cluster, "r", 1, SIZE)


@pytest.mark.parametrize("part", ["committed/", "map"])
def test_a_note_or_map_that_cannot_be_written_is_written_later(cluster: Cluster, part: str) -> None:
    cluster.kill(*NODES)
    for node in NODES:
        (cluster.node_dir(node) / "map").unlink(missing_ok=True)
    faults = begin_fault(cluster, "fsync")
    start_on_bad_disks(cluster, part)
    with drain_held(cluster):
        put(cluster, "r", 1, SIZE)
        cluster.wait_status("the fault", lambda status: "what a recovery needs" in str(status["problems"]))
        end_fault(faults)
        wait_for("the files", lambda: len(notes(cluster)) == len(list(cluster.dir.glob("node-*/map"))) == 4)
        cluster.wait_healthy()


def test_recover_waits_for_notes_that_could_not_be_read_at_the_start(cluster: Cluster) -> None:
    put_unpersisted(cluster)
    for node in NODES:
        shutil.rmtree(cluster.node_dir(node) / "catalog")
    faults = begin_fault(cluster, "read")
    start_on_bad_disks(cluster, "committed/")
    cluster.wait_status("the lost catalog", lambda status: all(
        node["needs_recovery"] for node in status["nodes"]))
    end_fault(faults)
    cluster.run("recover", "--yes")
    assert newest(cluster, "r") == 1
    check(cluster, "r", 1, SIZE)
