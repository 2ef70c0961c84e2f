"""What a recovery says of the commits and orders that it cannot keep."""

from pathlib import Path

import pytest
from faults.cluster import wait_for
from support import UNAVAILABLE, KiB, MiB, Start, put

NODES = range(5)


@pytest.mark.parametrize("lost_again", [False, True])
def test_a_commit_that_is_known_to_be_gone_did_begin(start: Start, lost_again: bool) -> None:
    cluster = start("--nodes", len(NODES), "--capacity", "256MiB")
    cluster.set_archive("rate=30000")
    put(cluster, "r", 5, 16 * MiB, "--job", "the-writer")
    wait_for("the archive to hear of it", lambda: any(
        b"the-writer" in file.read_bytes() for file in cluster.dir.glob("archive/**/*.bulletin")))
    cluster.wipe(*NODES)
    cluster.set_archive("rate=0")
    cluster.up(code=None)
    report = cluster.run("recover", "--yes")
    assert "version 5 of" in report.err
    assert "lost: version 5 of r\n" in report.text and "at least 1." in report.text
    if lost_again:
        cluster.wipe(*NODES)
        for node in NODES:
            cluster.start_node(node)
        cluster.wait_status("every node", lambda now: all(node["reachable"] for node in now["nodes"]))
        cluster.run("recover", "--yes")
    for version in (4, 5, 6):  # The archive would be the same if 6 had committed in the last moment.
        assert "up to version 5" in cluster.run("outcome", "r", version, "--job", "the-writer", code=1).err
    for version, attempt in (6, 0), (5, 2):  # Neither began, and no end may be made up for them.
        asked = cluster.run("outcome", "r", version, "--job", "the-writer", "--attempt", attempt, code=1)
        assert "cannot tell" in asked.err
    put(cluster, "r", 1, KiB, "--job", "another")
    cluster.run("outcome", "r", 1, "--job", "another")
    assert "cannot tell" in cluster.run("outcome", "r", 6, "--job", "another", code=1).err


def test_so_may_one_that_the_archive_had_not_heard_of(start: Start) -> None:
    cluster = start("--nodes", len(NODES), "--capacity", "256MiB")
    put(cluster, "r", 1, KiB, "--job", "the-writer")
    cluster.run("persist", "r", 1)
    cluster.set_archive("outage=1")
    put(cluster, "r", 2, KiB, "--job", "the-writer")
    put(cluster, "r", 3, KiB, "--job", "unheard", "--take-over", "--history", "trust")
    cluster.wipe(*NODES)
    cluster.set_archive("clear=1")
    cluster.up(code=None)
    cluster.run("recover", "--yes")
    cluster.run("outcome", "r", 1, "--job", "the-writer")
    assert "cannot tell" in cluster.run("outcome", "r", 2, "--job", "the-writer", code=1).err
    assert "cannot tell" in cluster.run("outcome", "r", 1, "--job", "the-writer", "--attempt", 1, code=1).err
    assert "cannot tell" in cluster.run("outcome", "r", 3, "--job", "unheard", code=1).err
    assert "cannot tell" in cluster.run("outcome", "r", 1, "--job", "unheard", code=1).err
    cluster.run("recover", "--trust-jobs")
    put(cluster, "r", 2, KiB, "--job", "next", "--history", "trust")
    assert "cannot tell" in cluster.run("outcome", "r", 3, "--job", "next", code=1).err
    cluster.run("persist", "r", 2)
    cluster.wipe(*NODES)
    for node in NODES:
        cluster.start_node(node)
    cluster.wait_status("every node", lambda now: all(node["reachable"] for node in now["nodes"]))
    cluster.run("recover", "--yes")
    for version, job in (2, "the-writer"), (2, "unheard"), (3, "next"):
        assert "cannot tell" in cluster.run("outcome", "r", version, "--job", job, code=1).err


def test_a_deletion_that_is_undone_is_named(start: Start, tmp_path: Path) -> None:
    archive = tmp_path / "archive"
    cluster = start("--nodes", len(NODES), "--capacity", "256MiB", "--archive", archive)
    put(cluster, "r", 1, KiB)
    cluster.run("persist", "r", 1)
    archive.rename(tmp_path / "away")
    wait_for("the order", lambda: "it is deleted" in cluster.run(
        "rm", "r", "--all", "--yes", "--timeout", "3s", code=UNAVAILABLE).err)
    cluster.kill(*NODES)
    cluster.wipe(0, 1, 2)
    (tmp_path / "away").rename(archive)
    cluster.up(code=None)
    assert 'undone, and has ended any rule, for the runs "r"' in cluster.run("recover", "--yes").err
