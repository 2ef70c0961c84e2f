"""A pack that keeps its size but cannot be read is uploaded again, and nothing evicts its last copy."""

import json
from pathlib import Path

from faults.cluster import Cluster, wait_for
from purges import check_alone
from support import UNAVAILABLE, MiB, check, info, largest, put
from test_partial_outage import NODES, Relay, cluster, relay, save

__all__ = ["cluster", "relay"]


def spoil_first_of_two(cluster: Cluster, relay: Relay) -> Path:
    """Version 1 is no restart point, so nothing reads it back."""
    relay.serve(*NODES)
    pack = largest(save(cluster, 1, MiB).glob("*"))
    save(cluster, 2, MiB)
    relay.bad_methods = {b"GET"}
    relay.spoil(pack)
    return pack


def test_verify_goes_on_past_it_and_it_is_replaced(cluster: Cluster, relay: Relay) -> None:
    spoil_first_of_two(cluster, relay)
    relay.cures = False
    first, second = json.loads(cluster.run("verify", "r", "--json", code=UNAVAILABLE).out)
    assert "though the archive answers" in first["incomplete"] and first["version"] == 1
    assert "incomplete" not in second and second["segments"] > 0
    cluster.wait_status("the loss", lambda now: "has lost data of version 1" in str(now["problems"]))

    relay.cures = True
    relay.serve(*NODES)
    cluster.run("persist", "r", 1)
    assert not relay.bad
    cluster.run("evict", "r", 1)
    check(cluster, "r", 1, MiB)


def test_the_copy_outlasts_a_restart_and_a_full_buffer(cluster: Cluster, relay: Relay) -> None:
    spoil_first_of_two(cluster, relay)
    relay.bad_answer, relay.cures = (b"403 Forbidden", b"AccessDenied"), False
    assert cluster.run("verify", "r", 1, code=None).code != 0
    relay.serve(*NODES)
    relay.uploads_of_bad = 0
    assert cluster.run("evict", "r", 1, "--timeout", "5s", code=None).code != 0
    for version in range(1, 13):
        put(cluster, "other", version, 8 * MiB)
    check(cluster, "r", 1, MiB)
    cluster.wait_status("the failing mend",
                        lambda now: not now["healthy"] and "cannot be drained again" in str(now["problems"]))
    assert relay.uploads_of_bad <= len(NODES)  # Each rests after one that has not helped.


def test_an_evicted_version_is_named_but_not_called_lost(cluster: Cluster, relay: Relay) -> None:
    spoil_first_of_two(cluster, relay)
    relay.bad_answer = b"403 Forbidden", b"AccessDenied"
    cluster.run("evict", "r", 1)
    assert cluster.run("get", "r", 1, "data", "--timeout", "5s", code=None).code != 0
    now = cluster.wait_status("the failure", lambda now: "the buffer has no copy" in str(now["problems"]))
    assert not now["healthy"] and info(cluster, "r", 1)["state"] == "persisted"
    relay.bad.clear()
    cluster.wait_status("its end", lambda now: now["healthy"] and "version 1" not in str(now["problems"]))


def test_reads_that_fail_in_an_outage_upload_nothing(cluster: Cluster, relay: Relay) -> None:
    relay.serve(*NODES)
    folders = [save(cluster, version, MiB) for version in (1, 2, 3)]
    before = {pack: pack.stat().st_mtime_ns for folder in folders for pack in folder.glob("*")}
    relay.denied = b"GET /cairn/"
    for version in 1, 2, 3:
        assert cluster.run("verify", "r", version, code=None).code != 0
    wait_for("the doubt", lambda: "so it is not evicted" in str(cluster.status().get("problems")))
    relay.denied = b""
    cluster.wait_status("its end", lambda now: now["healthy"] and "has failed" not in str(now["problems"]))
    assert {pack: pack.stat().st_mtime_ns for pack in before} == before
    check_alone(cluster, 1, MiB)


def test_the_report_has_a_damaged_version_whose_other_copies_are_out_of_reach(cluster: Cluster) -> None:
    pack = largest(save(cluster, 1, MiB).glob("*"))
    cluster.run("evict", "r", 1)
    pack.write_bytes(bytes(pack.stat().st_size))
    save(cluster, 2, MiB)
    cluster.kill((cluster.coordinator() + 1) % len(NODES))
    first, second = json.loads(cluster.run("verify", "--json", code=1).out)
    assert first["bad_archive_segments"] > 0 and "no other copy can be reached" in first["incomplete"]
    assert second["bad_archive_segments"] == 0


def test_a_prune_that_the_log_does_not_take_is_not_healthy(cluster: Cluster, relay: Relay) -> None:
    relay.serve(*NODES)
    save(cluster, 1, 100)
    save(cluster, 2, 100)
    relay.bad_methods, relay.bad_answer = {b"PUT"}, (b"403 Forbidden", b"QuotaExceeded")
    relay.spoil(*(cluster.dir / f"archive/cairn/log/{entry:020d}" for entry in range(100)))
    cluster.run("prune", "r", "--keep-last", 1, "--timeout", "5s", code=UNAVAILABLE)
    now = cluster.wait_status("the refusal", lambda now: "log cannot be reached" in str(now["problems"]))
    assert not now["healthy"] and now["unpersisted_versions"] == 0
    relay.bad.clear()
    cluster.wait_status("its end", lambda now: now["healthy"])
