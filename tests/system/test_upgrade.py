"""Clusters of 0.1.0 and 0.2.0 upgrade with everything. tests/upgrade/write_old.py made the samples."""

import os
import re
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from conftest import clean_up
from faults.cluster import ROOT, Cluster, copy_tree, wait_for
from faults.sample import own_subnet
from faults.tarball import unpack
from support import REFUSED, UNAVAILABLE, block, members, whole_status

Open = Callable[[str], Cluster]


@pytest.fixture
def old(tmp_path: Path) -> Iterator[Open]:
    """old(sample) unpacks it, on loopback addresses of its own."""
    cluster = Cluster(tmp_path / "cluster")

    def open_sample(sample: str) -> Cluster:
        unpack(ROOT / "tests" / "upgrade" / f"{sample}.tar.xz", cluster)
        config = cluster.dir / "cluster.toml"
        config.write_text(config.read_text().replace("127.77.1.", subnet))
        (cluster.dir / "logs").mkdir()
        cluster.env["CAIRN_CONFIG"] = str(config)
        return cluster

    with own_subnet() as subnet:
        yield open_sample
        crashes = clean_up(cluster)
    assert not crashes, "\n".join(crashes)


def start_nodes(cluster: Cluster, *nodes: int) -> None:
    for node in nodes:
        cluster.start_node(node)
    cluster.coordinator()


def notices(cluster: Cluster) -> list[str]:
    return [problem for problem in whole_status(cluster)["problems"] if "diverged" in problem]


def check_everything(cluster: Cluster, first_release: bool = False) -> None:
    assert [(entry["version"], entry["pinned"], entry["unfit"]) for entry in cluster.json("ls", "sim")] == [
        (1, True, False), (2, False, True), (3, False, False)]
    assert [entry["state"] for entry in cluster.json("ls", "many")] == ["persisted"] * 70
    for run, version in [("many", 1), ("sim", 1), ("sim", 2), ("sim", 3)]:
        assert cluster.run("get", run, version, "k").text == f"{run} {version}\n"
    new = block(cluster, "k", b"new")
    cluster.run("put", "sim", 4, new, "--job", "first", "--take-over", code=REFUSED)
    cluster.run("put", "sim", 4, new, "--job", "second", "--base", 3)
    cluster.run("persist", "sim", 4)
    if not first_release:
        assert cluster.json("retain", "many")["keep_last"] == 1000
        assert sorted((entry["name"], entry["state"]) for entry in cluster.json("credential", "list")) == [
            ("gone", "revoked"), ("plots", "valid")]


@pytest.mark.parametrize("sample, nodes", [
    ("0.1.0-killed", [0, 1, 2, 3, 4]), ("0.2.0-killed", [1, 2, 3, 4, 5]),
    ("0.2.0-three-voters", [0, 1, 2, 3])])
def test_up_upgrades_a_killed_cluster(old: Open, sample: str, nodes: list[int]) -> None:
    cluster = old(sample)
    cluster.up()
    cluster.run("newest", "sim", "--config", cluster.dir / "client.toml")
    cluster.wait_healthy()
    assert members(cluster) == nodes
    assert not notices(cluster)
    check_everything(cluster, sample.startswith("0.1.0"))

    # The old files are imported only once.
    cluster.kill(*nodes)
    cluster.up()
    assert cluster.run("newest", "sim").text == "4\n"
    # The old releases refuse a file `memory` whose format, which follows its length, is above 1.
    memory = (cluster.node_dir(1) / "catalog" / "memory").read_bytes()
    assert memory[1 if memory[0] < 0x80 else 2] == 2


def test_unpersisted_versions_are_served_without_the_archive(old: Open) -> None:
    cluster = old("0.2.0-killed")
    (cluster.dir / "archive").rename(cluster.dir / "unmounted")
    start_nodes(cluster, 1, 2, 3, 4, 5)
    cluster.wait_status("its wait", lambda status: "--without-archive" in str(status["problems"]))
    cluster.run("get", "sim", 3, "k", "--timeout", "2s", code=UNAVAILABLE)
    cluster.run("recover", "--without-archive")
    assert cluster.run("get", "sim", 3, "k").text == "sim 3\n"
    assert cluster.json("ls", "sim")[-1]["state"] == "committed"


