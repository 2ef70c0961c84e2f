"""Nothing is evicted before a look has found it in the archive."""

import json
import os
from typing import Any

import pytest
from faults.cluster import Cluster, remove_in_use, wait_for
from purges import NODES, check_alone, cluster, delete, either, packs, push_out, put_base, put_persisted
from support import (FULL, REFUSED, UNAVAILABLE, MiB, Start, block, check, commit, content, file_sizes, info,
                     job_of, put, shard_files, succeed, wait_state)

__all__ = ["cluster", "either"]


def test_evict_looks_before_it_drops_the_last_copy(either: Cluster) -> None:
    put_persisted(either, 1)
    delete(packs(either, "0-*"))
    assert either.run("evict", "r", 1, code=None).code in (0, REFUSED)
    check(either, "r", 1, MiB)
    either.run("persist", "r", 1)
    either.run("evict", "r", 1)
    check_alone(either, 1, MiB)


@pytest.mark.parametrize("loss", ["own", "staged", "pruned base's"])
def test_eviction_for_room_looks_before_it_drops_the_last_copy(either: Cluster, loss: str) -> None:
    put_persisted(either, 1, 16 * MiB)
    lost = packs(either, "0-*")
    if loss != "pruned base's":
        put_persisted(either, 2, 100)  # A restart point would also be sampled ahead, in a race.
    if loss == "staged":
        either.run("evict", "r", 1)
        either.run("stage", "r", 1)
    if loss == "pruned base's":
        either.run("put", "r", 2, block(either, "own", b"x"), "--base", 1)
        either.run("persist", "r", 2)
        either.run("prune", "r", "--keep-last", 1)
        wait_for("the prune to end", lambda: len(packs(either, "index-*")) == 1)
    large = block(either, "data", content("other", 1, 54 * MiB))
    delete(lost)
    either.run("put", "other", 1, large)
    same = either.run("get", "r", 1 + (loss == "pruned base's"), "data").out == content("r", 1, 16 * MiB)
    assert same


def test_a_small_version_is_looked_for_before_it_is_evicted(cluster: Cluster) -> None:
    for version in range(1, 33):
        put(cluster, "r", version, 100)
        if version == 2:
            cluster.run("persist", "r", 2)
            lost = max(packs(cluster, "0-*"), key=lambda pack: pack.stat().st_mtime_ns)
    cluster.run("persist", "r", 32)
    lost.unlink()
    for version in range(33, 65):
        put(cluster, "r", version, 100)
    wait_for("a later one to go", lambda: not info(cluster, "r", 3)["buffered"])
    check(cluster, "r", 2, 100)


def test_a_far_heir_is_looked_at_before_its_pruned_base_is_evicted(cluster: Cluster) -> None:
    heir = 42
    put_persisted(cluster, 1, 16 * MiB)
    lost = packs(cluster, "0-*")
    with job_of(cluster, "r", 1) as job:
        # Neither the run's next version nor its restart point is an heir.
        for version in range(2, heir + 2):
            base: dict[str, Any] = {"base": version - 1 if version > 3 else 1} if 2 < version <= heir else {}
            succeed(job.step("begin", version=version, **base))
            succeed(job.step("put", version=version, sizes={"own": 100}))
            succeed(commit(job, version))
    cluster.run("persist", "r", heir + 1)
    for version in 2, heir:
        cluster.run("mark", "r", version, "pinned")
    cluster.run("prune", "r", "--keep-last", 1)
    wait_for("the prune to end", lambda: len(packs(cluster, "index-*")) == 3)
    large = block(cluster, "data", content("other", 1, 54 * MiB))
    delete(lost)
    cluster.run("put", "other", 1, large)
    same = cluster.run("get", "r", heir, "data").out == content("r", 1, 16 * MiB)
    assert same


def test_an_index_in_cold_storage_clears_nothing(cluster: Cluster) -> None:
    put_persisted(cluster, 1, 16 * MiB)
    lost = packs(cluster, "0-*")
    of_base = {file for node in NODES for file in shard_files(cluster, node)}
    cluster.run("put", "r", 2, block(cluster, "own", b"x"), "--base", 1)
    cluster.run("persist", "r", 2)
    cluster.run("prune", "r", "--keep-last", 1)
    wait_for("the prune to end", lambda: len(packs(cluster, "index-*")) == 1)
    cluster.kill(*NODES)
    delete([file for node in NODES for file in shard_files(cluster, node) if file not in of_base])
    os.utime(packs(cluster, "index-*")[0], (0, 0))
    cluster.set_archive("cold_storage=1")
    delete(lost)
    cluster.up()
    put(cluster, "other", 1, 54 * MiB, "--when-full", "refuse", code=FULL)
    cluster.set_archive("clear=1")
    same = cluster.run("get", "r", 2, "data").out == content("r", 1, 16 * MiB)
    assert same


