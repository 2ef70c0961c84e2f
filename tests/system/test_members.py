"""Nodes come, go and restart while checkpoints are written. No version may be aborted or lost."""

import contextlib
import itertools
import re
import shutil
import statistics
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
import tomllib
from pathlib import Path
from typing import Any

import pytest
from faults.cluster import BIN, Cluster, remove_in_use, wait_for
from support import (INVALID, LARGE, NOT_FOUND, REFUSED, TWO_VERSIONS, UNAVAILABLE, MiB, Start, begin_and_put,
                     check, commit, digests, drain_held, job_of, keep_unpersisted, members, put,
                     shard_files, succeed, three_sharing, wait_state, whole_status)


def lose_two_others(cluster: Cluster, node: int) -> None:
    """Deletes two other nodes' shards, so that each of this one's is needed."""
    others = [(node + 1) % 6, (node + 2) % 6]
    cluster.kill(*others)
    for file in [file for other in others for file in shard_files(cluster, other)]:
        file.unlink()
    cluster.up()


@contextlib.contextmanager
def checkpoints(cluster: Cluster) -> Iterator[Callable[[], None]]:
    """One job writes throughout, and all its versions are read at the end. The function awaits two more."""
    sent: list[Any] = []
    done = threading.Event()

    def write() -> None:
        with job_of(cluster, "live", 2) as job:
            while not done.is_set():
                parts = begin_and_put(job, len(sent) + 1)
                done.wait(0.3)
                succeed(commit(job, len(sent) + 1))
                sent.append(parts)

    with ThreadPoolExecutor(1) as pool:
        writer = pool.submit(write)

        def await_more() -> None:
            target = len(sent) + 2
            wait_for("two more checkpoints", lambda: len(sent) >= target or writer.done() and writer.result())

        try:
            await_more()
            yield await_more
            await_more()
        finally:
            done.set()
        writer.result()
    with job_of(cluster, "live", 1) as reader:
        for version, parts in enumerate(sent, 1):
            assert succeed(reader.step("open", version=version) + reader.step("read"))[1] == parts


def admin(cluster: Cluster, *args: object, code: int = 0) -> str:
    command = cluster.run(*args, "--config", cluster.dir / "cluster.toml", code=code)
    return command.text + command.err


def numbers(cluster: Cluster) -> list[int]:
    return [node["node"] for node in cluster.json("status")["nodes"]]


def survives(cluster: Cluster) -> str:
    """Nothing is claimed while a busy node counts as down."""
    return str(cluster.wait_status("a claim", lambda status: status["survives"])["survives"])


def other_address(cluster: Cluster, node: int) -> str:
    """The ports of that node, on a loopback address of their own."""
    address = next(entry["address"] for entry in cluster.json("status")["nodes"] if entry["node"] == node)
    return f"127.0.1.{node + 1}:{address.rpartition(':')[2]}"


def restart_with(cluster: Cluster, extra: Callable[[int], str]) -> None:
    """Adds lines to each node's table."""
    cluster.down()
    file, node = cluster.dir / "cluster.toml", itertools.count()
    text = re.sub(r"(?m)^\[\[node]]\n", lambda match: match[0] + extra(next(node)), file.read_text())
    file.write_text(text)
    cluster.up()
    cluster.run("wait")


def test_a_cluster_grows_and_shrinks_under_clients_with_the_old_file(start: Start, tmp_path: Path) -> None:
    cluster = start("--nodes", 4, "--capacity", "512MiB")
    cluster.env["CAIRN_CONFIG"] = str(shutil.copy(cluster.dir / "client.toml", tmp_path / "old.toml"))
    assert "a cluster needs 4 nodes" in admin(cluster, "retire", 0, code=REFUSED)
    admin(cluster, "retire", 9, code=NOT_FOUND)
    with checkpoints(cluster) as await_more:
        cluster.up("--nodes", 7)
        cluster.run("wait")
        assert whole_status(cluster)["buffer"]["capacity_bytes"] == 7 * 128 * MiB
        await_more()
        assert all(shard_files(cluster, node) for node in range(7)) and len(members(cluster)) == 5
        going = [cluster.coordinator() or 1, 0]
        admin(cluster, "retire", *going)
        assert not set(going) & {*members(cluster), cluster.coordinator()}
        cluster.wipe(*going)
        await_more()
        cluster.up("--nodes", 4)
    assert numbers(cluster) == [node for node in range(6) if node not in going]
    cluster.down()
    cluster.up()
    put(cluster, "r", 1, MiB)
    assert len(list(cluster.dir.glob("node-*.pid"))) == 4


