"""What the writer of tests/formats and its test share."""

import contextlib
import fcntl
import os
import socket
import struct
import tempfile
from collections.abc import Iterator
from pathlib import Path

from faults.cluster import ROOT

SAMPLES = ROOT / "tests" / "formats"
# A catalog remembers its members' addresses, so a sample's cluster cannot take free ones.
HOSTS = [f"127.77.0.{number}:17420" for number in range(1, 5)]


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
