"""Access that was taken away stays away: in running jobs, on old disks, and after a recovery."""

import contextlib
import json
import shutil
import time
from pathlib import Path

import pytest
from faults.client import Client, Job
from faults.cluster import Cluster, copy_tree, wait_for
from support import (REFUSED, UNAVAILABLE, KiB, Start, commit, content, info, put, start_put, start_rank,
                     succeed, wait_state)
from test_cold_start import NODES, cluster, start_without_archive
from test_security import issue
from trees import restorers

__all__ = ["cluster"]

ADMIN, READER = ("--access", "administer"), ("--access", "read", "--run", "r")


def listed(cluster: Cluster, field: str = "state") -> dict[str, str]:
    return {entry["name"]: entry[field] for entry in cluster.json("credential", "list")}


def await_archive(cluster: Cluster) -> None:
    wait_for("the archive", lambda: "archive" not in cluster.run("credential", "list").err)


def put_back(cluster: Cluster, old: list[Path]) -> None:
    cluster.kill(*NODES)
    for node in NODES:
        cluster.roll_back(node, old[node])


def saves_beside(cluster: Cluster, job: Job) -> bool:
    """Whether another job saves into its run while it keeps trying in vain."""
    other = start_put(cluster, job.run, 10, KiB)
    wait_for("its end", lambda: not job.step("begin", version=3)[0].ok and not other.running)
    return other.finish(None).code == 0


def test_a_revoked_job_that_keeps_trying_loses_its_run(cluster: Cluster) -> None:
    ada = issue(cluster, "ada", "--access", "write", "--run", "r")
    with contextlib.closing(Job("r", "ada's", [Client(ada[1])])) as job:
        succeed(job.step("restart") + job.step("begin", version=2))
        assert "live writer" in put(cluster, "r", 10, KiB, code=REFUSED).err
        cluster.run("credential", "revoke", "ada")
        wait_state(cluster, "r", 2, "aborted")
        wait_for("another job to get the run", lambda: saves_beside(cluster, job), 60)


def test_an_expired_job_that_keeps_trying_loses_its_run(cluster: Cluster) -> None:
    for life in "5s", "20s", "80s":  # On a busy machine, it may expire before the job has begun.
        ada = issue(cluster, life, "--access", "write", "--run", life, "--expires", life)
        with contextlib.closing(Job(life, "ada's", [Client(ada[1])])) as job:
            if not job.step("restart")[0].ok or not job.step("begin", version=2, deadline_ms=3600_000)[0].ok:
                continue
            wait_for("the expiry", lambda: listed(cluster)[life] == "expired", 200)
            wait_for("the abort", lambda: not job.step("begin", version=3)[0].ok
                     and info(cluster, life, 2)["state"] == "aborted")
            wait_for("another job to get the run", lambda: saves_beside(cluster, job), 60)
            return
    pytest.fail("no job could begin")


def test_nothing_outlasts_the_administrator_who_issued_it(cluster: Cluster) -> None:
    guest = issue(cluster, "guest", *ADMIN, "--expires", "1h")
    second = issue(cluster, "second", *ADMIN, *guest)
    told = cluster.run("credential", "issue", "third", *READER, "--expires", "2h", *second,
                       "--output", cluster.dir / "third.toml").err
    issue(cluster, "brief", *READER, "--expires", "10min", *second)
    expires = listed(cluster, "expires")
    assert expires["brief"] < expires["guest"] == expires["second"] == expires["third"]
    assert expires["third"] in told


def test_ones_own_revocation_is_not_confirmed_before_the_archive_has_it(start: Start) -> None:
    cluster = start("--nodes", len(NODES), "--capacity", "256MiB")
    leaked = issue(cluster, "leaked", *ADMIN)
    with cluster.paused("archive"):
        told = cluster.run("credential", "revoke", "leaked", *leaked, "--timeout", "15s",
                           code=UNAVAILABLE).err
        # To repeat it would end a credential that has since been issued under that name.
        assert "is revoked" in told and "again" not in told
        assert "archive" in cluster.run("credential", "list").err
        assert "revoked" in cluster.run("ls", *leaked, code=REFUSED).err
    await_archive(cluster)