def test_a_node_is_not_let_go_while_unpersisted_data_needs_it(start: Start) -> None:
    cluster = start(*TWO_VERSIONS)
    with drain_held(cluster):
        put(cluster, "r", 1, LARGE)
        put(cluster, "r", 2, LARGE)
        assert "not yet persisted" in admin(cluster, "retire", 4, 5, "--timeout", "2s", code=REFUSED)
        admin(cluster, "retire", 5, "--timeout", "2s", code=UNAVAILABLE)
        cluster.wait_status("its reason", lambda status: "to be persisted" in "".join(status["changes"]))
        cluster.run("wait", "--timeout", "1s", code=UNAVAILABLE)
    admin(cluster, "retire", 5)
    cluster.wipe(5)
    check(cluster, "r", 1, LARGE)
    check(cluster, "r", 2, LARGE)


def test_replacing_moves_unpersisted_shards_and_recover_finds_them(start: Start) -> None:
    """Node 3 is alive and node 0 is dead. In the end only their successors have any shards."""
    cluster = start("--nodes", 4, "--capacity", "768MiB")
    old_file = (cluster.dir / "cluster.toml").read_text()
    addresses = {node: other_address(cluster, node) for node in (3, 0)}
    with drain_held(cluster):
        put(cluster, "r", 1, LARGE)
        with checkpoints(cluster):
            assert "just start it" in admin(cluster, "replace", 3, addresses[3].replace("1.4", "0.1"),
                                            code=REFUSED)
            for successor, (node, address) in enumerate(addresses.items(), 4):
                if node == 0:
                    cluster.wipe(0)
                admin(cluster, "replace", node, address)
                cluster.start_node(successor)
                cluster.wait_status("its successor", lambda status: status["nodes"][-1]["serving"])
                admin(cluster, "retire", node)
                if node == 3:
                    cluster.wipe(3)
        assert numbers(cluster) == members(cluster) == [1, 2, 4, 5]

        cluster.kill(1, 2, 4, 5)
        for node in (1, 2, 4, 5):
            shutil.rmtree(cluster.node_dir(node) / "catalog")
        for node in (1, 2):
            shutil.rmtree(cluster.node_dir(node))
        (old := cluster.dir / "old.toml").touch(0o600)
        old.write_text(old_file)
        cluster.start_node(1, config=old)
        cluster.start_node(2)
        cluster.start_node(4)
        cluster.start_node(5)
    cluster.run("recover", "--yes")
    check(cluster, "r", 1, LARGE)
    cluster.run("wait")
    assert numbers(cluster) == [1, 2, 4, 5]


@pytest.mark.parametrize("catalog_lost", [False, True])
def test_a_wiped_node_is_found_though_its_file_lists_only_retired_nodes(start: Start,
                                                                        catalog_lost: bool) -> None:
    cluster = start("--nodes", 4, "--capacity", "512MiB")
    old = Path(shutil.copy(cluster.dir / "cluster.toml", cluster.dir / "old.toml"))
    put(cluster, "r", 1, MiB)
    cluster.up("--nodes", 7)
    cluster.run("wait")
    admin(cluster, "retire", 1, 2, 3)
    cluster.wipe(0, 1, 2, 3)
    if catalog_lost:
        cluster.kill(4)
        shutil.rmtree(cluster.node_dir(4) / "catalog")
        cluster.start_node(4)
    else:
        cluster.wait_status("its absence", lambda status: not status["nodes"][0]["serving"])
    cluster.start_node(0, config=old)
    if catalog_lost:
        cluster.run("recover", "--yes")
    cluster.run("wait", "--timeout", "30s")
    assert members(cluster) == [0, 4, 5, 6]
    check(cluster, "r", 1, MiB)


