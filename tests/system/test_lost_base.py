"""What an heir borrows from a base that a recovery has given up."""

import random
import shutil

import pytest
from faults.cluster import Cluster
from support import (ABORTED, NOT_FOUND, UNAVAILABLE, KiB, MiB, block, content, drain_held, shard_files,
                     start_put)


def destroy(cluster: Cluster, key: str) -> None:
    """Spoils every shard of a block of version 1."""
    cluster.kill(*range(6))
    doomed = content("r", 1, MiB, key)
    for file in [file for node in range(6) for file in shard_files(cluster, node)]:
        data = file.read_bytes()
        for at in range(0, MiB, 4 * KiB):
            data = data.replace(doomed[at:at + 16], bytes(16))
        file.write_bytes(data)
    cluster.up()


def replacement(cluster: Cluster, version: int, key: str) -> list[object]:
    return ["put", "r", version, block(cluster, key, content("r", version, KiB, key)), "--base", version - 1]


def recover(cluster: Cluster) -> list[int]:
    return [lost["version"] for lost in cluster.json("recover", "--yes")["lost"]]


def lose_a_base(cluster: Cluster, *kept: str) -> None:
    """Version 2 outlives version 1, and borrows those blocks from it."""
    keys = [*kept, "doomed"]
    job = ["--ranks", len(keys), "--job", "job"]
    for part in [start_put(cluster, "r", 1, MiB, "--rank", rank, *job, key=key)
                 for rank, key in enumerate(keys)]:
        part.finish()
    cluster.run(*replacement(cluster, 2, "doomed"))
    destroy(cluster, "doomed")
    cluster.run("verify", "r", 1, code=1)
    assert recover(cluster) == [1]


def replace_three_disks_in_turn(cluster: Cluster) -> None:
    for node in range(3):
        cluster.kill(node)
        cluster.wait_status("the loss", lambda now: not now["nodes"][node]["serving"])
        shutil.rmtree(cluster.node_dir(node) / "shards")
        cluster.up()
        cluster.wait_status("the repair", lambda now: all(one["serving"] for one in now["nodes"])
                            and now["coordinator"] is not None and now["versions_awaiting_repair"] == 0)


def test_what_an_heir_borrows_from_a_lost_base_is_repaired(cluster: Cluster) -> None:
    with drain_held(cluster):
        lose_a_base(cluster, "kept")
        replace_three_disks_in_turn(cluster)
        assert cluster.run("get", "r", 2, "kept").out == content("r", 1, MiB, "kept")
    cluster.run("persist", "r", 2)


def test_a_later_recovery_judges_what_is_borrowed_from_a_lost_base(cluster: Cluster) -> None:
    with drain_held(cluster):
        lose_a_base(cluster, "kept")
        assert recover(cluster) == []
        destroy(cluster, "kept")
        cluster.run("verify", "r", 2, code=1)
        cluster.wait_status("the loss", lambda now: any("cannot be repaired" in one for one in now["problems"]
                                                        if "version 2" in one))
        # It waits for its base's repair, or is aborted once a look at the archive has found the base's loss.
        heir = cluster.run(*replacement(cluster, 3, "new"), "--timeout", "5s", code=None)
        assert heir.code == UNAVAILABLE or (heir.code == ABORTED and "without a base" in heir.err), heir.err
        assert cluster.run("newest", "r").text.strip() == "2"
        assert recover(cluster) == [2]
        cluster.run(*replacement(cluster, 3, "new"), "--take-over", code=NOT_FOUND)


def test_an_heir_that_outlives_two_bases_in_turn_keeps_what_it_borrows(cluster: Cluster) -> None:
    with drain_held(cluster):
        lose_a_base(cluster, "kept", "next")
        cluster.run(*replacement(cluster, 3, "next"))
        destroy(cluster, "next")
        cluster.run("verify", "r", 2, code=1)
        assert recover(cluster) == [2]
        replace_three_disks_in_turn(cluster)
        assert cluster.run("get", "r", 3, "kept").out == content("r", 1, MiB, "kept")


@pytest.mark.parametrize("seed", range(2))
def test_an_heir_is_judged_by_the_frames_that_it_borrows(cluster: Cluster, seed: int) -> None:
    """Three of six nodes lose their shards, so no segment of a base is whole. `get` is the model."""
    draw = random.Random(seed)
    runs = {f"run{number}": draw.choice([2 * KiB, 100 * KiB, 300 * KiB]) for number in range(24)}

    def reads(run: str, *where: object) -> bool:
        right = {"kept": content(run, 1, runs[run], "kept"), "replaced": b"new"}
        return all(cluster.run("get", run, 2, key, *where, code=None).out == right[key] for key in right)

    with drain_held(cluster):
        for run, size in runs.items():
            blocks = [block(cluster, "kept", content(run, 1, size, "kept")),
                      block(cluster, "replaced", content(run, 1, 2 * MiB, "replaced"))]
            cluster.run("put", run, 1, *draw.sample(blocks, 2), "--job", "job")
            cluster.run("put", run, 2, block(cluster, "replaced", b"new"), "--base", 1, "--job", "job")
        gone = draw.sample(range(6), 3)
        cluster.kill(*range(6))
        for node in gone:
            shutil.rmtree(cluster.node_dir(node) / "shards")
        cluster.up(code=None)
        cluster.wait_serving()
        readable = [run for run in runs if reads(run)]
        assert readable
        lost = {(one["run"], one["version"]) for one in cluster.json("recover", "--yes")["lost"]}
        assert lost == {(run, 1) for run in runs} | {(run, 2) for run in runs if run not in readable}
        assert recover(cluster) == []
        assert all(map(reads, readable))
    for run in readable:
        cluster.run("persist", run, 2)
        cluster.run("verify", run, 2)
        assert reads(run, "--archive", cluster.dir / "cluster.toml")
    cluster.run("evict", readable[0], 2)
    cluster.run("stage", readable[0], 2)
    assert reads(readable[0])
    cluster.wait_status("health", lambda now: now["healthy"])
