"""A job's buffer or a site's cluster, as one of several that want an archive. Each is on one host."""

import contextlib
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import Future
from pathlib import Path
from typing import Any

from .client import Client, Job
from .cluster import BIN, ROOT, wait_for
from .history import Call, Recorder
from .holder_rules import LATER_ONES, RUNS
from .hosts import HostedCluster, address_of

TIMEOUT_S = 15
COMMAND = 'cp "$CAIRN_CONFIG" c$$ && mv c$$ client.toml; until [ -e stop ]; do sleep 0.05; done'


class Tenant(Client):
    """Its calls name the holder that they go to."""

    def __init__(self, holder: "Holder"):
        super().__init__(holder.dir / "client.toml", holder.recorder, TIMEOUT_S)
        self.holder = holder.name

    def send(self, op: str, **args: Any) -> Future[Call]:
        return super().send(op, holder=self.holder, **args)


class Holder:
    def __init__(self, network: HostedCluster, recorder: Recorder, name: str, host: int, url: str, seed: int):
        self.network = network
        self.recorder = recorder
        self.name = name
        self.host = host
        self.url = url
        self.random = random.Random(f"{seed} {name}")
        self.dir = network.dir / name
        self.dir.mkdir()
        self.log = network.dir / "logs" / f"{name}.log"
        self.nodes = random.Random(seed if isinstance(self, Site) else self.random.random()).choice([4, 5, 7])
        self.parity = 3 if self.nodes == 7 else 2
        self.started: list[subprocess.Popen[bytes]] = []
        self.gone = threading.Event()
        self.threads: list[threading.Thread] = []
        self.clients: list[Client] = []
        self.commits = 0

    def spawn(self, *words: object, log: Path | None = None, **variables: str) -> subprocess.Popen[bytes]:
        env = {**self.network.env, "FAULTS_HOLDER": self.name, "HOME": str(self.network.dir), **variables}
        with (log or self.log).open("a") as out:
            self.started.append(subprocess.Popen(
                [*self.network.on_host(self.host), BIN / "cairn", *map(str, words)], cwd=self.dir, env=env,
                stdin=subprocess.DEVNULL, stdout=out, stderr=out, start_new_session=True))
        return self.started[-1]

    def signal(self, number: int, *variables: str) -> int:
        """To its processes that have those too. Returns their count."""
        wanted, count = {f"FAULTS_HOLDER={self.name}", *variables}, 0
        for entry in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if wanted <= set((entry / "environ").read_text().split("\0")):
                    os.kill(int(entry.name), number)
                    count += 1
        return count

    def kill(self) -> None:
        self.signal(signal.SIGSTOP)  # So that none tidies up after another.
        wait_for("its processes to end", lambda: not self.signal(signal.SIGKILL), period_s=0.01)
        for process in self.started:
            process.wait()

    def launch(self, accepts: bool, even_if_paused: bool) -> subprocess.Popen[bytes]:
        """Returns the command that asks for the archive."""
        raise NotImplementedError

    def serves(self, command: subprocess.Popen[bytes]) -> bool:
        raise NotImplementedError

    def compete(self, accepts: bool, even_if_paused: bool, killed_after_s: float | None) -> bool:
        """Returns whether it has the archive, and then it is under load."""
        record = self.recorder.sent("holder", {
            "holder": self.name, "kind": type(self).__name__, "parity": self.parity, "accepts": accepts,
            "even_if_paused": even_if_paused})
        end = time.monotonic() + (killed_after_s or float("inf"))
        command = self.launch(accepts, even_if_paused)
        wait_for("a verdict", lambda: self.serves(command) or command.poll() is not None
                 or time.monotonic() > end, period_s=0.01)
        if not (serves := self.serves(command)) and command.poll() is None:
            self.recorder.sent("out", {"holder": self.name, "how": "dead"})
            self.kill()
        self.recorder.got(*record, {"result": {"serves": serves, "code": command.poll(),
                                               "said": self.log.read_text()}})
        for run in RUNS if serves else []:
            self.threads.append(threading.Thread(target=self.load, args=(run,), daemon=True))
            self.threads[-1].start()
        return serves

    def load(self, run: str) -> None:
        """It keeps trying whatever becomes of the holder, so one that was replaced has its chance to lie."""
        draw, number = random.Random(f"{self.random.random()} {run}"), 0
        ranks: list[Client] = [Tenant(self) for _ in range(draw.randint(1, 2))]
        self.clients += ranks
        while not self.gone.wait(0.1):
            job, number = Job(run, f"{self.name}-{number}", ranks), number + 1
            ranks[0].call("newest", run=run)
            listed = ranks[0].call("versions", run=run)
            if listed.ok or listed.error == "not_found":
                self.write(job, draw, max((info["version"] for info in listed.result or []), default=0))

    def write(self, job: Job, draw: random.Random, version: int) -> None:
        def step(op: str, who: list[int] | None = None, **args: Any) -> bool:
            return all(call.ok for call in job.step(op, who, **args))

        restarts = job.step("restart", take_over=True)
        if not all(call.ok for call in restarts):
            return
        if last := restarts[0].result:
            step("read", [0], version=last["version"], job=last["job"], attempt=last["attempt"])
        elif job.run in LATER_ONES and not step("retain" if job.run == "kept" else "drain", [0], on=True,
                                                keep_last=LATER_ONES["kept"], keep_every=0, every=0):
            return
        written: list[int] = []
        while len(written) < 30 and not self.gone.wait(draw.uniform(0, 0.5)):
            version += 1
            base = {"base": last["version"], "base_job": last["job"]} if last and draw.random() < 0.3 else {}
            sizes = {draw.choice(["noise", "field"]): draw.choice([8, 80_000, 400_000])}
            if not (step("begin", version=version, **base) and step("put", version=version, sizes=sizes)
                    and step("finish", version=version) and step("wait", version=version)):
                return
            self.commits += 1
            last = {"version": version, "job": job.token}
            written.append(version)
            step("is-persisted", [0], version=draw.choice(written[-8:]))
            if draw.random() < 0.05:
                step("mark", [0], version=version, mark="pinned")

    def close(self) -> None:
        self.recorder.sent("out", {"holder": self.name, "how": "dead"})
        self.gone.set()
        self.kill()
        while any(thread.is_alive() for thread in self.threads):
            for client in self.clients:
                client.kill()
            time.sleep(0.05)
        for client in self.clients:
            client.kill()
            client.close()
        shutil.rmtree(self.dir)