@pytest.mark.parametrize("purged", [False, True])
def test_a_versions_own_cold_index_clears_it_if_its_packs_add_up(cluster: Cluster, purged: bool) -> None:
    # The index is so large that the node with the fewest bytes has no copy of it.
    keys = [block(cluster, content("key", number, 100).hex(), b"x") for number in range(400)]
    cluster.run("put", "r", 1, block(cluster, "data", content("r", 1, 15 * MiB)), *keys)
    cluster.run("persist", "r", 1)
    away = min(NODES, key=lambda node: sum(file_sizes(shard_files(cluster, node)).values()))
    cluster.kill(away)
    cluster.run("evict", "r", 1)
    os.utime(packs(cluster, "index-*")[0], (0, 0))
    cluster.set_archive("cold_storage=1")
    if purged:
        delete(packs(cluster, "0-*"))
    cluster.up()
    left = shard_files(cluster, away)
    put(cluster, "other", 1, 54 * MiB, "--when-full", "refuse", code=None)
    assert left and all(file.exists() for file in left) == purged


def test_looks_at_a_slow_archive_run_side_by_side(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "256MiB")
    for version in range(1, 31):
        put(cluster, "r", version, 4 * MiB)
    cluster.run("persist", "r", 30)
    cluster.set_archive("latency_ms=1000")
    done = put(cluster, "other", 1, 100 * MiB, "--json")
    assert 0 < json.loads(done.out)["room_wait_s"] < 15  # In series they take twice that.


def test_eviction_waits_for_a_long_look_that_the_archive_answers(cluster: Cluster) -> None:
    """The look for the pruned base asks for all that its heir borrows, 48 packs at a time."""
    last = 200
    put(cluster, "r", 1, 16 * MiB)
    cluster.run("persist", "r", 1)
    lost = packs(cluster, "0-*")
    with job_of(cluster, "r", 1) as job:
        for version in range(2, last + 1):
            succeed(job.step("begin", version=version, base=version - 1))
            succeed(job.step("put", version=version, sizes={f"key-{version}": 100}))
            succeed(commit(job, version))
    cluster.run("persist", "r", last)
    cluster.run("prune", "r", "--keep-last", 1)
    wait_for("the prune to end", lambda: len(packs(cluster, "index-*")) == 1)
    large = block(cluster, "data", content("other", 1, 54 * MiB))
    cluster.set_archive("latency_ms=800")
    delete(lost)
    writer = cluster.spawn("put", "other", 1, large)
    wait_for("the loss to be noticed", lambda: info(cluster, "r", last).get("state") != "persisted")
    cluster.set_archive("latency_ms=0")
    writer.finish()
    same = cluster.run("get", "r", last, "data").out == content("r", 1, 16 * MiB)
    assert same


def test_a_version_with_a_loss_is_looked_at_for_more(cluster: Cluster) -> None:
    lent = put_base(cluster)
    put(cluster, "r", 2, 4 * MiB, "--base", 1)
    cluster.run("persist", "r", 2)
    own = [pack for pack in packs(cluster) if pack not in lent]
    cluster.run("evict", "r", 1)
    cluster.run("stage", "r", 2)
    remove_in_use(lent[0].parent)
    lent[0].parent.touch()  # So that the loss lasts.
    cluster.run("persist", "r", 2, "--timeout", "200ms", code=UNAVAILABLE)
    wait_state(cluster, "r", 2, "committed")
    cluster.run("evict", "r", 1, code=REFUSED)
    delete(own)
    push_out(cluster)
    check(cluster, "r", 2, 4 * MiB)


def test_nothing_is_evicted_while_the_archive_is_silent(cluster: Cluster) -> None:
    put_persisted(cluster, 1)
    with cluster.paused("archive"):
        cluster.run("evict", "r", 1, "--timeout", "1s", code=UNAVAILABLE)
    assert info(cluster, "r", 1)["buffered"]
