"""The log names its ancestors, which tells a backup from another history. See docs/admin/backup.md."""

import shutil
from pathlib import Path

import pytest
from faults.cluster import PATIENCE_S, Cluster, wait_for
from support import REFUSED, KiB, Start, members, put, shard_files, start_rank, wait_state

NODES = (0, 1, 2, 3)


def persist_own(cluster: Cluster, version: int) -> None:
    put(cluster, "r", version, KiB)
    cluster.run("persist", "r", version)


def versions(cluster: Cluster, *flags: object) -> list[int]:
    return [entry["version"] for entry in cluster.json("ls", "r", *flags)]


def back_up(cluster: Cluster, archive: Path, name: str) -> Path:
    cluster.down()
    shutil.copytree(archive, archive.with_name(name), symlinks=True)
    return archive.with_name(name)


def go_back(cluster: Cluster, archive: Path, backup: Path, name: str, *flags: str) -> Path:
    """Recovers from a copy of the backup. Returns the archive that it had, which gets that name."""
    cluster.wipe(*NODES)
    left = archive.rename(archive.with_name(name))
    shutil.copytree(backup, archive, symlinks=True)
    rebuild(cluster, *flags)
    return left


def check_refused(cluster: Cluster, archive: Path, other: Path, why: str) -> None:
    """`--older-archive` leaves the other archive alone, and the cluster then goes on in its own."""
    entries = {path.name for path in other.glob("log/*")}
    start_on(cluster, archive, other)
    assert why in cluster.run("recover", "--older-archive", code=REFUSED).err
    return_from(cluster, archive, other, entries)


def return_from(cluster: Cluster, archive: Path, other: Path, entries: set[str]) -> None:
    cluster.kill(*NODES)
    assert {path.name for path in archive.glob("log/*")} == entries
    archive.rename(other)
    archive.with_name("original").rename(archive)
    cluster.up()
    persist_own(cluster, 20)


def check_nodes_refuse(cluster: Cluster, archive: Path, other: Path) -> None:
    entries = {path.name for path in other.glob("log/*")}
    cluster.down()
    archive.rename(archive.with_name("original"))
    other.rename(archive)
    for node in NODES:
        cluster.start_node(node)
    assert [cluster.started[f"node-{node}"].wait(PATIENCE_S) for node in NODES] == [REFUSED] * len(NODES)
    return_from(cluster, archive, other, entries)


@pytest.mark.parametrize("discarded", [2, 12])  # With 12, the backup's log is longer than the catalog's.
def test_a_backup_that_the_cluster_has_gone_back_from_is_refused(start: Start, tmp_path: Path,
                                                                 discarded: int) -> None:
    archive = tmp_path / "archive"
    cluster = start("--nodes", len(NODES), "--capacity", "128MiB", "--archive", archive)
    persist_own(cluster, 1)
    earlier = back_up(cluster, archive, "earlier")
    cluster.up()
    for version in range(2, discarded + 1):
        persist_own(cluster, version)
    later = go_back(cluster, archive, earlier, "later")
    for version in (13, 14, 15):
        persist_own(cluster, version)
    check_refused(cluster, archive, later, "past the point that this cluster was recovered from")
    rebuild(cluster)
    assert versions(cluster) == [1, 13, 14, 15, 20]


def test_a_backup_from_between_two_returns_to_an_earlier_one_is_another_clusters(start: Start,
                                                                                 tmp_path: Path) -> None:
    archive = tmp_path / "archive"
    cluster = recovered(start, archive)
    between = go_back(cluster, archive, archive.with_name("backup"), "between")
    await_names(cluster)
    check_nodes_refuse(cluster, archive, between)
    go_back(cluster, archive, between, "left")
    assert versions(cluster) == [1, 2]


def test_the_mend_holds_if_all_disks_are_lost_right_after_the_order(start: Start, tmp_path: Path) -> None:
    archive = tmp_path / "archive"
    cluster = start("--nodes", len(NODES), "--capacity", "128MiB", "--archive", archive)
    # The mend waits until these have been looked for.
    cluster.spawn("records", cluster.dir, "--versions", 200, program="scale_bench").finish()
    cluster.run("persist", "records", 200)
    persist_own(cluster, 1)
    backup = back_up(cluster, archive, "backup")
    rebuild(cluster)
    cluster.run("mark", "r", 1, "pinned")
    start_on(cluster, archive, backup)
    cluster.run("recover", "--older-archive", "--timeout", "180s")
    rebuild(cluster)
    assert [(entry["version"], entry["pinned"], entry["unfit"]) for entry in cluster.json("ls", "r")] == [
        (1, True, False)]


def rebuild(cluster: Cluster, *flags: str) -> None:
    """Recovers on empty disks. Some may be gone already."""
    cluster.wipe(*(node for node in NODES if cluster.node_dir(node).exists()))
    cluster.up()
    cluster.run("recover", "--yes", "--trust-jobs", *flags)


