"""A folder names its cluster, and no other adopts it or its data. Nor does a copy of a name found a twin."""

import re
import shutil
from pathlib import Path

import pytest
from faults.cluster import ROOT, Cluster, copy_tree, wait_for
from faults.sample import SAMPLES
from faults.tarball import unpack
from support import NOT_FOUND, REFUSED, UNAVAILABLE, Start, check, drain_held, keep_unpersisted, put

NODES = range(4)
FLAGS = ("--nodes", len(NODES), "--capacity", "256MiB")


def line_of(config: Path) -> str:
    return next(line for line in config.read_text().splitlines() if line.startswith("cluster = "))


def set_line(cluster: Cluster, key: str, line: str) -> None:
    for config in (cluster.dir / "cluster.toml", cluster.dir / "client.toml"):
        config.write_text(re.sub(f"(?m)^{key} = .*", line, config.read_text()))


def init_anew(cluster: Cluster, spare: Path, archive: Path, *flags: str) -> str:
    """Points the cluster at the archive, and returns the line that `init` draws for it."""
    cluster.run("init", spare, "--hosts", "a,b,c,d", "--folder", "/spare", "--capacity", "1GiB", "--archive",
                archive, *flags)
    set_line(cluster, "url", f'url = "{archive}"')
    return line_of(spare / "cluster.toml")


def contents(folder: Path) -> dict[Path, bytes]:
    return {file: file.read_bytes() for file in folder.rglob("*") if file.is_file() and file.name != "lock"}


def all_refuse(cluster: Cluster, words: str, nodes: range = NODES) -> None:
    for node in nodes:
        cluster.start_node(node)
    for node in nodes:
        assert cluster.started[f"node-{node}"].wait(60) == REFUSED
        assert words in (cluster.dir / "logs" / f"node-{node}.log").read_text()


@pytest.mark.parametrize("archive", ["a new one", "the same", "away"])
def test_a_new_cluster_leaves_anothers_folders_alone(start: Start, tmp_path: Path, archive: str) -> None:
    first = tmp_path / "first"
    cluster = start(*FLAGS, "--archive", first)
    put(cluster, "r", 1, 1000)
    cluster.kill(*NODES)
    own = line_of(cluster.dir / "cluster.toml")
    second = first if archive == "the same" else tmp_path / "second"
    set_line(cluster, "cluster", init_anew(cluster, tmp_path / "spare", second))
    if archive == "away":
        shutil.rmtree(second)
    left = [contents(cluster.node_dir(node)) for node in NODES]
    all_refuse(cluster, "belongs to another cluster")
    assert [contents(cluster.node_dir(node)) for node in NODES] == left

    # The refusal gives the name, with which a lost cluster.toml can be written again.
    assert own.split('"')[1] in (cluster.dir / "logs" / "node-0.log").read_text()
    set_line(cluster, "cluster", own)
    set_line(cluster, "url", f'url = "{first}"')
    cluster.up()
    check(cluster, "r", 1, 1000)


def test_folders_that_all_lost_their_marks_do_not_confirm_each_other(start: Start, tmp_path: Path) -> None:
    cluster = start(*FLAGS, "--archive", tmp_path / "first")
    put(cluster, "r", 1, 1000)
    own = line_of(cluster.dir / "cluster.toml")

    def start_unmarked() -> None:
        cluster.kill(*NODES)
        for node in NODES:
            (cluster.node_dir(node) / "node-name").write_bytes(b"damaged")
            (cluster.dir / "logs" / f"node-{node}.log").unlink()
            cluster.start_node(node)
        wait_for("their wait", lambda: all(
            "node-name is lost" in log.read_text() for log in cluster.dir.glob("logs/node-*.log")))

    set_line(cluster, "cluster", init_anew(cluster, tmp_path / "spare", tmp_path / "second"))
    start_unmarked()
    cluster.run("newest", "r", "--timeout", "3s", code=UNAVAILABLE)
    assert all((cluster.node_dir(node) / "node-name").read_bytes() == b"damaged" for node in NODES)

    # With their own line, and the archive lost too, they go on at the owner's word.
    set_line(cluster, "cluster", own)
    start_unmarked()
    cluster.run("recover", "--yes")
    check(cluster, "r", 1, 1000)


