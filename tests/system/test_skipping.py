"""A drain rule skips superseded versions, and `persist --first` sends one ahead of older ones."""

from collections.abc import Iterator
from pathlib import Path

import pytest
from faults.cluster import Cluster, wait_for
from jobs import Jobs, jobs_in
from support import (INVALID, LARGE, NOT_FOUND, UNAVAILABLE, KiB, MiB, Start, check, drain_held,
                     info, put, wait_state)
from test_job import HOLD_DRAIN, WAIT, kill, resume, saves

SIZE = 100 * KiB


@pytest.fixture
def small(start: Start) -> Cluster:
    return start("--nodes", 4, "--capacity", "768MiB")


@pytest.fixture
def jobs(tmp_path: Path) -> Iterator[Jobs]:
    with jobs_in(tmp_path) as running:
        yield running


def save(cluster: Cluster, *versions: int, size: int = SIZE) -> None:
    for version in versions:
        put(cluster, "r", version, size)


def fates(cluster: Cluster) -> dict[int, str]:
    return {one["version"]: "aside" if "superseded" in one["reason"] else
            "skipped" if "skipped" in one["reason"] else one["state"] for one in cluster.json("ls", "r")}


def await_fates(cluster: Cluster, *expected: str) -> None:
    wait_for(f"{expected}", lambda: tuple(fates(cluster).values()) == expected)


def folders(cluster: Cluster) -> int:
    return len(list(cluster.dir.glob("archive/cairn/data/*")))


@pytest.mark.parametrize(("mark", "between"), [("", "committed"), (" ?", "skipped")])
def test_only_the_newest_keeps_what_it_needs_in_doubt(small: Cluster, mark: str, between: str) -> None:
    """As under `exec --self-contained`, for a program whose files vary."""
    small.run("retain", "r", "--drain", "newest")
    with drain_held(small):
        save(small, 1)
        for version in range(2, 6):
            put(small, "r", version, SIZE, "--attr", f"cairn.needs={version - 1}-{version - 1}{mark}")
        await_fates(small, "committed", between, between, "committed", "committed")


def test_superseded_versions_are_skipped_and_the_one_before_the_newest_stays(small: Cluster) -> None:
    small.run("retain", "r", "--drain", "newest")
    with drain_held(small):
        save(small, 1, 2, 3, 4, 5)
        small.kill(small.coordinator())  # The next one must know that the first upload has begun.
        small.up()
        assert fates(small) == {1: "committed", 2: "skipped", 3: "skipped", 4: "aside", 5: "committed"}
    await_fates(small, "persisted", "skipped", "skipped", "aside", "persisted")
    check(small, "r", 4, SIZE)
    for command in ("get", "r", 2, "data"), ("persist", "r", 2):
        assert "skipped" in small.run(*command, code=NOT_FOUND).err
    assert [one["version"] for one in small.json("log", "r") if one["action"] == "skipped"] == [2, 3]
    small.wait_status("no backlog", lambda status: status["healthy"] and not status["drain_backlog_bytes"])
    assert folders(small) == 2
    alone = small.json("ls", "r", "--archive", small.dir / "cluster.toml")
    assert [one["version"] for one in alone if one["state"] != "pruned"] == [1, 5]

    small.run("mark", "r", 5, "unfit")
    wait_state(small, "r", 4, "persisted")


def test_what_is_wanted_is_not_skipped(small: Cluster) -> None:
    with drain_held(small):
        small.run("retain", "r", "--drain", "every:4", "--keep-every", 9, "--keep-last", 100)
        save(small, 1, 2, 3)
        small.run("mark", "r", 2, "pinned")
        save(small, 4, 5)
        put(small, "r", 6, SIZE, "--base", 5)
        small.run("persist", "r", 6, "--timeout", "2s", code=UNAVAILABLE)
        save(small, 7)
        put(small, "r", 8, SIZE)
        save(small, 9, 10, 11, 13)
        small.run("mark", "r", 13, "unfit")
    kept = [1, 2, 4, 5, 6, 8, 9, 11, 13]
    wait_for("the drain", lambda: [one for one, fate in fates(small).items() if fate == "persisted"] == kept)
    assert [one for one, fate in fates(small).items() if fate == "skipped"] == [3, 7, 10]


def test_a_rule_takes_the_backlog_and_its_end_gives_back_what_is_aside(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "768MiB")
    with drain_held(cluster):
        save(cluster, *range(1, 13))
        cluster.run("retain", "r", "--drain", "newest")
        seen = fates(cluster)
        assert (seen[1], seen[10], seen[11]) == ("committed", "skipped", "aside")
        cluster.run("retain", "r", "--drain", "all")
    wait_state(cluster, "r", 11, "persisted")


