"""What a recovery, or a reader of the archive alone, makes of versions whose entries in the log are lost."""

import contextlib
import shutil
from pathlib import Path

import pytest
from faults.client import Client, Job
from faults.cluster import BIN, Cluster, wait_for
from support import (KiB, NOT_FOUND, REFUSED, Start, block, check, content, copy_in_use, info,
                     keep_unpersisted, newest, put, succeed)

NODES = range(4)


@pytest.fixture
def archive(tmp_path: Path) -> Path:
    return tmp_path / "archive"


@pytest.fixture
def cluster(start: Start, archive: Path) -> Cluster:
    return start("--nodes", len(NODES), "--capacity", "256MiB", "--archive", archive)


def persist(cluster: Cluster, archive: Path, run: str, version: int, *flags: object) -> dict[str, list[Path]]:
    """Returns the files that this adds to each of the archive's folders."""
    before = set(archive.glob("*/*"))
    put(cluster, run, version, KiB, *flags)
    cluster.run("persist", run, version)
    return {folder: sorted(set(archive.glob(f"{folder}/*")) - before)
            for folder in ("log", "copies", "data")}


def lose(cluster: Cluster, *files: Path) -> None:
    """The whole buffer is lost, and so are these files of the archive."""
    cluster.wipe(*NODES)
    for file in files:
        file.unlink()


def recover(cluster: Cluster, *flags: str) -> str:
    cluster.up()
    return cluster.run("recover", "--yes", *flags).err


def test_a_version_outlives_its_entry(cluster: Cluster, archive: Path) -> None:
    added = [persist(cluster, archive, "r", version) for version in (1, 2, 3)]
    lose(cluster, *added[1]["log"])
    assert [entry["version"] for entry in cluster.json("ls", "r", "--archive", archive)] == [1, 2, 3]
    assert cluster.run("get", "r", 2, "data", "--archive", archive).out == content("r", 2, KiB)
    recover(cluster)
    check(cluster, "r", 2, KiB)
    assert [info(cluster, "r", version)["unfit"] for version in (2, 3)] == [True, False]

    cluster.run("mark", "r", 2, "unpinned")
    assert 2 in cluster.json("prune", "r", "--keep-last", 1)["pruned"]
    wait_for("its copy to go", lambda: not added[1]["copies"][0].exists())


def test_the_lost_end_of_the_log_is_a_gap(cluster: Cluster, archive: Path) -> None:
    added = [persist(cluster, archive, "r", version) for version in (1, 2)]
    lose(cluster, *added[1]["log"], *archive.glob("incarnations/*.head"))
    assert "gap" in cluster.run("newest", "r", "--archive", archive, code=1).err
    assert "gap" in recover(cluster)
    assert newest(cluster, "r") == 2
    check(cluster, "r", 2, KiB)
    cluster.run("get", "r", "restart", "data", code=REFUSED)


@pytest.mark.parametrize("versions", [2, 9])  # With nine, the head has an earlier name too.
def test_a_mark_outlives_the_last_entry_and_its_head(cluster: Cluster, archive: Path, versions: int) -> None:
    added = [persist(cluster, archive, "r", version, "--job", "job") for version in range(1, versions + 1)]
    (copy,) = added[-1]["copies"]
    unmarked, entries = copy.read_bytes(), set(archive.glob("log/0*"))
    cluster.run("mark", "r", versions, "unfit")
    wait_for("the mark in the copy", lambda: copy.read_bytes() != unmarked)
    lose(cluster, max(archive.glob("incarnations/*.head"), key=lambda head: head.stem))
    # The loss of the head alone costs nothing.
    assert cluster.run("newest", "r", "--fit", "--archive", archive).text == f"{versions - 1}\n"

    for entry in set(archive.glob("log/0*")) - entries:
        entry.unlink()
    assert "gap" in cluster.run("get", "r", "restart", "data", "--archive", archive, code=1).err
    assert "gap" in recover(cluster)
    assert info(cluster, "r", versions)["unfit"]


def test_what_a_gap_may_hide_is_never_absent(cluster: Cluster, archive: Path) -> None:
    persist(cluster, archive, "r", 1)
    hidden = [persist(cluster, archive, "r", 2), persist(cluster, archive, "hidden", 1)]
    persist(cluster, archive, "r", 3)
    lose(cluster, *(file for added in hidden for file in added["log"] + added["copies"]))
    for command in (["ls"], ["ls", "r"], ["watch", "r", "--all", "--count", "2"]):
        assert "gap" in cluster.run(*command, "--archive", archive, code=1).err
    assert cluster.run("watch", "r", "--after", 2, "--count", 1, "--archive", archive).text == "3\n"

    said = recover(cluster)
    assert all(f"data/{added['data'][0].name}" in said for added in hidden)
    doubted = (["get", "r", "2", "data"], ["get", "hidden", "restart", "data"], ["newest", "hidden"])
    for command in doubted:
        assert "--accept-gap" in cluster.run(*command, code=1).err
    cluster.run("get", "r", 4, "data", code=NOT_FOUND)
    cluster.run("recover", "--accept-gap")
    for command in doubted:
        cluster.run(*command, code=NOT_FOUND)


