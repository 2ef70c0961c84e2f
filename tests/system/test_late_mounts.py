"""A disk that is mounted after its node has started hides nothing that the cluster has acknowledged."""

import re
import shutil
import subprocess
from pathlib import Path

import pytest
from faults.cluster import wait_for
from support import UNAVAILABLE, MiB, Start, check, drain_held, keep_unpersisted, put


@pytest.mark.parametrize("running", [False, True])
def test_a_node_takes_the_folder_that_is_mounted_over_its_own(start: Start, tmp_path: Path,
                                                              running: bool) -> None:
    point, device = tmp_path / "point", tmp_path / "device"
    cluster = start("--nodes", 4, "--capacity", "256MiB")
    with drain_held(cluster):
        put(cluster, "r", 1, 4 * MiB)
        keep_unpersisted(cluster)
    cluster.kill(*range(4))
    point.mkdir()
    device.mkdir()
    for node in range(4):
        cluster.node_dir(node).rename(device / f"node-{node}")
    config = cluster.dir / "cluster.toml"
    config.write_text(re.sub(r'(?m)^folder = "', f'folder = "{point}/', config.read_text()))
    for node in range(4):
        if running:
            (point / f"node-{node}").mkdir()
            (point / f"node-{node}/new").touch()
        cluster.start_node(node, "unshare", "-rm")
    problem = "the catalog is lost" if running else "is blank"
    cluster.wait_status("the empty folders", lambda status: problem in str(status["problems"]))

    for node in range(4):
        subprocess.run(["nsenter", f"-t{cluster.group(node)}", "-U", "-m", "--preserve-credentials",
                        "mount", "--bind", device, point], check=True)
    cluster.wait_healthy()
    check(cluster, "r", 1, 4 * MiB)


class Hosts:
    """A cluster whose folders are on a disk, which each node has mounted or not."""

    def __init__(self, start: Start, tmp_path: Path, nodes: int, old_contents: bool = False) -> None:
        self.point, self.device, self.archive = (tmp_path / name for name in ("point", "device", "archive"))
        capacity = f"{max(256, 32 * nodes)}MiB"
        self.cluster = cluster = start("--nodes", nodes, "--capacity", capacity, "--archive", self.archive)
        self.all = range(nodes)
        self.var = f"mount --rbind {tmp_path} {tmp_path}"
        if old_contents:  # A folder that has no map yet counts as new.
            wait_for("the maps", lambda: all((cluster.node_dir(node) / "map").exists() for node in self.all))
        cluster.kill(*self.all)
        self.point.mkdir()
        self.device.mkdir()
        for node in self.all:
            cluster.node_dir(node).rename(self.device / f"node-{node}")
        self.edit('folder = "', f'folder = "{self.point}/')
        if old_contents:
            # They have run on a file system above, such as /var, and remember that.
            shutil.copytree(self.device, self.point, dirs_exist_ok=True)
            self.boot(*self.all, mounted=False, bare=self.var)
            self.await_known(self.point)
            cluster.kill(*self.all)
            shutil.rmtree(self.device)
            shutil.copytree(self.point, self.device)
        self.boot(*self.all, mounted=True)
        self.await_known(self.device)
        # Each entry has it in its folder, and as its mount point.
        wait_for("the mount points to be archived", lambda: (
            (self.archive / "mounts").read_bytes().count(bytes(self.point)) >= 2 * nodes))

    def await_known(self, top: Path) -> None:
        self.cluster.wait_healthy()
        files = [self.archive / "mounts", *(top / f"node-{node}/mounts" for node in self.all)]
        folders = [f"{self.point}/node-{node}".encode() for node in self.all]
        wait_for("the mounts to be known", lambda: all(
            file.exists() and all(folder in file.read_bytes() for folder in folders) for file in files))

    def edit(self, old: str, new: str) -> None:
        config = self.cluster.dir / "cluster.toml"
        config.write_text(config.read_text().replace(old, new))

    def boot(self, *nodes: int, mounted: bool, bare: str = "true") -> None:
        before = f"mount --bind {self.device} {self.point}" if mounted else bare
        for node in nodes:
            self.cluster.start_node(node, "unshare", "-rm", "sh", "-c", f'{before} && exec "$@"', "sh")

    def call_new(self, *nodes: int) -> None:
        """The operator's wrong word that the bare folders are on new disks."""
        for node in nodes:
            (self.point / f"node-{node}").mkdir()
            (self.point / f"node-{node}/new").touch()

    def mount(self, *nodes: int) -> None:
        for node in nodes:
            subprocess.run(["nsenter", f"-t{self.cluster.group(node)}", "-U", "-m", "--preserve-credentials",
                            "mount", "--bind", self.device, self.point], check=True)

    def await_refusal(self, *nodes: int) -> None:
        self.cluster.wait_status("the bare folders", lambda status: all(
            f"{self.point}/node-{node} has been on a disk" in str(status["problems"]) for node in nodes))


