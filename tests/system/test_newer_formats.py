"""Whatever a later release may store is refused by name, and left as it is."""

import contextlib
import struct
from collections.abc import Iterator
from pathlib import Path

import pytest
from faults.catalog_store import change_store, records_in, store_file
from faults.cluster import Cluster, wait_for
from support import INVALID, REFUSED, UNAVAILABLE, Start, check, drain_held, put, put_cold, shard_files

WORD = (1 << 64) - 1


@pytest.fixture
def cluster(start: Start) -> Cluster:
    return start("--nodes", 4, "--capacity", "64MiB")


def crc32c(data: bytes | bytearray, crc: int = 0) -> int:
    crc ^= 0xffffffff
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x82f63b78 if crc & 1 else 0)
    return crc ^ 0xffffffff


def mix(value: int) -> int:
    value &= WORD
    value = (value ^ value >> 31) * 0x9e3779b97f4a7c15 & WORD
    value = (value ^ value >> 29) * 0xd6e8feb86659fd93 & WORD
    return value ^ value >> 32


@contextlib.contextmanager
def changed(file: Path, data: bytes | bytearray) -> Iterator[None]:
    before = file.read_bytes()
    file.write_bytes(data)
    yield
    assert file.read_bytes() == data
    file.write_bytes(before)


def with_byte(data: bytes, offset: int, value: int) -> bytearray:
    result = bytearray(data)
    result[offset] = value
    return result


def newer_entry(entry: Path, offset: int) -> bytearray:
    data = with_byte(entry.read_bytes(), offset, 99)
    struct.pack_into("<I", data, len(data) - 4, crc32c(data[:-4]))
    return data


def newer_frame(pack: Path, offset: int) -> bytearray:
    """Changes a byte of the pack's first frame."""
    writer, nonce, number = pack.name.split("-")
    rank = 1 << 20 if writer == "index" else int(writer)
    pack_hash = mix(mix(mix(int(pack.parent.name, 16)) + (rank << 32 | int(nonce, 16))) + int(number))
    data = with_byte(pack.read_bytes(), offset, 99)
    length = struct.unpack_from("<I", data, 4)[0]
    struct.pack_into("<I", data, 0, crc32c(data[4:length], mix(mix(pack_hash)) & 0xffffffff))
    return data


def newer_sealed(file: Path) -> bytearray:
    """A node's small file: its format, a length, that many bytes, and their checksum."""
    data = file.read_bytes()
    digits = data[1:next(at for at, byte in enumerate(data) if at > 0 and byte < 0x80) + 1]
    start = 1 + len(digits)
    end = start + sum((digit & 0x7f) << 7 * place for place, digit in enumerate(digits))
    result, checksum = with_byte(data[:end], 0, 99), crc32c(data[start:end], 98)
    while checksum >= 0x80:
        result.append(checksum & 0x7f | 0x80)
        checksum >>= 7
    return result + bytes([checksum])


def newer_shard(file: Path) -> bytearray:
    """Changes the first record's header, beneath its mask."""
    salt = int(file.stem.split("-")[2], 16)
    mask = struct.pack("<8Q", *(mix(mix(salt) + at) for at in range(0, 64, 8)))
    data = file.read_bytes()
    header = with_byte(bytes(a ^ b for a, b in zip(data, mask)), 4, 99)
    struct.pack_into("<I", header, 60, crc32c(header[:60]))
    return bytearray(a ^ b for a, b in zip(header, mask)) + data[64:]


def newer_store(file: Path) -> bytes:
    change_store(file)  # This folds SQLite's log into the file.
    before = file.read_bytes()
    change_store(file, store_format=99)
    newer = file.read_bytes()
    file.write_bytes(before)
    return newer


