"""cairn watch, as scripts use it."""

import json
import signal
import time

from faults.cluster import PATIENCE_S, Cluster, Command
from support import UNAVAILABLE, put


def next_line(watch: Command) -> bytes:
    assert watch.process.stdout is not None
    return bytes(watch.process.stdout.readline())


def test_it_follows_through_a_failover_and_an_outage(cluster: Cluster) -> None:
    watch = cluster.spawn("watch", "run", "--all", "--count", 3, "--json", "--timeout", 2 * PATIENCE_S)
    put(cluster, "run", 1, 10, "--step", 100)
    assert json.loads(next_line(watch))["step"] == 100
    cluster.kill(cluster.coordinator())
    put(cluster, "run", 2, 10)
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
