"""Losses beyond what the buffer survives, and the way back."""

import shutil
from pathlib import Path

import pytest
from faults.cluster import Cluster, wait_for
from support import (INVALID, LARGE, NOT_FOUND, REFUSED, UNAVAILABLE, MiB, Start, begin_and_put, check,
                     commit, content, digests, drain_held, fail, info, job_of, keep_unpersisted, newest,
                     node_statuses, put, shard_files, stopped, succeed)


def test_recover_does_nothing_to_a_sound_cluster(cluster: Cluster) -> None:
    with drain_held(cluster):
        put(cluster, "r", 1, MiB)
        cluster.run("recover", "--yes")
        check(cluster, "r", 1, MiB)


@pytest.mark.usual_waits
def test_recover_does_not_replace_a_catalog_that_may_be_running(start: Start) -> None:
    cluster = start("--nodes", 8, "--capacity", "256MiB")
    with drain_held(cluster):
        put(cluster, "r", 1, MiB)
        with cluster.paused(0, 1, 2, 3, 4):
            assert "0, 1, 2, 3, 4 are silent" in cluster.run("recover", "--yes", code=REFUSED).err
        check(cluster, "r", 1, MiB)
    cluster.run("persist", "r", 1)
    with cluster.paused(0, 1, 2, 3, 4):
        cluster.run("recover", "--yes", *stopped(*range(5)))
        cluster.kill(0, 1, 2, 3, 4)
    check(cluster, "r", 1, MiB)


def test_the_whole_buffer_is_lost_twice(cluster: Cluster) -> None:
    put(cluster, "r", 1, MiB)
    put(cluster, "other", 5, 100)
    cluster.run("mark", "other", 5, "--unfit")
    cluster.run("persist", "other", 5)  # No run's drain waits for another's.
    for version in (2, 3):
        put(cluster, "r", version, 9 * MiB)
        cluster.run("persist", "r", version)
        with drain_held(cluster):
            put(cluster, "r", version + 1, 100)
            cluster.wipe(*range(6))
        cluster.up()
        assert cluster.run("newest", "r", "--timeout", "3s", code=None).code not in (0, NOT_FOUND)
        assert cluster.run("recover", code=None).code != 0
        cluster.run("recover", "--yes")
        assert newest(cluster, "r") == version
        check(cluster, "r", version, 9 * MiB)
        check(cluster, "r", 1, MiB)
        check(cluster, "other", 5, 100)
        cluster.run("get", "other", "restart", "data", code=REFUSED)
    cluster.wait_healthy()


@pytest.mark.parametrize("nodes", [4, 9])
def test_the_archive_alone_rebuilds_a_cluster_of_another_size(cluster: Cluster, nodes: int) -> None:
    put(cluster, "r", 1, LARGE)
    cluster.run("persist", "r", 1)
    cluster.wipe(*range(6))
    assert "run cairn recover" in cluster.up("--nodes", nodes).text
    assert all(node["needs_recovery"] for node in node_statuses(cluster))
    cluster.run("recover", "--yes")
    check(cluster, "r", 1, LARGE)
    put(cluster, "r", 2, MiB)
    cluster.run("persist", "r", 2)
    cluster.wait_healthy()


@pytest.mark.usual_waits
def test_an_old_cluster_that_is_still_alive_cannot_damage_the_archive(start: Start, tmp_path: Path) -> None:
    flags = ("--nodes", 4, "--capacity", "768MiB", "--archive")
    mount = tmp_path / "mount"
    old = start(*flags, mount)
    put(old, "r", 1, MiB)
    old.run("persist", "r", 1)
    # Cut off from the archive and the new hosts, the old cluster cannot stop the recovery, and serves on.
    archive = mount.rename(tmp_path / "archive")
    new = start(*flags, archive)
    with old.paused(*range(4)):
        new.run("recover", "--yes", "--even-if-paused")
    put(new, "r", 2, 2 * MiB)
    new.run("persist", "r", 2)
    new.run("evict", "r", 2)

    put(old, "r", 2, 3 * MiB)
    mount.symlink_to(archive)
    assert old.run("persist", "r", 2, "--timeout", "5s", code=None).code in (UNAVAILABLE, REFUSED)
    wait_for("the old cluster to stop", lambda: put(old, "s", 1, 1, "--timeout", "2s", code=None).code == 6)
    stopped = old.wait_status("its nodes", lambda status: all(n["needs_operator"] for n in status["nodes"]))
    assert not any(node["needs_recovery"] for node in stopped["nodes"])
    check(new, "r", 1, MiB)
    check(new, "r", 2, 2 * MiB)
    new.run("verify", "r", 2)