def test_a_node_whose_file_lists_only_retired_nodes_starts_without_the_archive(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "512MiB")
    old = Path(shutil.copy(cluster.dir / "cluster.toml", cluster.dir / "old.toml"))
    cluster.up("--nodes", 7)
    cluster.run("wait")
    admin(cluster, "retire", 1, 2, 3)
    cluster.run("wait")
    cluster.kill(0, 1, 2, 3, "archive")
    cluster.start_node(0, config=old)
    cluster.wait_status("its return", lambda status: status["nodes"][0]["serving"])


def test_a_recovery_takes_the_nodes_of_every_file(start: Start) -> None:
    cluster = start("--nodes", 5, "--capacity", "512MiB")
    config = cluster.dir / "cluster.toml"
    old = Path(shutil.copy(config, cluster.dir / "old.toml"))
    put(cluster, "r", 1, MiB)
    cluster.run("persist", "r", 1)
    admin(cluster, "retire", 4)
    cluster.up()
    was = tomllib.loads(old.read_text())["node"][4]
    admin(cluster, "add", was["address"])
    cluster.up()
    cluster.wait_healthy()
    cluster.wipe(0, 1, 2, 3, 5)
    for node in range(4):
        cluster.start_node(node, config=old)
    cluster.start_node(5)
    cluster.run("recover", "--yes")
    cluster.run("wait", "--timeout", "30s")
    assert members(cluster) == [0, 1, 2, 3, 5]
    check(cluster, "r", 1, MiB)


def test_all_nodes_restart_in_turn(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "512MiB")
    with drain_held(cluster), checkpoints(cluster), job_of(cluster, "slow", 1) as slow:
        sent = begin_and_put(slow, 1, 20 * MiB, deadline_ms=600_000)
        first = cluster.coordinator()
        for node in sorted(range(4), key=lambda node: node != first):
            cluster.run("wait")
            cluster.stop(node)
            cluster.start_node(node)
        succeed(commit(slow, 1))
    assert digests(cluster, "slow", 1) == sent
    assert "handing the coordinator's role" in (cluster.dir / "logs" / f"node-{first}.log").read_text()


def test_an_old_copy_of_the_configuration_cannot_add_a_node(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "64MiB")
    file = cluster.dir / "cluster.toml"
    file.write_text(file.read_text() + "# A remark.\n")
    old = Path(shutil.copy(file, cluster.dir / "old.toml"))
    before = old.read_text()
    for _ in range(2):
        assert "Node 4 is" in admin(cluster, "add", other_address(cluster, 0))
    assert file.read_text().startswith(before) and numbers(cluster) == [0, 1, 2, 3, 4]
    refusal = cluster.run("add", other_address(cluster, 1), "--config", old, code=REFUSED)
    assert "has had 5 nodes" in refusal.err and old.read_text() == before
    admin(cluster, "add", "no host", code=INVALID)
    cluster.run("add", other_address(cluster, 1), code=INVALID)
    admin(cluster, "retire", 4)
    cluster.run("wait")


def test_a_lost_disk_costs_only_its_shards(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "1GiB")
    restart_with(cluster, lambda node: f'disks = ["node-{node}", "node-{node}/a", "node-{node}/b"]\n')
    with drain_held(cluster):
        put(cluster, "r", 1, LARGE)
        assert len({file.parent for file in shard_files(cluster, 0)}) == 3
        with checkpoints(cluster):
            remove_in_use(cluster.node_dir(0) / "a")
            cluster.wait_status("the loss", lambda status: status["nodes"][0]["lost_disks"])
            cluster.run("wait")
        cluster.run("verify", "r", 1)
        cluster.kill(1, 2)
        for file in shard_files(cluster, 1) + shard_files(cluster, 2):
            file.unlink()
        cluster.up()
        check(cluster, "r", 1, LARGE)