def test_on_old_disks_credentials_wait_for_the_archive(cluster: Cluster, tmp_path: Path) -> None:
    revoked = issue(cluster, "revoked", *ADMIN)
    old = [cluster.snapshot(node) for node in NODES]
    later = issue(cluster, "later", *READER)
    cluster.run("credential", "revoke", "revoked")
    put_back(cluster, old)
    cluster.reboot(*NODES)
    start_without_archive(cluster, tmp_path)
    get = "get", "r", 1, "data", *revoked, "--timeout", "2s"
    wait_for("the reason", lambda: '"revoked" waits' in cluster.run(*get, code=UNAVAILABLE).err)
    cluster.run("recover", "--without-archive", *revoked, "--timeout", "2s", code=UNAVAILABLE)
    status = wait_for("its status", lambda: cluster.run("status", "--json", *revoked, code=None).out)
    assert not json.loads(status)["healthy"] and b'"r"' not in status
    cluster.run("status", *later, code=None)  # Every node learns that it is unknown.

    (tmp_path / "away").rename(tmp_path / "archive")
    cluster.wait_status("the halt", lambda status: "behind the archive" in str(status))
    cluster.run("recover", "--yes")
    cluster.run("credential", "confirm")
    assert listed(cluster) == {"later": "valid", "revoked": "revoked"}
    wait_for("the nodes to know it", lambda: cluster.run("ls", *later, code=None).code == 0, 30)
    cluster.run("get", "r", 1, "data", *revoked, code=REFUSED)


def test_a_users_command_outlasts_the_wait_for_the_archive(cluster: Cluster, tmp_path: Path) -> None:
    ada = issue(cluster, "ada", *READER)
    cluster.kill(*NODES)
    start_without_archive(cluster, tmp_path)
    patient = cluster.spawn("get", "r", 1, "data", *ada, "--timeout", "5min")
    for _ in range(2):
        wait_for("the reason",
                 lambda: '"ada" waits' in cluster.run("ls", *ada, "--timeout", "2s", code=None).err)
    (tmp_path / "away").rename(tmp_path / "archive")
    assert patient.finish().out == content("r", 1, KiB)


def test_old_disks_and_a_still_older_archive_vouch_for_nobody(cluster: Cluster, tmp_path: Path) -> None:
    ada = issue(cluster, "ada", *READER)
    with cluster.paused(*NODES):
        copy_tree(tmp_path / "archive", tmp_path / "backup")
    cluster.run("retain", "r", "--keep-last", 5)
    for version in (2, 3):
        put(cluster, "r", version, KiB, "--job", "old")
        cluster.run("persist", "r", version)
    old = [cluster.snapshot(node) for node in NODES]
    cluster.run("credential", "revoke", "ada")
    put_back(cluster, old)
    shutil.rmtree(tmp_path / "archive")
    (tmp_path / "backup").rename(tmp_path / "archive")
    cluster.up(code=None)
    cluster.wait_status("the older copy", lambda now: "--older-archive" in str(now["problems"]))
    told = cluster.run("recover", "--older-archive", "--disks", "older", "--timeout", "3min").err
    assert '"ada"' in told and "pins may be missing" in told
    assert listed(cluster) == {"ada": "waiting"}
    put(cluster, "r", 4, KiB, "--job", "old", code=REFUSED)
    cluster.run("recover", "--trust-jobs")
    put(cluster, "r", 4, KiB, "--job", "old")
    cluster.run("get", "r", 1, "data", *ada, "--timeout", "10s", code=UNAVAILABLE)
    cluster.run("credential", "confirm")
    cluster.run("get", "r", 1, "data", *ada)


