"""Each program that misled release 0.6.0 has one of three outcomes. See unchanged/call_cases/scenes.py.

It passes. Or it is stopped with nothing wrong saved, and passes with the change that the message names. Or
nothing can tell it from a right program, and its version is what a kill at that commit would have left.
"""

import sys
from collections.abc import Sequence

import pytest

from exec_support import PROGRAMS, Site, needs_no_stall, preloadable

pytestmark = preloadable

CASES = [sys.executable, PROGRAMS / "calls.py"]
BARRIER = "put a barrier of all ranks"


def job(site: Site, ranks: int, flags: str, words: str, succeeds: bool | None = True) -> str:
    return site.exec(ranks, ["--match", "chk*", *flags.split()], *CASES, *words.split(), succeeds=succeeds)


def stop(site: Site, ranks: int, flags: str, words: str, *advice: str) -> None:
    output = job(site, ranks, flags, words, False)
    assert site.code == 4 and all(one in output for one in advice), output


def held(site: Site) -> list[dict[str, str]]:
    return [{name: data.decode() for name, data in site.files(one).items()} for one in site.fit()]


def names(site: Site) -> Sequence[str]:
    return [" ".join(sorted(files)) for files in held(site)]


# These pass.

@pytest.mark.parametrize("name", ["SIGINT", "SIGTERM"])
@pytest.mark.parametrize("ranks", [1, 2])
def test_a_checkpoint_that_a_signal_cuts_short_is_not_saved(site: Site, ranks: int, name: str) -> None:
    job(site, ranks, "--end chk*", f"is_interrupted {name}", False)
    assert site.saved() == [1, 2] and set(held(site)[-1].values()) == {"cells dust"}


def test_no_silence_commits_without_a_rank_that_was_idle(site: Site) -> None:
    job(site, 2, "--end done", "idle_rank_is_late", False)
    assert site.saved() == [1]


def test_an_older_folder_blocks_no_rename(site: Site) -> None:
    job(site, 2, "--end rename", "takes_numbered_folders_in_turn 3", False)
    assert "was given 3" in job(site, 2, "--end rename", "takes_numbered_folders_in_turn 5")
    assert held(site)[-1] == {"chk.1/data": "5"}


def test_each_write_is_read_back(site: Site) -> None:
    """The unit test of WriteIndex counts the work."""
    job(site, 1, "--end chk", "reads_each_write_back")
    assert len(site.files(1)["chk"]) == 8 * 3000 + 4


def test_a_version_has_every_threads_file(site: Site) -> None:
    job(site, 2, "--end rename", "threads_write_between_barriers")
    assert names(site) == ["chk.1.0 chk.1.1", "chk.2.0 chk.2.1"]


def test_one_rank_has_saved_before_it_deletes(site: Site) -> None:
    job(site, 1, "--end done", "deletes_its_cells", False)
    assert names(site) == ["chk.cells chk.head"]


def test_files_on_two_file_systems_are_told_apart(site: Site) -> None:
    # New ones give out the same inode numbers.
    mounts = 'mkdir a b && mount -t tmpfs none a && mount -t tmpfs none b && exec "$@"'
    site.on_host = ["unshare", "-rm", "sh", "-c", mounts, "sh"]
    job(site, 1, "--match */chk --end done", "writes_on_two_file_systems")
    assert held(site) == [{"a/chk": f"a/chk{step}", "b/chk": f"b/chk{step}"} for step in (1, 2)]


@pytest.mark.parametrize(("ranks", "flags"), [(1, ""), (2, "--writers one")])
def test_a_lone_writers_side_file_is_of_its_step(site: Site, ranks: int, flags: str) -> None:
    job(site, ranks, f"--also totals --end chk {flags}", "keeps_totals")
    assert held(site) == [{"chk": "1", "totals": "1"}]


def test_a_lone_writer_may_only_touch_its_marker(site: Site) -> None:
    job(site, 1, "--end done", "only_touches_its_marker")
    assert names(site) == ["chk.1", "chk.2"]


# These are stopped, and pass with the change that the message names.

def test_a_file_after_the_end_needs_a_later_end(site: Site) -> None:
    stop(site, 2, "--end chk.head", "indexes_after_its_head", "give an --end that comes last")
    assert site.saved() == [] and site.unsaved() == {"chk.field": b"1", "chk.head": b"1"}
    job(site, 2, "--end chk.index", "indexes_after_its_head")
    assert held(site) == [dict.fromkeys(["chk.field", "chk.head", "chk.index"], step) for step in "123"]