def test_in_the_archive(cluster: Cluster) -> None:
    put_cold(cluster, "r", 1, 100)
    archive = next((cluster.dir / "archive").rglob("log")).parent
    entry = max(archive.glob("log/0*"))
    data = next(archive.glob("data/*/0-*"))
    index = max(archive.glob("data/*/index-*"), key=lambda file: file.stat().st_size)
    assert index.read_bytes()[13] == 0, "the page is stored raw, so that its first byte can be changed"
    frames = [(data, newer_frame(data, 12)), (data, newer_frame(data, 13)), (index, newer_frame(index, 12)),
              (index, newer_frame(index, 14))]
    for file, newer in frames:
        with changed(file, newer):
            assert "upgrade" in cluster.run("get", "r", 1, "data", code=REFUSED).err
            assert "upgrade" in cluster.run("get", "r", 1, "data", "--archive", archive, code=REFUSED).err
        cluster.run("evict", "r", 1)  # The nodes forget what they have fetched.

    cluster.wipe(0, 1, 2, 3)
    cluster.up(code=None)
    for offset in (8, 24):  # The entry's format, and its payload's.
        with changed(entry, newer_entry(entry, offset)):
            assert "upgrade" in cluster.run("ls", "--archive", archive, code=REFUSED).err
            assert "upgrade" in cluster.run("recover", "--yes", code=REFUSED).err
    cluster.run("recover", "--yes")
    check(cluster, "r", 1, 100)


def test_in_a_nodes_folder(cluster: Cluster) -> None:
    folder, config = cluster.node_dir(0), cluster.dir / "cluster.toml"
    with drain_held(cluster):
        put(cluster, "r", 1, 300 * 1024)  # Enough for a shard on every node.
        testimony = wait_for("the node's note", lambda: list(folder.glob("committed/" + "?" * 16)))[0]
        cluster.kill(0)

    def refusal(code: int = REFUSED) -> str:
        return cluster.run("node", "--config", config, "--node", 0, code=code).err

    shards, store = shard_files(cluster, 0)[0], store_file(folder)
    for file, newer in [(shards, newer_shard(shards)), (testimony, newer_sealed(testimony)),
                        (folder / "map", newer_sealed(folder / "map")), (store, newer_store(store))]:
        with changed(file, newer):
            assert "upgrade" in refusal()
    marker = shards.with_name("format-99")
    marker.touch()
    assert "upgrade" in refusal()
    marker.unlink()
    with changed(config, config.read_bytes().replace(b"\nformat = ", b"\nformat = 9")):
        assert "newer Cairn" in refusal(INVALID)
    cluster.up()
    cluster.wait_healthy()


def stopped_stores(cluster: Cluster) -> list[Path]:
    put(cluster, "r", 1, 100)
    cluster.run("persist", "r", 1)
    cluster.wait_healthy()
    cluster.kill(0, 1, 2, 3)
    return [store_file(cluster.node_dir(node)) for node in range(4)]


@pytest.mark.parametrize("key, value", [(b"run/r", b"\x63"), (b"novelty", b"\x01")], ids=["record", "key"])
def test_in_the_catalog(cluster: Cluster, key: bytes, value: bytes) -> None:
    stores = stopped_stores(cluster)
    for store in stores:
        change_store(store, {key: value})
    cluster.up("--timeout", "1s", code=None)
    cluster.wait_status("the reason", lambda status: "upgrade" in str(status["problems"]))
    cluster.run("newest", "r", "--timeout", "1s", code=UNAVAILABLE)
    # Replacing the catalog would lose what only a later release can read.
    assert "upgrade" in cluster.run("recover", "--yes", code=REFUSED).err
    cluster.kill(0, 1, 2, 3)
    assert [records_in(store)[key] for store in stores] == [value] * 4


def test_the_catalogs_layout(cluster: Cluster) -> None:
    stores, config = stopped_stores(cluster), cluster.dir / "cluster.toml"
    with contextlib.ExitStack() as changes:
        for node, store in enumerate(stores):
            changes.enter_context(changed(store, newer_store(store)))
            assert "upgrade" in cluster.run("node", "--config", config, "--node", node, code=REFUSED).err
    cluster.up()
    check(cluster, "r", 1, 100)
