"""Breaks or changes nodes, mends them, and demands that the cluster heals by itself."""

import contextlib
import random
import re
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

from .cluster import remove_in_use, wait_for
from .history import Recorder
from .hosts import CUTS, SICKNESSES, HostedCluster
from .outages import OUTAGES, Outage
from .power import PoweredCluster, starved

DESTRUCTIVE = ("wipe", "roll-back", "wipe-rack", "lose-disk", "rot", "wipe-two", "wipe-after-detours",
               *OUTAGES)
CHANGES = ("add", "retire", "replace", "replace-dead", "restart-all")
USUAL = {"kill": 5, "pause": 4, "wipe": 3, "roll-back": 3, **dict.fromkeys([*CUTS, *CHANGES], 1)}
DURING_CHANGE = ("kill-during-change", "pause-during-change")
IN_RACKS = ("kill-rack", "isolate-rack", "wipe-rack", "lose-disk")
POWER_CUTS = ("power-cut", "power-cut-some", "power-cut-all")
NEED_ROOT = (*POWER_CUTS, "starve", "starve-half")
WEIGHTS = {**USUAL, **dict.fromkeys([*DURING_CHANGE, *IN_RACKS, *OUTAGES, "purge-log", "rot", "kill-two"], 3),
           **dict.fromkeys([*SICKNESSES, *NEED_ROOT, "wipe-two", "wipe-after-detours"], 3)}


def repaired(status: dict[str, Any]) -> bool:
    """Healthy, or only open versions await repair, and the nodes that lack their shards are nearly full."""
    still_open = [problem for problem in status["problems"] if "lacks shards of an open version" in problem]
    full = {node["node"]: node["unpersisted_bytes"] > 0.75 * node["capacity_bytes"]
            for node in status["nodes"] if node["serving"]}
    named = [int(number) for problem in still_open for number in re.findall(r"^node (\d+) lacks", problem)]
    # A node misses a lost disk until those too are repaired.
    first = next((problem for problem in status["problems"] if "misses the disk" not in problem), "")
    # The count of those that await repair is the last of the causes, so it is first only if it is alone.
    return bool(status["buffer_healthy"] or (
        re.fullmatch(rf"{len(still_open)} versions? awaits? repair", first)
        and any(full.values()) and all(full[node] for node in named if node in full)))