@pytest.mark.parametrize("disk", ["old", "empty", "damaged"])
def test_one_bad_disk_and_a_dead_node(old: Open, disk: str) -> None:
    """Only the dead node knows that the last entry of the log is committed."""
    cluster = old("0.2.0-killed")
    catalog = cluster.node_dir(2) / "catalog"
    if disk == "damaged":
        os.truncate(next(catalog.glob("member-*/member/snap/db")), 9000)
    else:
        shutil.rmtree(catalog)
    if disk == "old":
        copy_tree(cluster.dir / "old-disk" / "catalog", catalog)
    start_nodes(cluster, 1, 2, 4, 5)
    assert not notices(cluster)
    cluster.start_node(3)
    cluster.wait_healthy()
    check_everything(cluster)


@pytest.mark.parametrize("field, wrong", [("swept", "10 00 01 02 02 00 00 00 01 24"),
                                          ("revision and pin", "10 00 00 03 02 00 00 00 00 24")],
                         ids=["swept", "pin"])
def test_a_damaged_member_does_not_beat_the_whole_ones(old: Open, field: str, wrong: str) -> None:
    cluster = old("0.2.0-killed")
    database = next(cluster.node_dir(3).glob("catalog/member-*/member/snap/db"))
    sound = bytes.fromhex("10 00 01 02 02 00 00 00 00 24")
    assert sound in database.read_bytes()
    database.write_bytes(database.read_bytes().replace(sound, bytes.fromhex(wrong)))
    packs = set(cluster.dir.glob("archive/data/*/*"))
    start_nodes(cluster, 1, 2, 3, 4, 5)
    time.sleep(8 if field == "swept" else 0)  # Until a search for strays would have ended.
    assert packs <= set(cluster.dir.glob("archive/data/*/*"))
    check_everything(cluster)


@pytest.mark.parametrize("odd_node", ["wins", "loses", "is dead"])
def test_a_version_that_one_diverged_member_has_is_kept(old: Open, odd_node: str) -> None:
    """Of equal logs, that of the highest node wins."""
    cluster = old("0.2.0-diverged")
    odd = int((cluster.dir / "odd-node").read_text())
    assert odd != 4
    if odd_node == "wins":
        catalogs = [cluster.node_dir(odd) / "catalog", cluster.node_dir(4) / "catalog", cluster.dir / "swap"]
        for source, target in [(0, 2), (1, 0), (2, 1)]:
            catalogs[source].rename(catalogs[target])
    if odd_node == "is dead":
        start_nodes(cluster, *(node for node in range(5) if node != odd))
        cluster.start_node(odd)
    else:
        for note in cluster.dir.glob("node-*/committed/*"):
            note.unlink()
        assert "had diverged" in cluster.up().err
    cluster.wait_healthy()
    check_everything(cluster)

    (report,) = cluster.dir.glob("node-*/catalog/diverged.txt")
    assert 'version 3 of run "sim" was not committed on all of them, and is kept' in report.read_text()
    assert str(report) in notices(cluster)[0]
    report.unlink()
    assert not notices(cluster)


@pytest.mark.parametrize("shards", ["left", "deleted"])
def test_a_commit_that_the_other_members_aborted_is_lost_only_with_its_shards(old: Open, shards: str) -> None:
    cluster = old("0.2.0-diverged")
    odd = int((cluster.dir / "odd-node").read_text())
    record = b"\x03sim\x03\x06second\x00\x01"  # Up to its state.
    for node in set(range(5)) - {odd}:
        (database,) = cluster.node_dir(node).glob("catalog/member-*/member/snap/db")
        database.write_bytes(database.read_bytes().replace(record + b"\x00", record + b"\x04"))
    for file in list(cluster.dir.glob("node-*/shards/*.shards")) if shards == "deleted" else []:
        file.unlink()
    start_nodes(cluster, *range(5))
    (report,) = wait_for("the report", lambda: list(cluster.dir.glob("node-*/catalog/diverged.txt")))
    assert "is kept. It was also aborted" in report.read_text()
    if shards == "left":
        cluster.wait_healthy()
        check_everything(cluster)
    else:
        cluster.wait_status("the advice", lambda status: "cairn recover" in str(status["problems"]))
        assert "lost: version 3 of sim" in cluster.run("recover", "--yes").text
        cluster.wait_healthy()


