"""Packs that went elsewhere, or went missing before the log named them, do not make a version persisted."""

import itertools
import shutil
from pathlib import Path

import pytest
from faults.cluster import Cluster, wait_for
from support import REFUSED, UNAVAILABLE, KiB, Start, content, copy_in_use, hand_role_to, put, stopped

FLAGS = ("--nodes", 4, "--capacity", "256MiB")
SIZE = 100 * KiB


def check_alone(cluster: Cluster, archive: Path, version: int) -> None:
    assert cluster.run("get", "r", version, "data", "--archive", archive).out == content("r", version, SIZE)


def wait_problem(cluster: Cluster, words: str) -> None:
    cluster.wait_status(words, lambda status: words in str(status["problems"]))


@pytest.mark.parametrize("other_is", ["another cluster's", "new", "a copy"])
def test_a_new_node_with_the_wrong_url_drains_nothing(start: Start, tmp_path: Path, other_is: str) -> None:
    right, wrong = tmp_path / "right", tmp_path / "wrong"
    start(*FLAGS, "--archive", wrong).down()
    if other_is == "new":
        shutil.rmtree(wrong / "incarnations")
        for entry in sorted(wrong.glob("log/*"))[1:]:
            entry.unlink()
    cluster = start("--nodes", 5, "--capacity", "320MiB", "--archive", right)
    if other_is == "a copy":
        shutil.rmtree(wrong)
        copy_in_use(right, wrong)
    # A node that finds its fault gets no more drains. But only one in five is passed over so.
    nodes = [(cluster.coordinator() + step) % 5 for step in (1, 2)]
    config = cluster.dir / "wrong.toml"
    config.write_text((cluster.dir / "cluster.toml").read_text().replace(str(right), str(wrong)))
    for node in nodes:
        cluster.wipe(node)
        cluster.start_node(node, config=config)
        cluster.wait_healthy()

    logs = {node: cluster.dir / "logs" / f"node-{node}.log" for node in nodes}
    versions = itertools.count(1)

    def drain_fell_to_one() -> bool:
        version = next(versions)
        put(cluster, "r", version, SIZE)
        cluster.run("persist", "r", version)
        check_alone(cluster, right, version)
        return any(f"drain failed: the archive of node {node}" in logs[node].read_text() for node in nodes)

    wait_for("a drain to fall to one of them", drain_fell_to_one)
    assert not list(wrong.glob("data/*/*"))


def initialise(cluster: Cluster, archive: Path) -> None:
    cluster.run("init", f"{archive}-spare", "--hosts", "a,b,c,d", "--folder", "/spare", "--capacity", "1GiB",
                "--archive", archive)


def misdirect(cluster: Cluster, right: Path, wrong: Path) -> Path:
    """Makes a new archive, and returns a configuration that names it."""
    initialise(cluster, wrong)
    config = cluster.dir / "wrong.toml"
    config.write_text((cluster.dir / "cluster.toml").read_text().replace(str(right), str(wrong)))
    return config


def check_unused(archive: Path) -> None:
    assert len(list(archive.glob("log/*"))) == 1 and not list(archive.glob("data/*/*"))


@pytest.mark.parametrize("misled", [1, 2])
def test_no_node_publishes_in_a_new_archive_in_an_outage(start: Start, tmp_path: Path, misled: int) -> None:
    right, wrong = tmp_path / "right", tmp_path / "wrong"
    cluster = start(*FLAGS, "--archive", right)
    config = misdirect(cluster, right, wrong)
    coordinator = cluster.coordinator()
    nodes = [(coordinator + step + 1) % 4 for step in range(misled)]
    for node in nodes:
        cluster.kill(node)
        cluster.start_node(node, config=config)
        cluster.wait_healthy()
    (right / "log").rename(tmp_path / "log")
    (right / "log").touch()
    put(cluster, "r", 1, SIZE)
    log = cluster.dir / "logs" / f"node-{nodes[0]}.log"
    wait_for("its turn", lambda: "publication failed" in log.read_text() or list(wrong.glob("log/*1")))
    check_unused(wrong)
    (right / "log").unlink()
    (tmp_path / "log").rename(right / "log")
    cluster.run("persist", "r", 1)
    check_alone(cluster, right, 1)
    check_unused(wrong)


