"""The load generator. It needs only a client.toml, and knows nothing of faults."""

import contextlib
import tempfile
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from . import credentials
from .client import Client
from .folders import Folders
from .history import Recorder
from .lineage import KEEP, Heirs, Skippers, Unfit, tend
from .readers import Look, Reader, read_versions, saved_versions
from .removals import Removals
from .spools import Spoolers
from .tiers import browse
from .writers import Reusers, Writers

RUNS_EACH = 3
LOOKS = (Reader.watch, Reader.watch, Reader.follow, Reader.analyse, Reader.analyse, Reader.move,
         Reader.intrude)
LINEAGE_LOOKS = (tend, Reader.follow, Reader.analyse, Reader.move)

Worker = Callable[[threading.Event], None]


def runs_of(names: list[str]) -> list[str]:
    return [f"{name}-{number}" for name in names for number in range(RUNS_EACH)]


class Load:
    """Writes the runs NAME-0, NAME-1 and so on, and NAME-lineage, -skips, -unfit, -spool and more.

    All are new. `config` must be an administrator's. `archive` is a file with the cluster's [archive].
    """

    def __init__(self, config: Path, archive: Path, recorder: Recorder, name: str, timeout_s: int):
        self.config = config
        self.archive = archive
        self.recorder = recorder
        self.name = name
        self.lineage = f"{name}-lineage"
        self.skips = f"{name}-skips"
        self.unfit = f"{name}-unfit"
        self.spool = f"{name}-spool"
        self.folders = Folders(f"{name}-folders", config, recorder, timeout_s)
        self.runs = [*runs_of([name]), self.lineage, self.skips, self.unfit, self.spool, self.folders.run]
        self.timeout_s = timeout_s

    def connect(self, config: Path | None = None, env: dict[str, str] | None = None) -> Client:
        return Client(config or self.config, self.recorder, self.timeout_s, env=env)

    def connect_to_archive(self) -> Client:
        return Client(self.config, self.recorder, self.timeout_s, archive=self.archive)

    def workers(self, seed: int, version_bytes: int, peers: list[str],
                issued: credentials.Credentials) -> Iterator[Worker]:
        def reader(look: Look, runs: list[str], name: str, connect: Callable[[], Client]) -> Worker:
            return partial(Reader(runs, f"{seed} {name}", connect).work, look)

        for run in runs_of([self.name]):
            kind = Reusers if run.endswith("-1") else Writers
            yield kind(run, f"{seed} {run}", version_bytes, self.connect, self.recorder).work
        yield Spoolers(self.spool, f"{seed} {self.spool}", version_bytes, self.connect, self.recorder).work
        for number, look in enumerate(LOOKS):
            yield reader(look, runs_of([self.name, *peers]), f"{self.name} {number}", self.connect)

        yield partial(credentials.keep_usable, self.config, issued)
        scoped = partial(self.connect, issued.writer)
        yield Heirs(self.lineage, f"{seed} {self.lineage}", version_bytes, scoped, self.recorder).work
        yield Unfit(self.unfit, f"{seed} {self.unfit}", version_bytes, scoped, self.recorder).work
        for number, tending in enumerate(LINEAGE_LOOKS):
            yield reader(tending, [self.lineage], f"{self.lineage} {number}", scoped)

        yield Skippers(self.skips, f"{seed} {self.skips}", version_bytes, scoped, self.recorder).work
        yield reader(Reader.analyse, [self.skips], self.skips, scoped)

        folders = Folders(self.folders.run, issued.writer, self.recorder, self.timeout_s)
        yield partial(folders.keep_saving, f"{seed} {folders.run}", version_bytes)
        yield partial(folders.keep_restoring, f"{seed} {folders.run} 0", self.archive)
        removals = Removals(f"{self.name}-deleted", issued.writer, self.archive, self.recorder,
                            self.timeout_s)
        yield partial(removals.work, f"{seed} {removals.run}")
        yield reader(browse, [self.runs[0], self.lineage, self.lineage], "archive", self.connect_to_archive)
        for config, trying in ((issued.reader, credentials.meddle), (issued.stranger, credentials.pry)):
            yield reader(trying, runs_of([self.name]), config.name, partial(self.connect, config))
        # No node tells this one of new nodes, so its process must not outlive those of its file.
        outcast = Reader(runs_of([self.name]), f"{seed} revoked", partial(self.connect, issued.revoked))
        yield partial(outcast.work, credentials.pry, most_looks=5)

    @contextlib.contextmanager
    def running(self, seed: int, version_bytes: int, peers: list[str]) -> Iterator[None]:
        """The readers also read the runs of the generators named in `peers`."""
        stop = threading.Event()
        with tempfile.TemporaryDirectory(prefix="cairn-credentials-") as folder:
            issued = credentials.issue(self.config, self.name, Path(folder))
            workers = list(self.workers(seed, version_bytes, peers, issued))
            with ThreadPoolExecutor(len(workers)) as pool:
                futures = [pool.submit(worker, stop) for worker in workers]
                try:
                    yield
                finally:
                    stop.set()
        for future in futures:
            future.result()

    def read(self, run: str, versions: list[int], alone: bool) -> None:
        notes = {"final_alone" if alone else "final": True}
        if run == self.folders.run:
            with ThreadPoolExecutor(3) as pool:
                archive = self.archive if alone else None
                list(pool.map(lambda version: self.folders.restore(version, 1, archive, **notes), versions))
        elif alone:
            read_versions(self.connect_to_archive, run, versions, "archive_open", notes)
        else:
            read_versions(self.connect, run, versions, "open", notes)

    def read_everything(self) -> None:
        """The final read, by new clients. Of a run that is pruned, it asks for the IDs between as well."""
        def read_run(run: str) -> None:
            with contextlib.closing(self.connect()) as client:
                if run == self.lineage:  # The rule must not prune behind this read, where nobody would ask.
                    client.call("retain", run=run, on=False, **KEEP)
                saved = saved_versions(client, run)
            pruned = saved and run in (self.lineage, self.skips)
            self.read(run, list(range(1, saved[-1] + 1)) if pruned else saved, False)

        with ThreadPoolExecutor() as pool:
            list(pool.map(read_run, self.runs))

    def settle(self) -> None:
        """Persists everything and prunes once more. Then reads what is kept from the archive alone."""
        def settle_run(run: str) -> None:
            with contextlib.closing(self.connect()) as client:
                for version in saved_versions(client, run, states=("committed",)):
                    client.call("persist", run=run, version=version)
                if run == self.lineage:
                    client.call("prune", run=run, **KEEP)
                kept = saved_versions(client, run, settled=True)
            self.read(run, kept, True)

        with ThreadPoolExecutor() as pool:
            list(pool.map(settle_run, self.runs))
