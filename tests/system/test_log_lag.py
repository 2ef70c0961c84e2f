"""The archive's log may lag. The lag deletes nothing, and nothing is confirmed in silence ahead of it."""

import shutil
import subprocess
from pathlib import Path

import pytest
from faults.cluster import BIN, Cluster, remove_in_use, wait_for
from support import (FULL, REFUSED, UNAVAILABLE, KiB, Start, copy_in_use, drain_held, info, job_of, put,
                     start_put, succeed)

NODES = range(4)
WARNING = "would be lost with the buffer"


@pytest.fixture
def cluster(start: Start) -> Cluster:
    return start("--nodes", len(NODES), "--capacity", "256MiB")


@pytest.fixture
def archive(cluster: Cluster) -> Path:
    return cluster.dir / "archive/cairn"


def persist(cluster: Cluster, *versions: int, size: int = KiB) -> None:
    for version in versions:
        put(cluster, "r", version, size)
    cluster.run("persist", "r", versions[-1])


def kept(cluster: Cluster) -> list[int]:
    return [entry["version"] for entry in cluster.json("ls", "r") if entry["state"] != "aborted"]


def test_changes_that_the_archive_lacks_are_not_silent_and_their_loss_deletes_nothing(
        cluster: Cluster) -> None:
    cluster.run("retain", "r", "--keep-last", 3)
    persist(cluster, 1, 2, 3)
    with drain_held(cluster):
        for change in (("mark", "r", 1, "pinned"), ("retain", "r", "--keep-last", 9),
                       ("quota", "r", "--archive", "1GiB"),
                       ("credential", "issue", "ada", "--access", "read", "--all-runs",
                        "--output", cluster.dir / "ada.toml")):
            assert WARNING in cluster.run(*change).err
        pruned = cluster.run("prune", "r", "--keep-last", 1, "--timeout", "30s", code=UNAVAILABLE)
        assert "no room is freed" in pruned.err
        cluster.run("persist", "r", 1, "--timeout", "3s", code=UNAVAILABLE)
        cluster.wipe(*NODES)
    cluster.up(code=None)
    assert 'to `cairn prune` in the runs "r"' in cluster.run("recover", "--yes").err
    persist(cluster, 4, 5, 6, 7)
    wait_for("the rule", lambda: 4 not in kept(cluster))
    assert kept(cluster) == [1, 2, 3, 5, 6, 7]


def test_nor_is_the_mark_of_an_unpersisted_version(cluster: Cluster) -> None:
    persist(cluster, 1)
    with drain_held(cluster):
        put(cluster, "r", 2, KiB)
        assert WARNING in cluster.run("mark", "r", 2, "unfit").err


def test_nothing_is_confirmed_that_a_backups_log_lacks(cluster: Cluster, archive: Path,
                                                       tmp_path: Path) -> None:
    persist(cluster, 1)
    with cluster.paused(*NODES):
        copy_in_use(archive, tmp_path / "backup")
    persist(cluster, 2)
    cluster.run("mark", "r", 2, "pinned")
    cluster.run("persist", "r", 2)
    with cluster.paused(*NODES):
        for folder in "log", "incarnations":
            remove_in_use(archive / folder)
            (tmp_path / "backup" / folder).rename(archive / folder)
    cluster.run("persist", "r", 2, "--timeout", "10s", code=UNAVAILABLE)
    cluster.wait_status("the older copy", lambda now: "--older-archive" in str(now["problems"]))
    assert WARNING in cluster.run("mark", "r", 2, "pinned").err


def test_a_save_waits_for_the_quota_that_its_rule_frees_once_the_drain_goes_on(cluster: Cluster) -> None:
    size = 200 * KiB
    cluster.run("quota", "r", "--archive", "700KiB")
    cluster.run("retain", "r", "--keep-last", 2)
    persist(cluster, 1, 2, size=size)
    with drain_held(cluster):
        put(cluster, "r", 3, size)
        put(cluster, "r", 4, size, "--when-full", "refuse", code=FULL)
        put(cluster, "r", 5, 2 * size, code=FULL)
        save = start_put(cluster, "r", 6, size)
        cluster.wait_status("the wait", lambda status: "its archive quota is full" in str(status))
        assert kept(cluster) == [1, 2, 3, 6]
    save.finish()
    wait_for("the rule", lambda: kept(cluster) == [3, 6])


def test_a_commit_that_every_disk_has_forgotten_halts_the_cluster(start: Start, tmp_path: Path) -> None:
    archive = tmp_path / "archive"
    cluster = start("--nodes", len(NODES), "--capacity", "256MiB", "--archive", archive)
    put(cluster, "r", 1, KiB, "--job", "job")
    cluster.run("persist", "r", 1)
    old = [cluster.snapshot(node) for node in NODES]
    data = (archive / "data").rename(tmp_path / "data")
    (archive / "data").touch()
    put(cluster, "forgotten", 1, KiB, "--job", "job")
    wait_for("the bulletin",
             lambda: any(b"forgotten" in file.read_bytes() for file in archive.glob("*/0*.bulletin")), 60)
    cluster.kill(*NODES)
    (archive / "data").unlink()
    data.rename(archive / "data")
    for node in NODES:
        cluster.roll_back(node, old[node])
    cluster.up(code=None)
    cluster.wait_status("the halt", lambda status: "behind the archive" in str(status))
    assert 'version 1 of run "forgotten"' in cluster.run("recover", "--yes").err
    put(cluster, "forgotten", 2, KiB, "--job", "job", code=REFUSED)


