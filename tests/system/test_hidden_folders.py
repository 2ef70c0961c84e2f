"""Nodes that start on bare folders in turn look like replaced disks. Their late mounts still lose nothing."""

import shutil
import subprocess
from pathlib import Path
from typing import Any

import pytest
from faults.cluster import wait_for
from support import UNAVAILABLE, MiB, Start, check, drain_held, keep_unpersisted, newest, put

ALL = tuple(range(6))


class Move:
    """The folders are moved to disks, one node at a time, and nobody mounts those."""

    def __init__(self, start: Start, tmp_path: Path) -> None:
        self.point, self.device = tmp_path / "point", tmp_path / "device"
        self.cluster = cluster = start("--nodes", len(ALL), "--capacity", "256MiB")
        cluster.kill(*ALL)
        self.point.mkdir()
        self.device.mkdir()
        for node in ALL:
            cluster.node_dir(node).rename(self.point / f"node-{node}")
        config = cluster.dir / "cluster.toml"
        config.write_text(config.read_text().replace('folder = "', f'folder = "{self.point}/'))
        self.boot(*ALL)
        put(cluster, "r", 1, MiB)
        cluster.run("persist", "r", 1)
        cluster.wait_healthy()

    def boot(self, *nodes: int, mounted: bool = False) -> None:
        before = f"mount --bind {self.device} {self.point}" if mounted else "true"
        for node in nodes:
            self.cluster.start_node(node, "unshare", "-rm", "sh", "-c", f'{before} && exec "$@"', "sh")

    def move(self, node: int) -> None:
        self.cluster.kill(node)
        (self.point / f"node-{node}").rename(self.device / f"node-{node}")
        self.boot(node)

    def in_turn(self, *nodes: int) -> None:
        """Version 2 then lies on the bare folders."""
        for node in nodes:
            self.move(node)
            wait_for("its start", (self.point / f"node-{node}/map").exists)
            self.cluster.wait_healthy()
        wait_for("the archive to know", lambda: not list(self.point.glob("*/unrecorded")))
        with drain_held(self.cluster):
            put(self.cluster, "r", 2, 4 * MiB)
            for node in ALL:  # The notes are looked for there.
                self.cluster.node_dir(node).symlink_to(self.point / f"node-{node}")
            keep_unpersisted(self.cluster)

    def on_hosts(self, nodes: tuple[int, ...], *command: str | Path) -> None:
        for node in nodes:
            subprocess.run(["nsenter", f"-t{self.cluster.group(node)}", "-U", "-m", "--preserve-credentials",
                            *command], check=True)


def is_hidden(node: dict[str, Any]) -> bool:
    return "hides a later folder" in node["problem"]


@pytest.mark.parametrize("late", [(3, 4, 5), ALL], ids=["three", "all"])
@pytest.mark.parametrize("when", ["while they run", "at a restart"])
def test_a_late_mount_does_not_put_the_old_folders_back(start: Start, tmp_path: Path, late: tuple[int, ...],
                                                        when: str) -> None:
    hosts = Move(start, tmp_path)
    cluster = hosts.cluster
    hosts.in_turn(*late)
    if when == "at a restart":
        cluster.kill(*late)
        hosts.boot(*late, mounted=True)
    else:
        with cluster.paused(*late):
            hosts.on_hosts(late, "mount", "--bind", hosts.device, hosts.point)
    # Those that start last may find nobody left to tell them, but they are too few to serve.
    cluster.wait_status("the hidden folders", lambda status: sum(map(is_hidden, status["nodes"])) >= 3)
    cluster.run("get", "r", 2, "data", "--timeout", "2s", code=UNAVAILABLE)
    assert "accepts the loss" not in str(cluster.status())

    hosts.on_hosts(late, "umount", "--lazy", hosts.point)
    cluster.wait_serving()
    assert newest(cluster, "r") == 2
    check(cluster, "r", 2, 4 * MiB)


@pytest.mark.parametrize("disk", ["with a copy of the later folder", "emptied"])
def test_the_disk_can_still_be_taken(start: Start, tmp_path: Path, disk: str) -> None:
    hosts = Move(start, tmp_path)
    cluster = hosts.cluster
    hosts.in_turn(5)
    hosts.on_hosts((5,), "mount", "--bind", hosts.device, hosts.point)
    cluster.wait_status("the hidden folder", lambda status: is_hidden(status["nodes"][5]))
    cluster.kill(5)
    shutil.rmtree(hosts.device / "node-5")
    if disk != "emptied":
        shutil.copytree(hosts.point / "node-5", hosts.device / "node-5")
    for _ in range(2):
        hosts.boot(5, mounted=True)
        cluster.wait_serving()
        check(cluster, "r", 2, 4 * MiB)
        cluster.kill(5)


def test_in_an_outage_two_older_folders_stand_in_for_the_archive(start: Start, tmp_path: Path) -> None:
    hosts = Move(start, tmp_path)
    cluster, late = hosts.cluster, (2, 3, 4, 5)
    with drain_held(cluster):
        for node in late:
            hosts.move(node)
            wait_for("its start", (hosts.point / f"node-{node}/map").exists)
            cluster.wait_healthy()
        hosts.move(1)
        cluster.wait_status("its wait", lambda status: "has taken note" in status["nodes"][1]["problem"])
        assert not (hosts.point / "node-1").exists()

        cluster.kill(*late)
        hosts.boot(*late, mounted=True)
        cluster.wait_status("the hidden folders", lambda status: all(map(is_hidden, status["nodes"][2:])))
        hosts.on_hosts(late, "umount", "--lazy", hosts.point)
    cluster.wait_healthy()
