"""Jobs of programs that know nothing of Cairn, with and without `cairn exec`."""

import functools
import os
import subprocess
import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import pytest

from faults.cluster import BIN, PATIENCE_S, Cluster

PROGRAMS = Path(__file__).with_name("unchanged")
preloadable = pytest.mark.skipif("-fsanitize" in (BIN.parent / "compile_commands.json").read_text(),
                                 reason="other programs cannot load a library that needs a sanitizer")

# This host only, by shared memory and loopback, with any number of ranks on any number of cores.
OPEN_MPI = {"plm": "isolated", "pml": "ob1", "btl": "self,vader", "btl_vader_single_copy_mechanism": "none",
            "oob_tcp_if_include": "lo", "mpi_yield_when_idle": "1", "odls_base_sigkill_timeout": "0"}
ENVIRONMENT = {f"OMPI_MCA_{name}": value for name, value in OPEN_MPI.items()} | {
    "UCX_TLS": "self,posix", "OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
ON_NFS = os.environ.get("CAIRN_ON_HOST", "").split()  # See tests/nfs/run.sh.
LAUNCHERS = {
    "openmpi": ["mpirun.openmpi", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "--host",
                "localhost"],
    "mpich": ["mpirun.mpich", "-launcher", "fork", "-hosts", "127.0.0.1", "-localhost", "127.0.0.1"],
}


@dataclass
class Site:
    """A working folder, and the run that its jobs write."""

    cluster: Cluster
    run: str
    folder: Path
    mpi: str = "openmpi"
    env: Mapping[str, str] = field(default_factory=dict)
    on_host: Sequence[object] = ()  # What starts each rank's command.
    meanwhile: Callable[[], object] = field(default=lambda: None)  # What the test does while a job runs.
    code: int = 0  # The last job's.
    was_slow: bool = False  # A job took 2 s or more from MPI_Init on.

    def __post_init__(self) -> None:
        self.folder.mkdir(exist_ok=True)

    def launch(self, ranks: int, *argv: object, succeeds: bool | None = True, **env: str) -> str:
        """Returns all that the job printed."""
        words = [*LAUNCHERS[self.mpi], "-n", str(ranks), *map(str, [*self.on_host, *argv])]
        (began := self.folder.with_name(f"{self.folder.name}.began")).unlink(missing_ok=True)
        env = {**self.cluster.env, **ENVIRONMENT, **self.env, **env, "BEGAN": str(began)}
        with subprocess.Popen(words, env=env, cwd=self.folder, text=True, stdin=subprocess.DEVNULL,
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as job:
            try:
                self.meanwhile()
                output, _ = job.communicate(timeout=PATIENCE_S)
            finally:
                job.terminate()  # Unlike a kill, this lets mpirun end its ranks.
        self.code = job.returncode
        self.was_slow |= began.exists() and time.time() - began.stat().st_mtime >= 2
        assert succeeds in (None, job.returncode == 0), output
        return output

    def exec(self, ranks: int, flags: Sequence[object], *argv: object, succeeds: bool | None = True,
             **env: str) -> str:
        command = [*ON_NFS, BIN / "cairn", "exec", self.run, *flags, "--", *argv]
        return self.launch(ranks, *command, succeeds=succeeds, **env)

    def saved(self) -> list[int]:
        """The IDs of the committed versions."""
        listing = self.cluster.run("ls", self.run, code=None)
        if listing.code == 3:
            return []
        return [version["version"] for version in self.cluster.json("ls", self.run)
                if version["state"] in ("committed", "persisted")]

    def fit(self) -> list[int]:
        saved = self.saved()
        listed = self.cluster.json("ls", self.run) if saved else []
        return [one["version"] for one in listed if one["version"] in saved and not one["unfit"]]

    def files(self, version: int) -> dict[str, bytes]:
        target = self.folder.with_name(f"{self.folder.name}-{version}")
        if not target.exists():
            self.cluster.run("restore", self.run, version, target)
        return files_in(target)

    def unsaved(self) -> dict[str, bytes]:
        """The files that jobs have given back."""
        folders = self.folder.glob(".cairn-extra-*/unsaved")
        return {name: data for folder in folders for name, data in files_in(folder).items()}

    def afresh(self) -> "Site":
        """With another run and folder."""
        return Site(self.cluster, f"{self.run}-2", self.folder.with_name(f"{self.folder.name}-again"))

    def left(self) -> list[str]:
        """All that is in the folder."""
        return sorted(os.listdir(self.folder))


@pytest.fixture
def site(shared: Cluster, run: str, tmp_path: Path) -> Site:
    return Site(shared, run, tmp_path / "job")


def needs_no_stall(test: Callable[..., None]) -> Callable[..., None]:
    """For a program whose calls must come within 2 s of each other, as a busy host may not let them.

    A failure counts at once if no job was slow enough for that, and otherwise if it comes three times.
    """
    @functools.wraps(test)
    def judged(site: Site, **others: Any) -> None:
        for _ in range(2):
            try:
                return test(site=site, **others)
            except AssertionError:
                if not site.was_slow:
                    raise
            site = site.afresh()
        test(site=site, **others)
    return judged


def complaints(output: str) -> list[str]:
    """Cairn's messages, but for the one that lists a first checkpoint."""
    return [line for line in output.splitlines() if "cairn: " in line and "the first checkpoint" not in line]


def compiled(site: Site, name: str) -> Path:
    program = site.folder.with_name(name)
    subprocess.run([f"mpicc.{site.mpi}", PROGRAMS / f"{name}.c", "-o", program], check=True)
    return program


def files_in(folder: Path, start: str = "") -> dict[str, bytes]:
    named = {str(file.relative_to(folder)): file for file in folder.rglob("*") if file.is_file()}
    return {name: file.read_bytes() for name, file in named.items() if name.startswith(start)}