def test_a_fence_that_the_log_lacks_outlives_the_catalogs(cluster: Cluster, archive: Path) -> None:
    persist(cluster, 1)
    for job in ("second", "the-heir"):
        cluster.run("restore", "r", "restart", cluster.dir / "tree", "--job", job, "--take-over")
    wait_for("the bulletin",
             lambda: any(b"the-heir" in file.read_bytes() for file in archive.glob("*/0*.bulletin")), 60)
    cluster.wipe(*NODES)
    cluster.up(code=None)
    cluster.run("recover", "--yes")
    put(cluster, "r", 2, KiB, "--job", "second", code=REFUSED)


def test_a_report_that_reached_nobody_is_repeated(cluster: Cluster) -> None:
    persist(cluster, 1)
    with drain_held(cluster):
        put(cluster, "r", 2, 900 * KiB)
        wait_for("a note", lambda: len(list(cluster.node_dir(3).glob("committed/" + "?" * 16))) > 0)
        for node in NODES:
            cluster.stop(node)
    cluster.wipe(0, 1, 2)
    shutil.rmtree(cluster.node_dir(3) / "shards")
    cluster.up(code=None)
    with open("/dev/full", "w") as full:
        cut_short = subprocess.run([BIN / "cairn", "recover", "--yes"], env=cluster.env, stdout=full)
    assert cut_short.returncode == 1 and info(cluster, "r", 2)["state"] == "lost"
    cluster.kill(cluster.coordinator())
    cluster.up()
    report = cluster.json("recover", "--yes")
    assert report["rebuilt_catalog"] and report["unknown"] and report["lost"] == [{"run": "r", "version": 2}]
    assert cluster.run("recover", "--yes").text == "Nothing to recover.\n"


def test_a_recovery_that_ends_before_its_first_head_costs_no_rule(start: Start, tmp_path: Path) -> None:
    archive = tmp_path / "archive"
    cluster = start("--nodes", len(NODES), "--capacity", "256MiB", "--archive", archive)
    cluster.run("retain", "r", "--keep-last", 50)
    persist(cluster, 1)
    cluster.wipe(*NODES)
    entries = set(archive.glob("log/0*"))
    # Only the log's own folder hangs.
    (tmp_path / "slow").mkdir()
    (archive / "log").symlink_to((archive / "log").rename(tmp_path / "slow/log"))
    (tmp_path / "hang").touch()
    for node in NODES:
        cluster.start_node(node, "env", f"LD_PRELOAD={BIN.parent / 'lib/libbad_sync.so'}",
                           f"SYNC_FOLDER={tmp_path / 'slow'}", f"SYNC_FAULTS={tmp_path}")
    first = cluster.spawn("recover", "--yes")
    wait_for("the entry", lambda: set(archive.glob("log/0*")) - entries)
    first.kill()
    cluster.wipe(*NODES)
    assert not list(archive.glob("incarnations/0000000002*head"))
    cluster.up(code=None)
    cluster.run("recover", "--yes")
    assert cluster.json("retain", "r")["keep_last"] == 50


def test_a_new_catalog_does_not_confirm_a_change_that_the_last_one_took(cluster: Cluster) -> None:
    eve = cluster.dir / "eve.toml"
    cluster.run("credential", "issue", "eve", "--access", "read", "--all-runs", "--output", eve)
    for run in "abcd":  # The new catalog's count of changes then passes the old one's.
        cluster.run("retain", run, "--keep-last", 3)
        put(cluster, run, 1, KiB)
        cluster.run("persist", run, 1)
    with drain_held(cluster):
        revoke = cluster.spawn("credential", "revoke", "eve", "--timeout", "300s")
        wait_for("the revocation", lambda: cluster.run("ls", "--config", eve, code=None).code == REFUSED)
        cluster.wipe(*NODES)
    cluster.up(code=None)
    cluster.run("recover", "--yes")
    assert revoke.finish(None).code != 0 or cluster.json("credential", "list")[0]["state"] == "revoked"


def test_a_loop_of_marks_does_not_wait_for_each(cluster: Cluster) -> None:
    with drain_held(cluster), job_of(cluster, "r", 1) as job:
        put(cluster, "r", 1, KiB)
        marks = [call for _ in range(100) for call in job.step("mark", version=1, mark="pinned")]
        assert WARNING in cluster.run("mark", "r", 1, "pinned").err
    succeed(marks)
    assert marks[-1].end - marks[0].start < 100
