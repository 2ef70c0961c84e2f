"""A job's first checkpoint tests its flags, and what a job has not saved goes back to real files."""

import sys

import pytest

from exec_support import PROGRAMS, Site, complaints, needs_no_stall, preloadable
from faults.cluster import wait_for
from support import MiB

pytestmark = preloadable

CASES = [sys.executable, PROGRAMS / "calls.py"]
FLAGS = ["--match", "chk*", "--end", "done"]
RENAMED = ["--match", "chk*", "--end", "rename"]
LARGE = 3 * MiB


def cells(size: int) -> bytes:
    return b"A" * size + b"B" * size


def test_the_first_versions_files_are_listed_until_the_flags_have_passed(site: Site) -> None:
    def job(ranks: int) -> str:
        return site.exec(ranks, FLAGS, *CASES, "writes_and_leaves", "ends", 5, 5)

    assert job(2) == 'cairn: the first checkpoint is version 1, with 10 B in "chk.1"\n'
    assert job(2) == ""
    assert "the first checkpoint is version 5" in job(3)


# Release 0.6.0 stopped these, or saved them again.
@pytest.mark.parametrize(("ranks", "end", "words"), [
    (1, "rename", "writes_each_field"), (1, "rename", "writes_a_file_after_the_end"),
    (1, "rename", "marks_after_a_barrier"), (2, "rename", "writes_one_rank_at_a_time"),
    (1, "close", "renames_after_the_close chk.1"), (2, "close", "fails_under_a_temporary_name"),
    (1, "chk*.end", "indexes_late"), (1, "done", "late_name"), (1, "done", "locks_its_first"),
    (1, "rename", "renames_all_at_the_end"), (1, "chk.*.0", "writes_files_at_once chk.100.0 chk.100.1"),
    (1, "chk*", "writes_files_at_once chk.100.0 chk.100.1"), (1, "chk*", "writes_files_at_once chk.u chk.v")])
@needs_no_stall
def test_a_first_checkpoint_may_not_go_on(site: Site, ranks: int, end: str, words: str) -> None:
    (site.folder / "saved.passed").touch()
    flags = ["--match", "chk*", "--match", "new.rst", "--end", end]
    output = site.exec(ranks, flags, *CASES, *words.split(), succeeds=False)
    assert "after the first commit" in output and (site.saved(), site.fit()) == ([1], []), output
    site.exec(ranks, FLAGS, *CASES, "one_checkpoint")
    assert [site.files(version) for version in site.fit()] == [{"chk": b"whole"}]


@pytest.mark.parametrize(("form", "way"), [("chk.1/{}.{}", "computes"), ("chk.1.{}.{}", "waits")])
def test_a_slow_first_checkpoint_is_not_taken_for_two(site: Site, form: str, way: str) -> None:
    site.exec(2, FLAGS, *CASES, "writes_slowly", form, way)
    assert site.saved() == [1] and len(site.files(1)) == 4


@pytest.mark.parametrize("way", ["writes", "renames"])
@needs_no_stall
def test_a_side_file_after_a_lone_ranks_sign_must_be_the_end(site: Site, way: str) -> None:
    def job(end: str) -> str:
        flags = ["--match", "chk", "--also", "totals", "--end", end]
        return site.exec(1, flags, *CASES, "writes_its_totals_last", way, succeeds=end == "totals")

    assert '"totals" changes after the first commit' in job("chk") and site.fit() == []
    job("totals")
    assert "was given (2, 2)" in job("totals")


def test_a_slow_first_checkpoint_may_delete_an_older_one(site: Site) -> None:
    for ranks in 1, 2:
        site.exec(ranks, FLAGS, *CASES, "waits_and_deletes_the_old_one")
    assert site.fit() == [1, 2]


@needs_no_stall
def test_a_new_number_of_ranks_tests_the_flags_again(site: Site) -> None:
    site.exec(1, RENAMED, *CASES, "writes_one_rank_at_a_time")
    assert "--writers all" in site.exec(2, RENAMED, *CASES, "writes_one_rank_at_a_time", succeeds=False)
    assert site.fit() == [1, 2]
    site.exec(2, [*RENAMED, "--writers", "all"], *CASES, "writes_one_rank_at_a_time")
    assert [" ".join(sorted(site.files(one))) for one in site.fit()[2:]] == [
        "chk.3.0 chk.3.1", "chk.4.0 chk.4.1"]


