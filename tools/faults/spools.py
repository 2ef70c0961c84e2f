"""Jobs whose versions pass through a spool, on a host that dies when that is full."""

import contextlib
import itertools
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path

from .client import Client, Job
from .history import Recorder
from .writers import Writers

SPOOL_BYTES = 1 << 20


def spool_files(job: Job, folder: Path) -> list[Path]:
    """They have no names, but their owner can reach them through its processes."""
    found = []
    for rank in job.ranks:
        with contextlib.suppress(FileNotFoundError):
            for link in Path(f"/proc/{rank.process.pid}/fd").iterdir():
                with contextlib.suppress(FileNotFoundError):
                    if link.readlink().parent == folder:
                        found.append(link)
    return found


def spool_bytes(job: Job, folder: Path) -> int:
    total = 0
    for file in spool_files(job, folder):
        with contextlib.suppress(FileNotFoundError):
            total += file.stat().st_size
    return total


class Spoolers(Writers):
    def __init__(self, run: str, seed: str, version_bytes: int, connect: Callable[..., Client],
                 recorder: Recorder):
        super().__init__(run, seed, version_bytes, connect, recorder)
        self.connect_with = connect

    def work(self, stop: threading.Event) -> None:
        with tempfile.TemporaryDirectory(prefix="cairn-spool-") as folder:
            env = {"CAIRN_SPOOL": folder, "CAIRN_SPOOL_SIZE": str(SPOOL_BYTES)}
            for number in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
                self.job = Job(self.run, f"job-{number}", [self.connect_with(env=env) for _ in range(2)])
                if self.restart() and self.plain() and self.plain():
                    self.lose_the_host(Path(folder))
                self.job.close()
                stop.wait(2)

    def fill(self, version: int, attempt: int = 0, who: list[int] | None = None) -> bool:
        """Puts enough for some of it to pass through the disk."""
        return (super().fill(version, attempt, who)
                and self.step("put", version, attempt, [0], sizes={"large": 3 * SPOOL_BYTES}))

    def lose_the_host(self, folder: Path) -> None:
        if version := self.start_doomed("kill"):
            puts = [self.job.send(rank, "put", version=version, sizes={f"{rank}/more": 2 * SPOOL_BYTES})
                    for rank in range(2)]
            while not (full := spool_bytes(self.job, folder) >= SPOOL_BYTES):
                if all(put.done() for put in puts):
                    break
                time.sleep(0.002)
            self.job.kill()
            if full:
                self.recorder.note("full_spool", run=self.run, version=version)
