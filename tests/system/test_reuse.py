"""Versions that refer to unchanged blocks, through prunes, repairs and recoveries."""

import contextlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from faults.client import Job
from faults.cluster import Cluster, wait_for
from support import (KiB, MiB, Start, commit, digests, drain_held, file_sizes, job_of, members, shard_bytes,
                     shard_files, succeed)
from test_lost_base import replace_three_disks_in_turn


def save(job: Job, version: int) -> tuple[dict[str, Any], int]:
    """Returns the digests, and the bytes that were not sent."""
    succeed(job.step("begin", version=version, reuse=2))
    first, second = succeed(job.step("put", version=version, sizes={"static": MiB, "noise": 10 * KiB}))
    return first | second, sum(stats["reused_bytes"] for stats in succeed(commit(job, version)))


def test_a_prune_keeps_what_is_referred_to_and_no_longer(start: Start, tmp_path: Path) -> None:
    archive = tmp_path / "archive"
    cluster = start("--nodes", 4, "--archive", archive)

    def archived_mib() -> int:
        return sum(file_sizes(file for file in archive.rglob("*") if file.is_file()).values()) // MiB

    with job_of(cluster, "r", 2) as job:
        saved = [save(job, version) for version in range(1, 7)]
    assert [reused // MiB for _, reused in saved] == [0, 2, 2, 0, 2, 2]
    cluster.run("persist", "r", 6)
    assert archived_mib() == 4
    static = cluster.run("get", "r", 1, "0/static").out
    cluster.run("prune", "r", "--keep-last", 1)
    wait_for("the sweep", lambda: archived_mib() == 2)
    assert cluster.json("du", "r")["runs"][0]["archive_bytes"] // MiB == 2
    assert cluster.run("get", "r", 6, "0/static", "--archive", archive).out == static

    cluster.wipe(*range(4))
    cluster.up(code=None)
    cluster.run("recover", "--yes")
    assert digests(cluster, "r", 6) == saved[-1][0]


def test_the_limit_holds_if_each_version_begins_before_the_last_commits(cluster: Cluster) -> None:
    row = ""
    with job_of(cluster, "r", 1) as job:
        for version in range(1, 10):
            succeed(job.step("begin", version=version, reuse=2))
            succeed(job.step("put", version=version, sizes={"static": MiB}))
            if version > 1:
                row += "x" if succeed(commit(job, version - 1))[0]["reused_bytes"] else " "
    assert max(map(len, row.split())) == 2


def test_a_version_that_reuses_nothing_passes_one_that_cannot_be_read(start: Start) -> None:
    cluster = start("--nodes", 4)

    def save_one(job: Job, version: int, key: str) -> None:
        succeed(job.step("begin", version=version, reuse=2))
        succeed(job.step("put", version=version, sizes={key: version * MiB}))
        assert succeed(commit(job, version))[0]["reused_bytes"] == 0

    with drain_held(cluster), job_of(cluster, "r", 1) as job:
        save_one(job, 1, "first")
        first = [file for node in range(4) for file in shard_files(cluster, node)]
        save_one(job, 2, "second")
        cluster.kill(*range(4))
        for file in first:
            file.unlink()
    cluster.up("--timeout", "1s", code=None)
    cluster.run("persist", "r", 2)


def test_what_is_referred_to_is_repaired_before_it_has_drained(cluster: Cluster) -> None:
    with drain_held(cluster), job_of(cluster, "r", 2) as job:
        save(job, 1)
        save(job, 2)
        replace_three_disks_in_turn(cluster)
        sent, reused = save(job, 3)
        assert reused == 2 * MiB and digests(cluster, "r", 3) == sent
    cluster.run("persist", "r", 3)
    cluster.run("verify", "r", 3)


@contextlib.contextmanager
def job_that_needs(cluster: Cluster, nodes: list[int]) -> Iterator[Job]:
    """Its version 1 cannot be read without those of the eight. Each stripe leaves out a node by chance."""
    def held_by_others() -> int:
        cluster.wait_status("every shard", lambda now: now["coordinator"] is not None
                            and now["versions_awaiting_repair"] == 0)
        return sum(shard_bytes(cluster, node) for node in range(8) if node not in nodes)

    for number in range(30):
        with job_of(cluster, f"r{number}", 2) as job:
            before = held_by_others()
            save(job, 1)
            if held_by_others() - before < 2 * MiB:
                yield job
                return
    raise AssertionError("the other nodes held enough of every version")


@pytest.mark.parametrize("come_back", [False, True])
def test_a_job_goes_on_saving_while_its_last_version_cannot_be_read(start: Start, come_back: bool) -> None:
    cluster = start("--nodes", 8)
    lost = sorted(set(range(8)) - set(members(cluster)))[:3]
    with drain_held(cluster), job_that_needs(cluster, lost) as job:
        cluster.wipe(*lost)
        if come_back:
            cluster.up()
        cluster.wait_status("the losses", lambda now: any(
            version["run"] == job.run and (version["spare_nodes"] == 0 or version["trouble"])
            for version in now["reduced_protection"]))
        sent, reused = save(job, 2)
        assert reused == 0 and digests(cluster, job.run, 2) == sent