def test_two_wrong_urls_among_four_stop_no_persisting(start: Start, tmp_path: Path) -> None:
    right, wrong = tmp_path / "right", tmp_path / "wrong"
    cluster = start(*FLAGS, "--archive", right)
    config = misdirect(cluster, right, wrong)
    put(cluster, "r", 1, SIZE)
    cluster.run("persist", "r", 1)
    # No node is left that has seen most nodes agree with it.
    cluster.kill(0, 1, 2, 3)
    for node in range(4):
        cluster.start_node(node, config=config if node % 2 else None)
    put(cluster, "r", 2, SIZE)
    cluster.run("persist", "r", 2, "--timeout", "90s")
    check_alone(cluster, right, 2)
    check_unused(wrong)


def test_one_new_archive_does_not_let_half_of_the_nodes_use_a_copy(start: Start, tmp_path: Path) -> None:
    right, copy, new = tmp_path / "right", tmp_path / "copy", tmp_path / "new"
    cluster = start(*FLAGS, "--archive", right)
    put(cluster, "r", 1, SIZE)
    cluster.run("persist", "r", 1)
    to_new, to_copy = misdirect(cluster, right, new), cluster.dir / "copy.toml"
    to_copy.write_text(to_new.read_text().replace(str(new), str(copy)))
    cluster.kill(0, 1, 2, 3)
    shutil.copytree(right, copy, symlinks=True)
    for node, config in enumerate([to_copy, to_copy, None, to_new]):
        cluster.start_node(node, config=config)
    cluster.wait_serving()
    # No archive has a majority, so none can vouch for the restarted nodes' disks.
    cluster.run("recover", "--without-archive")
    put(cluster, "r", 2, SIZE)
    cluster.run("persist", "r", 2, "--timeout", "15s", code=UNAVAILABLE)
    assert len(list(copy.glob("data/*"))) == 1


@pytest.mark.parametrize("misled", [(0, 1, 2), (0,), (3,)], ids=["most", "the first", "the last"])
def test_recover_does_not_go_on_from_an_old_copy(start: Start, tmp_path: Path,
                                                 misled: tuple[int, ...]) -> None:
    right, copy = tmp_path / "right", tmp_path / "copy"
    cluster = start(*FLAGS, "--archive", right)
    put(cluster, "r", 1, SIZE)
    cluster.run("persist", "r", 1)
    with cluster.paused(*range(4)):
        copy_in_use(right, copy)
    put(cluster, "r", 2, SIZE)
    cluster.run("persist", "r", 2)
    cluster.kill(*range(4))
    config = cluster.dir / "copy.toml"
    config.write_text((cluster.dir / "cluster.toml").read_text().replace(str(right), str(copy)))
    for node in range(4):
        shutil.rmtree(cluster.node_dir(node) / "catalog")
        cluster.start_node(node, config=config if node in misled else None)
    # The command goes to the first node that listens.
    cluster.wait_status("their start", lambda status: all(node["reachable"] for node in status["nodes"]))
    if 0 in misled:
        assert f"{right}, has entries" in cluster.run("recover", "--yes", code=REFUSED).err
        cluster.kill(*misled)
        for node in misled:
            cluster.start_node(node)
    assert cluster.json("recover", "--yes")["kept_versions"] == 2
    assert not list(copy.glob("incarnations/0000000002*"))


