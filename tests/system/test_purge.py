"""A purge by age, or an accident, deletes files of the archive."""

import contextlib
import subprocess
from pathlib import Path

import pytest
from faults.cluster import Cluster, wait_for
from faults.sample import SAMPLES
from support import (NOT_FOUND, KiB, Start, block, check, content, file_stats, info, newest, node_statuses,
                     put, put_cold, whole_status)

SIZE = 100 * KiB
FLAGS = ("--nodes", 4, "--capacity", "512MiB")

Ages = dict[Path, int]


@pytest.fixture
def archive(tmp_path: Path) -> Path:
    return tmp_path / "archive"


@pytest.fixture
def cluster(start: Start, archive: Path) -> Cluster:
    return start(*FLAGS, "--archive", archive)


def ages(archive: Path) -> Ages:
    return {file: about.st_mtime_ns for file, about in file_stats(archive.rglob("*")).items()}


def purge(old: Ages) -> None:
    """Deletes the files that have not been written since, and the folders that this leaves empty."""
    for file, written in old.items():
        if (about := file_stats([file]).get(file)) and about.st_mtime_ns == written:
            file.unlink(missing_ok=True)
            with contextlib.suppress(OSError):  # It is not empty.
                file.parent.rmdir()


def entries(archive: Path) -> list[Path]:
    return sorted(archive.glob("log/0*"))


def persist(cluster: Cluster, run: str, *versions: int) -> None:
    for version in versions:
        put_cold(cluster, run, version, SIZE)


def recover_from_archive(cluster: Cluster) -> str:
    cluster.wipe(0, 1, 2, 3)
    cluster.up()
    assert all(node["needs_recovery"] for node in node_statuses(cluster))
    return cluster.run("recover", "--yes").err


def wait_mended(cluster: Cluster) -> None:
    cluster.wait_status("the log to be mended", lambda status: status["healthy"] and any(
        "has been mended" in problem for problem in status["problems"]))


def wait_mended_with_a_run_lost(cluster: Cluster) -> None:
    cluster.wait_status("the mend and the loss", lambda status: not status["healthy"] and all(
        text in "".join(status["problems"]) for text in ("has been mended", "restart point of 1 run")))


@pytest.mark.parametrize("kind", ["directory", "s3"])
def test_recent_versions_outlive_a_purge_and_the_buffer(start: Start, archive: Path, kind: str) -> None:
    cluster = start(*FLAGS, *(("--archive", archive) if kind == "directory" else ()))
    persist(cluster, "r", 1, 2)
    persist(cluster, "ended", 1)
    if kind == "s3":
        archive = next((cluster.dir / "archive").rglob("log")).parent
    old = ages(archive)
    persist(cluster, "r", 3, 4)
    cluster.run("mark", "r", 4, "--unfit")
    cluster.kill(0, 1, 2, 3)
    purge(old)

    alone = ("--archive", cluster.dir / "cluster.toml")
    assert cluster.run("newest", "r", *alone).text == "4\n"
    assert cluster.run("get", "r", 4, "data", *alone).out == content("r", 4, SIZE)
    assert cluster.run("get", "r", "restart", "data", *alone).out == content("r", 3, SIZE)
    cluster.run("get", "r", 5, "data", *alone, code=NOT_FOUND)
    for command in (["get", "r", "1", "data"], ["newest", "ended"], ["verify", "r", "4"]):
        assert "gap" in cluster.run(*command, *alone, code=1).err

    assert "gap" in recover_from_archive(cluster)
    assert cluster.run("get", "r", "restart", "data").out == content("r", 3, SIZE)
    check(cluster, "r", 4, SIZE)
    persist(cluster, "r", 5)
    wait_mended(cluster)
    cluster.run("verify", "r", 5)
    cluster.run("verify", "r", 5, *alone)


def test_a_running_cluster_mends_a_lost_entry(cluster: Cluster, archive: Path) -> None:
    persist(cluster, "r", 1, 2, 3)
    cluster.run("mark", "r", 3, "--unfit")
    mark = entries(archive)[-1]
    cluster.run("mark", "r", 1, "--pinned")
    mark.unlink()
    wait_mended(cluster)

    assert "gap" not in recover_from_archive(cluster)
    marks = [(entry["unfit"], entry["pinned"]) for entry in cluster.json("ls", "r")]
    assert marks == [(False, True), (False, False), (True, False)]


