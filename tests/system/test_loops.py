"""Loops of gets, and shares of small blocks. The program checks every value that it reads."""

import pytest
from faults.cluster import BIN, Cluster
from support import Start, archive_bytes_read

LOOPS = str(BIN / "read_loops")
Blocks = tuple[str, int, int, str]


def written(cluster: Cluster, count: int, size: int, layout: str) -> Blocks:
    blocks = (f"loops-{layout}-{size}", count, size, layout)
    cluster.run(*blocks, "write", program=LOOPS)
    return blocks


def sends_per_block(printed: str) -> float:
    figures = printed.split()
    return int(figures[4]) / int(figures[0])


@pytest.mark.parametrize("layout, orders", [("shuffled", "written reverse keys"), ("dealt", "keys")])
def test_an_orderly_loop_does_not_ask_for_each_block(shared: Cluster, layout: str, orders: str) -> None:
    blocks = written(shared, 6000, 4096, layout)
    for order in orders.split():
        assert sends_per_block(shared.run(*blocks, "open", order, "loop", program=LOOPS).text) < 0.9


def test_small_blocks_are_right_in_any_order_from_either_tier_and_without_a_node(start: Start) -> None:
    cluster = start("--nodes", 6)
    blocks = written(cluster, 12_000, 1000, "shuffled")

    def read_all() -> None:
        for order, way in ("share300", "many"), ("stride7", "queue"), ("random", "loop"), ("keys", "threads"):
            cluster.run(*blocks, "open", order, way, 300, program=LOOPS)
        cluster.run(*blocks, "open", "written", "threads", program=LOOPS)

    read_all()
    cluster.run("persist", blocks[0], 1)
    cluster.run("evict", blocks[0], 1)
    read_all()
    blocks = written(cluster, 12_000, 1000, "dealt")
    cluster.kill(5)
    read_all()


def test_a_stampede_of_loops_shares_what_the_archive_sends(start: Start) -> None:
    cluster = start("--nodes", 6)
    blocks = written(cluster, 3000, 8192, "sorted")
    cluster.run("persist", blocks[0], 1)
    cluster.run("evict", blocks[0], 1)
    cluster.wait_healthy()
    before = archive_bytes_read(cluster)
    orders = "written", "written", "reverse", "reverse"
    for reader in [cluster.spawn(*blocks, "open", order, "loop", program=LOOPS) for order in orders]:
        assert sends_per_block(reader.finish().text) < 0.9
    assert 0 < archive_bytes_read(cluster) - before < 3000 * 8192  # It is stored at six tenths of that.
