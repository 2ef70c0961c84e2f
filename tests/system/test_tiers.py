"""Drain, eviction, staging and room."""

from faults.cluster import Cluster, wait_for
from support import (ABORTED, FULL, LARGE, NOT_FOUND, TWO_VERSIONS, UNAVAILABLE, KiB, MiB, Start,
                     archive_bytes_read, begin_and_put, block, check, commit, content, digests, fail,
                     file_sizes, fill, info, job_of, members, put, put_cold, shard_bytes, start_put,
                     start_rank, succeed, used_bytes, wait_state)


def test_a_version_is_persisted_after_its_job_has_gone(cluster: Cluster) -> None:
    with cluster.paused("archive"):
        put(cluster, "r", 1, 5 * MiB)
        cluster.run("persist", "r", 1, "--timeout", "1s", code=UNAVAILABLE)
    wait_state(cluster, "r", 1, "persisted")


def test_evict_and_stage_change_only_where_the_version_is(cluster: Cluster) -> None:
    put_cold(cluster, "r", 1, LARGE)
    assert (info(cluster, "r", 1)["state"], info(cluster, "r", 1)["buffered"]) == ("persisted", False)
    wait_for("the room to come back", lambda: used_bytes(cluster) < MiB)
    cluster.run("evict", "r", 1)
    cluster.run("stage", "r", 1)
    assert (info(cluster, "r", 1)["state"], info(cluster, "r", 1)["buffered"]) == ("persisted", True)
    with cluster.paused("archive"):
        check(cluster, "r", 1, LARGE)
    for command in ("persist", "evict", "stage", "verify"):
        cluster.run(command, "r", 2, code=NOT_FOUND)


def test_three_of_many_nodes_take_a_version_out_of_the_buffer(start: Start) -> None:
    """They hold fewer of its bytes than its parity adds, but three shards of some segment."""
    nodes, sizes = 17, (300 * KiB, 30 * KiB)  # One segment has 16 shards, and the other three copies.
    cluster = start("--nodes", nodes, "--capacity", "1GiB")
    cluster.wait_healthy()
    for writer in [start_rank(cluster, "r", 1, rank, 2, size=size) for rank, size in enumerate(sizes)]:
        writer.finish()
    cluster.wait_healthy()
    held = {node: shard_bytes(cluster, node) for node in set(range(nodes)) - set(members(cluster))}
    trio = sorted((node for node in held if held[node] > sizes[0] / 16), key=lambda node: held[node])[:3]
    assert held[trio[-1]] < sizes[1]
    put(cluster, "r", 2, 100, "--base", 1)
    cluster.run("persist", "r", 2)

    def buffered() -> list[bool]:
        return [entry["buffered"] for entry in cluster.json("ls", "r")]

    def wait_buffered() -> None:
        # A busy node that is late for a moment is rightly not counted.
        wait_for("both to be buffered", lambda: buffered() == [True, True])

    for node in trio:
        wait_buffered()
        cluster.wipe(node)
    cluster.up()
    assert buffered() == [False, False]
    cluster.run("stage", "r", 2)
    wait_buffered()
    with cluster.paused("archive"):
        for rank, size in enumerate(sizes):
            same = cluster.run("get", "r", 2, f"rank-{rank}").out == content("r", 1, size, f"rank-{rank}")
            assert same


def test_a_version_is_buffered_while_parity_and_staged_copies_cover_it(cluster: Cluster) -> None:
    for version, size in enumerate((100, 40 * KiB, LARGE)):
        put(cluster, "r", version, size)
    cluster.run("persist", "r", 2)
    cluster.wait_healthy()
    cluster.kill(1)
    assert [entry["buffered"] for entry in cluster.json("ls", "r")] == [True] * 3

    # Others keep the dead node's staged copies, and it gets its own when it is back.
    cluster.wait_status("the node to be missed", lambda status: not status["healthy"])
    cluster.run("evict", "r", 2)
    for _ in range(2):
        cluster.run("stage", "r", 2)
        assert info(cluster, "r", 2)["buffered"]
        cluster.up()
    with cluster.paused("archive"):
        check(cluster, "r", 2, LARGE)


def test_the_archive_holds_no_parity(cluster: Cluster) -> None:
    put_cold(cluster, "r", 1, LARGE)
    stored = sum(file_sizes((cluster.dir / "archive").rglob("*")).values())
    assert LARGE <= info(cluster, "r", 1)["stored_bytes"] <= stored < 1.05 * LARGE


def test_the_archive_sends_only_what_parity_cannot_replace(start: Start) -> None:
    cluster = start("--nodes", 8, "--capacity", "1GiB")
    cluster.wait_healthy()
    put(cluster, "r", 1, LARGE)
    cluster.run("persist", "r", 1)
    cluster.wait_healthy()
    spared = {cluster.coordinator(), *members(cluster)[:3]}
    dead = sorted(range(8), key=spared.__contains__)[:4]

    def fetched() -> int:
        return int(cluster.set_archive("rate=0")["bytes_read"])

    cluster.kill(*dead)
    before = fetched()
    check(cluster, "r", 1, LARGE)
    assert 0 < fetched() - before < 0.6 * LARGE