def test_status_and_verify_tell_of_a_gap_until_it_is_mended(start: Start) -> None:
    cluster = start(*FLAGS)
    persist(cluster, "r", 1, 2)
    cluster.set_archive("damage_upload=1")
    entries(next((cluster.dir / "archive").rglob("log")).parent)[-2].unlink()
    assert "gap" in cluster.run("verify", "r", 2, code=1).err
    status = cluster.wait_status("the gap to show", lambda status: not status["healthy"])
    assert "gap" in status["problems"][0]
    cluster.set_archive("clear=1")
    wait_mended(cluster)
    cluster.run("verify", "r", 2)


def test_a_cluster_that_was_down_mends_the_log_and_reports_purged_versions(cluster: Cluster,
                                                                           archive: Path) -> None:
    persist(cluster, "r", 1)
    persist(cluster, "ended", 1, 2)
    old = ages(archive)
    persist(cluster, "r", 2)
    cluster.down()
    purge(old)
    cluster.up()
    wait_mended_with_a_run_lost(cluster)
    persist(cluster, "r", 3)

    recover_from_archive(cluster)
    check(cluster, "r", 2, SIZE)
    for where in ((), ("--archive", archive)):
        got = cluster.run("get", "ended", "restart", "data", *where, code=1)
        assert got.out == b"" and "version 2" in got.err and "the archive has no object" in got.err
        cluster.run("verify", "ended", 2, *where, code=1)
    assert cluster.json("prune", "r", "--keep-last", 1)["pruned"] == [1, 2]
    wait_for("the prune to free its packs", lambda: len(list(archive.glob("data/*/0-*"))) == 1)


def test_a_gap_undoes_no_mark_and_hides_no_newer_version(cluster: Cluster, archive: Path) -> None:
    persist(cluster, "marked", 1, 2)
    persist(cluster, "grown", 1)
    first = len(entries(archive))
    cluster.run("mark", "marked", 2, "--unfit")
    cluster.run("mark", "marked", 1, "--pinned")
    persist(cluster, "grown", 2)
    lost = entries(archive)[first:]
    cluster.run("mark", "grown", 1, "--pinned")
    persist(cluster, "marked", 3)
    cluster.kill(0, 1, 2, 3)
    for entry in lost:
        entry.unlink()

    assert "gap" in cluster.run("newest", "grown", "--archive", archive, code=1).err
    recover_from_archive(cluster)
    assert info(cluster, "marked", 2)["unfit"] and info(cluster, "marked", 1)["pinned"]
    assert not info(cluster, "marked", 3)["unfit"] and info(cluster, "grown", 1)["unfit"]
    check(cluster, "marked", 2, SIZE)


def test_the_last_entry_is_not_lost_in_silence(cluster: Cluster, archive: Path) -> None:
    persist(cluster, "r", 1, 2)
    cluster.kill(0, 1, 2, 3)
    entries(archive)[-1].unlink()
    assert cluster.run("newest", "r", "--archive", archive).text == "2\n"
    recover_from_archive(cluster)
    assert newest(cluster, "r") == 2


def test_an_heir_keeps_its_bytes_when_its_bases_entry_is_lost(cluster: Cluster, archive: Path) -> None:
    def inherit(version: int) -> None:
        cluster.run("put", "r", version, block(cluster, f"own-{version}", b"x"), "--base", version - 1)
        cluster.run("persist", "r", version)

    persist(cluster, "r", 1)
    inherit(2)
    lost = entries(archive)[-1]
    inherit(3)
    cluster.kill(0, 1, 2, 3)
    lost.unlink()
    recover_from_archive(cluster)
    inherit(4)
    cluster.run("mark", "r", 1, "--unpinned")
    assert cluster.json("prune", "r", "--keep-last", 1)["pruned"] == [1, 3]
    wait_for("two indexes to be left", lambda: len({f.parent for f in archive.glob("data/*/index-*")}) == 2)
    wait_mended(cluster)
    cluster.run("evict", "r", 4)
    cluster.run("stage", "r", 4)
    cluster.run("verify", "r", 4)
    assert cluster.run("get", "r", 4, "data").out == content("r", 1, SIZE)
    assert cluster.run("get", "r", 4, "own-2").out == b"x"


