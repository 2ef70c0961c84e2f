"""A cluster whose nodes have all restarted names no newest version until it has heard the archive."""

from pathlib import Path

import pytest
from faults.cluster import Cluster, wait_for
from support import (ABORTED, KiB, REFUSED, UNAVAILABLE, Start, content, newest, put, start_put,
                     start_rank, wait_state)
from test_security import issue
from trees import restorers

NODES = range(4)


@pytest.fixture
def cluster(start: Start, tmp_path: Path) -> Cluster:
    cluster = start("--nodes", len(NODES), "--capacity", "256MiB", "--archive", tmp_path / "archive")
    put(cluster, "r", 1, KiB)
    cluster.run("persist", "r", 1)
    return cluster


def start_without_archive(cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "archive").rename(tmp_path / "away")
    for node in NODES:
        cluster.start_node(node)
    cluster.wait_status("what it waits for", lambda status: "--without-archive" in str(status["problems"]))


def test_old_disks_do_not_pass_for_the_newest_while_the_archive_is_away(cluster: Cluster,
                                                                        tmp_path: Path) -> None:
    old = [cluster.snapshot(node) for node in NODES]
    put(cluster, "r", 2, KiB)
    cluster.run("persist", "r", 2)
    cluster.reboot(*NODES)
    for node in NODES:
        cluster.roll_back(node, old[node])
    start_without_archive(cluster, tmp_path)

    assert not cluster.status()["healthy"]
    for command in (["newest", "r"], ["ls", "r"], ["get", "r", "restart", "data"], ["get", "r", "2", "data"],
                    ["prune", "r", "--keep-last", "1", "--dry-run"], ["retain", "r"],
                    ["get", "r", "1", "data"]):
        cluster.run(*command, "--timeout", "1s", code=UNAVAILABLE)
    put(cluster, "r", 3, KiB, "--timeout", "2s", code=UNAVAILABLE)
    (tmp_path / "away").rename(tmp_path / "archive")
    cluster.wait_status("the halt", lambda status: all(node["needs_recovery"] for node in status["nodes"]))


def test_nor_does_an_aborted_attempt_pass_for_the_latest(cluster: Cluster, tmp_path: Path) -> None:
    rank = start_rank(cluster, "r", 2, 0, 2)
    wait_state(cluster, "r", 2, "open")
    cluster.run("abort", "r", 2)
    rank.finish(ABORTED)
    cluster.kill(*NODES)
    start_without_archive(cluster, tmp_path)
    cluster.run("outcome", "r", 2, "--job", "job", "--attempt", 0, code=ABORTED)
    cluster.run("outcome", "r", 2, "--job", "job", "--timeout", "2s", code=UNAVAILABLE)
    (tmp_path / "away").rename(tmp_path / "archive")
    cluster.run("outcome", "r", 2, "--job", "job", code=ABORTED)


def test_a_paused_coordinator_does_not_vouch_for_the_old_disks_of_the_rest(start: Start) -> None:
    cluster = start("--nodes", len(NODES), "--capacity", "256MiB")
    put(cluster, "r", 1, KiB)
    cluster.run("persist", "r", 1)
    sleeper = cluster.coordinator()
    rest = [node for node in NODES if node != sleeper]
    old = [cluster.snapshot(node) for node in rest]
    with cluster.paused(sleeper):
        put(cluster, "r", 2, KiB)
        cluster.run("persist", "r", 2)
        cluster.kill(*rest)
        cluster.set_archive("latency_ms=300")
        for node, snapshot in zip(rest, old):
            cluster.roll_back(node, snapshot)
    # They need its vote. It stands first, since it has been waiting.
    for node in rest[:2]:
        cluster.start_node(node)
    asked = [cluster.spawn("newest", "r", "--timeout", "10s") for _ in NODES]
    for command in asked:
        command.finish(UNAVAILABLE)
    cluster.wait_status("the halt", lambda status: "behind the archive" in str(status))


def test_old_disks_do_not_undo_a_revocation(cluster: Cluster, tmp_path: Path) -> None:
    key = tmp_path / "ada.toml"
    cluster.run("credential", "issue", "ada", "--access", "read", "--all-runs", "--output", key)
    old = [cluster.snapshot(node) for node in NODES]
    entries = set(tmp_path.glob("archive/log/" + "?" * 20))
    cluster.run("credential", "revoke", "ada")
    wait_for("its entry", lambda: set(tmp_path.glob("archive/log/" + "?" * 20)) - entries, 30)
    cluster.kill(*NODES)
    for node in NODES:
        cluster.roll_back(node, old[node])
    cluster.up(code=None)
    cluster.run("get", "r", 1, "data", "--config", key, "--timeout", "2s", code=UNAVAILABLE)
    cluster.run("recover", "--yes")
    cluster.run("get", "r", 1, "data", "--config", key, code=REFUSED)


@pytest.mark.parametrize("way_on", ["the archive", "the operator"])
def test_a_job_waits_and_goes_on(cluster: Cluster, tmp_path: Path, way_on: str) -> None:
    cluster.kill(*NODES)
    start_without_archive(cluster, tmp_path)
    writer = start_put(cluster, "r", 2, KiB)
    cluster.run("newest", "r", "--timeout", "2s", code=UNAVAILABLE)
    assert writer.running
    if way_on == "the archive":
        (tmp_path / "away").rename(tmp_path / "archive")
    else:
        cluster.run("recover", "--without-archive")
    writer.finish()
    assert newest(cluster, "r") == 2


def test_a_version_is_restored_by_its_id_meanwhile(cluster: Cluster, tmp_path: Path) -> None:
    cluster.kill(*NODES)
    start_without_archive(cluster, tmp_path)
    cluster.run("restore", "r", "restart", tmp_path / "none", "--timeout", "2s", code=UNAVAILABLE)
    cluster.run("restore", "r", 1, tmp_path / "one")
    for rank in restorers(cluster, "r", 1, tmp_path / "two"):
        rank.finish()
    assert {(tmp_path / name / "data").read_bytes() for name in ("one", "two")} == {content("r", 1, KiB)}


def test_a_take_over_that_fails_meanwhile_fences_nobody(cluster: Cluster, tmp_path: Path) -> None:
    put(cluster, "owned", 1, KiB, "--job", "owner")
    cluster.run("persist", "owned", 1)
    cluster.kill(*NODES)
    start_without_archive(cluster, tmp_path)
    flags = "--take-over", "--timeout", "3s", "--deadline", "5s"
    for rank in restorers(cluster, "owned", 1, tmp_path / "two", *flags):
        assert rank.finish(None).code in (UNAVAILABLE, REFUSED)
    (tmp_path / "away").rename(tmp_path / "archive")
    put(cluster, "owned", 2, KiB, "--job", "owner")


def test_restarts_in_turn_do_not_wait_for_the_archive(cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "archive").rename(tmp_path / "away")
    for node in NODES:
        cluster.kill(node)
        cluster.start_node(node)
        cluster.wait_healthy()
    put(cluster, "r", 2, KiB)
    assert newest(cluster, "r") == 2


def test_every_credential_is_told_that_the_cluster_waits(cluster: Cluster, tmp_path: Path) -> None:
    ada = issue(cluster, "ada", "--access", "write", "--prefix", "ada/")
    cluster.kill(*NODES)
    start_without_archive(cluster, tmp_path)
    wait_for("the reason", lambda: "--without-archive" in cluster.run("status", *ada, code=None).text)
    cluster.run("wait", "--timeout", "1s", *ada, code=UNAVAILABLE)
