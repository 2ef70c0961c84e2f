"""No two writers of segments share a name, whatever the random numbers are."""

from faults.cluster import BIN, Cluster
from support import Start


def test_index_builders_differ_though_their_random_numbers_do_not(start: Start) -> None:
    cluster: Cluster = start("--nodes", 4, "--capacity", "256MiB")
    cluster.down()
    cluster.env["LD_PRELOAD"] = str(BIN.parent / "lib/libweak_random.so")
    cluster.up()
    # So many keys are cut into several ranges, and each has its builder.
    report = cluster.json("bench", "--ranks", 2, "--bytes", "2MiB", "--block-size", 64, "--versions", 1,
                          "--no-readers", "--wait-limit", "60s")
    assert report["wrong_bytes"] == 0
