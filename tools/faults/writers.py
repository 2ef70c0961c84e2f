"""One run's series of jobs. Each restarts, writes some versions, and often comes to a bad end."""

import itertools
import random
import threading
import time
from collections.abc import Callable
from typing import Any

from .client import Client, Job
from .history import Recorder, Txn

KEYS = ("noise", "field", "small", "empty")


class Writers:
    """Whatever is done to a transaction on purpose is first recorded as a "doom" note."""

    def __init__(self, run: str, seed: str, version_bytes: int, connect: Callable[[], Client],
                 recorder: Recorder):
        self.run = run
        self.random = random.Random(seed)
        self.version_bytes = version_bytes
        self.connect = connect
        self.recorder = recorder
        self.last = 0
        self.job = Job(run, "", [])
        self.straggler: threading.Timer | None = None

    def work(self, stop: threading.Event) -> None:
        for number in itertools.count():
            old = self.job
            ranks = [self.connect() for _ in range(self.random.randint(1, 4))]
            self.job = Job(self.run, f"job-{number}", ranks)
            going = self.restart()
            if self.straggler:
                self.straggler.join()
            old.close()
            for _ in range(self.random.randint(3, 20)):
                going = going and not stop.is_set() and self.random.choices(
                    [self.plain, self.overlapping, self.aborted, self.late], [12, 4, 2, 1])[0]()
            if stop.is_set():
                break
            if going:
                self.random.choice([self.job.kill, self.lose_a_rank, self.lose_all, self.live_on])()
            else:
                time.sleep(1)
        self.job.close()

    def restart(self) -> bool:
        calls = self.job.step("restart", take_over=True)
        if not all(call.ok for call in calls):
            return False
        self.last = calls[0].result["version"] if calls[0].result else 0
        if self.last:
            held = calls[0].result
            self.job.step("read", [0], version=self.last, job=held["job"], attempt=held["attempt"])
        return True

    def next_version(self) -> int:
        self.last += self.random.choice([1, 1, 1, 2, 3])
        return self.last

    def doom(self, version: int, why: str) -> None:
        self.recorder.note("doom", why=why, **Txn(self.run, version, self.job.token, 0)._asdict())

    def step(self, op: str, version: int, attempt: int = 0, who: list[int] | None = None,
             **args: object) -> bool:
        return all(call.ok for call in self.job.step(op, who, version=version, attempt=attempt, **args))

    def fill(self, version: int, attempt: int = 0, who: list[int] | None = None) -> bool:
        """Writes uneven amounts, with pauses that keep a version open when a fault comes."""
        share = self.version_bytes // len(self.job.ranks) * self.random.choices([1, 8], [30, 1])[0]
        for rank in range(len(self.job.ranks)) if who is None else who:
            sizes = [self.random.randint(0, share), self.random.randint(0, share) // 8 * 8,
                     self.random.randint(1, 300), 0]
            if self.random.random() < 0.9:
                if not self.step("put", version, attempt, [rank], sizes=dict(zip(KEYS, sizes))):
                    return False
            time.sleep(self.random.uniform(0, 0.08))
        return True

    def write(self, version: int, attempt: int = 0) -> bool:
        if not (self.step("begin", version, attempt) and self.fill(version, attempt)):
            return False
        for rank in range(len(self.job.ranks)):  # Early ranks' receipts must outlive a failover.
            if not self.step("finish", version, attempt, [rank]):
                return False
            time.sleep(self.random.uniform(0, 0.05))
        return self.step("wait", version, attempt)

    def plain(self) -> bool:
        return self.write(self.next_version())

    def overlapping(self) -> bool:
        """Several open versions, finished in any order."""
        versions = [self.next_version() for _ in range(self.random.randint(2, 3))]
        shuffled = self.random.sample(versions, len(versions))
        return (all(self.step("begin", version) for version in versions)
                and all(self.fill(version) and self.step("finish", version) for version in shuffled)
                and all(self.step("wait", version) for version in reversed(versions)))

    def without(self, victim: int, version: int) -> None:
        """The other ranks carry on until they are told."""
        others = [rank for rank in range(len(self.job.ranks)) if rank != victim]
        if self.step("finish", version, who=others):
            self.step("wait", version, who=others)

    def write_again(self, version: int) -> bool:
        going = self.write(version, attempt=1) if self.random.random() < 0.7 else True
        self.step("outcome", version, who=[0])
        return going

    def aborted(self) -> bool:
        version, victim = self.next_version(), self.random.randrange(len(self.job.ranks))
        if not (self.step("begin", version) and self.fill(version)):
            return False
        self.doom(version, "abort")
        if not self.step("abort", version, who=[victim]):
            return False
        self.without(victim, version)
        return self.write_again(version)

    def late(self) -> bool:
        """The last rank never arrives."""
        others = list(range(len(self.job.ranks) - 1))
        if not others:
            return self.plain()
        version = self.next_version()
        self.doom(version, "late")
        if self.step("begin", version, who=others, deadline_ms=1000) and self.fill(version, who=others):
            self.without(len(others), version)
        return self.write_again(version)

    def start_doomed(self, why: str) -> int | None:
        """A new coordinator may never have heard of a dead rank, and then only the deadline ends the wait."""
        version = self.next_version()
        self.doom(version, why)
        return version if self.step("begin", version, deadline_ms=5000) and self.fill(version) else None

    def lose_a_rank(self) -> None:
        if version := self.start_doomed("kill"):
            victim = self.random.randrange(len(self.job.ranks))
            self.job.ranks[victim].kill()
            self.without(victim, version)

    def lose_all(self) -> None:
        """The job dies with its commit in flight."""
        if version := self.start_doomed("kill"):
            self.step("finish", version)
            time.sleep(self.random.uniform(0, 0.03))
            self.job.kill()

    def live_on(self) -> None:
        """The job's commit races the next job's take-over."""
        if version := self.start_doomed("take-over"):
            job, delay = self.job, self.random.uniform(0, 0.1)
            job.step("finish", list(range(1, len(job.ranks))), version=version)

            def finish_late() -> None:
                if job.step("finish", [0], version=version)[0].ok:
                    job.step("wait", [0], version=version)

            self.straggler = threading.Timer(delay, finish_late)
            self.straggler.start()


class Reusers(Writers):
    """Each rank also puts a block that seldom changes, and is then not sent."""

    def step(self, op: str, version: int, attempt: int = 0, who: list[int] | None = None,
             **args: Any) -> bool:
        if op == "begin":
            args["reuse"] = 3
        if op == "put":
            args["sizes"]["static"] = self.version_bytes // 8
        return super().step(op, version, attempt, who, **args)
