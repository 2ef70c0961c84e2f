"""Thousands of simulated ranks commit through hubs, and through a failover. `scale_bench` checks the keys."""

import contextlib
import os
import random
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path

from faults.cluster import BIN, PATIENCE_S, Cluster
from monitoring import events
from support import Start


@contextlib.contextmanager
def starved(cluster: Cluster, nodes: int, rivals: int) -> Iterator[None]:
    """The nodes share one core with that many busy loops, which stands for a job that is larger by as much.

    Each has a session, as each node has, and Linux shares a core equally among those."""
    core = {random.choice(sorted(os.sched_getaffinity(0)))}
    with contextlib.ExitStack() as loops:
        for _ in range(rivals):
            loop = loops.enter_context(subprocess.Popen(["sh", "-c", "while :; do :; done"],
                                                        start_new_session=True))
            loops.callback(loop.kill)
            os.sched_setaffinity(loop.pid, core)
        for node in range(nodes):
            for thread in os.listdir(f"/proc/{cluster.group(node)}/task"):
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread), core)
        yield


class Crowd:
    """It stands in for another part of the benchmark, and so decides when each step begins."""

    def __init__(self, cluster: Cluster, link: socket.socket, late_ranks: int, ranks: int):
        self.cluster, self.link, self.early_ranks = cluster, link, ranks - late_ranks

    def step(self) -> None:
        self.link.send(b".")
        assert self.link.recv(1), "the ranks have failed"

    @contextlib.contextmanager
    def version(self) -> Iterator[None]:
        """In between, all ranks have finished but those of the last node, which have no keys yet."""
        for _ in "begin", "store", "hand in":
            self.step()
        self.cluster.wait_status("the early ranks", lambda status: [
            one["finished"] for one in status.get("open", [])] == [self.early_ranks])
        yield
        for _ in "finish", "check":
            self.step()


@contextlib.contextmanager
def crowd(cluster: Cluster, nodes: int, ranks: int, *flags: object) -> Iterator[Crowd]:
    own, other = socket.socketpair()
    own.settimeout(4 * PATIENCE_S)
    words = [BIN / "scale_bench", "commit", cluster.dir, "--ranks", ranks, "--scatter", "--sockets",
             other.fileno(), *flags]
    with own, subprocess.Popen(list(map(str, words)), env=cluster.env, pass_fds=[other.fileno()]) as process:
        other.close()
        try:
            yield Crowd(cluster, own, ranks // nodes, ranks)
            assert process.wait(4 * PATIENCE_S) == 0
        finally:
            process.kill()


def test_hubs_gather_keys_ahead_and_may_die(start: Start, tmp_path: Path) -> None:
    nodes, ranks, keys = 66, 66 * 16, 66 * 16 * 64
    cluster = start("--nodes", nodes, "--capacity", "4GiB", "--archive", tmp_path / "archive")
    cluster.wait_healthy()
    with crowd(cluster, nodes, ranks, "--keys", keys, "--versions", 4, "--on-bases") as job:
        for _ in "whole", "on a base":
            with job.version():
                pass
        builds = events(cluster, "index")
        # The ranks of a starved home move, and a round that fails is left to the build.
        calm = not any("index build failed" in note["message"] for note in events(cluster, "note"))
        assert builds and all(build["entries"] > keys and build["ranges"] > 1 for build in builds)
        assert any(build["hubs"] < build["homes"] for build in builds) or not calm
        assert all(build["late_entries"] < keys / 2 for build in builds) or not calm
        # Node 7 is a hub, and node 10 builds a range.
        with job.version():
            cluster.kill(7)
        cluster.up()
        with contextlib.ExitStack() as pause, job.version():
            pause.enter_context(cluster.paused(10))


def test_a_crowd_that_waits_gets_its_verdicts_from_the_next_coordinator(start: Start) -> None:
    nodes, ranks = 6, 6000
    cluster = start("--nodes", nodes, "--capacity", "1GiB", "--tls", "always")
    with (crowd(cluster, nodes, ranks, "--keys", 20 * ranks, "--versions", 1) as job,
          contextlib.ExitStack() as hunger, job.version()):
        head, terms = cluster.coordinator(), len(events(cluster, "failover"))
        if "san" not in BIN.parent.name:  # A sanitizer's nodes would need ten times as long.
            hunger.enter_context(starved(cluster, nodes, rivals=45))
        cluster.kill(head)
    assert len(events(cluster, "failover")) == terms + 1


def test_ranks_with_connections_of_their_own_need_one_failover(start: Start) -> None:
    cluster = start("--nodes", 5, "--capacity", "1GiB", "--tls", "always")
    head, terms = cluster.coordinator(), len(events(cluster, "failover"))
    job = cluster.spawn("bench", "--ranks", 48, "--bytes", 48 * 4096, "--versions", 2, "--no-readers",
                        "--no-archive", "--no-read-back")
    assert job.process.stderr and any(line.startswith(b"version 2 begins") for line in job.process.stderr)
    cluster.kill(head)
    job.finish()
    cluster.wait_status("a successor", lambda status: status["coordinator"] not in (None, head))
    assert len(events(cluster, "failover")) == terms + 1
