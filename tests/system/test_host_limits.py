"""Nodes and programs under `ulimit -u` and `ulimit -v`, and nodes under `node_memory`."""

import os
import re
import resource
import subprocess
import time
from pathlib import Path

import pytest

from faults.cluster import BIN, Cluster, Command, wait_for
from support import KiB, MiB, Start, check, content, put, put_cold, start_put, start_rank

unsanitized = pytest.mark.skipif("-fsanitize" in (BIN.parent / "compile_commands.json").read_text(),
                                 reason="a sanitizer maps terabytes")


def with_threads(most: int) -> list[str]:
    return ["env", f"LD_PRELOAD={BIN.parent}/lib/libhost_limits.so", "ASAN_OPTIONS=verify_asan_link_order=0",
            f"MOST_THREADS={most}"]


def stage_under(cluster: Cluster, wrapper: list[str]) -> None:
    cluster.run("bench", "--run", "r", "--ranks", 32, "--empty-ranks", 0, "--bytes", "64MB", "--versions", 1,
                "--data", "random", "--no-readers", "--no-archive", "--no-restart", "--no-read-back")
    cluster.run("persist", "r", "newest")
    cluster.run("evict", "r", "newest")
    cluster.kill(*range(4))
    for node in range(4):
        cluster.start_node(node, *wrapper)
    cluster.wait_serving()
    cluster.run("stage", "r", "newest")
    put_cold(cluster, "other", 1, 3 * MiB)
    check(cluster, "other", 1, 3 * MiB)
    assert [node.poll() for node in cluster.started.values()] == [None] * 4


def test_nodes_work_with_the_threads_that_they_have(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "512MiB", "--archive-latency", "20ms")
    stage_under(cluster, ["taskset", "-c", ",".join(map(str, sorted(os.sched_getaffinity(0))[:8])),
                          *with_threads(84)])


@unsanitized
def test_nodes_work_in_the_address_space_that_they_have(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "512MiB", "--archive-latency", "20ms")
    stage_under(cluster, ["prlimit", f"--as={3200 * MiB}"])


def restart_with_no_thread_to_spare(cluster: Cluster) -> None:
    cluster.kill(*range(4))
    for node in range(4):
        cluster.start_node(node, "prlimit", f"--as={3200 * MiB}")
    cluster.wait_serving()
    for process in cluster.started.values():
        mapped = int(Path(f"/proc/{process.pid}/statm").read_text().split()[0]) * resource.getpagesize()
        resource.prlimit(process.pid, resource.RLIMIT_AS, (mapped + 110 * MiB,) * 2)


@unsanitized
def test_nodes_with_no_thread_to_spare_commit_beside_a_read_of_a_base(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "512MiB")
    cluster.run("bench", "--run", "r", "--ranks", 4, "--bytes", "20MB", "--block-size", "200B", "--versions",
                1, "--no-readers", "--no-restart", "--no-read-back")
    cluster.run("persist", "r", 1)
    cluster.run("evict", "r", 1)
    restart_with_no_thread_to_spare(cluster)
    time.sleep(7)  # The extra threads from the start end when they have rested.
    cluster.set_archive("latency_ms=1000")
    start_put(cluster, "r", 2, KiB, "--base", 1)
    cluster.wait_status("the index's build", lambda now: "its index to be built" in str(now))
    with cluster.paused("archive"):
        for version in range(1, 9):
            start_put(cluster, "other", version, KiB).finish(limit_s=15)  # The build waits for 20 s.


@unsanitized
def test_nodes_with_no_thread_to_spare_commit_beside_a_long_drain(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "512MiB", "--archive-rate", "100kB/s")
    restart_with_no_thread_to_spare(cluster)
    for version in range(1, 6):
        ranks = [start_rank(cluster, "r", version, rank, 2, "--timeout", "25s", size=20 * MiB)
                 for rank in range(2)]
        for command in ranks:
            command.finish()
        if version == 1:
            time.sleep(6)  # The extra threads from the start end when they have rested.
    check(cluster, "r", 5, 20 * MiB, "rank-1")


