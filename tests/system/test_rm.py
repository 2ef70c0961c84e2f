"""`cairn rm`, and retention by age."""

import os
import pty
import subprocess
from pathlib import Path

import pytest
from faults.cluster import BIN, Cluster, wait_for
from faults.tiers import packs_in
from support import (INVALID, NOT_FOUND, REFUSED, UNAVAILABLE, KiB, begin_and_put, block, check, commit,
                     drain_held, job_of, put, succeed)
from test_log import lose_the_buffer

SIZE = 100 * KiB


def ids(cluster: Cluster, run: str, *flags: object) -> list[int]:
    return [entry["version"] for entry in cluster.json("ls", run, *flags)]


def persisted(cluster: Cluster, run: str, count: int) -> None:
    for version in range(1, count + 1):
        put(cluster, run, version, SIZE)
    cluster.run("persist", run, count)


def test_one_version_goes_unless_a_prune_spares_it(shared: Cluster, run: str) -> None:
    persisted(shared, run, 3)
    shared.run("put", run, 4, "--base", 1)
    put(shared, run, 5, SIZE)
    shared.run("persist", run, 5)
    shared.run("mark", run, 2, "pinned")
    shared.run("mark", run, 5, "unfit")
    for version, reason in ((5, "newest"), (4, "fit"), (2, "pinned")):
        assert reason in shared.run("rm", run, version, "--yes", code=REFUSED).err
    assert "--yes" in shared.run("rm", run, 1, code=INVALID).err
    question = shared.run("rm", run, code=INVALID).err
    assert "5 versions, 1 pinned" in question and "ago, by job" in question
    shared.run("rm", run, "", "--yes", code=INVALID)
    shared.run("rm", run, 1, "--yes")
    shared.run("rm", run, 1, "--yes", code=NOT_FOUND)
    assert ids(shared, run) == ids(shared, run, "--archive", shared.dir / "cluster.toml") == [2, 3, 4, 5]
    shared.run("verify", run, 4)


@pytest.mark.parametrize("answer, saves_meanwhile, code", [(b"y", False, 0), (b"", False, REFUSED),
                                                           (b"y", True, REFUSED)])
def test_a_yes_covers_only_what_was_shown(shared: Cluster, run: str, answer: bytes, saves_meanwhile: bool,
                                          code: int) -> None:
    persisted(shared, run, 1)
    keyboard, terminal = pty.openpty()
    with subprocess.Popen([BIN / "cairn", "rm", run], env=shared.env, stdin=terminal,
                          stderr=subprocess.PIPE) as command:
        try:
            assert command.stderr and command.stderr.read(6) == b"Delete"
            if saves_meanwhile:
                put(shared, run, 2, SIZE)
        finally:
            os.write(keyboard, answer + b"\n")
            command.communicate()
    os.close(keyboard)
    os.close(terminal)
    assert command.returncode == code
    shared.run("get", run, 1, "data", code=0 if code else NOT_FOUND)


def test_a_run_with_a_live_job_stays(shared: Cluster, run: str) -> None:
    with job_of(shared, run, 2) as job:
        begin_and_put(job, 1)
        assert "open version" in shared.run("rm", run, "--all", "--yes", code=REFUSED).err
        succeed(commit(job, 1))
        assert "live writer" in shared.run("rm", run, "--all", "--yes", code=REFUSED).err
    wait_for("the job's end", lambda: shared.run("rm", run, "--all", "--yes", code=None).code != REFUSED)
    assert run not in shared.json("ls")


def test_only_a_writer_deletes(shared: Cluster, run: str) -> None:
    persisted(shared, run, 2)
    reader = shared.dir / f"{run}.toml"
    shared.run("credential", "issue", run, "--access", "read", "--run", run, "--output", reader)
    shared.run("rm", run, "--all", "--yes", "--config", reader, code=REFUSED)
    shared.run("rm", run, 1, "--yes", "--config", reader, code=REFUSED)
    assert ids(shared, run) == [1, 2]


def test_a_deleted_run_leaves_nothing_and_its_name_is_new(cluster: Cluster) -> None:
    archive = ("--archive", cluster.dir / "cluster.toml")
    cluster.run("retain", "r", "--keep-last", 2)
    persisted(cluster, "r", 3)
    cluster.run("put", "r", 4, "--base", 3)
    cluster.run("rm", "r", "--all", "--yes")
    for flags in ((), archive):
        assert cluster.json("ls", *flags) == []
        cluster.run("get", "r", "restart", "data", *flags, code=NOT_FOUND)
    assert cluster.json("retain", "r") is None
    wait_for("the sweeps", lambda: not packs_in(cluster.dir / "archive/cairn"))

    assert cluster.run("put", "r", "next", block(cluster, "data", b"new")).text == "1\n"
    cluster.run("persist", "r", 1)
    cluster.wipe(*range(6))
    cluster.up(code=None)
    cluster.run("recover", "--yes")
    for flags in ((), archive):
        assert (cluster.json("ls", *flags), ids(cluster, "r", *flags)) == (["r"], [1])
        assert cluster.run("get", "r", "newest", "data", *flags).text == "new"


def test_a_gap_in_the_log_puts_no_deleted_version_into_the_new_run(cluster: Cluster) -> None:
    def entries() -> set[Path]:
        return set((cluster.dir / "archive/cairn/log").glob("0*"))

    persisted(cluster, "r", 4)
    earlier = entries()
    cluster.run("rm", "r", "--all", "--yes")
    assert (hidden := entries() - earlier)
    for version in 2, 3:
        cluster.run("put", "r", version, block(cluster, "data", b"new"))
        cluster.run("persist", "r", version)
    lose_the_buffer(cluster, *hidden)
    assert ids(cluster, "r") == [2, 3]
    assert cluster.run("get", "r", "newest", "data").text == "new"


def test_an_unpersisted_run_is_not_deleted(cluster: Cluster) -> None:
    persisted(cluster, "r", 1)
    with drain_held(cluster):
        put(cluster, "r", 2, SIZE)
        cluster.run("rm", "r", "--all", "--yes", "--timeout", 2, code=UNAVAILABLE)
    for version in (1, 2):
        check(cluster, "r", version, SIZE)


def test_the_next_coordinator_ends_a_deletion(cluster: Cluster) -> None:
    bucket = cluster.dir / "archive/cairn"
    persisted(cluster, "r", 3)
    packs = set(packs_in(bucket))
    with drain_held(cluster):
        deleting = cluster.spawn("rm", "r", "--all", "--yes")
        wait_for("the order", lambda: cluster.run("ls", "r", code=None).code == NOT_FOUND)
        deleting.kill()
        cluster.kill(cluster.coordinator())
        assert "being deleted" in put(cluster, "r", 1, SIZE, code=REFUSED).err
        assert set(packs_in(bucket)) == packs
    wait_for("the sweeps", lambda: not packs_in(bucket))
    wait_for("the name to be free", lambda: put(cluster, "r", 1, SIZE, code=None).code == 0)


def test_a_rule_goes_by_age(shared: Cluster, run: str) -> None:
    persisted(shared, run, 2)
    shared.run("mark", run, 1, "pinned")
    put(shared, run, 3, SIZE)
    put(shared, run, 4, SIZE)
    shared.run("persist", run, 4)
    assert shared.json("prune", run, "--keep-within", "1d")["pruned"] == []
    assert shared.json("retain", run, "--keep-within", "3s")["keep_within_s"] == 3
    wait_for("the versions to grow old", lambda: ids(shared, run) == [1, 4])
