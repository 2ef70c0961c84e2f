"""A live job keeps its run, and a restore keeps its version."""

import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest
from faults.client import Job
from faults.cluster import BIN, Cluster, wait_for
from support import (ABORTED, INVALID, NOT_FOUND, REFUSED, UNAVAILABLE, MiB, Start, begin_and_put, block,
                     commit, content, info, job_of, put, put_cold, start_put, start_rank, succeed,
                     wait_state)
from trees import restorer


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


def test_jobs_keep_their_runs_from_rivals_while_nodes_restart_in_turn(start: Start) -> None:
    def wins(rival: Job) -> bool:
        while not done.is_set():
            (call,) = rival.step("restart")
            if call.ok:
                return True
            assert call.error in ("refused", "unavailable"), call
        return False

    cluster = start("--nodes", 5, "--capacity", "256MiB", "--lease", "10m")
    cluster.wait_healthy()
    done = threading.Event()
    runs = [f"r{number}" for number in range(8)]
    with ExitStack() as stack, ThreadPoolExecutor(len(runs)) as pool:
        holders = [stack.enter_context(job_of(cluster, run, 1)) for run in runs]
        rivals = [stack.enter_context(job_of(cluster, run, 1, "rival")) for run in runs]
        for holder in holders:
            begin_and_put(holder, 1, 100)
        outcomes = pool.map(wins, rivals)
        try:
            for node in set(range(5)) - {cluster.coordinator()}:
                cluster.stop(node)
                cluster.start_node(node)
                cluster.wait_healthy()
        finally:
            done.set()
        assert not any(list(outcomes))
        for holder in holders:
            succeed(commit(holder, 1))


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


def test_a_restore_that_is_refused_takes_no_run_over(shared: Cluster, run: str, tmp_path: Path) -> None:
    for version in (1, 2):
        put(shared, run, version, 100, "--job", "owner")
    shared.run("mark", run, 2, "unfit")
    (tmp_path / "used").touch()
    for word, folder, code in (("1", ".", REFUSED), ("restart", ".", REFUSED), ("1", "used/below", INVALID),
                               ("newest", "new", REFUSED)):
        shared.run("restore", run, word, tmp_path / folder, "--take-over", code=code)
    put(shared, run, 3, 100, "--job", "owner")
    assert list(tmp_path.iterdir()) == [tmp_path / "used"]


def test_a_restore_behind_a_link_that_leads_nowhere_takes_no_run_over(shared: Cluster, run: str,
                                                                      tmp_path: Path) -> None:
    put(shared, run, 1, 100, "--job", "owner")
    (tmp_path / "link").symlink_to(tmp_path / "not-mounted/scratch")
    for folder in ("link", "link/below"):
        shared.run("restore", run, 1, tmp_path / folder, "--take-over", code=INVALID)
    put(shared, run, 2, 100, "--job", "owner")


def test_a_restore_into_a_read_only_file_system_takes_no_run_over(shared: Cluster, run: str,
                                                                  tmp_path: Path) -> None:
    put(shared, run, 1, 100, "--job", "owner")
    mounted = ["unshare", "-rm", "sh", "-c", 'mount -t tmpfs -o ro none "$0" && exec "$@"', str(tmp_path)]
    done = subprocess.run([*mounted, str(BIN / "cairn"), "restore", run, "1", str(tmp_path), "--take-over"],
                          env=shared.env, capture_output=True, text=True)
    assert done.returncode == INVALID and "Read-only" in done.stderr
    put(shared, run, 2, 100, "--job", "owner")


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


@pytest.mark.parametrize("access", ["read", "write"])
def test_what_several_ranks_restore_is_spared_too(cluster: Cluster, tmp_path: Path, access: str) -> None:
    put_cold(cluster, "r", 1, 4 * MiB)
    file = tmp_path / "own.toml"
    cluster.run("credential", "issue", "own", "--access", access, "--prefix", "r", "--output", file)
    cluster.set_archive("rate=30000")
    ranks = [restorer(cluster, rank, "r", "restart", tmp_path / "out", env={"CAIRN_CONFIG": str(file)})
             for rank in (0, 1)]
    wait_for("the restore", lambda: any(tmp_path.glob("out/.cairn-incomplete-*")))
    start_put(cluster, "r", 2, 100).finish()
    cluster.run("persist", "r", 2)
    assert cluster.json("prune", "r", "--keep-last", 1)["pruned"] == []
    cluster.set_archive("rate=0")
    assert [rank.finish().text for rank in ranks] == ["1\n", ""]
    assert (tmp_path / "out/data").read_bytes() == content("r", 1, 4 * MiB)


def test_a_restore_is_spared_by_a_coordinator_that_has_yet_to_hear_of_it(cluster: Cluster,
                                                                         tmp_path: Path) -> None:
    put_cold(cluster, "r", 1, 4 * MiB)
    cluster.set_archive("rate=30000")
    restore = cluster.spawn("restore", "r", "restart", tmp_path / "out")
    wait_for("the restore", lambda: any(tmp_path.glob("out/.cairn-incomplete-*")))
    start_put(cluster, "r", 2, 100).finish()
    cluster.run("persist", "r", 2)
    restore.process.send_signal(signal.SIGSTOP)
    try:
        cluster.kill(cluster.coordinator())
        cluster.run("prune", "r", "--keep-last", 1)
    finally:
        restore.process.send_signal(signal.SIGCONT)
    cluster.set_archive("rate=0")
    assert info(cluster, "r", 1), "it was pruned under the restore"
    restore.finish()
