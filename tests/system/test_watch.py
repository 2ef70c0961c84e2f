"""cairn watch, as scripts use it."""

import json
import os
import signal
import time

from faults.cluster import PATIENCE_S, Cluster, Command, wait_for
from support import UNAVAILABLE, Start, put


def next_line(watch: Command) -> bytes:
    assert watch.process.stdout is not None
    return bytes(watch.process.stdout.readline())


def test_it_follows_through_a_failover_and_an_outage(cluster: Cluster) -> None:
    watch = cluster.spawn("watch", "run", "--all", "--count", 3, "--json", "--timeout", 2 * PATIENCE_S)
    put(cluster, "run", 1, 10, "--step", 100)
    assert json.loads(next_line(watch))["step"] == 100
    cluster.kill(cluster.coordinator())
    put(cluster, "run", 2, 10, "--history", "trust")
    assert json.loads(next_line(watch))["version"] == 2

    cluster.down()
    began = time.monotonic()
    assert cluster.run("watch", "run", "--timeout", "1s", code=UNAVAILABLE).out == b""
    assert time.monotonic() - began < 30, "it waited for the default timeout"
    cluster.up()
    put(cluster, "run", 5, 10)
    assert json.loads(watch.finish().out)["version"] == 5


def test_it_ends_with_its_reader(shared: Cluster, run: str) -> None:
    put(shared, run, 1, 10)
    watch = shared.spawn("watch", run, "--all")
    assert next_line(watch) == b"1\n" and watch.process.stdout is not None
    watch.process.stdout.close()
    assert watch.process.wait(PATIENCE_S) == -signal.SIGPIPE


def test_it_waits_for_a_step_that_is_yet_to_come(shared: Cluster, run: str) -> None:
    put(shared, run, 1, 10, "--step", 100)
    watch = shared.spawn("watch", run, "--after", "step:1000", "--count", 2)
    put(shared, run, 2, 10, "--base", 1)
    assert next_line(watch) == b"2\n"
    for version in range(3, 12):
        put(shared, run, version, 10, "--step", 100 * version)
    assert watch.finish().text == "11\n"


def test_one_that_begins_in_an_outage_misses_nothing(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "256MiB")
    put(cluster, "run", 1, 10)
    cluster.down()
    watch = cluster.spawn("watch", "run", "--count", 1, "--timeout", 2 * PATIENCE_S)
    wait_for("it to connect", lambda: len(os.listdir(f"/proc/{watch.process.pid}/task")) > 2)
    watch.process.send_signal(signal.SIGSTOP)
    cluster.up()
    put(cluster, "run", 2, 10)
    put(cluster, "run", 3, 10)
    watch.process.send_signal(signal.SIGCONT)
    assert watch.finish(limit_s=PATIENCE_S).text == "2\n"
