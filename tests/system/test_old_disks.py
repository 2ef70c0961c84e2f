"""Disks that were put back are noticed, by their hosts or by the archive. Disks that were not need nobody."""

import contextlib
import random
import shutil
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from faults.cluster import Cluster, copy_tree, wait_for
from support import INVALID, KiB, MiB, NOT_FOUND, REFUSED, UNAVAILABLE, Start, block, check, newest, put

NODES = range(4)
OLDER = "older than their hosts or the archive remember"
EITHER = "--disks current"
NO_ARCHIVE = "--without-archive"
HALTED = "the catalog is behind"


@pytest.fixture
def cluster(start: Start, tmp_path: Path) -> Cluster:
    cluster = start("--nodes", len(NODES), "--capacity", "256MiB", "--archive", tmp_path / "archive")
    save(cluster, 1)
    return cluster


def save(cluster: Cluster, version: int, *flags: object, run: str = "r", size: int = KiB) -> None:
    put(cluster, run, version, size, *flags)
    cluster.run("persist", run, version)


@contextlib.contextmanager
def outage(cluster: Cluster) -> Iterator[None]:
    archive, away = (cluster.dir.parent / name for name in ("archive", "away"))
    archive.rename(away)
    yield
    away.rename(archive)


def snapshot_all(cluster: Cluster, meanwhile: Callable[[], object] = lambda: None) -> list[Path]:
    """Of one moment."""
    copies = [cluster.dir / f"snapshot-{node}" for node in NODES]
    with cluster.paused(*NODES):
        for node, copy in zip(NODES, copies):
            shutil.rmtree(copy, ignore_errors=True)
            copy_tree(cluster.node_dir(node), copy)
        meanwhile()
    return copies


@contextlib.contextmanager
def outage_after_snapshots(cluster: Cluster) -> Iterator[list[Path]]:
    """The archive hears of nothing that the snapshots lack."""
    with contextlib.ExitStack() as stack:
        yield snapshot_all(cluster, lambda: stack.enter_context(outage(cluster)))


def put_back(cluster: Cluster, old: list[Path]) -> None:
    cluster.kill(*(node for node in NODES if cluster.pid_file(node).exists()))
    for node in NODES:
        cluster.roll_back(node, old[node])


def start_all(cluster: Cluster) -> None:
    for node in NODES:
        cluster.start_node(node)


def await_problem(cluster: Cluster, *words: str) -> str:
    """Returns the first of them that status shows."""
    status = str(cluster.wait_status(f"one of {words}", lambda now: any(word in str(now) for word in words)))
    return next(word for word in words if word in status)


def demand_silence(cluster: Cluster) -> None:
    asked = [cluster.spawn(*command, "--timeout", "2s") for command in (
        ["newest", "r"], ["ls", "r"], ["get", "r", "1", "data"], ["outcome", "r", "1", "--job", "job"],
        ["put", "other", "1", block(cluster, "data", b"new")])]
    for command in asked:
        command.finish(UNAVAILABLE)


def lose_buffer(cluster: Cluster) -> None:
    cluster.wipe(*NODES)
    start_all(cluster)
    cluster.wait_status("the loss", lambda status: any(node["needs_recovery"] for node in status["nodes"]))
    cluster.run("recover", "--yes")


def test_a_power_cut_of_all_hosts_needs_nobody(cluster: Cluster) -> None:
    for version in 2, 3:
        put(cluster, "r", version, KiB, "--job", "job", "--history", "trust")
        cluster.reboot(*NODES)
        start_all(cluster)
        assert newest(cluster, "r") == version
    put(cluster, "r", 4, KiB, "--job", "job")
    cluster.run("outcome", "r", 5, "--job", "job", code=NOT_FOUND)


def test_hosts_remember_a_commit_that_the_archive_never_heard_of(cluster: Cluster) -> None:
    with outage_after_snapshots(cluster) as old:
        put(cluster, "r", 2, KiB, "--job", "job", "--history", "trust")
        put_back(cluster, old)
    start_all(cluster)
    await_problem(cluster, OLDER)
    demand_silence(cluster)
    for flags in ["--disks", "current"], [NO_ARCHIVE]:
        assert OLDER in cluster.run("recover", *flags, code=REFUSED).err
    cluster.run("recover", "--disks", "newer", code=INVALID)

    # The disks keep the proof from here on.
    cluster.reboot(*NODES)
    start_all(cluster)
    await_problem(cluster, OLDER)
    cluster.run("recover", "--disks", "older")
    assert newest(cluster, "r") == 1
    assert "cannot tell" in cluster.run("outcome", "r", 2, "--job", "job", code=1).err
    assert "--trust-jobs" in put(cluster, "r", 3, KiB, "--job", "job", "--history", "trust", code=REFUSED).err
    cluster.run("recover", "--trust-jobs")
    put(cluster, "r", 3, KiB, "--job", "job", "--history", "trust")
    cluster.kill(*NODES)
    start_all(cluster)
    assert newest(cluster, "r") == 3


