"""A large rank's segments are longer than others', and pass through every part that handles segments."""

import random
import zlib
from pathlib import Path

from support import MiB, Start, drain_held, start_rank


def test_long_segments_are_repaired_drained_and_staged(start: Start, tmp_path: Path) -> None:
    cluster = start("--nodes", 12, "--capacity", "1GiB", "--archive-rate", "2GB/s")
    cluster.wait_healthy()
    source = tmp_path / "data"
    source.write_bytes(random.randbytes(10 * MiB + 1) * 20)

    def check() -> None:
        assert zlib.crc32(cluster.run("get", "r", 1, "data").out) == zlib.crc32(source.read_bytes())

    with drain_held(cluster):
        # A lone rank would have a thread for each core, whose memory its segments would lack.
        other = start_rank(cluster, "r", 1, 1, 2)
        cluster.run("put", "r", 1, f"data={source}", "--rank", 0, "--ranks", 2, "--job", "job")
        other.finish()
        cluster.wipe(11)
        cluster.up()
        cluster.run("wait")
        with cluster.paused(9, 10):
            check()
    cluster.run("persist", "r", 1)
    verified = cluster.json("verify", "r", 1)
    assert verified["bad_shards"] == 0 and verified["segments"] < 48  # Shards of 512 KiB make 54.
    cluster.run("evict", "r", 1)
    check()
    cluster.run("stage", "r", 1)
    check()