@pytest.mark.parametrize("first", ["the mounted", "the bare"])
def test_the_other_nodes_know_a_bare_folder(start: Start, tmp_path: Path, first: str) -> None:
    hosts, late = Hosts(start, tmp_path, 8), (5, 6, 7)
    cluster = hosts.cluster
    cluster.kill(*hosts.all)
    hosts.archive.rename(tmp_path / "away")
    hosts.call_new(*late)
    if first == "the bare":
        hosts.boot(*late, mounted=False)
        cluster.wait_status("their start", lambda status: all(
            status["nodes"][node]["reachable"] for node in late))
    hosts.boot(*range(5), mounted=True)
    if first == "the mounted":
        cluster.wait_status("their start", lambda status: all(
            node["reachable"] for node in status["nodes"][:5]))
        hosts.boot(*late, mounted=False)
    hosts.await_refusal(*late)
    (tmp_path / "away").rename(hosts.archive)
    put(cluster, "r", 1, 4 * MiB)
    hosts.mount(*late)
    cluster.wait_status("all nodes", lambda status: all(node["serving"] for node in status["nodes"]))
    check(cluster, "r", 1, 4 * MiB)


def test_the_archive_knows_that_all_folders_are_bare(start: Start, tmp_path: Path) -> None:
    hosts = Hosts(start, tmp_path, 4)
    cluster = hosts.cluster
    hosts.archive.rename(tmp_path / "away")
    put(cluster, "r", 1, 4 * MiB)
    cluster.kill(*hosts.all)
    hosts.call_new(*hosts.all)
    hosts.boot(*hosts.all, mounted=False)
    cluster.wait_status("their start", lambda status: all(node["reachable"] for node in status["nodes"]))
    (tmp_path / "away").rename(hosts.archive)
    hosts.await_refusal(*hosts.all)
    assert "mount that disk" in cluster.run("recover", "--yes", "--timeout", "5s", code=UNAVAILABLE).err
    hosts.mount(*hosts.all)
    cluster.wait_healthy()
    check(cluster, "r", 1, 4 * MiB)


def test_old_contents_below_the_mount_points_do_not_serve(start: Start, tmp_path: Path) -> None:
    hosts = Hosts(start, tmp_path, 4, old_contents=True)
    cluster = hosts.cluster
    hosts.archive.rename(tmp_path / "away")
    put(cluster, "r", 1, 4 * MiB)
    cluster.kill(*hosts.all)
    (tmp_path / "away").rename(hosts.archive)
    # Three can elect, and then stop at once. So a fourth may start too late to be told, until they are back.
    hosts.boot(0, 1, 2, mounted=False, bare=hosts.var)
    cluster.run("newest", "r", "--timeout", "10s", code=UNAVAILABLE)
    hosts.await_refusal(0, 1, 2)
    hosts.boot(3, mounted=False, bare=hosts.var)
    cluster.wait_status("its start", lambda status: status["nodes"][3]["reachable"])
    cluster.run("newest", "r", "--timeout", "2s", code=UNAVAILABLE)
    hosts.mount(0, 1, 2)
    hosts.await_refusal(3)
    hosts.mount(3)
    cluster.wait_healthy()
    check(cluster, "r", 1, 4 * MiB)


@pytest.mark.parametrize("bound", ["onto itself", "from the host"])
def test_a_bare_folder_is_known_behind_a_bind_mount(start: Start, tmp_path: Path, bound: str) -> None:
    hosts = Hosts(start, tmp_path, 4)
    # A volume's source has the host's mount point in front of its path on the disk.
    source = hosts.point if bound == "onto itself" else tmp_path / "nvme" / hosts.device.relative_to("/")
    source.mkdir(parents=True, exist_ok=True)
    hosts.cluster.kill(2)
    hosts.boot(2, mounted=False, bare=f"mount --bind {source} {hosts.point}")
    hosts.await_refusal(2)
    hosts.mount(2)
    hosts.cluster.wait_healthy()


@pytest.mark.parametrize("way", ["a new disk", "another folder", "a copy"])
def test_a_node_goes_on_without_its_old_disk(start: Start, tmp_path: Path, way: str) -> None:
    hosts = Hosts(start, tmp_path, 4)
    cluster = hosts.cluster
    cluster.kill(2)
    hosts.boot(2, mounted=False)
    hosts.await_refusal(2)
    cluster.kill(2)
    if way == "a new disk":
        shutil.rmtree(hosts.device / "node-2")
    elif way == "another folder":
        (hosts.point / "node-2").rename(hosts.point / "other")
        hosts.edit(f"{hosts.point}/node-2", f"{hosts.point}/other")
    else:
        shutil.rmtree(hosts.point / "node-2")
        shutil.copytree(hosts.device / "node-2", hosts.point / "node-2")
    for _ in range(2):
        hosts.boot(2, mounted=way == "a new disk")
        cluster.wait_healthy()
        cluster.kill(2)
