"""Clients that only look: analysis readers, watchers of the newest version, and the final read."""

import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from .client import Client
from .facts import SAVED
from .writers import KEYS

Look = Callable[["Reader", Client, str], None]


def open_version(client: Client, run: str, version: int, op: str = "open") -> dict[str, Any] | None:
    """The arguments that name what was opened, for the reads that follow."""
    call = client.call(op, run=run, version=version)
    if not call.ok:
        return None
    return {"run": run, "version": version, "job": call.result["job"], "attempt": call.result["attempt"]}


def saved_versions(client: Client, run: str, states: tuple[str, ...] = SAVED, op: str = "versions",
                   **notes: bool) -> list[int]:
    listed = client.call(op, run=run, **notes).result or []
    return [info["version"] for info in listed if info["state"] in states]


def read_versions(connect: Callable[[], Client], run: str, versions: list[int], op: str,
                  notes: dict[str, bool]) -> None:
    """Every block of each that `op` opens, by new clients."""
    def read_some(some: list[int]) -> None:
        client = connect()
        for version in some:
            if held := open_version(client, run, version, op):
                client.call("read", **notes, **held)
        client.close()

    with ThreadPoolExecutor() as pool:
        list(pool.map(read_some, [versions[first::3] for first in range(3)]))


class Reader:
    """Repeats one kind of look. It takes a new process now and then, so no cache hides a step back."""

    def __init__(self, runs: list[str], seed: str, connect: Callable[[], Client]):
        self.runs = runs
        self.random = random.Random(seed)
        self.connect = connect
        self.followed = dict.fromkeys(runs, 0)

    def work(self, look: Look, stop: threading.Event, most_looks: int = 200) -> None:
        while not stop.is_set():
            client = self.connect()
            for _ in range(self.random.randint(1, most_looks)):
                look(self, client, self.random.choice(self.runs))
                if stop.wait(self.random.uniform(0, 0.1)):
                    break
            client.close()

    def watch(self, client: Client, run: str) -> None:
        client.call("newest", run=run)

    def intrude(self, client: Client, run: str) -> None:
        """Starts afresh on a run that has a checkpoint, and would take it over."""
        if client.call("newest", run=run).result:
            client.call("intrude", run=run, step=self.random.choice([1, 1 << 40]))

    def follow(self, client: Client, run: str) -> None:
        call = client.call("next", run=run, version=self.followed[run], limit_ms=200)
        if call.result:
            self.followed[run] = call.result
            open_version(client, run, call.result)

    def pick(self, client: Client, run: str) -> int:
        """An ID that may be committed, evicted, open, aborted or unused."""
        newest: int = client.call("newest", run=run).result or 1
        near = max(1, newest + self.random.randint(-6, 2))
        return self.random.choice([newest, near, self.random.randint(1, newest)])

    def analyse(self, client: Client, run: str) -> None:
        if held := open_version(client, run, self.pick(client, run)):
            for _ in range(3):
                client.call("cell", key=f"{self.random.randrange(4)}/{self.random.choice(KEYS)}", **held)
            if self.random.random() < 0.3:
                client.call("read", **held)

    def move(self, client: Client, run: str) -> None:
        """Evicts and stages under the readers' feet."""
        version = self.pick(client, run)
        if client.call(self.random.choice(["evict", "evict", "stage"]), run=run, version=version).ok:
            client.call("versions", run=run, version=version)
        time.sleep(0.3)
