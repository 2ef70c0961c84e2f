"""What `cairn exec` does with each kind of call, and what it refuses. See unchanged/calls.py."""

import os
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path

import pytest

from exec_support import PROGRAMS, Site, files_in, preloadable
from faults.cluster import BIN
from support import Start

pytestmark = preloadable

CASES = [sys.executable, PROGRAMS / "calls.py"]
BY_MARKER = ["--match", "chk*", "--end", "done"]
BY_CLOSE = ["--match", "chk*", "--end", "close"]


def refusal(site: Site, case: str, flags: Sequence[str] = BY_MARKER) -> str:
    output = site.exec(2, flags, *CASES, case, succeeds=False)
    assert "was given" not in output and "Traceback" not in output, output
    return output


@pytest.mark.parametrize(("case", "versions"), [
    ("many_calls", 1), ("random_turns", 1), ("same_bytes", 1), ("shared_reads", 1), ("one_name_again", 3),
    ("numbers_are_used_again", 4), ("many_small_datasets", 1), ("other_ends", 2), ("through_a_link", 1),
    ("by_threads", 1), ("appends_in_turn", 1), ("size_after_a_gather", 1), ("end_is_only_read", 2),
    ("size_before_a_collective_write", 1), ("in_order", 1), ("back_from_a_link", 1), ("scanned", 1),
    ("written_over", 3), ("read_after_a_collective_write", 1), ("slower_rank_reads_ahead", 1),
    ("nothing_is_posted", 1), ("sizes_in_turn", 1)])
def test_the_files_are_those_of_a_plain_run(site: Site, tmp_path: Path, case: str, versions: int) -> None:
    if case in ("size_before_a_collective_write", "in_order", "read_after_a_collective_write"):
        site.env = {"OMPI_MCA_io": "romio321"}
    plain = Site(site.cluster, site.run, tmp_path / "plain", env=site.env)
    plain.launch(2, *CASES, case)
    site.exec(2, BY_MARKER, *CASES, case)
    assert site.saved() == list(range(1, versions + 1)) and site.left() == ["done"]
    assert site.files(versions) == files_in(plain.folder, "chk") != {}


@pytest.mark.parametrize(("case", "words"), [
    ("race", "ranks 0 and 1"),
    ("race_with_truncation", "rank 0 truncated \"chk\" to 5 bytes and rank 1 took it to 10"),
    ("read_of_bulk", "pread: byte 9999 of \"chk\" is on its way to the store"),
    ("unshared_for_its_maker", "rank 0: pread: another rank or process has written to \"chk\""),
    ("unshared_for_another", "rank 1: pread: another rank or process has written to \"chk\""),
    ("unshared_in_mpi", "rank 1: pread: another rank may have written byte 0"),
    ("stale_in_mpi", "this rank read \"chk\" at byte 0 while rank 0 was changing it"),
    *[(case, "rank 0: pread: the read of \"chk\" at byte 0 covers bytes that rank 1 has written, and has "
             "not shared yet; put a barrier")
      for case in ("large_read_by_a_gather", "large_read_by_a_send", "read_of_two_writes")],
    ("atomic_mode", "MPI_File_set_atomicity: "),
    ("mapped", "mmap: this call cannot work on \"chk\""),
    ("sent", "sendfile: this call cannot work on \"chk\""),
    ("copied_by_the_kernel", "copy_file_range: this call cannot work on \"chk\""),
    ("spliced", "splice: this call cannot work on \"chk\""),
    ("locked", "lockf: this call cannot work on \"chk\""),
    ("in_a_list", "lio_listio: this call cannot work on \"chk\""),
    ("hard_linked", "link: this call cannot work on \"chk\""),
    ("as_a_spawned_output", "posix_spawn: this call cannot work on \"chk\""),
    ("closed_by_another_thread", "MPI_File_close: the thread that called MPI_Init has opened"),
    ("as_output", "dup2: this call cannot work on \"chk\""),
    ("reopened", "freopen: this call cannot work on \"chk\""),
    ("wide_characters", "fwprintf: this call cannot work on \"chk\""),
    ("by_its_descriptor", "is a checkpoint's stub"),
    ("linked", "symlink: this call cannot work on \"chk.b\""),
    ("by_a_child", "\"chk.b\" matches, but was made or changed behind the library's back"),
    ("by_a_raw_call", "\"chk.b\" matches, but was made or changed behind the library's back"),
    ("by_a_fork", "a child process has used a checkpoint's open file"),
    ("as_a_childs_output", "a child process has used a checkpoint's open file"),
    ("copied_by_a_child", "\"chk.copy/a\" matches, but was made or changed behind the library's back"),
    ("deleted_by_a_child", "\"chk/a\" was written, but another process has deleted or moved it"),
    ("renamed_out", "rename: \"chk\" cannot become \"other\""),
    ("renamed_in", "rename: \"other\" was written as a real file"),
    ("opened_after_the_end", "open: \"chk.2a\" is opened for writing after the sign"),
    ("opened_late_by_another", "\"chk.b\" is opened for writing after the sign"),
    ("next_begun_by_another", "\"chk.a\" is opened for writing after the sign"),
    ("long_name", "is too long for its stub"),
    ("all_by_a_child", "\"chk\" matches, but was made or changed behind the library's back"),
    ("never_closed", "\"chk.log\" is open for writing, so the checkpoint that has ended is not saved"),
    ("never_ended", "the sign that --end names did not follow"),
    ("left_open", "MPI_Finalize: \"chk\" is still open for writing"),
    ("nothing_matches", "the program has written no file that --match \"chk*\" names"),
    ("before_mpi", "\"chk\" matches, but is written before a call of MPI_Init"),
    ("without_mpi", "the program has ended without a call of MPI_Init"),
    ("file_for_each_rank", "is not opened by all ranks"),
    ("second_file", "are both new, but --end close is for a checkpoint of one file"),
])
def test_a_refusal_says_why_and_saves_nothing(site: Site, case: str, words: str) -> None:
    flags = BY_CLOSE if case in ("file_for_each_rank", "second_file") else BY_MARKER
    assert words in refusal(site, case, flags)
    assert site.saved() == []