def recovered(start: Start, archive: Path) -> Cluster:
    """Its backup is from before the recovery, and lacks version 2."""
    cluster = start("--nodes", len(NODES), "--capacity", "128MiB", "--archive", archive)
    persist_own(cluster, 1)
    back_up(cluster, archive, "backup")
    rebuild(cluster)
    persist_own(cluster, 2)
    return cluster


def await_names(cluster: Cluster) -> None:
    wait_for("every folder to have the new name",
             lambda: all((cluster.node_dir(node) / "cluster-name").exists() for node in NODES))


def lose_catalog(cluster: Cluster) -> None:
    """Stops the nodes, and leaves only the coordinator's copy."""
    wait_for("a full catalog", lambda: len(members(cluster)) == len(NODES))
    await_names(cluster)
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


@pytest.mark.parametrize("last", [1, 8])  # Its log is the shorter, or the longer.
def test_another_clusters_archive_is_refused(start: Start, tmp_path: Path, last: int) -> None:
    archive, theirs = tmp_path / "archive", tmp_path / "theirs"
    other = start("--nodes", len(NODES), "--capacity", "128MiB", "--archive", theirs)
    for version in range(1, last + 1):
        put(other, "r", version, KiB, "--job", "job")
        other.run("persist", "r", version)
    other.down()
    check_refused(recovered(start, archive), archive, theirs, "another cluster's")


@pytest.mark.parametrize("idle", [False, True])
def test_the_archive_of_a_cluster_that_was_recovered_from_a_copy_is_refused(start: Start, tmp_path: Path,
                                                                            idle: bool) -> None:
    archive, theirs = tmp_path / "archive", tmp_path / "theirs"
    cluster = recovered(start, archive)
    rebuild(cluster)
    other = start("--nodes", len(NODES), "--capacity", "128MiB", "--archive", theirs)
    go_back(other, theirs, archive.with_name("backup"), "unused", "--trial")
    if not idle:
        persist_own(other, 2)
    other.down()
    check_refused(cluster, archive, theirs, "another cluster's")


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
def test_a_successor_is_told_from_a_stranger_after_a_purge(start: Start, tmp_path: Path,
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
    if not successor:
        return check_nodes_refuse(cluster, archive, theirs)
    archive.rename(tmp_path / "original")
    theirs.rename(archive)
    for node in NODES:
        cluster.start_node(node)
    cluster.wait_status("the halt", lambda now: "has been recovered" in str(now))
    cluster.run("recover", "--yes")
    assert versions(cluster) == [1, 7]


def test_a_backup_is_taken_though_a_purge_has_hidden_one_of_its_versions(start: Start,
                                                                         tmp_path: Path) -> None:
    archive = tmp_path / "archive"
    cluster = start("--nodes", len(NODES), "--capacity", "128MiB", "--archive", archive)
    persist_own(cluster, 1)
    oldest = [*archive.glob("log/0*"), *archive.glob("copies/*"), *archive.glob("data/*/*")]
    persist_own(cluster, 2)
    backup = back_up(cluster, archive, "backup")
    for purged in oldest:
        purged.unlink(missing_ok=True)
    rebuild(cluster)
    cluster.run("recover", "--accept-gap")
    persist_own(cluster, 3)
    assert versions(cluster) == [2, 3]
    lose_catalog(cluster)
    shutil.rmtree(archive)
    backup.rename(archive)
    cluster.up()
    cluster.run("recover", "--yes")
    assert versions(cluster) == [1, 2, 3]


def test_a_backup_is_taken_after_a_recovery_on_an_empty_archive(start: Start, tmp_path: Path) -> None:
    archive = tmp_path / "archive"
    cluster = recovered(start, archive)
    lose_catalog(cluster)
    shutil.rmtree(archive)
    cluster.run("init", tmp_path / "spare", "--hosts", "a,b,c,d", "--folder", "/spare", "--capacity", "1GiB",
                "--archive", archive)
    cluster.up()
    cluster.run("recover", "--yes")
    start_on(cluster, archive, archive.with_name("backup"))
    cluster.run("recover", "--older-archive", "--timeout", "180s")
    assert versions(cluster, "--archive", archive) == [1, 2]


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
    why = "another cluster's" if given == "a stranger's" else "another history"
    assert why in cluster.run("recover", "--yes", code=REFUSED).err


def test_a_backup_whose_last_version_was_lost_is_taken(start: Start, tmp_path: Path) -> None:
    archive, backup, away = (tmp_path / name for name in ("archive", "backup", "away"))
    cluster = start("--nodes", len(NODES), "--capacity", "128MiB", "--archive", archive)
    persist_own(cluster, 1)
    rebuild(cluster)
    (archive / "data").rename(away)
    (archive / "data").touch()  # Nothing can drain.
    put(cluster, "r", 2, 300 * KiB)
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
