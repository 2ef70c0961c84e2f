"""A cluster that 0.6.0 left with unpersisted versions opens whole. tests/upgrade/write_unpersisted.py
made it."""

import json
import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest
from conftest import clean_up
from faults.cluster import ROOT, Cluster, wait_for
from faults.sample import contents, sample_addresses
from faults.tarball import unpack
from support import NOT_FOUND

RUNS = "early", "ranks", "folder", "heirs", "unheard"


@pytest.fixture
def left(tmp_path: Path) -> Iterator[Cluster]:
    cluster = Cluster(tmp_path / "cluster")
    unpack(ROOT / "tests/upgrade/0.6.0-unpersisted.tar.xz", cluster)
    (cluster.dir / "logs").mkdir()
    cluster.env["CAIRN_CONFIG"] = str(cluster.dir / "cluster.toml")
    with sample_addresses():
        yield cluster
        crashes = clean_up(cluster)
    assert not crashes, "\n".join(crashes)


def check_whole(cluster: Cluster, *flags: object) -> None:
    expected = json.loads((cluster.dir / "expected.json").read_text())
    assert len(expected) == 12 and contents(cluster, *flags) == expected


def check_persists(cluster: Cluster) -> None:
    for run in RUNS:
        for entry in cluster.json("ls", run):
            cluster.run("persist", run, entry["version"])


def test_it_opens_with_no_operator_and_goes_on(left: Cluster, tmp_path: Path) -> None:
    left.up()
    check_whole(left)
    left.run("get", "half", 1, "a", code=NOT_FOUND)
    assert left.run("newest", "ranks", "--fit").text == "2\n"

    state = tmp_path / "state"
    left.run("restore", "folder", "restart", state, "--job", "next")
    assert (state / "field").read_text() == "step 250\n" * 5000
    check_persists(left)
    left.run("wait")
    check_whole(left)
    left.run("save", "folder", "next", state, "--step", 260, "--job", "next")
    assert [(entry["version"], entry["parent"]) for entry in left.json("ls", "folder")][-1] == (5, 4)


@pytest.mark.parametrize("dead", [0, 5])
def test_it_opens_without_one_node(left: Cluster, dead: int) -> None:
    for node in set(range(6)) - {dead}:
        left.start_node(node)
    left.coordinator()
    check_whole(left)
    check_persists(left)


def test_it_opens_while_the_outage_lasts(left: Cluster) -> None:
    unmounted = (left.dir / "archive").rename(left.dir / "unmounted")
    for node in range(6):
        left.start_node(node)
    left.coordinator()
    left.run("recover", "--without-archive")
    check_whole(left)
    assert left.json("ls", "unheard")[0]["state"] == "committed"
    unmounted.rename(left.dir / "archive")
    # Until the cluster tries the archive again, `persist` answers with the last try's refusal.
    wait_for("the drain", lambda: all(entry["state"] == "persisted"
                                      for run in RUNS for entry in left.json("ls", run)))
    check_whole(left)


def test_its_versions_outlive_its_catalog(left: Cluster) -> None:
    for node in range(6):
        shutil.rmtree(left.node_dir(node) / "catalog")
    left.up(code=None)
    assert left.json("recover", "--yes")["lost"] == []
    check_whole(left)
    check_persists(left)
