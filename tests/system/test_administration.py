"""What an administrator is told while nodes fail, come and go, and after the usual slips."""

import shutil
from pathlib import Path

from faults.cluster import Cluster, wait_for
from monitoring import events
from support import (INVALID, LARGE, REFUSED, UNAVAILABLE, MiB, Start, begin_and_put, commit, drain_held,
                     job_of, put, succeed)
from test_members import admin, other_address


def test_the_coordinators_role_goes_to_a_node_that_has_had_its_restart(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "64MiB")
    for node in range(4):
        cluster.run("wait")
        cluster.stop(node)
        cluster.start_node(node)
    cluster.run("wait")
    notes = [event["message"] for event in events(cluster, "note")]
    handed = [(event["node"], int(event["reason"].split()[-1])) for event in events(cluster, "resign")
              if "handing over" in event["reason"]]
    assert handed and all(heir == (node - 1) % 4 for node, heir in handed)
    terms = {(event["node"], event["term"]) for event in events(cluster, "failover")}
    assert {(event["node"], event["term"]) for event in events(cluster, "resign")} <= terms
    term, node = max((term, node) for node, term in terms)
    assert f"following node {node} in term {term}" in notes


def test_a_silent_node_and_all_that_it_exposes_are_reported(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "1GiB")
    with drain_held(cluster):
        with job_of(cluster, "r", 1) as job:
            for version in range(1, 106):
                begin_and_put(job, version, MiB)
                succeed(commit(job, version))
        with cluster.paused((cluster.coordinator() + 1) % 4):
            wait_for("the count", lambda: "and at least 90 more" in cluster.run("status", code=None).text)
            problems = " ".join(cluster.status()["problems"])
            assert "cancelled" not in problems and ("silent for" in problems or "no answer" in problems)


def test_a_successor_that_was_never_started_is_named(start: Start, tmp_path: Path) -> None:
    cluster = start("--nodes", 5, "--capacity", "768MiB")
    old_file = Path(shutil.copy(cluster.dir / "cluster.toml", tmp_path / "old.toml"))
    with drain_held(cluster):
        put(cluster, "r", 1, LARGE)
        admin(cluster, "replace", 4, other_address(cluster, 4))
        admin(cluster, "retire", 4, "--timeout", "1s", code=UNAVAILABLE)
        cause = "node 5 would take over node 4's shards, but it is not running"
        cluster.wait_status("the cause", lambda status: cause in status["changes"])
        cluster.start_node(5)
        admin(cluster, "retire", 4)

    def farewells() -> int:
        return len(events(cluster, "note", message="node 4 has retired, and may be switched off"))

    wait_for("the farewell", lambda: farewells() == 1)
    cluster.stop(4)
    cluster.start_node(4, config=Path(shutil.copy(old_file, cluster.dir / "old.toml")))
    wait_for("a reminder", lambda: farewells() == 2)


def test_a_host_that_the_file_lacks_is_told_to_get_the_new_file(shared: Cluster, tmp_path: Path) -> None:
    file = tmp_path / "cluster.toml"
    file.touch(0o600)
    # The address is reserved for documentation, and is only ever offered to bind().
    text = (shared.dir / "cluster.toml").read_text()
    file.write_text(text.replace('address = "127.0.0.1', 'address = "192.0.2.1'))
    assert "copy the file that `cairn add`" in shared.run("node", "--config", file, code=INVALID).err


def test_the_benchmark_tells_a_user_how_to_name_a_run_of_their_own(shared: Cluster, tmp_path: Path) -> None:
    file = tmp_path / "ada.toml"
    shared.run("credential", "issue", "timer", "--access", "write", "--prefix", "ada/", "--output", file)
    refusal = shared.run("bench", "--ranks", 1, "--bytes", "1MiB", "--config", file, code=REFUSED)
    assert "with --run" in refusal.err
