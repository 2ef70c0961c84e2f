"""A bad archive costs time. It never makes a version count as persisted, or as missing."""

from pathlib import Path

import pytest
from faults.cluster import Cluster, wait_for
from support import (LARGE, REFUSED, TWO_VERSIONS, UNAVAILABLE, MiB, Start, check, fill, in_own_network, info,
                     newest, put, put_cold, start_put, wait_state)


def test_through_an_outage_commits_go_on_then_wait_then_resume(start: Start) -> None:
    cluster = start(*TWO_VERSIONS)
    cluster.set_archive("outage=1")
    assert fill(cluster, "r", 1) == [1, 2]
    held = start_put(cluster, "r", 4, LARGE)
    wait_state(cluster, "r", 4, "open")
    cluster.wait_status("the archive to be blamed",
                        lambda status: "cannot drain to the archive" in str(status["problems"]))
    assert held.running and info(cluster, "r", 1)["state"] == "committed"
    cluster.set_archive("clear=1")
    held.finish()
    for version in (1, 2, 4):
        check(cluster, "r", version, LARGE)


@pytest.mark.parametrize("fault",
                         ["outage", "error", "error_in_200", "proxy_404", "lost_write", "damage_upload"])
def test_no_false_evidence_makes_a_version_persisted_or_missing(cluster: Cluster, fault: str) -> None:
    put_cold(cluster, "r", 1, MiB)
    cluster.set_archive(f"{fault}=1")
    put(cluster, "r", 2, MiB)
    wait_for("the drain to try", lambda: int(cluster.set_archive(f"{fault}=1")["injected"][fault]) >= 3)
    cluster.run("persist", "r", 2, "--timeout", "2s", code=UNAVAILABLE)
    cluster.run("evict", "r", 2, code=REFUSED)
    readable = fault in ("lost_write", "damage_upload")
    cluster.run("get", "r", 1, "data", "--timeout", "60s" if readable else "3s",
                code=0 if readable else UNAVAILABLE)
    cluster.set_archive("clear=1")
    cluster.run("persist", "r", 2)
    cluster.run("evict", "r", 2)
    check(cluster, "r", 1, MiB)
    check(cluster, "r", 2, MiB)


@pytest.mark.parametrize("faults", [
    "lost_reply=0.2 short_body=0.2 omit_listing=1",
    "error=0.1 error_in_200=0.1 proxy_404=0.1 lost_write=0.1 ignore_range=0.3",
    "damage_upload=0.3 ignore_checksum=0.5 ignore_condition=1",
])
def test_what_a_flaky_archive_calls_persisted_survives_the_buffer(cluster: Cluster, faults: str) -> None:
    cluster.set_archive(*faults.split())
    for version in range(1, 6):
        put(cluster, "r", version, 3 * MiB)
    cluster.run("persist", "r", 5)
    cluster.wipe(*range(6))
    cluster.up()
    cluster.run("recover", "--yes")
    assert newest(cluster, "r") == 5
    for version in range(1, 6):
        check(cluster, "r", version, 3 * MiB)
    assert any(cluster.set_archive("clear=1")["injected"].values())


def test_an_unreachable_archive_is_never_taken_for_an_empty_one(cluster: Cluster) -> None:
    put_cold(cluster, "r", 1, MiB)
    cluster.wipe(*range(6))
    cluster.set_archive("proxy_404=1")
    cluster.up("--timeout", "5s", code=None)
    cluster.run("get", "r", "restart", "data", "--timeout", "3s", code=UNAVAILABLE)
    cluster.run("recover", "--yes", "--timeout", "5s", code=UNAVAILABLE)
    cluster.set_archive("clear=1")
    cluster.up()
    cluster.run("recover", "--yes")
    check(cluster, "r", 1, MiB)


def test_a_request_that_the_archive_forgot_is_sent_again(tmp_path: Path) -> None:
    assert in_own_network("forgotten_request.py", tmp_path / "cluster") == "the right bytes\n"