class JobBuffer(Holder):
    """Its hosts come from a stand-in for Slurm."""

    def launch(self, accepts: bool, even_if_paused: bool) -> subprocess.Popen[bytes]:
        flags = [*["--accept-loss"] * accepts, *["--even-if-paused"] * even_if_paused]
        return self.spawn(
            "job", "--archive", self.url, "--folder", self.dir, "--interface", "eth0", "--tls", "off",
            "--capacity", "256MiB", "--parity", self.parity, *flags, "--", "sh", "-c", COMMAND,
            PATH=f"{ROOT}/tests/system/launchers:{os.environ['PATH']}", SLURM_JOB_ID=self.name[1:],
            SLURM_JOB_NODELIST=f"c[1-{self.nodes}]")

    def serves(self, command: subprocess.Popen[bytes]) -> bool:
        return (self.dir / "client.toml").exists()

    def await_exit(self) -> None:
        record = self.recorder.sent("job_exit", {"holder": self.name})
        wait_for("the job's end", lambda: self.started[0].poll() is not None)
        self.recorder.got(*record, {"result": {"code": self.started[0].poll(), "said": self.log.read_text()}})


class Site(Holder):
    """All but the first start on empty folders with the first's configuration, and recover."""

    def launch(self, accepts: bool, even_if_paused: bool) -> subprocess.Popen[bytes]:
        first, address = self.network.dir / "first", address_of(self.host)
        if is_first := not first.exists():
            hosts = ",".join(f"{address}:{7420 + 10 * node}" for node in range(self.nodes))
            self.network.run("init", first, "--hosts", hosts, "--folder", first, "--capacity", "256MiB",
                             "--parity", self.parity, "--archive", self.url, "--tls", "off")
        for name in "cluster.toml", "client.toml":
            text = (first / name).read_text().replace(f"{address_of(0)}:", f"{address}:")
            (self.dir / name).touch(0o600)
            (self.dir / name).write_text(text.replace(f"{first}/", f"{self.dir}/"))
        self.start_nodes()
        words = ["wait"] if is_first else ["recover", "--yes", *["--even-if-paused"] * even_if_paused]
        return self.spawn(*words, "--config", "cluster.toml", "--timeout", "2m")

    def start_nodes(self) -> None:
        for node in range(self.nodes):
            self.spawn("node", "--node", node, "--config", "cluster.toml",
                       log=self.log.with_suffix(f".{node}"))

    def serves(self, command: subprocess.Popen[bytes]) -> bool:
        return command.poll() == 0
