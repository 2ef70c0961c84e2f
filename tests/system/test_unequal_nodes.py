"""Nodes of two sizes."""

import os
import re
from concurrent.futures import ThreadPoolExecutor

from faults.cluster import Cluster
from support import (FULL, MiB, Start, archive_bytes_read, begin_and_put, check, commit, digests, drain_held,
                     job_of, put, put_cold, shard_files, start_rank, succeed)


def start_sized(start: Start, *mib: int) -> Cluster:
    cluster = start("--nodes", len(mib), "--capacity", "1GiB")
    cluster.down()
    config, sizes = cluster.dir / "cluster.toml", iter(mib)
    text = re.sub(r'capacity = ".*"', lambda _: f'capacity = "{next(sizes)}MiB"', config.read_text())
    config.write_text(text)
    cluster.up()
    cluster.wait_healthy()
    return cluster


def test_small_nodes_do_not_stop_what_fits_the_others(start: Start) -> None:
    cluster = start_sized(start, 32, 32, 32, 32, 4, 4)
    with drain_held(cluster):
        assert cluster.json("advise", "r", 30 * MiB)["fits"]
        put(cluster, "r", 1, 30 * MiB, "--timeout", "60s")
        assert not shard_files(cluster, 4) and not shard_files(cluster, 5)
        cluster.kill(0)
        check(cluster, "r", 1, 30 * MiB)


def test_small_nodes_do_not_stop_staging(start: Start) -> None:
    cluster = start_sized(start, 128, 128, 128, 128, *[2] * 6)
    put_cold(cluster, "r", 1, 96 * MiB)
    cluster.run("stage", "r", 1)
    fetched = archive_bytes_read(cluster)
    check(cluster, "r", 1, 96 * MiB)
    assert archive_bytes_read(cluster) - fetched < MiB


def test_large_nodes_count_only_for_what_stripes_can_fill(start: Start) -> None:
    cluster = start_sized(start, 8, 8, 8, 8, 64, 64)
    assert not cluster.json("advise", "r", 40 * MiB)["fits"]
    put(cluster, "r", 1, 40 * MiB, code=FULL)
    assert cluster.json("advise", "r", 24 * MiB)["fits"]
    put(cluster, "r", 2, 24 * MiB)
    check(cluster, "r", 2, 24 * MiB)


def test_one_small_node_of_four_does_not_shrink_the_buffer(start: Start) -> None:
    cluster = start_sized(start, 64, 64, 64, 4)
    put(cluster, "r", 1, 20 * MiB, "--when-full", "refuse")
    check(cluster, "r", 1, 20 * MiB)


def test_small_nodes_stay_unused_while_a_large_one_is_down(start: Start) -> None:
    cluster = start_sized(start, 64, 64, 64, 64, 4, 4)
    cluster.kill(3)
    cluster.wait_status("the loss", lambda now: now["room"] and 0 < now["room"]["free_bytes"] < 192 * MiB)
    with drain_held(cluster):
        put(cluster, "r", 1, 20 * MiB, "--when-full", "refuse")
        assert not shard_files(cluster, 4) and not shard_files(cluster, 5)
        check(cluster, "r", 1, 20 * MiB)


def test_a_put_that_can_never_fit_does_not_wait_for_a_node(start: Start) -> None:
    cluster = start_sized(start, 64, 64, 8, 8)
    cluster.kill(2 if cluster.coordinator() == 3 else 3)
    cluster.wait_status("the loss", lambda now: now["room"] and 0 < now["room"]["limit_bytes"] < 24 * MiB)
    state = cluster.dir / "state"
    state.write_bytes(os.urandom(30 * MiB))
    refused = cluster.run("put", "r", 1, f"state={state}", "--timeout", "100s", code=FULL)
    assert "can never fit" in refused.err


def stop_a_large_node(cluster: Cluster) -> int:
    node = (cluster.coordinator() + 1) % 3
    cluster.stop(node)
    cluster.wait_status("the small nodes' room", lambda status: (
        status["room"] and status["room"]["limit_bytes"] < 100 * MiB))
    return node


def test_ranks_that_waited_for_a_large_node_do_not_go_to_the_small_ones(start: Start) -> None:
    cluster = start_sized(start, 256, 256, 256, 4, 4)
    away = stop_a_large_node(cluster)
    ranks = [start_rank(cluster, "r", 1, rank, 16, size=2 * MiB) for rank in range(16)]
    cluster.wait_status("the wait", lambda status: [
        (version["arrived"], version["waiting_for"]) for version in status["open"]] == [(16, "room")])
    cluster.start_node(away)
    for rank in ranks:
        rank.finish()
    check(cluster, "r", 1, 2 * MiB, "rank-15")


def test_the_return_of_a_large_node_aborts_no_version(start: Start) -> None:
    cluster = start_sized(start, 256, 256, 256, 8)
    with job_of(cluster, "a", 1, "a") as first, job_of(cluster, "b", 1, "b") as second:
        sent = [begin_and_put(job, 1, 32 * MiB) for job in (first, second)]
        cluster.wait_status("their room", lambda status: [
            version["claimed_bytes"] > 32 * MiB for version in status["open"]] == [True, True])
        away = stop_a_large_node(cluster)
        with ThreadPoolExecutor() as pool:
            commits = [pool.submit(commit, job, 1) for job in (first, second)]
            cluster.wait_status("the wait", lambda status: [
                version["waiting_for"] for version in status["open"]] == ["room", "room"])
            cluster.start_node(away)
            for outcome in commits:
                succeed(outcome.result())
    assert [digests(cluster, run, 1) for run in "ab"] == sent
