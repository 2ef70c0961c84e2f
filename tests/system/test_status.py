"""`cairn status`, `cairn advise` and the log say why a checkpoint is slow."""

from typing import Any

from faults.cluster import Cluster, wait_for
from monitoring import HOSTILE, events, owner_secret
from support import (FULL, LARGE, NOT_FOUND, TWO_VERSIONS, KiB, Start, drain_held, put, start_put,
                     start_rank, whole_status)


def wait_open(cluster: Cluster, **fields: object) -> dict[str, Any]:
    return cluster.wait_status(f"an open version with {fields}", lambda status: any(
        fields.items() <= version.items() for version in status["open"]))


def wait_text(cluster: Cluster, words: str, *args: object) -> str:
    return wait_for(words, lambda: text if words in (text := cluster.run("status", *args).text) else "")


def test_a_late_rank_is_named_while_it_is_awaited_and_afterwards(shared: Cluster) -> None:
    run = HOSTILE + "\x1b[2J\n"
    shared.wait_healthy()  # A failover would forget which rank came last.
    early = [start_rank(shared, run, 5, rank, 3) for rank in (0, 2)]
    (version,) = [one for one in wait_open(shared, run=run, finished=2)["open"] if one["run"] == run]
    assert version["waiting_for"] == "ranks"
    assert [(span["first"], span["last"], span["host"]) for span in version["awaited"]] == [(1, 1, None)]
    assert "\x1b" not in wait_text(shared, "with 2 of 3 ranks finished, waits for rank 1 (not arrived)", run)

    for rank in [start_rank(shared, run, 5, 1, 3), *early]:
        rank.finish()
    shared.run("persist", run, 5)
    status = whole_status(shared, run)
    (entry,) = status["runs"]
    times = entry["times"]
    assert (entry["newest_committed"], entry["newest_persisted"], times["last_rank"]) == (5, 5, 1)
    assert version["age_s"] <= times["arrival_s"] <= times["stall_s"]
    assert times["opened"] <= times["finished"] <= times["decided"] <= times["persisted"] <= status["now"]
    assert [entry["times"] for entry in status["timeline"] + shared.json("ls", run)] == [times, times]

    wait_for("the log", lambda: events(shared, "persist", run=run, version=5))
    assert [event["last_rank"] for event in events(shared, "commit", run=run)] == [1]
    assert len(events(shared, "open", run=run, ranks=3)) == 1
    # Only the coordinator's answer can show it.
    assert wait_for("a verdict", lambda: shared.run("status", "no such run", code=None).code) == NOT_FOUND


def test_a_prune_shows_in_the_log(shared: Cluster) -> None:
    for version in (1, 2):
        put(shared, "pruned", version, 1000)
    shared.run("persist", "pruned", 2)
    shared.run("prune", "pruned", "--keep-last", 1)
    wait_for("the log", lambda: events(shared, "prune", run="pruned"))
    assert [event["version"] for event in events(shared, "prune", run="pruned")] == [1]


def test_a_full_buffer_is_foreseen_and_explained(start: Start) -> None:
    cluster = start(*TWO_VERSIONS)
    assert not cluster.json("advise", "run", "1GiB")["fits"]
    with drain_held(cluster):
        for version in (1, 2):
            cluster.run("advise", "run", LARGE, "--within", 0)
            put(cluster, "run", version, LARGE, "--when-full", "refuse")
        cluster.run("advise", "run", LARGE, "--within", 0, code=FULL)
        put(cluster, "run", 3, LARGE, "--when-full", "refuse", code=FULL)
        third = start_put(cluster, "run", 4, LARGE)
        wait_open(cluster, version=4, waiting_for="room")
        status = cluster.wait_status("a stall", lambda status: status["drain"] and status["drain"]["stalled"])
        assert status["room"]["fullness"] > 0.9 and status["drain"]["time_left_s"] is None
        wait_text(cluster, "the buffer is full and the drain is stalled")
        assert cluster.json("advise", "run", LARGE)["wait_s"] is None
    third.finish()
    assert whole_status(cluster)["runs"][0]["times"]["room_wait_s"] > 0
    put(cluster, "run", 5, LARGE)
    cluster.run("persist", "run", 5)
    drain = whole_status(cluster)["drain"]
    assert drain["bytes_per_s"] > 0 and drain["left_bytes"] == 0 and not drain["stalled"]
    assert events(cluster, "room_wait", version=4) and events(cluster, "abort", version=3, buffer_full=True)


def test_a_lost_coordinator_shows_in_the_status_and_the_log(cluster: Cluster) -> None:
    with drain_held(cluster):
        put(cluster, "run", 1, 900 * KiB)
        cluster.wait_healthy()
        dead = cluster.coordinator()
        cluster.wipe(dead)
        exposed = [{"run": "run", "version": 1, "spare_nodes": 1, "trouble": ""}]
        cluster.wait_status("less protection", lambda status: status["reduced_protection"] == exposed)
        wait_for("the failover in the log", lambda: events(cluster, "failover", previous=dead))
        wait_for("the loss in the log", lambda: events(cluster, "node_down", peer=dead))
        cluster.up()
        cluster.wait_healthy()
        wait_for("the log", lambda: events(cluster, "repair", version=1, whole=True))
        assert events(cluster, "node_up", peer=dead)
    logs = "".join(log.read_text() for log in cluster.dir.glob("logs/*"))
    secrets = [line.split('"')[1] for line in (cluster.dir / "cluster.toml").read_text().splitlines()
               if line.startswith("secret")]
    assert len(secrets) == 2
    assert not any(secret in logs + str(cluster.status()) for secret in [*secrets, owner_secret(cluster)])


def test_status_claims_no_protection_once_a_node_is_gone(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "256MiB")
    cluster.run("wait")
    wait_text(cluster, "the loss of any one node")
    cluster.kill((cluster.coordinator() + 1) % 4)
    status = cluster.wait_status("a coordinator", lambda status: status["coordinator"] is not None)
    assert status["survives"] is None and status["versions_awaiting_repair"] == 0
    wait_text(cluster, "Survives:  NOT assured")


def test_a_new_coordinator_calls_no_outage_of_the_archive_healthy(cluster: Cluster) -> None:
    cluster.wait_healthy()
    cluster.set_archive("outage=1")
    cluster.wait_status("the outage", lambda status: "the archive does not answer" in str(status["problems"]))
    before = len(events(cluster, "failover"))
    with cluster.paused(cluster.coordinator()):
        wait_for("a failover", lambda: len(events(cluster, "failover")) > before)

    def all_are_back(status: dict[str, Any]) -> bool:
        assert not status["healthy"]
        return bool(status["survives"])

    cluster.wait_status("all nodes", all_are_back)


def test_an_idle_cluster_without_its_archive_is_not_healthy_but_can_spare_a_node(cluster: Cluster) -> None:
    cluster.set_archive("outage=1")
    cluster.wait_status("the outage", lambda status: not status["healthy"] and (
        "the archive does not answer" in str(status["problems"])))
    cluster.run("wait")
    cluster.set_archive("clear=1")
    cluster.wait_status("its end", lambda status: status["healthy"])