@pytest.mark.parametrize("order", ["gather", "send", "receive", "split"])
def test_a_read_gets_a_small_write_that_came_before(site: Site, order: str) -> None:
    output = site.exec(2, BY_MARKER, *CASES, f"small_read_by_a_{order}", succeeds=False)
    assert "was given b'abcc'" in output and "while rank 1 was changing it" in output, output
    assert site.saved() == []


def test_appends_in_no_known_order_are_refused(site: Site) -> None:
    assert "ranks 0 and 1 both changed byte 0" in refusal(site, "appends_at_once")
    assert site.saved() == [1]


def test_a_write_after_mpi_is_refused(site: Site) -> None:
    assert "\"chk.late\" matches, but is written after MPI_Finalize" in refusal(site, "after_mpi")
    assert site.left() == ["done"]


@pytest.mark.parametrize(("case", "words"), [
    *[(case, "\"chk.1\" was committed in version 2")
      for case in ("file_grows", "start_changes", "end_changes", "header_changes", "old_bytes_are_read")],
    ("folder_grows", "the folder \"chk.1\" has new files")])
def test_a_checkpoint_that_goes_on_after_its_end_is_unfit(site: Site, case: str, words: str) -> None:
    assert words in refusal(site, case)
    assert site.saved() == [1, 2] and site.cluster.run("newest", site.run, "--fit").text == "1\n"


def test_a_job_that_has_not_read_the_restart_point_saves_only_as_a_branch(site: Site) -> None:
    site.exec(2, BY_MARKER, *CASES, "one_checkpoint")
    assert "has not read the restart point, version 1" in refusal(site, "one_checkpoint")
    assert "--match names no file of the restart point" in refusal(
        site, "one_checkpoint", ["--match", "other", "--end", "done", "--take-over"])
    assert site.saved() == [1]
    site.exec(2, [*BY_MARKER, "--history", "branch", "--take-over"], *CASES, "one_checkpoint")
    assert len(site.saved()) == 2


def test_a_branch_starts_afresh(site: Site) -> None:
    flags = [*BY_MARKER, "--also", "*.out", "--restart", "{name}"]
    site.exec(2, flags, *CASES, "with_side_files")
    (site.folder / "notes.out").write_text("edited ")
    site.exec(2, [*flags, "--history", "branch"], *CASES, "with_side_files")
    assert site.files(2)["notes.out"] == b"edited start "
    assert "was given []" in site.exec(2, [*flags, "--history", "branch"], *CASES, "arguments")
    site.exec(2, flags, *CASES, "with_side_files")
    site.exec(2, [*BY_MARKER, "--history", "branch"], *CASES, "one_name_again")
    assert [(version["step"], version["abandoned"]) for version in site.cluster.json("ls", site.run)] == [
        (1, True), (1, True), (1, True), (2, True), (1, False), (2, False), (3, False)]


def test_only_a_branch_starts_afresh_where_every_version_is_unfit(site: Site) -> None:
    flags = [*BY_MARKER, "--restart", "{name}"]
    site.exec(2, flags, *CASES, "arguments")
    site.cluster.run("mark", site.run, 1, "unfit")
    assert "unfit" in refusal(site, "arguments", flags)
    assert "was given []" in site.exec(2, [*flags, "--history", "branch"], *CASES, "arguments")
    assert site.saved() == [1, 2]


def test_a_real_file_in_the_way_is_kept(site: Site) -> None:
    (site.folder / "chk").write_text("precious")
    assert "open: \"chk\" matches, and a real file of that name is in" in refusal(site, "one_checkpoint")
    assert (site.folder / "chk").read_text() == "precious"