@pytest.mark.parametrize("catalogs_left", [0, 1])
def test_a_second_recovery_keeps_a_gap_in_doubt(cluster: Cluster, archive: Path, catalogs_left: int) -> None:
    hidden = persist(cluster, archive, "hidden", 1)
    persist(cluster, archive, "r", 1)
    lose(cluster, *hidden["log"], *hidden["copies"])
    recover(cluster)
    cluster.wait_status("the mended log", lambda status: "has been mended" in str(status["problems"]))
    cluster.wipe(*NODES[catalogs_left:])
    assert "--accept-gap" in recover(cluster)
    assert "--accept-gap" in cluster.run("newest", "hidden", code=1).err


def test_a_mark_whose_entry_a_trial_has_replaced_is_logged_again(cluster: Cluster, archive: Path,
                                                                 start: Start, tmp_path: Path) -> None:
    def fit_in_archive() -> str:
        return cluster.run("newest", "r", "--fit", "--archive", archive, code=None).text

    for version in (1, 2):
        persist(cluster, archive, "r", version)
    trial = start("--nodes", len(NODES), "--capacity", "256MiB", "--archive", tmp_path / "copy")
    trial.wipe(*NODES)
    shutil.rmtree(tmp_path / "copy")
    with cluster.paused(*NODES):
        copy_in_use(archive, tmp_path / "copy")
    cluster.run("mark", "r", 2, "unfit")
    wait_for("the mark in the log", lambda: fit_in_archive() == "1\n")
    wait_for("the notes to go", lambda: not list(cluster.dir.glob("node-*/committed/*")))
    recover(trial, "--trial")
    trial.down()
    cluster.down()
    shutil.copytree(tmp_path / "copy", archive, ignore=shutil.ignore_patterns(".Upload*"), dirs_exist_ok=True)
    cluster.up(code=None)
    cluster.run("recover", "--yes")
    wait_for("the mark in the log again", lambda: fit_in_archive() == "1\n", 60)


def test_an_unpersisted_heir_outlives_its_bases_record(cluster: Cluster, archive: Path) -> None:
    base = persist(cluster, archive, "r", 1)
    persist(cluster, archive, "other", 1)
    wait_for("the notes to go", lambda: not list(cluster.dir.glob("node-*/committed/*")))
    away = archive.rename(archive.with_name("away"))
    cluster.run("put", "r", 2, block(cluster, "own", b"x"), "--base", 1)
    blockers = keep_unpersisted(cluster, away)
    cluster.kill(*NODES)
    for blocker in blockers:
        blocker.unlink()
    away.rename(archive)
    for file in base["log"] + base["copies"]:
        file.unlink()
    for node in NODES:
        shutil.rmtree(cluster.node_dir(node) / "catalog")

    recover(cluster)
    cluster.run("persist", "r", 2)
    assert cluster.run("get", "r", 2, "data").out == content("r", 1, KiB)
    # Nothing shows that its note is not an old one, of a version that has since been marked or followed.
    assert info(cluster, "r", 2)["unfit"]


def test_a_job_that_another_has_followed_stays_fenced(cluster: Cluster, archive: Path) -> None:
    persist(cluster, archive, "r", 1, "--job", "old")
    persist(cluster, archive, "r", 2, "--job", "new", "--take-over")
    lose(cluster)
    recover(cluster)
    for job in ("old", "new"):
        assert "for good" in put(cluster, "r", 3, KiB, "--job", job, code=REFUSED).err
    cluster.run("recover", "--trust-jobs")
    put(cluster, "r", 3, KiB, "--job", "next")


def test_a_backup_in_the_order_of_names_has_no_gap(cluster: Cluster, archive: Path, tmp_path: Path) -> None:
    persist(cluster, archive, "idle", 1)
    for version, part in enumerate(sorted(path for path in archive.iterdir() if path.is_dir()), 1):
        copy_in_use(part, tmp_path / "backup" / part.name)
        persist(cluster, archive, "busy", version)
    copy_in_use(archive / "data", tmp_path / "backup/data")
    assert cluster.run("newest", "idle", "--archive", tmp_path / "backup").text == "1\n"


