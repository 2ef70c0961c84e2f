"""What `cairn recover` keeps of unpersisted versions and marks, and how clients learn of what it does not."""

import shutil
from pathlib import Path

import pytest
from faults.cluster import PATIENCE_S, Cluster, Command, wait_for
from support import (KiB, REFUSED, MiB, Start, block, check, content, drain_held, fail, info, job_of,
                     keep_unpersisted, put, shard_files, stopped, succeed)


def test_no_version_is_given_up_for_nodes_that_are_only_down(cluster: Cluster) -> None:
    with drain_held(cluster):
        put(cluster, "r", 1, 9 * MiB)
        cluster.kill(3, 4, 5)
        assert "3, 4, 5 are silent" in cluster.run("recover", "--yes", code=REFUSED).err
        cluster.up()
        check(cluster, "r", 1, 9 * MiB)
        cluster.wait_healthy()
        cluster.kill(3, 4, 5)
        assert cluster.json("recover", "--yes", *stopped(3, 4, 5))["lost"] == [{"run": "r", "version": 1}]


def test_an_heir_that_needs_nothing_of_a_lost_base_is_kept(cluster: Cluster) -> None:
    def inherit(version: int, size: int, *keys: str) -> None:
        own = [block(cluster, key, content("r", version, size, key)) for key in keys]
        cluster.run("put", "r", version, *own, "--base", version - 1)

    def files() -> set[Path]:
        return {file for node in range(3) for file in shard_files(cluster, node)}

    put(cluster, "r", 1, KiB)
    cluster.run("persist", "r", 1)
    with drain_held(cluster):
        earlier = files()
        inherit(2, 9 * MiB, "field")
        doomed = files() - earlier
        inherit(3, KiB, "extra")
        inherit(4, KiB, "field", "extra")
        cluster.kill(0, 1, 2)
        for file in doomed:
            file.unlink()
        cluster.up()
        assert [lost["version"] for lost in cluster.json("recover", "--yes")["lost"]] == [2, 3]
    cluster.run("persist", "r", 4)
    assert cluster.json("prune", "r", "--keep-last", 1)["pruned"] == [1]
    wait_for("the sweep", lambda: len(list(cluster.dir.glob("archive/cairn/copies/*"))) == 1)
    cluster.run("evict", "r", 4)
    check(cluster, "r", 4, KiB, "field")
    assert cluster.run("get", "r", 4, "data").out == content("r", 1, KiB)


def test_a_kept_heirs_successor_commits_once_that_is_mended(cluster: Cluster) -> None:
    def part(key: str, size: int) -> str:
        return block(cluster, key, content("r", 1, size, key))

    # An heir is kept if its small block lies on a node that keeps its shards, as in every second run.
    runs = [f"run{number}" for number in range(24)]
    small, large, other = part("a", 2000), part("b", 2 * MiB), part("b", 2000)
    with drain_held(cluster):
        for run in runs:
            cluster.run("put", run, 1, small, large)
            cluster.run("put", run, 2, other, "--base", 1)
        cluster.kill(*range(6))
        for node in range(3):
            shutil.rmtree(cluster.node_dir(node) / "shards")
        cluster.up()
        lost = cluster.json("recover", "--yes")["lost"]
        kept = next(run for run in runs if [one["version"] for one in lost if one["run"] == run] == [1])
        saved = cluster.spawn("put", kept, 3, other, "--base", 2)
        wait_for("it to wait", lambda: "that the archive has lost" in cluster.run("ls", kept).text)
    saved.finish()
    assert cluster.run("get", kept, 3, "a").out == content("r", 1, 2000, "a")


