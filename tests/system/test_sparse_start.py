"""The guards of a start hold in a cluster so large that a node first asks only a few others."""

import shutil
from pathlib import Path

from faults.cluster import wait_for
from support import MiB, Start, check, put
from test_blank_folders import await_waiting, start_nodes
from test_late_mounts import Hosts

NODES = 34


def test_blank_folders_count_though_they_are_no_neighbours(start: Start, tmp_path: Path) -> None:
    cluster = start("--nodes", NODES, "--capacity", "1GiB", "--archive", tmp_path / "archive")
    put(cluster, "r", 1, MiB)
    cluster.run("persist", "r", 1)
    cluster.wait_healthy()
    blank = 10, 17, 24
    cluster.kill(*blank)
    shutil.move(cluster.node_dir(10), tmp_path / "disk")
    cluster.wipe(17, 24)
    start_nodes(cluster, *blank)
    await_waiting(cluster, *blank)
    with cluster.paused(10):
        shutil.move(tmp_path / "disk", cluster.node_dir(10))
    cluster.wait_serving()
    check(cluster, "r", 1, MiB)


class ManyHosts(Hosts):
    def await_known(self, top: Path) -> None:
        self.cluster.wait_healthy()
        wait_for("the next nodes to know", lambda: all(
            f"{self.point}/node-{node}".encode() in (top / f"node-{node + 9}/mounts").read_bytes()
            for node in (20, 21, 22)))


def test_far_nodes_know_a_row_of_bare_folders(start: Start, tmp_path: Path) -> None:
    hosts, late = ManyHosts(start, tmp_path, NODES), (20, 21, 22)
    hosts.cluster.kill(*late)
    hosts.archive.rename(tmp_path / "away")
    hosts.call_new(*late)
    hosts.boot(*late, mounted=False)
    hosts.await_refusal(*late)
    assert not list(hosts.point.glob("node-*/map"))
    hosts.mount(*late)
    hosts.cluster.wait_serving()
