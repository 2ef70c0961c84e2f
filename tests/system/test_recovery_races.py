"""A recovery that dies, pauses or meets the old catalog, and what it keeps of that catalog's records."""

import os
import re
import signal
import time
from pathlib import Path

import pytest
from faults.cluster import Cluster, Command, wait_for
from support import KiB, REFUSED, UNAVAILABLE, MiB, Start, check, content, newest, put, stopped

pytestmark = pytest.mark.usual_waits
MEMBERS, SPARES = (0, 1, 2, 3, 4), (5, 6, 7)
SLOW_ARCHIVE = ("--capacity", "256MiB", "--archive-rate", "100kB/s", "--archive-latency", "200ms")


def start_nodes(cluster: Cluster, *nodes: int) -> None:
    for node in nodes:
        cluster.start_node(node)


def await_archived(cluster: Cluster, name: str) -> Path:
    return wait_for(name, lambda: list(cluster.dir.glob(f"archive/**/incarnations/{name}")))[0]


def begin_recovery(cluster: Cluster, *nodes: int) -> Command:
    """Persists version 1, kills those nodes, and returns once `cairn recover` has reserved its number."""
    put(cluster, "r", 1, KiB, "--job", "job")
    cluster.run("persist", "r", 1)
    cluster.kill(*nodes)
    recovery = cluster.spawn("recover", "--yes", *stopped(*nodes))
    await_archived(cluster, "0000000002.held")
    return recovery


def await_end(cluster: Cluster, node: int) -> None:
    """Waits until the recovery on that node has ended, or its catalog serves."""
    log = cluster.dir / "logs" / f"node-{node}.log"
    ended = re.compile(f"the recovery has ended|in term {(2 << 32) + 1}")
    wait_for("the recovery to end", lambda: ended.search(log.read_text()))


def set_rights(cluster: Cluster, folder: Path) -> None:
    """Fences a job, sets a rule, issues one credential and revokes another."""
    put(cluster, "other", 1, KiB, "--job", "old")
    put(cluster, "other", 2, KiB, "--job", "heir", "--take-over")
    cluster.run("retain", "other", "--keep-last", 1000)
    for name in ("kept", "revoked"):
        cluster.run("credential", "issue", name, "--access", "read", "--all-runs", "--output", folder / name)
    cluster.run("credential", "revoke", "revoked")


def check_rights(cluster: Cluster, folder: Path) -> None:
    put(cluster, "other", 3, KiB, "--job", "old", code=REFUSED)
    assert cluster.json("retain", "other")["keep_last"] == 1000
    cluster.run("newest", "other", "--config", folder / "kept")
    cluster.run("newest", "other", "--config", folder / "revoked", code=REFUSED)


def test_a_recovery_that_died_replaces_no_catalog_that_has_served_since(start: Start) -> None:
    cluster = start("--nodes", 8, *SLOW_ARCHIVE)
    recovery = begin_recovery(cluster, *MEMBERS)
    logs = [cluster.node_dir(node) / "catalog" / "records.db-wal" for node in SPARES]
    before = [log.stat().st_mtime_ns for log in logs]
    wait_for("the recovery to write",
             lambda: all(log.stat().st_mtime_ns > old for log, old in zip(logs, before)))
    time.sleep(0.1)
    cluster.kill(*SPARES)
    recovery.kill()

    # Which of the two happens depends on whether it died before its verdict.
    start_nodes(cluster, *MEMBERS)
    served = await_archived(cluster, "0000000002.verdict").read_text() == "void\n"
    if served:
        put(cluster, "r", 2, 8 * MiB, "--job", "job")
    else:
        put(cluster, "r", 2, 8 * MiB, "--job", "job", "--timeout", "15s", code=UNAVAILABLE)
    with cluster.paused(*MEMBERS):
        start_nodes(cluster, *SPARES)
        answer = cluster.run("newest", "r", "--timeout", "12s", code=None)
        assert answer.code == UNAVAILABLE or not served, answer.text
    if not served:
        cluster.run("recover", "--yes")
    assert newest(cluster, "r") == (2 if served else 1)


@pytest.mark.parametrize("then", [signal.SIGSTOP, signal.SIGKILL], ids=["paused", "killed"])
def test_members_that_return_during_a_recovery_keep_what_they_acknowledge(start: Start, then: int) -> None:
    cluster = start("--nodes", 8, *SLOW_ARCHIVE)
    recovery = begin_recovery(cluster, *MEMBERS)
    # The command pauses too, or it would give up on its node.
    recovery.process.send_signal(signal.SIGSTOP)
    with cluster.paused(*SPARES):
        start_nodes(cluster, *MEMBERS)
        put(cluster, "r", 2, 8 * MiB, "--job", "job")
        for node in MEMBERS:
            os.killpg(cluster.group(node), then)
    await_end(cluster, 5)
    recovery.kill()
    cluster.kill(*MEMBERS)
    start_nodes(cluster, *MEMBERS)
    cluster.wait_serving()
    assert newest(cluster, "r") == 2
    check(cluster, "r", 2, 8 * MiB)


def test_a_recovery_keeps_all_that_three_whole_members_have(start: Start, tmp_path: Path) -> None:
    archive = tmp_path / "tape"
    cluster = start("--nodes", 6, "--capacity", "256MiB", "--archive", archive)
    for version in (1, 2):
        put(cluster, "r", version, KiB)
    cluster.run("persist", "r", 2)
    set_rights(cluster, tmp_path)
    cluster.run("persist", "other", 2)
    archive.rename(tmp_path / "away")
    cluster.run("mark", "r", 2, "unfit", "--timeout", "3s", code=None)
    put(cluster, "late", 1, KiB)
    cluster.kill(*range(6))
    # As on slow disks, no node has a note of the commit.
    for note in cluster.dir.glob("node-*/committed/*"):
        note.unlink()
    (tmp_path / "away").rename(archive)

    start_nodes(cluster, 2, 3, 4, 5)
    assert cluster.json("recover", "--yes", *stopped(0, 1))["rebuilt_catalog"]
    check(cluster, "late", 1, KiB)
    assert cluster.run("get", "r", "restart", "data").out == content("r", 1, KiB)
    check_rights(cluster, tmp_path)


def test_a_recovery_ends_with_its_command(start: Start, tmp_path: Path) -> None:
    cluster = start("--nodes", 6, "--capacity", "256MiB", "--archive-latency", "200ms")
    recovery = begin_recovery(cluster, 0, 1, 2)
    with cluster.paused(3):
        recovery.kill()
        start_nodes(cluster, 0, 1, 2)
        set_rights(cluster, tmp_path)
        cluster.run("persist", "other", 2)
    await_end(cluster, 3)
    cluster.wait_healthy()
    check_rights(cluster, tmp_path)


def test_a_coordinator_that_misses_three_nodes_makes_a_recovery_void(start: Start, tmp_path: Path) -> None:
    cluster = start("--nodes", 8, "--capacity", "256MiB", "--archive", tmp_path / "tape")
    put(cluster, "r", 1, KiB)
    cluster.kill(*SPARES)
    reservation = tmp_path / "tape" / "incarnations" / "0000000002"
    reservation.write_text("of a recovery beyond a partition\n")
    verdict = reservation.with_suffix(".verdict")
    wait_for("a verdict", verdict.exists)
    assert verdict.read_text() == "void\n"
