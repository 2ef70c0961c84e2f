"""`cairn up` and `cairn down` on processes that they cannot inspect, or have no record of."""

import os
import subprocess
from pathlib import Path

import pytest
from faults.cluster import BIN, Cluster, Command, group_alive
from support import INVALID, REFUSED


@pytest.mark.parametrize("command", ["up", "down"])
def test_another_user_namespace_is_refused_and_orphans_nothing(shared: Cluster, command: str) -> None:
    before = {file: file.read_text() for file in shared.dir.glob("*.pid")}
    argv = ["unshare", "--map-root-user", str(BIN / "cairn"), command, str(shared.dir)]
    assert "another user namespace" in Command(argv, shared.env).finish(REFUSED).err
    assert {file: file.read_text() for file in shared.dir.glob("*.pid")} == before
    shared.wait_healthy()


@pytest.mark.parametrize("command", ["up", "down"])
def test_another_host_is_refused_and_orphans_nothing(shared: Cluster, command: str) -> None:
    before = {file: file.read_text() for file in shared.dir.glob("*.pid")}
    argv = ["unshare", "--map-root-user", "--net", "--pid", "--fork", "--mount-proc", str(BIN / "cairn"),
            command, str(shared.dir)]
    assert "on another host" in Command(argv, shared.env).finish(REFUSED).err
    assert {file: file.read_text() for file in shared.dir.glob("*.pid")} == before
    shared.wait_healthy()


def test_down_finds_nodes_whose_records_are_gone(cluster: Cluster) -> None:
    group = cluster.group(0)
    cluster.pid_file(0).unlink()
    try:
        cluster.down()
        assert not group_alive(group)
    finally:
        if group_alive(group):
            cluster.pid_file(0).write_text(f"{group}\n")


def test_a_node_whose_start_was_never_recorded_is_found(cluster: Cluster) -> None:
    group = cluster.group(0)
    cluster.pid_file(0).unlink()
    try:
        cluster.up()
        cluster.down()
        assert not group_alive(group)
    finally:
        if group_alive(group):
            cluster.pid_file(0).write_text(f"{group}\n")


def test_up_spares_another_clusters_client_file(shared: Cluster, tmp_path: Path) -> None:
    text = (shared.dir / "client.toml").read_text()
    (tmp_path / "client.toml").write_text(text)
    other = Cluster(tmp_path)
    try:
        assert "client.toml exists" in other.up("--nodes", 4, "--capacity", "128MiB", code=REFUSED).err
    finally:
        other.close()
    assert (tmp_path / "client.toml").read_text() == text


def test_the_tests_kill_no_stranger_that_has_a_dead_nodes_id(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path)
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE, start_new_session=True) as stranger:
        cluster.pid_file(0).write_text(f"{stranger.pid}\n")
        os.utime(cluster.pid_file(0), (0, 0))
        cluster.close()
    assert stranger.returncode == 0


def test_a_bad_configuration_is_named_as_the_user_knows_it(shared: Cluster, tmp_path: Path) -> None:
    (tmp_path / "cluster.toml").touch()
    said = Command([str(BIN / "cairn"), "up", str(tmp_path)], shared.env).finish(INVALID).err
    assert "/cluster.toml: secret is missing" in said
