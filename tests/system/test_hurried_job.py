"""A large job leaves a late node's shards out, and its version must still survive the loss of another."""

import numpy
from support import Start, drain_held
from test_disks import restart_on_bad_disk

RANKS = 256


def test_it_survives_the_loss_of_a_node_before_any_repair(start: Start) -> None:
    cluster = start("--nodes", 6, "--capacity", "512MiB")
    late, lost = 5, 0
    hang = restart_on_bad_disk(cluster, late) / "hang"
    with drain_held(cluster):
        hang.touch()
        cluster.run(RANKS, program="packs_probe")
        cluster.kill(late, lost)  # So the late shards never land.
        cluster.wipe(lost)
        cluster.start_node(late)
        for rank in 0, 1, RANKS - 1:
            words = numpy.random.RandomState(rank).bytes(48 << 10)
            same = cluster.run("get", "r", 1, f"rank-{rank}").out == words
            assert same
    cluster.run("persist", "r", 1)  # The drain checks every frame.