@needs_no_stall
def test_so_does_one_after_a_lone_writers_commit(site: Site) -> None:
    stop(site, 1, "--end chk.head", "indexes_after_its_head", '"chk.index" comes', "last step with --end")
    assert site.fit() == [] and sorted(site.unsaved()) == ["chk.field", "chk.head", "chk.index"]
    job(site, 1, "--end chk.index", "indexes_after_its_head")
    assert [set(files.values()) for files in held(site)] == [{"1"}, {"2"}, {"3"}]


@needs_no_stall
def test_a_lock_needs_its_deletion_as_the_end(site: Site) -> None:
    stop(site, 2, "--end chk.*.dat", "holds_a_lock_and_scratch", '"chk.lock" is deleted after the first')
    assert site.fit() == []
    job(site, 2, "--end deleted:chk.lock", "holds_a_lock_and_scratch")
    assert names(site) == ["chk.0.dat chk.1.dat"]


def test_fewer_ranks_that_delete_first_need_a_barrier(site: Site) -> None:
    job(site, 3, "--end chk*", "deletes_and_writes_anew 1")
    stop(site, 2, "--end chk*", "deletes_and_writes_anew 4", BARRIER)
    assert site.saved() == site.fit() == [1] and site.unsaved() == {"chk.0": b"2", "chk.1": b"2"}
    job(site, 2, "--end chk*", "deletes_and_writes_anew 4 mended", False)
    assert "was given 3" in job(site, 2, "--end chk*", "deletes_and_writes_anew 0")


@pytest.mark.parametrize(("step", "last"), [("rename", "chk.last"), ("marker", "chk.3.last chk.3.new")])
@needs_no_stall
def test_a_prompt_name_or_marker_needs_to_be_the_end(site: Site, step: str, last: str) -> None:
    stop(site, 1, "--end chk*new", f"finishes_late {step} 1", "last step with --end")
    assert site.fit() == []
    job(site, 1, "--end chk*last", f"finishes_late {step} 1", False)
    assert names(site) == [last]


def test_writers_in_turn_need_a_barrier(site: Site) -> None:
    stop(site, 2, "--end chk*", "writers_take_turns", BARRIER)
    assert site.saved() == [] and site.unsaved() == {"chk1": b"1", "chk2": b"2"}
    job(site, 2, "--end chk* --writers any", "writers_take_turns mended")
    assert names(site) == ["chk1", "chk2", "chk3"]


@needs_no_stall
def test_quick_turns_may_be_one_checkpoint_or_two(site: Site) -> None:
    stop(site, 2, "--end chk*", "writers_take_turns mended", "--writers all", "--writers any")
    assert site.fit() == []
    job(site, 2, "--end chk* --writers any", "writers_take_turns mended")
    assert names(site) == ["chk1", "chk2", "chk3"]


@pytest.mark.parametrize(("case", "end", "sizes"), [
    ("coarsens", "chk*.header", [4, 3, 3]), ("names_by_time", "done", [2, 2]),
    ("only_signs_in_rank_0", "done", [1, 1, 1])])
def test_ranks_that_do_not_meet_need_a_barrier(site: Site, case: str, end: str, sizes: list[int]) -> None:
    output = job(site, 2, f"--end {end}", case, False)
    assert BARRIER in output and "was given 2" not in output and site.saved() == [], output
    assert len(site.unsaved()) >= sizes[0]
    job(site, 2, f"--end {end}", f"{case} mended")
    assert list(map(len, held(site))) == sizes


def test_a_flag_file_is_no_barrier(site: Site) -> None:
    stop(site, 2, "--end close", "reads_after_a_flag_file", BARRIER)
    assert site.saved() == []
    assert "was given b'new'" in job(site, 2, "--end close", "reads_after_a_flag_file mended")
    assert held(site) == [{"chk": "new"}]


def test_the_first_match_is_for_what_a_restart_reads(site: Site) -> None:
    def run(first: str, second: str, succeeds: bool) -> str:
        flags = ["--match", first, "--match", second, "--end", "*.xmf"]
        return site.exec(1, flags, *CASES, "reads_only_its_data", succeeds=succeeds)

    run("*.xmf", "*.h5", True)
    assert "put first the --match" in run("*.xmf", "*.h5", False) and site.saved() == [1]
    run("*.h5", "*.xmf", True)
    assert held(site)[-1] == {"chk.h5": "2", "chk.xmf": "2"}


