"""The last good copy goes only after a look that could have seen the fault."""

import json
import re
import shutil
import time

import pytest
from faults.cluster import Cluster, wait_for
from purges import FLAGS, Folder, alone, check_alone, cluster, delete, packs, put_persisted, wait_unhealthy
from support import (REFUSED, UNAVAILABLE, MiB, Start, block, check, content, damage, drain_held, info,
                     largest, node_statuses, put, put_cold, start_rank, wait_state)

__all__ = ["cluster"]


def test_a_restart_point_is_read_back_before_writers_evict_it(cluster: Cluster) -> None:
    put_persisted(cluster, 1, 16 * MiB)
    damage(largest(packs(cluster)))
    put(cluster, "other", 1, 56 * MiB)
    cluster.run("persist", "r", 1)
    check_alone(cluster, 1, 16 * MiB)


def damage_at(cluster: Cluster, offset: int) -> None:
    with largest(packs(cluster)).open("r+b") as pack:
        pack.seek(offset)
        pack.write(bytes(4096))


def test_only_the_part_that_goes_is_read_and_the_rest_can_still_mend_its_pack(cluster: Cluster) -> None:
    size = 34 * MiB
    put_persisted(cluster, 1, size)
    damage_at(cluster, 31 * MiB)
    put(cluster, "other", 1, size)
    assert 0 < cluster.set_archive("rate=0")["bytes_read"] < 30 * MiB
    cluster.run("verify", "r", 1, code=1)
    cluster.run("persist", "r", 1)
    check_alone(cluster, 1, size)


@pytest.mark.parametrize("offset", [MiB, 13 * MiB, 21 * MiB, 31 * MiB])
def test_a_writer_that_needs_more_than_was_read_has_that_read_too(cluster: Cluster, offset: int) -> None:
    put_persisted(cluster, 1, 34 * MiB)
    damage_at(cluster, offset)
    put(cluster, "other", 1, 57 * MiB)
    if cluster.run("verify", "r", 1, code=None).code != 0:  # Its last few segments need not have gone.
        cluster.run("persist", "r", 1)
    check_alone(cluster, 1, 34 * MiB)


def test_stage_waits_for_a_slow_read_back(cluster: Cluster) -> None:
    put_cold(cluster, "cold", 1, 20 * MiB)
    put_persisted(cluster, 1, 56 * MiB)
    cluster.set_archive("rate=8MB/s")
    cluster.run("stage", "cold", 1)
    assert cluster.set_archive("rate=0")["bytes_read"] > 56 * MiB
    cluster.set_archive("outage=1")
    check(cluster, "cold", 1, 20 * MiB)


def test_so_is_what_it_borrows_before_an_order_evicts_that(cluster: Cluster) -> None:
    folder = Folder(cluster, evict=False)
    damage(largest(folder.first_packs))
    assert cluster.run("evict", "r", 1, code=None).code in (0, REFUSED)  # It may be drained again by then.
    cluster.run("persist", "r", 3)
    folder.check(*alone(cluster))


@pytest.mark.parametrize("command", ["prune", "retain", "rm"])
def test_no_deletion_leaves_only_a_version_with_wrong_bytes(cluster: Cluster, command: str) -> None:
    put_cold(cluster, "r", 1, MiB)
    put_cold(cluster, "r", 2, 2 * MiB)
    damage(largest(packs(cluster)))
    if command == "rm":
        cluster.run("rm", "r", 1, "--yes", code=REFUSED)
    else:
        cluster.run(command, "r", "--keep-last", 1)
    wait_for("the decision", lambda: "lost" == info(cluster, "r", 2)["state"] or not info(cluster, "r", 1))
    check(cluster, "r", 1, MiB)


def test_rm_looks_at_each_version_that_the_run_would_fall_back_on(cluster: Cluster) -> None:
    put_cold(cluster, "r", 1, MiB)
    put_cold(cluster, "r", 2, 2 * MiB)
    cluster.run("put", "r", 3, block(cluster, "more", b"x"), "--base", 2)
    cluster.run("persist", "r", 3)
    delete([largest(packs(cluster))])
    cluster.run("rm", "r", 1, "--yes", code=REFUSED)
    check(cluster, "r", 1, MiB)


