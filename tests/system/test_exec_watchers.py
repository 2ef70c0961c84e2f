"""A checkpoint that has ended commits with no help from the program. See unchanged/call_cases/unmet.py."""

import sys
import time
from pathlib import Path

import pytest

from exec_support import PROGRAMS, Site, compiled, needs_no_stall, preloadable
from faults.cluster import Cluster, wait_for
from support import MiB

pytestmark = preloadable

CASES = [sys.executable, PROGRAMS / "calls.py"]
FLAGS = ["--match", "chk*", "--end", "done"]


@pytest.fixture
def site(shared: Cluster, run: str, tmp_path: Path) -> Site:
    return Site(shared, run, tmp_path / "job")


def let_pass(site: Site, point: str) -> None:
    (site.folder / f"{point}.passed").touch()


def await_point(site: Site, point: str) -> None:
    wait_for(point, (site.folder / f"{point}.reached").exists)


def hold_until_saved(site: Site, version: int = 1) -> None:
    def meanwhile() -> None:
        wait_for("the version", lambda: version in site.saved())
        let_pass(site, "saved")

    site.meanwhile = meanwhile


def prune(site: Site) -> str:
    for version in site.saved():
        site.cluster.run("persist", site.run, version)
    return site.cluster.run("prune", site.run, "--keep-last", 1).text


def start_with_a_version(site: Site) -> None:
    site.cluster.run("put", site.run, 1, f"chk.1.0={__file__}", "--step", 1)


def test_a_late_write_makes_its_version_unfit_and_a_whole_one_follows(site: Site) -> None:
    def meanwhile() -> None:
        wait_for("the half version", lambda: site.fit() == [1, 2])
        prune(site)
        let_pass(site, "saved")
        await_point(site, "opened")
        assert site.fit() == [1]
        let_pass(site, "opened")
        wait_for("the whole version", lambda: site.fit() == [1, 3])
        let_pass(site, "end")

    start_with_a_version(site)
    site.meanwhile = meanwhile
    site.exec(2, FLAGS, *CASES, "late_rank")
    assert site.files(3) == {"chk.2.0": b"early", "chk.2.1": b"late" * MiB}
    assert "not known to be whole" in prune(site) and site.saved() == [1, 3]


def test_no_prune_trusts_a_version_that_only_time_has_ended(site: Site) -> None:
    def kill() -> None:
        wait_for("the half version", lambda: site.fit() == [1, 2])
        raise InterruptedError  # That ends the job.

    start_with_a_version(site)
    site.meanwhile = kill
    with pytest.raises(InterruptedError):
        site.exec(2, FLAGS, *CASES, "late_rank")
    assert "not known to be whole" in prune(site) and site.fit() == [1, 2]


@pytest.mark.parametrize(("case", "files"), [
    ("late_slice", {"chk": b"earlylate"}),
    ("late_file", {"chk.2.0.cells": b"early", "chk.2.1.cells": b"early", "chk.2.particles": b"late"}),
    ("late_numbered_file", {"chk.block0.0": b"early", "chk.block0.1": b"early", "chk.block1.1": b"late"}),
    ("late_child", {"chk.1/0": b"whole"}),
    ("late_end_of_note", {"chk.1": b"whole", "note": b"1234"}),
    ("late_name", {"chk.1": b"whole"}),
    ("late_note", {"chk.1": b"whole", "note": b"1"})])
def test_what_comes_before_the_next_meeting_is_saved(site: Site, case: str, files: dict[str, bytes]) -> None:
    hold_until_saved(site)
    site.exec(2, [*FLAGS, "--also", "note"], *CASES, case)
    assert site.files(site.fit()[-1]) == files
    assert (1 in site.fit()) == (b"whole" in files.values())


def test_a_slow_ranks_end_file_is_late_too(site: Site) -> None:
    hold_until_saved(site)
    site.exec(2, ["--match", "chk*", "--end", "chk.end.*"], *CASES, "late_end_file")
    assert site.fit() == [2] and len(site.files(2)) == 4


@pytest.mark.parametrize(("case", "versions"), [
    ("next_has_another_name", [{"chk.100": b"whole"}, {"chk.final": b"whole"}]),
    ("meets_before_each_sign", [{"chk.odd": b"whole"}, {"chk.even": b"whole"}]),
    ("prepares_the_next", [{"chk": b"1", "note": b"1"}])])
