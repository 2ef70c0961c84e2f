"""Reads and changes the catalog of a node that is stopped, by docs/formats/records.md."""

import contextlib
import ctypes
import sqlite3
from collections.abc import Mapping
from pathlib import Path

XXH3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
XXH3.argtypes, XXH3.restype = [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64], ctypes.c_uint64


def store_file(node_folder: Path) -> Path:
    return node_folder / "catalog" / "records.db"


def hash_of(key: bytes, value: bytes) -> int:
    return int(XXH3(value, len(value), XXH3(key, len(key), 0)))


def varint(number: int) -> bytes:
    return bytes([number]) if number < 0x80 else bytes([number & 0x7f | 0x80]) + varint(number >> 7)


def take_varint(data: bytes) -> tuple[int, bytes]:
    """The first number, and what follows it."""
    if data[0] < 0x80:
        return data[0], data[1:]
    higher, rest = take_varint(data[1:])
    return higher << 7 | data[0] & 0x7f, rest


def records_in(file: Path) -> dict[bytes, bytes]:
    with contextlib.closing(sqlite3.connect(file)) as database:
        return dict(database.execute("SELECT key, value FROM records"))


def change_store(file: Path, records: Mapping[bytes, bytes] = {}, store_format: int = 1) -> None:
    """Leaves every checksum right."""
    records = {**records_in(file), **records}
    digest = sum(hash_of(key, value) for key, value in records.items()) % (1 << 64)
    with contextlib.closing(sqlite3.connect(file)) as database, database:
        database.executemany("REPLACE INTO records VALUES (?, ?)", records.items())
        _, fields = take_varint(database.execute("SELECT value FROM state").fetchone()[0])
        length, state = take_varint(take_varint(fields)[1])
        fields = varint(store_format) + varint(length) + state[:length] + varint(digest)
        summary = varint(len(fields)) + fields
        database.execute("UPDATE state SET key = ?, value = ?", (b"%016x" % hash_of(b"", summary), summary))
