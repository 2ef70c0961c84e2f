"""Versions are written beside nodes that pause or die, and then outlive all that the promises allow.

Each seed draws the cluster, the faults, and the changes that follow. CAIRN_DETOUR_SEEDS=30 tries more.
"""

import os
import random
import threading
import time
from typing import Any

import pytest
from faults.cluster import Cluster, wait_for
from support import (KiB, MiB, Start, begin_and_put, commit, digests, drain_held, job_of, members,
                     shard_files, succeed)
from test_members import admin, numbers, other_address

FIRST = int(os.environ.get("CAIRN_DETOUR_FIRST", "0"))


class Trial:
    def __init__(self, start: Start, seed: int):
        self.dice = random.Random(seed)
        self.parity = self.dice.choice([2, 2, 3])
        self.nodes = list(range(self.dice.choice([9, 12, 17, 20] if seed else [12])))
        self.cluster: Cluster = start("--nodes", len(self.nodes), "--parity", self.parity,
                                      "--capacity", "2GiB", "--replace-after", self.dice.choice(["2s", "1h"]))
        self.saved: dict[int, Any] = {}

    def some(self, count: int) -> list[int]:
        return self.dice.sample(self.nodes, count)

    def start_again(self, nodes: list[int]) -> None:
        for node in nodes:
            self.cluster.start_node(node)

    def write(self, version: int) -> None:
        """The late nodes are back just after the commit, when others lose their disks."""
        late, how = self.some(self.dice.choice([1, 2])), self.dice.choice(["pause", "stutter", "kill"])
        ranks, size = self.dice.choice([1, 3, 6]), self.dice.choice([200 * KiB, 2 * MiB, 9 * MiB])
        delay_s, done = self.dice.uniform(0, 0.2), threading.Event()
        print(f"version {version}: {how} {late}, {ranks} ranks of {size}")

        def disturb() -> None:
            time.sleep(delay_s)
            if how == "kill":
                return self.cluster.kill(*late)
            while not done.is_set():
                with self.cluster.paused(*late):
                    done.wait(0.6 if how == "stutter" else None)
                done.wait(0.05)

        with job_of(self.cluster, "r", ranks, f"job{version}") as job:
            thread = threading.Thread(target=disturb)
            thread.start()
            try:
                parts = begin_and_put(job, version, size, trust=True)
                succeed(commit(job, version))
            finally:
                done.set()
                thread.join()
        self.saved[version] = parts
        self.start_again(late if how == "kill" else [])
        self.cluster.wipe(*(lost := self.some(self.parity - 1)))
        print(f"wiped {lost}")
        self.start_again(lost)
        self.cluster.wait_healthy()

    def change(self) -> None:
        kind = self.dice.choice(["retire", "retire-dead", "wipe", "none"])
        nodes = self.some(self.parity if kind == "wipe" else 1)
        print(kind, nodes)
        if kind == "wipe":
            # The catalog loses only one disk at a time.
            self.cluster.kill(*nodes)
            for node in nodes:
                for file in self.cluster.node_dir(node).rglob("*.shards"):
                    file.unlink()
            self.start_again(nodes)
        elif kind != "none":
            if kind == "retire-dead":
                self.cluster.kill(*nodes)
            # A smaller cluster has no node for its slots, and would wait for the drain.
            if len(self.nodes) <= 16:
                admin(self.cluster, "replace", *nodes, other_address(self.cluster, *nodes))
                self.nodes.append(max(numbers(self.cluster)))
                self.start_again(self.nodes[-1:])
            admin(self.cluster, "retire", *nodes, "--timeout", "3m")
            self.cluster.wipe(*nodes)
            self.nodes.remove(*nodes)
        self.cluster.wait_healthy()

    def read_without(self, count: int) -> None:
        spared = self.dice.sample(members(self.cluster), 3)
        dead = self.dice.sample([node for node in self.nodes if node not in spared], count)
        print(f"reading without {dead}")
        self.cluster.kill(*dead)
        assert {version: digests(self.cluster, "r", version) for version in self.saved} == self.saved
        self.start_again(dead)
        self.cluster.wait_healthy()


@pytest.mark.parametrize("seed", range(FIRST, FIRST + int(os.environ.get("CAIRN_DETOUR_SEEDS", "1"))))
def test_detoured_versions_outlive_losses_and_changes(start: Start, seed: int) -> None:
    trial = Trial(start, seed)
    cluster = trial.cluster
    cluster.wait_healthy()
    with drain_held(cluster):
        for version in 1, 2, 3:
            trial.write(version)
            trial.change()
            trial.read_without(trial.parity)
    for version in trial.saved:
        cluster.run("persist", "r", version)
        assert cluster.json("verify", "r", version)["bad_shards"] == 0
        cluster.run("evict", "r", version)
    wait_for("all shards to go", lambda: not any(shard_files(cluster, node) for node in trial.nodes), 40)
    trial.read_without(0)
