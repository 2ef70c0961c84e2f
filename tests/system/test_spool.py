"""A put goes on while the nodes take nothing. The disk may cost time or a version, never other bytes."""

import os
import stat
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest
from faults.client import Client, Job
from faults.cluster import Cluster, wait_for
from faults.spools import spool_bytes, spool_files
from support import KiB, MiB, Start, commit, digests, fail, succeed, wait_state
from test_changing_files import preloading

NODES = range(4)
EDGES = (8, 4088, 4096, 32 * KiB, 256 * KiB)
# Even compressed, they are three times the memory of a client that spools.
SIZES = {"noise": 12 * MiB + 5, "field": 48 * MiB, "empty": 0,
         **{f"{size}-{kind}": size for size in EDGES for kind in ("noise", "field")}}
Spooler = Callable[..., Job]


@pytest.fixture
def cluster(start: Start) -> Cluster:
    return start("--nodes", len(NODES), "--capacity", "768MiB")


@pytest.fixture
def folder(tmp_path: Path) -> Path:
    (tmp_path / "spool").mkdir()
    return tmp_path / "spool"


@pytest.fixture
def spooler(cluster: Cluster, folder: Path) -> Iterator[Spooler]:
    jobs: list[Job] = []

    def start_job(ranks: int = 1, token: str = "job", **env: str) -> Job:
        env = {"CAIRN_SPOOL": str(folder), **env}
        clients = [Client(cluster.dir / "client.toml", timeout_s=120, env=env) for _ in range(ranks)]
        jobs.append(Job("r", token, clients))
        return jobs[-1]

    yield start_job
    for job in jobs:
        job.kill()
        job.close()


def is_waiting(rank: Client) -> bool:
    return "futex" in Path(f"/proc/{rank.process.pid}/wchan").read_text()


def put(job: Job, version: int) -> dict[str, Any]:
    return dict(succeed(job.step("put", version=version, sizes=SIZES, box=True))[0])


def test_a_version_waits_on_the_disk_in_a_file_that_has_no_name(
        cluster: Cluster, spooler: Spooler, folder: Path) -> None:
    job = spooler()
    succeed(job.step("begin", version=1))
    with cluster.paused(*NODES):
        sent = put(job, 1)
        succeed(job.step("finish", version=1))
        (file,) = spool_files(job, folder)
        assert (stat.S_IMODE(file.stat().st_mode), file.stat().st_nlink, os.listdir(folder)) == (0o600, 0, [])
    assert 12 * MiB < succeed(job.step("wait", version=1))[0]["spooled_bytes"] < 48 * MiB
    assert digests(cluster, "r", 1) == sent
    wait_for("the file's end", lambda: not spool_files(job, folder))


@pytest.mark.parametrize("damage, error", [("overwrite", "corrupt"), ("truncate", "io")])
def test_a_disk_that_gives_back_other_bytes_costs_only_that_version(
        cluster: Cluster, spooler: Spooler, folder: Path, damage: str, error: str) -> None:
    job = spooler()
    succeed(job.step("begin", version=1))
    with cluster.paused(*NODES):
        put(job, 1)
        succeed(job.step("finish", version=1))
        with spool_files(job, folder)[0].open("r+b", buffering=0) as file:
            if damage == "truncate":
                file.truncate(0)
            for slot in range(12 if damage == "overwrite" else 0):
                os.pwrite(file.fileno(), b"damage", slot * MiB + 100)
    assert f'the spool in "{folder}" failed' in fail(job.step("wait", version=1), error, "aborted")[0]
    wait_state(cluster, "r", 1, "aborted")
    succeed(job.step("begin", version=2))
    sent = put(job, 2)
    succeed(commit(job, 2))
    assert digests(cluster, "r", 2) == sent


@pytest.mark.parametrize("env, reason", [({"CAIRN_SPOOL": "/no/such/folder"}, "No such file or directory"),
                                         ({"CAIRN_SPOOL": "off"}, "no spool folder is set"),
                                         ({"CAIRN_SPOOL_SIZE": "1KiB"}, "is full at 1")])
def test_a_commit_that_blocked_says_why(
        cluster: Cluster, spooler: Spooler, env: dict[str, str], reason: str) -> None:
    job = spooler(**env)
    succeed(job.step("begin", version=1))
    with cluster.paused(*NODES):
        putting = job.send(0, "put", version=1, sizes=SIZES)
        wait_for("the put to wait", lambda: is_waiting(job.ranks[0]))
    sent = succeed([job.ranks[0].receive(putting)])[0]
    stats = succeed(commit(job, 1))[0]
    assert stats["blocked_s"] > 0 and reason in stats["blocked_by"] and stats["spooled_bytes"] == 0
    assert digests(cluster, "r", 1) == sent


def test_a_host_that_dies_with_a_full_spool_leaves_no_version_and_frees_its_room(
        cluster: Cluster, spooler: Spooler, folder: Path) -> None:
    for version, token in enumerate(("dies", "lives"), 1):
        job = spooler(2, token, CAIRN_SPOOL_SIZE="10MiB")
        succeed(job.step("begin", version=version, take_over=True))
        with cluster.paused(*NODES):
            puts = [job.send(rank, "put", version=version, sizes={f"{rank}": 20 * MiB}) for rank in range(2)]
            wait_for("a full spool", lambda:
                     all(map(is_waiting, job.ranks)) and spool_bytes(job, folder) == 10 * MiB)
            assert not any(put.done() for put in puts)
            if token == "dies":
                job.kill()
    sent = succeed([rank.receive(put) for rank, put in zip(job.ranks, puts)])
    succeed(commit(job, 2))
    assert digests(cluster, "r", 2) == sent[0] | sent[1]
    wait_state(cluster, "r", 1, "aborted")