def test_status_claims_no_rack_while_a_version_from_before_the_racks_is_unpersisted(start: Start) -> None:
    cluster = start("--nodes", 9, "--capacity", "2GiB")
    with drain_held(cluster):
        put(cluster, "r", 1, 9 * MiB)
        blockers = keep_unpersisted(cluster)
    three = three_sharing(cluster, range(4))
    racks = dict(zip(sorted(range(9), key=lambda node: node not in three), "aaabbccdd"))
    restart_with(cluster, lambda node: f'host = "h{node}"\nrack = "{racks[node]}"\n')
    assert survives(cluster) == "node"
    for blocker in blockers:
        blocker.unlink()
    cluster.wait_status("the drain", lambda status: status["survives"] == "rack")


def test_a_rack_can_be_lost_with_its_catalog_seats(start: Start) -> None:
    cluster = start("--nodes", 9, "--capacity", "2GiB")
    cluster.run("wait")
    assert survives(cluster) == "node"
    racks = "aaabbccdd"
    restart_with(cluster, lambda node: f'host = "h{node}"\nrack = "{racks[node]}"\n')
    assert survives(cluster) == "rack"
    wait_for("seats in every rack", lambda: {racks[node] for node in members(cluster)} == set(racks))
    with drain_held(cluster):
        put(cluster, "r", 1, LARGE)
        with checkpoints(cluster):
            cluster.run("wait")
            cluster.wipe(0, 1, 2)
        check(cluster, "r", 1, LARGE)


def test_status_claims_no_rack_while_one_has_three_seats(start: Start) -> None:
    cluster = start("--nodes", 8, "--capacity", "1GiB")
    racks = "aabbccdd"
    restart_with(cluster, lambda node: f'rack = "{racks[node]}"\n')
    faults = cluster.dir / "faults"
    faults.mkdir()

    def restart(node: int) -> None:
        cluster.stop(node)
        cluster.start_node(node, "env", f"LD_PRELOAD={BIN.parent / 'lib/libbad_disk.so'}",
                           f"BAD_DISK_FOLDER={cluster.node_dir(node) / 'map'}", f"BAD_DISK_FAULTS={faults}")

    for node in numbers(cluster):
        restart(node)
        cluster.run("wait")
    seats, coordinator = members(cluster), cluster.coordinator()
    crowded = statistics.mode(racks[node] for node in seats)
    moved = next(node for node in seats if racks[node] != crowded and node != coordinator)
    file = cluster.dir / "cluster.toml"
    head, *tables = file.read_text().split("\n[[node]]\n")
    tables[moved] = tables[moved].replace(f'rack = "{racks[moved]}"', f'rack = "{crowded}"')
    file.write_text("\n[[node]]\n".join([head, *tables]))
    # The catalog learns of the move only when the map is on disk.
    (faults / "slow").touch()
    restart(moved)
    status = cluster.wait_status("a verdict on the move", lambda now: (
        now["nodes"][moved]["rack"] == crowded and (now["survives"] or "not yet spread" in str(now))))
    assert [node["node"] for node in status["nodes"] if node["catalog_member"]] == seats
    assert (status["survives"], status["healthy"]) == (None, False)
    (faults / "slow").unlink()
    cluster.run("wait")
    assert survives(cluster) == "rack" and members(cluster) != seats