def test_a_deletion_before_the_meeting_saves_no_rest(site: Site) -> None:
    stop(site, 2, "--end done", "deletes_its_cells", "give --writers one")
    assert site.saved() == [] and sorted(site.unsaved()) == ["chk.cells", "chk.head"]
    job(site, 2, "--end done --writers one", "deletes_its_cells", False)
    assert names(site) == ["chk.cells chk.head"]


def test_a_checkpoint_that_is_withdrawn_before_the_meeting_is_not_saved(site: Site) -> None:
    stop(site, 2, "--end chk*", "checks_before_it_meets", "or deleted")
    assert names(site) == ["chkA.0 chkA.1"]


@pytest.mark.parametrize("form", ["chk.{}", "chk.100.{}"])
@needs_no_stall
def test_fields_in_turn_need_the_last_as_the_end(site: Site, form: str) -> None:
    first, last = form.format("density"), form.format("energy")
    stop(site, 1, "--end rename", f"renames_each_field {first} {last}", "last step with --end")
    assert site.fit() == [] and sorted(site.unsaved()) == [first, last]
    job(site, 1, f"--end {last}", f"renames_each_field {first} {last}")
    assert names(site) == [f"{first} {last}"]


@needs_no_stall
def test_the_user_may_call_such_a_version_whole(site: Site) -> None:
    stop(site, 1, "--end rename", "renames_each_field chk.odd chk.even", f"cairn mark {site.run} 1 fit")
    site.cluster.run("mark", site.run, 1, "fit")
    job(site, 1, "--end rename --history trust", "renames_each_field chk.even chk.odd")
    assert names(site) == ["chk.odd", "chk.even", "chk.odd"]


def test_a_threads_idle_rank_needs_writers_any(site: Site) -> None:
    stop(site, 2, "--end rename", "a_threads_rank_falls_idle", "give --writers any")
    assert site.saved() == [1, 2] and list(site.unsaved()) == ["chk.3.0"]
    job(other := site.afresh(), 2, "--end rename --writers any", "a_threads_rank_falls_idle")
    assert list(map(len, held(other))) == [2, 2, 1, 1, 1]


@pytest.mark.parametrize(("end", "name"), [
    ("close", "chk"), ("typo", "chk"), ("rename", "chk.{}"), ("close", "chk deletes"),
    ("typo", "chk.{} deletes")])
def test_an_end_that_never_comes_stops_the_second_checkpoint(site: Site, end: str, name: str) -> None:
    output = job(site, 3, f"--end {end}", f"rewrites_one_file {name}", False)
    assert "--end names has not come" in output and "was given 2" not in output, output
    assert site.code == 4 and site.unsaved() == {name.split()[0].format(1): b"1"}
    job(site, 3, "--end chk*", f"rewrites_one_file {name}", False)
    assert [list(files.values()) for files in held(site)] == [["1"], ["2"], ["3"]]


# Nothing can tell these. docs/reference/exec.md says why.

@pytest.mark.parametrize("order", [".1 .2", "A B", "A"])
def test_a_deletion_after_the_commit_leaves_the_version(site: Site, order: str) -> None:
    output = job(site, 2, "--end chk*", f"deletes_its_newest {order}", False)
    assert names(site) == [f"chk{name}.0 chk{name}.1" for name in order.split()]
    assert f"cairn mark {site.run} {len(order.split())} unfit" in output, output


@pytest.mark.parametrize("step", ["rename", "marker"])
def test_a_step_after_further_barriers_is_not_in_the_version(site: Site, step: str) -> None:
    output = job(site, 1, "--end chk*new", f"finishes_late {step} 3", False)
    assert held(site) == [{"chk.3.new": "3"}] and 'version 1, with 1 B in "chk.3.new"' in output, output


@pytest.mark.parametrize(("end", "start"), [("chk*", 1), ("latest", 2)])
def test_a_link_goes_back_to_where_it_led_at_the_commit(site: Site, end: str, start: int) -> None:
    job(site, 1, f"--end {end}", "links_after_a_barrier")
    site.cluster.run("mark", site.run, 3, "unfit")
    output = job(site, 1, f"--end {end}", "links_after_a_barrier", start == 2)
    assert f"was given {start}" in output and site.fit() == [1, 2]


def test_a_side_file_is_of_the_meetings_step(site: Site) -> None:
    job(site, 2, "--also totals --end chk", "keeps_totals")
    assert held(site) == [{"chk": "1", "totals": "4"}]