def test_many_readers_cause_one_fetch(start: Start) -> None:
    cluster = start("--nodes", 6, "--capacity", "768MiB", "--archive-rate", "30MB/s")
    put_cold(cluster, "r", 1, LARGE)
    cluster.wait_healthy()  # What a reader fetches around a node, that node may fetch too.
    before = archive_bytes_read(cluster)
    readers = [cluster.spawn("get", "r", 1, "data") for _ in range(8)]
    assert {reader.finish().out for reader in readers} == {content("r", 1, LARGE)}
    assert LARGE <= archive_bytes_read(cluster) - before < 1.1 * LARGE


def test_a_cell_of_an_evicted_version_fetches_only_its_frame(cluster: Cluster) -> None:
    put_cold(cluster, "r", 1, LARGE)
    before = archive_bytes_read(cluster)
    cell = cluster.run("get", "r", 1, "data", "--offset", 20_000_001, "--length", 8).out
    assert cell == content("r", 1, LARGE)[20_000_001:20_000_009]
    assert 0 < archive_bytes_read(cluster) - before < MiB


def test_a_reader_that_eviction_overtakes_continues_from_the_archive(cluster: Cluster) -> None:
    put(cluster, "r", 1, 4 * LARGE)
    cluster.run("persist", "r", 1)
    reader = cluster.spawn("get", "r", 1, "data")
    assert reader.process.stdout
    head = reader.process.stdout.raw.read(1)  # type: ignore[attr-defined]
    cluster.run("evict", "r", 1)
    same = head + reader.finish().out == content("r", 1, 4 * LARGE)
    assert same and archive_bytes_read(cluster) > LARGE


def test_the_wait_for_room_pauses_the_deadline_and_is_reported(start: Start) -> None:
    cluster = start(*TWO_VERSIONS)
    with job_of(cluster, "r", 2) as job:
        with cluster.paused("archive"):
            fill(cluster, "other", 1)
            sent = begin_and_put(job, 1, LARGE // 2, deadline_ms=4000)
            succeed(job.step("finish", version=1))
            assert succeed(job.step("next", [0], version=0, limit_ms=8000)) == [None]
        assert max(stats["room_wait_s"] for stats in succeed(job.step("wait", version=1))) > 4
    assert digests(cluster, "r", 1) == sent


def test_every_rank_is_told_that_the_buffer_is_full(start: Start) -> None:
    cluster = start(*TWO_VERSIONS)
    with cluster.paused("archive"):
        fill(cluster, "other", 1)
        ranks = [start_rank(cluster, "r", 1, rank, 3, "--when-full", "refuse", size=size)
                 for rank, size in enumerate([0, 100, LARGE])]
        for rank in ranks:
            rank.finish(FULL)
        cluster.run("outcome", "r", 1, "--job", "job", code=ABORTED)
        with job_of(cluster, "bounded", 2) as job:
            begin_and_put(job, 1, LARGE // 2, room_wait_ms=2000)
            fail(commit(job, 1), "buffer_full")


def test_a_version_that_can_never_fit_is_refused_and_harms_nothing(start: Start) -> None:
    cluster = start(*TWO_VERSIONS)
    put(cluster, "r", 1, LARGE)
    put(cluster, "r", 2, 5 * LARGE, code=FULL)
    put(cluster, "r", 3, 2 * LARGE)
    check(cluster, "r", 1, LARGE)
    check(cluster, "r", 3, 2 * LARGE)


def test_runs_that_together_overfill_the_buffer_do_not_deadlock(start: Start) -> None:
    cluster = start(*TWO_VERSIONS)
    writers = {f"r{number}": start_put(cluster, f"r{number}", 1, 2 * LARGE) for number in range(4)}
    codes = {run: writer.finish(None).code for run, writer in writers.items()}
    assert 0 in codes.values() and set(codes.values()) <= {0, FULL}
    for run in [run for run, code in codes.items() if code == 0]:
        check(cluster, run, 1, 2 * LARGE)


def test_staging_more_than_fits_from_every_node_does_not_deadlock(start: Start) -> None:
    cluster = start("--nodes", 6, "--capacity", "36MiB")
    for version in range(1, 9):
        put(cluster, "r", version, 8 * MiB)
    cluster.run("persist", "r", 8)
    readers = {version: cluster.spawn("get", "r", version, "data") for version in range(1, 9)}
    stagers = [cluster.spawn("stage", "r", version) for version in range(1, 9)]
    cluster.run("put", "r", 9, block(cluster, "data", content("r", 9, 8 * MiB)))
    assert all(reader.finish().out == content("r", version, 8 * MiB) for version, reader in readers.items())
    assert {stager.finish(None).code for stager in stagers} <= {0, FULL}
