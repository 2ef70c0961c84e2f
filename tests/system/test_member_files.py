"""Changes of the nodes may be interrupted, repeated and made at once. cluster.toml still says what is so."""

import fcntl
import os
import tomllib
from pathlib import Path
from typing import Any

import pytest
from faults.cluster import Cluster, wait_for
from support import INVALID, REFUSED, Start
from test_members import admin, numbers, other_address
from trees import ACCESS_LIST, access_list


@pytest.fixture
def cluster(start: Start) -> Cluster:
    return start("--nodes", 4, "--capacity", "128MiB")


def entries(cluster: Cluster) -> list[dict[str, Any]]:
    return list(tomllib.loads((cluster.dir / "cluster.toml").read_text())["node"])


def test_a_new_node_has_the_http_port_that_goes_with_its_port(cluster: Cluster) -> None:
    admin(cluster, "add", other_address(cluster, 2))
    assert entries(cluster)[4].get("http_port") == entries(cluster)[2]["http_port"]


def test_an_edit_keeps_who_may_read_the_files(cluster: Cluster) -> None:
    files, readers = [cluster.dir / "cluster.toml", cluster.dir / "client.toml"], access_list(4, group=0)
    for file in files:
        os.setxattr(file, ACCESS_LIST, readers)
    admin(cluster, "add", address := other_address(cluster, 2))
    assert all(address in file.read_text() and os.getxattr(file, ACCESS_LIST) == readers for file in files)


def test_two_adds_at_once_take_turns(cluster: Cluster) -> None:
    addresses, file = [other_address(cluster, node) for node in (0, 1)], cluster.dir / "cluster.toml"
    with open(f"{file}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        adds = [cluster.spawn("add", address, "--config", file) for address in addresses]

        def waits(pid: int) -> bool:
            waiting = [line for line in Path("/proc/locks").read_text().splitlines() if "->" in line]
            return any(f" {pid} " in line for line in waiting)

        wait_for("both", lambda: all(waits(add.process.pid) or not add.running for add in adds))
        assert len(entries(cluster)) == 4
    assert sorted(add.finish(None).code for add in adds) == [0, REFUSED]
    for address in addresses:
        admin(cluster, "add", address)
    listed = [entry["address"] for entry in entries(cluster)]
    assert sorted(listed[4:]) == sorted(addresses)
    assert listed == [node["address"] for node in cluster.status()["nodes"]]


def test_up_finishes_an_add_that_only_the_catalog_has(cluster: Cluster) -> None:
    file, clients = cluster.dir / "cluster.toml", cluster.dir / "client.toml"
    before = file.read_text(), clients.read_text()
    admin(cluster, "add", other_address(cluster, 0))
    file.rename(f"{file}.new")
    file.touch(0o600)
    file.write_text(before[0])
    clients.write_text(before[1])
    assert "5 nodes are serving" in cluster.up("--nodes", 5).text
    assert len(entries(cluster)) == 5 and other_address(cluster, 0) in clients.read_text()


def test_a_repeated_add_refuses_flags_that_it_would_ignore(cluster: Cluster) -> None:
    address = other_address(cluster, 0)
    flags = {"--rack": "r1", "--host": "h1", "--capacity": "32MiB", "--folder": "/a1", "--disk": "/d1"}
    words = [word for pair in flags.items() for word in pair]
    for _ in range(2):
        admin(cluster, "add", address, *words)
    for flag, value in flags.items():
        assert flag in admin(cluster, "add", address, flag, value.replace("1", "2").replace("32", "64"),
                             code=REFUSED)


def test_retire_replaces_a_default_that_is_spelled_out(cluster: Cluster) -> None:
    admin(cluster, "add", other_address(cluster, 0))
    file = cluster.dir / "cluster.toml"
    file.write_text(file.read_text().replace("\n[[node]]\n", "\n[[node]]\nretired = false\n"))
    admin(cluster, "retire", 4)
    assert [entry["retired"] for entry in entries(cluster)] == [False] * 4 + [True]


def test_up_spares_a_retired_nodes_folder_that_another_uses(cluster: Cluster) -> None:
    admin(cluster, "add", other_address(cluster, 0))
    admin(cluster, "retire", 4)
    admin(cluster, "add", other_address(cluster, 1), "--folder", cluster.dir / "node-4")
    cluster.up()
    assert (cluster.dir / "node-4/node-5/map").exists() and numbers(cluster) == [0, 1, 2, 3, 5]


def test_a_retired_host_that_is_added_again_needs_its_rack(cluster: Cluster) -> None:
    admin(cluster, "add", other_address(cluster, 0), "--rack", "a")
    admin(cluster, "add", last := other_address(cluster, 1), "--rack", "b")
    admin(cluster, "retire", 5)
    assert "--rack" in admin(cluster, "add", last, code=INVALID)
