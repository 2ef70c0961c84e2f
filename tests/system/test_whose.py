"""Each folder, disk and port says whose it is, so that a slip in a configuration costs no version."""

import contextlib
import re
import shutil
import subprocess
import tomllib
from pathlib import Path

import pytest
from faults.cluster import Cluster, wait_for
from support import (INVALID, REFUSED, UNAVAILABLE, MiB, Start, check, copy_in_use, drain_held,
                     keep_unpersisted, newest, put, shard_files, start_rank, whole_status)

SMALL = ("--capacity", "256MiB")
HEADING = "\n[[node]]\n"


def private_file(file: Path, text: str) -> Path:
    file.touch(0o600)
    file.write_text(text)
    return file


def config_of(cluster: Cluster) -> str:
    return (cluster.dir / "cluster.toml").read_text()


def addresses(cluster: Cluster) -> list[str]:
    return [node["address"] for node in tomllib.loads(config_of(cluster))["node"]]


def refusal(cluster: Cluster, node: int, config: Path | None = None) -> str:
    """Starts a node that must not serve, and returns its last words."""
    cluster.start_node(node, config=config)
    assert cluster.started[f"node-{node}"].wait(60) == REFUSED
    return (cluster.dir / "logs" / f"node-{node}.log").read_text().splitlines()[-1]


def with_disks(start: Start, disk: Path) -> Cluster:
    """Four nodes, whose shards are in disk/node-I."""
    cluster = start("--nodes", 4, *SMALL)
    cluster.wait_healthy()
    cluster.down()
    for node in range(4):
        shutil.rmtree(cluster.node_dir(node) / "shards")
    (cluster.dir / "cluster.toml").write_text(
        re.sub(r'(?m)^folder = "(node-\d)"', rf'\g<0>\ndisks = ["{disk}/\1"]', config_of(cluster)))
    cluster.up()
    cluster.wait_healthy()
    return cluster


def put_unpersisted(cluster: Cluster) -> None:
    with drain_held(cluster):
        put(cluster, "r", 1, 4 * MiB)
        keep_unpersisted(cluster)


@pytest.mark.parametrize("marked", [True, False], ids=["marked", "of an earlier release"])
@pytest.mark.parametrize("order", [(0, 3, 1, 4, 2), (0, 1, 3, 4)], ids=["sorted anew", "one deleted"])
def test_a_node_keeps_its_number(start: Start, order: tuple[int, ...], marked: bool) -> None:
    cluster = start("--nodes", 5, *SMALL)
    put_unpersisted(cluster)
    wait_for("the maps", lambda: len(list(cluster.dir.glob("node-*/map"))) == 5)
    cluster.kill(*range(5))
    for mark in [] if marked else cluster.dir.glob("node-*/node-name"):
        mark.unlink()
    head, *entries = config_of(cluster).split(HEADING)
    edited = private_file(cluster.dir / "edited.toml", HEADING.join([head, *(entries[i] for i in order)]))
    for node in range(len(order)):
        assert "back in their order" in refusal(cluster, node, edited)
    cluster.up()
    check(cluster, "r", 1, 4 * MiB)


def test_disks_that_were_swapped_are_refused(start: Start, tmp_path: Path) -> None:
    cluster = with_disks(start, tmp_path / "disk")
    cluster.kill(0, 1)
    edited = private_file(cluster.dir / "edited.toml", config_of(cluster).replace("disk/node-", "disk/was-")
                          .replace("was-0", "node-1").replace("was-1", "node-0"))
    assert "disk/node-1 belongs to node 1" in refusal(cluster, 0, edited)


@pytest.mark.parametrize("running", [True, False], ids=["running", "stopped"])
def test_a_trial_with_the_same_archive_does_not_take_the_disks(start: Start, tmp_path: Path,
                                                               running: bool) -> None:
    cluster = with_disks(start, tmp_path / "disk")
    put_unpersisted(cluster)
    trial = private_file(tmp_path / "trial.toml", config_of(cluster).replace('"127.0.0.1:', '"127.0.0.2:'))
    (tmp_path / "node-0").mkdir(mode=0o700)
    (tmp_path / "node-0/new").touch()
    if not running:
        cluster.kill(0)
    said = cluster.run("node", "--config", trial, "--node", 0, code=REFUSED).err
    assert ("another node is using" if running else f"whose folder is {cluster.node_dir(0)}") in said

    # A node that has lost only its folder keeps its disk.
    cluster.up()
    shards = set(tmp_path.glob("disk/node-0/shards/*.shards"))
    cluster.wipe(0)
    cluster.up()
    cluster.wait_healthy()
    assert shards and all(file.exists() for file in shards)


