"""What every release has stored still opens, whole. tests/formats holds a sample of each."""

import shutil
import stat
from collections.abc import Iterator
from pathlib import Path

import pytest
from conftest import clean_up
from faults.catalog_store import format_of, store_file
from faults.cluster import Cluster, wait_for
from faults.sample import SAMPLES, codecs_in, sample_addresses
from faults.tarball import unpack
from support import NOT_FOUND, block, members


@pytest.fixture(params=sorted(sample.name for sample in SAMPLES.glob("*.tar.xz")))
def stored(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[Cluster]:
    cluster = Cluster(tmp_path / "cluster")
    unpack(SAMPLES / request.param, cluster)
    (cluster.dir / "alone.toml").write_text('[archive]\nurl = "archive"\n')
    with sample_addresses():
        yield cluster
        crashes = clean_up(cluster)
    assert not crashes, "\n".join(crashes)


def tree_of(folder: Path) -> dict[Path, object]:
    return {
        entry.relative_to(folder): (
            entry.readlink() if entry.is_symlink() else entry.is_dir() or entry.read_bytes(),
            entry.lstat().st_mode & stat.S_IXUSR)
        for entry in folder.rglob("*")}


def check_whole(cluster: Cluster, config: str, *lists: str) -> None:
    usual = cluster.env["CAIRN_CONFIG"]
    cluster.env["CAIRN_CONFIG"] = str(cluster.dir / config)
    found = cluster.run("describe", program="format_sample").text.splitlines()
    expected = [line for name in lists for line in (cluster.dir / name).read_text().splitlines()]
    assert sorted(line for line in found if not line.startswith(("files ", "again "))) == sorted(expected)

    restored = cluster.dir / "restored"
    shutil.rmtree(restored, ignore_errors=True)
    cluster.run("restore", "files", 1, restored)
    assert tree_of(restored) == tree_of(cluster.dir / "tree")
    for run, version in {tuple(line.split(":")[0].split()) for line in found}:
        cluster.run("verify", run, version)
    assert cluster.run("get", "blocks", "restart", "empty").out == b""
    assert "pruned" in cluster.run("get", "bases", 1, "noise", code=NOT_FOUND).err
    if (written := cluster.dir / "written").exists():  # From 0.5.0 on.
        assert cluster.run("get", "files", 2, "written").out == written.read_bytes()
        assert [(entry["parent"], entry["abandoned"]) for entry in cluster.json("ls", "files")[2:]] == [
            (2, False), (3, True), (3, False)]
        assert [entry["version"] for entry in cluster.json("ls", "again")] == [1]
        assert cluster.run("get", "again", "newest", "new").out == written.read_bytes()
        if config == "client.toml":
            assert [entry["action"] for entry in cluster.json("log", "again")] == ["deleted", "saved"]
            assert "100 MiB" in cluster.run("quota").text
    cluster.env["CAIRN_CONFIG"] = usual


def test_this_release_has_a_sample(tmp_path: Path) -> None:
    release = Cluster(tmp_path).run("--version").text.split()[1]
    assert (SAMPLES / f"{release}.tar.xz").exists(), "run tests/formats/write.py"


def test_a_sample_opens_whole_in_every_way(stored: Cluster) -> None:
    assert codecs_in(stored.dir / "archive") >= {0, 1, 2}
    check_whole(stored, "alone.toml", "persisted.txt")

    # The archive lacks the unpersisted version, and only the catalog has the aborted one, the rule and the
    # credential.
    counted = (stored.dir / "archive" / "counters").exists()
    stored.up()
    if counted:
        # It stopped in an outage of the archive, and these hosts have no witness of that.
        stored.run("recover", "--disks", "current")
    # Releases up to 0.3.0 refuse a folder with this file. They would count a rule's steps as IDs.
    assert len(list(stored.dir.glob("node-*/shards/format-4"))) == 4
    assert [(entry["state"], entry["buffered"]) for entry in stored.json("ls", "blocks")] == [
        ("persisted", True), ("aborted", False), ("persisted", False)]
    assert stored.json("retain", "many")["keep_every"] == 50
    assert [(entry["name"], entry["prefixes"]) for entry in stored.json("credential", "list")] == [
        ("plots", ["b"])]
    check_whole(stored, "client.toml", "persisted.txt", "unpersisted.txt")
    stored.run("persist", "unpersisted", 7)
    check_whole(stored, "alone.toml", "persisted.txt", "unpersisted.txt")

    stored.wipe(0, 1, 2, 3)
    stored.up(code=None)
    stored.run("recover", "--yes")
    check_whole(stored, "client.toml", "persisted.txt", "unpersisted.txt")
    stored.run("put", "bases", 3, block(stored, "new", b"x"), "--base", 2)
    assert stored.run("get", "bases", 3, "field/f64").out == stored.run("get", "bases", 2, "field/f64").out


@pytest.mark.parametrize("stored", ["0.4.0.tar.xz"], indirect=True)
def test_a_rule_of_an_earlier_release_keeps_abandoned_steps_until_it_is_set_again(stored: Cluster) -> None:
    def saved(step: int, *history: object) -> int:
        stored.run("put", "many", "next", block(stored, "key", b"x"), "--step", step, "--history", *history)
        stored.run("persist", "many", "newest")
        return int(stored.run("newest", "many").text)

    def kept() -> dict[int, bool]:
        return {entry["version"]: entry["abandoned"] for entry in stored.json("ls", "many")}

    stored.up()
    left, _ = saved(100, "trust"), saved(110, "trust")
    last, again = saved(100, "branch", "--from", left - 1), saved(110, "trust")
    wait_for("the rule", lambda: left + 1 not in kept())
    assert [kept().get(version) for version in (left, last, again)] == [True, False, False]
    assert "until it is set again" in stored.run("retain", "many").text
    stored.run("retain", "many", "--keep-last", 1, "--keep-every", 50)
    wait_for("the new rule", lambda: left not in kept())
    assert last in kept()


@pytest.mark.parametrize("stored", ["0.4.0.tar.xz"], indirect=True)
def test_a_backup_of_an_earlier_release_is_known_after_a_recovery(stored: Cluster) -> None:
    archive, backup = stored.dir / "archive", stored.dir / "backup"
    shutil.copytree(archive, backup, symlinks=True)
    stored.up()
    stored.run("persist", "unpersisted", 7)
    stored.wipe(0, 1, 2, 3)
    stored.up(code=None)
    stored.run("recover", "--yes")
    stored.down()
    shutil.rmtree(archive)
    backup.rename(archive)
    for node in range(4):
        stored.start_node(node)
    stored.wait_status("the older copy", lambda now: "--older-archive" in str(now["problems"]))
    stored.run("recover", "--older-archive", "--timeout", "180s")
    stored.run("verify", "blocks", 3, "--archive", archive)


@pytest.mark.parametrize("stored", ["0.2.0.tar.xz", "0.3.0.tar.xz"], indirect=True)
def test_a_version_of_an_earlier_release_comes_to_outlive_its_entry(stored: Cluster) -> None:
    archive = stored.dir / "archive"
    stored.up()
    stored.run("persist", "unpersisted", 7)
    persisted = [entry for run in stored.json("ls") for entry in stored.json("ls", run)
                 if entry["state"] == "persisted"]
    wait_for("a copy of each record", lambda: len(list(archive.glob("copies/" + "?" * 16))) == len(persisted))
    stored.wipe(0, 1, 2, 3)
    for entry in archive.glob("log/**/*"):
        if entry.is_file() and b"blocks" in entry.read_bytes():
            entry.unlink()
    stored.up(code=None)
    stored.run("recover", "--yes")
    assert [entry["version"] for entry in stored.json("ls", "blocks")] == [1, 3]
    stored.wait_status("the mended log", lambda status: "has been mended" in str(status["problems"]))
    stored.run("verify", "blocks", 3)


def test_earlier_releases_refuse_an_upgraded_catalog_even_without_its_disks(stored: Cluster) -> None:
    stored.up()
    seats = members(stored)
    stored.down()
    # Releases up to 0.5.0 read only format 1. One member may have missed every write.
    assert sum(format_of(store_file(stored.node_dir(node))) > 1 for node in seats) >= 3
