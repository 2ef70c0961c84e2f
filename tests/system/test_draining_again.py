"""What the archive has lost is drained again from the buffer, which keeps it until then."""

import os

import pytest
from faults.cluster import Cluster, wait_for
from purges import (FIXED, NODES, Folder, alone, block_uploads, check_alone, cluster, delete, either, packs,
                    push_out, put_base, put_persisted, wait_unhealthy)
from support import (FULL, REFUSED, UNAVAILABLE, MiB, Start, begin_and_put, block, check, commit, content,
                     damage, file_sizes, info, job_of, put, put_cold, shard_files, succeed, wait_state,
                     whole_status)

__all__ = ["cluster", "either"]


@pytest.mark.parametrize("harm", ["all", "one", "truncated"])
def test_persist_drains_again_what_nobody_has_missed(either: Cluster, harm: str) -> None:
    with job_of(either, "r", 3) as job:
        begin_and_put(job, 1)
        succeed(commit(job, 1))
    either.run("persist", "r", 1)
    one, = packs(either, "1-*")
    if harm == "truncated":
        os.truncate(one, one.stat().st_size - 1)
    else:
        delete([one] if harm == "one" else packs(either))
    either.run("persist", "r", 1)
    either.run("verify", "r", 1, *alone(either))


def test_a_staged_copy_is_drained_again_unasked(cluster: Cluster) -> None:
    put_cold(cluster, "r", 1, MiB)
    cluster.run("stage", "r", 1)
    before = packs(cluster)
    delete(before)
    wait_for("the packs to return", lambda: packs(cluster) == before)
    cluster.run("persist", "r", 1)
    check_alone(cluster, 1, MiB)


@pytest.mark.parametrize("borrowed,purged", [("a", "*"), ("b", "*"), ("b", "0-*")])
def test_so_is_a_staged_heir_that_needs_only_some_of_a_lost_pack(start: Start, borrowed: str,
                                                                 purged: str) -> None:
    cluster = start("--nodes", 4, "--capacity", "256MiB")
    data = {key: content(key, 1, 24 * MiB) for key in "ab"}
    cluster.run("put", "r", 1, *(block(cluster, key, data[key]) for key in data))
    cluster.run("persist", "r", 1)
    sizes = {pack: pack.stat().st_size for pack in packs(cluster, purged)}
    cluster.run("put", "r", 2, block(cluster, "ab".replace(borrowed, ""), b"new"), "--base", 1)
    cluster.run("persist", "r", 2)
    for order, version in ("evict", 1), ("evict", 2), ("stage", 2):
        cluster.run(order, "r", version)
    delete(list(sizes))
    cluster.run("persist", "r", 2)
    # A part under the pack's name would keep `rsync -u` from putting the whole back.
    assert all(pack.stat().st_size == size for pack, size in sizes.items() if pack.exists())
    loose = packs(cluster, "*.at-*")
    stray = loose[0].with_name("stray")
    stray.touch()
    cluster.run("prune", "r", "--keep-last", 1)
    wait_for("the search for strays", lambda: not stray.exists())
    same = cluster.run("get", "r", 2, borrowed, *alone(cluster)).out == data[borrowed]
    assert same
    put_persisted(cluster, 3)
    cluster.run("prune", "r", "--keep-last", 1)
    wait_for("the loose segments to go", lambda: not any(file.exists() for file in loose))


@pytest.mark.parametrize("upset", ["none", "failover", "restart"])
def test_the_buffer_keeps_the_last_copy_until_it_is_drained_again(cluster: Cluster, upset: str) -> None:
    put_persisted(cluster, 1)
    blocker = block_uploads(cluster)
    cluster.run("evict", "r", 1, code=REFUSED)
    if upset != "none":
        cluster.kill(*(NODES if upset == "restart" else [cluster.coordinator()]))
        cluster.up(code=None)
    wait_unhealthy(cluster, 1)
    assert info(cluster, "r", 1)["state"] == "committed"
    cluster.run("persist", "r", 1, "--timeout", "200ms", code=UNAVAILABLE)
    cluster.wait_status("what is kept to count as used", lambda status: status["room"] and MiB < min(
        status["room"]["unpersisted_bytes"], status["room"]["limit_bytes"] - status["room"]["free_bytes"]))
    push_out(cluster)
    cluster.run("evict", "r", 1, code=REFUSED)
    check(cluster, "r", 1, MiB)

    blocker.unlink()
    cluster.run("persist", "r", 1)
    check_alone(cluster, 1, MiB)
    cluster.wait_healthy()
    wait_for("nothing to be kept",
             lambda: not any(node["unpersisted_bytes"] for node in cluster.status()["nodes"]))