def test_after_a_recovery_from_a_backup_credentials_wait_for_the_owner(cluster: Cluster,
                                                                       tmp_path: Path) -> None:
    ada, bob, _ = issue(cluster, "ada", *ADMIN), issue(cluster, "bob", *READER), issue(cluster, "cy", *READER)
    await_archive(cluster)
    with cluster.paused(*NODES):
        copy_tree(tmp_path / "archive", tmp_path / "backup")
    cluster.run("credential", "revoke", "ada")
    cluster.wipe(*NODES)
    shutil.rmtree(tmp_path / "archive")
    (tmp_path / "backup").rename(tmp_path / "archive")
    cluster.up(code=None)
    recovered = cluster.run("recover", "--yes")
    assert all(word in recovered.text + recovered.err for word in ('"ada"', '"cy"', "credential confirm"))

    assert set(listed(cluster).values()) == {"waiting"}
    wait_for("the reason", lambda: "credential confirm" in cluster.run("status", *bob, code=None).text)
    for words in ["get", "r", "1", "data"], ["ls"], ["mark", "r", "1", "unfit"], ["credential", "confirm"]:
        cluster.run(*words, *ada, "--timeout", "1s", code=UNAVAILABLE)
    put(cluster, "r", 2, KiB, *ada, "--timeout", "2s", code=UNAVAILABLE)
    cluster.run("credential", "confirm", "bob")
    assert cluster.run("get", "r", 1, "data", *bob).out == content("r", 1, KiB)
    cluster.run("credential", "revoke", "ada")
    assert listed(cluster) == {"ada": "revoked", "bob": "valid", "cy": "waiting"}
    cluster.run("credential", "confirm")
    assert listed(cluster) == {"ada": "revoked", "bob": "valid", "cy": "valid"}
    cluster.run("get", "r", 1, "data", *ada, code=REFUSED)


def test_a_halted_cluster_names_no_run(cluster: Cluster) -> None:
    old = [cluster.snapshot(node) for node in NODES]
    put(cluster, "merger-plan", 1, KiB)
    cluster.run("persist", "merger-plan", 1)
    put_back(cluster, old)
    cluster.up(code=None)
    # Every credential is given this text.
    assert "merger" not in str(cluster.wait_status("the halt", lambda now: "behind the archive" in str(now)))


@pytest.mark.parametrize("way", ["restore", "attempt", "clash"])
def test_the_log_names_a_colleague_who_aborts_under_the_same_token(cluster: Cluster, way: str) -> None:
    ada, bob = (issue(cluster, name, "--access", "write", "--run", "r") for name in ("ada", "bob"))
    start_rank(cluster, "r", 2, 0, 2, *ada, job="j")
    wait_state(cluster, "r", 2, "open")
    if way == "restore":
        restorers(cluster, "r", 1, cluster.dir / "out", *bob)
    else:
        start_rank(cluster, "r", 2, 0, 2, "--attempt", int(way == "attempt"), *bob, job="j")
    wait_for("its trace", lambda: any((entry["action"], entry["credential"]) == ("aborted", "bob")
                                      for entry in cluster.json("log", "r")), 60)


def test_a_job_whose_credential_waits_for_the_archive_keeps_its_version(cluster: Cluster,
                                                                        tmp_path: Path) -> None:
    ada = issue(cluster, "ada", "--access", "write", "--run", "r")
    with contextlib.closing(Job("r", "ada's", [Client(ada[1], timeout_s=180)])) as job:
        succeed(job.step("restart") + job.step("begin", version=2))
        cluster.kill(*NODES)
        start_without_archive(cluster, tmp_path)
        time.sleep(14)  # Longer than a lease.
        (tmp_path / "away").rename(tmp_path / "archive")
        succeed(job.step("put", version=2, sizes={"key": 100}) + commit(job, 2))


def test_revoking_spares_what_another_key_of_an_issued_name_issued(cluster: Cluster) -> None:
    issue(cluster, "bob", *ADMIN, *issue(cluster, "ada", *ADMIN))[1].unlink()
    cluster.run("credential", "revoke", "bob")
    issue(cluster, "user", *READER, *issue(cluster, "bob", *ADMIN))
    cluster.run("credential", "revoke", "ada")
    assert listed(cluster)["user"] == "valid"
