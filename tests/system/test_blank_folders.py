"""More blank folders than parity covers wait for their disks, or for the operator."""

import re
import shutil
from pathlib import Path

import pytest
from faults.cluster import Cluster
from support import REFUSED, UNAVAILABLE, MiB, Start, check, drain_held, keep_unpersisted, members, put

SMALL = ("--capacity", "256MiB")
LATE = (3, 4, 5)


def start_nodes(cluster: Cluster, *nodes: int) -> None:
    for node in nodes:
        cluster.start_node(node)


def await_waiting(cluster: Cluster, *nodes: int) -> None:
    cluster.wait_status("the blank folders", lambda status: all(
        f"{cluster.node_dir(node)} is blank" in status["nodes"][node]["problem"] for node in nodes))


def with_unpersisted_version(start: Start) -> Cluster:
    cluster = start("--nodes", 6, *SMALL)
    with drain_held(cluster):
        put(cluster, "r", 1, 4 * MiB)
        keep_unpersisted(cluster)
    return cluster


@pytest.mark.parametrize("first", ["the whole", "the blank", "the whole, after an upgrade"])
def test_three_wait_for_their_disks(start: Start, tmp_path: Path, first: str) -> None:
    cluster = with_unpersisted_version(start)
    cluster.kill(*range(6))
    for node in LATE:
        cluster.node_dir(node).rename(tmp_path / f"disk-{node}")
    for node in range(3) if "upgrade" in first else ():
        (cluster.node_dir(node) / "met").unlink()
    if first != "the blank":
        start_nodes(cluster, 0, 1, 2)
    # None may take those that have yet to start for whole.
    for node in LATE:
        cluster.start_node(node)
        await_waiting(cluster, node)
    if first == "the blank":
        start_nodes(cluster, 0, 1, 2)
    cluster.run("get", "r", 1, "data", "--timeout", "3s", code=UNAVAILABLE)
    await_waiting(cluster, *LATE)
    assert not any(cluster.node_dir(node).exists() for node in LATE)
    with cluster.paused(*LATE):
        for node in LATE:
            (tmp_path / f"disk-{node}").rename(cluster.node_dir(node))
    cluster.wait_serving()
    check(cluster, "r", 1, 4 * MiB)


def test_two_are_rebuilt_with_no_operator(start: Start) -> None:
    cluster = with_unpersisted_version(start)
    cluster.kill(*LATE)
    cluster.wipe(4, 5)
    start_nodes(cluster, 4, 5)
    await_waiting(cluster, 4, 5)
    assert not any(node["needs_recovery"] for node in cluster.status()["nodes"])
    cluster.start_node(3)
    cluster.wait_serving()
    check(cluster, "r", 1, 4 * MiB)


@pytest.mark.parametrize("word", ["recover", "up", "a file"])
def test_the_operator_lets_them_go_on(start: Start, tmp_path: Path, word: str) -> None:
    cluster, blank, user = start("--nodes", 8, *SMALL), (5, 6, 7), tmp_path / "user.toml"
    cluster.run("credential", "issue", "user", "--access", "write", "--all-runs", "--output", user)
    cluster.wipe(*blank)
    start_nodes(cluster, *blank)
    await_waiting(cluster, *blank)
    cluster.wait_status("the call for the operator", lambda status: status["nodes"][5]["needs_recovery"])
    if word == "recover":
        cluster.run("recover", "--yes", "--config", user, code=REFUSED)
        put(cluster, "r", 1, MiB)
        await_waiting(cluster, *blank)
        assert "Nothing to recover" in cluster.run("recover", "--yes").text
    elif word == "up":
        cluster.kill(*blank)
        cluster.up()
    else:
        cluster.node_dir(5).mkdir(mode=0o700)
        (cluster.node_dir(5) / "new").touch()
    cluster.wait_healthy()
    assert not list(cluster.dir.glob("node-*/new"))


def test_nodes_that_have_never_served_need_no_word(start: Start, tmp_path: Path) -> None:
    archive = tmp_path / "archive"
    cluster = start("--nodes", 8, *SMALL, "--archive", archive)
    cluster.wipe(*range(8))
    shutil.rmtree(archive)
    cluster.run("init", tmp_path / "spare", "--hosts", "a,b,c,d", "--folder", "/spare", "--capacity", "1GiB",
                "--archive", archive)
    drawn = re.findall("(?m)^cluster = .*", (tmp_path / "spare/cluster.toml").read_text())[0]
    for config in (cluster.dir / "cluster.toml", cluster.dir / "client.toml"):
        config.write_text(re.sub("(?m)^cluster = .*", drawn, config.read_text()))
    start_nodes(cluster, *range(5))
    put(cluster, "r", 1, MiB)
    for node in (5, 6, 7):
        cluster.start_node(node)
        cluster.wait_status("its start", lambda status: status["nodes"][node]["serving"])
    cluster.wait_healthy()


def test_so_does_an_administrator(start: Start, tmp_path: Path) -> None:
    cluster, file = start("--nodes", 8, *SMALL), tmp_path / "ops.toml"
    cluster.run("credential", "issue", "ops", "--access", "administer", "--output", file)
    seats = members(cluster)
    blank = sorted(range(8), key=lambda node: node in seats)[:3]
    cluster.wipe(*blank)
    start_nodes(cluster, *blank)
    await_waiting(cluster, *blank)
    cluster.run("recover", "--yes", "--config", file)
    cluster.wait_healthy()
