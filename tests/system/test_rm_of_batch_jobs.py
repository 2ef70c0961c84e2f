"""`cairn rm` deletes a batch job's run only once that job is known to have ended."""

import json
import os
from pathlib import Path

import pytest
from faults.cluster import BIN, Cluster, Command
from support import INVALID, NOT_FOUND, REFUSED, UNAVAILABLE, answered, block, put
from test_log import USER
from trees import spawn

JOB = {"SLURM_JOB_ID": "7", "SLURM_CLUSTER_NAME": "lab"}
FORGOTTEN = "echo slurm_load_jobs error: Invalid job id specified >&2; exit 1"


class Site:
    """Where scripts stand in for Slurm's commands."""

    def __init__(self, cluster: Cluster, run: str, top: Path, squeue: str):
        self.cluster, self.run = cluster, run
        self.continuing: tuple[str, ...] = ()
        self.env = {"PATH": f"{top}:{os.environ['PATH']}", "SQUEUE_PARTITION": "debug"}
        for name, script in ("squeue", squeue), ("scontrol", "echo 'ClusterName    = lab'"):
            (top / name).write_text(f'#!/bin/sh\n[ -z "$SQUEUE_PARTITION" ] || exit 0\n{script}\n')
            (top / name).chmod(0o755)

    def call(self, job: dict[str, str], verb: str, *args: object) -> None:
        spawn(self.cluster, verb, self.run, *args, env=self.env | job).finish()

    def save(self, job: dict[str, str]) -> None:
        self.call(job, "put", "next", block(self.cluster, "state", b"state"), *self.continuing)
        self.continuing = "--from", "newest"

    def remove(self, code: int, *flags: str, job: dict[str, str] | None = None) -> str:
        """On a busy machine, `rm` may first give up on a slow answer of Slurm's."""
        argv = "rm", self.run, "--all", "--yes", *flags
        said = answered(lambda: spawn(self.cluster, *argv, env=self.env | (job or {})), code).err
        self.cluster.run("get", self.run, 1, "state", code=0 if code else NOT_FOUND)
        return said


@pytest.mark.parametrize("state", ["RUNNING", "COMPLETING", "STOPPED", "REQUEUE_HOLD"])
def test_a_job_in_the_queue_keeps_its_run(shared: Cluster, run: str, tmp_path: Path, state: str) -> None:
    site = Site(shared, run, tmp_path, f"echo {state} {USER}")
    site.save(JOB)
    assert "still in Slurm's queue" in site.remove(REFUSED, "--job-ended")
    site.remove(0, job=JOB | {"SLURM_RESTART_COUNT": "1"})


@pytest.mark.parametrize("squeue", [f"echo COMPLETED {USER}", FORGOTTEN], ids=["ended", "forgotten"])
def test_a_job_that_has_ended_does_not(shared: Cluster, run: str, tmp_path: Path, squeue: str) -> None:
    site = Site(shared, run, tmp_path, squeue)
    site.save(JOB)
    site.remove(0)


@pytest.mark.parametrize("job, squeue, code", [
    (JOB, "exit 1", UNAVAILABLE), (JOB, "echo RUNNING someone-else", REFUSED),
    (JOB | {"SLURM_CLUSTER_NAME": "other"}, FORGOTTEN, REFUSED),
    ({"PBS_JOBID": "7.server"}, FORGOTTEN, REFUSED),
    ({"LSB_JOBID": "7"}, FORGOTTEN, REFUSED)], ids=["silent", "renamed", "elsewhere", "pbs", "lsf"])
def test_no_answer_is_no_proof(shared: Cluster, run: str, tmp_path: Path, job: dict[str, str], squeue: str,
                               code: int) -> None:
    site = Site(shared, run, tmp_path, squeue)
    site.save(job)
    assert "--job-ended" in site.remove(code)
    site.remove(0, "--job-ended")


def test_the_jobs_credential_need_only_allow_reading(shared: Cluster, run: str, tmp_path: Path) -> None:
    site = Site(shared, run, tmp_path, f"echo RUNNING {USER}")
    site.save({})
    file = tmp_path / "plots.toml"
    shared.run("credential", "issue", "plots", "--access", "read", "--run", run, "--output", file)
    site.call(JOB, "restore", 1, tmp_path / "out", "--config", file)
    assert "SLURM_JOB_ID=7" in site.remove(REFUSED)


@pytest.mark.parametrize("use", ["put", "restore", "get"])
def test_the_job_need_not_have_saved_last(shared: Cluster, run: str, tmp_path: Path, use: str) -> None:
    site = Site(shared, run, tmp_path, f'case "$*" in *--jobs=7) echo RUNNING {USER}; esac')
    site.save(JOB if use == "put" else {})
    site.save({"SLURM_JOB_ID": "8"})
    site.save({})
    if use != "put":
        site.call(JOB, use, "restart", tmp_path / "out" if use == "restore" else "state")
        site.save({})
    assert "SLURM_JOB_ID=7" in site.remove(REFUSED)


def test_a_program_need_only_have_opened_a_version(shared: Cluster, run: str, tmp_path: Path) -> None:
    site = Site(shared, run, tmp_path, f"echo RUNNING {USER}")
    site.save({})
    program = Command([str(BIN / "cairn-load-client"), "120"], shared.env | JOB)
    assert program.process.stdin
    call = {"op": "open", "run": run, "version": 1, "rank": 0, "ranks": 1, "attempt": 0, "job": "program"}
    program.process.stdin.write(json.dumps(call).encode())
    program.finish()
    assert "SLURM_JOB_ID=7" in site.remove(REFUSED)


@pytest.mark.parametrize("use", ["put", "restore", "get"])
def test_the_job_need_not_be_a_recent_one(shared: Cluster, run: str, tmp_path: Path, use: str) -> None:
    site = Site(shared, run, tmp_path, f'case "$*" in *--jobs=7) echo RUNNING {USER}; esac')
    site.save(JOB if use == "put" else {})
    site.save({})
    if use != "put":
        site.call(JOB, use, 1, tmp_path / "out" if use == "restore" else "state")
    for job in ({"SLURM_JOB_ID": str(number)} for number in range(100, 116)):
        if use == "put":
            site.save(job)
        elif use == "restore":
            site.call(job, "ls", 2)
    assert "SLURM_JOB_ID=7" in site.remove(REFUSED)


def test_the_job_may_start_while_slurm_is_asked(shared: Cluster, run: str, tmp_path: Path) -> None:
    restore = f"SLURM_JOB_ID=7 '{BIN}/cairn' restore {run} restart '{tmp_path}/out' >/dev/null 2>&1"
    site = Site(shared, run, tmp_path, f'case "$*" in *--jobs=7) echo RUNNING {USER};; *) {restore}; esac')
    site.save({"SLURM_JOB_ID": "8"})
    assert "still in Slurm's queue" in site.remove(REFUSED)


def test_a_job_of_any_scheduler_deletes_its_own_run(shared: Cluster, run: str, tmp_path: Path) -> None:
    site = Site(shared, run, tmp_path, "exit 1")
    site.save({"PBS_JOBID": "7.server"})
    site.remove(0, job={"PBS_JOBID": "7.server"})


def test_an_empty_variable_deletes_no_run(shared: Cluster, run: str) -> None:
    put(shared, run, 1, 10)
    assert "--all" in shared.run("rm", run, "--yes", code=INVALID).err
    shared.run("rm", run, 1, "--all", "--yes", code=INVALID)
    shared.run("get", run, 1, "data")
