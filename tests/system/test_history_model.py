"""Random batch scripts on a real cluster, against a small model of a run's line.

CAIRN_MODEL_SEEDS gives the number of scripts.
"""

import itertools
import json
import os
import random
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

import pytest
from faults.cluster import BIN, Cluster, Command
from support import NOT_FOUND, REFUSED


@dataclass
class Version:
    parent: int | None
    step: int
    state: bytes
    original: int  # Its own ID, unless it is a copy.
    fit: bool = True  # And not pruned.


@dataclass
class Job:
    number: int
    requeues: int = 0
    holds: int | None = None
    restored: bool = False  # Since its last save.
    newest_at_restore: int = 0
    ousted: bool = False


@dataclass
class Model:
    versions: dict[int, Version] = field(default_factory=dict)
    owner: Job | None = None

    def line(self) -> list[int]:
        line = sorted(self.versions)[-1:]
        while line and (parent := self.versions[line[-1]].parent):
            line.append(parent)
        return line

    def fit(self, among: list[int]) -> list[int]:
        return [version for version in among if self.versions[version].fit]

    def point(self) -> int | None:
        return next(iter(self.fit(self.line())), None)

    def continues(self, job: Job) -> bool:
        point = self.point()
        return not point or (job.holds in self.line() and (job.holds or 0) >= self.versions[point].original)


