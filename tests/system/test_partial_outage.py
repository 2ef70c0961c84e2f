"""What eviction does when one node's link, one version's objects or the archive's listings fail."""

import contextlib
import re
import select
import socket
import threading
import time
import tomllib
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import unquote_to_bytes

import pytest
from faults.cluster import Cluster, remove_in_use
from support import FULL, MiB, Start, block, check, content, drain_held, put, put_cold, start_put, start_rank

NODES = (0, 1, 2, 3)
SIZE = 6 * MiB


class Relay:
    """A way to the object service that can go silent, delay, deny or fail requests, or hang listings."""

    def __init__(self, cluster: Cluster, listener: socket.socket):
        self.cluster = cluster
        self.listener = listener
        self.flowing = threading.Event()
        self.flowing.set()
        self.denied = b""
        self.bad: set[bytes] = set()  # Objects that fail until they are written again.
        self.cures = True  # Otherwise they go on failing.
        self.uploads_of_bad = 0
        self.bad_methods = {b"HEAD", b"GET"}
        self.bad_answer = b"500 Error", b"InternalError"
        self.latency = 0.0
        self.hung_listings: list[bytes] | None = None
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

    def spoil(self, *files: Path) -> None:
        self.bad |= {bytes(file.relative_to(self.cluster.dir / "archive/cairn")) for file in files}

    def accept(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self.carry, args=[self.listener.accept()[0]], daemon=True).start()

    def carry(self, near: socket.socket) -> None:
        address = "127.0.0.1", int(self.endpoint.rsplit(":", 1)[1])
        with contextlib.suppress(OSError), near, socket.create_connection(address) as far:
            while data := (side := select.select([near, far], [], [])[0][0]).recv(MiB):
                self.flowing.wait()
                if side is near and (asked := re.match(rb"(HEAD|GET|PUT) /cairn/([^ ?]+)", data)):
                    if asked[1] in self.bad_methods and asked[2] in self.bad:
                        status, code = self.bad_answer
                        body = b"<Error><Code>%s</Code></Error>" % code if asked[1] != b"HEAD" else b""
                        head = b"HTTP/1.1 %s\r\nContent-Length: %d\r\n\r\n" % (status, len(body))
                        near.sendall(head + body)
                        return
                    if asked[1] == b"PUT" and asked[2] in self.bad:
                        self.uploads_of_bad += 1
                        self.bad -= {asked[2]} if self.cures else set()
                if side is near and data.startswith((b"HEAD ", b"GET ")):
                    if self.denied and self.denied in data.split(b"\r\n")[0]:
                        near.sendall(b"HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n")
                        return
                    lists_packs = re.search(rb"prefix=[^& ]*data/\w{16}/\w\w/", unquote_to_bytes(data))
                    if lists_packs and self.hung_listings is not None:
                        self.hung_listings.append(data)
                        continue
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


def save(cluster: Cluster, version: int, size: int = SIZE) -> Path:
    """Returns its folder in the archive."""
    data = cluster.dir / "archive/cairn/data"
    before = set(data.glob("*"))
    put(cluster, "r", version, size)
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
        remove_in_use(folders[version])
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
        remove_in_use(folders[version])
    cluster.run("put", "other", 1, large)
    relay.latency = 0
    for version in purged:
        check(cluster, "r", version, SIZE)


def test_a_version_that_nobody_can_look_for_is_evicted_last(cluster: Cluster, relay: Relay) -> None:
    relay.serve(*NODES)
    folder = save(cluster, 1)
    relay.denied = folder.name.encode()
    remove_in_use(folder)
    for version in range(2, 15):
        save(cluster, version)
    relay.denied = b""
    check(cluster, "r", 1, SIZE)


def test_a_version_that_nobody_can_look_for_stays_though_it_is_the_only_room(cluster: Cluster,
                                                                             relay: Relay) -> None:
    relay.serve(*NODES)
    put_cold(cluster, "cold", 1, 30 * MiB)
    folder = save(cluster, 1, 48 * MiB)
    relay.denied = folder.name.encode()
    remove_in_use(folder)
    put(cluster, "r", 2, 48 * MiB, "--when-full", "refuse", code=FULL)
    writer = start_put(cluster, "r", 2, 48 * MiB)
    cluster.wait_status("the refusal to be named", lambda now: any(
        "evict only what they can see" in line and "403" in line for line in now["problems"]))
    check(cluster, "cold", 1, 30 * MiB)  # Its staged copies find no room.
    check(cluster, "r", 1, 48 * MiB)
    relay.denied = b""
    writer.finish()
    check(cluster, "r", 1, 48 * MiB)


def test_commits_wait_while_no_pack_can_be_read_and_then_go_on(cluster: Cluster, relay: Relay) -> None:
    relay.serve(*NODES)
    for version in range(1, 11):
        save(cluster, version)
    relay.denied = b"/data/"
    writer = start_put(cluster, "r", 11, 5 * SIZE)
    cluster.wait_status("the wait", lambda now: any("evict only what" in line for line in now["problems"]))
    assert writer.running
    relay.denied = b""
    writer.finish()
    check(cluster, "r", 11, 5 * SIZE)


def test_looks_and_the_drain_go_on_while_waiting_shards_fill_the_nodes_memory(start: Start) -> None:
    """The oldest version is denied, so only the drain of the next can make the room."""
    cluster = start("--nodes", 4, "--capacity", "384MiB")
    config = cluster.dir / "cluster.toml"
    config.write_text(re.sub("node_memory = .*", 'node_memory = "32MiB"', config.read_text()))
    with socket.create_server(("127.0.0.1", 0)) as listener:
        relay = Relay(cluster, listener)
        relay.serve(*NODES)
        relay.denied = save(cluster, 1, 96 * MiB).name.encode()
        with drain_held(cluster):
            put(cluster, "r", 2, 80 * MiB)
            ranks = [start_rank(cluster, "other", 1, rank, 6, size=12 * MiB) for rank in range(6)]
            cluster.wait_status("the wait", lambda now: "evict only what" in str(now["problems"]))
        for rank in ranks:
            rank.finish()
        check(cluster, "r", 1, 96 * MiB)
        listener.shutdown(socket.SHUT_RDWR)


def test_packs_are_asked_for_by_name_where_listings_hang(cluster: Cluster, relay: Relay) -> None:
    relay.serve(*NODES)
    relay.hung_listings = []
    cluster.run(320, program="packs_probe")
    cluster.run("persist", "r", 1)
    assert relay.hung_listings
    lost = {rank: cluster.run("get", "r", 1, f"rank-{rank}").out for rank in range(40, 320, 40)}
    large = block(cluster, "data", content("other", 1, 54 * MiB))
    for rank in lost:
        pack, = (cluster.dir / "archive/cairn/data").glob(f"*/*/{rank}-*")
        pack.unlink()
    cluster.run("put", "other", 1, large)
    assert {rank: cluster.run("get", "r", 1, f"rank-{rank}").out for rank in lost} == lost