def test_a_loss_beyond_parity_gives_errors_until_recover_marks_it(cluster: Cluster) -> None:
    put(cluster, "r", 1, LARGE)
    cluster.run("persist", "r", 1)
    wait_for("version 1's notes to go", lambda: not list(cluster.dir.glob("node-*/committed/*")))
    with job_of(cluster, "r", 1, timeout_s=5) as reader:
        with drain_held(cluster):
            put(cluster, "r", 2, LARGE)
            # A node that has already gathered a pack could otherwise save the version after the loss.
            keep_unpersisted(cluster)
            succeed(wait_for("an answer", lambda: [
                call for call in reader.step("open", version=2) if call.error != "unavailable"]))
            cluster.wipe(0, 1, 2)
        cluster.up()
        got = cluster.run("get", "r", "restart", "data", "--timeout", "5s", code=None)
        assert got.code in (1, UNAVAILABLE) and content("r", 2, LARGE).startswith(got.out)
        cluster.run("recover", "--yes")
        assert info(cluster, "r", 2).get("state") in ("lost", None)
        assert newest(cluster, "r") == 1
        check(cluster, "r", 1, LARGE)
        put(cluster, "r", 2, LARGE + 1)
        check(cluster, "r", 2, LARGE + 1)
        fail(reader.step("read"), "lost", "unavailable", "corrupt")


def test_up_asks_for_recovery_when_the_coordinator_outlives_its_catalog(cluster: Cluster) -> None:
    status = cluster.wait_status("a healthy cluster", lambda status: status["healthy"])
    members = [node["node"] for node in status["nodes"] if node["catalog_member"]]
    cluster.wipe(*[node for node in members if node != status["coordinator"]][:3])
    assert "run cairn recover" in cluster.up().text


def test_shards_lost_under_a_living_catalog_are_reported_and_marked(cluster: Cluster) -> None:
    put(cluster, "r", 1, LARGE)
    cluster.run("persist", "r", 1)
    with drain_held(cluster):
        put(cluster, "r", 2, LARGE)
        cluster.kill(*range(6))
        for file in [file for node in (0, 1, 2) for file in shard_files(cluster, node)]:
            file.unlink()
    cluster.up()
    assert newest(cluster, "r") == 2
    assert cluster.run("get", "r", "restart", "data", "--timeout", "5s", code=None).code in (1, UNAVAILABLE)
    assert not cluster.status()["healthy"]
    cluster.run("recover", "--yes")
    assert info(cluster, "r", 2)["state"] == "lost" and newest(cluster, "r") == 1
    put(cluster, "r", 2, MiB)
    cluster.run("persist", "r", 2)
    cluster.wait_healthy()


@pytest.mark.usual_waits
def test_a_catalog_that_is_behind_the_archive_is_refused(cluster: Cluster) -> None:
    put(cluster, "r", 1, MiB)
    old = [cluster.snapshot(node) for node in range(6)]
    put(cluster, "r", 2, MiB)
    cluster.run("persist", "r", 2)
    cluster.kill(*range(6))
    for node in range(6):
        cluster.roll_back(node, old[node])
    cluster.up(code=None)
    answer = cluster.run("newest", "r", "--timeout", "5s", code=None)
    assert answer.code == UNAVAILABLE or answer.text == "2\n"
    assert all(node["needs_recovery"] == node["needs_operator"] for node in cluster.status()["nodes"])
    cluster.run("recover", "--yes")
    assert newest(cluster, "r") == 2
    check(cluster, "r", 1, MiB)
    check(cluster, "r", 2, MiB)


