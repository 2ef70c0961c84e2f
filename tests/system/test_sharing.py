"""Users who share a buffer: fair room and drain, quotas, and who takes what."""

from typing import Any

from faults.cluster import Cluster, Command
from support import (FULL, INVALID, REFUSED, KiB, MiB, Start, block, check, drain_held, info, put, start_put,
                     start_rank)
from test_security import issue


def waiting_put(cluster: Cluster, run: str, version: int, size: int, why: str) -> Command:
    waiting = start_put(cluster, run, version, size)
    cluster.wait_status("its wait", lambda status: any(
        one["run"] == run and one["waiting_for"] == "room" and why in one["why"] for one in status["open"]))
    return waiting


def usage(cluster: Cluster, *args: object) -> dict[str, Any]:
    """By the name of a run, or by a prefix and a star."""
    listing = cluster.json("du", *args)
    return {one.pop("run"): one for one in listing["runs"]} | {
        one.pop("prefix") + "*": one for one in listing["prefixes"]}


def stored(cluster: Cluster, run: str) -> int:
    return sum(version["stored_bytes"] for version in cluster.json("ls", run))


def test_a_small_job_saves_while_a_large_one_waits_for_room(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "128MiB")
    with drain_held(cluster):
        put(cluster, "large", 1, 32 * MiB)
        waiting = waiting_put(cluster, "large", 2, 32 * MiB, "the buffer is full")
        put(cluster, "small", 1, 300 * KiB)
        assert waiting.running
    waiting.finish()
    check(cluster, "small", 1, 300 * KiB)
    check(cluster, "large", 2, 32 * MiB)


def test_a_small_version_is_persisted_before_a_large_one_that_came_first(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "1GiB", "--archive-rate", "1MB/s")
    # These need over three minutes, which is longer than any wait here may last.
    for version in 1, 2:
        put(cluster, "large", version, 96 * MiB)
    put(cluster, "small", 1, 5 * MiB)
    cluster.run("persist", "small", 1, "--timeout", "2m")
    assert info(cluster, "large", 2)["state"] == "committed"
    cluster.set_archive("rate=0")
    cluster.run("persist", "large", 2)
    cluster.run("evict", "large", 1)
    check(cluster, "large", 1, 96 * MiB)


def test_a_buffer_quota_holds_back_only_its_prefix(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "512MiB")
    cluster.run("quota", "ada", "--buffer", "10MiB")
    quota = 'the buffer quota of 10 MiB for prefix "ada"'
    assert f"never fit in {quota}" in put(cluster, "ada/one", 1, 6 * MiB, code=FULL).err
    assert [cluster.json("advise", run, 6 * MiB)["fits"] for run in ("ada/one", "adam")] == [False, True]
    with drain_held(cluster):
        # A segment that is placed anew takes more room, so the quota follows from what this one took.
        cluster.run("quota", "ada", "--buffer", "1GiB")
        put(cluster, "ada/one", 2, 16 * MiB)
        limit = usage(cluster)["ada*"]["buffer_bytes"] // MiB + 2
        cluster.run("quota", "ada", "--buffer", f"{limit}MiB")
        quota = f'the buffer quota of {limit} MiB for prefix "ada"'
        assert cluster.json("advise", "ada/two", 3 * MiB)["must_wait"]
        assert quota in put(cluster, "ada/two", 1, 3 * MiB, "--when-full", "refuse", code=FULL).err
        waiting = waiting_put(cluster, "ada/two", 2, 3 * MiB, quota)
        put(cluster, "adam", 1, 12 * MiB, "--when-full", "refuse")
        assert 32 * MiB < usage(cluster)["ada*"]["buffer_bytes"] <= limit * MiB
    waiting.finish()
    check(cluster, "ada/two", 2, 3 * MiB)


def test_an_archive_quota_outlives_its_coordinator_and_a_prune_frees_it(cluster: Cluster) -> None:
    cluster.run("quota", "ada/", "--archive", "5MiB")
    cluster.run("quota", "ada/", "--buffer", "1GiB")
    assert cluster.json("quota") == [
        {"prefix": "ada/", "buffer_quota_bytes": 1 << 30, "archive_quota_bytes": 5 * MiB}]
    for version in 1, 2:
        put(cluster, "ada/run", version, 2 * MiB)
    cluster.run("persist", "ada/run", 2)
    cluster.kill(cluster.coordinator())
    quota = 'the archive quota of 5 MiB for prefix "ada/"'
    assert quota in put(cluster, "ada/other", 1, 2 * MiB, code=FULL).err
    # It is refused while it writes, since its other rank never comes.
    assert quota in start_rank(cluster, "ada/other", 2, 0, 2, size=20 * MiB).finish(FULL).err
    assert not cluster.json("advise", "ada/run", 2 * MiB)["fits"]
    cluster.run("prune", "ada/run", "--keep-last", 1)
    put(cluster, "ada/run", 3, 2 * MiB)

    cluster.run("quota", "ada/", "--archive", "1MiB")
    assert "archive quota" in put(cluster, "ada/run", 4, 1, code=FULL).err
    assert [version["version"] for version in cluster.json("ls", "ada/run")] == [2, 3], "it never opened"
    cluster.run("quota", "ada/", "--archive", "none", "--buffer", "none")
    assert cluster.json("quota") == []
    put(cluster, "ada/run", 4, 2 * MiB)


