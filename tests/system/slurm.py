"""A real Slurm on this host: its own munged, slurmctld and slurmds, all in one folder and on free ports."""

import contextlib
import os
import pwd
import shutil
import socket
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

from faults.cluster import BIN, NO_SLURM, Command, wait_for

NODES = ["n0", "n1", "n2", "n3"]
CORES = 4  # What each node claims to have.
OPEN_MPI = {"OMPI_ALLOW_RUN_AS_ROOT": "1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1",
            "OMPI_MCA_plm_rsh_agent": "false", "OMPI_MCA_oob_tcp_if_include": "lo",
            "OMPI_MCA_rmaps_base_oversubscribe": "1", "OMPI_MCA_hwloc_base_binding_policy": "none"}


class Slurm:
    """KillOnBadExit is set, as at many sites. Jobs run in `work`, and find cairn on their PATH."""

    def __init__(self, folder: Path, env: dict[str, str]):
        self.dir = folder
        self.work = folder / "work"
        self.work.mkdir()
        self.env = {name: value for name, value in env.items() if not name.startswith(("SLURM", "SBATCH"))}
        self.env |= OPEN_MPI | {"SLURM_CONF": str(folder / "slurm.conf"), "TMPDIR": str(folder),
                                "PATH": f"{BIN}:{env['PATH'].replace(NO_SLURM, '')}:/usr/sbin"}
        # The daemons can be kept to one address only if it is that of the host's name: loopback on Debian.
        self.address = socket.gethostbyname(socket.gethostname())
        self.daemons: list[subprocess.Popen[bytes]] = []
        self.commands: list[Command] = []
        self.ports = contextlib.ExitStack()

    def free_port(self) -> int:
        """No other test is given it while it is held, but a daemon can listen on it."""
        holder = self.ports.enter_context(socket.socket())
        holder.bind((self.address, 0))
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        return int(holder.getsockname()[1])

    def configuration(self) -> str:
        user = pwd.getpwuid(os.getuid()).pw_name
        state = self.dir / "state"
        return "\n".join([
            "ClusterName=test", f"SlurmctldHost={socket.gethostname().partition('.')[0]}({self.address})",
            f"SlurmctldPort={self.free_port()}", "CommunicationParameters=NoCtldInAddrAny,NoInAddrAny",
            f"SlurmUser={user}", f"SlurmdUser={user}", f"AuthInfo=socket={self.dir}/munge",
            f"StateSaveLocation={state}", f"SlurmdSpoolDir={state}/%n", f"SlurmctldPidFile={state}/pid",
            f"SlurmdPidFile={state}/%n.pid", f"SlurmdLogFile={self.dir}/%n.log", "MailProg=/bin/true",
            "ProctrackType=proctrack/linuxproc", "TaskPlugin=task/none", "MpiDefault=none",
            "SelectType=select/cons_tres", "SelectTypeParameters=CR_CPU", "SlurmdParameters=config_overrides",
            "SchedulerParameters=batch_sched_delay=0,sched_min_interval=0,sched_interval=1",
            "MessageTimeout=90", "ReturnToService=2", "KillOnBadExit=1",
            *(f"NodeName={node} NodeAddr={self.address} Port={self.free_port()} CPUs={CORES}"
              for node in NODES),
            "PartitionName=all Nodes=ALL Default=YES", ""])

    def start_daemon(self, *argv: str) -> None:
        with (self.dir / f"{argv[0]}.log").open("a") as log:
            self.daemons.append(subprocess.Popen(
                ["setpriv", "--pdeathsig", "KILL", *argv], env=self.env, cwd=self.dir,
                stdin=subprocess.DEVNULL, stdout=log, stderr=log))

    def ask(self, *argv: str) -> str:
        assert all(daemon.poll() is None for daemon in self.daemons), "a daemon has ended"
        return self.run(*argv, code=None).text

    def start(self) -> None:
        """It knows of no earlier job, so the next one is job 1."""
        shutil.rmtree(self.dir / "state", ignore_errors=True)
        for node in NODES:
            (self.dir / "state" / node).mkdir(parents=True)
        (self.dir / "slurm.conf").write_text(self.configuration())
        (self.dir / "key").write_bytes(os.urandom(128))
        (self.dir / "key").chmod(0o600)
        self.start_daemon("munged", "--foreground", "--force", f"--socket={self.dir}/munge",
                          *(f"--{name}-file={self.dir}/{name}" for name in ("key", "pid", "seed")))
        wait_for("munged", lambda: self.ask("munge", "--no-input", f"--socket={self.dir}/munge"))
        self.start_daemon("slurmctld", "-D")
        wait_for("slurmctld", lambda: "UP" in self.ask("scontrol", "ping"))
        for node in NODES:
            self.start_daemon("slurmd", "-D", "-N", node)
        wait_for("the nodes", self.idle)

    def idle(self) -> bool:
        return self.ask("sinfo", "-hNo", "%t").split() == ["idle"] * len(NODES)

    def stop(self) -> None:
        try:
            if len(self.daemons) == 2 + len(NODES):
                self.ask("scancel", "--partition", "all")
                wait_for("the jobs to end", self.idle)
        finally:
            for process in [*(command.process for command in self.commands), *self.daemons]:
                process.kill()
                process.wait()
            self.daemons.clear()
            self.ports.close()

    def run(self, *argv: object, code: int | None = 0) -> Command:
        self.commands.append(Command(["env", "-C", str(self.work), *map(str, argv)], self.env))
        return self.commands[-1].finish(code)

    def script(self, text: str, name: str = "job.sh") -> Path:
        """It stops at the first command that fails."""
        (self.work / name).write_text(f"#!/bin/bash\nset -eux\n{text}\n")
        (self.work / name).chmod(0o755)
        return self.work / name

    def wait_for_jobs(self) -> None:
        """Demands that each has succeeded."""
        wait_for("the jobs", lambda: not self.run("squeue", "-h").text)
        assert set(self.run("squeue", "-h", "--states", "all", "-o", "%T").text.split()) == {"COMPLETED"}

    def batch(self, *argv: object) -> None:
        self.run("sbatch", *argv)
        self.wait_for_jobs()


@contextlib.contextmanager
def running_slurm(env: dict[str, str]) -> Iterator[Slurm]:
    # pytest's own folders have names too long for Slurm's sockets.
    with tempfile.TemporaryDirectory(prefix="slurm-", ignore_cleanup_errors=True) as folder:
        slurm = Slurm(Path(folder), env)
        try:
            slurm.start()
            yield slurm
        finally:
            for log in sorted([*slurm.dir.glob("*.log"), *slurm.work.glob("slurm-*.out")]):
                print(f"--- {log.name}", *log.read_text(errors="replace").splitlines()[-25:], sep="\n")
            slurm.stop()
