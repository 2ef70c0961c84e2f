"""Runs `cairn job` as a user would, with one folder for its archive, its nodes' disks and its work."""

import contextlib
import json
import os
import signal
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from faults.cluster import BIN, Command, wait_for

LAUNCHERS = Path(__file__).with_name("launchers")
SCHEDULERS = ("SLURM", "PBS_", "LSB_", "FLUX_", "CAIRN_CONFIG")


class Jobs:
    def __init__(self, folder: Path):
        self.dir = folder
        self.disk = folder / "disk"
        self.disk.mkdir()
        self.archive = str(folder / "archive")
        self.env = {name: value for name, value in os.environ.items() if not name.startswith(SCHEDULERS)}
        self.env |= {"PATH": f"{BIN}:{LAUNCHERS}:{os.environ['PATH']}", "HOME": str(folder),
                     "TMPDIR": str(self.disk)}
        self.commands: list[Command] = []

    def spawn(self, *words: object, **variables: str) -> Command:
        argv = ["env", "-C", str(self.dir), *map(str, words)]
        self.commands.append(Command(argv, self.env | variables))
        return self.commands[-1]

    def start(self, script: str, *flags: object, **variables: str) -> Command:
        return self.spawn("cairn", "job", "--archive", self.archive, "--interface", "lo", "--timeout", "3m",
                          *flags, "--", "bash", "-euc", script, **variables)

    def run(self, script: str, *flags: object, code: int | None = 0, **variables: Any) -> Command:
        return self.start(script, *flags, **variables).finish(code)

    def cairn(self, *words: object, code: int | None = 0) -> Command:
        """A command outside any job."""
        return self.spawn("cairn", *words, "--archive", self.archive, "--timeout", "3m").finish(code)

    def versions(self, run: str = "sim") -> dict[int, dict[str, Any]]:
        """The readable ones."""
        listed = json.loads(self.cairn("ls", run, "--json", code=None).out or "[]")
        return {one["version"]: one for one in listed if one["state"] in ("committed", "persisted")}

    def await_file(self, name: str, job: Command) -> str:
        def is_there() -> str:
            assert job.running or (self.dir / name).exists(), job.finish(None).err
            return (self.dir / name).read_text()

        return wait_for(name, is_there, period_s=0.02)

    def processes(self, host: str | None = None) -> list[int]:
        """The agents and nodes of this folder's jobs."""
        found = []
        for entry in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                words = (entry / "cmdline").read_text().split("\0")
                variables = (entry / "environ").read_text().split("\0")
                wanted = {f"HOME={self.dir}", *([f"SLURMD_NODENAME={host}"] if host else [])}
                ours = words[1:3] in (["job", "--join"], ["node", "--config"]) or "--leader" in words
                if ours and wanted <= set(variables):
                    found.append(int(entry.name))
        return found

    def signal(self, number: int, host: str | None = None) -> None:
        for process in self.processes(host):
            with contextlib.suppress(ProcessLookupError):
                os.kill(process, number)

    def check_clean(self) -> None:
        assert not self.processes() and not list(self.disk.iterdir())
        assert not [*self.dir.glob("archive/job-*"), *self.dir.glob(".cache/cairn/*/*")]

    def use_object_service(self, address: str, bytes_per_s: int) -> None:
        (self.dir / "objects/cairn").mkdir(parents=True)
        self.archive = "s3://cairn/melt"
        self.env |= {"AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "secret",
                     "AWS_ENDPOINT_URL": f"http://{address}", "AWS_REGION": "us-east-1"}
        self.spawn("cairn-object-service", "--folder", "objects", "--listen", address, "--rate", bytes_per_s)

    def set_archive(self, *settings: str) -> None:
        self.spawn("cairn-object-service", "fault", "--endpoint", self.env["AWS_ENDPOINT_URL"],
                   *settings).finish()


def in_slurm(hosts: str) -> dict[str, Any]:
    return {"SLURM_JOB_ID": "7", "SLURM_JOB_NODELIST": hosts}


@contextlib.contextmanager
def jobs_in(folder: Path) -> Iterator[Jobs]:
    jobs = Jobs(folder)
    try:
        yield jobs
    finally:
        for command in jobs.commands:
            command.kill()
        jobs.signal(signal.SIGKILL)
