"""Files that `cairn save` wrote are blocks under their paths, however they are stored."""

import os
import subprocess
from pathlib import Path

import numpy as np
import pytest

import cairn

from .support import MiB, PATIENCE_S


@pytest.fixture
def files(run: cairn.Run, tmp_path: Path) -> dict[str, bytes]:
    """Version 1 of the run has these, saved by two ranks."""
    files = {".cairn/list/0": b"not a list", "a": b"plain", "f.h5": os.urandom(20 * MiB), "g": b"plain too",
             "sparse": bytes(MiB) + b"data" + bytes(2 * MiB - 4)}
    (tmp_path / ".cairn/list").mkdir(parents=True)
    for name, data in files.items():
        with (tmp_path / name).open("wb") as file:
            file.truncate(len(data))
            os.pwrite(file.fileno(), *((b"data", MiB) if name == "sparse" else (data, 0)))
    for link, name in (("twin-a", "a"), ("twin-f", "f.h5")):
        os.link(tmp_path / name, tmp_path / link)
        files[link] = files[name]
    ranks = [subprocess.Popen(["cairn", "save", run.name, "1", str(tmp_path), "--rank", rank, "--ranks", "2",
                               "--job", "j"]) for rank in "01"]
    assert [rank.wait(PATIENCE_S) for rank in ranks] == [0, 0]
    return files


def test_files_are_in_the_version(run: cairn.Run, files: dict[str, bytes]) -> None:
    version = run.open(1)
    assert all(name in version for name in files) and "absent" not in version
    assert [(block.key, block.nbytes) for block in version.blocks()] == [
        (name, len(data)) for name, data in files.items()]
    assert list(version.keys("f")) == ["f.h5"]
    assert {name: got.tobytes() for name, got in version.get_many(list(files)).items()} == files
    for name, start in (("f.h5", 4 * MiB - 5), ("sparse", MiB - 5), ("twin-a", 1)):
        assert version.read(name, start) == files[name][start:]
        assert version[name][start:start + 4].tobytes() == files[name][start:start + 4]
        with pytest.raises(cairn.Invalid):
            version.read(name, len(files[name]), 1)
    strided = np.ones((3 * MiB, 2), "u1")
    version.get("sparse", strided[:, 0])
    assert strided[:, 0].tobytes() == files["sparse"] and strided[:, 1].all()
    with pytest.raises(cairn.NotFound):
        version.get_many({"f.h5": np.empty(20 * MiB, "u1"), "absent": np.empty(1, "u1")})


def test_files_can_be_replaced_and_erased(run: cairn.Run, files: dict[str, bytes]) -> None:
    with pytest.raises(cairn.Error, match='"f.h5" and "twin-f" are one file'), run.begin(2, base=1) as tx:
        tx.erase("f.h5")
    assert run.newest() == 1
    with run.begin(3, base=1) as tx:
        tx.erase("f.h5")
        tx.erase("twin-f")
        tx.put("sparse", b"new")
    assert "f.h5" not in run.open(3) and run.open(3).read("sparse") == b"new"
    with run.begin(4, base=3) as tx:
        tx.erase("sparse")
    assert list(run.open(4)) == [".cairn/list/0", "a", "g", "twin-a"]
