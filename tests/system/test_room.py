"""A node that is fuller than the rest."""

import re

from support import FULL, MiB, Start, check, drain_held, put, start_put, wait_state


def test_a_full_node_delays_a_version_rather_than_cost_it_a_parity_shard(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "1GiB")
    cluster.down()
    config = cluster.dir / "cluster.toml"
    config.write_text(re.sub(r'(?s)(.*\ncapacity = )"[^"]*"', r'\1"8MiB"', config.read_text()))
    cluster.up()
    with drain_held(cluster):
        put(cluster, "r", 1, 8 * MiB)
        # The other nodes have so much room that the coordinator grants this at once.
        put(cluster, "r", 2, 10 * MiB, "--when-full", "refuse", code=FULL)
        waiting = start_put(cluster, "r", 3, 10 * MiB)
        wait_state(cluster, "r", 3, "open")
        cluster.wait_healthy()
    waiting.finish()
    check(cluster, "r", 3, 10 * MiB)