@pytest.mark.parametrize("returns", [True, False], ids=["mounted late", "gone"])
def test_recover_waits_for_disks_that_are_missing(start: Start, tmp_path: Path, returns: bool) -> None:
    disk = tmp_path / "disk"
    disk.symlink_to("real")
    for name in "real", "bare":
        (tmp_path / name).mkdir()

    def mount(name: str) -> None:
        (tmp_path / "link").symlink_to(name)
        (tmp_path / "link").rename(disk)

    cluster = with_disks(start, disk)
    put_unpersisted(cluster)
    for _ in range(2):  # The nodes remember through a second start too.
        cluster.kill(*range(4))
        mount("bare")
        for node in range(4):
            cluster.start_node(node)
        cluster.wait_serving()
        status = cluster.wait_status("the doubt", lambda status: status["versions_awaiting_repair"] == 1)
        assert f"node 3 misses the disk that it had at {disk}/node-3" in str(status["problems"])
    cluster.run("get", "r", 1, "data", "--timeout", "1s", code=UNAVAILABLE)
    assert f"{disk}/node-0 of node 0" in cluster.run("recover", "--yes", code=REFUSED).err
    if returns:
        # A node may write to the disk before it sees that it is another.
        put(cluster, "other", 1, 4 * MiB)
        for file in tmp_path.glob("bare/*/shards/*.shards"):
            with contextlib.suppress(FileNotFoundError):
                shutil.copy(file, tmp_path / "real" / file.relative_to(tmp_path / "bare"))
        cluster.run("persist", "other", 1)
        mount("real")
    else:
        assert "lost: version 1 of r" in cluster.run("recover", "--yes", "--disks-gone").text
    cluster.wait_healthy()
    if returns:
        check(cluster, "r", 1, 4 * MiB)


@pytest.mark.parametrize("other_disks", [0, 1])
def test_no_shard_goes_to_a_bare_mount_point(start: Start, tmp_path: Path, other_disks: int) -> None:
    point, device = tmp_path / "point", tmp_path / "device"
    mount = f"mount --bind {device} {point}"
    cluster = with_disks(start, point)
    cluster.kill(*range(4))
    point.rename(device)
    point.mkdir()
    if other_disks:
        (cluster.dir / "cluster.toml").write_text(
            re.sub(r'(?m)^(disks = .*/(node-\d)")', rf'\1, "{tmp_path}/other/\2"', config_of(cluster)))

    def boot(before: str, *nodes: int) -> None:
        for node in nodes:
            cluster.start_node(node, "unshare", "-rm", "sh", "-c", f'{before} && exec "$@"', "sh")

    def said(node: int) -> bool:
        return f"nothing is mounted at {point}" in (cluster.dir / "logs" / f"node-{node}.log").read_text()

    boot(mount, *range(4))
    cluster.wait_healthy()
    cluster.kill(*range(4))
    boot("true", *range(4))
    wait_for("the nodes' word", lambda: all(map(said, range(4))) or list(point.glob("*/shards")))
    assert not list(point.iterdir())
    if other_disks:
        put_unpersisted(cluster)
        cluster.wait_status("the disk", lambda status: "node 3 has lost a disk" in str(status["problems"]))
        assert not list(point.iterdir())
    for node in range(4):
        subprocess.run(["nsenter", f"-t{cluster.group(node)}", "-U", "-m", "--preserve-credentials",
                        *mount.split()], check=True)
    cluster.wait_status("all disks", lambda status: all(
        node["serving"] and not node["lost_disks"] for node in status["nodes"]))
    put(cluster, "r", 2, 4 * MiB)
    check(cluster, "r", 1 if other_disks else 2, 4 * MiB)

    # A new disk in its place is taken with no more ado.
    cluster.wait_healthy()
    cluster.kill(2)
    shutil.rmtree(device / "node-2")
    boot(mount, 2)
    cluster.wait_healthy()
    assert (device / "node-2/shards").exists()


def test_an_upgraded_node_waits_for_a_disk_that_has_no_shards(start: Start, tmp_path: Path) -> None:
    disk = tmp_path / "disk"
    cluster = with_disks(start, disk)
    put_unpersisted(cluster)
    cluster.kill(*range(4))
    for mark in list(tmp_path.rglob("node-name")):
        mark.unlink()
    disk.rename(tmp_path / "unmounted")
    for node in range(4):
        cluster.start_node(node)
    logs = list(cluster.dir.glob("logs/node-*.log"))
    wait_for("their word", lambda: disk.exists() or all("is not used" in log.read_text() for log in logs))
    assert not disk.exists()
    (tmp_path / "unmounted").rename(disk)
    cluster.wait_healthy()
    check(cluster, "r", 1, 4 * MiB)


