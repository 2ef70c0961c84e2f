"""Faults that take several nodes at once. In each, one node returns with a bad disk."""

import contextlib
import json
import random
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .catalog_store import store_file, stored_state
from .cluster import Cluster
from .history import Recorder
from .hosts import CUTS, HostedCluster

STORM_STEPS = 14


def record_stores(cluster: Cluster, recorder: Recorder, stopped: Iterable[int]) -> None:
    for node in stopped:
        if (state := stored_state(cluster.node_dir(node))) and state["stamp"][0]:
            recorder.got(*recorder.sent("store", {"node": node}), {"result": state})


class Outage:
    """`snapshots` must hold an earlier disk of the node that is to get a bad one."""

    def __init__(self, cluster: HostedCluster, recorder: Recorder, draw: random.Random,
                 snapshots: dict[int, Path], record_blank_folders: Callable[[], None]):
        self.cluster = cluster
        self.recorder = recorder
        self.random = draw
        self.snapshots = snapshots
        self.record_blank_folders = record_blank_folders
        self.dead: set[int] = set()
        self.held: dict[int, contextlib.ExitStack] = {}  # The paused and the cut off.

    def note(self, step: str, *nodes: int) -> None:
        self.recorder.note("outage", step=step, nodes=nodes)

    @contextlib.contextmanager
    def watched(self) -> Iterator[None]:
        """Records what the status advises meanwhile. Afterwards, it mends every node."""
        over = threading.Event()

        def watch() -> None:
            while not over.wait(0.2):
                if out := self.cluster.run("status", "--json", "--timeout", "1s", code=None).out:
                    status = json.loads(out)
                    asks = any(node["needs_recovery"] for node in status["nodes"])
                    self.recorder.got(*self.recorder.sent("status", {}),
                                      {"result": {"needs_recovery": asks, "problems": status["problems"]}})

        with ThreadPoolExecutor() as pool:
            watching = pool.submit(watch)
            try:
                yield
                for node in sorted({*self.dead, *self.held}, key=lambda _: self.random.random()):
                    self.mend(node)
                    time.sleep(self.random.uniform(0, 0.7))
                self.cluster.wait_serving()
            finally:
                over.set()
        watching.result()

    def kill(self, *nodes: int) -> None:
        self.note("kill", *nodes)
        running = set(nodes) - self.dead
        self.cluster.kill(*running)
        self.dead |= running
        record_stores(self.cluster, self.recorder, running)

    def hold(self, kind: str, node: int) -> None:
        self.note(kind, node)
        self.held[node] = contextlib.ExitStack()
        self.held[node].enter_context(
            self.cluster.paused(node) if kind == "pause" else self.cluster.cut(node, *CUTS[kind]))

    def mend(self, node: int) -> None:
        self.note("mend", node)
        self.held.pop(node, contextlib.ExitStack()).close()
        if node in self.dead:
            self.dead.remove(node)
            self.cluster.start_node(node)

    def draw_disk(self) -> str:
        return self.random.choice(["old", "old", "empty", "damaged"])

    def spoil(self, node: int, disk: str = "") -> None:
        """Of a dead node."""
        disk = disk or self.draw_disk()
        self.note(f"{disk} disk", node)
        if disk == "old":
            self.cluster.roll_back(node, self.snapshots.pop(node))
        elif disk == "empty":
            self.cluster.wipe(node)
        else:
            for part in store_file(self.cluster.node_dir(node)).parent.glob("records.db*"):
                part.write_bytes(self.random.randbytes(part.stat().st_size))

    def other_members(self, bad: int) -> list[int]:
        """Of the catalog, in random order."""
        others = [node["node"] for node in self.cluster.json("status")["nodes"]
                  if node["catalog_member"] and node["node"] != bad]
        return self.random.sample(others, len(others))

    def storm(self, bad: int) -> None:
        """Kills, pauses and cuts that overlap. The pauses between them are around an election's length."""
        spoiled_at = self.random.randrange(STORM_STEPS)
        with self.watched():
            for step in range(STORM_STEPS):
                node = self.random.choice(self.cluster.members)
                kind = self.random.choices(["kill", "pause", *CUTS], [4, 4, *[1] * len(CUTS)])[0]
                if self.random.random() < (0.5 if step == spoiled_at else 0.08):
                    self.kill(*self.cluster.members)
                    for member in self.random.sample(self.cluster.members, len(self.cluster.members) - 1):
                        if member != bad or step != spoiled_at:
                            self.mend(member)
                elif (broken := sorted({*self.dead, *self.held})) and (
                        node in broken or self.random.random() < 0.25 * len(broken)):
                    self.mend(self.random.choice(broken))
                elif kind == "kill":
                    self.kill(node)
                else:
                    self.hold(kind, node)
                if step == spoiled_at:
                    self.kill(bad)
                    self.spoil(bad)
                    self.mend(bad)
                time.sleep(self.random.uniform(0, 1.2))

    def crash_all(self, bad: int) -> None:
        """All are killed, and another member stays dead until the rest have answered a client."""
        absent = self.other_members(bad)[0]
        if (disk := self.draw_disk()) == "empty":
            self.record_blank_folders()
        with self.watched():
            self.kill(*self.cluster.members)
            self.spoil(bad, disk)
            for node in self.dead - {absent}:
                self.mend(node)
            self.cluster.run("ls")
            time.sleep(self.random.uniform(0, 3))

    def outvote(self, bad: int) -> None:
        """As many members as can be spared miss some commits. Their catalogs stall, perhaps until they lose
        their seats. After a crash of all, they and the bad disk return well before those that know more."""
        others = self.other_members(bad)
        lagging = others[:2 if len(others) > 3 else 1]
        with self.watched():
            self.note("stall", *lagging)
            for node in lagging:
                self.cluster.stall_file(node).touch()
            time.sleep(self.random.choice([1, 2, 4, 7]) + self.random.random())
            self.kill(*self.cluster.members)
            for node in lagging:
                self.cluster.stall_file(node).unlink()
            self.spoil(bad)
            spares = set(self.cluster.members) - {bad, *others}
            for node in (*lagging, bad, *(spare for spare in spares if self.random.random() < 0.5)):
                self.mend(node)
            time.sleep(self.random.uniform(1, 4))
            for node in self.random.sample(sorted(self.dead), len(self.dead)):
                self.mend(node)
                if self.random.random() < 0.5:  # It may be polled, and then miss the election.
                    time.sleep(self.random.uniform(0, 0.8))
                    self.hold("pause", node)
                    time.sleep(self.random.uniform(0, 2.5))
                    self.mend(node)
                time.sleep(self.random.uniform(0, 2))
        with self.watched():
            self.kill(self.cluster.coordinator())
            time.sleep(1.5)


OUTAGES = {"storm": Outage.storm, "crash-all": Outage.crash_all, "outvote": Outage.outvote}