@pytest.mark.parametrize("loses_it", [False, True])
def test_a_half_costs_no_earlier_version_and_starts_no_run_afresh(site: Site, loses_it: bool) -> None:
    def prune() -> None:
        wait_for("the half", (site.folder / "pruned.reached").exists)
        wait_for("its commit", lambda: site.saved() == [1, 2])
        for version in 1, 2:
            site.cluster.run("persist", site.run, version)
        site.cluster.run("prune", site.run, "--keep-last", 1)
        (site.folder / "pruned.passed").touch()

    site.exec(2, FLAGS, *CASES, "one_checkpoint")
    site.meanwhile = prune
    flags = ["--match", "chk*", "--end", "chk*", "--self-contained"]
    site.exec(1, flags, *CASES, "goes_on_after_a_prune", succeeds=False)
    assert (site.saved(), site.fit()) == ([1, 2], [1])
    site.meanwhile = int
    if loses_it:
        site.cluster.run("mark", site.run, 1, "unfit")
    output = site.exec(1, flags, *CASES, "only_reads", "chk", succeeds=not loses_it)
    assert ("unfit" if loses_it else "['whole']") in output


@needs_no_stall
def test_a_real_checkpoint_outlives_a_half_that_replaced_it(site: Site) -> None:
    (site.folder / "chk.0").write_text("real")
    site.exec(1, RENAMED, *CASES, "replaces_a_real_one_by_halves", succeeds=False)
    assert site.fit() == [] and "chk.0" not in site.left()
    assert "['real']" in site.exec(1, FLAGS, *CASES, "only_reads", "chk.0", succeeds=None)


@needs_no_stall
def test_a_stream_that_held_its_bytes_back_leaves_no_half(site: Site) -> None:
    assert "close it before the sign" in site.exec(2, FLAGS, *CASES, "read_and_buffered", succeeds=False)
    assert site.fit() == [1]


@pytest.mark.parametrize("way", ["parts", "fails", "dies"])
def test_a_first_checkpoint_that_is_not_saved_comes_back(site: Site, way: str) -> None:
    output = site.exec(2, FLAGS, *CASES, "writes_and_leaves", way, LARGE, succeeds=False)
    assert site.saved() == [] and ("/unsaved" in output) == (way != "dies"), output
    output = site.exec(2, FLAGS, *CASES, "writes_and_leaves", "ends", 1)
    assert site.unsaved() == {"chk.1": cells(LARGE)} and ("/unsaved" in output) == (way == "dies")


def test_so_does_the_first_under_new_flags(site: Site) -> None:
    site.exec(2, FLAGS, *CASES, "one_checkpoint")
    site.exec(2, ["--match", "chk*", "--end", "typo"], *CASES, "writes_and_leaves", "dies", LARGE,
              succeeds=False)
    site.exec(2, FLAGS, *CASES, "only_reads", "chk")
    assert site.unsaved() == {"chk.1": cells(LARGE)}


@pytest.mark.parametrize("first", [5, LARGE])
def test_a_later_one_comes_back_only_after_a_small_one(site: Site, first: int) -> None:
    site.exec(2, FLAGS, *CASES, "writes_and_leaves", "fails", first, 7, succeeds=False)
    site.exec(2, FLAGS, *CASES, "only_reads", "chk.1")  # It must not take the dead job's stubs for copies.
    assert site.unsaved().get("chk.2") == (cells(7) if first == 5 else None)
    assert site.files(1) == {"chk.1": cells(first)}


def test_a_full_disk_costs_only_the_copy(site: Site) -> None:
    small = 'mount -t tmpfs -o size=1m none . && cd "$PWD" && exec "$@"'
    site.on_host = ["unshare", "-rm", "sh", "-c", small, "sh"]
    output = site.exec(1, FLAGS, *CASES, "writes_and_leaves", "ends", LARGE, 5, 5)
    assert "no copy of unsaved files" in complaints(output)[0] and site.saved() == [1, 2, 3], output
    assert site.files(1) == {"chk.1": b"A" * LARGE + bytes(LARGE)}
