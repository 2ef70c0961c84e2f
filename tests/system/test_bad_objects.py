"""One object that the archive fails to give stops nothing else, and is replaced if the buffer has it."""

import pytest
from faults.cluster import Cluster, wait_for
from purges import check_alone, packs
from support import MiB, largest, put
from test_partial_outage import NODES, Relay, cluster, relay, save

__all__ = ["cluster", "relay"]


@pytest.mark.parametrize("methods", [{b"GET"}, {b"GET", b"HEAD"}], ids=["reads", "all"])
def test_a_restart_points_bad_pack_is_uploaded_again(cluster: Cluster, relay: Relay,
                                                     methods: set[bytes]) -> None:
    relay.serve(*NODES)
    save(cluster, 1, 36 * MiB)
    relay.bad_methods = methods
    relay.spoil(largest(packs(cluster)))
    put(cluster, "r", 2, 36 * MiB)
    check_alone(cluster, 1, 36 * MiB)


def test_so_is_one_that_goes_bad_before_its_entry(cluster: Cluster, relay: Relay) -> None:
    relay.serve(*NODES)
    save(cluster, 1, 100)
    relay.denied = b"log/%020d" % len(list(cluster.dir.glob("archive/cairn/log/0*")))
    put(cluster, "r", 2, MiB)
    wait_for("its pack", lambda: largest(packs(cluster)).stat().st_size >= MiB)
    cluster.wait_status("its entry to fail", lambda now: "log cannot be reached" in str(now["problems"]))
    relay.spoil(largest(packs(cluster)))
    relay.denied = b""
    cluster.run("persist", "r", 2)
    check_alone(cluster, 2, MiB)


def test_a_bad_head_stops_no_entry(cluster: Cluster, relay: Relay) -> None:
    relay.serve(*NODES)
    save(cluster, 1, MiB)
    relay.spoil(*cluster.dir.glob("archive/cairn/incarnations/*.head"))
    save(cluster, 2, MiB)
    check_alone(cluster, 2, MiB)


def test_a_bad_copy_of_a_record_stops_no_entry(cluster: Cluster, relay: Relay) -> None:
    relay.serve(*NODES)
    cluster.run("retain", "r", "--keep-last", 1)
    first = save(cluster, 1, MiB)
    relay.spoil(cluster.dir / "archive/cairn/copies" / first.name)
    save(cluster, 2, MiB)
    wait_for("the sweep", lambda: not any(first.glob("*")))
    save(cluster, 3, MiB)


def test_nor_does_one_that_cannot_be_rewritten(cluster: Cluster, relay: Relay) -> None:
    relay.serve(*NODES)
    first = save(cluster, 1, MiB)
    relay.bad_methods, relay.bad_answer = {b"PUT"}, (b"403 Forbidden", b"AccessDenied")
    relay.spoil(cluster.dir / "archive/cairn/copies" / first.name)
    assert "would be lost" in cluster.run("mark", "r", 1, "pinned").err
    save(cluster, 2, MiB)
    cluster.wait_status("the cause", lambda now: "the copy of its record" in str(now["problems"]))
    relay.bad.clear()
    cluster.run("persist", "r", 1)