def test_du_and_status_sum_the_runs_that_a_credential_may_read(cluster: Cluster) -> None:
    for run, version in ("ada/a", 1), ("ada/a", 2), ("ada/deep/b", 1), ("bob/secret", 1):
        put(cluster, run, version, 200 * KiB)
        cluster.run("persist", run, version)
    cluster.run("quota", "bob/", "--archive", "1GiB")
    ada = issue(cluster, "ada", "--access", "write", "--prefix", "ada/")
    with drain_held(cluster):
        put(cluster, "adam", 1, MiB)
        everything = usage(cluster)
        assert list(everything) == ["ada/a", "ada/deep/b", "adam", "bob/secret", "*", "ada/*", "bob/*"]
        assert everything["ada/a"] == {"buffer_bytes": 0, "archive_bytes": stored(cluster, "ada/a"),
                                       "draining_bytes": 0}
        assert everything["adam"]["draining_bytes"] == stored(cluster, "adam")
        status = cluster.wait_status("an answer", lambda status: status["runs"])
        assert everything["adam"]["buffer_bytes"] == status["room"]["unpersisted_bytes"] > MiB
        assert everything == {run["run"]: run["usage"] for run in status["runs"]} | {
            one.pop("prefix") + "*": one for one in status["prefixes"]}
    assert list(usage(cluster, "ada")) == ["ada/a", "ada/deep/b", "ada*", "ada/deep/*"]

    own = usage(cluster, *ada)
    assert list(own) == ["ada/a", "ada/deep/b", "*", "ada/*"]
    assert own["*"]["archive_bytes"] == stored(cluster, "ada/a") + stored(cluster, "ada/deep/b")
    assert "bob" not in cluster.run("status", "--json", *ada, code=None).text
    assert cluster.json("quota", *ada) == []
    cluster.run("quota", "ada/", "--archive", "1TB", *ada, code=REFUSED)
    for words in ("--buffer", "1GiB"), ("", "--buffer", "1GiB"), ("ada/", "--buffer", "much"):
        cluster.run("quota", *words, code=INVALID)


def test_what_a_version_inherits_from_a_pruned_one_still_counts(shared: Cluster, run: str) -> None:
    put(shared, run, 1, 2 * MiB)
    start_put(shared, run, 2, KiB, "--base", 1, key="more").finish()
    shared.run("persist", run, 2)
    before = usage(shared, run)[run]["archive_bytes"]
    assert shared.json("prune", run, "--keep-last", 1)["pruned"] == [1]
    assert 2 * MiB <= usage(shared, run)[run]["archive_bytes"] <= before < 3 * MiB


def test_only_what_is_borrowed_from_pruned_versions_counts(shared: Cluster, run: str) -> None:
    shared.run("put", run, 1, block(shared, "at rest", bytes(16 * MiB)))
    for version, key in (2, "stays"), (3, "data"), (4, "data"), (5, "data"):
        start_put(shared, run, version, MiB, "--base", version - 1, key=key).finish()
    shared.run("mark", run, 1, "pinned")
    shared.run("persist", run, 5)
    assert shared.json("prune", run, "--keep-last", 1)["pruned"] == [2, 3, 4]
    assert usage(shared, run)[run]["archive_bytes"] // MiB == 2


def test_a_member_sees_all_that_counts_against_the_projects_quota(shared: Cluster) -> None:
    bob = issue(shared, "member", "--access", "write", "--prefix", "project/bob/")
    shared.run("quota", "project/", "--archive", "10MiB")
    put(shared, "project/ada/sim", 1, MiB)
    listing = shared.json("du", *bob)
    shared.run("quota", "project/", "--archive", "none")
    [row] = [row for row in listing["prefixes"] if row["prefix"] == "project/"]
    assert row["archive_bytes"] >= MiB and "ada" not in str(listing)
