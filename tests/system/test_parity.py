"""Parity shards that pass their own checksums, but are not the parity of their data."""

import json

import pytest
from faults.cluster import BIN, Cluster
from support import MiB, check, drain_held, put, shard_files


def put_with_wrong_parity(cluster: Cluster, size: int) -> None:
    cluster.wait_healthy()  # A shard that is left out could not be rebuilt.
    cluster.env["LD_PRELOAD"] = str(BIN.parent / "lib/libwrong_parity.so")
    put(cluster, "r", 1, size)
    del cluster.env["LD_PRELOAD"]
    cluster.wait_healthy()


@pytest.mark.parametrize("restart", [False, True])
def test_verify_reports_and_replaces_wrong_parity(cluster: Cluster, restart: bool) -> None:
    with drain_held(cluster):
        put_with_wrong_parity(cluster, 40 * MiB)
        found = json.loads(cluster.run("verify", "r", 1, "--json", code=1).out)
        assert found["bad_shards"] >= 2 * 5 and found["unreadable_segments"] == 0
        if restart:
            cluster.kill(*range(6))
            cluster.up()
        cluster.wait_healthy()
        assert cluster.json("verify", "r", 1)["bad_shards"] == 0
        for node in 0, 1:
            cluster.kill(node)
            for file in shard_files(cluster, node):
                file.unlink()
            cluster.up()
        check(cluster, "r", 1, 40 * MiB)


def test_verify_says_when_wrong_parity_has_already_cost_data(cluster: Cluster) -> None:
    with drain_held(cluster):
        put_with_wrong_parity(cluster, 100 * MiB)
        cluster.wipe(0)
        cluster.up()
        failed = cluster.run("verify", "r", 1, "--json", code=1)
        assert json.loads(failed.out)["unreadable_segments"] > 0 and "no good copy" in failed.err
