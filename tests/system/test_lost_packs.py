"""A version counts as persisted only while the archive alone can give it, with all that it borrows."""

from pathlib import Path

import pytest
from faults.cluster import Cluster, wait_for
from purges import (NODES, Folder, alone, check_alone, cluster, delete, either, newest_state_alone, packs,
                    push_out, put_persisted, wait_unhealthy)
from support import (REFUSED, UNAVAILABLE, MiB, block, check, content, damage, drain_held, info, job_of,
                     largest, put, put_cold, start_put, succeed, wait_state, whole_status)

__all__ = ["cluster", "either"]


@pytest.mark.parametrize("evict", [False, True])
def test_a_save_builds_on_nothing_that_is_lost(either: Cluster, evict: bool) -> None:
    folder = Folder(either, evict)
    delete(folder.first_packs)
    folder.save()
    folder.check(*alone(either))


def test_a_lost_restart_point_shows_until_a_save_and_a_prune_end_it(cluster: Cluster) -> None:
    folder = Folder(cluster, evict=True)
    delete(folder.first_packs)
    wait_unhealthy(cluster, 3)
    cluster.run("wait", "--timeout", "200ms", code=UNAVAILABLE)
    for version in 1, 2, 3:
        wait_state(cluster, "r", version, "lost")
    assert whole_status(cluster)["runs"][0]["newest_persisted"] is None
    assert "is not persisted" in cluster.run("persist", "r", 3, code=1).err
    assert "archive has lost" in put(cluster, "r", 4, MiB, "--base", 3, "--job", "job", code=REFUSED).err
    wait_for("the log to have it", lambda: newest_state_alone(cluster) == "lost")

    cluster.kill(*NODES)
    cluster.up(code=None)
    wait_unhealthy(cluster, 3)
    folder.save()
    folder.check(*alone(cluster))
    cluster.wait_healthy()
    assert cluster.json("prune", "r", "--keep-last", 1)["pruned"] == [1, 2, 3]
    wait_for("the prune to end", lambda: len({pack.parent for pack in packs(cluster)}) == 1)
    assert whole_status(cluster)["problems"] == []


def test_persist_does_not_go_by_the_check_of_an_earlier_call(cluster: Cluster) -> None:
    put_persisted(cluster, 1)
    with job_of(cluster, "r", 1) as job:
        cluster.set_archive("latency_ms=4000")
        assert succeed(job.step("is-persisted", version=1)) == [False]
        cluster.set_archive("latency_ms=0")
        cluster.run("persist", "r", 1)  # Its check comes after that one.
        delete(packs(cluster, "0-*"))
        succeed(job.step("persist", version=1))
    check_alone(cluster, 1, MiB)


def test_persist_takes_no_earlier_success_for_a_check_that_fails(cluster: Cluster, tmp_path: Path) -> None:
    put_persisted(cluster, 1)
    with job_of(cluster, "r", 1) as job:
        cluster.set_archive("latency_ms=4000")
        assert succeed(job.step("is-persisted", version=1)) == [False]
        cluster.set_archive("latency_ms=0")
        cluster.run("persist", "r", 1)  # Its check comes after that one.
        for folder in "log", "incarnations":
            (cluster.dir / "archive/cairn" / folder).rename(tmp_path / folder)
        assert succeed(job.step("is-persisted", version=1, limit_ms=15000)) == [False]


def test_an_heir_is_persisted_with_what_it_borrows(either: Cluster) -> None:
    put_persisted(either, 1)
    delete(packs(either, "0-*"))
    either.run("put", "r", 2, block(either, "own", b"x"), "--base", 1)
    either.run("persist", "r", 2)
    either.run("verify", "r", 2, *alone(either))


@pytest.mark.parametrize("borrowed", ["buffered", "gone", "replaced"])
def test_a_base_that_is_draining_again_lends_only_what_is_left(cluster: Cluster, borrowed: str) -> None:
    put_persisted(cluster, 1)
    lent = packs(cluster, "0-*")
    cluster.run("put", "r", 2, block(cluster, "own", b"x"), "--base", 1)
    cluster.run("persist", "r", 2)
    if borrowed != "buffered":
        cluster.run("evict", "r", 1)
    cluster.kill((cluster.coordinator() + 1) % len(NODES))  # So no verdict on the base is final.
    with drain_held(cluster):
        delete(lent)
        cluster.run("evict", "r", 2, code=REFUSED)
        deadline = ("--deadline", "5s") if borrowed == "gone" else ()  # Only that one waits in vain.
        heir = start_put(cluster, "r", 3, MiB, "--base", 2, *deadline,
                         key="data" if borrowed == "replaced" else "more").finish(None)
        if borrowed == "gone":
            assert heir.code != 0 and "inherits" in heir.err
            assert cluster.run("newest", "r").text.strip() == "2"
        else:
            assert heir.code == 0, heir.err
            expected = content("r", 3 if borrowed == "replaced" else 1, MiB)
            same = cluster.run("get", "r", 3, "data").out == expected
            assert same