@pytest.mark.usual_waits
def test_recover_keeps_an_unpersisted_version_when_only_the_catalog_is_lost(cluster: Cluster) -> None:
    with job_of(cluster, "r", 2) as job, drain_held(cluster):
        sent = begin_and_put(job, 1)
        succeed(commit(job, 1))
        begin_and_put(job, 2)
        succeed(job.step("finish", [0], version=2))
        cluster.wait_healthy()
        job.kill()
        cluster.down()
        for node in range(6):
            shutil.rmtree(cluster.node_dir(node) / "catalog")
        cluster.up()
    cluster.run("recover", "--yes")
    assert newest(cluster, "r") == 1 and digests(cluster, "r", 1) == sent
    cluster.run("persist", "r", 1)


def lose_catalog_and_recover(cluster: Cluster) -> None:
    for node in range(6):
        shutil.rmtree(cluster.node_dir(node) / "catalog")
    cluster.up()
    cluster.run("recover", "--yes")


@pytest.mark.parametrize("rewritten", [0, 1])
def test_a_second_recovery_keeps_the_versions_whose_notes_are_still_old(cluster: Cluster,
                                                                        rewritten: int) -> None:
    """The power fails while the nodes rewrite their notes. By then a new version may be persisted."""
    def notes() -> dict[Path, bytes]:
        return {file: file.read_bytes() for file in cluster.dir.glob("node-*/committed/" + "?" * 16)}

    cluster.set_archive("damage_upload=1")
    for version in (1, 2, 3):
        put(cluster, "r", version, MiB)
    wait_for("the notes", lambda: len(notes()) == 3 * 6)
    cluster.kill(*range(6))
    old = notes()
    keep_unpersisted(cluster)
    cluster.set_archive("clear=1")
    lose_catalog_and_recover(cluster)
    if not rewritten:
        put(cluster, "other", 1, 100)
        cluster.run("persist", "other", 1)
    wait_for("new notes", lambda: not old.items() & notes().items())
    cluster.kill(*range(6))
    done = sorted({file.name for file in old})[:rewritten]
    for file, note in old.items():
        if file.name not in done:
            file.write_bytes(note)

    lose_catalog_and_recover(cluster)
    for version in (1, 2, 3):
        assert info(cluster, "r", version).get("state") == "committed"
        check(cluster, "r", version, MiB)


def test_a_disk_from_before_the_recovery_brings_nothing_back(cluster: Cluster) -> None:
    with drain_held(cluster):
        put(cluster, "r", 1, 9 * MiB, "--job", "job")
        put(cluster, "r", 2, MiB, "--job", "job")
        old = cluster.snapshot(0)
        cluster.wipe(*range(6))
    cluster.up()
    cluster.run("recover", "--yes")
    put(cluster, "r", 1, 9 * MiB + 1, "--job", "next")
    cluster.wait_healthy()
    cluster.roll_back(0, old)
    cluster.up()
    cluster.wait_healthy()
    assert newest(cluster, "r") == 1
    check(cluster, "r", 1, 9 * MiB + 1)


@pytest.mark.usual_waits
def test_recover_reports_a_new_catalog_though_its_node_dies(start: Start) -> None:
    cluster = start("--nodes", 6, "--capacity", "256MiB", "--archive-latency", "100ms")
    put(cluster, "r", 1, 1000)
    cluster.run("persist", "r", 1)
    cluster.wipe(*range(6))
    cluster.up(code=None)
    recovery = cluster.spawn("recover", "--yes", "--timeout", "150s")
    logs = list(cluster.dir.glob("logs/node-*.log"))
    wait_for("the election", lambda: any(f'"term":{2 << 32 | 1}' in log.read_text() for log in logs))
    cluster.kill(0)
    cluster.start_node(0)
    done = recovery.finish()
    assert "Rebuilt the catalog" in done.text and "cairn retain" in done.err


@pytest.mark.parametrize("variable, value", [("CAIRN_VETO_WAIT", "0"), ("CAIRN_CATALOG_WAIT", "soon")])
def test_a_node_refuses_a_wait_that_is_none(start: Start, variable: str, value: str) -> None:
    cluster = start("--nodes", 4, "--capacity", "64MiB")
    cluster.stop(0)
    cluster.env[variable] = value
    assert f"{variable} is" in cluster.run("node", "--node", 0, "--config", cluster.dir / "cluster.toml",
                                           code=INVALID).err
