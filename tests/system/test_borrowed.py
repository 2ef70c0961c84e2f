"""What is saved of borrowed memory is what was put. It is free again once the commit has ended."""

import contextlib
from collections.abc import Iterator

import pytest
from faults.cluster import Cluster, Command, wait_for
from support import NOT_FOUND, KiB, Start, file_sizes, members, newest, put, shard_files

NODES = 9  # The last four are no members of the catalog, so it serves while they are paused.
FULL_WIDTH = 7  # The most nodes among which a stripe leaves no spare slot.


@pytest.fixture
def cluster(start: Start) -> Cluster:
    return start("--nodes", NODES, "--capacity", "256MiB", "--tls", "always")


@pytest.fixture
def no_spares(start: Start) -> Cluster:
    """Each of its nodes gets a shard of each large segment."""
    return start("--nodes", FULL_WIDTH, "--capacity", "256MiB", "--tls", "always")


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


@contextlib.contextmanager
def three_shards_sent(cluster: Cluster, *orders: str,
                      staying: contextlib.ExitStack | None = None) -> Iterator[Command]:
    """Gives the orders when three members hold their shards of version 2. The other nodes stay paused.

    Until then the catalog has no majority, so no map shows the pause and the one segment is not placed anew.
    Three of those stay paused for as long as `staying` does.
    """
    def await_shard(node: int) -> None:
        wait_for("its shard", lambda: sum(file_sizes(shard_files(cluster, node)).values()) > 256 * KiB)

    put(cluster, "r", 1, KiB)
    # A new probe, since a paused node's kernel can take a whole shard on a connection that is already open.
    probe = cluster.spawn("r", program="borrow_probe")
    assert tell(probe, "lend") == "done"
    coordinator = cluster.coordinator()
    pair = [node for node in members(cluster) if node != coordinator][:2]
    others = sorted(set(range(FULL_WIDTH)) - {coordinator, *pair})
    with contextlib.ExitStack() as coordinator_paused:
        coordinator_paused.enter_context(cluster.paused(coordinator))
        if staying:
            staying.enter_context(cluster.paused(*others[-3:]))
        with cluster.paused(*(others[:-3] if staying else others)):
            assert tell(probe, "start") == "done"
            for node in pair:
                await_shard(node)
            with cluster.paused(*pair):
                coordinator_paused.close()
                await_shard(coordinator)
                assert tell(probe, *orders) == "done"
            yield probe


def test_a_change_before_the_memory_is_read_is_named_and_saves_nothing(shared: Cluster, run: str) -> None:
    probe = shared.spawn(run, program="borrow_probe")
    assert "borrowed memory was changed" in tell(probe, "lend little", "change", "start", "wait")
    shared.run("newest", run, code=NOT_FOUND)


def test_a_change_while_shards_are_sent_is_not_saved(no_spares: Cluster) -> None:
    with three_shards_sent(no_spares, "change") as probe:
        pass
    assert tell(probe, "wait", "check") == "done"


def test_changed_memory_is_not_placed_anew(no_spares: Cluster) -> None:
    with contextlib.ExitStack() as still_paused:
        with three_shards_sent(no_spares, "change", staying=still_paused) as probe:
            pass
        assert tell(probe, "wait", "check") == "done"


@pytest.mark.parametrize("way", ["drop", "throw"])
def test_a_commit_whose_handles_are_gone_reads_no_more(cluster: Cluster, way: str) -> None:
    probe = connected_probe(cluster)
    with cluster.paused(*range(5, NODES)):
        assert tell(probe, "start", way) == "done"
    assert "borrowed memory" in probe.finish(1).err
    assert newest(cluster, "r") == 1
