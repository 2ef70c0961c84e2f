"""Silence on one node's link, or for one version's objects, is no outage that lets eviction go on unseen."""

import contextlib
import select
import shutil
import socket
import threading
import time
import tomllib
from collections.abc import Iterator
from pathlib import Path

import pytest
from faults.cluster import Cluster
from support import MiB, Start, block, check, content, put

NODES = (0, 1, 2, 3)
SIZE = 6 * MiB


class Relay:
    """A way to the object service that can go silent, delay reads, or deny those of one folder."""

    def __init__(self, cluster: Cluster, listener: socket.socket):
        self.cluster = cluster
        self.listener = listener
        self.flowing = threading.Event()
        self.flowing.set()
        self.denied = b""
        self.latency = 0.0
        usual = (cluster.dir / "cluster.toml").read_text()
        self.endpoint: str = tomllib.loads(usual)["archive"]["endpoint"]
        self.config = cluster.dir / "relayed.toml"
        self.config.write_text(usual.replace(self.endpoint, f"http://127.0.0.1:{listener.getsockname()[1]}"))
        threading.Thread(target=self.accept, daemon=True).start()

    def serve(self, *nodes: int) -> None:
        self.cluster.kill(*nodes)
        for node in nodes:
            self.cluster.start_node(node, config=self.config)
        self.cluster.wait_healthy()

    def accept(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self.carry, args=[self.listener.accept()[0]], daemon=True).start()

    def carry(self, near: socket.socket) -> None:
        address = "127.0.0.1", int(self.endpoint.rsplit(":", 1)[1])
        with contextlib.suppress(OSError), near, socket.create_connection(address) as far:
            while data := (side := select.select([near, far], [], [])[0][0]).recv(MiB):
                self.flowing.wait()
                if side is near and data.startswith((b"HEAD ", b"GET ")):
                    if self.denied and self.denied in data.split(b"\r\n")[0]:
                        near.sendall(b"HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n")
                        return
                    time.sleep(self.latency)
                (far if side is near else near).sendall(data)


@pytest.fixture
def cluster(start: Start) -> Cluster:
    return start("--nodes", 4, "--capacity", "128MiB")


@pytest.fixture
def relay(cluster: Cluster) -> Iterator[Relay]:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        relay = Relay(cluster, listener)
        yield relay
        relay.flowing.set()
        listener.shutdown(socket.SHUT_RDWR)


def save(cluster: Cluster, version: int) -> Path:
    """Returns its folder in the archive."""
    data = cluster.dir / "archive/cairn/data"
    before = set(data.glob("*"))
    put(cluster, "r", version, SIZE)
    cluster.run("persist", "r", version)
    folder, = set(data.glob("*")) - before
    return folder


def test_one_nodes_dead_link_is_no_outage(cluster: Cluster, relay: Relay) -> None:
    relay.serve((cluster.coordinator() + 1) % len(NODES))
    folders = {version: save(cluster, version) for version in range(1, 9)}
    large = block(cluster, "data", content("other", 1, 48 * MiB))
    relay.flowing.clear()
    purged = range(1, 5)
    for version in purged:
        shutil.rmtree(folders[version])
    cluster.run("put", "other", 1, large)
    relay.flowing.set()
    for version in purged:
        check(cluster, "r", version, SIZE)


def test_one_versions_errors_are_no_outage(cluster: Cluster, relay: Relay) -> None:
    relay.serve(*NODES)
    folders = {version: save(cluster, version) for version in range(1, 9)}
    relay.denied = folders[1].name.encode()
    for version in range(9, 13):  # These meet the first's errors.
        save(cluster, version)
    large = block(cluster, "data", content("other", 1, 24 * MiB))
    time.sleep(8)  # Until no other look runs or holds.
    relay.latency = 0.5
    purged = range(5, 9)
    for version in purged:
        shutil.rmtree(folders[version])
    cluster.run("put", "other", 1, large)
    relay.latency = 0
    for version in purged:
        check(cluster, "r", version, SIZE)


def test_a_version_that_nobody_can_look_for_is_evicted_last(cluster: Cluster, relay: Relay) -> None:
    relay.serve(*NODES)
    folder = save(cluster, 1)
    relay.denied = folder.name.encode()
    shutil.rmtree(folder)
    for version in range(2, 15):
        save(cluster, version)
    relay.denied = b""
    check(cluster, "r", 1, SIZE)


def test_commits_go_on_while_no_pack_can_be_read(cluster: Cluster, relay: Relay) -> None:
    relay.serve(*NODES)
    for version in range(1, 11):
        save(cluster, version)
    relay.denied = b"/data/"
    for version in range(11, 16):
        put(cluster, "r", version, SIZE)
    check(cluster, "r", 15, SIZE)