def test_side_files_go_back_with_the_restart(site: Site) -> None:
    flags = [*BY_MARKER, "--also", "*.out"]
    site.exec(2, flags, *CASES, "with_side_files")
    (site.folder / "notes.out").write_text("what a dead job had added")
    site.exec(2, flags, *CASES, "with_side_files")
    assert site.files(2) == {"chk": b"whole", "notes.out": b"start whole"}


def test_a_store_that_cannot_commit_stops_the_job(start: Start, tmp_path: Path) -> None:
    site = Site(start("--nodes", 4, "--capacity", "16MiB"), "small", tmp_path / "job")
    assert "buffer" in refusal(site, "too_large")
    assert site.saved() == []


def test_only_the_rename_of_new_files_is_an_end(site: Site) -> None:
    site.exec(2, ["--match", "chk*", "--end", "rename"], *CASES, "rotation")
    assert [site.files(version) for version in site.saved()] == [{"chk": b"first"}, {"chk": b"second"}]


def test_the_programs_arguments_pass_unchanged(site: Site) -> None:
    words = ["[a,b]", "", "--", "--help", "--end", "-x", "a b", "++", "%%"]
    assert f"was given {words}" in site.exec(2, BY_MARKER, *CASES, "arguments", *words)


def test_the_next_job_clears_up_only_after_its_own_run(site: Site) -> None:
    (site.folder / "chk.mine").mkdir()
    other = Site(site.cluster, site.run + "-other", site.folder)
    refusal(other, "left_open")
    others = site.left()
    refusal(site, "folder_grows")
    assert {"chk.0", "chk.1"} < set(site.left())
    site.exec(2, [*BY_MARKER, "--history", "branch", "--take-over"], *CASES, "one_checkpoint")
    assert [name for name in site.left() if "-extra-" not in name] == others and len(others) == 4
    assert site.unsaved() == {"chk.1/a": b"whole", "chk.1/b": b"whole"}


def test_ranks_that_do_not_share_their_folder_are_refused(site: Site) -> None:
    (site.folder / "1").mkdir()
    (site.folder / "0").mkdir()
    output = site.launch(2, "sh", "-c", 'cd $OMPI_COMM_WORLD_RANK && exec "$@"', "sh", BIN / "cairn", "exec",
                         site.run, *BY_MARKER, "--", *CASES, "one_checkpoint", succeeds=False)
    assert "is not the one that rank 0 has" in output and site.saved() == []


def test_a_restart_point_that_has_changed_is_refused(site: Site) -> None:
    site.exec(1, BY_MARKER, *CASES, "one_checkpoint")
    script = f'"$0" put {site.run} 2 chk=done --step 2 --ranks 1 --allow-empty && exec "$@"'
    output = site.exec(1, [*BY_MARKER, "--restart", "{name}"], "sh", "-c", script, BIN / "cairn", *CASES,
                       "one_checkpoint", succeeds=False)
    assert "has changed since the program was given its arguments" in output


def test_a_blank_that_has_two_values_is_refused(site: Site) -> None:
    site.cluster.run("put", site.run, 1, f"chk.1={__file__}", f"chk.2={__file__}")
    for blank, values in ("{name}", '"chk.1" and "chk.2"'), ("{number}", '"1" and "2"'):
        failed = site.cluster.run("exec", site.run, *BY_MARKER, "--restart", blank, "--", "true", code=7)
        assert f"gives both {values} for {blank}" in failed.err


def test_programs_that_it_cannot_serve_are_refused(site: Site, tmp_path: Path) -> None:
    def compile_c(name: str, text: str, *flags: str) -> Path:
        subprocess.run(["cc", "-x", "c", "-", "-x", "none", *flags, "-o", tmp_path / name], input=text,
                       text=True, check=True)
        return tmp_path / name

    def error_of(program: object, code: int) -> str:
        return site.cluster.run("exec", site.run, *BY_MARKER, "--", program, code=code).err

    assert "is linked statically" in error_of(compile_c("static", "int main() {}", "-static"), 2)
    (privileged := compile_c("privileged", "int main() {}")).chmod(0o2700)
    assert "is set-ID" in error_of(privileged, 2)
    assert "there is no program" in error_of("no-such-program", 2)
    library = compile_c("libserial.so", "int MPI_Init() { return 0; }", "-shared", "-fPIC")
    serial = compile_c("serial", "int MPI_Init(); int main() { return MPI_Init(); }", os.fspath(library))
    assert "neither Open MPI nor of MPICH's family" in error_of(serial, 4)


@pytest.mark.parametrize(("flags", "words"), [
    (["--end", "close"], "give --match"), (["--match", "chk*"], "give --end"),
    (["--match", "../chk*", "--end", "close"], "inside the working folder"),
    (["--match", "chk*", "--end", "/done"], "inside the working folder")])
def test_bad_flags_are_refused(site: Site, flags: list[str], words: str) -> None:
    assert words in site.cluster.run("exec", site.run, *flags, "--", "true", code=2).err
