"""A bad archive costs time. It never makes a version count as persisted, or as missing."""

import os
import shutil
import tomllib
from pathlib import Path

import pytest
from faults.cluster import Cluster, wait_for
from support import (LARGE, REFUSED, TWO_VERSIONS, UNAVAILABLE, MiB, Start, block, check, content, fill,
                     in_own_network, info, newest, put, put_cold, start_put, wait_state)


def test_through_an_outage_commits_go_on_then_wait_then_resume(start: Start) -> None:
    cluster = start(*TWO_VERSIONS)
    cluster.set_archive("outage=1")
    assert fill(cluster, "r", 1) == [1, 2]
    held = start_put(cluster, "r", 4, LARGE)
    wait_state(cluster, "r", 4, "open")
    cluster.wait_status("the archive to be blamed",
                        lambda status: "cannot drain to the archive" in str(status["problems"]))
    assert held.running and info(cluster, "r", 1)["state"] == "committed"
    cluster.set_archive("clear=1")
    held.finish()
    for version in (1, 2, 4):
        check(cluster, "r", version, LARGE)


@pytest.mark.parametrize("fault",
                         ["outage", "error", "error_in_200", "proxy_404", "lost_write", "damage_upload"])
def test_no_false_evidence_makes_a_version_persisted_or_missing(cluster: Cluster, fault: str) -> None:
    put_cold(cluster, "r", 1, MiB)
    cluster.set_archive(f"{fault}=1")
    put(cluster, "r", 2, MiB)
    wait_for("the drain to try", lambda: int(cluster.set_archive(f"{fault}=1")["injected"][fault]) >= 3)
    cluster.run("persist", "r", 2, "--timeout", "2s", code=UNAVAILABLE)
    cluster.run("evict", "r", 2, code=REFUSED)
    readable = fault in ("lost_write", "damage_upload")
    cluster.run("get", "r", 1, "data", "--timeout", "60s" if readable else "3s",
                code=0 if readable else UNAVAILABLE)
    cluster.set_archive("clear=1")
    cluster.run("persist", "r", 2)
    cluster.run("evict", "r", 2)
    check(cluster, "r", 1, MiB)
    check(cluster, "r", 2, MiB)


@pytest.mark.parametrize("faults", [
    "lost_reply=0.2 short_body=0.2 omit_listing=1",
    "error=0.1 error_in_200=0.1 proxy_404=0.1 lost_write=0.1 ignore_range=0.3",
    "damage_upload=0.3 ignore_checksum=0.5 range_as_200=1",
])
def test_what_a_flaky_archive_calls_persisted_survives_the_buffer(cluster: Cluster, faults: str) -> None:
    cluster.set_archive(*faults.split())
    for version in range(1, 6):
        put(cluster, "r", version, 3 * MiB)
    cluster.run("persist", "r", 5)
    cluster.wipe(*range(6))
    cluster.up()
    cluster.run("recover", "--yes")
    assert newest(cluster, "r") == 5
    for version in range(1, 6):
        check(cluster, "r", version, 3 * MiB)
    assert any(cluster.set_archive("clear=1")["injected"].values())


def test_an_unreachable_archive_is_never_taken_for_an_empty_one(cluster: Cluster) -> None:
    put_cold(cluster, "r", 1, MiB)
    cluster.wipe(*range(6))
    cluster.set_archive("proxy_404=1")
    cluster.up("--timeout", "5s", code=None)
    cluster.run("get", "r", "restart", "data", "--timeout", "3s", code=UNAVAILABLE)
    cluster.run("recover", "--yes", "--timeout", "5s", code=UNAVAILABLE)
    cluster.set_archive("clear=1")
    cluster.up()
    cluster.run("recover", "--yes")
    check(cluster, "r", 1, MiB)


def test_a_request_that_the_archive_forgot_is_sent_again(tmp_path: Path) -> None:
    assert in_own_network("forgotten_request.py", tmp_path / "cluster") == "the right bytes\n"


def test_ranges_may_come_with_status_200(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "128MiB")
    cluster.set_archive("range_as_200=1")
    put_cold(cluster, "r", 1, 9 * MiB)
    got = cluster.run("get", "r", 1, "data", "--timeout", "20s").out
    assert got == content("r", 1, 9 * MiB)


@pytest.mark.parametrize("fault, words", [("ignore_condition", "ignores If-None-Match"),
                                          ("unmarked_range", "answers a range with other bytes")])
def test_init_refuses_a_server_that_fails_its_check(start: Start, tmp_path: Path, fault: str,
                                                    words: str) -> None:
    cluster = start("--nodes", 4, "--capacity", "64MiB")
    cluster.set_archive(f"{fault}=1")
    archive = tomllib.loads((cluster.dir / "cluster.toml").read_text())["archive"]
    cluster.env["AWS_ENDPOINT_URL"] = archive["endpoint"]
    init = cluster.run("init", tmp_path / "other", "--hosts", "127.0.0.1,127.0.0.2,127.0.0.3,127.0.0.4",
                       "--folder", tmp_path / "nodes", "--capacity", "1GiB",
                       "--archive", archive["url"] + "/other", code=REFUSED)
    assert words in init.err
    assert not list((cluster.dir / "archive").rglob("other/*"))


