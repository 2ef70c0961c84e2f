"""Versions that the operator has gone back from, and that a later backup still has. See docs/backup.md."""

import shutil
from pathlib import Path

import pytest
from faults.cluster import Cluster, wait_for
from support import REFUSED, KiB, Start, copy_in_use, members, put, shard_files, start_rank, wait_state

NODES = (0, 1, 2, 3)


@pytest.mark.parametrize("discarded", [3, 12])  # With 12, the backup's log is longer than the catalog's.
def test_they_stay_gone_after_an_older_archive(start: Start, tmp_path: Path, discarded: int) -> None:
    def persist(run: str, version: int, job: str) -> None:
        put(cluster, run, version, KiB, "--job", job)
        cluster.run("persist", run, version)

    def recover() -> None:
        cluster.up()
        cluster.run("recover", "--yes")

    archive = tmp_path / "archive"
    cluster = start("--nodes", len(NODES), "--capacity", "128MiB", "--archive", archive)
    persist("r", 1, "first")
    with cluster.paused(*NODES):
        copy_in_use(archive, archive.with_name("earlier"))
    for version in range(2, discarded + 1):
        persist("r", version, "third" if version == discarded else "second")
    cluster.wipe(*NODES)
    archive.rename(archive.with_name("backup"))
    archive.with_name("earlier").rename(archive)
    recover()
    for run, version in (("r", 2), ("other", 1), ("other", 2), ("other", 3)):
        persist(run, version, "second")

    cluster.down()
    archive.rename(tmp_path / "lost")
    archive.with_name("backup").rename(archive)
    for node in NODES:
        cluster.start_node(node)
    cluster.wait_status("the older copy", lambda now: "--older-archive" in str(now["problems"]))
    cluster.run("recover", "--older-archive")
    cluster.wait_status("the mend", lambda now: now["healthy"] and "has been mended" in str(now["problems"]))
    for run, version in (("r", 2), ("other", 3)):
        cluster.run("persist", run, version)
    assert [entry["version"] for entry in cluster.json("ls", "r", "--archive", archive)] == [1, 2]
    cluster.wipe(*NODES)
    recover()
    assert [entry["version"] for entry in cluster.json("ls", "r")] == [1, 2]
    persist("r", 3, "second")


def test_they_stay_gone_if_all_disks_are_lost_right_after_the_order(start: Start, tmp_path: Path) -> None:
    archive, earlier, backup = (tmp_path / name for name in ("archive", "earlier", "backup"))
    cluster = start("--nodes", len(NODES), "--capacity", "128MiB", "--archive", archive)
    # The mend waits until these have been looked for.
    cluster.spawn("records", cluster.dir, "--versions", 200, program="scale_bench").finish()
    cluster.run("persist", "records", 200)
    persist_own(cluster, 1)
    cluster.down()
    shutil.copytree(archive, earlier, symlinks=True)
    cluster.up()
    persist_own(cluster, 2)
    cluster.wipe(*NODES)
    archive.rename(backup)
    earlier.rename(archive)
    rebuild(cluster)
    start_on(cluster, archive, backup)
    cluster.run("recover", "--older-archive", "--timeout", "180s")
    rebuild(cluster)
    assert [(entry["version"], entry["unfit"]) for entry in cluster.json("ls", "r")] == [(1, False)]


def persist_own(cluster: Cluster, version: int) -> None:
    put(cluster, "r", version, KiB, "--job", "job")
    cluster.run("persist", "r", version)


def rebuild(cluster: Cluster) -> None:
    """Recovers on empty disks. Some may be gone already."""
    cluster.wipe(*(node for node in NODES if cluster.node_dir(node).exists()))
    cluster.up()
    cluster.run("recover", "--yes")


def recovered(start: Start, archive: Path) -> Cluster:
    """Its backup is from before the recovery, and lacks version 2."""
    cluster = start("--nodes", len(NODES), "--capacity", "128MiB", "--archive", archive)
    put(cluster, "r", 1, KiB, "--job", "job")
    cluster.run("persist", "r", 1)
    with cluster.paused(*NODES):
        copy_in_use(archive, archive.with_name("backup"))
    cluster.wipe(*NODES)
    cluster.up()
    cluster.run("recover", "--yes")
    put(cluster, "r", 2, KiB, "--job", "job")
    cluster.run("persist", "r", 2)
    return cluster


