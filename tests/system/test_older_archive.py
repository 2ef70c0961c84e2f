"""The versions that a backup lacks, when the cluster goes on in it. See docs/admin/backup.md."""

import shutil
from collections.abc import Iterable
from pathlib import Path

import pytest
from faults.cluster import Cluster, wait_for
from support import KiB, MiB, Start, check, content, copy_in_use, put, put_cold, wait_state

NODES = (0, 1, 2, 3)


@pytest.fixture
def archive(tmp_path: Path) -> Path:
    return tmp_path / "archive"


@pytest.fixture
def cluster(start: Start, archive: Path) -> Cluster:
    """It is backed up, with more versions than the samples get through in a minute."""
    cluster = start("--nodes", len(NODES), "--capacity", "128MiB", "--archive", archive)
    cluster.spawn("records", cluster.dir, "--versions", 200, program="scale_bench").finish()
    cluster.run("persist", "records", 200)
    with cluster.paused(*NODES):
        copy_in_use(archive, archive.with_name("backup"))
    return cluster


def restore(cluster: Cluster, archive: Path, nodes: Iterable[int] = NODES) -> None:
    cluster.down()
    shutil.rmtree(archive)
    archive.with_name("backup").rename(archive)
    for node in nodes:
        cluster.start_node(node)
    cluster.wait_status("the older copy", lambda now: "--older-archive" in str(now["problems"]))


@pytest.mark.parametrize("upset", ["none", "restart", "node down"])
def test_each_is_looked_for_before_the_gap_is_mended(cluster: Cluster, archive: Path, upset: str) -> None:
    buffered = range(2, 12)
    put_cold(cluster, "r", 1, KiB)
    for version in buffered:
        put(cluster, "r", version, KiB)
    cluster.run("persist", "r", "newest")
    restore(cluster, archive)
    if upset == "node down":
        cluster.kill((cluster.coordinator() + 1) % len(NODES))
    entries = set(archive.glob("log/0*"))
    order = cluster.spawn("recover", "--older-archive", "--timeout", "180s")
    if upset == "restart":
        wait_for("the first entry", lambda: set(archive.glob("log/0*")) - entries)
        cluster.kill(*NODES)
        cluster.up(code=None)
    order.finish()
    cluster.wait_status("the log to be mended", lambda now: "has been mended" in str(now["problems"]))

    def is_in_archive(version: int) -> bool:
        got = cluster.run("get", "r", version, "data", "--archive", archive, code=None)
        return got.out == content("r", version, KiB)

    persisted = [entry["version"] for entry in cluster.json("ls", "r") if entry["state"] == "persisted"]
    assert [version for version in persisted if not is_in_archive(version)] == []
    wait_for("all that the buffer has to be drained again", lambda: all(map(is_in_archive, buffered)))
    if upset != "node down":
        wait_state(cluster, "r", 1, "lost")
    assert order.text.splitlines() == ([] if upset == "node down" else ["lost: version 1 of r"])
    assert ("version 1 of r may be lost" in order.err) == (upset == "node down")


def test_the_order_names_what_is_lost_though_nothing_drains(cluster: Cluster, archive: Path) -> None:
    for version in range(1, 4):
        put_cold(cluster, "r", version, KiB)
    older = set(archive.glob("data/*"))
    for version in range(4, 24):  # The buffer has these, but their uploads fail.
        put(cluster, "r", version, KiB)
    cluster.run("persist", "r", "newest")
    for folder in set(archive.glob("data/*")) - older:
        (archive.with_name("backup") / "data" / folder.name).touch()
    restore(cluster, archive)
    lost = cluster.json("recover", "--older-archive", "--timeout", "180s")["lost"]
    assert lost == [{"run": "r", "version": version} for version in (1, 2, 3)]
    assert [entry["version"] for entry in cluster.json("ls", "r") if entry["state"] == "lost"] == [1, 2, 3]


@pytest.mark.parametrize("recovered", [False, True])
def test_none_is_evicted_while_the_operator_decides(cluster: Cluster, archive: Path, recovered: bool) -> None:
    if recovered:  # The backup then has the name of an earlier catalog.
        cluster.kill(*NODES)
        cluster.wipe(*NODES)
        for node in NODES:
            cluster.start_node(node)
        cluster.run("recover", "--yes")
    put(cluster, "r", 1, 16 * MiB)
    cluster.run("persist", "r", 1)
    if recovered:
        cluster.kill(*NODES)  # `down` does not know of them.
    restore(cluster, archive)
    cluster.run("recover", "--without-archive")
    put(cluster, "other", 1, 54 * MiB, "--timeout", "8s", code=None)
    cluster.run("recover", "--older-archive")
    check(cluster, "r", 1, 16 * MiB)


def test_no_node_retires_after_a_failover_while_it_is_away(start: Start, archive: Path) -> None:
    backup, leaving = archive.with_name("backup"), (4, 5, 6)
    cluster = start("--nodes", 7, "--capacity", "256MiB", "--archive", archive)
    put(cluster, "early", 1, KiB)
    cluster.run("persist", "early", 1)
    cluster.down()
    shutil.copytree(archive, backup, symlinks=True)
    cluster.up()
    put(cluster, "r", 1, 16 * MiB)
    cluster.run("persist", "r", 1)
    restore(cluster, archive, range(7))
    cluster.run("recover", "--without-archive")
    archive.rename(backup)
    leader = cluster.coordinator()
    cluster.kill(leader)
    cluster.wait_status("another coordinator", lambda now: now["coordinator"] not in (None, leader))
    cluster.start_node(leader)
    cluster.wait_serving()
    retiring = cluster.spawn("retire", *leaving, "--config", cluster.dir / "cluster.toml", "--timeout", "5m")
    words = [f"node {node} is retiring, and waits for the archive" for node in leaving]
    words.append("log cannot be reached")
    cluster.wait_status("the wait", lambda now: all(word in str(now) for word in words))
    backup.rename(archive)
    cluster.wait_status("the older copy", lambda now: "--older-archive" in str(now["problems"]))
    cluster.run("recover", "--older-archive", "--timeout", "180s")
    retiring.finish()
    cluster.kill(*leaving)
    check(cluster, "r", 1, 16 * MiB)