def test_a_disk_that_was_replaced_is_forgotten_once_it_is_rebuilt(start: Start, tmp_path: Path) -> None:
    cluster = with_disks(start, tmp_path / "disk")
    put_unpersisted(cluster)
    cluster.kill(2)
    shutil.rmtree(tmp_path / "disk/node-2")
    cluster.up()
    cluster.wait_healthy()
    assert cluster.run("recover", "--yes").text == "Nothing to recover.\n"
    assert cluster.json("verify", "r", 1)["bad_shards"] == 0


def test_up_keeps_folders_that_lie_elsewhere(start: Start, tmp_path: Path) -> None:
    cluster = start("--nodes", 4, *SMALL)
    put_unpersisted(cluster)
    cluster.down()
    for node in range(4):
        cluster.node_dir(node).rename(tmp_path / f"node-{node}")
    (cluster.dir / "cluster.toml").write_text(config_of(cluster).replace('folder = "', 'folder = "../'))
    assert "5 nodes are serving" in cluster.up("--nodes", 5).text
    check(cluster, "r", 1, 4 * MiB)


def test_an_added_node_moves_with_its_cluster(start: Start, tmp_path: Path) -> None:
    cluster = start("--nodes", 4, *SMALL)
    cluster.run("add", "127.0.0.2", "--config", cluster.dir / "cluster.toml")
    cluster.up()
    cluster.wait_healthy()
    put_unpersisted(cluster)
    cluster.down()
    before = cluster.dir
    cluster.dir = before.rename(tmp_path / "moved")
    cluster.env["CAIRN_CONFIG"] = str(cluster.dir / "client.toml")
    right = config_of(cluster)
    (cluster.dir / "cluster.toml").write_text(right.replace('"node-4"', f'"{before}/node-4"'))
    assert 'set folder = "node-4"' in cluster.up(code=REFUSED).err
    (cluster.dir / "cluster.toml").write_text(right)
    cluster.up()
    assert shard_files(cluster, 4) and not before.exists()


@pytest.mark.parametrize("left_out", [0, 3])
def test_a_client_whose_list_is_out_of_order_is_told_so(shared: Cluster, run: str, tmp_path: Path,
                                                        left_out: int) -> None:
    put(shared, run, 1, MiB)
    text = (shared.dir / "client.toml").read_text().replace(f'  "{addresses(shared)[left_out]}",\n', "")
    edited = private_file(tmp_path / "edited.toml", text)
    for done in (shared.run("get", run, 1, "data", "--config", edited, code=REFUSED),
                 shared.run("status", "--config", edited, code=REFUSED),
                 put(shared, run, 2, 100, "--config", edited, code=REFUSED)):
        assert "in the order of their numbers" in done.err


def test_a_client_may_know_the_hosts_by_other_names(shared: Cluster, run: str, tmp_path: Path) -> None:
    text = (shared.dir / "client.toml").read_text()
    for version, count in enumerate((1, 3, 4, 5), 1):
        edited = private_file(tmp_path / "edited.toml", text.replace('"127.0.0.1:', '"localhost:', count))
        put(shared, run, version, MiB, "--config", edited)
        assert [node["reachable"] for node in whole_status(shared, "--config", edited)["nodes"]] == [True] * 5


@pytest.mark.parametrize("stranger", ["another secret", "another cluster"])
def test_a_stranger_on_a_port_counts_as_down(start: Start, tmp_path: Path, stranger: str) -> None:
    cluster = start("--nodes", 5, *SMALL)
    put(cluster, "r", 1, MiB)
    cluster.kill(0)
    if stranger == "another secret":
        text = re.sub(r'(?m)^secret = .*', f'secret = "{"n" * 32}"', config_of(cluster))
        cluster.start_node(0, config=private_file(cluster.dir / "stale.toml", text))
    else:
        other = start("--nodes", 4, *SMALL)
        other.wipe(*range(4))
        secret = tomllib.loads(config_of(cluster))["secret"]
        text = re.sub(r'(?m)^secret = .*', f'secret = "{secret}"', config_of(other))
        (other.dir / "cluster.toml").write_text(text.replace(addresses(other)[0], addresses(cluster)[0]))
        other.env["CAIRN_CONFIG"] = str(other.dir / "cluster.toml")
        other.up()
        other.run("recover", "--yes")
    cause = "secret" if stranger == "another secret" else "cluster with other nodes"
    wait_for("the cause", lambda: cause in str(cluster.status().get("problems")), 30)
    for _ in range(20):
        assert newest(cluster, "r") == 1
    check(cluster, "r", 1, MiB)
    for rank in [start_rank(cluster, "r", 2, rank, 12, "--take-over", size=1000) for rank in range(12)]:
        rank.finish(0)


