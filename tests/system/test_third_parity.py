"""With `parity = 3`, a version survives three nodes, and two when just committed. So does the catalog."""

from pathlib import Path

import pytest
from faults.cluster import Cluster, wait_for
from support import (INVALID, REFUSED, MiB, Start, begin_and_put, check, commit, digests, drain_held, job_of,
                     members, put, succeed)


def wipe_members(cluster: Cluster, count: int) -> None:
    """The coordinator is one of them."""
    leader = cluster.coordinator()
    cluster.wipe(*sorted(members(cluster), key=lambda node: node != leader)[:count])


def set_parity(cluster: Cluster, parity: int) -> None:
    config = cluster.dir / "cluster.toml"
    config.write_text(config.read_text().replace(f"\nparity = {5 - parity}\n", f"\nparity = {parity}\n"))


def test_any_three_nodes_may_go(start: Start) -> None:
    cluster = start("--nodes", 7, "--parity", 3, "--capacity", "512MiB")
    cluster.wait_healthy()
    assert len(members(cluster)) == 7
    assert "versions with parity 3, of any 3 nodes" in cluster.run("status").text
    with drain_held(cluster):
        put(cluster, "r", 1, 3 * MiB)
        put(cluster, "r", 2, 100)
        cluster.run("wait")
        wipe_members(cluster, 3)
        check(cluster, "r", 1, 3 * MiB)
        check(cluster, "r", 2, 100)
        put(cluster, "r", 3, MiB)
        check(cluster, "r", 3, MiB)
    cluster.run("persist", "r", 3)


def test_a_version_that_lacks_a_node_at_its_commit_survives_two_more(start: Start) -> None:
    cluster = start("--nodes", 8, "--parity", 3, "--capacity", "512MiB", "--replace-after", "1h")
    cluster.wait_healthy()
    with drain_held(cluster), job_of(cluster, "r", 2) as job:
        parts = begin_and_put(job, 1, MiB)
        cluster.wipe(*set(range(8)) - set(members(cluster)))
        succeed(commit(job, 1))
        wipe_members(cluster, 2)
        assert digests(cluster, "r", 1) == parts


def test_a_change_applies_to_new_versions(start: Start) -> None:
    cluster = start("--nodes", 8, "--capacity", "512MiB")
    with drain_held(cluster):
        put(cluster, "old", 1, MiB)
        assert "edit its cluster.toml" in cluster.up("--parity", 3, code=REFUSED).err
        for parity, run in (3, "new"), (2, "last"):
            set_parity(cluster, parity)
            for node in range(8):
                cluster.stop(node)
                cluster.start_node(node)
                cluster.run("wait")
                # One node that asks for three is enough.
                assert cluster.status()["parity"] == (2 if (parity, node) == (2, 7) else 3)
            put(cluster, run, 1, MiB)
            wait_for("the seats", lambda: len(members(cluster)) == 2 * int(cluster.status()["parity"]) + 1)
            cluster.run("wait")
        for run in "old", "new", "last":
            check(cluster, run, 1, MiB)
        cluster.wipe(*sorted(range(8), key=members(cluster).__contains__)[:3])
        check(cluster, "new", 1, MiB)


def test_seven_nodes_must_stay(start: Start) -> None:
    cluster = start("--nodes", 7, "--parity", 3, "--capacity", "128MiB")
    assert "a cluster with parity 3 needs 7 nodes" in cluster.run("retire", 6, code=REFUSED).err
    assert "7 to 1024 nodes, not 6" in cluster.up("--nodes", 6, code=INVALID).err


@pytest.mark.parametrize("words, refusal", [
    ("up DIR --parity 3 --nodes 6", "a cluster with parity 3 has 7 to 1024 nodes, not 6"),
    ("up DIR --parity 4", "parity is 2 or 3, not 4"),
    ("init DIR --parity 3 --hosts a,b,c,d,e,f --folder /x --capacity 1GB --archive DIR", "7 to 1024 nodes"),
    ("job --parity 3 --archive DIR -- true", "needs nodes on 7 hosts, and this job has them on 1")])
def test_what_cannot_have_it_is_refused(tmp_path: Path, words: str, refusal: str) -> None:
    argv = [tmp_path / "new" if word == "DIR" else word for word in words.split()]
    assert refusal in Cluster(tmp_path).run(*argv, code=INVALID).err