def test_a_lost_version_takes_the_place_of_none_with_its_step(cluster: Cluster) -> None:
    put(cluster, "r", 1, MiB, "--step", 1000)
    put(cluster, "r", 2, 2 * MiB, "--step", 1000, "--history", "afresh")
    put(cluster, "r", 3, MiB, "--step", 1001)
    cluster.run("persist", "r", 3)
    cluster.run("evict", "r", 2)
    assert cluster.json("prune", "r", "--keep-every", 1000, "--dry-run")["pruned"] == [1]
    delete([largest(packs(cluster))])
    cluster.run("persist", "r", 2, code=1)
    wait_state(cluster, "r", 2, "lost")
    assert cluster.json("prune", "r", "--keep-every", 1000)["pruned"] == []


def test_wrong_bytes_in_a_base_have_all_that_its_heir_borrows_read(cluster: Cluster) -> None:
    ranks = 20
    for rank in [start_rank(cluster, "r", 1, rank, ranks, size=30_000) for rank in range(ranks)]:
        rank.finish()
    erased = [f"--erase=rank-{rank}" for rank in range(ranks - 1)]
    cluster.run("put", "r", 2, block(cluster, "more", b"x"), "--base", 1, *erased)
    cluster.run("persist", "r", 2)
    cluster.run("evict", "r", 1)
    for pack in packs(cluster, "[0-9]*"):
        damage(pack)
    cluster.run("verify", "r", 1, code=1)
    wait_state(cluster, "r", 2, "lost")


def test_new_disks_in_turn_take_no_last_good_copy(cluster: Cluster) -> None:
    put_persisted(cluster, 1, 8 * MiB)
    damage(largest(packs(cluster)))
    for node in range(3):
        cluster.wipe(node)
        cluster.up()
        cluster.run("wait")
    check_alone(cluster, 1, 8 * MiB)


def test_nor_do_they_if_each_node_keeps_another_disk(cluster: Cluster) -> None:
    config = cluster.dir / "cluster.toml"
    cluster.down()
    config.write_text(re.sub(r'(?m)^folder = "(node-\d)"', r'\g<0>\ndisks = ["\1", "\1/second"]',
                             config.read_text()))
    cluster.up()
    put_persisted(cluster, 1, 40 * MiB)
    damage(largest(packs(cluster)))
    for node in range(4):
        cluster.stop(node)
        shutil.rmtree(cluster.node_dir(node) / "second")
        (cluster.node_dir(node) / "second").mkdir()
        cluster.up()
        cluster.run("wait")
    check_alone(cluster, 1, 40 * MiB)


@pytest.mark.parametrize("failover", [False, True])
def test_in_an_outage_a_restart_point_outlives_new_disks(cluster: Cluster, failover: bool) -> None:
    put(cluster, "r", 1, 8 * MiB)
    cluster.run("put", "r", 2, block(cluster, "more", content("r", 2, 8 * MiB, "more")), "--base", 1)
    cluster.run("persist", "r", 2)
    cluster.run("wait")
    first = cluster.coordinator() + (0 if failover else 1)  # A successor never reads the log.
    cluster.set_archive("outage=1")
    for node in first % 4, (first + 1) % 4:
        cluster.wipe(node)
        cluster.start_node(node)
        cluster.run("wait")
    cluster.run("put", "r", 3, block(cluster, "small", b"x"), "--base", 2)
    cluster.kill((first + 2) % 4)
    same = cluster.run("get", "r", 3, "data").out == content("r", 1, 8 * MiB)
    assert same
    check(cluster, "r", 2, 8 * MiB, "more")


def test_so_does_an_older_base_that_a_save_needs(start: Start) -> None:
    cluster = start("--nodes", 5, "--capacity", "128MiB")
    put_persisted(cluster, 1, 8 * MiB)
    put_persisted(cluster, 2, 8 * MiB)
    cluster.set_archive("outage=1")
    for node in 1, 2:
        cluster.wipe(node)
        cluster.start_node(node)
        cluster.run("wait")
    cluster.run("put", "r", 3, block(cluster, "small", b"x"), "--base", 1)
    cluster.kill(3)
    same = cluster.run("get", "r", 3, "data").out == content("r", 1, 8 * MiB)
    assert same