def test_nothing_is_persisted_until_the_server_has_passed_its_check(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "64MiB")
    cluster.set_archive("outage=1")
    put(cluster, "r", 1, MiB)
    cluster.kill(*range(4))
    cluster.up()
    check(cluster, "r", 1, MiB)

    cluster.set_archive("outage=0", "ignore_condition=1")
    cluster.run("persist", "r", 1, "--timeout", "3s", code=UNAVAILABLE)
    cluster.wait_status("each node to say why", lambda status: not status["healthy"] and sum(
        "cannot persist" in line and "ignores If-None-Match" in line for line in status["problems"]) == 4)
    assert info(cluster, "r", 1)["state"] == "committed"
    cluster.set_archive("clear=1")
    cluster.run("persist", "r", 1)
    cluster.wait_healthy()

    # Nor can a second cluster take such an archive.
    cluster.wipe(*range(4))
    cluster.set_archive("ignore_condition=1")
    cluster.up("--timeout", "5s", code=None)
    assert "ignores If-None-Match" in cluster.run("recover", "--yes", code=REFUSED).err


def move_to_cold_storage(cluster: Cluster, pattern: str) -> None:
    for file in (cluster.dir / "archive").rglob(pattern):
        os.utime(file, (0, 0))
    cluster.set_archive("cold_storage=1")


def test_cold_storage_is_named_and_can_be_pruned(start: Start, tmp_path: Path) -> None:
    cluster = start("--nodes", 4, "--capacity", "128MiB")
    put_cold(cluster, "r", 1, MiB)
    alone = set((cluster.dir / "archive").rglob("data/*/*"))
    put_cold(cluster, "r", 2, MiB)
    cluster.run("put", "r", 3, block(cluster, "extra", b"x"), "--base", 2)
    cluster.run("persist", "r", 3)
    cluster.run("evict", "r", 3)
    move_to_cold_storage(cluster, "data/*/*")
    for command in [("get", "r", 1, "data"), ("get", "r", "restart", "data"), ("stage", "r", 1),
                    ("restore", "r", "restart", tmp_path / "copy"),
                    ("get", "r", 1, "data", "--archive", cluster.dir / "cluster.toml")]:
        assert "Glacier" in cluster.run(*command, code=REFUSED).err
    verify = cluster.run("verify", "r", 1, code=None)
    assert verify.code != 0 and "Glacier" in verify.err + verify.text

    # Only the index of 3 says which packs of 2 must stay.
    cluster.run("prune", "r", "--keep-last", 1)
    wait_for("the packs of 1 to go", lambda: not any(pack.exists() for pack in alone))
    cluster.wait_status("the cause", lambda status: any("version 2" in line and "Glacier" in line
                                                        for line in status["problems"]))
    cluster.set_archive("clear=1")
    cluster.wait_status("the sweep", lambda status: not status["problems"])
    assert cluster.run("get", "r", 3, "data").out == content("r", 2, MiB)


def test_a_base_in_cold_storage_keeps_what_its_heir_needs(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "128MiB")
    put_cold(cluster, "r", 1, MiB)
    indexes = list((cluster.dir / "archive").rglob("data/*/index-*"))
    move_to_cold_storage(cluster, "data/*/*")
    cluster.set_archive("clear=1")
    cluster.run("put", "r", 2, block(cluster, "extra", b"x"), "--base", 1)
    cluster.run("persist", "r", 2)
    cluster.run("evict", "r", 1)
    cluster.set_archive("cold_storage=1")
    cluster.run("prune", "r", "--keep-last", 1)
    wait_for("the index of 1 to go", lambda: not any(pack.exists() for pack in indexes))
    cluster.set_archive("clear=1")
    assert cluster.run("get", "r", 2, "data").out == content("r", 1, MiB)


def test_a_cold_base_keeps_what_is_borrowed_across_a_gap(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "128MiB")
    bucket = cluster.dir / "archive/cairn"
    put_cold(cluster, "r", 1, MiB)
    first, = bucket.glob("data/*")
    for version in (2, 3):
        cluster.run("put", "r", version, block(cluster, "extra", b"x"), "--base", version - 1)
        cluster.run("persist", "r", version)
    cluster.wipe(*range(4))
    # Only the record of version 2 shows that version 3 descends from version 1.
    sorted(bucket.glob("log/0*"))[-2].unlink()
    shutil.rmtree(bucket / "copies", ignore_errors=True)
    cluster.up()
    cluster.run("recover", "--yes")
    move_to_cold_storage(cluster, f"data/{first.name}/*")
    cluster.run("mark", "r", 1, "unpinned")
    cluster.run("prune", "r", "--keep-last", 1)
    wait_for("the index of 1 to go", lambda: not list(first.glob("index-*")))
    cluster.set_archive("clear=1")
    assert cluster.run("get", "r", 3, "data").out == content("r", 1, MiB)


def test_a_log_in_cold_storage_is_named(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "64MiB")
    put_cold(cluster, "r", 1, 100)
    cluster.wipe(*range(4))
    move_to_cold_storage(cluster, "log/*")
    cluster.up("--timeout", "5s", code=None)
    assert "Glacier" in cluster.run("recover", "--yes", code=REFUSED).err
