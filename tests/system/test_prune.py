"""Pruning frees the archive's bytes, and never those of a kept version, whatever fails meanwhile."""

from pathlib import Path

import pytest
from faults.cluster import Cluster, wait_for
from support import (INVALID, NOT_FOUND, MiB, Start, block, check, content, drain_held, evict_wholly, fail,
                     info, job_of, put, put_cold, shard_bytes, shard_files, succeed)


def archived_packs(cluster: Cluster) -> dict[Path, bytes]:
    try:
        return {file: file.read_bytes() for file in (cluster.dir / "archive").rglob("data/*/*")}
    except FileNotFoundError:  # A sweep is under way.
        return archived_packs(cluster)


def archived_bytes(cluster: Cluster) -> int:
    return sum(map(len, archived_packs(cluster).values()))


def wait_archived(cluster: Cluster, *versions: int, borrowed: int = 0) -> None:
    """Until the archive holds just those versions of run r, and that many bytes of pruned ones."""
    wanted: int = borrowed + sum(info(cluster, "r", version)["stored_bytes"] for version in versions)
    wait_for(f"the archive to shrink to {wanted} bytes",
             lambda: 0 <= archived_bytes(cluster) - wanted <= borrowed // 100)


def put_on(cluster: Cluster, version: int, base: int, key: str) -> None:
    cluster.run("put", "r", version, block(cluster, key, content("r", version, MiB, key)), "--base", base)


def test_a_base_stays_in_the_archive_until_its_last_heir_is_pruned(cluster: Cluster) -> None:
    put_cold(cluster, "r", 1, 9 * MiB)
    put_on(cluster, 2, 1, "extra")
    put_on(cluster, 3, 2, "extra")
    cluster.run("persist", "r", 3)
    before = archived_bytes(cluster)
    assert before < 12 * MiB
    assert cluster.json("prune", "r", "--keep-last", 1, "--dry-run")["pruned"] == [1, 2]
    check(cluster, "r", 2, MiB, "extra")
    assert cluster.json("prune", "r", "--keep-last", 1)["pruned"] == [1, 2]
    cluster.run("get", "r", 1, "data", code=NOT_FOUND)
    wait_archived(cluster, 3, borrowed=9 * MiB)

    # The archive alone knows of the prunes, and still holds all of what is kept.
    cluster.wipe(*range(6))
    cluster.up()
    cluster.run("recover", "--yes")
    assert [entry["version"] for entry in cluster.json("ls", "r")] == [3]
    assert cluster.run("get", "r", 3, "data").out == content("r", 1, 9 * MiB)
    cluster.run("verify", "r", 3)

    assert cluster.json("retain", "r", "--keep-last", 1) == {"keep_last": 1, "keep_every": 0}
    put_cold(cluster, "r", 4, MiB)
    # The rule leaves what is from before the recovery to an order.
    assert cluster.json("prune", "r", "--keep-last", 1)["pruned"] == [3]
    wait_archived(cluster, 4)
    cluster.wait_healthy()


def test_a_kept_base_that_is_purged_holds_back_no_later_versions_bytes(cluster: Cluster) -> None:
    put_cold(cluster, "r", 1, MiB)
    purged = archived_packs(cluster)
    cluster.run("mark", "r", 1, "pinned")
    for version in 2, 3, 4:
        put_on(cluster, version, version - 1, "data")
    cluster.run("persist", "r", 4)
    cluster.run("evict", "r", 1)
    for pack in purged:
        pack.unlink()
    assert cluster.json("prune", "r", "--keep-last", 1)["pruned"] == [2, 3]
    wait_archived(cluster, 4)


@pytest.mark.parametrize("command", ["prune", "retain"])
def test_versions_that_have_just_lost_their_packs_replace_no_sound_ones(cluster: Cluster,
                                                                        command: str) -> None:
    written = {}
    for version in range(1, 7):
        before = set(archived_packs(cluster))
        put_cold(cluster, "r", version, 1000)
        written[version] = set(archived_packs(cluster)) - before
    for pack in written[4] | written[5]:
        pack.unlink()
    cluster.run(command, "r", "--keep-last", 3)
    wait_for("the prune", lambda: not info(cluster, "r", 1))
    for version in 2, 3, 6:
        check(cluster, "r", version, 1000)


def test_nor_does_one_among_many_that_stay(cluster: Cluster) -> None:
    cluster.spawn("records", cluster.dir, "--versions", 100, program="scale_bench").finish()
    cluster.run("persist", "records", 100)
    before = set(archived_packs(cluster))
    put(cluster, "records", 101, 1000, "--history", "trust", "--take-over", "--job", "later")
    cluster.run("persist", "records", 101)
    purged = set(archived_packs(cluster)) - before
    put(cluster, "records", 102, 1000, "--job", "later")
    cluster.run("persist", "records", 102)
    evict_wholly(cluster, "records", 101, purged)
    for pack in purged:
        pack.unlink()
    cluster.run("prune", "records", "--keep-last", 100)
    assert cluster.json("ls", "records")[0]["version"] == 2


def test_a_prune_is_finished_after_every_node_crashed_during_it(cluster: Cluster) -> None:
    for version in range(1, 13):
        put(cluster, "r", version, MiB)
    cluster.run("persist", "r", 12)
    before = archived_bytes(cluster)
    cluster.set_archive("latency_ms=200")
    cluster.run("prune", "r", "--keep-every", 5)
    wait_for("the first deletion", lambda: archived_bytes(cluster) < before)
    cluster.kill(*range(6))
    assert archived_bytes(cluster) > 4 * MiB
    cluster.set_archive("latency_ms=0")
    cluster.up()
    wait_archived(cluster, 5, 10, 12)
    for version in (5, 10, 12):
        cluster.run("evict", "r", version)
        check(cluster, "r", version, MiB)


def test_uploads_that_land_after_the_sweep_are_deleted_too(cluster: Cluster) -> None:
    put_cold(cluster, "r", 1, 9 * MiB)
    lent = archived_packs(cluster)
    put_on(cluster, 2, 1, "extra")
    put_on(cluster, 3, 2, "extra")
    cluster.run("persist", "r", 3)
    uploads = archived_packs(cluster)
    cluster.run("prune", "r", "--keep-last", 1)
    wait_archived(cluster, 3, borrowed=9 * MiB)
    wait_for("the indexes to go", lambda: sum("index" in pack.name for pack in archived_packs(cluster)) == 1)
    wanted = archived_packs(cluster)
    assert len(uploads) - len(wanted) == 3 and len(wanted.keys() & lent.keys()) == 1

    # No node remembers the sweep, and the catalog has no word on the last of these.
    cluster.kill(*range(6))
    unknown = {next(iter(lent)).parent.with_name("0001000000000001") / "0-00000000-0": b"unknown"}
    for pack, data in {**uploads, **unknown}.items():
        pack.parent.mkdir(exist_ok=True)
        pack.write_bytes(data)
    cluster.up()
    wait_for("the strays to go", lambda: archived_packs(cluster) == {**wanted, **unknown})
    cluster.run("evict", "r", 3)
    assert cluster.run("get", "r", 3, "data").out == content("r", 1, 9 * MiB)


def test_nothing_is_deleted_for_versions_that_are_not_yet_persisted(cluster: Cluster) -> None:
    put_cold(cluster, "r", 1, MiB)
    with drain_held(cluster):
        put(cluster, "r", 2, MiB)
        put(cluster, "r", 3, MiB)
        report = cluster.json("prune", "r", "--keep-last", 1)
        assert report["pruned"] == []
        assert [entry["version"] for entry in report["spared"]] == [1, 2]
    cluster.run("prune", "r", code=INVALID)
    cluster.run("prune", "r", "--keep-last", 0, code=INVALID)
    cluster.run("prune", "no such run", "--keep-last", 1, code=NOT_FOUND)


def test_the_heirs_of_a_lost_base_are_lost_with_it(cluster: Cluster) -> None:
    put_cold(cluster, "r", 1, MiB)
    with drain_held(cluster):
        put(cluster, "r", 2, 9 * MiB)
        cluster.kill(0, 1, 2)
        for file in [file for node in (0, 1, 2) for file in shard_files(cluster, node)]:
            file.unlink()
        cluster.up()
        # It would not survive a failure, as what it inherits has not survived these.
        heir = cluster.run("put", "r", 3, "--base", 2, "--deadline", "1s", code=None)
        assert heir.code != 0
        put_on(cluster, 4, 1, "extra")
        cluster.run("recover", "--yes")
    assert [info(cluster, "r", version)["state"] for version in (2, 3)] == ["lost", "aborted"]
    check(cluster, "r", 4, MiB, "extra")


def test_a_handle_on_a_pruned_version_gets_not_found_though_a_node_is_dead(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "256MiB")
    with job_of(cluster, "r", 1, timeout_s=20) as reader:
        put(cluster, "r", 1, 100)
        cluster.run("persist", "r", 1)
        old = set(archived_packs(cluster))
        # It has a copy of both the data and the index.
        holder = max(range(4), key=lambda n: shard_bytes(cluster, n))
        succeed(reader.step("open", version=1))
        put(cluster, "r", 2, 100)
        cluster.run("persist", "r", 2)
        cluster.run("evict", "r", 1)
        cluster.run("prune", "r", "--keep-last", 1)
        wait_for("the sweep", lambda: old.isdisjoint(archived_packs(cluster)))
        cluster.kill(holder)
        assert "was pruned" in fail(reader.step("read"), "not_found")[0]
