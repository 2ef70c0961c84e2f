"""What the buffer keeps because the archive has lost it counts as protected only if it has parity."""

import shutil

import pytest
from faults.cluster import wait_for
from support import REFUSED, UNAVAILABLE, MiB, Start, check, put, wait_state

NODES = (0, 1, 2, 3)


@pytest.mark.parametrize("kept_as", ["shards", "staged copies"])
def test_wait_waits_only_for_what_is_kept_with_no_parity(start: Start, kept_as: str) -> None:
    cluster = start("--nodes", len(NODES), "--capacity", "128MiB")
    put(cluster, "r", 1, MiB)
    cluster.run("persist", "r", 1)
    put(cluster, "r", 2, 100)  # So version 1 is not the restart point.
    cluster.run("persist", "r", 2)
    if kept_as == "staged copies":
        cluster.run("evict", "r", 1)
        cluster.run("stage", "r", 1)

    for node in NODES:
        cluster.stop(node)
    folder = max((cluster.dir / "archive").glob("**/data/*/0-*"), key=lambda pack: pack.stat().st_size).parent
    shutil.rmtree(folder)
    folder.touch()  # No upload gets past this.
    for node in NODES:
        cluster.start_node(node)
    cluster.wait_serving()
    cluster.run("evict", "r", 1, code=REFUSED)
    wait_state(cluster, "r", 1, "committed")
    status = cluster.wait_status("the loss to count", lambda now: now["unpersisted_versions"] == 1)
    assert status["drain_backlog_bytes"] == status["drain"]["left_bytes"] > MiB // 2
    assert status["drain"]["time_left_s"] is None

    if kept_as == "shards":
        cluster.wait_status("the claim", lambda now: now["survives"] and now["unpersisted_versions"] == 1)
        cluster.run("wait")
    else:
        wait_for("the survey", lambda: "r 1 would NOT survive" in cluster.run("status", code=None).text)
        assert cluster.status()["survives"] is None
        cluster.run("wait", "--timeout", "1s", code=UNAVAILABLE)
    folder.unlink()
    cluster.run("persist", "r", 1)
    cluster.run("wait")
    check(cluster, "r", 1, MiB)
