"""All of the archive is deleted, its log included, while the buffer still has the versions."""

import shutil
import time
from pathlib import Path

from faults.cluster import Cluster
from support import KiB, Start, content, info, put, wait_state

NODES = (0, 1, 2, 3)
FLAGS = ("--nodes", 4, "--capacity", "128MiB")


def check_alone(cluster: Cluster, run: str) -> None:
    got = cluster.run("get", run, 1, "data", "--archive", cluster.dir / "cluster.toml")
    assert got.out == content(run, 1, KiB)


def test_a_prefix_with_no_log_persists_nothing(start: Start, tmp_path: Path) -> None:
    cluster = start(*FLAGS)
    prefix = cluster.dir / "archive/cairn"
    for run in "other", "r":
        put(cluster, run, 1, KiB)
        cluster.run("persist", run, 1)
    with cluster.paused(*NODES):
        for folder in "data", "log", "incarnations":
            (prefix / folder).rename(tmp_path / folder)
    wait_state(cluster, "r", 1, "committed")
    time.sleep(3)
    assert info(cluster, "r", 1)["state"] == "committed" and not (prefix / "data").exists()

    with cluster.paused(*NODES):
        for folder in "log", "incarnations":
            (tmp_path / folder).rename(prefix / folder)
    cluster.run("persist", "r", 1)
    check_alone(cluster, "r")


def test_after_init_a_wait_lasts_until_the_restart_points_are_back(start: Start, tmp_path: Path) -> None:
    archive = tmp_path / "archive"
    cluster = start(*FLAGS, "--archive", archive)
    runs = [f"r{number}" for number in range(20)]
    for run in runs:
        put(cluster, run, 1, KiB)
    for run in runs:
        cluster.run("persist", run, 1)
    cluster.down()
    shutil.rmtree(archive)
    archive.mkdir()
    cluster.up(code=None)
    cluster.run("init", tmp_path / "spare", "--hosts", "a,b,c,d", "--folder", "/spare", "--capacity", "1GiB",
                "--archive", archive)
    cluster.run("wait")
    for run in runs:
        check_alone(cluster, run)
