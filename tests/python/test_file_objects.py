"""Version.open gives a file that other libraries can read."""

import io
import os
import subprocess
import zipfile
from pathlib import Path

import h5py  # type: ignore[import]
import numpy as np
import pytest

import cairn

from .support import MiB


def test_it_acts_as_a_file(run: cairn.Run) -> None:
    cells = np.arange(100_000.0)
    with run.begin(1) as tx:
        tx.put("cells", cells)
        tx.put("text", b"one\ntwo\n")
    version = run.open(1)
    assert list(io.TextIOWrapper(version.open("text"))) == ["one\n", "two\n"]
    assert not zipfile.is_zipfile(version.open("text"))
    with version.open("cells") as file:
        plain = io.BytesIO(cells.tobytes())
        for offset, whence, size in ((3, 0, 9), (300_001, 1, 200_000), (-5, 2, 9), (7, 2, 1), (9, 2, -1),
                                     (1, 0, -1)):
            assert file.seek(offset, whence) == plain.seek(offset, whence)
            assert file.read(size) == plain.read(size) and file.tell() == plain.tell()
        with pytest.raises(OSError):
            file.seek(-800_001, os.SEEK_END)
        with pytest.raises(io.UnsupportedOperation):
            file.write(b"x")
    with pytest.raises(ValueError):
        file.read()
    with pytest.raises(cairn.NotFound):
        version.open("absent")


def record(*fields: int | bytes) -> bytes:
    def varint(number: int) -> bytes:
        return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)

    body = b"".join(field if isinstance(field, bytes) else varint(field) for field in fields)
    return varint(len(body)) + body


def put_written(run: cairn.Run, data: bytes) -> None:
    """As docs/formats/files.md says. The log has the even rows of 1,000 bytes, the odd, then the rest."""
    rows = len(data) // 2000
    log = b"".join(data[at:at + 1000] for start in (0, 1000) for at in range(start, rows * 2000, 2000))
    log += data[len(log):] + b"cut off"
    extents = [record(0, start, 1000, rows, 2000, 1, 0, 0, start * rows) for start in (0, 1000)]
    extents.append(record(0, rows * 2000, len(log) - rows * 2000, 1, 0, 1, 0, 0, rows * 2000))
    with run.begin(1) as tx:
        for at in range(0, len(log), MiB):
            tx.put(f".cairn/piece/log/0/{at // MiB}", log[at:at + MiB])
        tx.put(".cairn/piece/b4bd0e212fd812d4454c74f764afbe39/0", b"\3" + b"".join(extents))
        tx.put(".cairn/list/0", record(1, 0, 1, record(6, b"chk.h5", 4, 0, len(data), 0, 16 * MiB)))


@pytest.mark.parametrize("written", [False, True])
def test_h5py_opens_it(run: cairn.Run, tmp_path: Path, written: bool) -> None:
    field = np.random.default_rng(1).random((64, 64, 64))
    with h5py.File(tmp_path / "chk.h5", "w") as file:
        file["flat"] = field
        file.create_dataset("packed", data=field, chunks=(8, 8, 64), compression="gzip")
    if written:
        put_written(run, (tmp_path / "chk.h5").read_bytes())
    else:
        subprocess.run(["cairn", "save", run.name, "1", tmp_path], check=True)
    with h5py.File(run.open(1).open("chk.h5")) as file:
        assert (file["flat"][:, 7, 3:9] == field[:, 7, 3:9]).all() and (file["packed"][...] == field).all()
