"""Runs `cairn bench` for capped_loop.sh, and measures how much of the archive's rate its drain uses.

The figures cover whole cycles, from the third commit to the last. `share` is the part of the rate that was
used. `idle_s` splits the rest, in seconds a version: in `tail_s`, just after the commit, and elsewhere.
`tail_s` is how much longer the stall is than the longest wait for room.
"""

import argparse
import bisect
import json
import os
import subprocess
import sys
import threading
import time
from collections.abc import Iterable

WARM_UP = 3  # Commits. The buffer is full from then on.
AFTER_COMMIT_S = 1.5


class Uploads:
    """The bytes that the object service has taken, over time."""

    def __init__(self, endpoint: str, rate: int):
        self.endpoint, self.rate = endpoint, rate
        self.times: list[float] = []
        self.taken: list[int] = []

    def sample(self) -> None:
        stats = subprocess.check_output(["cairn-object-service", "stats", "--endpoint", self.endpoint])
        self.times.append(time.monotonic())
        self.taken.append(json.loads(stats)["bytes_written"])

    def at(self, moment: float) -> float:
        late = min(max(bisect.bisect(self.times, moment), 1), len(self.times) - 1)
        part = (moment - self.times[late - 1]) / (self.times[late] - self.times[late - 1])
        return self.taken[late - 1] + part * (self.taken[late] - self.taken[late - 1])

    def idle_s(self, begin: float, end: float) -> float:
        return end - begin - (self.at(end) - self.at(begin)) / self.rate


def note_commits(lines: Iterable[str], commits: list[float]) -> None:
    for line in lines:
        if "committed after" in line:
            commits.append(time.monotonic())
        elif not line.startswith(("version", "waiting", "reading")):
            sys.stderr.write(line)


def print_timeline(uploads: Uploads, commits: list[float]) -> None:
    for half in range(int(2 * (uploads.times[-1] - uploads.times[0]))):
        begin = uploads.times[0] + half / 2
        marks = "C" * sum(begin <= commit < begin + 0.5 for commit in commits)
        print(f"{marks}{100 - 200 * uploads.idle_s(begin, begin + 0.5):.0f}", end=" ")
    print()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("endpoint")
    parser.add_argument("rate", type=int, help="the archive's, in bytes a second")
    parser.add_argument("--timeline", action="store_true", help="each half second's percent; C is a commit")
    options, flags = parser.parse_known_args()

    uploads = Uploads(options.endpoint, options.rate)
    commits: list[float] = []
    argv = ["cairn", "bench", "--no-restart", "--no-read-back", "--no-archive", "--json", "--read-rate", "20"]
    with subprocess.Popen(argv + flags, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as job:
        assert job.stdout and job.stderr
        report: list[str] = []
        readers = [threading.Thread(target=note_commits, args=(job.stderr, commits)),
                   threading.Thread(target=report.extend, args=(job.stdout,))]
        for reader in readers:
            reader.start()
        while job.poll() is None:
            uploads.sample()
            time.sleep(0.2)
        for reader in readers:
            reader.join()
    if job.returncode != 0:
        sys.exit(job.returncode)
    if len(commits) <= WARM_UP:
        sys.exit(f"a cycle needs more than {WARM_UP} versions")

    figures = json.loads("".join(report))
    for series in "stall_s", "room_wait_s", "commit_s":
        print(series, *(f"{value:.2f}" for value in figures[series]["each"]))
    stalls, waits = (figures[series]["each"][WARM_UP:] for series in ("stall_s", "room_wait_s"))
    tails = [max(stall - wait, 0) for stall, wait in zip(stalls, waits)]
    begins, ends = commits[WARM_UP - 1:-1], commits[WARM_UP:]
    span, idle = ends[-1] - begins[0], uploads.idle_s(begins[0], ends[-1])
    beside = sum(uploads.idle_s(end - tail, end) for end, tail in zip(ends, tails))
    behind = sum(uploads.idle_s(begin, begin + AFTER_COMMIT_S) for begin in begins)
    parts = beside, behind, idle - beside - behind
    cell = figures["read_s"]["during_checkpoint"]
    print(f"share={1 - idle / span:.3f} cycle_s={span / len(ends):.2f}",
          "idle_s=" + ",".join(f"{part / len(ends):.2f}" for part in parts),
          f"tail_s={sum(tails) / len(ends):.2f}",
          "cell_ms=" + (f"{cell['p50'] * 1e3:.0f},{cell['p99'] * 1e3:.0f}" if cell else "none"),
          f"load={os.getloadavg()[0]:.0f}")
    if options.timeline:
        print_timeline(uploads, commits)


if __name__ == "__main__":
    main()