@pytest.mark.parametrize("quota", [False, True], ids=["buffer", "quota"])
def test_with_room_for_three_no_save_waits(start: Start, quota: bool) -> None:
    cluster = start("--nodes", 6, "--capacity", "768MiB" if quota else "200MiB")
    cluster.run("retain", "r", "--drain", "newest")
    if quota:
        cluster.run("quota", "r", "--buffer", "165MiB")
    with drain_held(cluster):
        for version in range(1, 7):
            put(cluster, "r", version, LARGE, "--when-full", "refuse")
        assert list(fates(cluster).values()) == ["committed", *["skipped"] * 3, "aside", "committed"]
        check(cluster, "r", 5, LARGE)
    cluster.run("rm", "r", "--all", "--yes")
    assert cluster.json("retain", "r") is None


@pytest.mark.parametrize("wiped", [(0, 1, 2, 3, 4, 5), (3, 4, 5), (0, 1, 2, 3)],
                         ids=["all", "three", "four"])
def test_a_recovery_counts_no_skipped_version_as_lost(cluster: Cluster, wiped: tuple[int, ...]) -> None:
    cluster.run("retain", "r", "--drain", "newest")
    save(cluster, 1, size=4 * MiB)
    cluster.run("persist", "r", 1)
    cluster.set_archive("rate=50000")
    save(cluster, 2, 3, 4, 5, size=4 * MiB)
    cluster.run("retain", "r", "--drain", "newest")
    wait_for("the skip in the log", lambda: any(
        one["version"] == 3 for one in cluster.json("ls", "r", "--archive", cluster.dir / "cluster.toml")))
    wait_for("the bulletin", lambda: any(b"\x01r\x05" in one.read_bytes()
                                         for one in cluster.dir.glob("archive/cairn/*/*.bulletin")))
    cluster.wipe(*wiped)
    cluster.set_archive(f"rate={100 * MiB}")
    cluster.up(code=None)
    assert [one["version"] for one in cluster.json("recover", "--yes")["lost"]] == [2, 5]
    # A skipped ID is free once all above it are lost.
    put(cluster, "r", 3, SIZE, "--take-over", "--history", "branch")
    cluster.run("persist", "r", 3)
    cluster.wipe(*range(6))
    cluster.up(code=None)
    cluster.run("recover", "--yes")
    check(cluster, "r", 3, SIZE)


def test_first_passes_older_versions_and_deletes_nothing(small: Cluster) -> None:
    with drain_held(small):
        save(small, 1, 2, size=3 * MiB)
        save(small, 3)
        put(small, "r", 4, SIZE, "--base", 3)
        save(small, 5, size=3 * MiB)
        small.run("persist", "r", 4, "--first", "--timeout", "2s", code=UNAVAILABLE)
        small.kill(small.coordinator())
        small.up()
    await_fates(small, *["persisted"] * 5)
    when = {version: info(small, "r", version)["times"]["persisted"] for version in range(1, 6)}
    assert when[3] <= when[4] < min(when[1], when[2])


def test_the_rules_are_set_and_shown_apart(shared: Cluster, run: str) -> None:
    for bad in "oldest", "every:0", "every:", "every:x", "every:-1", "":
        shared.run("retain", run, "--drain", bad, code=INVALID)
    shared.run("retain", run, "--drain", "newest", "--all", code=INVALID)
    assert shared.json("retain", run, "--drain", "every:5") == {"drain": "every:5"}
    keep: dict[str, object] = {"keep_last": 2, "keep_every": 0}
    assert shared.json("retain", run, "--keep-last", 2) == keep | {"drain": "every:5"}
    assert shared.json("retain", run, "--drain", "all") == keep
    assert "may skip" in shared.run("retain", run, "--drain", "newest").text
    assert shared.json("retain", run, "--all") is None


def test_a_job_ends_without_what_it_skips_and_the_next_misses_none(jobs: Jobs) -> None:
    free = "rm archive/data; mv held archive/data"
    jobs.run(f"cairn retain sim --drain newest; {saves(1)}; cairn persist sim 1; {HOLD_DRAIN}; "
             f"{saves(2, 3, 4, 5)}; {free}")
    assert list(jobs.versions()) == [1, 2, 5]

    job = jobs.start(f"{resume(5)}; {HOLD_DRAIN}; {saves(6, 7, 8, 9)}; cairn retain sim --drain newest; "
                     f"{free}; cairn persist sim 9; {WAIT}")
    jobs.await_file("ready", job)
    kill(jobs, job)
    assert "No version is known to be lost" in jobs.run(resume(9), "--accept-loss").err