def test_a_draining_restart_point_shares_the_loss_of_its_base(cluster: Cluster) -> None:
    put_cold(cluster, "r", 1, MiB)
    lent = packs(cluster, "0-*")
    cluster.set_archive("stream_rate=20kB/s")
    cluster.run("put", "r", 2, block(cluster, "more", content("more", 2, 16 * MiB)), "--base", 1)
    sent = cluster.set_archive("rate=0")["bytes_written"]
    wait_for("its drain", lambda: bool(cluster.set_archive("rate=0")["bytes_written"] > sent + 20_000))
    delete(lent)
    cluster.run("persist", "r", 1, code=1)
    wait_unhealthy(cluster, 2)


def test_verify_goes_on_past_a_run_that_is_deleted_meanwhile(cluster: Cluster) -> None:
    put_cold(cluster, "c", 1, MiB)
    damage(largest(packs(cluster)))
    put_cold(cluster, "a", 1, 16 * MiB)
    put_cold(cluster, "b", 1, 100)
    read = cluster.set_archive("stream_rate=300kB/s")["bytes_read"]
    verify = cluster.spawn("verify")
    wait_for("its first reads", lambda: bool(cluster.set_archive("rate=0")["bytes_read"] > read + 300_000))
    cluster.run("rm", "b", "--all", "--yes")
    cluster.set_archive("stream_rate=0")
    assert "1 of the versions did not pass" in verify.finish(1).err


def test_verify_takes_no_silent_node_for_damage(cluster: Cluster) -> None:
    with drain_held(cluster):
        put(cluster, "r", 1, 32 * MiB)
        cluster.run("wait")
        silent = (cluster.coordinator() + 1) % 4
        with cluster.paused(silent):
            verify = cluster.spawn("verify", "r", 1)
            time.sleep(6)
        verify.finish()


def test_verify_gives_no_verdict_on_the_shards_of_a_node_that_stays_away(start: Start) -> None:
    cluster = start(*FLAGS, "--replace-after", "1h")
    with drain_held(cluster):
        put(cluster, "r", 1, 32 * MiB)
        cluster.run("wait")
        cluster.kill(max(node_statuses(cluster), key=lambda node: int(node["used_bytes"]))["node"])
        assert "could not be checked" in cluster.run("verify", "r", 1, code=UNAVAILABLE).err


def test_verify_of_everything_goes_on_past_those_shards(start: Start) -> None:
    cluster = start(*FLAGS, "--replace-after", "1h")
    put(cluster, "z", 1, MiB)
    cluster.run("persist", "z", 1)
    with drain_held(cluster):
        put(cluster, "r", 1, 32 * MiB)
        cluster.run("wait")
        cluster.kill(max(node_statuses(cluster), key=lambda node: int(node["used_bytes"]))["node"])
        checked = json.loads(cluster.run("verify", "--json", code=UNAVAILABLE).out)
        assert {one["run"]: "incomplete" in one for one in checked} == {"r": True, "z": False}


def test_verify_reports_a_rotten_evicted_version_beside_a_dead_node(start: Start) -> None:
    cluster = start(*FLAGS, "--replace-after", "1h")
    put_cold(cluster, "r", 1, MiB)
    damage(largest(packs(cluster)))
    put_cold(cluster, "z", 1, 100)
    cluster.kill((cluster.coordinator() + 1) % 4)
    verify = cluster.run("verify", code=1)
    assert "1 of the versions did not pass" in verify.err
    assert b"of z:" in verify.out


def test_verify_keeps_what_it_has_found_when_its_time_is_up(cluster: Cluster) -> None:
    put_cold(cluster, "a", 1, 20_000)
    damage(largest(packs(cluster)))
    put_cold(cluster, "z", 1, 16 * MiB)
    cluster.set_archive("stream_rate=100kB/s")
    # On a busy machine the time may be up before it has found anything.
    for limit in "5s", "15s", "45s", "135s":
        verify = cluster.run("verify", "--timeout", limit, code=None)
        if "of a has no good copy" in verify.err:
            break
    cluster.set_archive("stream_rate=0")
    assert "of a has no good copy" in verify.err and verify.code == 1
    assert b"of a:" in verify.out