def test_a_purged_position_does_not_let_a_superseded_cluster_append(cluster: Cluster, start: Start,
                                                                    archive: Path) -> None:
    persist(cluster, "r", 1)
    cluster.down()
    new = start(*FLAGS, "--archive", archive)
    new.run("recover", "--yes")
    taken = entries(archive)[-1]
    persist(new, "r", 2)
    new.down()
    taken.unlink()

    cluster.up(code=None)
    put(cluster, "r", 3, SIZE, "--timeout", "2s", code=None)
    cluster.wait_status("the old cluster to stop",
                        lambda status: all("another cluster" in node["problem"] for node in status["nodes"]))
    assert not taken.exists()


def test_an_idle_cluster_keeps_its_records_through_a_purge(cluster: Cluster, archive: Path) -> None:
    persist(cluster, "ended", 1)
    old = ages(archive)
    persist(cluster, "r", 1)
    purge(old)
    wait_mended_with_a_run_lost(cluster)
    assert cluster.run("newest", "ended", "--archive", archive).text == "1\n"
    cluster.run("verify", "r", 1, "--archive", archive)


def test_a_log_with_only_its_first_entry_left_is_not_new(cluster: Cluster, archive: Path) -> None:
    persist(cluster, "r", 1)
    cluster.kill(0, 1, 2, 3)
    for file in entries(archive)[1:] + list(archive.glob("incarnations/*")):
        file.unlink()
    recover_from_archive(cluster)


@pytest.mark.parametrize("down", [False, True])
def test_an_emptied_archive_is_used_again_after_init(cluster: Cluster, archive: Path, tmp_path: Path,
                                                     down: bool) -> None:
    persist(cluster, "r", 1)
    if down:
        cluster.down()
    purge(ages(archive))
    if down:
        cluster.up(code=None)
    cluster.wait_status("a problem", lambda status: any("cairn init" in text for text in status["problems"]))
    assert not ages(archive)
    cluster.run("init", tmp_path / "spare", "--hosts", "a,b,c,d", "--folder", "/spare", "--capacity", "1GiB",
                "--archive", archive)
    persist(cluster, "r", 2)
    wait_mended(cluster)
    recover_from_archive(cluster)
    check(cluster, "r", 2, SIZE)


@pytest.mark.parametrize("sample", sorted(sample.name for sample in SAMPLES.glob("*.tar.xz")))
def test_an_earlier_releases_archive_needs_no_old_entry(start: Start, archive: Path, sample: str) -> None:
    subprocess.run(["tar", "--extract", "--no-same-owner", "--file", SAMPLES / sample], cwd=archive.parent,
                   check=True)
    reader = Cluster(archive.parent)

    def listing() -> dict[str, object]:
        runs = reader.json("ls", "--archive", archive)
        return {run: reader.json("ls", run, "--archive", archive) for run in runs}

    whole = listing()
    for entry in entries(archive)[:2]:
        entry.unlink()
    assert listing() == whole
    cluster = start(*FLAGS, "--archive", archive)
    cluster.run("recover", "--yes")
    wait_mended(cluster)
    assert listing() == whole


def test_status_names_a_version_whose_packs_are_purged(cluster: Cluster, archive: Path) -> None:
    def lacking(status: dict[str, list[str]]) -> str:
        return "".join(problem for problem in status["problems"] if "has lost data" in problem)

    persist(cluster, "r", 1, 2)
    old = ages(archive / "data")
    persist(cluster, "r", 3)
    purge(old)
    found = lacking(cluster.wait_status("the purge to show", lambda status: "1 more" in lacking(status)))
    assert "version 2 of run" in found
    cluster.run("prune", "r", "--keep-last", 1)
    assert not lacking(whole_status(cluster))
