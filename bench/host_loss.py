#!/usr/bin/python3
"""Times what a job sees when the coordinator's host is lost. Run it as the command of `cairn job --leader`.

Each rank is a process of `cairn save` or `cairn restore`. The ranks save, restart, and go on saving until a
version fails: cut off the host that this prints meanwhile. All ranks then restart on the other hosts.
Each host prints a line of JSON for each step, with the Unix times of its start and of its ranks' ends.
"""

import argparse
import filecmp
import json
import os
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

RUN = "host-loss"


class Job:
    def __init__(self, args: argparse.Namespace) -> None:
        self.folder: Path = args.folder
        self.hosts = os.environ["CAIRN_HOSTS"].split(",")
        self.me = self.hosts[int(os.environ["CAIRN_HOST_INDEX"])]
        self.ranks: int = args.ranks
        self.files = sorted(args.mesh.resolve().glob("*.npy"))
        self.files_each: int = args.files

    def mine(self) -> range:
        return range(self.hosts.index(self.me), self.ranks, len(self.hosts))

    def files_of(self, rank: int) -> dict[Path, Path]:
        """Each of its files, and the one of which that is a copy."""
        return {self.folder / f"{rank}/{i}.npy": self.files[(rank + i) % len(self.files)]
                for i in range(self.files_each)}

    def fill(self) -> None:
        for rank in self.mine():
            (self.folder / str(rank)).mkdir(parents=True)
            for copy, original in self.files_of(rank).items():
                shutil.copy(original, copy)

    def step(self, token: str, command: str, version: str, *flags: str) -> bool:
        def one(rank: int) -> tuple[float, int, str]:
            done = subprocess.run(
                ["cairn", command, RUN, version, self.folder / str(rank), "--per", "rank", "--job", token,
                 "--rank", str(rank), "--ranks", str(self.ranks), *flags], capture_output=True, text=True)
            return time.time(), done.returncode, done.stderr

        start = time.time()
        with ThreadPoolExecutor(len(self.mine())) as pool:
            ends = sorted(pool.map(one, self.mine()))
        failed = [said for _, code, said in ends if code != 0]
        print(json.dumps({"step": f"{token} {command} {version}", "start": start, "first": ends[0][0],
                          "last": ends[-1][0], "failed": len(failed), "said": failed[:1]}), flush=True)
        return not failed

    def restart(self, token: str) -> None:
        shutil.rmtree(self.folder)
        if not self.step(token, "restore", "restart", "--take-over"):
            sys.exit("the restart failed")
        if not all(filecmp.cmp(copy, original, shallow=False)
                   for rank in self.mine() for copy, original in self.files_of(rank).items()):
            sys.exit("the restart gave wrong bytes")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mesh", type=Path, help="a folder of .npy files")
    parser.add_argument("folder", type=Path, help="a new one on each host, for the ranks' files")
    parser.add_argument("--ranks", type=int, required=True, help="on all hosts together")
    parser.add_argument("--files", type=int, default=200, help="of each rank")
    parser.add_argument("--versions", type=int, default=6, help="at most")
    args = parser.parse_args()
    job = Job(args)
    status = json.loads(subprocess.run(["cairn", "status", "--json"], capture_output=True).stdout)
    doomed = next(node["host"] for node in status["nodes"] if node["node"] == status["coordinator"])
    print(json.dumps({"coordinator": doomed}), flush=True)

    job.fill()
    if not job.step("first", "save", "1", "--step", "1"):
        sys.exit("the first version failed")
    job.restart("healthy")
    if all(job.step("healthy", "save", str(n), "--step", str(n)) for n in range(2, args.versions + 1)):
        sys.exit("no version failed")
    job.hosts.remove(doomed)
    if job.me != doomed:
        job.restart("after")
    shutil.rmtree(job.folder)


if __name__ == "__main__":
    main()
