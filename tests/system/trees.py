"""Trees of files for the tests of save and restore, and ranks to work on them."""

import hashlib
import os
import random
import stat
import struct
from collections.abc import Callable
from pathlib import Path
from typing import Any

from faults.cluster import BIN, Cluster, Command
from support import KiB, MiB

# Root may read and write anything, which would hide mistakes with modes.
AS_A_USER = ["setpriv", "--bounding-set", "-dac_override,-dac_read_search"] if os.geteuid() == 0 else []
ACCESS_LIST = "system.posix_acl_access"
DEEP = 45  # Folders with names of 200 bytes: longer than any key, and twice the system's limit on a path.


def write(root: Path, files: dict[str, bytes | int]) -> Path:
    """A number stands for that many random bytes."""
    root.mkdir(parents=True, exist_ok=True)
    for name, data in files.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_bytes(data if isinstance(data, bytes) else random.randbytes(data))
    return root


def access_list(named: int, group: int, others: int = 0, owner: int = 6, names_group: bool = False) -> bytes:
    """As `setfacl` stores it, with one named user or group. The rights are digits of a mode."""
    entries = (1, owner, -1), (8 if names_group else 2, named, 1234), (4, group, -1), (16, named | group, -1)
    return struct.pack("<I", 2) + b"".join(
        struct.pack("<HHi", *entry) for entry in (*sorted(entries), (32, others, -1)))


def awkward(root: Path) -> Path:
    """Every kind of name, file, mode and link."""
    write(root, {
        "plain": 5000, "empty": 0, "large": 13 * MiB + 1, "middling": 700 * KiB, "new\nline": 10,
        os.fsdecode(b"\xff\xfe/\x80"): 10, "-rf *": 1, "x" * 255: 2, "a/b/c": 3, "a.b": 4, "a b/\\": 5,
        ".cairn/list/0": 6, ".cairn/piece/7": 7, "locked/in/file": 8, "tool": 9,
        **{f"many/{number}": number**3 % 20_011 if number % 50 else 300 * KiB
           for number in range(200)}})
    with (root / "holes").open("wb") as file:
        file.truncate(6 * MiB)
    (root / "hollow/nested").mkdir(parents=True)
    links = {"link": "a/b", "dangling": "/no/such", "loop": "loop", "a/up": "..", "n": "\n"}
    for name, text in links.items():
        (root / name).symlink_to(text)
    os.link(root / "large", root / "a/second name")
    os.link(root / "plain", root / "locked/in/plain")
    os.link(root / "link", root / "many/link", follow_symlinks=False)
    folder = os.open(root, os.O_RDONLY)
    for _ in range(DEEP):
        os.mkdir("d" * 200, dir_fd=folder)
        above, folder = folder, os.open("d" * 200, os.O_RDONLY, dir_fd=folder)
        os.close(above)
    with open(os.open("bottom", os.O_WRONLY | os.O_CREAT, dir_fd=folder), "wb") as bottom:
        bottom.write(b"deep")
    os.close(folder)
    os.utime(root / "plain", ns=(1, -86_400_000_000_123))
    os.utime(root / "dangling", ns=(5, 10**18 + 1), follow_symlinks=False)
    for name, mode in {"tool": 0o6751, "large": 0o400, "hollow": 0o1777, "locked/in": 0o500, "locked": 0o555,
                       ".": 0o550}.items():
        (root / name).chmod(mode)
    return root


def describe(root: Path, exactly: bool = True) -> dict[str, Any]:
    """All that a restore brings back, by path. Unless `exactly`, just the contents."""
    found: dict[str, Any] = {}
    first_names: dict[int, str] = {}

    def visit(folder: int | None, name: str, path: str) -> None:
        about = os.stat(name, dir_fd=folder, follow_symlinks=False)
        content = ""
        if stat.S_ISLNK(about.st_mode):
            content = "-> " + os.readlink(name, dir_fd=folder)
        elif stat.S_ISREG(about.st_mode):
            with open(os.open(name, os.O_RDONLY, dir_fd=folder), "rb") as file:
                content = hashlib.file_digest(file, "sha1").hexdigest()
        details = oct(about.st_mode), about.st_mtime_ns, first_names.setdefault(about.st_ino, path)
        found[path] = (content, *details) if exactly else content
        if stat.S_ISDIR(about.st_mode):
            opened = os.open(name, os.O_RDONLY, dir_fd=folder)
            for child in sorted(os.listdir(opened)):
                visit(opened, child, f"{path}/{child}")
            os.close(opened)

    visit(None, str(root), ".")
    return found


def spawn(cluster: Cluster, *args: object, env: dict[str, str] | None = None) -> Command:
    command = Command([*AS_A_USER, str(BIN / "cairn"), *map(str, args)], cluster.env | (env or {}))
    cluster.commands.append(command)
    return command


def cairn(cluster: Cluster, *args: object, code: int | None = 0) -> Command:
    return spawn(cluster, *args).finish(code)


def on_hosts(cluster: Cluster, hosts: list[int], args: Callable[[int], list[Any]],
             code: int | None = 0) -> list[Command]:
    """As srun would, starts rank R with args(R) on the host hosts[R]. It is a batch job of its own, so what
    it writes continues the run only on its word."""
    trust = ["--history", "trust"] * (args(0)[0] in ("put", "save") and "--history" not in args(0))
    step = {"SLURM_JOB_ID": str(random.getrandbits(48)), "SLURM_STEP_ID": "0",
            "SLURM_NTASKS": str(len(hosts))}
    started = [spawn(cluster, *args(rank), *trust, env=step | {
        "SLURM_PROCID": str(rank), "SLURMD_NODENAME": f"host-{host}",
        "SLURM_GTIDS": ",".join(str(other) for other, its in enumerate(hosts) if its == host),
        "SLURM_LOCALID": str(hosts[:rank].count(host))}) for rank, host in enumerate(hosts)]
    return [command.finish(code) for command in started]


def together(cluster: Cluster, ranks: int, *args: object, code: int | None = 0) -> list[Command]:
    return on_hosts(cluster, [0] * ranks, lambda _: list(args), code)


def restorer(cluster: Cluster, rank: int, *args: object, env: dict[str, str] | None = None) -> Command:
    """One of the two ranks of the job j."""
    return spawn(cluster, "restore", *args, "--rank", rank, "--ranks", 2, "--job", "j", env=env)


def restorers(cluster: Cluster, *args: object) -> list[Command]:
    return [restorer(cluster, rank, *args) for rank in (0, 1)]


def markers(folder: Path) -> list[Path]:
    """What shows that a restore has not finished."""
    return list(folder.glob(".cairn-incomplete-*"))
