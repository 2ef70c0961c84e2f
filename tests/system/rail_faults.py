"""Checkpoints and restarts while links fail and return, as a seed draws them. It needs to be process 1 of
new namespaces."""

import contextlib
import json
import random
import sys
import time
from pathlib import Path

from faults.cluster import BIN, Command, wait_for
from faults.hosts import address_of
from faults.rails import FAILURES, RailCluster

NODES = 5
MB = 10**6
BENCH = ["bench", "--bytes", "24MB", "--no-compress", "--no-archive", "--json"]


def demand_all_right(bench: Command) -> None:
    """With no --faults, an aborted attempt fails it too."""
    figures = json.loads(bench.finish().out)
    assert figures["wrong_bytes"] == 0 and figures["checked_bytes"] > 0, figures


def strike_until_done(cluster: RailCluster, draw: random.Random, bench: Command) -> None:
    while bench.running:
        host = draw.randrange(len(cluster.cards))
        fault = host, draw.randrange(cluster.cards[host]), draw.choice(FAILURES)
        print("failing", *fault, flush=True)
        with cluster.failed(*fault):
            time.sleep(draw.choice([0.1, 0.4, 1, 2]))
        time.sleep(draw.choice([0, 0.3, 1]))


def site(cluster: RailCluster, draw: random.Random) -> None:
    cluster.create(200 * MB, 30, False)
    cluster.cap_cards(8 * MB)
    bench = cluster.spawn_on(NODES, *BENCH, "--ranks", draw.randint(1, 4), "--versions", 3)
    strike_until_done(cluster, draw, bench)
    demand_all_right(bench)

    # A link that answers every dial, and never recovers.
    for host in 0, NODES:
        with cluster.failed(host, 0, "small-packets"):
            demand_all_right(cluster.spawn_on(NODES, *BENCH, "--ranks", 2, "--versions", 1))

    # New processes cannot reach the first address of any node.
    with cluster.failed(0, 0, "switch-down"):
        wait_for("all nodes up", lambda: cluster.spawn_on(NODES, "status").finish(None).code == 0)
        demand_all_right(cluster.spawn_on(NODES, *BENCH, "--ranks", 2, "--versions", 1))
        writer = cluster.spawn_on(NODES, *BENCH, "--ranks", 1, "--versions", 1000, "--no-readers")
        before = cluster.carried()
        wait_for("its writes", lambda: sum(cluster.carried().values()) > sum(before.values()) + 20 * MB)
    before = cluster.carried()
    wait_for("the writer's return to the link",
             lambda: cluster.carried()[f"port{NODES}-0"] > before[f"port{NODES}-0"] + 8 * MB)
    writer.kill()


def job(cluster: RailCluster, draw: random.Random) -> None:
    """Nobody names the cards."""
    cluster.cap_cards(8 * MB)
    cluster.env["CAIRN_JOB_SECRET"] = "the same on every host"
    meeting = f"{address_of(0)}:7100"
    lead = [*BENCH, "--ranks", NODES, "--versions", 4, "--hosts", NODES, "--listen", meeting]
    join: list[object] = ["bench", "--join", meeting]
    hosts = [cluster.spawn_on(host, "job", "--archive", cluster.dir / "archive", "--folder", cluster.dir,
                              "--capacity", "1GB", "--leader", f"{address_of(0)}:7000", "--host-count", NODES,
                              "--", BIN / "cairn", *(join if host else lead))
             for host in range(NODES)]

    def uses_every_card() -> bool:
        carried = cluster.carried()
        return all(carried[f"port{host}-{card}"] > MB / 4 for host in range(NODES) for card in range(2))

    wait_for("bytes on every card", lambda: uses_every_card() or not hosts[0].running)
    assert uses_every_card(), hosts[0].finish().err
    strike_until_done(cluster, draw, hosts[0])
    demand_all_right(hosts[0])
    assert "no more answers" not in hosts[0].err
    for host in hosts[1:]:
        host.finish()


def main(folder: Path, case: str, seed: int) -> None:
    draw = random.Random(seed)
    count = 2 if case == "job" else draw.choice([2, 2, 4])
    cards = [count] * NODES + [draw.randint(1, count)] * (case == "site")
    folder.mkdir()
    with contextlib.closing(RailCluster(folder, NODES, cards, one_subnet=seed % 2 == 0)) as cluster:
        {"site": site, "job": job}[case](cluster, draw)
        assert not cluster.crashes(), cluster.crashes()
    print("passed")


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2], int(sys.argv[3]))
