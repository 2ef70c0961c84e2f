"""A fence outlives the loss of every catalog, also if no version shows it."""

import time
from pathlib import Path

import pytest
from faults.cluster import Cluster, wait_for
from support import KiB, REFUSED, Start, newest, put

NODES = range(4)


def entries_with_the_fence(archive: Path) -> list[Path]:
    return sorted(path for path in archive.glob("log/" + "?" * 20) if b"the-heir" in path.read_bytes())


def persist(cluster: Cluster, run: str, *flags: object) -> None:
    put(cluster, run, 1, KiB, *flags)
    cluster.run("persist", run, 1)


@pytest.mark.parametrize("lost", ["nothing", "one entry", "entries that are mended"])
def test_a_fence_outlives_the_catalogs_without_a_version(start: Start, tmp_path: Path, lost: str) -> None:
    archive = tmp_path / "archive"
    cluster = start("--nodes", len(NODES), "--capacity", "256MiB", "--archive", archive)
    persist(cluster, "r", "--job", "old")
    # The second has no version and is not the owner, so only its fence tells of it.
    for job in ("second", "the-heir"):
        cluster.run("restore", "r", "restart", tmp_path / "tree", "--job", job, "--take-over")
    wait_for("the fence's entry", lambda: entries_with_the_fence(archive), 60)
    if lost != "nothing":
        for run in ("other", "last"):
            persist(cluster, run)
    if lost == "entries that are mended":
        for entry in entries_with_the_fence(archive):
            entry.unlink()
        wait_for("the fence's new entry", lambda: entries_with_the_fence(archive), 60)
    cluster.wipe(*NODES)
    if lost == "one entry":
        entries_with_the_fence(archive)[0].unlink()
    cluster.up()
    cluster.run("recover", "--yes", "--trust-jobs")
    for job in ("old", "second", "the-heir"):
        assert "new job token" in put(cluster, "r", 3, KiB, "--job", job, code=REFUSED).err
    put(cluster, "r", 3, KiB, "--job", "third")


@pytest.mark.parametrize("catalogs_left", [0, 1])
def test_a_batch_job_stays_shut_out_through_recoveries(start: Start, tmp_path: Path,
                                                       catalogs_left: int) -> None:
    archive = tmp_path / "archive"
    cluster = start("--nodes", len(NODES), "--capacity", "256MiB", "--archive", archive)
    cluster.env["SLURM_JOB_ID"] = "100"
    persist(cluster, "r", "--job", "old")
    cluster.env["SLURM_JOB_ID"] = "200"
    cluster.run("restore", "r", "restart", tmp_path / "tree", "--job", "the-heir", "--take-over")
    wait_for("the fence's entry", lambda: entries_with_the_fence(archive))
    cluster.env["SLURM_JOB_ID"] = "100"
    for launch in ("second", "third"):
        cluster.kill(*NODES)
        cluster.wipe(*NODES[catalogs_left:])
        cluster.up(code=None)
        cluster.run("recover", "--yes", "--trust-jobs")
        assert "from this batch job" in put(cluster, "r", 2, KiB, "--job", launch, code=REFUSED).err
    cluster.run("restore", "r", "restart", tmp_path / "tree", "--job", "last", "--take-over")
    put(cluster, "r", 2, KiB, "--job", "next")


@pytest.mark.parametrize("catalogs_left", [0, 1, 2])
def test_a_fence_that_only_lost_catalogs_had_holds(start: Start, tmp_path: Path, catalogs_left: int) -> None:
    """Two of four members have every write, so only then does the owner of the other run keep it."""
    archive = tmp_path / "archive"
    cluster = start("--nodes", len(NODES), "--capacity", "256MiB", "--archive", archive)
    persist(cluster, "r", "--job", "old")
    persist(cluster, "other", "--job", "owner")
    archive.rename(tmp_path / "away")
    cluster.kill(0)
    cluster.run("restore", "r", "restart", tmp_path / "tree", "--job", "the-heir", "--take-over")
    cluster.kill(1, 2, 3)
    cluster.wipe(*NODES[catalogs_left:])
    (tmp_path / "away").rename(archive)
    cluster.up()
    cluster.run("recover", "--yes", "--trust-jobs")
    put(cluster, "r", 2, KiB, "--job", "old", code=REFUSED)
    put(cluster, "other", 2, KiB, "--job", "owner", code=0 if catalogs_left == 2 else REFUSED)
    put(cluster, "r", 2, KiB, "--job", "new")


def test_a_fence_that_cannot_be_logged_holds_up_no_cold_start(start: Start, tmp_path: Path) -> None:
    cluster = start("--nodes", len(NODES), "--capacity", "256MiB")
    persist(cluster, "r", "--job", "old")
    cluster.set_archive("damage_upload=1")
    cluster.run("restore", "r", "restart", tmp_path / "tree", "--job", "the-heir", "--take-over")
    cluster.kill(*NODES)
    cluster.set_archive("outage=1")
    for node in NODES:
        cluster.start_node(node)
    cluster.wait_status("the wait for the archive", lambda now: "--without-archive" in str(now["problems"]))
    time.sleep(20)  # The fence is due by then, and the first try to read the log has ended.
    cluster.set_archive("outage=0")
    assert newest(cluster, "r") == 1


def test_a_fence_that_the_disks_lack_ends_their_rules(start: Start, tmp_path: Path) -> None:
    archive = tmp_path / "archive"
    cluster = start("--nodes", len(NODES), "--capacity", "256MiB", "--archive", archive)
    persist(cluster, "r", "--job", "old")
    cluster.run("retain", "r", "--keep-last", 1)
    old = [cluster.snapshot(node) for node in NODES]
    cluster.run("retain", "r", "--all")
    cluster.run("restore", "r", "restart", tmp_path / "tree", "--job", "the-heir", "--take-over")
    wait_for("the fence's entry", lambda: entries_with_the_fence(archive))
    cluster.kill(*NODES)
    for node in NODES:
        cluster.roll_back(node, old[node])
    cluster.up(code=None)
    cluster.wait_status("the halt", lambda status: "behind the archive" in str(status))
    cluster.run("recover", "--yes")
    assert not (cluster.json("retain", "r") or {}).get("keep_last")
