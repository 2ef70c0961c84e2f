"""The load generator. It needs only a client.toml, and knows nothing of faults."""

import contextlib
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .client import Client
from .history import Recorder
from .lineage import Heirs, tend
from .readers import Reader, read_everything
from .writers import Writers

RUNS_EACH = 3
LOOKS = (Reader.watch, Reader.watch, Reader.follow, Reader.analyse, Reader.analyse, Reader.move)
LINEAGE_LOOKS = (tend, Reader.follow, Reader.analyse, Reader.move)


def runs_of(names: list[str]) -> list[str]:
    return [f"{name}-{number}" for name in names for number in range(RUNS_EACH)]


class Load:
    """Writes the runs NAME-0, NAME-1 and so on, and NAME-lineage, which must be new."""

    def __init__(self, config: Path, recorder: Recorder, name: str, timeout_s: int):
        self.config = config
        self.recorder = recorder
        self.name = name
        self.lineage = f"{name}-lineage"
        self.timeout_s = timeout_s

    def connect(self) -> Client:
        return Client(self.config, self.recorder, self.timeout_s)

    @contextlib.contextmanager
    def running(self, seed: int, version_bytes: int, peers: list[str]) -> Iterator[None]:
        """The readers also read the runs of the generators named in `peers`."""
        stop = threading.Event()
        with ThreadPoolExecutor(RUNS_EACH + len(LOOKS) + 1 + len(LINEAGE_LOOKS)) as pool:
            workers = []
            for run in runs_of([self.name]):
                writers = Writers(run, f"{seed} {run}", version_bytes, self.connect, self.recorder)
                workers.append(pool.submit(writers.work, stop))
            for number, look in enumerate(LOOKS):
                reader = Reader(runs_of([self.name, *peers]), f"{seed} {self.name} {number}", self.connect)
                workers.append(pool.submit(reader.work, look, stop))
            heirs = Heirs(self.lineage, f"{seed} {self.lineage}", version_bytes, self.connect, self.recorder)
            workers.append(pool.submit(heirs.work, stop))
            for number, tending in enumerate(LINEAGE_LOOKS):
                reader = Reader([self.lineage], f"{seed} {self.lineage} {number}", self.connect)
                workers.append(pool.submit(reader.work, tending, stop))
            try:
                yield
            finally:
                stop.set()
        for worker in workers:
            worker.result()

    def read_everything(self) -> None:
        with ThreadPoolExecutor() as pool:
            runs = [*runs_of([self.name]), self.lineage]
            list(pool.map(lambda run: read_everything(self.connect, run), runs))
