"""Of the clusters on one archive, or on an archive and its copy, only one acknowledges commits."""

import re
import socket
import subprocess
import sys
import time
from pathlib import Path

import pytest
from faults.cluster import BIN, Cluster, Command, group_alive, wait_for
from support import KiB, REFUSED, UNAVAILABLE, Start, check, copy_in_use, info, newest, put, start_put

SMALL = ("--nodes", 4, "--capacity", "256MiB")
NODES = range(4)


def with_one_version(start: Start, archive: Path) -> Cluster:
    cluster = start(*SMALL, "--archive", archive)
    put(cluster, "r", 1, KiB)
    cluster.run("persist", "r", 1)
    wait_for("its counter", (archive / "counters" / "0000000001").exists)
    return cluster


def await_stopped(cluster: Cluster) -> None:
    wait_for("it to stop", lambda: "so this one has stopped" in cluster.run("status", code=None).text)


@pytest.mark.usual_waits
@pytest.mark.parametrize("clocks", ["running", "frozen"])
def test_a_cluster_that_was_paused_through_a_recovery_acknowledges_nothing(start: Start, tmp_path: Path,
                                                                           clocks: str) -> None:
    old = with_one_version(start, tmp_path / "archive")
    frozen_ms = tmp_path / "frozen"
    frozen_ms.write_bytes(bytes(8))
    if clocks == "frozen":
        old.down()
        for node in NODES:
            old.start_node(node, "env", f"LD_PRELOAD={BIN.parent}/lib/libfrozen_clocks.so",
                           f"FROZEN_FILE={frozen_ms}", "ASAN_OPTIONS=verify_asan_link_order=0")
        old.wait_healthy()
    with old.paused(*NODES):
        began = time.monotonic()
        new = start(*SMALL, "--archive", tmp_path / "archive")
        new.run("recover", "--yes", "--even-if-paused")
        put(new, "r", 2, 2 * KiB)
        # They are waiting when the nodes wake. The archive's log has nothing yet of their runs.
        late = [start_put(old, run, 2, KiB, "--timeout", "20s") for run in ("r", "a", "b")]
        asked = old.spawn("newest", "r", "--timeout", "20s")
        time.sleep(0.3)
        with frozen_ms.open("r+b") as file:
            file.write(int(1000 * (time.monotonic() - began)).to_bytes(8, sys.byteorder))
    for command in *late, asked:
        command.finish(UNAVAILABLE)
    await_stopped(old)
    new.run("persist", "r", 2)
    check(new, "r", 2, 2 * KiB)
    wait_for("the old counter to go",
             lambda: [path.name for path in (tmp_path / "archive" / "counters").iterdir()] == ["0000000002"])


@pytest.mark.usual_waits
def test_of_two_recoveries_at_once_one_goes_on_and_keeps_its_commit(start: Start, tmp_path: Path) -> None:
    with_one_version(start, tmp_path / "archive").down()
    rivals = [start(*SMALL, "--archive", tmp_path / "archive") for _ in range(2)]
    recoveries = [rival.spawn("recover", "--yes") for rival in rivals]
    codes = [recovery.finish(None).code for recovery in recoveries]
    assert sorted(codes) == [0, REFUSED], [recovery.err for recovery in recoveries]
    winner = rivals[codes.index(0)]
    put(winner, "r", 2, KiB)
    winner.run("persist", "r", 2)


def test_a_successor_that_has_only_won_its_verdict_stops_the_holder(start: Start, tmp_path: Path) -> None:
    cluster = with_one_version(start, tmp_path / "archive")
    cluster.down()
    reservation = tmp_path / "archive" / "incarnations" / "0000000002"
    reservation.write_text("of a recovery on other hosts\n")
    reservation.with_suffix(".verdict").write_text("won\n")
    for _ in range(2):
        cluster.up(code=None)
        put(cluster, "r", 2, KiB, "--timeout", "20s", code=UNAVAILABLE)
        await_stopped(cluster)
        cluster.down()


def test_a_site_commits_through_a_long_outage_and_a_failover_in_it(cluster: Cluster) -> None:
    put(cluster, "r", 1, KiB)
    cluster.run("persist", "r", 1)
    with cluster.paused("archive"):
        end, version = time.monotonic() + 9, 1
        while time.monotonic() < end:
            put(cluster, "r", version := version + 1, KiB)
            time.sleep(0.5)
        cluster.kill(cluster.coordinator())
        put(cluster, "r", version + 1, KiB)
    cluster.run("persist", "r", version + 1)


