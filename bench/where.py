#!/usr/bin/python3
"""Shows where the time of a benchmark on many hosts went, as tables in Markdown.

It takes the output of `cairn bench --json`, and each host's counters from host_watch.py, in a file that is
named after the host. The hosts' clocks must agree to well within the counters' period.
"""

import argparse
import gzip
import json
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np


class Counters:
    """One host's counters, between any two moments."""

    def __init__(self, path: Path) -> None:
        with gzip.open(path, "rt") if path.suffix == ".gz" else path.open() as file:
            names, *rows = (line.rstrip().split(",") for line in file if line.endswith("\n"))
        # The counter of a process that has gone stays where it was.
        self.columns = dict(zip(names, np.maximum.accumulate(np.array(rows, dtype=float)).T))
        self.seconds = self.columns.pop("ms") / 1000

    def rise(self, name: str, start: float, end: float) -> float:
        before, after = np.interp([start, max(start, end)], self.seconds, self.columns[name])
        return float(after - before)

    def core_ms(self, start: float, end: float) -> float:
        return sum(self.rise(name, start, end) for name in ("busy", "idle", "disk_wait", "stolen"))

    def moment_of(self, name: str, share: float, start: float, end: float) -> float:
        """When the counter had made that share of its rise, in seconds from `start`."""
        goal = np.interp(start, self.seconds, self.columns[name]) + share * self.rise(name, start, end)
        at = min(int(np.searchsorted(self.columns[name], goal)), len(self.seconds) - 1)
        return float(np.clip(self.seconds[at], start, end) - start)


@dataclass
class Host:
    name: str
    begun_s: float
    finished_s: float
    ended_s: float
    cpu_s: float


def row(*cells: object) -> None:
    print("| " + " | ".join(map(str, cells)) + " |")


def head(*cells: str) -> None:
    print()
    row(*cells)
    print("|" + "---|" * len(cells))


def spread(values: list[float]) -> str:
    return "; ".join(f"{value:.2f}" for value in np.percentile(values, [50, 90, 100]))


class Step:
    """A checkpoint or a restart."""

    def __init__(self, timeline: dict[str, Any], counters: dict[str, Counters]) -> None:
        self.name: str = timeline["step"]
        self.start: float = timeline["start"]
        self.hosts = [Host(**host) for host in timeline["hosts"]]
        self.counters = counters
        self.end = self.start + max(host.ended_s for host in self.hosts)
        self.most_done = self.start + float(np.percentile([host.finished_s for host in self.hosts], 90))
        self.disk = "disk_read" if self.name.startswith("restart") else "disk_written"

    def disk_done(self, host: str) -> float:
        return self.counters[host].moment_of(self.disk, 0.97, self.start, self.end)

    def phases(self) -> list[str]:
        return [spread([host.begun_s for host in self.hosts]),
                spread([self.disk_done(host.name) for host in self.hosts]),
                spread([host.finished_s for host in self.hosts]),
                spread([host.ended_s for host in self.hosts])]

    def use_of_cores(self) -> dict[str, float]:
        """Shares of all cores' time, until 90% of the hosts had finished."""
        total: dict[str, float] = {}
        for host in self.hosts:
            seen = self.counters[host.name]
            end = self.most_done
            begun, finished = (min(self.start + moment, end) for moment in (host.begun_s, host.finished_s))
            apart = {name.removeprefix("cpu_"): seen.rise(name, self.start, end)
                     for name in seen.columns if name.startswith("cpu_")}
            parts = {"ranks and the rest": seen.rise("busy", self.start, end) - sum(apart.values()), **apart,
                     "stolen": seen.rise("stolen", self.start, end),
                     "idle, for the disk": seen.rise("disk_wait", self.start, end),
                     "idle, for the coordinator": seen.rise("idle", self.start, begun),
                     "idle, for nodes": seen.rise("idle", begun, finished),
                     "idle, finished": seen.rise("idle", finished, end)}
            total = {name: total.get(name, 0) + part for name, part in parts.items()}
        return {name: part / sum(total.values()) for name, part in total.items()}

    def mean(self, name: str) -> float:
        rises = (self.counters[host.name].rise(name, self.start, self.end) for host in self.hosts)
        return sum(rises) / len(self.hosts)

    def least_s(self) -> float:
        """What the step's CPU time would take, spread evenly over all the time that was not stolen."""
        at_hand = sum(map(self.mean, ("busy", "idle", "disk_wait")))
        return (self.end - self.start) * self.mean("busy") / at_hand

    def describe(self, host: Host) -> list[str]:
        seen = self.counters[host.name]
        end = self.start + max(host.finished_s, self.disk_done(host.name))
        shares = (seen.rise(name, self.start, end) / max(seen.core_ms(self.start, end), 1)
                  for name in ("busy", "stolen", "disk_wait"))
        whole = (seen.rise(name, self.start, self.end) / max(self.mean(name), 1)
                 for name in ("busy", self.disk))
        return [host.name, f"{host.finished_s:.2f}; {self.disk_done(host.name):.2f}",
                "; ".join(f"{share:.0%}" for share in shares), "; ".join(f"{share:.2f}" for share in whole)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("figures", type=Path, help="from cairn bench --json")
    parser.add_argument("counters", type=Path, nargs="+", metavar="HOST.csv[.gz]")
    parser.add_argument("--last", type=int, default=3, help="how many of each step's last hosts to describe")
    options = parser.parse_args()
    figures = json.loads(options.figures.read_text())
    counters = {path.name.partition(".csv")[0]: Counters(path) for path in options.counters}
    steps = [Step(timeline, counters) for timeline in figures["timelines"]]

    head("Seconds until half of the hosts; 90%; the last", "Begun", "97% of its disk's bytes", "Finished",
         "Told", "Its CPU time, spread evenly")
    for step in steps:
        row(step.name, *step.phases(), f"{step.least_s():.2f}")
    head("Cores until 90% had finished", *steps[0].use_of_cores())
    for step in steps:
        row(step.name, *(f"{share:.0%}" for share in step.use_of_cores().values()))
    head("A mean host", "Sent, MB", "Disk, MB", "Disk busy, s", "New connections", "Packets sent again")
    for step in steps:
        row(step.name, f"{step.mean('sent') / 1e6:.0f}", f"{step.mean(step.disk) / 1e6:.0f}",
            f"{step.mean('disk_busy') / 1e3:.1f}", f"{step.mean('connects'):.0f}",
            f"{step.mean('resent'):.0f}")
    head("The last hosts", "Host", "Its ranks; its disk, s", "Cores busy; stolen; awaiting the disk",
         "CPU time; disk bytes, over the mean")
    for step in steps:
        by_ranks = sorted(step.hosts, key=lambda host: -host.finished_s)[:options.last]
        by_disk = sorted(step.hosts, key=lambda host: -step.disk_done(host.name))[:options.last]
        for host in by_ranks + [host for host in by_disk if host not in by_ranks]:
            row(step.name, *step.describe(host))


if __name__ == "__main__":
    main()
