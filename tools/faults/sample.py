"""What the writers of the stored samples and their tests share."""

import contextlib
import fcntl
import hashlib
import os
import socket
import struct
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from faults.cluster import ROOT, Cluster

SAMPLES = ROOT / "tests" / "formats"


def configure(cluster: Cluster, nodes: int) -> None:
    """Every path is relative, so that the folder can be unpacked anywhere. A catalog remembers its members'
    addresses, so a sample's cluster cannot take free ones."""
    hosts = ",".join(f"127.77.0.{node + 1}:17420" for node in range(nodes))
    cluster.run("init", cluster.dir, "--hosts", hosts, "--folder", "/nodes", "--capacity", "1GiB",
                "--archive", cluster.dir / "archive")
    config = cluster.dir / "cluster.toml"
    config.write_text(config.read_text().replace('"/nodes/', '"').replace(f'"{cluster.dir}/', '"'))


def contents(cluster: Cluster, *flags: object) -> dict[str, Any]:
    """Each readable version's place in its run, its marks, and a digest of each of its blocks."""
    def digest(*command: object) -> str:
        return hashlib.sha256(cluster.run(*command, *flags).out).hexdigest()

    found = {}
    for run in cluster.json("ls", *flags):
        for entry in cluster.json("ls", run, *flags):
            if entry["state"] in ("committed", "persisted"):
                version = entry["version"]
                keys = [block["key"] for block in cluster.json("ls", run, version, *flags)]
                found[f"{run} {version}"] = {
                    **{name: entry[name] for name in ("step", "parent", "abandoned", "pinned", "unfit")},
                    "blocks": {key: digest("get", run, version, key) for key in keys}}
    return found


@contextlib.contextmanager
def sample_addresses() -> Iterator[None]:
    """Waits until no other process uses them."""
    name = Path(tempfile.gettempdir()) / "cairn-sample-addresses.lock"
    lock = os.open(name, os.O_RDONLY | os.O_CREAT, 0o644)
    try:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield
    finally:
        os.close(lock)


def codecs_in(archive: Path) -> set[int]:
    """Of the frames that writers made."""
    codecs = set()
    for pack in archive.glob("data/**/[0-9]*-*"):
        data, at = pack.read_bytes(), 0
        while at < len(data):
            codecs.add(data[at + 13])
            at += struct.unpack_from("<I", data, at + 4)[0]
    return codecs


@contextlib.contextmanager
def own_subnet() -> Iterator[str]:
    """The first three numbers of loopback addresses that no other test is given meanwhile."""
    with socket.socket(socket.AF_UNIX) as held:
        for number in range(256):
            try:
                held.bind(f"\0cairn-test-subnet-127.128.{number}.")
            except OSError:
                continue
            yield f"127.128.{number}."
            return
    raise RuntimeError("every subnet is taken")