def test_more_prunes_than_an_entry_repeats_hold_over_a_gap(start: Start) -> None:
    versions = 1100
    cluster = start("--nodes", len(NODES), "--capacity", "1GiB")
    bucket = cluster.dir / "archive/cairn"
    cluster.spawn("records", cluster.dir, "--versions", versions, program="scale_bench").finish(limit_s=600)
    cluster.run("persist", "records", versions, "--timeout", "300s")
    before = set(bucket.glob("log/0*"))
    cluster.set_archive("keep_packs=1")
    cluster.run("prune", "records", "--keep-last", 1)
    # A mark is acknowledged after the prunes, and enters the log no sooner than they.
    cluster.run("mark", "records", versions, "pinned")
    alone = ("ls", "records", "--archive", cluster.dir / "cluster.toml")
    wait_for("the log to have all", lambda: [entry["pinned"] for entry in cluster.json(*alone)] == [True])
    hidden = set(bucket.glob("log/0*")) - before
    put(cluster, "later", 1, KiB)
    cluster.run("persist", "later", 1)
    lose(cluster, *hidden, *bucket.glob("log/volumes/*"))
    assert "gap" in recover(cluster)
    assert [entry["version"] for entry in cluster.json("ls", "records")] == [versions]


def test_nothing_is_deleted_until_its_records_copy_is_rewritten(cluster: Cluster, archive: Path) -> None:
    added = [persist(cluster, archive, "r", version) for version in (1, 2)]
    faults = cluster.dir / "faults"
    faults.mkdir()
    cluster.kill(*NODES)
    for node in NODES:
        cluster.start_node(node, "env", f"LD_PRELOAD={BIN.parent / 'lib/libbad_disk.so'}",
                           f"BAD_DISK_FOLDER={archive}/copies/", f"BAD_DISK_FAULTS={faults}")
    cluster.wait_healthy()

    def packs() -> list[Path]:
        return list(added[0]["data"][0].glob("*"))

    before = packs()
    for call in ("sync", "fsync"):
        (faults / call).touch()
    prune = cluster.spawn("prune", "r", "--keep-last", 1)
    cluster.wait_status("the failure", lambda now: "be rewritten" in str(now["problems"]) or not packs())
    assert packs() == before
    for call in ("sync", "fsync"):
        (faults / call).unlink()
    prune.finish()
    wait_for("the packs to go", lambda: not packs())


def test_a_reader_that_is_open_denies_no_version_after_a_new_gap(cluster: Cluster, archive: Path) -> None:
    persist(cluster, archive, "r", 1)
    config = cluster.dir / "alone.toml"
    config.write_text(f'[archive]\nurl = "{archive}"\n')
    with contextlib.closing(Job("r", "job", [Client(config)])) as reader:
        succeed(reader.step("open", version=1))
        lost = persist(cluster, archive, "r", 2)["log"]
        persist(cluster, archive, "r", 3)
        lose(cluster, *lost)
        succeed(reader.step("open", version=3))


def test_a_reader_keeps_a_mended_gap_in_doubt_until_it_is_accepted(cluster: Cluster, archive: Path) -> None:
    hidden = persist(cluster, archive, "hidden", 1)
    persist(cluster, archive, "r", 1)
    lose(cluster, *hidden["log"], *hidden["copies"])
    recover(cluster)
    cluster.wait_status("the mended log", lambda status: "has been mended" in str(status["problems"]))
    question = ("newest", "hidden", "--archive", archive)
    assert "--accept-gap" in cluster.run(*question, code=1).err
    cluster.run("recover", "--accept-gap")
    wait_for("the log to say so", lambda: cluster.run(*question, code=None).code == NOT_FOUND, 60)


def test_a_user_reads_what_a_version_borrows_from_bases_whose_records_are_lost(cluster: Cluster,
                                                                               archive: Path) -> None:
    def user_of(run: str) -> tuple[str, Path]:
        file = cluster.dir / f"{run}.toml"
        cluster.run("credential", "issue", run, "--access", "read", "--run", run, "--output", file)
        return "--config", file

    persist(cluster, archive, "r", 1)
    for version in (2, 3):
        earlier = [*archive.glob("log/0*"), *archive.glob("copies/0*")]
        cluster.run("put", "r", version, block(cluster, "more", b"x"), "--base", version - 1)
        cluster.run("persist", "r", version)
    lose(cluster, *earlier)
    recover(cluster)
    assert cluster.run("get", "r", 3, "data", *user_of("r")).out == content("r", 1, KiB)
    cluster.run("get", "r", 3, "data", *user_of("other"), code=REFUSED)