def test_a_write_that_hangs_keeps_back_nothing_that_can_be_read(
        cluster: Cluster, spooler: Spooler, folder: Path, tmp_path: Path) -> None:
    job = spooler(**preloading("bad_disk"), BAD_DISK_FOLDER=str(folder), BAD_DISK_FAULTS=str(tmp_path))
    succeed(job.step("begin", version=1))
    with cluster.paused(*NODES):
        sent = put(job, 1)
        (tmp_path / "hang").touch()
        putting = job.send(0, "put", version=1, sizes={"more-noise": 20 * MiB})
        wait_for("a write to hang", lambda: (tmp_path / "hang").stat().st_size > 0)
    sent |= succeed([job.ranks[0].receive(putting)])[0]
    assert succeed(commit(job, 1))[0]["spooled_bytes"] > 0
    assert digests(cluster, "r", 1) == sent


def test_a_rank_has_one_version_on_the_disk(cluster: Cluster, spooler: Spooler, folder: Path) -> None:
    job = spooler()
    succeed(job.step("begin", version=1))
    with cluster.paused(*NODES):
        put(job, 1)
        succeed(job.step("finish", version=1))
        beginning = job.send(0, "begin", version=2)
        wait_for("the begin to wait", lambda: is_waiting(job.ranks[0]))
    succeed([job.ranks[0].receive(beginning)])
    with cluster.paused(*NODES):
        wait_for("the first file's end", lambda: not spool_files(job, folder))
    assert "last version was still being sent" in succeed(commit(job, 2))[0]["blocked_by"]
    succeed(job.step("wait", version=1))


def test_versions_that_are_open_together_do_not_wait_for_each_other(
        cluster: Cluster, spooler: Spooler) -> None:
    job = spooler()
    for version in (1, 2):
        succeed(job.step("begin", version=version))
    sent = {2: put(job, 2)}
    succeed(job.step("finish", version=2) + job.step("begin", version=3))
    sent |= {version: put(job, version) for version in (3, 1)}
    succeed(job.step("finish", version=3) + job.step("finish", version=1))
    assert [succeed(job.step("wait", version=version))[0]["spooled_bytes"] for version in (3, 2)] == [0, 0]
    assert {version: digests(cluster, "r", version) for version in sent} == sent


def test_a_program_that_waits_for_its_commits_stops_spooling(
        cluster: Cluster, spooler: Spooler, folder: Path) -> None:
    job = spooler()
    succeed(job.step("begin", version=1))
    with cluster.paused(*NODES):
        sent = put(job, 1)
        committing = job.send(0, "commit", version=1)
        wait_for("the commit to wait", lambda: is_waiting(job.ranks[0]))
    succeed([job.ranks[0].receive(committing)] + job.step("begin", version=2))
    assert digests(cluster, "r", 1) == sent
    put(job, 2)
    stats = succeed(commit(job, 2))[0]
    assert stats["spooled_bytes"] == 0 and "after blocking commits" in stats["blocked_by"]


def test_the_clients_file_sets_the_spool_and_the_benchmark_shows_what_is_lost(
        cluster: Cluster, folder: Path) -> None:
    with (cluster.dir / "client.toml").open("a") as file:
        file.write(f'spool = "{folder}"\nspool_size = "1KiB"\n')
    bench = ("bench", "--ranks", 1, "--bytes", "64MiB", "--versions", 1, "--async", "--client-memory", "8MiB",
             "--no-readers", "--no-restart", "--no-archive")
    figures = cluster.json(*bench)
    assert f'"{folder}" is full' in figures["blocked_by"]
    assert figures["lost_s"]["median"] > figures["blocked_s"]["median"] > 0
    assert cluster.json(*bench, "--spool", "off")["blocked_by"].endswith("no spool folder is set")
    cluster.env["CAIRN_SPOOL_SIZE"] = "plenty"
    assert "CAIRN_SPOOL_SIZE" in cluster.run("ls", code=2).err


def test_the_librarys_threads_run_on_the_cpus_that_are_named(cluster: Cluster, spooler: Spooler) -> None:
    own = os.sched_getaffinity(0)
    job = spooler(CAIRN_CPUS=f"{max(own)},8000-8001")
    succeed(job.step("begin", version=1))
    put(job, 1)
    process = job.ranks[0].process.pid
    threads = [int(name) for name in os.listdir(f"/proc/{process}/task")]
    # A sanitizer has a thread too.
    assert sum(os.sched_getaffinity(thread) == {max(own)} for thread in threads) >= max(2, len(threads) - 2)
    assert os.sched_getaffinity(process) == own
    for wrong in ("8000", "9000", "3-1", "0,", "-1", "0-", "all"):
        cluster.env["CAIRN_CPUS"] = wrong
        assert "CAIRN_CPUS" in cluster.run("ls", code=2).err
    del cluster.env["CAIRN_CPUS"]


def test_the_example_saves_and_restarts(cluster: Cluster) -> None:
    assert "saved step 30" in cluster.run(program="background").text
    assert "saved step 60" in cluster.run(program="background").text