def test_a_coordinator_with_the_wrong_url_leaves_publishing_to_others(start: Start, tmp_path: Path) -> None:
    right, wrong = tmp_path / "right", tmp_path / "wrong"
    cluster = start(*FLAGS, "--archive", right)
    config = misdirect(cluster, right, wrong)
    node = (cluster.coordinator() + 1) % 4
    cluster.kill(node)
    cluster.start_node(node, config=config)
    hand_role_to(cluster, node)
    for version in (1, 2, 3):
        put(cluster, "r", version, SIZE)
        cluster.run("persist", "r", version)
        check_alone(cluster, right, version)
    check_unused(wrong)


@pytest.mark.parametrize("misled", range(4))
def test_a_cluster_is_founded_in_the_archive_of_most_nodes(start: Start, tmp_path: Path, misled: int) -> None:
    right, wrong = tmp_path / "right", tmp_path / "wrong"
    cluster = start(*FLAGS, "--archive", right)
    config = misdirect(cluster, right, wrong)
    cluster.wipe(0, 1, 2, 3)
    # Either archive would take a cluster of this name.
    shutil.copytree(right / "founders", wrong / "founders", dirs_exist_ok=True)
    shutil.rmtree(right)
    initialise(cluster, right)
    shutil.copytree(wrong / "founders", right / "founders", dirs_exist_ok=True)
    for node in range(4):
        cluster.start_node(node, config=config if node == misled else None)
    cluster.wait_serving()
    check_unused(wrong)
    put(cluster, "r", 1, SIZE)
    cluster.run("persist", "r", 1)
    check_alone(cluster, right, 1)


def test_a_new_archive_lets_no_replaced_catalog_serve(start: Start, tmp_path: Path) -> None:
    right, wrong = tmp_path / "right", tmp_path / "wrong"
    cluster = start("--nodes", 8, "--capacity", "256MiB", "--archive", right)
    config = misdirect(cluster, right, wrong)
    put(cluster, "r", 1, SIZE)
    cluster.run("persist", "r", 1)
    cluster.kill(0, 1, 2, 3, 4)
    cluster.run("recover", "--yes", *stopped(0, 1, 2, 3, 4))
    cluster.kill(5, 6, 7)
    for node in range(5):
        cluster.start_node(node, config=config if node == 0 else None)
    cluster.wait_status("node 0 to doubt its archive, or to serve", lambda status: any(
        node["serving"] or "only 1 of the 5 nodes" in str(node["problem"]) for node in status["nodes"]))
    put(cluster, "r", 2, SIZE, "--timeout", "3s", code=UNAVAILABLE)
    check_unused(wrong)


def test_packs_that_go_while_the_log_is_away_are_drained_again(start: Start, tmp_path: Path) -> None:
    archive = tmp_path / "archive"
    cluster = start(*FLAGS, "--archive", archive)
    for version in range(1, 9):
        put(cluster, "r", version, SIZE)
    cluster.run("persist", "r", 8)
    old = set(archive.glob("data/*/*"))
    (archive / "log").rename(tmp_path / "log")
    (archive / "log").touch()
    put(cluster, "r", 9, SIZE)
    wait_for("its packs", lambda: len(set(archive.glob("data/*/*")) - old) == 2)
    wait_problem(cluster, "log cannot be reached")
    for pack in set(archive.glob("data/*/*")) - old:
        pack.unlink()
    (archive / "log").unlink()
    (tmp_path / "log").rename(archive / "log")
    cluster.run("persist", "r", 9)
    check_alone(cluster, archive, 9)


def test_packs_that_went_to_another_archive_are_drained_again(start: Start, tmp_path: Path) -> None:
    archive, other = tmp_path / "archive", tmp_path / "other"
    start(*FLAGS, "--archive", other).down()
    cluster = start(*FLAGS, "--archive", archive)
    for version in range(1, 9):
        put(cluster, "r", version, SIZE)
    cluster.run("persist", "r", 8)
    archive.rename(tmp_path / "away")
    other.rename(archive)
    put(cluster, "r", 9, SIZE)
    wait_problem(cluster, "no entry of this cluster")
    archive.rename(other)
    (tmp_path / "away").rename(archive)
    cluster.run("persist", "r", 9)
    check_alone(cluster, archive, 9)
