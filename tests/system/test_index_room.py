"""The index of a version on a base holds all of the base's keys, and needs room for them."""

import random

from support import FULL, KiB, Start, check, drain_held, node_statuses, put, start_put


def test_an_inherited_index_waits_for_the_drain_or_is_refused(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "4MiB")
    empty = cluster.dir.parent / "empty"
    empty.touch()
    names = random.Random(1)
    keys = [f"{names.randbytes(200).hex()}={empty}" for _ in range(2700)]
    with drain_held(cluster):
        cluster.run("put", "r", 1, *keys)
        for version in range(2, 12):
            heir = put(cluster, "r", version, KiB, "--base", 1, "--when-full", "refuse", code=None)
            if heir.code != 0:
                break
        assert heir.code == FULL and "not yet persisted" in heir.err
        waiting = start_put(cluster, "r", 12, KiB, "--base", 1)
        cluster.wait_status("the wait", lambda status: [v["waiting_for"] for v in status["open"]] == ["room"])
        assert all(node["used_bytes"] < node["capacity_bytes"] for node in node_statuses(cluster))
    waiting.finish()
    check(cluster, "r", 12, KiB)