def test_nodes_whose_spare_threads_others_have_taken_fail_over(start: Start, tmp_path: Path) -> None:
    cluster = start("--nodes", 5, "--capacity", "256MiB")
    cluster.kill(*range(5))
    for node in range(5):
        cluster.start_node(node, *with_threads(10000), f"THREADS_TAKEN={tmp_path}/taken")
    cluster.run("wait")
    put_cold(cluster, "r", 1, MiB)
    (tmp_path / "taken").touch()
    cluster.run("verify", "r", 1)
    cluster.kill(cluster.coordinator())
    put(cluster, "r", 2, MiB)
    cluster.run("persist", "r", 2)
    check(cluster, "r", 1, MiB)


def test_idle_nodes_give_their_extra_threads_back(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "512MiB", "--archive-latency", "20ms")
    stage_under(cluster, [])

    def threads() -> int:
        return sum(Path(f"/proc/{node.pid}/task").stat().st_nlink for node in cluster.started.values())

    wait_for("no more threads than docs/reference/limits.md says that they need", lambda: threads() <= 4 * 42)


@pytest.mark.parametrize("wrapper, limit", [
    (with_threads(24), "ulimit -u"),
    pytest.param(["prlimit", f"--as={1500 * MiB}"], "ulimit -v", marks=unsanitized)])
def test_a_node_with_too_little_names_the_limit(start: Start, wrapper: list[str], limit: str) -> None:
    cluster = start("--nodes", 4, "--capacity", "128MiB")
    cluster.kill(0)
    ended = cluster.run(*wrapper, BIN / "cairn", "node", "--node", 0,
                        "--config", cluster.dir / "cluster.toml", program="/usr/bin/env", code=1)
    assert limit in ended.err


@unsanitized
def test_a_node_whose_threads_are_taken_while_it_starts_exits(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "128MiB")
    cluster.kill(*range(4))

    def end_after(starts: int) -> Command:
        return cluster.run(*with_threads(10000), f"THREAD_STARTS={starts}", BIN / "cairn", "node", "--node",
                           0, "--config", cluster.dir / "cluster.toml", program="/usr/bin/env", code=1)

    # It tries them all out first, and then opens its disk.
    needed = int(re.findall(r"needs (\d+) threads", end_after(24).err)[0])
    for starts in range(needed, needed + 12):
        assert "Resource temporarily unavailable" in end_after(starts).err


@unsanitized
def test_the_archive_alone_is_read_in_little_address_space(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "128MiB", "--archive-latency", "20ms")
    for version in range(1, 41):
        put(cluster, "r", version, KiB)
        cluster.run("persist", "r", version)
    for most in range(400, 1000, 100):
        got = cluster.run(f"--as={most * MiB}", BIN / "cairn", "get", "r", 40, "data", "--archive",
                          cluster.dir / "cluster.toml", program="/usr/bin/prlimit")
        assert got.out == content("r", 40, KiB)


@unsanitized
@pytest.mark.parametrize("deed", ["read", "write"])
@pytest.mark.parametrize("when", ["before", "after"])
def test_a_program_short_of_address_space_gets_an_error(start: Start, when: str, deed: str) -> None:
    cluster = start("--nodes", 4, "--capacity", "2GiB")
    put(cluster, "r", 1, 24 * MiB)
    ends = {spare: subprocess.run([BIN / "cramped_probe", "r", str(spare * KiB), when, deed], env=cluster.env,
                                  capture_output=True, text=True, timeout=100)
            for spare in (0, 1, 9, 10, 17, 25, 28, 36, 48, 72, 100, 145, 160, 200, 1000)}
    assert not {spare: end.stderr for spare, end in ends.items() if end.returncode not in (0, 1)}
    assert ends[0].returncode == 1 and ends[1000].returncode == 0


@unsanitized
def test_many_listings_at_once_keep_a_node_small(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "256MiB")
    cluster.down()
    config = cluster.dir / "cluster.toml"
    config.write_text(re.sub(r'node_memory = ".*"', 'node_memory = "32MiB"', config.read_text()))
    cluster.up()
    cluster.run("write", 400, program="listing_probe")
    cluster.run("persist", "r", 400)

    def peaks() -> list[int]:
        texts = [Path(f"/proc/{cluster.group(node)}/status").read_text() for node in range(4)]
        return [int(re.findall(r"VmHWM:\s*(\d+)", text)[0]) * KiB for text in texts]

    before = peaks()
    cluster.run("list", 400, program="listing_probe")
    assert max(now - then for now, then in zip(peaks(), before)) < 32 * MiB
