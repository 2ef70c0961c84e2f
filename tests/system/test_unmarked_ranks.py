"""Where a command may be one of several ranks that nothing marks, it must say how many there are."""

import shlex
import sys
from pathlib import Path

import pytest
from faults.cluster import BIN, Cluster, Command
from support import ABORTED, INVALID, NOT_FOUND, REFUSED, block, put, wait_state

SERVER = """
import os, subprocess, sys
sys.exit(subprocess.call(["bash", "-c", sys.stdin.read()], env=os.environ | {"SSH_CONNECTION": "a 1 b 22"}))
"""


def over_ssh(cluster: Cluster, command: str, code: int) -> str:
    """Starts it as sshd would."""
    env = {name: value for name, value in cluster.env.items() if not name.startswith("SSH_")}
    server = Command([sys.executable, "-c", SERVER], env | {"PATH": f"{BIN}:{env['PATH']}"})
    assert server.process.stdin
    server.process.stdin.write(command.encode())
    return server.finish(code).err


@pytest.mark.parametrize("form", ["{}", "cd / && {}; exit $?", "timeout 600 {}"])
@pytest.mark.parametrize("verb", ["put", "save"])
def test_the_remote_command_of_ssh(shared: Cluster, run: str, tmp_path: Path, verb: str, form: str) -> None:
    (tmp_path / "part").write_text("part")
    command = f"cairn {verb} {run} 1 {f'part={tmp_path}/part' if verb == 'put' else tmp_path}"
    assert "--ranks 1" in over_ssh(shared, form.format(command), INVALID)
    over_ssh(shared, form.format(f"{command} --ranks 1"), 0)


def test_one_that_outlives_its_shell(shared: Cluster, run: str) -> None:
    command = f"cairn put {run} 1 {shlex.quote(block(shared, 'part', b'part'))}"
    orphan = f"(while [ -e /proc/$$ ]; do sleep 0.1; done; exec {command}) &"
    assert "--ranks 1" in over_ssh(shared, orphan, 0)


def test_a_script_under_ssh_is_a_whole_job(shared: Cluster, run: str, tmp_path: Path) -> None:
    (tmp_path / "job.sh").write_text(f"cairn put {run} 1 {shlex.quote(block(shared, 'all', b'all'))}\nexit\n")
    over_ssh(shared, f"sh {tmp_path}/job.sh", 0)
    assert shared.run("get", run, 1, "all").out == b"all"


def start_slow_put(cluster: Cluster, run: str, *words: object) -> Command:
    """It ends with `finish`."""
    command = cluster.spawn("put", run, *words, "part-0=-", "--allow-pipe", "--deadline", "10m")
    wait_state(cluster, run, 1, "open")
    return command


@pytest.mark.parametrize("words", [(1,), ("next", "--step", 5, "--history", "trust"),
                                   ("next", "--step", 5, "--job", "script"), (1, "--job", "script"),
                                   (1, "--take-over")])
def test_lone_writers_of_one_version(shared: Cluster, run: str, words: tuple[object, ...]) -> None:
    first = start_slow_put(shared, run, *words)
    part = "put", run, *words, block(shared, "part-1", b"part")
    assert "--ranks 1" in shared.run(*part, code=INVALID).err
    assert "--ranks 1" in first.finish(INVALID).err
    shared.run(*part, code=INVALID)
    shared.run("newest", run, code=NOT_FOUND)
    shared.run(*part, "--ranks", 1, "--attempt", 1)


@pytest.mark.parametrize("flags", [("--ranks", 1), ("--job", "its-own")])
def test_a_whole_job_goes_on_beside_a_stray_put(shared: Cluster, run: str, flags: tuple[object, ...]) -> None:
    first = start_slow_put(shared, run, 1, *flags)
    put(shared, run, 1, 10, code=REFUSED)
    first.finish()


def test_a_put_that_hangs_can_be_taken_over(shared: Cluster, run: str) -> None:
    first = start_slow_put(shared, run, 1)
    put(shared, run, 1, 10, "--take-over")
    first.finish(ABORTED)