def behind_a_mount(old: Cluster, folder: Path, *mount: object) -> None:
    """Its nodes alone get that mount over the folder, while they run."""
    old.down()
    for node in NODES:
        old.start_node(node, "unshare", "-rm")
    old.wait_healthy()
    for node in NODES:
        enter = ["nsenter", "--user", "--mount", "--preserve-credentials", "--target", old.group(node)]
        subprocess.run([str(word) for word in (*enter, "mount", "-o", "ro", *mount, folder)], check=True)


@pytest.mark.parametrize(("fault", "on_copy"), [("read-only", False), ("gone", False), ("gone", True)])
def test_a_holder_that_cannot_write_its_archive_is_not_replaced(start: Start, tmp_path: Path, fault: str,
                                                                on_copy: bool) -> None:
    archive = tmp_path / "archive"
    old = with_one_version(start, archive)
    behind_a_mount(old, archive, *(["--bind", archive] if fault == "read-only" else ["-t", "tmpfs", "none"]))
    put(old, "r", 2, KiB)
    assert info(old, "r", 2)["state"] == "committed"
    new = on_a_copy(start, tmp_path) if on_copy else start(*SMALL, "--archive", archive)
    assert "is running, so nothing was replaced" in new.run("recover", "--yes", code=REFUSED).err
    old.kill(0, 1, 2)  # One node is enough, though it serves nobody.
    assert "is running, so nothing was replaced" in new.run("recover", "--yes", code=REFUSED).err
    old.kill(3)
    old.up()
    old.run("persist", "r", 2)
    check(old, "r", 2, KiB)


def test_nothing_can_tell_a_holder_that_is_cut_off_from_everything_from_a_dead_one(start: Start,
                                                                                   tmp_path: Path) -> None:
    old = with_one_version(start, mount := tmp_path / "mount")
    archive = mount.rename(tmp_path / "archive")
    put(old, "r", 2, KiB)
    script = f"""ip link set lo up; trap 'cairn down new' EXIT
                 cairn up new --nodes 4 --capacity 256MiB --archive {archive} --timeout 3m >&2
                 cairn recover --yes --timeout 3m >&2; cairn newest r --timeout 3m"""
    env = old.env | {"PATH": f"{BIN}:{old.env['PATH']}:/usr/sbin", "CAIRN_CONFIG": "new/client.toml"}
    new = Command(["env", "-C", str(tmp_path), "unshare", "-rn", "bash", "-ec", script], env).finish()
    assert new.text.startswith("1\n") and newest(old, "r") == 2
    mount.symlink_to(archive)
    await_stopped(old)


def fill_listen_queues(cluster: Cluster) -> None:
    """As its waiting clients would in time. The kernel then ignores the next."""
    for port in re.findall(r"127.0.0.1:(\d+)", (cluster.dir / "client.toml").read_text()):
        with pytest.raises(TimeoutError):
            while True:
                socket.create_connection(("127.0.0.1", int(port)), timeout=1).close()


@pytest.mark.parametrize(("dead", "full"), [(0, False), (2, False), (0, True)])
def test_a_paused_holder_is_not_replaced_and_loses_nothing(start: Start, tmp_path: Path, dead: int,
                                                           full: bool) -> None:
    archive = tmp_path / "archive"
    old = with_one_version(start, archive)
    behind_a_mount(old, archive, "--bind", archive)
    put(old, "r", 2, KiB)
    new = start(*SMALL, "--archive", archive)
    with old.paused(*NODES[dead:]):
        old.kill(*NODES[:dead])
        if full:
            fill_listen_queues(old)
        said = new.run("recover", "--yes", code=REFUSED).err
    assert f"looks paused: {len(NODES) - dead} of its ports" in said and "--even-if-paused" in said
    old.kill(*NODES[dead:])
    old.up()
    old.run("persist", "r", 2)
    check(old, "r", 2, KiB)