@pytest.mark.parametrize("first_loss", ["before the purge", "after it"])
def test_what_is_drained_again_is_repaired_meanwhile(cluster: Cluster, first_loss: str) -> None:
    def replace_disk(node: int) -> None:
        cluster.wipe(node)
        cluster.start_node(node)
        cluster.wait_status("the catalog to be whole", lambda now: "catalog" not in str(now["problems"])
                            and all(one["serving"] and one["catalog_member"] for one in now["nodes"]))

    def await_repair(node: int) -> None:
        cluster.wait_status("the repair", lambda now: now["versions_awaiting_repair"] == 0 and sum(
            file_sizes(shard_files(cluster, node)).values()) > MiB // 2)

    put_persisted(cluster, 1)
    if first_loss == "before the purge":
        replace_disk(0)
    blocker = block_uploads(cluster)
    cluster.run("evict", "r", 1, code=REFUSED)
    for node in (0, 1, 2):
        if node > 0 or first_loss == "after it":
            replace_disk(node)
        await_repair(node)
    check(cluster, "r", 1, MiB)
    blocker.unlink()
    cluster.run("persist", "r", 1)
    check_alone(cluster, 1, MiB)


def test_advice_does_not_count_what_is_kept_as_free(cluster: Cluster) -> None:
    put_persisted(cluster, 1, 40 * MiB)
    first = packs(cluster)
    put_persisted(cluster, 2, 1)  # A large restart point would have to be read back first.
    assert not cluster.json("advise", "other", "40MiB")["must_wait"]
    block_uploads(cluster, first)
    cluster.run("evict", "r", 1, code=REFUSED)
    wait_for("the advice to change", lambda: bool(cluster.json("advise", "other", "40MiB")["must_wait"]))
    cluster.run("advise", "other", "40MiB", "--within", "1h", code=FULL)
    assert not cluster.json("advise", "other", "4MiB")["must_wait"]


def test_the_end_of_a_lost_pack_is_drained_again_before_it_is_evicted(cluster: Cluster) -> None:
    lent = put_base(cluster)
    put(cluster, "r", 2, MiB, "--base", 1)
    cluster.run("persist", "r", 2)
    cluster.run("evict", "r", 1)
    cluster.run("stage", "r", 2)
    delete(lent)  # The buffer has only the end of the pack.
    push_out(cluster)
    cluster.run("persist", "r", 2)
    same = cluster.run("get", "r", 2, "fixed", *alone(cluster)).out == FIXED
    assert same
    wait_for("nothing to be kept",
             lambda: not any(node["unpersisted_bytes"] for node in cluster.status()["nodes"]))


def test_a_pruned_bases_pack_is_drained_again(cluster: Cluster) -> None:
    folder = Folder(cluster, evict=False)
    cluster.run("prune", "r", "--keep-last", 1)
    wait_for("the prune to end", lambda: len(packs(cluster, "index-*")) == 1)
    delete([pack for pack in folder.first_packs if pack.exists()])
    cluster.run("persist", "r", 3)
    folder.check(*alone(cluster))


def test_a_node_retires_only_when_what_it_keeps_is_drained_again(start: Start) -> None:
    cluster = start("--nodes", 5, "--capacity", "128MiB")
    put_persisted(cluster, 1)
    blocker = block_uploads(cluster)
    wait_state(cluster, "r", 1, "committed")
    assert whole_status(cluster)["unpersisted_versions"] == 1
    retire = cluster.spawn("retire", cluster.coordinator(), "--config", cluster.dir / "cluster.toml")
    cluster.wait_status("the wait", lambda now: "has lost" in str(now["changes"]) or not retire.running)
    assert retire.running
    blocker.unlink()
    retire.finish()
    check_alone(cluster, 1, MiB)


def test_what_verify_finds_damaged_is_drained_again(cluster: Cluster) -> None:
    put_persisted(cluster, 1)
    damage(packs(cluster, "0-*")[0])
    cluster.run("verify", "r", 1, code=1)
    cluster.run("persist", "r", 1)
    check_alone(cluster, 1, MiB)