def test_a_commit_whose_id_the_other_members_wrote_again_gets_a_run_of_its_own(old: Open) -> None:
    cluster = old("0.2.0-diverged")
    odd = int((cluster.dir / "odd-node").read_text())
    record = b"\x03sim\x03\x06second\x00\x01"
    for node in set(range(5)) - {odd}:
        (database,) = cluster.node_dir(node).glob("catalog/member-*/member/snap/db")
        aborted = database.read_bytes().replace(record + b"\x00", record + b"\x04")
        database.write_bytes(aborted.replace(b"\x03sim\x02\x06second", b"\x03sim\x03\x06second"))
    start_nodes(cluster, *range(5))
    (report,) = wait_for("the report", lambda: list(cluster.dir.glob("node-*/catalog/diverged.txt")))
    (run,) = re.findall(r'is kept as version 3 of run "(sim.diverged-\w+)"', report.read_text())
    assert "is lost" not in report.read_text()
    assert cluster.run("get", "sim", 3, "k").text == "sim 2\n"
    assert cluster.run("get", run, 3, "k").text == "sim 3\n"
    cluster.run("persist", run, 3)
    cluster.run("verify", run, 3, "--archive", cluster.dir / "archive")


@pytest.mark.parametrize("way_on", ["it returns", "it is given up"])
def test_the_upgrade_waits_for_a_dead_member_that_alone_may_have_a_commit(old: Open, way_on: str) -> None:
    cluster = old("0.2.0-diverged")
    odd = int((cluster.dir / "odd-node").read_text())
    for note in cluster.dir.glob("node-*/committed/*"):
        note.unlink()
    for node in set(range(5)) - {odd}:
        cluster.start_node(node)
    cluster.wait_status("the upgrade to wait, or to end", lambda status: f"--stopped {odd}" in str(status)
                        or any(node["serving"] for node in status["nodes"]))
    cluster.run("newest", "sim", "--timeout", "1s", code=UNAVAILABLE)
    if way_on == "it returns":
        cluster.start_node(odd)
        cluster.wait_healthy()
        check_everything(cluster)
    else:
        cluster.run("recover", "--yes", "--stopped", odd)
        assert cluster.run("newest", "sim").text == "2\n"


@pytest.mark.parametrize("step", ["importing", '"failover"', "had diverged", "is upgraded"])
def test_a_crash_of_all_nodes_during_the_upgrade(old: Open, step: str) -> None:
    cluster = old("0.2.0-diverged")
    for note in cluster.dir.glob("node-*/committed/*"):
        note.unlink()
    for node in range(5):
        cluster.start_node(node)
    logs = sorted(cluster.dir.glob("logs/*"))
    follow = ["timeout", "180", "tail", "-n+1", "-s0.01", "-f", *map(str, logs)]
    with subprocess.Popen(follow, stdout=subprocess.PIPE) as tail:
        assert tail.stdout and any(step.encode() in line for line in tail.stdout)
        cluster.kill(*range(5))
        tail.terminate()
    assert "had diverged" in cluster.up().err
    check_everything(cluster)


def test_a_crash_between_the_import_and_its_mark(old: Open) -> None:
    """The old release may then have run on, so the imported state must be replaced."""
    cluster = old("0.2.0-killed")
    catalog = cluster.node_dir(2) / "catalog"
    catalog.rename(cluster.dir / "current")
    copy_tree(cluster.dir / "old-disk" / "catalog", catalog)
    cluster.start_node(2)
    log = cluster.dir / "logs" / "node-2.log"
    wait_for("its start", lambda: '"start"' in log.read_text())
    cluster.stop(2)
    shutil.copytree(cluster.dir / "current", catalog, dirs_exist_ok=True)
    cluster.start_node(2)
    wait_for("its second start", lambda: log.read_text().count('"start"') == 2)
    assert log.read_text().count("importing") == 2
    cluster.stop(2)
    cluster.up()
    check_everything(cluster)


def test_recover_works_when_too_few_old_members_are_left(old: Open) -> None:
    cluster = old("0.1.0-killed")
    for node in (1, 2, 3):
        shutil.rmtree(cluster.node_dir(node) / "catalog")
    assert "cairn recover" in cluster.up().text
    cluster.run("recover", "--yes")
    assert cluster.run("get", "sim", "newest", "k").text == "sim 3\n"
