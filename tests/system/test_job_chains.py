"""Chains of jobs on one slow archive, each ended at a random moment, against a plain model.

CAIRN_JOB_SEEDS=20 tries more of them.
"""

import os
import random
import re
import signal
import time
from dataclasses import dataclass, field
from pathlib import Path

import pytest
from faults.cluster import wait_for
from jobs import Jobs, in_slurm, jobs_in
from support import REFUSED, MiB, content

KEPT = 3
ENDS = ["clean", "term", "kill", "kill-all"]
# Each step is written down before it begins, and again once it is confirmed.
STEP = 'step() { echo "try $1 $2" >>steps; "${@:3}"; echo "ok $1 $2" >>steps; }'


def bytes_of(version: int) -> bytes:
    return content("sim", version, random.Random(version).choice([1000, MiB, 2 * MiB]))


@dataclass
class Model:
    tried: set[int] = field(default_factory=set)
    owed: set[int] = field(default_factory=set)  # Confirmed, and not yet seen in the archive.
    safe: set[int] = field(default_factory=set)  # Known to have been persisted.
    gone: set[int] = field(default_factory=set)
    pinned: set[int] = field(default_factory=set)
    may_be_pinned: set[int] = field(default_factory=set)

    def follow(self, steps: str) -> None:
        for line in steps.splitlines():
            known = {"try put": self.tried, "ok put": self.owed, "ok persist": self.safe,
                     "try pin": self.may_be_pinned, "ok pin": self.pinned}
            known.get(line.rpartition(" ")[0], set()).add(int(line.split()[2]))

    def judge(self, present: set[int], whole: bool) -> None:
        """`whole` says that no loss was announced."""
        if whole:
            self.safe |= self.owed
        assert present <= self.tried - self.gone
        self.pinned &= self.safe | present
        assert self.pinned <= present
        for version in self.safe - present:
            assert sum(later > version for later in present) >= KEPT, f"{version} has vanished"
        self.gone |= self.tried - present
        self.safe, self.owed = set(present), set()


def script_for(model: Model, dice: random.Random, jobs: Jobs, first: int) -> str:
    lines = [STEP]
    for version in range(first, first + dice.randint(2, 6)):
        (jobs.dir / f"v{version}").write_bytes(bytes_of(version))
        lines.append(f"step put {version} cairn put sim {version} k=v{version}")
        if dice.random() < 0.25:
            lines.append(f"step pin {version} cairn mark sim {version} pinned")
        if dice.random() < 0.3:
            lines.append(f"step persist {version} cairn persist sim {version}")
    return "; ".join([f"cairn get sim restart k | cmp - v{max(model.safe)}", *lines])


def run_and_end(jobs: Jobs, script: str, end: str, dice: random.Random) -> None:
    steps = jobs.dir / "steps"
    steps.write_text("")
    job = jobs.start(script, **in_slurm(f"c[1-{dice.choice([1, 2, 5])}]"))
    if end == "clean":
        job.finish()
        return
    # Before the first step it is starting, and after the last it is closing.
    lines = 2 * script.count("; step ")
    count = min(dice.randint(-1, lines + 1), lines)
    wait_for("a step", lambda: not job.running or steps.read_text().count("\n") >= count, period_s=0.01)
    time.sleep(dice.random() * (1.0 if count <= 0 else 0.3))
    job.process.send_signal(signal.SIGTERM if end == "term" else signal.SIGKILL)
    if end == "kill-all":
        jobs.signal(signal.SIGKILL)
    job.process.wait()
    assert end != "term" or job.code in (0, 128 + signal.SIGTERM, -signal.SIGTERM), job.finish(None).err
    wait_for("the nodes to end", lambda: not jobs.processes())


@pytest.mark.parametrize("seed", range(int(os.environ.get("CAIRN_JOB_SEEDS", "2"))))
def test_a_chain_has_no_silent_loss_and_keeps_its_rule(tmp_path: Path, address: str, seed: int) -> None:
    dice = random.Random(seed)
    with jobs_in(tmp_path) as jobs:
        jobs.use_object_service(address, 4 * MiB)
        (tmp_path / "v1").write_bytes(bytes_of(1))
        jobs.run(f"cairn retain sim --keep-last {KEPT}; cairn put sim 1 k=v1")
        model = Model(tried={1}, safe={1})
        for number, end in enumerate([*dice.sample(ENDS, len(ENDS)), "clean"], 1):
            run_and_end(jobs, script_for(model, dice, jobs, 10 * number), end, dice)
            model.follow((tmp_path / "steps").read_text())
            print(end, model)
            after = jobs.run("true", code=None)
            assert after.code == 0 or (after.code == REFUSED and end.startswith("kill")), after.err
            if after.code == REFUSED:
                named = re.findall(r"(?m)^  versions? (.*) of run", after.err)
                model.gone |= {int(one) for line in named for one in line.split(", ")}
                assert model.gone <= model.tried
                assert jobs.run("true", "--accept-loss").err.split(". ")[0] == after.err.split(". ")[0]
            else:
                assert after.err == ""
            present = set(jobs.versions())
            model.judge(present, whole=after.code == 0)
            assert len(present - model.may_be_pinned) <= KEPT
            for version in present:
                assert jobs.cairn("get", "sim", version, "k").out == bytes_of(version)
        jobs.check_clean()
