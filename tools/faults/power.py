"""Hosts that lose their power, or are short of CPU. Both need the machine's real root."""

import contextlib
import fcntl
import os
import struct
import subprocess
from collections.abc import Iterator
from pathlib import Path

from .hosts import HostedCluster

SHUT_DOWN, WITHOUT_FLUSH = 0x8004587D, 2  # EXT4_IOC_SHUTDOWN


class Disk:
    """An ext4 file system on a loop device. It goes with the harness's mount namespace."""

    def __init__(self, folder: Path, size: int):
        self.folder = folder
        self.image = folder.with_suffix(".img")
        folder.mkdir(parents=True)
        subprocess.run(["/usr/sbin/mkfs.ext4", "-q", "-m0", self.image, f"{size >> 10}k"], check=True,
                       stdout=subprocess.DEVNULL)
        self.mount()

    def mount(self) -> None:
        subprocess.run(["mount", "-o", "loop,discard,commit=600", self.image, self.folder], check=True)

    def unmount(self) -> None:
        subprocess.run(["umount", self.folder], check=True)

    def cut(self) -> None:
        """Nothing more reaches the device."""
        (self.folder / "unsynced").write_text("x")
        descriptor = os.open(self.folder, os.O_RDONLY)
        fcntl.ioctl(descriptor, SHUT_DOWN, struct.pack("I", WITHOUT_FLUSH))
        os.close(descriptor)

    def return_after_cut(self) -> bool:
        """Once its users are dead. Returns whether a write that was not synced is gone."""
        self.unmount()
        self.mount()
        witness = self.folder / "unsynced"
        gone = not witness.exists() or witness.read_text() != "x"
        witness.unlink(missing_ok=True)
        return gone


class PoweredCluster(HostedCluster):
    """Each of its first nodes has a Disk. It cannot have racks, and no node can be added."""

    def node_dir(self, node: int) -> Path:
        return self.dir / f"host-{node}" / f"node-{node}"

    def prepare_disks(self, node_capacity: int) -> None:
        self.drives = [Disk(self.node_dir(node).parent, 2 * node_capacity + (256 << 20))
                       for node in self.members]
        config = self.dir / "cluster.toml"
        text = config.read_text()
        for node in self.members:
            text = text.replace(f'"{super().node_dir(node)}"', f'"{self.node_dir(node)}"')
        config.write_text(text)

    def cut_power(self, *nodes: int) -> int:
        """They stay off. Returns how many disks were seen to drop a write."""
        with self.paused(*nodes):
            for node in nodes:
                self.drives[node].cut()
            self.reboot(*nodes)
        return sum(self.drives[node].return_after_cut() for node in nodes)

    def close(self) -> None:
        super().close()
        for drive in self.drives:
            drive.unmount()
            drive.image.unlink()


def threads_of(processes: list[int]) -> list[Path]:
    return [thread for process in processes for thread in Path(f"/proc/{process}/task").iterdir()]


def schedule(processes: list[int], cores: set[int], nice: int) -> None:
    """A thread that starts meanwhile takes after its parent, so this goes on until it finds no new one."""
    done: set[Path] = set()
    for process in processes:
        with contextlib.suppress(FileNotFoundError):  # Where sessions share a core evenly, this one counts.
            Path(f"/proc/{process}/autogroup").write_text(str(nice))
    while threads := set(threads_of(processes)) - done:
        for thread in threads:
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), cores)
                os.setpriority(os.PRIO_PROCESS, int(thread.name), nice)
        done |= threads


def waits(processes: list[int]) -> dict[Path, float]:
    """The seconds that each thread has spent in line for a core."""
    found = {}
    for thread in threads_of(processes):
        with contextlib.suppress(OSError):
            found[thread] = int((thread / "schedstat").read_text().split()[1]) / 1e9
    return found


@contextlib.contextmanager
def starved(processes: list[int], hogs: int) -> Iterator[dict[str, int]]:
    """They share one core with busy loops of far higher priority. The evidence is filled in at the end."""
    cores, before, evidence = os.sched_getaffinity(0), waits(processes), dict[str, int]()
    core = sorted(cores)[processes[0] % len(cores)]
    loops = [subprocess.Popen(["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"],
                              start_new_session=True) for _ in range(hogs)]
    try:
        schedule(processes, {core}, 19)
        yield evidence
    finally:
        for loop in loops:
            loop.kill()
            loop.wait()
        schedule(processes, cores, os.getpriority(os.PRIO_PROCESS, 0))
    longest = max(wait - before.get(thread, 0) for thread, wait in waits(processes).items())
    evidence["starved_over_1s"] = longest > 1
