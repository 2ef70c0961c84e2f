"""Reading straight from an archive, with no cluster."""

import json
import shutil
from pathlib import Path

import pytest
from faults.cluster import Cluster, wait_for
from support import (INVALID, NOT_FOUND, REFUSED, UNAVAILABLE, MiB, Start, block, content, damage,
                     drain_held, put, put_cold)


@pytest.fixture
def cluster(start: Start) -> Cluster:
    return start("--nodes", 4, "--capacity", "512MiB")


def as_directory(cluster: Cluster) -> Path:
    return next((cluster.dir / "archive").rglob("log")).parent


def as_s3(cluster: Cluster) -> Path:
    """A configuration with nothing but the archive."""
    text = (cluster.dir / "cluster.toml").read_text()
    file = cluster.dir / "alone.toml"
    file.touch(0o600)
    file.write_text("[archive]" + text.split("\n[archive]")[1].split("\n[")[0])
    return file


def files_of(folder: Path) -> dict[Path, int]:
    return {file: file.stat().st_mtime_ns for file in folder.rglob("*")}


def test_it_shows_what_was_persisted_and_changes_nothing(cluster: Cluster) -> None:
    put(cluster, "r", 1, 20 * MiB)
    put(cluster, "r", 2, MiB)
    cluster.run("persist", "r", 2)
    cluster.run("mark", "r", 2, "--unfit")
    archive = as_directory(cluster)
    wait_for("the mark", lambda: bool(cluster.json("ls", "r", "--archive", archive)[1]["unfit"]))
    with drain_held(cluster):
        put(cluster, "r", 3, MiB)
        expected = [{**entry, "buffered": False} for entry in cluster.json("ls", "r")[:2]]
        cluster.kill(0, 1, 2, 3)
    before = files_of(archive)

    ways = [("--archive", archive), ("--archive", cluster.dir / "cluster.toml"), ("--config", as_s3(cluster))]
    for way in ways:
        assert cluster.json("ls", *way) == ["r"]
        assert cluster.json("ls", "r", *way) == expected
        assert [entry["key"] for entry in cluster.json("ls", "r", 1, *way)] == ["data"]
        assert cluster.run("newest", "r", *way).text == "2\n"
        whole = content("r", 1, 20 * MiB)
        same = cluster.run("get", "r", "restart", "data", *way).out == whole
        assert same
        cell = cluster.run("get", "r", 1, "data", "--offset", 9 * MiB, "--length", 8, *way).out
        assert cell == whole[9 * MiB:][:8]
        assert cluster.json("verify", "r", 1, *way)["segments"] > 2
        assert cluster.run("watch", "r", "--all", "--count", 2, *way).text == "1\n2\n"
        assert "only what was persisted" in cluster.run("get", "r", 3, "data", *way, code=NOT_FOUND).err

    writes: list[list[object]] = [
        ["put", "r", 4, block(cluster, "k", b"x")], ["mark", "r", 1, "--unfit"], ["evict", "r", 1],
        ["stage", "r", 1], ["abort", "r", 1], ["recover", "--yes"], ["status"], ["retire", 1],
        ["outcome", "r", 3, "--job", "j"], ["prune", "r", "--keep-last", 1],
        ["credential", "list"], ["credential", "authority"], ["wait"], ["bench"],
        ["save", "r", 4, archive / "log"]]
    for command in writes:
        assert "needs a cluster" in cluster.run(*command, "--config", as_s3(cluster), code=REFUSED).err
    assert files_of(archive) == before


def test_it_follows_a_live_cluster_through_a_recovery(cluster: Cluster) -> None:
    put_cold(cluster, "r", 1, MiB)
    watcher = cluster.spawn("watch", "r", "--after", 1, "--count", 2, "--json", "--config", as_s3(cluster))
    with drain_held(cluster):
        put(cluster, "r", 2, 100)
        cluster.wipe(0, 1, 2, 3)
    cluster.up()
    cluster.run("recover", "--yes")
    put(cluster, "r", 2, 200)
    put(cluster, "r", 3, 300)
    assert [json.loads(line)["bytes"] for line in watcher.finish().text.splitlines()] == [200, 300]


def test_trouble_is_never_taken_for_absence(cluster: Cluster, tmp_path: Path) -> None:
    for version in (1, 2):
        put_cold(cluster, "r", version, MiB)
    cluster.kill(0, 1, 2, 3)
    s3 = as_s3(cluster)
    for fault in ("outage", "proxy_404"):
        cluster.set_archive("clear=1", f"{fault}=1")
        cluster.run("newest", "r", "--archive", s3, "--timeout", "1s", code=UNAVAILABLE)
    cluster.set_archive("clear=1", "error=0.2", "short_body=0.2", "omit_listing=1")
    assert cluster.run("get", "r", "newest", "data", "--archive", s3).out == content("r", 2, MiB)
    cluster.set_archive("clear=1")

    cluster.run("ls", "--archive", tmp_path, code=REFUSED)
    cluster.run("ls", "--archive", tmp_path / "unmounted", code=REFUSED)
    cluster.run("ls", "--archive", "ftp://archive", code=INVALID)
    archive = as_directory(cluster)
    packs = sorted(archive.glob("data/*/0-*"), key=lambda pack: pack.stat().st_mtime_ns)
    damage(packs[0])
    packs[1].unlink()
    for version in (1, 2):
        assert "damaged" in cluster.run("get", "r", version, "data", "--archive", archive, code=1).err
        report = json.loads(cluster.run("verify", "r", version, "--json", "--archive", archive, code=1).out)
        assert report["unreadable_segments"] == report["bad_archive_segments"] > 0

    for entry in sorted(archive.glob("log/0*"))[1:-1]:
        entry.unlink()
    shutil.rmtree(archive / "copies")
    assert "gap" in cluster.run("get", "r", 1, "data", "--archive", archive, code=1).err
    shutil.rmtree(archive / "log")
    shutil.rmtree(archive / "incarnations")
    assert "not an archive" in cluster.run("ls", "--archive", s3, code=REFUSED).err
