"""Reads from an archive that loses power just after it took the request. It needs a network namespace."""

import contextlib
import socket
import sys
import tomllib
import urllib.parse
from pathlib import Path

from faults.cluster import PATIENCE_S, Cluster
from support import KiB, content, put

TCP_REPAIR = 19  # A socket with this option closes without a packet.


def forget_a_request(door: socket.socket) -> None:
    door.settimeout(PATIENCE_S)
    connection, _ = door.accept()
    with connection, connection.makefile("rb") as request:
        assert request.readline().startswith(b"GET ")
        while request.readline().strip():
            pass
        # Without an acknowledgement the client's kernel would repeat the request, and so learn of the loss.
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 1)
        connection.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)


def main(cluster: Cluster) -> None:
    cluster.up("--nodes", 4, "--capacity", "256MiB")
    put(cluster, "r", 1, KiB)
    cluster.run("persist", "r", 1)
    cluster.down()
    config = cluster.dir / "cluster.toml"
    port = urllib.parse.urlsplit(tomllib.loads(config.read_text())["archive"]["endpoint"]).port
    with socket.create_server(("127.0.0.1", port)) as door:
        # The timeout outlasts the test, so it is not what ends the wait.
        reader = cluster.spawn("get", "r", 1, "data", "--archive", config, "--timeout", "1h")
        forget_a_request(door)
    cluster.up()
    print("the right bytes" if reader.finish().out == content("r", 1, KiB) else "other bytes")


if __name__ == "__main__":
    with contextlib.closing(Cluster(Path(sys.argv[1]))) as own:
        main(own)
    assert not own.crashes(), own.crashes()