def test_the_newer_disks_end_the_doubt_and_lose_nothing(cluster: Cluster) -> None:
    with outage_after_snapshots(cluster) as old:
        put(cluster, "r", 2, KiB)
        cluster.kill(*NODES)
    new = [cluster.node_dir(node).rename(cluster.dir / f"new-{node}") for node in NODES]
    for node in NODES:
        old[node].rename(cluster.node_dir(node))
    start_all(cluster)
    await_problem(cluster, OLDER)
    put_back(cluster, new)
    start_all(cluster)
    assert newest(cluster, "r") == 2
    check(cluster, "r", 2, KiB)


def test_hosts_that_ran_without_the_archive_ask_after_a_power_cut(cluster: Cluster) -> None:
    with outage(cluster):
        cluster.reboot(*NODES)
        start_all(cluster)
        await_problem(cluster, NO_ARCHIVE)
        demand_silence(cluster)
        cluster.run("recover", NO_ARCHIVE)
        put(cluster, "r", 2, KiB, "--job", "job", "--history", "trust")
        cluster.reboot(*NODES)
    start_all(cluster)
    await_problem(cluster, EITHER)
    demand_silence(cluster)
    cluster.kill(*NODES)
    start_all(cluster)
    await_problem(cluster, EITHER)
    cluster.run("recover", "--disks", "current")
    assert newest(cluster, "r") == 2
    put(cluster, "r", 3, KiB, "--job", "job")


@pytest.mark.parametrize("reboots", [False, True])
def test_old_disks_do_not_serve_a_deleted_runs_bytes(cluster: Cluster, reboots: bool) -> None:
    old = snapshot_all(cluster)
    wait_for("the deletion", lambda: cluster.run("rm", "r", "--all", "--yes", code=None).code == 0)
    cluster.run("put", "r", 1, block(cluster, "data", b"new"), "--job", "new")
    cluster.run("persist", "r", 1)
    put_back(cluster, old)
    cluster.reboot(*(NODES if reboots else ()))
    with outage(cluster):
        start_all(cluster)
        await_problem(cluster, NO_ARCHIVE if reboots else OLDER)
        demand_silence(cluster)
    await_problem(cluster, HALTED)
    cluster.run("recover", "--yes")
    assert cluster.run("get", "r", 1, "data").out == b"new"


@pytest.mark.parametrize("old", ["folders", "shards", "shards of hosts that reboot"])
def test_old_disks_in_turn_leave_the_restart_point_readable(cluster: Cluster, tmp_path: Path,
                                                            old: str) -> None:
    copies = [cluster.snapshot(node) for node in NODES]
    before = set(tmp_path.glob("archive/data/*/0-*"))
    save(cluster, 1, run="rotten", size=3 * MiB)
    for pack in set(tmp_path.glob("archive/data/*/0-*")) - before:
        data = bytearray(pack.read_bytes())
        data[5000] ^= 1
        pack.write_bytes(data)
    for node in NODES[:3]:
        cluster.stop(node)
        part = "" if old == "folders" else "shards"
        shutil.rmtree(cluster.node_dir(node) / part)
        (copies[node] / part).rename(cluster.node_dir(node) / part)
        cluster.reboot(*([node] if "reboot" in old else []))
        cluster.start_node(node)
        cluster.run("wait")
    check(cluster, "rotten", 1, 3 * MiB)


def test_a_job_that_was_fenced_in_an_outage_stays_out(cluster: Cluster, tmp_path: Path) -> None:
    with outage(cluster):
        put(cluster, "r", 2, KiB, "--job", "second", "--history", "trust")
        cluster.run("restore", "r", "restart", tmp_path / "tree", "--job", "heir", "--take-over")
        put(cluster, "r", 3, KiB, "--job", "second", code=REFUSED)
        cluster.kill(*NODES)
    lose_buffer(cluster)
    for flags in list[str](), ["--history", "trust"]:
        put(cluster, "r", 3, KiB, "--job", "second", *flags, code=REFUSED)
    cluster.run("restore", "r", "restart", tmp_path / "again", "--job", "third")
    put(cluster, "r", 3, KiB, "--job", "third")
    put(cluster, "new", 1, KiB, "--job", "fourth")


