"""A version borrows only bytes that have been found since it opened."""

import pytest
from faults.cluster import Cluster, wait_for
from purges import Folder, cluster, delete, packs, put_persisted
from support import (ABORTED, REFUSED, MiB, begin_and_put, block, commit, content, damage, digests,
                     drain_held, fail, info, job_of, largest, newest, put_cold, shard_files, start_put,
                     start_rank, wait_state)
from test_reuse import save

__all__ = ["cluster"]


def test_no_version_commits_on_a_purge_that_nobody_has_noticed(cluster: Cluster) -> None:
    put_cold(cluster, "r", 1, MiB)
    delete(packs(cluster, "0-*"))
    heir = cluster.run("put", "r", 2, block(cluster, "more", b"x"), "--base", 1, code=None)
    assert heir.code in (ABORTED, REFUSED) and "without" in heir.err
    assert newest(cluster, "r") == 1


def test_a_base_that_loses_its_index_ends_its_heir_whatever_the_deadline(cluster: Cluster) -> None:
    put_cold(cluster, "r", 1, MiB)
    with job_of(cluster, "r", 1) as job:
        begin_and_put(job, 2, base=1, deadline_ms=3_600_000)
        cluster.run("evict", "r", 1)
        delete(packs(cluster))
        assert "without a base" in fail(commit(job, 2), "aborted")[0]


def test_a_buffered_base_lends_through_an_outage(cluster: Cluster) -> None:
    put_persisted(cluster, 1)
    cluster.set_archive("outage=1")
    cluster.run("put", "r", 2, block(cluster, "more", b"x"), "--base", 1)
    same = cluster.run("get", "r", 2, "data").out == content("r", 1, MiB)
    assert same


def test_an_heir_that_waits_for_the_archive_is_repaired_meanwhile(cluster: Cluster) -> None:
    put_cold(cluster, "r", 1, MiB)
    cluster.run("put", "r", 2, block(cluster, "more", b"x"), "--base", 1)
    cluster.run("persist", "r", 2)
    cluster.set_archive("outage=1")
    heir = start_put(cluster, "r", 3, MiB, "--base", 2, "--deadline", "1h", key="new")
    cluster.wait_status("its wait", lambda status: "yet to be found" in str(status["open"]))
    node = (cluster.coordinator() + 1) % 4
    cluster.kill(node)
    cluster.wait_status("the death", lambda status: not status["buffer_healthy"])
    delete(shard_files(cluster, node))
    cluster.start_node(node)
    cluster.wait_healthy()
    assert heir.running
    cluster.set_archive("outage=0")
    heir.finish()


@pytest.mark.parametrize("evicted", [[1], [1, 2, 3]])
def test_a_save_sends_again_what_only_a_silent_archive_has(cluster: Cluster, evicted: list[int]) -> None:
    folder = Folder(cluster, evict=False)
    for version in evicted:
        cluster.run("evict", "r", version)
    cluster.set_archive("outage=1")
    saved = cluster.run("save", "r", "next", folder.path, "--base", "restart", "--job", "job")
    assert "everything is sent" in saved.err
    folder.check()


def test_so_does_a_job_that_reuses_blocks(cluster: Cluster) -> None:
    with job_of(cluster, "r", 2) as job:
        save(job, 1)
        cluster.run("persist", "r", 1)
        cluster.run("evict", "r", 1)
        cluster.set_archive("outage=1")
        sent, reused = save(job, 2)
    assert reused == 0 and digests(cluster, "r", 2) == sent


def test_a_loss_reaches_an_open_version_through_a_base_that_drains(cluster: Cluster) -> None:
    put_cold(cluster, "r", 1, MiB)
    first = packs(cluster, "0-*")
    with drain_held(cluster):
        cluster.run("put", "r", 2, block(cluster, "more", b"x"), "--base", 1)
        cluster.wait_healthy()
        with job_of(cluster, "r", 1) as job:
            begin_and_put(job, 3, base=2)
            cluster.run("verify", "r", 2)
            delete(first)
            cluster.run("verify", "r", 1, code=1)
            wait_for("the loss", lambda: bool(info(cluster, "r", 1)["state"] != "persisted"))
            assert "without a base" in fail(commit(job, 3), "aborted")[0]


@pytest.mark.parametrize("verified", [1, 4])
def test_nothing_borrows_known_damage_through_a_base_that_drains(cluster: Cluster, verified: int) -> None:
    folder = Folder(cluster, evict=True)
    on_restart = ("--base", "restart", "--job", "job")
    with drain_held(cluster):
        cluster.run("save", "r", 4, folder.path, *on_restart)
        damage(largest(folder.first_packs))
        cluster.run("verify", "r", verified, code=1)
        wait_for("the loss", lambda: bool(info(cluster, "r", 3)["state"] != "persisted"))
        heir = cluster.run("put", "r", 5, block(cluster, "more", b"x"), *on_restart, code=None)
        assert heir.code in (ABORTED, REFUSED)
        assert "everything is sent" in cluster.run("save", "r", 6, folder.path, *on_restart).err
        folder.check()


def test_the_sound_part_of_a_damaged_version_can_still_be_inherited(cluster: Cluster) -> None:
    for rank in [start_rank(cluster, "r", 1, rank, 2, size=MiB) for rank in range(2)]:
        rank.finish()
    cluster.run("put", "r", 2, block(cluster, "more", b"x"), "--base", 1, "--erase=rank-1")
    cluster.run("persist", "r", 2)
    cluster.run("evict", "r", 1)
    damage(largest(packs(cluster, "1-*")))
    cluster.run("verify", "r", 1, code=1)
    wait_state(cluster, "r", 1, "lost")
    cluster.run("put", "r", 3, block(cluster, "more", b"y"), "--base", 2)
    cluster.run("persist", "r", 3)
    cluster.run("verify", "r", 3)


@pytest.mark.parametrize("first_uses_it", [False, True])
def test_the_first_rank_of_a_save_decides_on_its_base(cluster: Cluster, first_uses_it: bool) -> None:
    folder = Folder(cluster, evict=False)
    (folder.path / "gone").write_text("soon")
    folder.save()
    folder.save()
    (folder.path / "gone").unlink()
    ranks = []
    for rank, usable in enumerate([first_uses_it, not first_uses_it]):
        cluster.run("mark", "r", 4, "fit" if usable else "unfit")
        ranks.append(cluster.spawn("save", "r", 6, folder.path, "--base", 4, "--job", "job",
                                   "--history", "branch", "--rank", rank, "--ranks", 2))
        wait_for("the version", lambda: bool(info(cluster, "r", 6)))
    for command in ranks:
        command.finish()
    assert info(cluster, "r", 6)["base"] == (4 if first_uses_it else None)
    cluster.run("mark", "r", 6, "fit")
    folder.check()
    assert "gone" not in cluster.run("ls", "r", 6).text
