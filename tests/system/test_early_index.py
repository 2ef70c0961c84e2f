"""The index is built while the ranks' last shards are on their way."""

import pytest
from support import MiB, Start, begin_and_put, commit, digests, drain_held, job_of, members, succeed


@pytest.mark.parametrize("keys", [1, 3000])
def test_keys_are_revised_when_the_last_segment_moves(start: Start, keys: int) -> None:
    """Few keys come in the receipt, and many in messages of their own."""
    cluster = start("--nodes", 8, "--capacity", "1GiB", "--replace-after", "1h")
    cluster.wait_healthy()
    with drain_held(cluster), job_of(cluster, "r", 2) as job:
        parts = begin_and_put(job, 1, 100)
        sizes = {f"k{key}": MiB // keys for key in range(keys)}
        for part in succeed(job.step("put", version=1, sizes=sizes)):
            parts.update(part)
        # Without three, a segment that keeps its first placement in the index cannot be read.
        with cluster.paused(*set(range(8)) - set(members(cluster))):
            succeed(commit(job, 1))
            assert digests(cluster, "r", 1) == parts
