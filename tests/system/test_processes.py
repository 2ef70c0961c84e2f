"""Who is writing: processes that a launcher started, that fork, or that end during a commit."""

from pathlib import Path

import pytest
from faults.cluster import BIN, Cluster, Command
from support import ABORTED, NOT_FOUND, UNAVAILABLE, Start

BAD_USAGE = 2
MPIRUN_RANK = {"OMPI_COMM_WORLD_RANK": "0", "OMPI_COMM_WORLD_SIZE": "2", "PMIX_NAMESPACE": "41"}
WITHOUT_A_COUNT = [{"PMIX_RANK": "0", "PMIX_NAMESPACE": "prterun-host-7@1", "PRTE_LAUNCHED": "1"},
                   {"PALS_RANKID": "0", "PALS_APID": "5e1f"}, {"NEWRUN_RANK": "0"}]


def under(cluster: Cluster, variables: dict[str, str], *args: object, program: str = "cairn") -> Command:
    settings = (f"{name}={value}" for name, value in variables.items())
    return cluster.spawn(*settings, BIN / program, *args, program="/usr/bin/env")


def keys(cluster: Cluster, run: str, version: int = 1) -> list[str]:
    return [block["key"] for block in cluster.json("ls", run, version)]


@pytest.mark.parametrize("variables", WITHOUT_A_COUNT, ids=["prterun", "pals", "unknown"])
def test_commands_ask_for_the_count_of_ranks(shared: Cluster, run: str, tmp_path: Path,
                                             variables: dict[str, str]) -> None:
    (tmp_path / "file").write_text("part")
    for words in (("put", run, 1, f"part={tmp_path}/file"), ("save", run, 1, tmp_path),
                  ("restore", run, "restart", tmp_path / "out")):
        err = under(shared, variables, *words).finish(BAD_USAGE).err
        assert "--ranks N" in err and "--ranks 1" in err and next(iter(variables)) in err
    shared.run("newest", run, code=NOT_FOUND)
    under(shared, variables, "save", run, 1, tmp_path, "--ranks", 1).finish()


@pytest.mark.parametrize("name, variables", [("PMIX_RANK", WITHOUT_A_COUNT[0]),
                                             ("PALS_RANKID", WITHOUT_A_COUNT[1])])
def test_given_the_count_the_whole_version_commits(shared: Cluster, run: str, name: str,
                                                   variables: dict[str, str]) -> None:
    ranks = [under(shared, variables | {name: str(rank)}, "put", run, 1, f"part/{rank}=/dev/null",
                   "--ranks", 3) for rank in range(3)]
    for rank in ranks:
        rank.finish()
    assert keys(shared, run) == ["part/0", "part/1", "part/2"]


@pytest.mark.parametrize("case", ["return", "job-only", "restart", "c", "c-zeroed"])
def test_the_library_asks_one_of_several_for_a_participant(shared: Cluster, run: str, case: str) -> None:
    for variables in (MPIRUN_RANK, *WITHOUT_A_COUNT):
        refused = under(shared, variables, run, case, program="process_probe").finish(BAD_USAGE)
        assert "rank 0 of 1" in refused.err
    shared.run("newest", run, code=NOT_FOUND)


@pytest.mark.parametrize("case", ["alone", "c-alone"])
def test_one_of_several_may_say_that_it_writes_alone(shared: Cluster, run: str, case: str) -> None:
    under(shared, MPIRUN_RANK, run, case, program="process_probe").finish()
    assert keys(shared, run) == ["key"]


def test_a_command_that_one_rank_starts_names_the_cause(shared: Cluster, run: str, tmp_path: Path) -> None:
    (tmp_path / "file").write_text("state")
    failed = [under(shared, MPIRUN_RANK, "save", run, 1, tmp_path, "--deadline", "200ms").finish(ABORTED),
              under(shared, MPIRUN_RANK, "save", run, 2, tmp_path, "--timeout", "5s").finish(UNAVAILABLE),
              under(shared, {"PMI_RANK": "0", "PMI_SIZE": "2"}, "save", run, 3, tmp_path).finish(BAD_USAGE)]
    under(shared, MPIRUN_RANK, "save", run, 4, tmp_path, "--ranks", 1, "--take-over").finish()
    assert shared.run("get", run, 4, "file").text == "state"
    for command in failed:
        assert "_SIZE=2" in command.err and "--ranks 1" in command.err


@pytest.mark.parametrize("case", ["return", "exit", "c", "quick", "handler-waits", "open-version"])
def test_the_end_of_a_program_waits_for_its_commit(shared: Cluster, run: str, case: str) -> None:
    assert shared.run(run, case, program="process_probe").err == ""
    assert keys(shared, run) == ["key"]


@pytest.mark.parametrize("case, cause, code", [
    ("failure", "never arrived", 1), ("failure-exit", "never arrived", 1), ("borrowed", "borrowed memory", 1),
    ("borrowed-and-9", "borrowed memory", 9)])
def test_a_failed_commit_that_nobody_waited_for_fails_the_program(shared: Cluster, run: str, case: str,
                                                                  cause: str, code: int) -> None:
    ended = shared.run(run, case, program="process_probe", code=code)
    assert ended.err.count("nobody waited for the commit of version 1") == 1 and cause in ended.err
    assert sorted(ended.text.split()) == ["iostream", "stdio"]
    shared.run("newest", run, code=NOT_FOUND)


@pytest.mark.parametrize("case, words, code", [
    ("quick-failure", "twice", 1), ("quick-9", "has not succeeded", 9), ("handler-frees", "borrowed", 1)])
def test_no_way_out_drops_a_commit_in_silence(shared: Cluster, run: str, case: str, words: str,
                                              code: int) -> None:
    assert words in shared.run(run, case, program="process_probe", code=code).err
    shared.run("newest", run, code=NOT_FOUND)


def test_a_forked_child_gets_errors_and_leaves_the_parent_alone(shared: Cluster, run: str) -> None:
    assert shared.run(run, "fork", program="process_probe").err == ""
    assert keys(shared, run, 2) == ["after", "before"]


@pytest.mark.skipif("san" in BIN.parent.name, reason="the sanitizers' own locks are not safe across a fork")
def test_a_child_connects_whatever_its_parents_threads_were_doing(start: Start, run: str) -> None:
    start("--nodes", 4, "--tls", "always").run(run, "fork-among-threads", program="process_probe")


@pytest.mark.skipif("san" in BIN.parent.name, reason="the sanitizers' own locks are not safe across a fork")
def test_a_child_saves_beside_its_parents_first_begin(shared: Cluster, run: str) -> None:
    shared.run(run, "fork-beside-begins", program="process_probe")
