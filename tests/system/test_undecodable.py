"""`verify` finds a frame that passes its checksum but cannot be decoded, as from a faulty encoder."""

import os
from pathlib import Path

from support import Start, block

HEADER_BYTES = 14


def crc32c_change(change: bytes) -> int:
    """The checksum is linear, so this is how it changes when the bytes do, whatever its seed."""
    crc = 0
    for byte in change:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc


def test_verify_decodes_frames(start: Start, tmp_path: Path) -> None:
    archive, data = tmp_path / "archive", os.urandom(5000)
    cluster = start("--nodes", 4, "--capacity", "128MiB", "--archive", archive)
    cluster.run("put", "r", 1, block(cluster, "data", data))
    for command in "persist", "evict", "verify":
        cluster.run(command, "r", 1)
    pack, = (path for path in archive.glob("**/data/*/*") if path.is_file() and data in path.read_bytes())
    held = bytearray(pack.read_bytes())
    to_zstd = bytes(HEADER_BYTES - 5) + b"\1"
    change = crc32c_change(to_zstd + bytes(len(data))).to_bytes(4, "little") + to_zstd
    for at, bits in enumerate(change, held.index(data) - HEADER_BYTES):
        held[at] ^= bits
    pack.write_bytes(held)
    assert "checksum" not in cluster.run("get", "r", 1, "data", "--archive", archive, code=1).err
    cluster.run("verify", "r", 1, "--archive", archive, code=1)
    cluster.run("verify", "r", 1, code=1)