def test_nodes_that_retire_take_no_last_good_copy_with_them(start: Start) -> None:
    cluster = start("--nodes", 7, "--capacity", "512MiB")
    put_persisted(cluster, 1, 8 * MiB)
    damage(largest(packs(cluster)))
    cluster.up("--nodes", 4)
    check(cluster, "r", 1, 8 * MiB)
    check_alone(cluster, 1, 8 * MiB)


def test_nor_do_dead_ones_that_are_retired_in_turn(start: Start) -> None:
    cluster = start("--nodes", 7, "--capacity", "512MiB")
    put_persisted(cluster, 1, 40 * MiB)
    damage(largest(packs(cluster)))
    for node in 4, 5, 6:
        cluster.run("wait")
        cluster.kill(node)
        cluster.run("retire", node)
    check(cluster, "r", 1, 40 * MiB)


def test_in_an_outage_wait_allows_no_stop_that_retired_nodes_have_made_unsafe(start: Start) -> None:
    cluster = start("--nodes", 7, "--capacity", "512MiB")
    put_persisted(cluster, 1, 40 * MiB)
    cluster.run("wait")
    cluster.set_archive("outage=1")
    for node in 4, 5:
        cluster.kill(node)
        cluster.run("retire", node)
    # It may pass only if the stripes happen to lack one of those nodes.
    if cluster.run("wait", "--timeout", "12s", code=None).code != 0:
        cluster.set_archive("outage=0")
        cluster.run("wait")
    cluster.kill(6)
    check(cluster, "r", 1, 40 * MiB)


def test_but_retirements_that_were_checked_hold_up_no_later_term(start: Start) -> None:
    cluster = start("--nodes", 7, "--capacity", "512MiB")
    put_persisted(cluster, 1, 12 * MiB)
    for node in 5, 6:
        cluster.kill(node)
        cluster.run("retire", node)
    time.sleep(3)  # Nothing shows that each node has reported it.
    cluster.run("wait")
    cluster.set_archive("outage=1")
    leader = cluster.coordinator()
    cluster.stop(leader)
    cluster.start_node(leader)
    cluster.run("wait")


@pytest.mark.parametrize("command", ["prune", "retain"])
def test_two_versions_that_share_a_pack_count_as_one(cluster: Cluster, command: str) -> None:
    put_cold(cluster, "r", 1, MiB)
    put_cold(cluster, "r", 2, 2 * MiB)
    damage(largest(packs(cluster)))
    cluster.run(command, "r", "--keep-last", 2)
    cluster.run("put", "r", 3, block(cluster, "more", b"x"), "--base", 2)
    wait_for("its drain", lambda: bool(info(cluster, "r", 3)["times"]["persisted"]))
    cluster.run(command, "r", "--keep-last", 2)
    wait_for("the decision", lambda: "lost" == info(cluster, "r", 3)["state"] or not info(cluster, "r", 1))
    check(cluster, "r", 1, MiB)


@pytest.mark.parametrize("command", ["prune", "retain"])
def test_so_they_do_if_all_versions_share_another(cluster: Cluster, command: str) -> None:
    put_cold(cluster, "r", 1, MiB)
    cluster.run("put", "r", 2, block(cluster, "mesh", content("r", 2, 2 * MiB)), "--base", 1)
    cluster.run("put", "r", 3, block(cluster, "more", b"x"), "--base", 2)
    cluster.run("persist", "r", 3)
    cluster.run("evict", "r", 2)
    damage(largest(packs(cluster)))
    cluster.run(command, "r", "--keep-last", 2)
    wait_for("the decision", lambda: "lost" == info(cluster, "r", 3)["state"] or not info(cluster, "r", 1))
    cluster.run("prune", "r", "--keep-last", 2)
    check(cluster, "r", 1, MiB)
