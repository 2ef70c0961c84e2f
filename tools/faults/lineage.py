"""A run whose versions stand on bases, hold an array, and are marked and pruned as they go."""

import contextlib
import itertools
import threading
import time

from .client import Client, Job
from .readers import Reader
from .writers import KEYS, Writers

KEEP = {"keep_last": 3, "keep_every": 50}  # A step is ten times its ID.


class Heirs(Writers):
    """A version's base is the job's last. That is the newest fit one, so no prune takes it."""

    base = 0
    based = 0.85

    def restart(self) -> bool:
        if not super().restart():
            return False
        self.base = self.last
        newest = self.job.step("newest", [0])[0]
        self.last = newest.result or 0  # Unfit versions lie between.
        return newest.ok

    def step(self, op: str, version: int, attempt: int = 0, who: list[int] | None = None,
             **args: object) -> bool:
        if op == "begin" and self.base and self.random.random() < self.based:
            args["base"] = self.base
        done = super().step(op, version, attempt, who, **args)
        if done and op == "wait" and who is None:
            self.base = max(self.base, version)
        return done

    def fill(self, version: int, attempt: int = 0, who: list[int] | None = None) -> bool:
        """Each rank replaces some of its blocks and its box, or not, and erases some of anyone's."""
        share = self.version_bytes // len(self.job.ranks) // 2
        for rank in range(len(self.job.ranks)) if who is None else who:
            keys = self.random.sample(KEYS, self.random.randint(0, 2))
            sizes = {key: 0 if key == "empty" else self.random.randint(0, share) // 8 * 8 for key in keys}
            victim = self.random.randrange(4)
            if not (self.step("put", version, attempt, [rank], sizes=sizes, box=self.random.random() < 0.4)
                    and (self.random.random() < 0.7
                         or self.step("erase", version, attempt, [rank], box=victim,
                                      key=f"{victim}/{self.random.choice(KEYS)}"))):
                return False
            time.sleep(self.random.uniform(0, 0.08))
        return True

    def plain(self) -> bool:
        """A job that finds its last version unfit ends, and the next goes back in time."""
        has_older = self.base > 0  # A run whose versions are all unfit cannot restart.
        if not super().plain():
            return False
        mark = self.random.choices([None, "pinned", "unfit"], [18, 1, has_older])[0]
        return mark is None or self.step("mark", self.last, who=[0], mark=mark) and mark != "unfit"


class Skippers(Heirs):
    """The drain may skip what these write, but for each seventh ID. Now and then one goes first."""

    based = 0.15
    ruled = False

    def restart(self) -> bool:
        self.ruled = self.ruled or self.job.step("drain", [0], every=70)[0].ok
        return super().restart()

    def plain(self) -> bool:
        return super().plain() and (self.random.random() < 0.9 or self.step("first", self.last, who=[0]))


class Unfit(Writers):
    """A run whose only version is unfit. One new job after another tries to restart it."""

    def work(self, stop: threading.Event) -> None:
        with contextlib.closing(self.connect()) as client:
            self.job = Job(self.run, "first", [client])
            if self.plain():
                self.step("mark", self.last, mark="unfit")
        with contextlib.closing(self.connect()) as client:
            for number in itertools.takewhile(lambda _: not stop.wait(1), itertools.count()):
                Job(self.run, f"job-{number}", [client]).step("restart", take_over=True)


def tend(reader: Reader, client: Client, run: str) -> None:
    """Prunes, by order or by rule, under the readers' feet. Follows a cell, and asks for advice."""
    action = reader.random.choices(["prune", "retain", "history", "advise"], [6, 1, 4, 2])[0]
    if action == "history":
        first = max(0, reader.pick(client, run) - 8)
        client.call(action, run=run, row=reader.random.randrange(16), version=first)
    elif action == "advise":
        client.call(action, run=run, bytes=reader.random.choice([1, 1 << 60]))
    else:
        client.call(action, run=run, on=reader.random.random() < 0.3, **KEEP)
    time.sleep(0.3)