def test_the_next_checkpoint_is_not_late(site: Site, case: str, versions: list[dict[str, bytes]]) -> None:
    hold_until_saved(site)
    site.exec(1, ["--match", "chk", *FLAGS, "--also", "note"], *CASES, case)
    assert [site.files(version) for version in site.fit()] == versions


def prune_meanwhile(site: Site) -> None:
    def meanwhile() -> None:
        await_point(site, "saved")
        prune(site)
        let_pass(site, "saved")

    site.meanwhile = meanwhile


def test_a_file_that_a_prune_has_taken_is_not_there(site: Site) -> None:
    prune_meanwhile(site)
    site.exec(1, FLAGS, *CASES, "reads_a_pruned_file")
    assert site.saved() == [2, 3]


def test_all_ranks_find_such_a_file_once_one_has_created_it(site: Site) -> None:
    prune_meanwhile(site)
    site.exec(2, ["--match", "chk*", "--end", "close"], *CASES, "writes_over_a_pruned_file")
    assert site.saved() == [2, 3] and site.files(3) == {"chk.a": b"xx"}


def test_stubs_that_the_next_job_removes_leave_their_version_fit(site: Site) -> None:
    def meanwhile() -> None:
        wait_for("the version", site.saved)
        second = Site(site.cluster, site.run, site.folder)
        second.exec(1, [*FLAGS, "--take-over"], *CASES, "only_reads", "chk")
        let_pass(site, "saved")

    site.meanwhile = meanwhile
    site.exec(1, FLAGS, *CASES, "computes_after_its_end", succeeds=None)
    assert site.fit() == [1]


@pytest.mark.parametrize(("status", "fit"), [(9, [1]), (99, [1, 2])])
def test_a_closed_file_is_unfit_after_a_failure(site: Site, status: int, fit: list[int]) -> None:
    site.exec(1, ["--match", "chk", "--end", "chk"], *CASES, "closes_half_and_aborts", status, succeeds=False)
    assert (site.saved(), site.fit(), site.code) == ([1, 2], fit, status)


@pytest.mark.parametrize(("words", "fit"), [
    ("half 1 ends", [1]), ("half 1 aborts", [1]), ("half 255", [1]), ("half 99 ends", [1, 2]),
    ("half 1 meets ends", [1, 2]), ("whole 1 ends", [1, 2]), ("whole 1 aborts", [1, 2])])
@needs_no_stall
def test_a_failure_counts_though_the_close_has_committed(site: Site, words: str, fit: list[int]) -> None:
    site.exec(2, ["--match", "chk*", "--end", "close"], *CASES, "closes_together_and_fails", *words.split(),
              succeeds=False)
    assert (site.saved(), site.fit()) == ([1, 2], fit)


def test_the_watchers_wait_for_a_rename_that_has_come_before(site: Site) -> None:
    hold_until_saved(site, 2)
    site.exec(2, ["--match", "chk*", "--end", "chk.tmp/*"], *CASES, "renames_slowly")
    assert site.saved() == [1, 2] and sorted(site.files(2)) == ["chk.2/0", "chk.2/1"]


def test_a_rank_that_fails_is_not_idle(site: Site) -> None:
    assert "is not saved" in site.exec(2, FLAGS, *CASES, "fails_before_its_file", succeeds=False)
    assert site.saved() == []


@pytest.mark.parametrize(("case", "fit"), [("withdraws", []), ("dies_in_the_other_name", [1])])
def test_a_version_stays_fit_if_the_program_keeps_it(site: Site, case: str, fit: list[int]) -> None:
    hold_until_saved(site)
    site.exec(1, FLAGS, *CASES, case, succeeds=None)
    assert (site.saved(), site.fit()) == ([1], fit)


@pytest.mark.parametrize(("names", "fit"), [
    ("chk.2 chk.lock chk.end", [1]), ("chk.end", [1]), ("chk.lock", [1, 2])])
def test_making_room_leaves_the_restart_point_whole(site: Site, names: str, fit: list[int]) -> None:
    hold_until_saved(site)
    site.exec(1, ["--match", "chk*", "--end", "chk.end"], *CASES, "makes_room_and_dies", *names.split(),
              succeeds=False)
    assert site.saved() == site.fit() == fit


