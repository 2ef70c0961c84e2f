"""Files that are stored as logs and pages are read, restored and built on like saved ones."""

import math
import random
from array import array
from pathlib import Path

import pytest

from faults.cluster import Cluster
from support import INVALID, MiB, NOT_FOUND, block, content, info


@pytest.fixture
def files(shared: Cluster, run: str, tmp_path: Path) -> dict[str, bytes]:
    """Version 1 of the run has these."""
    files = {"empty": b"", "large": content(run, 1, 17 * MiB) + bytes(2 * MiB) + b"end" + bytes(MiB),
             **{f"small-{i}": content(run, i, 9000 * i) for i in range(1, 4)}}
    (tmp_path / "source").mkdir()
    for name, data in files.items():
        (tmp_path / "source" / name).write_bytes(data)
    shared.run(run, 1, 3, 5000, *(tmp_path / "source").iterdir(), program="file_writer")
    return files


def restored(shared: Cluster, run: str, version: int, folder: Path, ranks: int = 1) -> dict[str, bytes]:
    words = ["restore", run, version, folder, "--ranks", ranks, "--job", "back"]
    for rank in [shared.spawn(*words, "--rank", rank) for rank in range(ranks)]:
        rank.finish()
    return {path.name: path.read_bytes() for path in folder.iterdir() if path.is_file()}


def test_commands_read_them(shared: Cluster, run: str, files: dict[str, bytes], tmp_path: Path) -> None:
    listed = shared.json("ls", run, 1)
    assert [(entry["key"], entry["size"]) for entry in listed] == [(name, len(files[name])) for name in files]
    assert {name: shared.run("get", run, 1, name).out for name in files} == files
    part = shared.run("get", run, 1, "large", "--offset", 16 * MiB - 7, "--length", 2 * MiB).out
    assert part == files["large"][16 * MiB - 7:][:2 * MiB]
    shared.run("get", run, 1, "small-1", "--length", 9001, code=INVALID)
    shared.run("verify", run, 1)
    assert restored(shared, run, 1, tmp_path / "back", ranks=2) == files
    assert (tmp_path / "back/large").stat().st_mtime == 1e9


def test_a_version_on_them_keeps_the_rest(shared: Cluster, run: str, files: dict[str, bytes],
                                          tmp_path: Path) -> None:
    shared.run("put", run, 2, block(shared, "small-1", b"new"), "--base", 1, "--erase", "large")
    shared.run("get", run, 2, "large", code=NOT_FOUND)
    del files["large"]
    assert restored(shared, run, 2, tmp_path / "back") == files | {"small-1": b"new"}


def test_a_save_on_them_drops_their_logs(shared: Cluster, run: str, files: dict[str, bytes],
                                         tmp_path: Path) -> None:
    shared.run("save", run, 2, tmp_path / "source", "--base", 1)
    shared.run("save", run, 3, tmp_path / "source")
    assert restored(shared, run, 2, tmp_path / "back") == files
    assert info(shared, run, 2)["blocks"] == info(shared, run, 3)["blocks"]


def test_derived_variables_take_little_room(shared: Cluster, run: str, tmp_path: Path) -> None:
    """Each file is one call. The boxes straddle the log's blocks, and the marks shift their alignment."""
    noise, side = random.Random(1), 30
    calls: list[bytes] = []
    for box in range(4):
        a, b = ([3 + math.sin(0.1 * x + phase) * math.cos(0.07 * y) + 0.03 * z + noise.random() / 1000
                 for z in range(side) for y in range(side) for x in range(side)] for phase in (box, box + 2))
        variables = [array("d", values).tobytes() for values in (a, b, [0.4 * v for v in b], a)]
        calls += [b"head", b"".join(variables)] if box % 2 else [x for v in variables for x in (b"mark:", v)]
        calls.append(noise.randbytes(100_001))
    files = {f"{i:02}": call for i, call in enumerate(calls)}
    for name, data in files.items():
        (tmp_path / name).write_bytes(data)
    shared.run("--best", run, 1, 1, MiB, *(tmp_path / name for name in files), program="file_writer")
    assert restored(shared, run, 1, tmp_path / "back") == files
    assert info(shared, run, 1)["stored_bytes"] < 0.5 * sum(map(len, calls))
