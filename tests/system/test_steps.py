"""Steps name versions."""

import os
import pty
import subprocess
from pathlib import Path

import pytest
from faults.cluster import BIN, Cluster
from support import INVALID, NOT_FOUND, REFUSED, begin_and_put, block, job_of, whole_status


def save_steps(cluster: Cluster, run: str, *steps: int, text: str = "at") -> None:
    for step in steps:
        data = block(cluster, "data", f"{text} {step}".encode())
        cluster.run("put", run, "next", data, f"--step={step}", "--history", "trust")


def test_commands_take_a_step(shared: Cluster, run: str, tmp_path: Path) -> None:
    save_steps(shared, run, -5, 100, 200)
    assert shared.run("get", run, "step:-5", "data").text == "at -5"
    for command in ("persist", "evict", "stage", "verify", "ls"):
        shared.run(command, run, "step:100")
    shared.run("mark", run, "step:100", "pinned")
    assert [entry["pinned"] for entry in shared.json("ls", run)] == [False, True, False]
    assert shared.run("restore", run, "step:100", tmp_path / "state", "--look").text == "2\n"
    assert (tmp_path / "state/data").read_text() == "at 100"
    alone = ("--archive", shared.dir / "cluster.toml")
    assert shared.run("get", run, "step:100", "data", *alone).text == "at 100"
    assert shared.run("watch", run, "--after", "step:50", "--count", 2).text == "2\n3\n"
    assert shared.run("watch", run, "--after", "step:-9", "--count", 1, "--steps").text == "1 step:-5\n"
    put = "put", run, 9, "--base", "step:100", "--job", "another"
    assert "second history" in shared.run(*put, code=REFUSED).err
    shared.run(*put, "--from", "step:200")
    assert shared.run("get", run, 9, "data").text == "at 100"


@pytest.mark.parametrize("word", ["step:", "step:x", "step:1.5", "step: 1", "step:99999999999999999999"])
def test_a_step_is_a_whole_number(shared: Cluster, word: str) -> None:
    assert "whole number" in shared.run("get", "any", word, "data", code=INVALID).err


def test_a_mistaken_step_gets_a_hint(shared: Cluster, run: str) -> None:
    save_steps(shared, run, 2, 100, 200)
    assert "give step:100" in shared.run("get", run, 100, "data", code=NOT_FOUND).err
    assert "give step:100" in shared.run("put", run, 9, "--base", 100, code=NOT_FOUND).err
    assert "100 and 200" in shared.run("get", run, "step:150", "data", code=NOT_FOUND).err
    shared.run("mark", run, "step:200", "unfit")
    assert "version 3 has it, but is unfit" in shared.run("get", run, "step:200", "data", code=NOT_FOUND).err

    assert shared.run("get", run, 2, "data").err == ""
    screen, terminal = pty.openpty()
    got = subprocess.check_output([BIN / "cairn", "get", run, "2", "data"], env=shared.env, stderr=terminal)
    os.write(terminal, b"\0")
    shown = b""
    while not shown.endswith(b"\0"):
        shown += os.read(screen, 4096)
    os.close(screen)
    os.close(terminal)
    assert got == b"at 100" and b"version 2 is step 100" in shown


def test_one_command_goes_back(shared: Cluster, run: str, tmp_path: Path) -> None:
    (state := tmp_path / "state").mkdir()
    for step in (100, 200, 300):
        (state / "data").write_text(f"at {step}")
        shared.run("save", run, "next", state, "--step", step, "--time", step / 8, "--attr", f"a={step}",
                   "--job", "first")
    assert shared.run("rewind", run, "step:100").text == "4\n"
    restored = shared.json("restore", run, "restart", tmp_path / "again", "--job", "second")
    assert (restored["step"], restored["time"], restored["attributes"]["a"]) == (100, 12.5, "100")
    assert (tmp_path / "again/data").read_text() == "at 100"
    assert "abandoned" in shared.run("get", run, "step:200", "data", code=NOT_FOUND).err

    (state / "data").write_text("anew")
    shared.run("save", run, "next", state, "--step", 200, "--job", "second")
    assert shared.run("get", run, "step:200", "data").text == "anew"
    shared.run("rewind", run, 3)
    assert shared.run("get", run, "step:200", "data").text == "at 200"


def test_an_unfit_step_takes_the_original_of_a_rewind_too(shared: Cluster, run: str) -> None:
    save_steps(shared, run, 100, 200, 300)
    shared.run("rewind", run, "step:200")
    assert "version 2 has the same step" in shared.run("mark", run, "step:200", "unfit").err
    assert shared.run("get", run, "restart", "data").text == "at 100"


def test_going_back_leaves_a_live_job_alone(shared: Cluster, run: str) -> None:
    save_steps(shared, run, 1, 2)
    with job_of(shared, run, 1) as job:
        begin_and_put(job, 3)
        assert "live writer" in shared.run("rewind", run, "step:1", code=REFUSED).err
        shared.run("rewind", run, "step:1", "--take-over")
    assert shared.run("get", run, "restart", "data").text == "at 1"


def test_status_shows_steps(shared: Cluster, run: str) -> None:
    save_steps(shared, run, 7)
    shared.run("persist", run, 1)
    with job_of(shared, run, 1) as job:
        begin_and_put(job, 3)
        status = whole_status(shared, run)
    shown = status["runs"][0]
    assert (shown["committed_step"], shown["persisted_step"], status["open"][0]["step"]) == (7, 7, 30)