def lose_catalog(cluster: Cluster) -> None:
    """Stops the nodes, and leaves only the coordinator's copy."""
    wait_for("a full catalog", lambda: len(members(cluster)) == len(NODES))
    wait_for("every folder to have the new name",
             lambda: all((cluster.node_dir(node) / "cluster-name").exists() for node in NODES))
    kept = cluster.coordinator()
    cluster.kill(*NODES)
    for node in set(NODES) - {kept}:
        shutil.rmtree(cluster.node_dir(node) / "catalog")


def start_on(cluster: Cluster, archive: Path, other: Path) -> None:
    cluster.down()
    archive.rename(archive.with_name("original"))
    other.rename(archive)
    for node in NODES:
        cluster.start_node(node)
    cluster.wait_status("the older copy", lambda now: "--older-archive" in str(now["problems"]))


@pytest.mark.parametrize("versions", [1, 8])  # Its log is the shorter, or the longer.
def test_another_clusters_archive_is_refused(start: Start, tmp_path: Path, versions: int) -> None:
    archive, theirs = tmp_path / "archive", tmp_path / "theirs"
    other = start("--nodes", len(NODES), "--capacity", "128MiB", "--archive", theirs)
    for version in range(1, versions + 1):
        put(other, "r", version, KiB, "--job", "job")
        other.run("persist", "r", version)
    other.down()
    entries = {path.name for path in theirs.glob("log/*")}
    cluster = recovered(start, archive)
    start_on(cluster, archive, theirs)
    assert "another cluster's" in cluster.run("recover", "--older-archive", code=REFUSED).err
    cluster.kill(*NODES)
    assert {path.name for path in archive.glob("log/*")} == entries

    archive.rename(theirs)
    archive.with_name("original").rename(archive)
    cluster.up()
    put(cluster, "r", 3, KiB, "--job", "job")
    cluster.run("persist", "r", 3)


def test_the_archive_of_a_cluster_that_was_recovered_from_a_copy_is_refused(start: Start,
                                                                            tmp_path: Path) -> None:
    archive, theirs = tmp_path / "archive", tmp_path / "theirs"
    cluster = recovered(start, archive)
    rebuild(cluster)
    other = start("--nodes", len(NODES), "--capacity", "128MiB", "--archive", theirs)
    other.wipe(*NODES)
    shutil.rmtree(theirs)
    archive.with_name("backup").rename(theirs)
    rebuild(other)
    persist_own(other, 2)
    other.down()
    entries = {path.name for path in theirs.glob("log/*")}
    start_on(cluster, archive, theirs)
    assert "another cluster's" in cluster.run("recover", "--older-archive", code=REFUSED).err
    cluster.kill(*NODES)
    assert {path.name for path in archive.glob("log/*")} == entries


def test_a_backup_from_between_two_recoveries_is_taken(start: Start, tmp_path: Path) -> None:
    archive, between = tmp_path / "archive", tmp_path / "between"
    cluster = recovered(start, archive)
    cluster.wipe(*NODES)
    shutil.copytree(archive, between, symlinks=True)
    rebuild(cluster)
    persist_own(cluster, 3)
    start_on(cluster, archive, between)
    cluster.run("recover", "--older-archive", "--timeout", "180s")
    assert [entry["version"] for entry in cluster.json("ls", "r", "--archive", archive)] == [1, 2, 3]


def test_the_order_outlives_its_coordinator(start: Start, tmp_path: Path) -> None:
    archive = tmp_path / "archive"
    cluster = recovered(start, archive)
    start_on(cluster, archive, archive.with_name("backup"))
    archive.rename(archive.with_name("away"))
    cluster.wait_status("the outage", lambda now: "log ends before" not in str(now["problems"]))
    order = cluster.spawn("recover", "--older-archive", "--timeout", "180s")
    cluster.wait_status("the order", lambda now: "not yet mended" in str(now["problems"]))
    cluster.kill(*NODES)
    archive.with_name("away").rename(archive)
    for node in NODES:
        cluster.start_node(node)
    order.finish()
    cluster.wait_status("the mend", lambda now: "has been mended" in str(now["problems"]))