def test_a_barrier_confirms_no_checkpoint_that_gave_way_to_an_older_one(site: Site) -> None:
    hold_until_saved(site, 2)
    site.exec(1, FLAGS, *CASES, "withdraws_its_second", succeeds=False)
    assert (site.saved(), site.fit()) == ([1, 2], [1])


def test_a_mesh_is_no_older_checkpoint(site: Site) -> None:
    hold_until_saved(site, 2)
    site.exec(1, FLAGS, *CASES, "makes_room_beside_a_mesh", succeeds=False)
    assert site.saved() == site.fit() == [1, 2]


def test_a_file_with_the_signs_number_is_late(site: Site) -> None:
    hold_until_saved(site)
    site.exec(1, ["--match", "chk*", "--end", "chk*.end"], *CASES, "indexes_late")
    assert site.fit() == [2] and len(site.files(2)) == 3


def test_a_run_starts_afresh_if_its_first_checkpoint_was_never_whole(site: Site) -> None:
    def kill() -> None:
        wait_for("the half version", site.saved)
        let_pass(site, "saved")
        await_point(site, "opened")
        raise InterruptedError

    site.meanwhile = kill
    with pytest.raises(InterruptedError):
        site.exec(2, FLAGS, *CASES, "late_rank")
    site.meanwhile = int
    site.exec(2, [*FLAGS, "--take-over"], *CASES, "one_checkpoint")
    assert [site.files(version) for version in site.fit()] == [{"chk": b"whole"}]


@pytest.mark.parametrize("restarts", [False, True])
def test_no_silence_commits_without_a_rank_that_wrote_last_time(site: Site, restarts: bool) -> None:
    def meanwhile() -> None:
        await_point(site, "slow")
        time.sleep(7)  # Longer than any wait of the watchers'.
        assert site.saved() == [1]
        let_pass(site, "slow")

    flags = ["--match", "chk*", "--end", "chk*.end"]
    if restarts:
        site.exec(3, flags, *CASES, "slow_writer", 1)
    site.meanwhile = meanwhile
    site.exec(2, flags, *CASES, "slow_writer", 2)
    assert site.saved() == [1, 2] and len(site.files(2)) == 4


@pytest.mark.parametrize("name", ["chk", "chk_step{}"])
def test_a_second_checkpoint_may_follow_the_first_at_once(site: Site, name: str) -> None:
    site.exec(1, ["--match", "chk*", "--end", "chk"], *CASES, "saves_twice_at_once", name)
    assert [site.files(version) for version in site.fit()] == [{"chk": b"1"}, {"chk": b"2"}]


def test_a_probe_opens_no_version(site: Site) -> None:
    def meanwhile() -> None:
        await_point(site, "probed")
        assert "open" not in site.cluster.run("ls", site.run, code=None).text.split()
        let_pass(site, "probed")

    site.meanwhile = meanwhile
    site.exec(2, FLAGS, *CASES, "probes_long_before")


@pytest.mark.parametrize("way", ["MPI_Abort", "exit", "_exit", "quick_exit", "execl"])
def test_every_way_out_saves_what_has_ended(site: Site, way: str) -> None:
    assert "cairn: " not in site.exec(2, FLAGS, *CASES, "leaves_after_end", way, succeeds=None)
    assert site.fit() == [1, 2] and site.files(2) == {"chk.2.0": b"last", "chk.2.1": b"last"}


@pytest.mark.parametrize(("case", "way", "words"), [
    ("leaves_before_end", "MPI_Abort", "is not saved"), ("leaves_idle", "exit", "nothing is saved")])
def test_no_way_out_hides_that_something_is_unsaved(site: Site, case: str, way: str, words: str) -> None:
    assert words in site.exec(2, FLAGS, *CASES, case, way, succeeds=False) and site.code == 4


def test_a_signal_handler_may_exit_from_inside_malloc(site: Site) -> None:
    output = site.exec(1, FLAGS, compiled(site, "leaving_handler"), succeeds=None)
    assert "allocated" not in output and site.files(1) == {"chk": b"a"}, output


@pytest.mark.parametrize("script", ["LD_PRELOAD= /bin/true", "export LD_PRELOAD=; exec /bin/true"])
def test_a_script_that_drops_the_library_fails(site: Site, script: str) -> None:
    failed = site.cluster.run("exec", "script", *FLAGS, "--", "sh", "-c", script, code=4)
    assert "nothing is saved" in failed.err
