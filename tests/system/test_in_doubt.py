"""The archive is looked at before a version counts as persisted, and before anything is deleted."""

from pathlib import Path

import pytest
from faults.cluster import Cluster, wait_for
from support import REFUSED, KiB, Start, block, check, content, info, put, put_cold, wait_state

NODES = (0, 1, 2, 3)
SIZE = 100 * KiB


@pytest.fixture
def cluster(start: Start) -> Cluster:
    return start("--nodes", 4, "--capacity", "256MiB")


def bucket(cluster: Cluster) -> Path:
    return cluster.dir / "archive/cairn"


def packs(cluster: Cluster) -> set[Path]:
    return set(bucket(cluster).glob("data/*/*"))


def alone(cluster: Cluster, version: int) -> bool:
    got = cluster.run("get", "r", version, "data", "--archive", cluster.dir / "cluster.toml", code=None)
    return got.out == content("r", version, SIZE)


def listed(cluster: Cluster) -> list[int]:
    return [version["version"] for version in cluster.json("ls", "r")]


def lose_the_last_of(cluster: Cluster, versions: int) -> None:
    for version in range(1, versions + 1):
        older = packs(cluster)
        put_cold(cluster, "r", version, SIZE)
    for pack in packs(cluster) - older:
        pack.unlink()


@pytest.mark.parametrize("fault", ["gone", "cut short"])
def test_a_pack_that_fails_before_the_entry_is_drained_again(cluster: Cluster, fault: str) -> None:
    # Version 2 drains, and its entry waits for that of version 1.
    cluster.set_archive("damage_upload=1")
    put(cluster, "r", 1, SIZE)
    note = wait_for("a note", lambda: list(cluster.dir.glob("node-*/committed/" + "?" * 16)))[0]
    blocker = bucket(cluster) / "data" / note.name
    blocker.parent.mkdir(exist_ok=True)
    blocker.touch(exist_ok=False)
    cluster.set_archive("clear=1")
    put(cluster, "r", 2, SIZE)
    cluster.wait_status("both packs", lambda now: now["archive"]["bytes_written"] > SIZE and len(
        list(bucket(cluster).glob("data/*/[0i]*"))) == 2)
    pack, = bucket(cluster).glob("data/*/0-*")
    if fault == "gone":
        pack.unlink()
    else:
        pack.write_bytes(pack.read_bytes()[:-1])
    blocker.unlink()
    # `persist` would look for itself.
    wait_state(cluster, "r", 2, "persisted")
    cluster.kill(*NODES)
    assert alone(cluster, 2)


def test_an_heir_whose_base_goes_during_its_drain_is_not_persisted(cluster: Cluster) -> None:
    put_cold(cluster, "r", 1, SIZE)
    borrowed, = bucket(cluster).glob("data/*/0-*")
    heads = int(cluster.set_archive("rate=1000")["heads"])
    cluster.run("put", "r", 2, block(cluster, "more", content("r", 2, 8 * SIZE)), "--base", 1)
    wait_for("the look at what it borrows", lambda: int(cluster.set_archive("rate=1000")["heads"]) > heads)
    borrowed.unlink()
    cluster.set_archive("rate=0")
    cluster.run("persist", "r", 2, code=1)


def test_a_pack_that_was_stored_unchecked_is_sent_again(cluster: Cluster) -> None:
    for version in range(1, 9):
        put_cold(cluster, "warm-up", version, 100)
    cluster.set_archive("ignore_checksum=1", "damage_upload=1")
    put(cluster, "r", 1, SIZE)
    cluster.wait_status("a failed drain", lambda now: "cannot drain" in str(now["problems"]))
    cluster.set_archive("damage_upload=0")
    cluster.run("persist", "r", 1)
    assert alone(cluster, 1)


@pytest.mark.parametrize("again", [False, True])
def test_a_pack_that_was_stored_unchecked_does_not_count_after_a_crash(cluster: Cluster, again: bool) -> None:
    for version in range(1, 9):
        put_cold(cluster, "warm-up", version, 100)
    before = packs(cluster)

    def stored() -> set[Path]:
        return {pack for pack in packs(cluster) - before if pack.name.startswith("0-")}

    if again:
        put(cluster, "r", 1, SIZE)
        cluster.run("persist", "r", 1)
        # It is sent again only once the log has its loss. Until then a folder takes its name.
        lost = stored().pop()
        lost.unlink()
        lost.mkdir()
        cluster.run("evict", "r", 1, code=REFUSED)
        wait_for("the loss in the log", lambda: bool(cluster.json(
            "ls", "r", "--archive", cluster.dir / "cluster.toml")[0]["state"] != "persisted"))
    cluster.set_archive("ignore_checksum=1", "damage_upload=1")
    if again:
        lost.rmdir()
    else:
        put(cluster, "r", 1, SIZE)
    wait_for("a damaged pack", stored)
    cluster.kill(*NODES)
    cluster.set_archive("damage_upload=0")
    cluster.up(code=None)
    cluster.run("persist", "r", 1)
    assert alone(cluster, 1)


@pytest.mark.parametrize("command", ["prune", "retain"])
def test_a_loss_that_nobody_has_noticed_costs_no_other_version(cluster: Cluster, command: str) -> None:
    lose_the_last_of(cluster, 3)
    cluster.run(command, "r", "--keep-last", 1)
    wait_for("the prune", lambda: 1 not in listed(cluster))
    assert listed(cluster) == [2, 3]
    check(cluster, "r", 2, SIZE)


def test_a_lost_version_is_not_one_of_those_kept(cluster: Cluster) -> None:
    lose_the_last_of(cluster, 4)
    cluster.run("persist", "r", 4, code=1)
    cluster.run("prune", "r", "--keep-last", 2)
    assert listed(cluster) == [2, 3, 4]


def test_a_rule_that_is_set_after_a_recovery_takes_only_later_versions(cluster: Cluster) -> None:
    for version in (1, 2, 3):
        put(cluster, "r", version, SIZE)
    cluster.run("persist", "r", 3)
    cluster.wipe(*NODES)
    for node in NODES:
        cluster.start_node(node)
    cluster.run("recover", "--yes")
    cluster.run("retain", "r", "--keep-last", 1)
    for version in (4, 5):
        put(cluster, "r", version, SIZE)
    wait_for("the rule", lambda: not info(cluster, "r", 4))
    assert listed(cluster) == [1, 2, 3, 5]


@pytest.mark.parametrize("harmed", [b"", b"CAIRN" * 40], ids=["emptied", "overwritten"])
def test_a_damaged_entry_of_the_log_is_told_and_mended(cluster: Cluster, harmed: bytes) -> None:
    for version in (1, 2, 3):
        put(cluster, "r", version, SIZE)
        cluster.run("persist", "r", version)
    sorted(bucket(cluster).glob("log/0*"))[-2].write_bytes(harmed)
    assert cluster.run("verify", "r", 2, code=None).code == 1 or alone(cluster, 2)
    wait_for("the mending", lambda: alone(cluster, 2))
    wait_for("a verify that passes", lambda: cluster.run("verify", "r", 2, code=None).code == 0)
    assert all(alone(cluster, version) for version in (1, 2, 3))