def test_an_heir_of_a_loss_is_never_persisted_and_holds_up_nothing(cluster: Cluster) -> None:
    put_cold(cluster, "r", 1, MiB)
    with drain_held(cluster):
        cluster.run("put", "r", 2, block(cluster, "own", b"x"), "--base", 1)
        delete(packs(cluster, "0-*"))
        cluster.kill(cluster.coordinator())
        cluster.up(code=None)
    assert "is not persisted" in cluster.run("persist", "r", 2, code=1).err
    wait_unhealthy(cluster, 2)
    assert newest_state_alone(cluster) != "persisted"
    put_persisted(cluster, 3)
    push_out(cluster)
    cluster.wait_healthy()


def test_the_search_for_strays_spares_what_a_purged_heir_may_borrow(cluster: Cluster) -> None:
    folder = Folder(cluster, evict=True)
    cluster.run("prune", "r", "--keep-last", 1)
    wait_for("the prune to end", lambda: len(packs(cluster, "index-*")) == 1)
    lent = [pack for pack in folder.first_packs if pack.exists()]
    delete([pack for pack in packs(cluster) if pack not in lent])
    put_persisted(cluster, 4)
    cluster.kill(*NODES)  # The prune has staged the heir's index.
    cluster.up(code=None)

    # Passes do not overlap, so the second stray goes only after a whole one.
    for version in (1, 3):
        before = set(packs(cluster, "0-*"))
        put_cold(cluster, "other", version, 100)
        stray, = set(packs(cluster, "0-*")) - before
        put_cold(cluster, "other", version + 1, 100)
        cluster.run("prune", "other", "--keep-last", 1)
        wait_for("the prune to end", lambda: not list(stray.parent.glob("*")))
        stray.parent.mkdir(exist_ok=True)
        stray.touch()
        wait_for("the stray to go", lambda: not stray.exists())
    assert "stray" not in str(whole_status(cluster)["problems"])
    assert lent and all(pack.exists() for pack in lent)


def test_packs_that_are_put_back_end_the_loss(cluster: Cluster) -> None:
    put_cold(cluster, "r", 1, MiB)
    pack, = packs(cluster, "0-*")
    backup = pack.rename(cluster.dir / "backup")
    cluster.run("persist", "r", 1, code=1)
    backup.rename(pack)
    cluster.wait_healthy()
    assert info(cluster, "r", 1)["state"] == "persisted"


def test_wrong_bytes_that_are_put_right_end_the_loss(cluster: Cluster) -> None:
    put_cold(cluster, "r", 1, MiB)
    pack, = packs(cluster, "0-*")
    right = pack.read_bytes()
    damage(pack)
    cluster.run("verify", "r", 1, code=1)
    wait_state(cluster, "r", 1, "lost")
    pack.write_bytes(right)
    wait_state(cluster, "r", 1, "persisted")


def test_a_rule_spares_a_lost_version_until_a_later_one_is_persisted(cluster: Cluster) -> None:
    cluster.run("retain", "r", "--keep-last", 1)
    put_cold(cluster, "r", 1, MiB)
    pack, = packs(cluster, "0-*")
    backup = pack.rename(cluster.dir / "backup")
    cluster.run("persist", "r", 1, code=1)
    with drain_held(cluster):
        put(cluster, "r", 2, MiB)
        backup.rename(pack)
        cluster.run("verify", "r", 1)


def test_no_version_is_called_lost_while_a_node_is_away(cluster: Cluster) -> None:
    put_cold(cluster, "r", 1, MiB)
    cluster.run("stage", "r", 1)
    copy = largest(cluster.dir.glob("node-*/shards/*.staged"))
    with cluster.paused(next(node for node in NODES if cluster.node_dir(node) in copy.parents)):
        delete(packs(cluster, "0-*"))
        cluster.wait_status("a try to drain it again", lambda now: any(
            "cannot be drained again" in line or "lacks too" in line for line in now["problems"]))
        assert info(cluster, "r", 1)["state"] == "committed"
    wait_state(cluster, "r", 1, "persisted")
    check_alone(cluster, 1, MiB)


@pytest.mark.parametrize("upset", ["killed", "paused"])
def test_a_read_reports_no_damage_while_the_last_copys_node_is_away(cluster: Cluster, upset: str) -> None:
    put_cold(cluster, "r", 1, MiB)
    cluster.run("stage", "r", 1)
    copy = largest(cluster.dir.glob("node-*/shards/*.staged"))
    node = next(node for node in NODES if cluster.node_dir(node) in copy.parents)
    with cluster.paused(node):
        if upset == "killed":
            cluster.kill(node)
        delete(packs(cluster, "0-*"))
        cluster.run("get", "r", 1, "data", "--timeout", "4s", code=UNAVAILABLE)
    cluster.up(code=None)
    check(cluster, "r", 1, MiB)


def test_damage_that_a_read_meets_is_not_forgotten(cluster: Cluster) -> None:
    put_cold(cluster, "r", 1, MiB)
    damage(packs(cluster, "0-*")[0])
    cluster.run("get", "r", 1, "data", code=1)
    wait_unhealthy(cluster, 1)
    cluster.run("persist", "r", 1, code=1)