class Nemesis:
    def __init__(self, cluster: HostedCluster, recorder: Recorder, seed: int, kinds: list[str]):
        self.cluster = cluster
        self.recorder = recorder
        self.random = random.Random(seed)
        self.kinds = kinds
        self.snapshots: dict[int, Path] = {}
        self.rejecting = False
        self.blank: set[int] = set()  # Wiped since the archive last took uploads.

    def reject_uploads(self, rejecting: bool) -> None:
        self.rejecting = rejecting
        self.cluster.set_archive(f"damage_upload={int(rejecting)}")
        if not rejecting:
            self.blank.clear()

    def wait_healthy(self) -> None:
        """Committed versions must be repaired without the archive. Open ones may need it to make room."""
        if not self.cluster.wait_status("a healthy cluster", repaired)["buffer_healthy"]:
            self.cluster.set_archive("damage_upload=0")
            self.cluster.wait_healthy()
            self.reject_uploads(self.rejecting)

    def record_blank_folders(self) -> None:
        """A blank folder rightly waits for the archive, or for two nodes whose folders that has recorded.
        Of four such nodes, two outlast a crash in which one loses its disk and another stays down."""
        def recorded() -> bool:
            return sum(not (self.cluster.node_dir(node) / "unrecorded").exists()
                       for node in self.cluster.members) >= 4

        if not recorded():
            self.cluster.set_archive("damage_upload=0")
            wait_for("the archive to note the blank folders", recorded)
            self.reject_uploads(self.rejecting)

    def strike(self) -> None:
        """The draws depend only on the seed; which node is the coordinator does not."""
        kind = self.random.choices(self.kinds, [WEIGHTS[kind] for kind in self.kinds])[0]
        aimed, node = self.random.random() < 0.5, self.random.choice(self.cluster.members)
        # Some faults pass unnoticed, most cause a failover, and a few outlast a writer's lease.
        seconds = self.random.choices([0.6, 4, 14], [3, 8, 1])[0] * self.random.uniform(0.5, 1)
        settle, rest_s = self.random.random() < 0.5, self.random.uniform(0.2, 1.5)

        time.sleep(rest_s)
        if aimed:
            node = self.cluster.coordinator()
        if kind in ("roll-back", *OUTAGES) and node not in self.snapshots:
            self.snapshots[node] = self.cluster.snapshot(node)
            time.sleep(2)
        if kind in (*DESTRUCTIVE, *CHANGES, *DURING_CHANGE):
            self.wait_healthy()
        record = self.recorder.sent("fault", {"kind": kind, "node": node, "aimed_at_coordinator": aimed})
        several = kind in (*OUTAGES, *POWER_CUTS[1:])
        outage = self.recorder.sent("outage", {"step": kind}) if several else None
        if kind in CHANGES:
            self.change(kind, node)
        elif kind in DURING_CHANGE:
            self.disturb_change(kind.partition("-")[0], node, seconds)
        elif kind in IN_RACKS:
            self.inflict_in_rack(kind, node, seconds)
        elif kind in OUTAGES:
            OUTAGES[kind](Outage(self.cluster, self.recorder, self.random, self.snapshots,
                                 self.record_blank_folders), node)
        elif kind == "purge-log":
            self.purge_log(seconds)
        elif kind in ("kill-two", "wipe-two"):
            self.lose_two(kind, node, seconds)
        elif kind == "wipe-after-detours":
            self.wipe_after_detours(node, seconds)
        elif kind in POWER_CUTS:
            self.cut_power(kind, node, seconds)
        elif kind.startswith("starve"):
            self.starve(kind, node, seconds)
        elif kind == "rot":
            self.rot(node, seconds)
        else:
            self.inflict(kind, node, seconds)
        self.recorder.got(*record, {})

        if kind in DESTRUCTIVE or several or settle:
            self.wait_healthy()
        self.cluster.wait_serving()
        if outage:
            self.recorder.got(*outage, {})

    def with_others(self, node: int, count: int) -> list[int]:
        return [node, *self.random.sample([other for other in self.cluster.members if other != node], count)]

    def lose_two(self, kind: str, node: int, seconds: float) -> None:
        """The catalog may lose only one disk at a time, so the second of two that are wiped keeps that."""
        other = self.cluster.members[self.cluster.members.index(node) - 3]
        self.cluster.kill(node, other)
        if kind == "wipe-two":
            for file in self.cluster.node_dir(other).glob("shards/*-*-*.s*"):  # Staged ones too.
                file.unlink()
            self.wipe(node)
        time.sleep(seconds)
        for member in node, other:
            self.cluster.start_node(member)

    def wipe_after_detours(self, node: int, seconds: float) -> None:
        """Writers go around a slow node. As soon as it is well, before any repair, another loses its disk."""
        with self.cluster.sick(node, self.random.choice(["slow-disk", "hung-disk", "crawling-link"])):
            time.sleep(2 + seconds / 2)
        self.inflict("wipe", self.with_others(node, 1)[1], 0)

    def cut_power(self, kind: str, node: int, seconds: float) -> None:
        """Only a cut of several in an outage of the archive may need the word that the disks are current."""
        assert isinstance(self.cluster, PoweredCluster)
        others = len(self.cluster.members) - 1
        count = {"power-cut": 0, "power-cut-all": others}.get(kind, self.random.randint(1, others - 1))
        nodes = self.with_others(node, count)
        self.recorder.note("evidence", disks_cut=len(nodes), dropped_writes=self.cluster.cut_power(*nodes))
        time.sleep(seconds)
        for member in nodes:
            self.cluster.start_node(member)
        if count and self.rejecting:
            self.reject_uploads(False)
            status = self.cluster.wait_status("an end of the doubt", lambda status: (
                status["buffer_healthy"] or "--disks current" in str(status["problems"])))
            if not status["buffer_healthy"]:
                self.cluster.administer("recover", "--disks", "current")
                self.recorder.note("evidence", disks_called_current=1)

    def starve(self, kind: str, node: int, seconds: float) -> None:
        nodes = self.with_others(node, 0 if kind == "starve" else len(self.cluster.members) // 2 - 1)
        with starved(list(map(self.cluster.group, nodes)), self.random.choice([1, 3, 8])) as evidence:
            time.sleep(2 * seconds)
        self.recorder.note("evidence", **evidence)

    def wipe(self, node: int) -> None:
        self.cluster.wipe(node)
        self.blank.add(node)
        # With too few older folders, it waits until the archive has taken note of the blank ones.
        if len(self.blank) >= max(3, len(self.cluster.members) - 1):
            self.reject_uploads(False)

    def stop_in_turn(self, node: int) -> None:
        """Only `cairn wait` says when. It needs the archive in the same case as wait_healthy."""
        def stop() -> None:
            self.cluster.administer("wait")
            self.cluster.stop(node)

        with ThreadPoolExecutor() as pool:
            stopping = pool.submit(stop)
            self.cluster.wait_status(
                "repair",
                lambda status: stopping.done() or (repaired(status) and not status["buffer_healthy"]))
            if not stopping.done():
                self.cluster.set_archive("damage_upload=0")
            stopping.result()
        self.reject_uploads(self.rejecting)

    def change(self, kind: str, node: int) -> None:
        if kind == "restart-all":
            for member in self.cluster.members:
                self.stop_in_turn(member)
                self.cluster.start_node(member)
        elif kind == "add" or (kind == "retire" and len(self.cluster.members) == 4):
            self.cluster.add()
        elif kind == "retire":
            # With no node to take its shards, it waits for the drain.
            self.reject_uploads(False)
            self.cluster.retire(node)
        else:
            if kind == "replace-dead":
                self.cluster.kill(node)
            self.cluster.add(replaces=node)
            # Only a version that is half written on a live node, in a full buffer, may need the archive.
            # That wait is named first and would hide the other, so repair must have ended too.
            status = self.cluster.wait_status("the successor to take over", lambda status: all(
                kind == "replace" and "to get room" in change and repaired(status)
                for change in status["changes"]))
            if status["changes"]:
                self.reject_uploads(False)
            self.cluster.retire(node)

    def disturb_change(self, kind: str, node: int, seconds: float) -> None:
        """The node fails while another is replaced or retired."""
        leaver = self.random.choice([member for member in self.cluster.members if member != node])
        change = self.random.choice(["replace", "retire"]) if len(self.cluster.members) > 5 else "replace"
        delay_s = self.random.uniform(0, 1)
        with ThreadPoolExecutor() as pool:
            changing = pool.submit(self.change, change, leaver)
            time.sleep(delay_s)
            self.inflict(kind, node, seconds)
            changing.result()

    def purge_log(self, seconds: float) -> None:
        """Deletes all but the packs that the archive has held for that long, and waits for the mend."""
        self.reject_uploads(False)
        run = self.cluster.json("ls")[0]
        version = int(self.cluster.run("newest", run).text)
        self.cluster.run("persist", run, version)
        limit = time.time() - seconds
        purge = self.recorder.sent("purge", {"before": limit})
        for folder in ("log", "incarnations"):
            for file in (self.cluster.bucket / folder).rglob("*"):
                with contextlib.suppress(FileNotFoundError):
                    if file.is_file() and file.stat().st_mtime < limit:
                        file.unlink()
        wait_for("the log's mend", lambda: self.cluster.run("verify", run, version, code=None).code == 0)
        self.recorder.got(*purge, {})

    def rot(self, node: int, seconds: float) -> None:
        """The scrub would take too long to find what no reader meets, so the disk is then replaced."""
        draw = random.Random(seconds)
        for file in list(self.cluster.node_dir(node).rglob("*.shards")):
            with contextlib.suppress(FileNotFoundError), file.open("r+b", buffering=0) as shards:
                for _ in range(1 + (size := file.stat().st_size) // 50_000):
                    shards.seek(draw.randint(0, max(0, size - 8)))
                    shards.write(draw.randbytes(min(size, 8)))
        time.sleep(seconds)
        self.inflict("wipe", node, 0)

    def inflict_in_rack(self, kind: str, node: int, seconds: float) -> None:
        rack = self.cluster.rack_of(node)
        if kind == "isolate-rack":
            with contextlib.ExitStack() as cuts:
                for member in rack:
                    cuts.enter_context(self.cluster.cut(member, "all", "all"))
                time.sleep(seconds)
        elif kind == "lose-disk":
            disk = self.cluster.disks(node)[0]
            remove_in_use(disk.rename(self.cluster.dir / "lost-disk"))
            self.cluster.wait_status("the loss of a disk", lambda status: any(
                each["lost_disks"] for each in status["nodes"] if each["node"] == node))
            # What does not fit on its other disk has nowhere to go until the node has its room back.
            self.cluster.wait_status("repair", lambda status: repaired(status) or any(
                f"node {node} lacks room" in problem for problem in status["problems"]))
            self.cluster.stop(node)
            self.cluster.start_node(node)
        else:
            (self.cluster.kill if kind == "kill-rack" else self.cluster.wipe)(*rack)
            time.sleep(seconds)
            for member in rack:
                self.cluster.start_node(member)

    def inflict(self, kind: str, node: int, seconds: float) -> None:
        hold = partial(time.sleep, seconds)
        if kind == "pause":
            with self.cluster.paused(node):
                hold()
            if "roll-back" in self.kinds and node not in self.snapshots:
                self.snapshots[node] = self.cluster.snapshot(node)
        elif kind in SICKNESSES:
            with self.cluster.sick(node, kind):
                hold()
        elif kind in CUTS:
            with self.cluster.cut(node, *CUTS[kind]):
                hold()
        else:
            if kind == "kill":
                self.cluster.kill(node)
            elif kind == "wipe":
                self.wipe(node)
            else:
                self.cluster.roll_back(node, self.snapshots.pop(node))
            hold()
            self.cluster.start_node(node)
