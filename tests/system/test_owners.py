"""A live job keeps its run, and a restore keeps its version."""

import signal
from pathlib import Path

from faults.cluster import Cluster, wait_for
from support import (ABORTED, INVALID, NOT_FOUND, REFUSED, UNAVAILABLE, MiB, Start, block, commit, content,
                     info, job_of, put, put_cold, start_put, start_rank, succeed, wait_state)


def test_a_job_keeps_its_run_through_a_restart_of_all_nodes(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "256MiB", "--lease", "10m")
    with job_of(cluster, "r", 1) as job:
        succeed(job.step("restart"))
        # So it is the last to find the new coordinator.
        job.ranks[0].process.send_signal(signal.SIGSTOP)
        try:
            cluster.down()
            cluster.up()
            assert put(cluster, "r", 1, 100, "--timeout", "4s", code=None).code in (UNAVAILABLE, REFUSED)
        finally:
            job.ranks[0].process.send_signal(signal.SIGCONT)
        put(cluster, "r", 1, 100, code=REFUSED)
        succeed(job.step("begin", version=1) + commit(job, 1))


def test_a_lease_that_heartbeats_cannot_keep_is_refused(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path / "cluster")
    try:
        assert "--lease" in cluster.up("--lease", "500ms", code=INVALID).err
    finally:
        cluster.close()


def test_restoring_an_id_takes_the_run_over_if_asked(shared: Cluster, run: str, tmp_path: Path) -> None:
    put(shared, run, 1, 100)
    writer = start_rank(shared, run, 2, 0, 2)
    wait_state(shared, run, 2, "open")
    shared.run("restore", run, 9, tmp_path, "--take-over", code=NOT_FOUND)
    wait_state(shared, run, 2, "open")
    shared.run("restore", run, 1, tmp_path, "--take-over")
    assert "took the run" in writer.finish(ABORTED).err


def test_overlapping_puts_on_the_newest_drop_no_key(shared: Cluster, run: str) -> None:
    put(shared, run, 1, 100)
    keys = set()
    for turn in range(5):
        puts = {key: shared.spawn("put", run, "next", block(shared, key, b"1"), "--base", "newest")
                for key in (f"a{turn}", f"b{turn}")}
        saved = {key for key, command in puts.items() if command.finish(None).code == 0}
        assert saved and {command.code for command in puts.values()} <= {0, REFUSED}
        keys |= saved
    assert keys <= {entry["key"] for entry in shared.json("ls", run, "newest")}


def test_a_late_rank_does_not_restore_where_the_first_found_nothing(shared: Cluster, run: str,
                                                                    tmp_path: Path) -> None:
    restore = ("restore", run, "restart", tmp_path, "--per", "rank", "--ranks", 2, "--job", "new", "--rank")
    shared.run(*restore, 0, code=NOT_FOUND)
    put(shared, run, 1, 100)
    shared.run(*restore, 1, code=REFUSED)


def test_a_restore_of_the_restart_point_is_spared_until_it_ends(cluster: Cluster, tmp_path: Path) -> None:
    put_cold(cluster, "r", 1, 4 * MiB)
    cluster.run("retain", "r", "--keep-last", 1)
    cluster.set_archive("rate=30000")
    restore = cluster.spawn("restore", "r", "restart", tmp_path / "out")
    wait_for("the restore", lambda: any(tmp_path.glob("out/.cairn-incomplete-*")))
    start_put(cluster, "r", 2, 100).finish()
    cluster.run("persist", "r", 2)
    cluster.run("prune", "r", "--keep-last", 1)
    assert info(cluster, "r", 1), "it was pruned under the restore"
    cluster.set_archive("rate=0")
    restore.finish()
    assert (tmp_path / "out/data").read_bytes() == content("r", 1, 4 * MiB)
    wait_for("the rule", lambda: not info(cluster, "r", 1))
