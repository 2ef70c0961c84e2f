"""A fence outlives the loss of every catalog, also if no version shows it."""

from pathlib import Path

import pytest
from faults.cluster import Cluster, wait_for
from support import KiB, REFUSED, Start, put

NODES = range(4)


def entries_with_the_fence(archive: Path) -> list[Path]:
    return sorted(path for path in archive.glob("log/" + "?" * 20) if b"the-heir" in path.read_bytes())


def persist(cluster: Cluster, run: str, *flags: object) -> None:
    put(cluster, run, 1, KiB, *flags)
    cluster.run("persist", run, 1)


@pytest.mark.parametrize("lost", ["nothing", "one entry", "entries that are mended"])
def test_a_fence_outlives_the_catalogs_without_a_version(start: Start, tmp_path: Path, lost: str) -> None:
    archive = tmp_path / "archive"
    cluster = start("--nodes", len(NODES), "--capacity", "256MiB", "--archive", archive)
    persist(cluster, "r", "--job", "old")
    cluster.run("restore", "r", "restart", tmp_path / "tree", "--job", "the-heir", "--take-over")
    wait_for("the fence's entry", lambda: entries_with_the_fence(archive), 60)
    if lost != "nothing":
        for run in ("other", "last"):
            persist(cluster, run)
    if lost == "entries that are mended":
        for entry in entries_with_the_fence(archive):
            entry.unlink()
        wait_for("the fence's new entry", lambda: entries_with_the_fence(archive), 60)
    cluster.wipe(*NODES)
    if lost == "one entry":
        entries_with_the_fence(archive)[0].unlink()
    cluster.up()
    cluster.run("recover", "--yes")
    assert "the-heir" in put(cluster, "r", 3, KiB, "--job", "old", code=REFUSED).err
    put(cluster, "r", 3, KiB, "--job", "third", "--take-over")
    assert "for good" in put(cluster, "r", 4, KiB, "--job", "the-heir", code=REFUSED).err