def test_one_silent_port_of_a_dead_holder_stops_no_recovery(start: Start, tmp_path: Path) -> None:
    old = with_one_version(start, tmp_path / "archive")
    with old.paused(0):
        old.kill(1, 2, 3)
        new = start(*SMALL, "--archive", tmp_path / "archive")
        new.run("recover", "--yes")
    check(new, "r", 1, KiB)


def test_another_cluster_at_the_holders_addresses_stops_no_recovery(start: Start, tmp_path: Path) -> None:
    old = with_one_version(start, tmp_path / "archive")
    old.down()
    old.wipe(*NODES)
    config = old.dir / "cluster.toml"
    config.write_text(re.sub('(?m)^cluster = .*', 'cluster = "c7-0123456789abcdef"', config.read_text()))
    old.up("--timeout", "5s", code=None)
    new = start(*SMALL, "--archive", tmp_path / "archive")
    new.run("recover", "--yes")
    check(new, "r", 1, KiB)
    assert all(group_alive(old.group(node)) for node in NODES)


def on_a_copy(start: Start, tmp_path: Path) -> Cluster:
    return start(*SMALL, "--archive", copy_in_use(tmp_path / "archive", tmp_path / "copy"))


def test_a_recovery_from_a_copy_stops_the_hosts_of_the_original(start: Start, tmp_path: Path) -> None:
    old = with_one_version(start, tmp_path / "archive")
    old.down()
    new = on_a_copy(start, tmp_path)
    assert "whose cluster no longer serves" in new.run("recover", "--yes").err
    put(new, "r", 2, KiB)
    old.up(code=None)
    old.run("newest", "r", "--timeout", "20s", code=UNAVAILABLE)
    await_stopped(old)

    # It was a mistake, and nothing of the original is lost by it.
    old.run("recover", "--yes")
    check(old, "r", 1, KiB)


@pytest.mark.usual_waits
def test_a_copy_is_recovered_beside_a_live_original_only_as_a_trial(start: Start, tmp_path: Path) -> None:
    old = with_one_version(start, tmp_path / "archive")
    new = on_a_copy(start, tmp_path)
    refusal = new.run("recover", "--yes", code=REFUSED).err
    assert f'a copy of "{tmp_path / "archive"}"' in refusal and "--trial" in refusal and "serving" in refusal
    claims = sorted((tmp_path / "archive" / "incarnations").glob("*.held"))
    new.run("recover", "--yes", "--trial")
    assert sorted((tmp_path / "archive" / "incarnations").glob("*.held")) == claims
    put(old, "r", 2, KiB)
    old.run("persist", "r", 2)
    assert newest(new, "r") == 1


def test_an_original_that_does_not_answer_is_named_and_left_alone(start: Start, tmp_path: Path) -> None:
    old = with_one_version(start, tmp_path / "archive")
    old.down()
    new = on_a_copy(start, tmp_path)
    away = (tmp_path / "archive").rename(tmp_path / "away")
    stranger = with_one_version(start, tmp_path / "archive")
    assert "Keep the old hosts from starting on it" in new.run("recover", "--yes").err
    assert not list((tmp_path / "archive" / "incarnations").glob("*.held"))
    stranger.down()

    # Nothing can tell them of that recovery: they see just what they would after a trial.
    (tmp_path / "archive").rename(tmp_path / "stranger")
    away.rename(tmp_path / "archive")
    old.up()
    assert newest(old, "r") == 1


def test_another_path_to_the_same_archive_is_no_copy(start: Start, tmp_path: Path) -> None:
    with_one_version(start, tmp_path / "archive").down()
    (tmp_path / "link").symlink_to(tmp_path / "archive")
    new = start(*SMALL, "--archive", tmp_path / "link")
    assert "leave out --trial" in new.run("recover", "--yes", "--trial", code=REFUSED).err
    assert "copy" not in new.run("recover", "--yes").err
    put(new, "r", 2, KiB)
    new.run("persist", "r", 2)


def test_a_trial_on_the_original_is_refused(start: Start, tmp_path: Path) -> None:
    old = with_one_version(start, tmp_path / "archive")
    old.down()
    new = start(*SMALL, "--archive", tmp_path / "archive")
    assert "leave out --trial" in new.run("recover", "--yes", "--trial", code=REFUSED).err
    old.up()
    put(old, "r", 2, KiB)
