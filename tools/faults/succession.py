"""Chains of jobs, and rival clusters: one holder of an archive after another comes to some end under load."""

import contextlib
import itertools
import os
import random
import shutil
import signal
import subprocess
import time
from argparse import Namespace
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from . import history, holder_rules
from .client import Client
from .cluster import wait_for
from .holders import Holder, JobBuffer, Site
from .hosts import ARCHIVE_PORT, HUB, HostedCluster
from .power import Disk
from .readers import read_versions, saved_versions

HOSTS = 4
TROUBLES = ("none", "pause", "pause", "cut-from-archive", "isolate")  # It lives through these.
SITE_ENDS = (*TROUBLES, "kill-all", "kill-all", "crash", "crash")
JOB_ENDS = (*TROUBLES, "clean", "term", "kill", "kill-all", "kill-all", "kill-closing", "kill-closing",
            "lose-host", "lose-hosts")


class Succession:
    def __init__(self, network: HostedCluster, recorder: history.Recorder, args: Namespace):
        self.network = network
        self.recorder = recorder
        self.seed = args.seed
        self.random = random.Random(args.seed)
        self.jobs = args.command == "chain"
        self.disk = Disk(network.dir / "mount", 2 << 30) if args.directory else None
        self.url = str(self.disk.folder / "archive") if self.disk else "s3://cairn"
        self.archive = network.dir / "archive.toml"
        self.endpoint = f"http://{HUB}:{ARCHIVE_PORT}"
        self.archive.write_text(f'[archive]\nurl = "{self.url}"\n' + ("" if self.disk else 'tls = "off"\n'))
        network.env.update(AWS_ENDPOINT_URL=self.endpoint, AWS_REGION="us-east-1")
        os.environ.update(network.env)
        network.start_archive()
        self.names = (f"h{number}" for number in itertools.count(1))
        self.living: list[Holder] = []

    def set_rate(self, bytes_per_s: int) -> None:
        self.network.run("fault", "--endpoint", self.endpoint, f"rate={bytes_per_s}",
                         program="cairn-object-service")

    def new_holder(self) -> Holder:
        free = sorted(set(range(HOSTS)) - {holder.host for holder in self.living})
        name = next(self.names)
        host, kind = 0 if name == "h1" else self.random.choice(free), JobBuffer if self.jobs else Site
        self.living.append(kind(self.network, self.recorder, name, host, self.url, self.seed))
        return self.living[-1]

    def dismiss(self, holder: Holder) -> None:
        holder.close()
        self.living.remove(holder)

    def contest(self, paused: bool = False) -> Holder | None:
        """One or two try for the archive, and some are killed as they do."""
        def compete(holder: Holder) -> bool:
            draw = holder.random
            accepts = not self.jobs or draw.random() < 0.7
            time.sleep(draw.choice([0, 0, draw.uniform(0, 10)]) if len(rivals) > 1 else 0)
            death_s = draw.choice([draw.uniform(0.01, 2), draw.uniform(9, 14)]) + (0 if self.jobs else 3)
            return holder.compete(accepts, accepts and paused and draw.random() < 0.6,
                                  death_s if draw.random() < 0.3 else None)

        rivals = [self.new_holder() for _ in range(self.random.choice([1, 2]))]
        with ThreadPoolExecutor() as pool:
            won = [holder for holder, serves in zip(rivals, list(pool.map(compete, rivals))) if serves]
        for holder in set(rivals) - set(won[-1:]):
            self.dismiss(holder)
        return won[-1] if won else None

    @contextlib.contextmanager
    def troubled(self, holder: Holder, end: str) -> Iterator[None]:
        """No cut parts a host from an archive that is a directory."""
        how = {"crash": "dead", "isolate": "cut-off" if self.disk else "isolated"}.get(end, end)
        out = self.recorder.sent("out", {"holder": holder.name, "how": how})
        with contextlib.ExitStack() as mend:
            if end == "pause":
                holder.signal(signal.SIGSTOP)
                mend.callback(holder.signal, signal.SIGCONT)
            elif end == "crash":
                assert isinstance(holder, Site)
                self.cut_power(holder)
                mend.callback(holder.start_nodes)
            elif end != "none":
                mend.enter_context(self.network.cut(holder.host, *(
                    ("all", "all") if end == "isolate" else ("archive", None))))
            time.sleep(self.random.uniform(0, 5))
            yield
        self.recorder.got(*out, {})

    def cut_power(self, holder: Holder) -> None:
        """An archive that is a directory loses its power too."""
        holder.signal(signal.SIGSTOP)
        if self.disk:
            self.disk.cut()
        holder.kill()
        if self.disk:
            self.recorder.note("evidence", archive_cuts=1, dropped_writes=self.disk.return_after_cut())

    def commits(self, holder: Holder, limit_s: float) -> bool:
        before = holder.commits
        with contextlib.suppress(TimeoutError):
            return wait_for("commits", lambda: holder.commits > before + 3, limit_s)
        return False

    def challenge(self, holder: Holder, end: str) -> Holder | None:
        """A successor that was killed may have won first, if it was allowed to. Then nobody serves."""
        with self.troubled(holder, end):
            successor = self.contest(paused=end == "pause")
        may_be_replaced = end in ("pause", "isolate", "crash")
        if not successor and self.commits(holder, 20 if may_be_replaced else 180):
            return holder
        if not (successor or may_be_replaced):
            raise TimeoutError(f"{holder.name} does not commit after {end}")
        time.sleep(12 if successor else 0)
        self.dismiss(holder)
        return successor

    def end(self, holder: Holder, end: str) -> None:
        if end.startswith("lose"):
            assert isinstance(holder, JobBuffer)
            count = holder.parity - 1 if end == "lose-host" else holder.parity + 1
            self.recorder.note("hosts_lost", holder=holder.name, beyond_parity=count >= holder.parity)
            for host in self.random.sample(range(1, holder.nodes + 1), count):
                holder.signal(signal.SIGKILL, f"SLURMD_NODENAME=c{host}")
            time.sleep(self.random.uniform(0, 5))
        self.recorder.sent("out", {"holder": holder.name, "how": "dead"})
        if isinstance(holder, JobBuffer) and end != "kill-all":
            if end in ("term", "kill"):
                holder.started[0].send_signal(signal.SIGTERM if end == "term" else signal.SIGKILL)
            else:
                (holder.dir / "stop").touch()
            if end == "kill-closing":
                time.sleep(self.random.uniform(0, self.random.choice([0.4, 3])))
                self.cut_power(holder)
            # The load is not the job's command, and goes on. A slow archive would never catch up with it.
            with contextlib.suppress(subprocess.TimeoutExpired):
                holder.started[0].wait(10)
            self.set_rate(0)
            holder.await_exit()
            time.sleep(self.random.uniform(0, 2) if end == "kill" else 0)
        else:
            self.cut_power(holder)
        self.dismiss(holder)

    def read_archive(self, most: int | None) -> None:
        def connect() -> Client:
            return Client(self.archive, self.recorder, 60, archive=self.archive)

        for run in holder_rules.RUNS:
            with contextlib.closing(connect()) as client:
                versions = saved_versions(client, run, op="archive_versions", final=most is None)
            read_versions(connect, run, versions[-most:] if most else versions, "archive_open",
                          {"final": most is None})

    def find_holder(self) -> Holder:
        for _ in range(20):
            if holder := self.contest():
                return holder
        raise TimeoutError("nobody gets the archive")

    def run(self, faults: int) -> None:
        """The load writes more than the slower of the archive's rates."""
        holder: Holder | None = self.new_holder()
        assert holder and holder.compete(False, False, None), "the first holder did not start"
        for number in range(faults + 1):
            holder = holder or self.find_holder()
            self.set_rate(self.random.choice([1_000_000, 2_000_000, 0]))
            if not self.commits(holder, 180):
                raise TimeoutError(f"{holder.name} does not commit")
            time.sleep(self.random.uniform(0, self.random.choice([3, 15])))
            end = self.random.choice(JOB_ENDS if self.jobs else SITE_ENDS) if number < faults else "clean"
            fault = self.recorder.sent("fault", {"kind": end, "holder": holder.name})
            if end in (*TROUBLES, "crash"):
                holder = self.challenge(holder, end)
            else:
                self.end(holder, end)
                holder = None
                self.set_rate(0)
                self.read_archive(6 if number < faults else None)
            self.recorder.got(*fault, {})


def instance(args: Namespace) -> bool:
    recorder, problems = history.Recorder(args.dir / "history.jsonl"), []
    with contextlib.closing(HostedCluster(args.dir, HOSTS, False)) as network:
        succession = Succession(network, recorder, args)
        try:
            succession.run(args.faults)
        except TimeoutError as error:
            problems.append(f"no progress: {error}")
        finally:
            for holder in list(succession.living):
                succession.dismiss(holder)
    problems += network.crashes()
    for problem in problems:
        print(problem)
    if passed := holder_rules.report(history.load([args.dir / "history.jsonl"])) and not problems:
        shutil.rmtree(args.dir / "archive")
        (args.dir / "mount.img").unlink(missing_ok=True)
    return passed
