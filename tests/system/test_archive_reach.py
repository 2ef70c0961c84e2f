"""One node that cannot use the archive, or an archive that is slow or full, costs only time."""

import re
import socket
from pathlib import Path

import pytest
from faults.cluster import BIN, Cluster, wait_for
from support import UNAVAILABLE, KiB, MiB, Start, check, file_sizes, put, put_cold
from trees import AS_A_USER

VERSIONS = range(1, 17)
SIZE = 100 * KiB


def restart_with(cluster: Cluster, node: int, key: str, value: str) -> None:
    config = cluster.dir / "own.toml"
    usual = (cluster.dir / "cluster.toml").read_text()
    config.write_text(re.sub(f'(?m)^{key} = .*', f'{key} = "{value}"', usual))
    cluster.stop(node)
    cluster.start_node(node, config=config)
    cluster.wait_serving()


@pytest.mark.parametrize("fault", ["no mount", "closed port", "silence", "wrong keys", "wrong prefix"])
def test_reads_go_around_a_node_without_the_archive(start: Start, tmp_path: Path, fault: str) -> None:
    directory = ("--archive", tmp_path / "archive") if fault == "no mount" else ()
    cluster = start("--nodes", 4, "--capacity", "128MiB", *directory)
    for version in VERSIONS:
        put_cold(cluster, "r", version, SIZE)
    (tmp_path / "mount-point").mkdir()
    with socket.socket() as server:
        server.bind(("127.0.0.1", 0))
        if fault == "silence":
            server.listen(1000)
        settings = {"no mount": ("url", str(tmp_path / "mount-point")), "wrong keys": ("secret_key", "wrong"),
                    "wrong prefix": ("url", "s3://cairn/other")}
        endpoint = f"http://127.0.0.1:{server.getsockname()[1]}"
        restart_with(cluster, 3, *settings.get(fault, ("endpoint", endpoint)))
        for version in VERSIONS:
            check(cluster, "r", version, SIZE)
        status = cluster.wait_status("the node to be named",
                                     lambda now: "node 3 cannot use the archive" in str(now["problems"]))
        assert fault == "wrong prefix" or not status["healthy"]
        put_cold(cluster, "r", 100, SIZE)
        cluster.stop(3)
    cluster.start_node(3)
    cluster.wait_healthy()


@pytest.mark.parametrize("fault", ["hung", "unreadable"])
def test_reads_and_drains_go_around_a_node_with_a_bad_mount(start: Start, tmp_path: Path, fault: str) -> None:
    cluster = start("--nodes", 4, "--capacity", "128MiB", "--archive", tmp_path / "archive")
    cluster.stop(3)
    cluster.start_node(3, "env", f"LD_PRELOAD={BIN.parent / 'lib/libbad_mount.so'}",
                       f"BAD_MOUNT={tmp_path / 'archive'}", "ASAN_OPTIONS=verify_asan_link_order=0")
    cluster.wait_healthy()
    put_cold(cluster, "r", 1, SIZE)
    (switch := tmp_path / f"archive.{fault}").touch()
    for version in range(2, 200):  # Until the node has had a part in one.
        put_cold(cluster, "r", version, SIZE)
        check(cluster, "r", version, SIZE)
        if "node 3 cannot use the archive" in str(cluster.status().get("problems")):
            break
    else:
        pytest.fail("the node is never named")
    switch.unlink()
    cluster.wait_status("the fault to end", lambda now: "cannot use the archive" not in str(now["problems"]))


def test_a_reader_with_time_outwaits_a_slow_archive(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "128MiB")
    put_cold(cluster, "r", 1, SIZE)
    cluster.set_archive("latency_ms=21000")
    assert len(cluster.run("get", "r", 1, "data", "--timeout", "170s").out) == SIZE


def test_a_prune_frees_room_in_a_full_archive(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "128MiB")
    bucket = cluster.dir / "archive/cairn"
    for version in (1, 2, 3):
        put_cold(cluster, "r", version, 2 * MiB)
    wait_for("the reserve", (bucket / "reserve").exists)
    used = sum(file_sizes(bucket.rglob("*")).values())
    cluster.set_archive(f"quota_bytes={used}")
    put(cluster, "r", 4, MiB)
    cluster.wait_status("the drain to fail", lambda now: "QuotaExceeded" in str(now["problems"]))
    cluster.run("prune", "r", "--keep-last", 1)
    cluster.run("persist", "r", 4, "--timeout", "120s")
    wait_for("a new reserve", (bucket / "reserve").exists)


def test_packs_leave_the_room_of_a_spent_reserve(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "128MiB")
    bucket = cluster.dir / "archive/cairn"
    wait_for("the reserve", (bucket / "reserve").exists)
    cluster.set_archive("quota_bytes=1")
    put(cluster, "r", 1, KiB)
    cluster.wait_status("the drain to fail", lambda now: "cannot drain" in str(now["problems"]))
    (part := bucket / "reserve.1").unlink()  # The audit looks only for the first part.
    cluster.wait_status("the drain to wait for it", lambda now: part.name in str(now["problems"]))
    cluster.set_archive("quota_bytes=0")
    cluster.run("persist", "r", 1, "--timeout", "120s")
    assert part.exists()


def test_a_recovery_ends_in_a_full_archive(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "128MiB")
    bucket = cluster.dir / "archive/cairn"
    for version in (1, 2):
        put_cold(cluster, "r", version, SIZE)
    wait_for("the reserve", (bucket / "reserve").exists)
    cluster.wipe(*range(4))
    objects = (path for path in bucket.rglob("*") if path.is_file() and ".Upload" not in str(path))
    cluster.set_archive(f"quota_bytes={sum(file_sizes(objects).values())}")
    cluster.up()
    cluster.run("recover", "--yes")
    cluster.run("prune", "r", "--keep-last", 1)
    check(cluster, "r", 2, SIZE)


def test_a_prune_that_the_log_cannot_take_fails_and_frees_its_room_later(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "128MiB")
    put_cold(cluster, "r", 1, SIZE)
    packs = list(cluster.dir.glob("archive/cairn/data/*/*"))
    put_cold(cluster, "r", 2, SIZE)
    cluster.set_archive("quota_bytes=1")
    pruned = cluster.run("prune", "r", "--keep-last", 1, "--timeout", "30s", code=UNAVAILABLE)
    assert "no room is freed" in pruned.err
    assert packs and all(pack.exists() for pack in packs)
    cluster.set_archive(f"quota_bytes={100 * MiB}")
    wait_for("the room", lambda: not any(pack.exists() for pack in packs))


@pytest.mark.parametrize("folder", ["data", "log", ".Uploads"])
def test_a_directory_that_the_nodes_may_not_write_is_not_healthy(start: Start, tmp_path: Path,
                                                                 folder: str) -> None:
    cluster = start("--nodes", 4, "--capacity", "128MiB", "--archive", tmp_path / "archive")
    put_cold(cluster, "r", 1, SIZE)
    cluster.down()
    (tmp_path / "archive" / folder).chmod(0o500)
    for node in range(4):
        cluster.start_node(node, *AS_A_USER)
    cause = f"cannot persist versions: cannot write in {tmp_path}/archive/{folder}"
    assert not cluster.wait_status("the cause", lambda now: cause in str(now["problems"]))["healthy"]
    check(cluster, "r", 1, SIZE)
    (tmp_path / "archive" / folder).chmod(0o700)
    cluster.wait_healthy()
    put_cold(cluster, "r", 2, SIZE)