@pytest.mark.parametrize("successor", [False, True], ids=["a stranger's", "its successor's"])
def test_a_recovery_knows_an_archive_by_its_versions_after_a_purge(start: Start, tmp_path: Path,
                                                                   successor: bool) -> None:
    archive, theirs = tmp_path / "archive", tmp_path / "theirs"
    cluster = start("--nodes", len(NODES), "--capacity", "128MiB", "--archive", archive)
    persist_own(cluster, 1)
    cluster.down()
    other = start("--nodes", len(NODES), "--capacity", "128MiB", "--archive", theirs)
    other.wipe(*NODES)
    if successor:
        shutil.rmtree(theirs)
        shutil.copytree(archive, theirs, symlinks=True)
    rebuild(other)
    persist_own(other, 7)
    other.down()
    for purged in list(theirs.glob("incarnations/0000000001*")):
        purged.unlink()
    archive.rename(tmp_path / "original")
    theirs.rename(archive)
    entries = {path.name for path in archive.glob("log/*")}
    for node in NODES:
        cluster.start_node(node)
    cluster.wait_status("the halt", lambda now: "has been recovered" in str(now))
    if successor:
        cluster.run("recover", "--yes")
        assert [entry["version"] for entry in cluster.json("ls", "r")] == [1, 7]
        return
    assert "another cluster's" in cluster.run("recover", "--yes", code=REFUSED).err
    cluster.kill(*NODES)
    assert {path.name for path in archive.glob("log/*")} == entries
    archive.rename(theirs)
    (tmp_path / "original").rename(archive)
    for node in NODES:
        cluster.start_node(node)
    cluster.wait_healthy()
    persist_own(cluster, 2)


@pytest.mark.parametrize("given", ["a stranger's", "the discarded one", "an open ID's", "the backup"])
def test_a_lost_catalog_is_rebuilt_only_on_its_own_history(start: Start, tmp_path: Path, given: str) -> None:
    archive = tmp_path / "archive"
    if given == "a stranger's":
        other = start("--nodes", len(NODES), "--capacity", "128MiB", "--archive", tmp_path / given)
        persist_own(other, 9)
        other.down()
    cluster = start("--nodes", len(NODES), "--capacity", "128MiB", "--archive", archive)
    persist_own(cluster, 1)
    cluster.down()
    shutil.copytree(archive, tmp_path / "the backup", symlinks=True)
    cluster.up()
    persist_own(cluster, 3)
    cluster.wipe(*NODES)
    archive.rename(tmp_path / (given if given == "an open ID's" else "the discarded one"))
    shutil.copytree(tmp_path / "the backup", archive, symlinks=True)
    rebuild(cluster)
    persist_own(cluster, 2)
    if given == "an open ID's":
        writer = start_rank(cluster, "r", 3, 0, 2, size=KiB)
        wait_state(cluster, "r", 3, "open")
        writer.kill()
    lose_catalog(cluster)
    archive.rename(tmp_path / "original")
    (tmp_path / given).rename(archive)
    cluster.up()
    if given == "the backup":
        cluster.run("recover", "--yes")
        assert [entry["version"] for entry in cluster.json("ls", "r")] == [1, 2]
        return
    why = "another cluster's" if given == "a stranger's" else "version 3"
    assert why in cluster.run("recover", "--yes", code=REFUSED).err


def test_a_backup_whose_last_version_was_lost_is_taken(start: Start, tmp_path: Path) -> None:
    archive, backup, away = (tmp_path / name for name in ("archive", "backup", "away"))
    cluster = start("--nodes", len(NODES), "--capacity", "128MiB", "--archive", archive)
    persist_own(cluster, 1)
    rebuild(cluster)
    (archive / "data").rename(away)
    (archive / "data").touch()  # Nothing can drain.
    put(cluster, "r", 2, 300 * KiB, "--job", "job")
    cluster.kill(*NODES)
    (archive / "data").unlink()
    away.rename(archive / "data")
    for node in NODES:
        for file in shard_files(cluster, node):
            file.unlink()
    cluster.up()
    cluster.wait_status("the loss", lambda now: "accepts the loss" in str(now))
    cluster.run("recover", "--yes")
    wait_for("the loss to be logged", lambda: (2, "lost") in [
        (entry["version"], entry["state"]) for entry in cluster.json("ls", "r", "--archive", archive)])
    cluster.down()
    shutil.copytree(archive, backup, symlinks=True)
    cluster.up()
    persist_own(cluster, 2)
    rebuild(cluster)
    start_on(cluster, archive, backup)
    cluster.run("recover", "--older-archive", "--timeout", "180s")