def test_so_does_one_that_old_disks_and_an_older_archive_do_not_know_as_fenced(cluster: Cluster,
                                                                               tmp_path: Path) -> None:
    with cluster.paused(*NODES):
        copy_tree(tmp_path / "archive", tmp_path / "backup")
    save(cluster, 2, "--job", "old", "--history", "trust")
    old = snapshot_all(cluster)
    save(cluster, 3, "--job", "new", "--take-over", "--history", "trust")
    put(cluster, "r", 4, KiB, "--job", "old", code=REFUSED)
    put_back(cluster, old)
    shutil.rmtree(tmp_path / "archive")
    (tmp_path / "backup").rename(tmp_path / "archive")
    start_all(cluster)
    await_problem(cluster, "the archive is behind")
    assert OLDER in cluster.run("recover", "--older-archive", code=REFUSED).err
    cluster.run("recover", "--older-archive", "--disks", "older")
    put(cluster, "r", 4, KiB, "--job", "old", code=REFUSED)
    assert newest(cluster, "r") == 2


def test_outcome_denies_no_commit_that_a_recovery_may_have_forgotten(cluster: Cluster) -> None:
    cluster.run("outcome", "fresh", 2, "--job", "later", code=NOT_FOUND)
    with outage(cluster):
        put(cluster, "fresh", 2, KiB, "--job", "later")
        cluster.kill(*NODES)
    lose_buffer(cluster)
    assert "cannot tell" in cluster.run("outcome", "fresh", 2, "--job", "later", code=1).err


def test_what_nothing_can_tell(cluster: Cluster) -> None:
    """Snapshots from before an outage, put back under hosts that reboot, are a power cut at their moment."""
    with outage_after_snapshots(cluster) as old:
        put(cluster, "r", 2, KiB, "--job", "job", "--history", "trust")
        put_back(cluster, old)
    cluster.reboot(*NODES)
    start_all(cluster)
    assert newest(cluster, "r") == 1

    # The owner can tell, and is believed though nothing has asked.
    cluster.run("recover", "--disks", "older")
    assert "cannot tell" in cluster.run("outcome", "r", 2, "--job", "job", code=1).err
    assert "--trust-jobs" in put(cluster, "r", 3, KiB, "--job", "job", "--history", "trust", code=REFUSED).err


@pytest.mark.parametrize("seed", range(3))
def test_any_mix_of_snapshots_reboots_and_outages(cluster: Cluster, seed: int) -> None:
    """The model is the newest version that was acknowledged, and whether the archive has missed any."""
    draw = random.Random(seed)
    saved = version = 1
    for _ in range(4):
        old = snapshot_all(cluster) if draw.random() < 0.6 else None
        in_outage, reboots = draw.random() < 0.5, draw.random() < 0.5
        in_snapshot = saved
        version += 1
        # Under hosts that reboot, only a version in the archive can show what old disks lack.
        if not in_outage or (old and reboots):
            save(cluster, saved := version, "--history", "trust")
            version += 1
        with outage(cluster) if in_outage else contextlib.nullcontext():
            put(cluster, "r", saved := version, KiB, "--history", "trust")
            cluster.kill(*NODES)
        cluster.reboot(*(NODES if reboots else ()))
        if old:
            put_back(cluster, old)
        start_all(cluster)

        def settled() -> str:
            if (done := cluster.run("newest", "r", "--timeout", "1s", code=None)).code == 0:
                assert int(done.out) == saved
                return "serving"
            status = str(cluster.status())
            return next((word for word in (HALTED, OLDER, EITHER) if word in status), "")

        state = wait_for("the start to end", settled)
        if old is None:
            assert state == "serving" or (state == EITHER and reboots and in_outage)
            cluster.run("recover", "--disks", "current")
            assert newest(cluster, "r") == saved
        else:
            assert state != "serving"
            cluster.run("recover", "--disks", "older", code=None)
            cluster.run("recover", "--yes")
            assert in_snapshot <= (saved := newest(cluster, "r")) <= version
        check(cluster, "r", saved, KiB)
        cluster.run("wait")
