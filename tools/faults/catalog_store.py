"""Reads and changes the catalog of a node that is stopped, by docs/formats/buffer.md."""

import contextlib
import ctypes
import hashlib
import shutil
import sqlite3
import tempfile
from collections.abc import Mapping
from pathlib import Path
from typing import Any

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


def take_struct(data: bytes) -> tuple[bytes, bytes]:
    """The first struct's fields, and what follows it."""
    length, rest = take_varint(data)
    return rest[:length], rest[length:]


def durable_in(summary: bytes) -> bytes:
    fields, _ = take_struct(summary)
    return take_struct(take_varint(fields)[1])[0]


def records_in(file: Path) -> dict[bytes, bytes]:
    with contextlib.closing(sqlite3.connect(file)) as database:
        return dict(database.execute("SELECT key, value FROM records"))


def stored_state(node_folder: Path) -> dict[str, Any] | None:
    """The stamp, and a digest of all that it stands for. Reads a copy, as SQLite would fold in its log."""
    with tempfile.TemporaryDirectory() as folder:
        for part in store_file(node_folder).parent.glob("records.db*"):
            shutil.copy(part, folder)
        copy = Path(folder, "records.db")
        with contextlib.closing(sqlite3.connect(copy)) as database:
            begun = database.execute("SELECT 1 FROM sqlite_schema WHERE name = 'state'").fetchone()
            row = begun and database.execute("SELECT value FROM state").fetchone()
        if not row:
            return None
        records = sorted(records_in(copy).items())
    head, _ = take_struct(take_struct(durable_in(row[0]))[1])
    ballot, sequence = take_struct(take_struct(head)[0])
    incarnation, number = take_varint(ballot)
    return {"stamp": [incarnation, take_varint(number)[0], take_varint(sequence)[0]], "records": len(records),
            "digest": hashlib.sha256(repr((head, records)).encode()).hexdigest()}


def format_of(file: Path) -> int:
    with contextlib.closing(sqlite3.connect(file)) as database:
        return take_varint(take_struct(database.execute("SELECT value FROM state").fetchone()[0])[0])[0]


def change_store(file: Path, records: Mapping[bytes, bytes] = {}, store_format: int = 1) -> None:
    """Leaves every checksum right."""
    records = {**records_in(file), **records}
    digest = sum(hash_of(key, value) for key, value in records.items()) % (1 << 64)
    with contextlib.closing(sqlite3.connect(file)) as database, database:
        database.executemany("REPLACE INTO records VALUES (?, ?)", records.items())
        state = durable_in(database.execute("SELECT value FROM state").fetchone()[0])
        fields = varint(store_format) + varint(len(state)) + state + varint(digest)
        summary = varint(len(fields)) + fields
        database.execute("UPDATE state SET key = ?, value = ?", (b"%016x" % hash_of(b"", summary), summary))
