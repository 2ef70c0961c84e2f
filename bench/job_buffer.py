#!/usr/bin/python3
"""Times the start and the end of `cairn job`, with this machine for all hosts and a stand-in for srun.

Needs the targets cairn and cairn-object-service, in $CAIRN_BUILD.
"""

import argparse
import json
import signal
import statistics
import sys
import tempfile
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
sys.path[:0] = [str(ROOT / "tools"), str(ROOT / "tests/system")]

from jobs import Jobs, in_slurm, jobs_in  # noqa: E402

RUNS = 8


def time_start(jobs: Jobs, hosts: int, tries: int, label: str) -> None:
    starts, ends = [], []
    for _ in range(tries):
        began = time.time()
        serving = float(jobs.run("date +%s.%N", **in_slurm(f"c[1-{hosts}]")).out)
        starts.append(serving - began)
        ends.append(time.time() - serving)
    print(f"{label:32} serves after {statistics.median(starts):.2f} s",
          f"({min(starts):.2f} to {max(starts):.2f}), and ends in {statistics.median(ends):.2f} s")


def time_death(jobs: Jobs, hosts: int, victim: str) -> None:
    """Its processes are stopped, so unlike a dead host's, its kernel still acknowledges."""
    (jobs.dir / "ready").unlink(missing_ok=True)
    job = jobs.start("if [ $CAIRN_RETRY = 0 ]; then head -c 8M /dev/urandom >block; "
                     f"cairn put {victim} 1 k=block --ranks 1; echo >ready; sleep 600; fi; date +%s.%N; "
                     f"cairn get {victim} restart k | cmp - block; date +%s.%N | tee again",
                     "--retries", 1, **in_slurm(f"c[1-{hosts}]"))
    jobs.await_file("ready", job)
    died = time.time()
    jobs.signal(signal.SIGSTOP, victim)
    jobs.await_file("again", job)
    jobs.signal(signal.SIGKILL, victim)
    (jobs.dir / "again").unlink()
    runs, read = (float(word) - died for word in job.finish().out.split())
    print(f"{victim} falls silent: the command runs after {runs:.2f} s, and has read after {read:.2f} s")


def time_transfers(jobs: Jobs, hosts: int, mib: int, rate: int) -> None:
    slurm = in_slurm(f"c[1-{hosts}]")
    committed = float(jobs.run(f"head -c {mib}M /dev/urandom >block; cairn put bulk 1 k=block --ranks 1; "
                               "cairn status --json >status; date +%s.%N", **slurm).out)
    ended = time.time()
    left = json.loads((jobs.dir / "status").read_text())["drain"]["left_bytes"]
    print(f"from the last commit to the exit: {ended - committed:.2f} s, for {left / rate:.2f} s of bytes")
    times = jobs.run("date +%s.%N; cairn get bulk 1 k >/dev/null; date +%s.%N", **slurm).out
    began, read = map(float, times.split())
    print(f"the next job's read: {read - began:.2f} s, for {(mib << 20) / rate:.2f} s of bytes")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=int, default=16)
    parser.add_argument("--versions", type=int, default=10_000)
    parser.add_argument("--tries", type=int, default=5)
    parser.add_argument("--start-only", action="store_true", help="End after the empty archive")
    parser.add_argument("--jobs", type=int, default=0, help="How many more to run before the last timing")
    parser.add_argument("--mib", type=int, default=512)
    parser.add_argument("--rate", type=int, default=50_000_000)
    parser.add_argument("--address", default="127.0.0.1:9455", help="For the object service")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, jobs_in(Path(folder)) as jobs:
        time_start(jobs, options.hosts, options.tries, "an empty archive")
        if options.start_only:
            return
        for victim in "c1", f"c{options.hosts}":
            time_death(jobs, options.hosts, victim)
        jobs.start(f"echo >small; for run in $(seq {RUNS}); do seq {options.versions // RUNS} | "
                   "xargs -I@ cairn put run$run @ k=small --ranks 1 & done; wait", "--folder", "/dev/shm"
                   ).finish(limit_s=3600)
        time_start(jobs, options.hosts, options.tries, f"{RUNS * len(jobs.versions('run1'))} versions")
        for _ in range(options.jobs):
            jobs.run("true")
        if options.jobs:
            time_start(jobs, options.hosts, options.tries, f"after {options.jobs} more jobs")
        jobs.use_object_service(options.address, options.rate)
        time_transfers(jobs, options.hosts, options.mib, options.rate)


if __name__ == "__main__":
    main()