def test_nor_does_it_take_those_of_any_earlier_release(start: Start, tmp_path: Path) -> None:
    cluster = start(*FLAGS, "--archive", tmp_path / "first")
    cluster.kill(*NODES)
    set_line(cluster, "cluster", init_anew(cluster, tmp_path / "spare", tmp_path / "second"))
    for file in [*SAMPLES.glob("*.tar.xz"), *ROOT.glob("tests/upgrade/*-killed.tar.xz")]:
        sample = Cluster(tmp_path / file.name)
        unpack(file, sample)
        for node in NODES:
            (cluster.dir / "logs" / f"node-{node}.log").unlink()
            cluster.roll_back(node, sample.node_dir(node))
        named = file.name >= "0.7"  # Since then, a folder says whose it is.
        all_refuse(cluster, "belongs to another cluster, " + ('"c7-' if named else "of an earlier release"))


@pytest.mark.parametrize("marked", [True, False])
def test_a_jobs_buffer_takes_no_standing_clusters_folder(start: Start, marked: bool) -> None:
    cluster = start(*FLAGS)
    cluster.kill(*NODES)
    with (cluster.dir / "cluster.toml").open("a") as config:
        config.write('[job]\nincarnation = 2\nholder = "a job"\n')
    for node in () if marked else NODES:
        (cluster.node_dir(node) / "node-name").unlink()
    all_refuse(cluster, "belongs to another cluster" if marked else "needs an empty folder")


def test_a_copied_name_founds_no_cluster_in_another_archive(start: Start, tmp_path: Path) -> None:
    cluster = start(*FLAGS, "--archive", tmp_path / "first")
    put(cluster, "r", 1, 1000)
    cluster.wipe(*NODES)
    chosen = init_anew(cluster, tmp_path / "spare", tmp_path / "second", "--cluster", "our lab")
    all_refuse(cluster, "prepared for a new cluster of another name")
    assert not any(cluster.node_dir(node).exists() for node in NODES)
    # It calls the folders new, so only the catalog can object.
    assert "cairn recover" in cluster.up().text
    cluster.wipe(*NODES)

    init_anew(cluster, tmp_path / "later", tmp_path / "second")  # Each `init` of an unused archive counts.
    set_line(cluster, "cluster", chosen)
    cluster.up()
    cluster.run("newest", "r", code=NOT_FOUND)


def test_a_node_of_another_name_is_not_heard_though_it_has_the_secret(start: Start, tmp_path: Path) -> None:
    cluster = start(*FLAGS)
    cluster.wipe(3)
    config = cluster.dir / "other.toml"
    config.touch(0o600)
    own = cluster.dir / "cluster.toml"
    config.write_text(own.read_text().replace(line_of(own), 'cluster = "other"'))
    cluster.start_node(3, config=config)
    log = cluster.dir / "logs" / "node-3.log"
    wait_for("its wait", lambda: "is blank, and 3 more nodes" in log.read_text())
    assert not cluster.node_dir(3).exists()


def test_its_own_old_folders_revive_no_run_that_it_has_deleted_since(start: Start, tmp_path: Path) -> None:
    cluster = start(*FLAGS)
    put(cluster, "r", 1, 1000, "--job", "job")
    cluster.run("persist", "r", 1)
    with drain_held(cluster):
        put(cluster, "r", 2, 1000, "--job", "job")
        keep_unpersisted(cluster)
        cluster.kill(*NODES)
    for node in NODES:
        copy_tree(cluster.node_dir(node), tmp_path / f"left-{node}")
    cluster.wipe(*NODES)
    cluster.up()
    cluster.run("recover", "--yes")
    cluster.run("rm", "r", "--all", "--yes")
    cluster.kill(*NODES)
    for node in NODES:
        cluster.roll_back(node, tmp_path / f"left-{node}")
        cluster.start_node(node)
    cluster.run("recover", "--yes")
    cluster.run("newest", "r", code=NOT_FOUND)
