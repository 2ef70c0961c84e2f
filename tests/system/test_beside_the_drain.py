"""Readers and read-backs share the archive with a drain that writers wait for."""

from faults.cluster import Cluster, wait_for
from purges import check_alone, cluster, packs, put_persisted
from support import MiB, block, check, content, damage, largest, put, put_cold

__all__ = ["cluster"]


def test_a_reader_that_is_held_to_its_share_succeeds_however_impatient(cluster: Cluster) -> None:
    put_cold(cluster, "old", 1, 24 * MiB)
    sent = cluster.set_archive("stream_rate=3MB/s")["bytes_written"]
    put(cluster, "r", 1, 32 * MiB)
    wait_for("its drain", lambda: bool(cluster.set_archive("rate=0")["bytes_written"] > sent + 8 * MiB))
    same = cluster.run("get", "old", 1, "data", "--timeout", "5s").out == content("old", 1, 24 * MiB)
    assert same
    cluster.set_archive("stream_rate=0")
    cluster.run("persist", "r", 1)
    check(cluster, "r", 1, 32 * MiB)


def evict_unread(cluster: Cluster) -> None:
    """Version 1 is the restart point again only afterwards, so no read-back of it still counts."""
    put_persisted(cluster, 2, 100)
    cluster.run("evict", "r", 1)
    cluster.run("mark", "r", 2, "unfit")


def test_a_staged_copy_of_a_restart_point_is_read_back_before_it_goes(cluster: Cluster) -> None:
    put(cluster, "r", 1, 40 * MiB)
    evict_unread(cluster)
    cluster.run("stage", "r", 1)
    damage(largest(packs(cluster)))
    put(cluster, "other", 1, 50 * MiB)
    cluster.run("persist", "r", 1)
    check_alone(cluster, 1, 40 * MiB)


def test_what_the_buffer_has_lost_already_is_not_read_back(cluster: Cluster) -> None:
    cluster.run("put", "r", 1, block(cluster, "wanted", content("r", 1, 30 * MiB, "wanted")),
                block(cluster, "data", content("r", 1, 26 * MiB)))
    evict_unread(cluster)
    check(cluster, "r", 1, 30 * MiB, "wanted")
    before = cluster.set_archive("rate=0")["bytes_read"]
    put(cluster, "other", 1, 56 * MiB)
    read = cluster.set_archive("rate=0")["bytes_read"] - before
    assert 20 * MiB < read < 50 * MiB
