"""Reading an evicted version ahead of its reader."""

from faults.cluster import wait_for
from support import MiB, Start, archive_bytes_read, check, content, drain_held, fill, put_cold

SIZE = 160 * MiB


def test_the_nodes_fetch_beyond_the_readers_memory_and_each_byte_once(start: Start) -> None:
    cluster = start("--nodes", 6, "--capacity", "768MiB")
    put_cold(cluster, "r", 1, SIZE)
    cluster.wait_healthy()  # What a reader fetches around a node, that node may fetch too.
    before = archive_bytes_read(cluster)
    reader = cluster.spawn("get", "r", 1, "data")
    assert reader.process.stdout
    head = b""
    while len(head) < 9 * MiB:
        head += reader.process.stdout.raw.read(9 * MiB - len(head))  # type: ignore[attr-defined]
    # The reader has consumed under 9 MiB, and has memory for 22 MiB more.
    wait_for("the read-ahead", lambda: archive_bytes_read(cluster) - before > 32 * MiB)
    same = head + reader.finish().out == content("r", 1, SIZE)
    assert same and SIZE <= archive_bytes_read(cluster) - before < SIZE + 4 * MiB


def test_nothing_is_fetched_ahead_that_would_find_no_room(start: Start) -> None:
    cluster = start("--nodes", 6, "--capacity", "384MiB")
    put_cold(cluster, "r", 1, SIZE)
    with drain_held(cluster):
        fill(cluster, "other", 1)
        before = archive_bytes_read(cluster)
        check(cluster, "r", 1, SIZE)
        assert SIZE <= archive_bytes_read(cluster) - before < SIZE + 4 * MiB