def test_a_twin_on_all_the_ports_answers_no_client(start: Start, tmp_path: Path) -> None:
    cluster, twin = start("--nodes", 4, *SMALL), start("--nodes", 4, *SMALL, "--archive", tmp_path / "twin")
    put(cluster, "r", 1, 1000)
    issued = tmp_path / "issued.toml"
    cluster.run("credential", "issue", "user", "--access", "read", "--all-runs", "--output", issued)
    twin.wipe(*range(4))
    secret = tomllib.loads(config_of(cluster))["secret"]
    text = re.sub(r'(?m)^secret = .*', f'secret = "{secret}"', config_of(twin))
    for own, taken in zip(addresses(twin), addresses(cluster)):
        text = text.replace(f'"{own}"', f'"{taken}"')
    (twin.dir / "cluster.toml").write_text(text)
    twin.env["CAIRN_CONFIG"] = str(twin.dir / "cluster.toml")
    cluster.kill(*range(4))
    twin.up()
    twin.run("recover", "--yes")
    for file in (cluster.dir / "client.toml", issued):
        assert "another cluster" in cluster.run("newest", "r", "--config", file, code=REFUSED).err
    # The files of earlier releases name no cluster.
    nameless = re.sub(r"(?m)^cluster = .*", "", (cluster.dir / "client.toml").read_text())
    file = private_file(tmp_path / "nameless.toml", nameless)
    assert 'cluster = "NAME"' in cluster.run("newest", "r", "--config", file, code=INVALID).err


def test_nodes_start_with_an_archive_from_before_their_recovery(start: Start, tmp_path: Path) -> None:
    archive = tmp_path / "archive"
    cluster = start("--nodes", 4, *SMALL, "--archive", archive)
    put(cluster, "r", 1, 1000)
    cluster.run("persist", "r", 1)
    cluster.wipe(*range(4))
    copy_in_use(archive, tmp_path / "backup")
    cluster.up()
    cluster.run("recover", "--yes")
    cluster.wait_healthy()
    archive.rename(tmp_path / "lost")
    put(cluster, "r", 2, MiB)
    cluster.kill(*range(4))
    (tmp_path / "backup").rename(archive)
    for node in (0, 1):
        cluster.start_node(node)
    cluster.wait_status("the doubt", lambda status: str(status["problems"]).count("this cluster's") == 2)
    cluster.start_node(2)
    check(cluster, "r", 2, MiB)


def test_a_disk_that_cannot_be_locked_is_not_missing(start: Start, tmp_path: Path) -> None:
    cluster = with_disks(start, tmp_path / "disk")
    put_unpersisted(cluster)
    cluster.kill(1)
    (tmp_path / "disk/node-1/lock").unlink()
    (tmp_path / "disk/node-1/lock").mkdir()  # It cannot be opened for writing, as on a read-only disk.
    cluster.start_node(1)
    cluster.wait_healthy()
    assert "is missing" not in (cluster.dir / "logs/node-1.log").read_text()


def test_an_old_client_finds_a_host_under_its_new_number(start: Start, tmp_path: Path) -> None:
    cluster = start("--nodes", 5, *SMALL)
    put(cluster, "r", 1, MiB)
    first = addresses(cluster)[0]
    old = (cluster.dir / "client.toml").read_text()
    admin = ("--config", cluster.dir / "cluster.toml")
    cluster.run("retire", 0, *admin)
    cluster.up()
    cluster.run("add", first, *admin)
    cluster.up()
    cluster.wait_healthy()
    cluster.env["CAIRN_CONFIG"] = str(private_file(tmp_path / "old.toml", old))
    with cluster.paused(*range(1, 5)):
        status = cluster.wait_status("an answer", lambda now: any(node["reachable"] for node in now["nodes"]))
    assert [node["address"] for node in status["nodes"] if node["reachable"]] == [first]
    check(cluster, "r", 1, MiB)


def test_going_back_to_before_a_recovery_frees_the_disks(start: Start, tmp_path: Path) -> None:
    cluster = with_disks(start, tmp_path / "disk")
    archive = cluster.dir / "archive/cairn"

    def recover_on_empty_folders() -> None:
        for node in range(4):
            shutil.rmtree(cluster.node_dir(node))
        cluster.up()
        cluster.run("recover", "--yes")

    cluster.kill(*range(4))
    copy_in_use(archive, tmp_path / "backup")
    recover_on_empty_folders()
    put(cluster, "r", 1, 4 * MiB)
    cluster.run("persist", "r", 1)
    cluster.down()
    shutil.rmtree(archive)
    (tmp_path / "backup").rename(archive)
    recover_on_empty_folders()
    cluster.wait_status("the shards to go", lambda status: not any(
        node["used_bytes"] for node in status["nodes"]))
