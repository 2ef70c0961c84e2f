"""Versions that the operator has gone back from, and that a later backup still has. See docs/backup.md."""

from pathlib import Path

import pytest
from support import KiB, Start, copy_in_use, put

NODES = (0, 1, 2, 3)


@pytest.mark.parametrize("discarded", [3, 12])  # With 12, the backup's log is longer than the catalog's.
def test_they_stay_gone_after_an_older_archive(start: Start, tmp_path: Path, discarded: int) -> None:
    def persist(run: str, version: int, job: str) -> None:
        put(cluster, run, version, KiB, "--job", job)
        cluster.run("persist", run, version)

    def recover() -> None:
        cluster.up()
        cluster.run("recover", "--yes")

    archive = tmp_path / "archive"
    cluster = start("--nodes", len(NODES), "--capacity", "128MiB", "--archive", archive)
    persist("r", 1, "first")
    with cluster.paused(*NODES):
        copy_in_use(archive, archive.with_name("earlier"))
    for version in range(2, discarded + 1):
        persist("r", version, "third" if version == discarded else "second")
    cluster.wipe(*NODES)
    archive.rename(archive.with_name("backup"))
    archive.with_name("earlier").rename(archive)
    recover()
    for run, version in (("r", 2), ("other", 1), ("other", 2), ("other", 3)):
        persist(run, version, "second")

    cluster.down()
    archive.rename(tmp_path / "lost")
    archive.with_name("backup").rename(archive)
    for node in NODES:
        cluster.start_node(node)
    cluster.wait_status("the older copy", lambda now: "--older-archive" in str(now["problems"]))
    cluster.run("recover", "--older-archive")
    cluster.wait_status("the mend", lambda now: now["healthy"] and "has been mended" in str(now["problems"]))
    for run, version in (("r", 2), ("other", 3)):
        cluster.run("persist", run, version)
    assert [entry["version"] for entry in cluster.json("ls", "r", "--archive", archive)] == [1, 2]
    cluster.wipe(*NODES)
    recover()
    assert [entry["version"] for entry in cluster.json("ls", "r")] == [1, 2]
    persist("r", 3, "second")
