"""Shards are sent straight from borrowed memory, which is the program's again once the commit has ended."""

import pytest
from faults.cluster import Cluster, Command, wait_for
from support import KiB, Start, newest, node_statuses

NODES = 9  # The last four are no members of the catalog, so it serves while they are paused.


@pytest.fixture
def cluster(start: Start) -> Cluster:
    return start("--nodes", NODES, "--capacity", "256MiB", "--tls", "always")


def tell(probe: Command, *orders: str) -> str:
    """Returns the first answer that is not "done", if there is one."""
    assert probe.process.stdin and probe.process.stdout
    for order in orders:
        probe.process.stdin.write(f"{order}\n".encode())
        probe.process.stdin.flush()
        if (answer := probe.process.stdout.readline().decode().strip()) != "done":
            return answer or "it has ended"
    return "done"


def connected_probe(cluster: Cluster) -> Command:
    probe = cluster.spawn("r", program="borrow_probe")
    assert tell(probe, "lend", "start", "wait", "lend") == "done"
    return probe


def test_memory_may_be_freed_while_a_node_has_yet_to_take_its_shard(cluster: Cluster) -> None:
    probe = connected_probe(cluster)
    for node in range(NODES - 3, NODES):  # Any one may get parity, which is not borrowed.
        with cluster.paused(node):
            assert tell(probe, "start", "wait") == "done"
        cluster.wait_healthy()
        assert tell(probe, "check", "lend") == "done"
    probe.finish()
    cluster.run("verify", "r", 2)


def test_a_change_during_the_commit_is_named_and_saves_nothing(cluster: Cluster) -> None:
    def used() -> int:
        return int(cluster.json("status")["nodes"][0]["used_bytes"])

    probe = connected_probe(cluster)
    before = int(node_statuses(cluster)[0]["used_bytes"])
    # The one segment is placed before the map shows the pause. At least two of these nodes get data.
    with cluster.paused(*range(5, NODES)):
        assert tell(probe, "start") == "done"
        wait_for("a shard of the new version", lambda: used() > before + 256 * KiB)
        assert tell(probe, "change") == "done"
    assert "borrowed memory was changed" in tell(probe, "wait")
    assert newest(cluster, "r") == 1


def test_a_commit_whose_handles_are_gone_reads_no_more(cluster: Cluster) -> None:
    probe = connected_probe(cluster)
    with cluster.paused(*range(5, NODES)):
        assert tell(probe, "start", "drop") == "done"
    assert "borrowed memory" in probe.finish(1).err
    assert newest(cluster, "r") == 1