@pytest.mark.parametrize("coordinator", [False, True])
def test_a_wiped_node_is_not_whole_until_the_open_version_is(cluster: Cluster, coordinator: bool) -> None:
    with drain_held(cluster), job_of(cluster, "r", 2) as job:
        parts = begin_and_put(job, 1, LARGE)
        wait_for("its shards", lambda: all(shard_files(cluster, node) for node in numbers(cluster)))
        cluster.stop(cluster.coordinator())
        cluster.up()
        admin(cluster, "wait")  # It has lost nothing.

        node = cluster.coordinator() if coordinator else (cluster.coordinator() + 2) % len(numbers(cluster))
        cluster.wipe(node)
        cluster.up()
        admin(cluster, "wait")
        lose_two_others(cluster, node)
        succeed(commit(job, 1))
        admin(cluster, "wait")
        assert succeed(job.step("open", version=1) + job.step("read"))[-1] == parts


def test_a_small_open_version_is_repaired_on_a_wiped_coordinator(cluster: Cluster) -> None:
    """Each has shards on only three nodes, and no other node saw what the coordinator's own had."""
    with drain_held(cluster), job_of(cluster, "r", 1) as job:
        node, version = cluster.coordinator(), 1
        succeed(job.step("begin", version=1))  # The others stay open behind it.
        while not shard_files(cluster, node):
            version += 1
            succeed(job.step("begin", version=version))
            succeed(job.step("put", version=version, sizes={"noise": 100}))
            succeed(job.step("finish", version=version))
            wait_state(cluster, "r", version, "finished")
        time.sleep(1)  # For the node's report, and then its copy.
        cluster.wipe(node)
        cluster.up()
        wait_for("their repair", lambda: shard_files(cluster, node))


@pytest.mark.parametrize("seen", [True, False])
def test_an_open_version_is_repaired_after_all_nodes_restart(cluster: Cluster, seen: bool) -> None:
    """The disk is lost either while the others run, or while all are down, so that none sees it."""
    with drain_held(cluster), job_of(cluster, "r", 2) as job:
        parts = begin_and_put(job, 1, LARGE)
        wait_for("its shards", lambda: all(shard_files(cluster, node) for node in numbers(cluster)))
        if seen:
            cluster.wipe(3)
            cluster.up()
        cluster.kill(*range(6))
        if not seen:
            cluster.wipe(3)
        cluster.up()
        admin(cluster, "wait")
        lose_two_others(cluster, 3)
        succeed(commit(job, 1))
        admin(cluster, "wait")
        assert cluster.json("verify", "r", 1)["bad_shards"] == 0
        assert succeed(job.step("open", version=1) + job.step("read"))[-1] == parts


@pytest.mark.parametrize("serving", [False, True], ids=["waiting", "serving"])
def test_no_node_retires_until_an_older_archive_has_been_made_whole(start: Start, tmp_path: Path,
                                                                    serving: bool) -> None:
    archive, backup = tmp_path / "archive", tmp_path / "backup"
    cluster = start("--nodes", 7, "--capacity", "256MiB", "--archive", archive)
    put(cluster, "early", 1, 1000)
    cluster.run("persist", "early", 1)
    cluster.down()
    shutil.copytree(archive, backup, symlinks=True)
    cluster.up()
    put(cluster, "r", 1, 16 * MiB)
    cluster.run("persist", "r", 1)
    cluster.down()
    shutil.rmtree(archive)
    backup.rename(archive)
    for node in range(7):
        cluster.start_node(node)
    cluster.wait_status("the older copy", lambda status: "--older-archive" in str(status["problems"]))
    if serving:
        cluster.run("recover", "--without-archive")
    retiring = cluster.spawn("retire", 4, 5, 6, "--config", cluster.dir / "cluster.toml", "--timeout", "150s")
    # None of the three is the coordinator then, which would forget the order as it handed over.
    words = [f"node {node} is retiring, and waits for the archive" for node in (4, 5, 6)]
    words.append("--older-archive")
    cluster.wait_status("the wait", lambda status: all(word in str(status) for word in words))
    cluster.run("recover", "--older-archive")
    retiring.finish()
    cluster.kill(4, 5, 6)
    check(cluster, "r", 1, 16 * MiB)
