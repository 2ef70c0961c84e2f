"""`cairn recover` beside nodes that are only down, and beside a cluster that lives on the same archive."""

from pathlib import Path

import pytest
from faults.cluster import Cluster, wait_for
from support import KiB, REFUSED, Start, check, keep_unpersisted, newest, put, stopped

SMALL = ("--capacity", "256MiB")


def test_no_catalog_is_replaced_until_every_silent_node_is_named(start: Start) -> None:
    cluster = start("--nodes", 8, *SMALL)
    put(cluster, "r", 1, KiB)
    cluster.run("persist", "r", 1)
    cluster.kill(0, 1, 2, 3, 4)
    refusal = cluster.run("recover", "--yes", *stopped(0, 1, 2, 3), code=REFUSED).err
    assert "node 4 is silent" in refusal and "--stopped 3 --stopped 4" in refusal
    assert cluster.json("recover", "--yes", *stopped(0, 1, 2, 3, 4))["rebuilt_catalog"]
    check(cluster, "r", 1, KiB)


def with_unpersisted_version(start: Start, archive: Path) -> Cluster:
    cluster = start("--nodes", 4, *SMALL, "--archive", archive)
    put(cluster, "r", 1, KiB)
    cluster.run("persist", "r", 1)
    wait_for("its notes to go", lambda: not list(cluster.dir.glob("node-*/committed/*")))
    away = archive.rename(archive.with_name("away"))
    put(cluster, "r", 2, KiB)
    keep_unpersisted(cluster, away)
    away.rename(archive)
    return cluster


@pytest.mark.usual_waits
def test_a_cluster_that_serves_from_the_archive_is_not_replaced(start: Start, tmp_path: Path) -> None:
    cluster = with_unpersisted_version(start, tmp_path / "archive")
    trial = start("--nodes", 4, *SMALL, "--archive", tmp_path / "archive")
    holder = cluster.status()["nodes"][0]["address"]
    assert f'the cluster of "{holder}" is serving' in trial.run("recover", "--yes", code=REFUSED).err
    put(cluster, "other", 1, KiB)
    cluster.run("persist", "other", 1)
    check(cluster, "r", 2, KiB)


@pytest.mark.usual_waits
def test_a_member_vetoes_for_a_coordinator_without_the_archive(start: Start, tmp_path: Path) -> None:
    archive = tmp_path / "archive"
    cluster = start("--nodes", 4, *SMALL, "--archive", archive)
    cluster.down()
    usual = (cluster.dir / "cluster.toml").read_text()
    for node in range(4):
        mount, config = tmp_path / f"mount-{node}", cluster.dir / f"node-{node}.toml"
        mount.symlink_to(archive)
        config.touch(0o600)
        config.write_text(usual.replace(str(archive), str(mount)))
        cluster.start_node(node, config=config)
    cluster.wait_healthy()
    (tmp_path / f"mount-{cluster.coordinator()}").unlink()
    reservation = archive / "incarnations" / "0000000002"
    reservation.write_text("of a recovery on other hosts\n")
    wait_for("a verdict", reservation.with_suffix(".verdict").exists)
    assert reservation.with_suffix(".verdict").read_text() == "void\n"


@pytest.mark.usual_waits
def test_a_cluster_that_slept_through_a_trial_keeps_its_versions(start: Start, tmp_path: Path) -> None:
    cluster = with_unpersisted_version(start, tmp_path / "archive")
    put(cluster, "both", 1, KiB)
    cluster.run("persist", "both", 1)
    cluster.down()
    trial = start("--nodes", 4, *SMALL, "--archive", tmp_path / "archive")
    trial.run("recover", "--yes")
    put(trial, "both", 2, KiB)
    trial.run("persist", "both", 2)
    trial.down()

    cluster.up(code=None)
    cluster.run("recover", "--yes")
    assert (newest(cluster, "r"), newest(cluster, "both")) == (2, 2)
    check(cluster, "r", 2, KiB)


def test_an_issued_credential_is_told_which_one_can_recover(cluster: Cluster, tmp_path: Path) -> None:
    cluster.run("credential", "issue", "bob", "--access", "administer", "--output", tmp_path / "bob")
    cluster.wipe(*range(6))
    cluster.up()
    assert "owner" in cluster.run("recover", "--yes", "--config", tmp_path / "bob", code=REFUSED).err
    wait_for("the reason in status",
             lambda: "the node runs" in cluster.run("status", "--config", tmp_path / "bob", code=None).text)