class Play:
    def __init__(self, cluster: Cluster, run: str, top: Path, seed: int):
        self.cluster, self.run, self.top, self.dice = cluster, run, top, random.Random(seed)
        self.own_ids, self.own_folders = seed % 2 == 1, seed % 3 == 2
        self.model, self.jobs, self.numbers = Model(), [Job(1), Job(2)], itertools.count()

    def env(self, job: Job) -> dict[str, str]:
        return {**self.cluster.env, "SLURM_JOB_ID": str(job.number), "SLURM_RESTART_COUNT": str(job.requeues)}

    def folders(self, job: Job) -> list[Path]:
        """One for each rank of a launch."""
        name = f"{job.number}-{job.requeues}"
        if self.own_folders:
            return [self.top / f"{name}-{rank}" for rank in (0, 1)]
        return [self.top / name] * self.dice.choice([1, 2])

    def command(self, job: Job, verb: str, *words: object, code: int = 0) -> str:
        print(job, verb, *words)
        command = Command([str(BIN / "cairn"), verb, self.run, *map(str, words)], self.env(job))
        return command.finish(code).text

    def launch(self, job: Job, verb: str, version: object, folders: list[Path], *flags: object) -> int:
        print(job, len(folders), "ranks", verb, version, *flags)
        flags += "--per", "rank" if self.own_folders else "job"
        step = {"SLURM_STEP_ID": str(next(self.numbers)), "SLURM_STEP_NUM_TASKS": str(len(folders))}
        tasks = [Command([str(BIN / "cairn"), verb, self.run, *map(str, (version, folder, *flags))],
                         {**self.env(job), **step, "SLURM_PROCID": str(rank)})
                 for rank, folder in enumerate(folders)]
        (code,) = {task.finish(None).code for task in tasks}
        print(code, tasks[0].err)
        return code

    def new_id(self) -> int:
        return max(self.model.versions, default=0) + (10 if self.own_ids else 1)

    def add(self, job: Job, parent: int | None, step: int, state: bytes) -> None:
        job.holds, job.restored, self.model.owner = self.new_id(), False, job
        self.model.versions[job.holds] = Version(parent, step, state, job.holds)

    def save(self, job: Job, _: int) -> None:
        model, point, version = self.model, self.model.point(), self.new_id()
        step = (model.versions[job.holds].step if job.holds else 0) + self.dice.choice([1, 1, 5])
        branches = bool(job.holds) and self.dice.random() < 0.3
        state, folders = b"%d" % next(self.numbers), self.folders(job)
        needs_step = len(folders) > 1 and not self.own_ids
        stepless = bool(point) and not job.holds and not needs_step and self.dice.random() < 0.3
        for folder in folders:
            folder.mkdir(exist_ok=True)
            (folder / "x").write_bytes(state)
        code = self.launch(job, "save", version if self.own_ids else "next", folders,
                           *("--step", step) * (not stepless), *("--history", "branch") * branches,
                           *("--base", "restart") * (self.dice.random() < 0.3))
        right = branches or model.continues(job)
        # Under its own ID, only a lower step or a restore is sure to give a job away.
        unseen = (self.own_ids and not right and not job.restored and not stepless
                  and step >= model.versions[point or 0].step)
        assert code in ([REFUSED] if job.ousted else [0] if right else [0, REFUSED] if unseen else [REFUSED])
        if code == 0:
            parent = job.holds if branches or not point else max(job.holds or 0, point)
            if unseen or (self.own_ids and not job.holds):
                parent = max(model.versions, default=None)
            self.add(job, parent, step, state)

    def program(self, job: Job, some: int) -> None:
        """One that restarts and goes on, or opens a version and goes back to it."""
        point, version = self.model.point(), self.new_id()
        restarts = point is not None and self.dice.random() < 0.7
        parent = point if point and restarts else some
        step = self.model.versions[parent].step + restarts
        print(job, "program", "restarts from" if restarts else "opens", parent)
        common = {"run": self.run, "version": version, "rank": 0, "ranks": 1, "attempt": 0,
                  "job": f"program-{next(self.numbers)}"}
        calls: list[dict[str, object]] = [
            {"op": "restart" if restarts else "open", "version": parent},
            {"op": "begin" if self.own_ids else "begin-next", "step": step, "branch": not restarts}]
        if not job.ousted:
            calls += [{"op": "put", "sizes": {"x": 8}}, {"op": "commit"}]
        program = Command([str(BIN / "cairn-load-client"), "120"], self.env(job))
        assert program.process.stdin
        program.process.stdin.write("\n".join(json.dumps(common | call) for call in calls).encode())
        last = json.loads(program.finish().text.splitlines()[-1])
        assert last.get("error") == ("refused" if job.ousted else None)
        if not job.ousted:
            self.add(job, parent, step, self.cluster.run("get", self.run, version, "x").out)

    def restore(self, job: Job, some: int, *words: str) -> None:
        folders = self.folders(job)
        assert self.launch(job, "restore", words[0] if words else some, folders, *words[1:]) == 0
        assert {(folder / "x").read_bytes() for folder in folders} == {self.model.versions[some].state}
        job.holds, job.restored, job.newest_at_restore = some, True, max(self.model.versions)

    def restart(self, job: Job, _: int) -> None:
        if point := self.model.point():
            self.restore(job, point, "restart")

    def take_over(self, job: Job, _: int) -> None:
        if point := self.model.point():
            self.restore(job, point, "restart", "--take-over")
            for other in self.jobs:
                other.ousted |= other is self.model.owner or other.newest_at_restore == job.newest_at_restore
            job.ousted, self.model.owner = False, job

    def miss(self, job: Job, some: int) -> None:
        self.command(job, "get", self.model.point() or some, "no-such-key", code=NOT_FOUND)

    def rewind(self, job: Job, some: int) -> None:
        if copy := self.command(job, "rewind", some, code=REFUSED if job.ousted else 0):
            old, self.model.owner = self.model.versions[some], job
            self.model.versions[int(copy)] = Version(some, old.step, old.state, old.original)

    def mark(self, job: Job, some: int) -> None:
        self.command(job, "mark", self.model.point() or some, "unfit")

    def prune(self, job: Job, _: int) -> None:
        model = self.model
        had, last = len(model.fit(list(model.versions))), model.fit(model.line())[:2]
        self.command(job, "persist", "newest")
        self.command(job, "prune", "--keep-last", 2)
        self.compare()
        assert model.fit(last) == last and len(model.fit(list(model.versions))) >= min(had, 2)

    def requeue(self, job: Job, _: int) -> None:
        self.jobs[job.number - 1] = Job(job.number, job.requeues + 1)

    def compare(self) -> None:
        listed = {entry["version"]: entry for entry in self.cluster.json("ls", self.run)}
        for number, entry in listed.items():
            assert entry["parent"] == self.model.versions[number].parent, number
            assert entry["abandoned"] == (number not in self.model.line()), number
        # How far a mark spreads, and what else a prune spares, have tests of their own.
        for number, version in self.model.versions.items():
            version.fit = number in listed and not listed[number]["unfit"]

    def move(self) -> None:
        moves: list[Callable[[Job, int], None]] = [
            *[self.save] * 4, self.restart, self.restart, self.restore, self.take_over, self.miss,
            self.rewind, self.mark, self.prune, self.requeue, *[self.program] * (not self.own_folders)]
        fit = self.model.fit(list(self.model.versions))
        move = self.dice.choice(moves) if fit else self.save
        move(self.dice.choice(self.jobs), self.dice.choice(fit or [0]))
        self.compare()


@pytest.mark.parametrize("seed", range(int(os.environ.get("CAIRN_MODEL_SEEDS", 6))))
def test_random_scripts_follow_the_model(shared: Cluster, run: str, tmp_path: Path, seed: int) -> None:
    play = Play(shared, run, tmp_path, seed)
    for _ in range(40):
        play.move()