@pytest.mark.parametrize("then", ["it goes on", "the catalog is lost too"])
def test_an_heir_keeps_what_survives_of_a_lost_base(cluster: Cluster, then: str) -> None:
    def files() -> set[Path]:
        return {file for node in range(6) for file in shard_files(cluster, node)}

    def start_part(rank: int, key: str) -> Command:
        return cluster.spawn("put", "r", 2, block(cluster, key, content("r", 2, MiB, key)), "--base", 1,
                             "--rank", rank, "--ranks", 2, "--job", "job")

    def check_heir() -> None:
        for version, size, key in (1, KiB, "data"), (2, MiB, "kept"), (3, KiB, "doomed"):
            assert cluster.run("get", "r", 3, key).out == content("r", version, size, key)

    put(cluster, "r", 1, KiB)
    cluster.run("persist", "r", 1)
    with drain_held(cluster):
        for part in [start_part(0, "kept"), start_part(1, "doomed")]:
            part.finish()
        cluster.run("put", "r", 3, block(cluster, "doomed", content("r", 3, KiB, "doomed")), "--base", 2)
        cluster.kill(*range(6))
        doomed = content("r", 2, MiB, "doomed")
        for file in files():
            data = file.read_bytes()
            for at in range(0, MiB, 4 * KiB):
                data = data.replace(doomed[at:at + 16], bytes(16))
            file.write_bytes(data)
        cluster.up()
        cluster.run("verify", "r", 2, code=1)
        assert cluster.json("recover", "--yes")["lost"] == [{"run": "r", "version": 2}]
        check_heir()
        cluster.kill(*range(6))
        blockers = keep_unpersisted(cluster)
    for node in range(6 if then == "the catalog is lost too" else 0):
        shutil.rmtree(cluster.node_dir(node) / "catalog")
    cluster.up()
    assert cluster.json("recover", "--yes")["lost"] == []
    for blocker in blockers:
        blocker.unlink()
    cluster.run("persist", "r", 3)
    assert cluster.json("prune", "r", "--keep-last", 1)["pruned"] == [1]
    wait_for("the sweep", lambda: len(list(cluster.dir.glob("archive/cairn/copies/*"))) == 1)
    cluster.wipe(*range(6))
    cluster.up()
    cluster.run("recover", "--yes")
    check_heir()

    put(cluster, "r", 4, KiB)
    cluster.run("persist", "r", 4)
    cluster.run("prune", "r", "--keep-last", 1)
    wait_for("all other packs to go", lambda: len(
        {pack.parent for pack in cluster.dir.glob("archive/cairn/data/*/*")}) == 1)


def test_a_mark_that_the_archive_lacks_outlives_the_catalog(cluster: Cluster) -> None:
    def notes() -> list[Path]:
        return list(cluster.dir.glob("node-*/committed/" + "?" * 16))

    for version in (1, 2):
        put(cluster, "r", version, KiB)
    cluster.run("persist", "r", 2)
    wait_for("the notes of the commits to go", lambda: not notes())
    with drain_held(cluster):
        cluster.run("mark", "r", 2, "unfit")
        wait_for("notes of the mark", lambda: len(notes()) == 6)
        cluster.kill(*range(6))
    for node in range(6):
        shutil.rmtree(cluster.node_dir(node) / "catalog")
    cluster.up()
    cluster.run("recover", "--yes")
    assert info(cluster, "r", 2)["unfit"]
    wait_for("the notes of the mark to go", lambda: not notes())


def test_a_watch_fails_when_a_version_that_it_has_shown_is_lost(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "256MiB")
    with drain_held(cluster):
        put(cluster, "r", 1, KiB)
        watch = cluster.spawn("watch", "r", "--all", "--count", 2, "--timeout", 2 * PATIENCE_S)
        assert watch.process.stdout and watch.process.stdout.readline() == b"1\n"
        cluster.wipe(*range(4))
    cluster.up()
    cluster.run("recover", "--yes")
    for version in (1, 2):
        put(cluster, "r", version, KiB)
    assert "has been lost" in watch.finish(1).err


def test_the_marks_of_others_do_not_hide_the_loss_of_a_mark(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "256MiB")
    with drain_held(cluster), job_of(cluster, "r", 1) as marker:
        for version in (1, 2):
            put(cluster, "r", version, KiB)
        old = [cluster.snapshot(node) for node in range(4)]
        succeed(marker.step("mark", version=2, mark="unfit"))
        cluster.kill(*range(4))
        for node in range(4):
            cluster.roll_back(node, old[node])
        cluster.up()
        cluster.run("recover", "--disks", "older")
        cluster.run("mark", "r", 1, "pinned")
        fail(marker.step("newest"), "lost")
