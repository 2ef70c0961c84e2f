"""`save` of a folder that another host has written. With tests/nfs/run.sh, the two are real NFS clients.

What that host has not flushed cannot be saved, as it has sent nothing of it. All the rest is."""

import os
import subprocess
import sys
from pathlib import Path

from exec_support import ON_NFS
from faults.cluster import BIN, Cluster, Command
from trees import write

# The first step leaves every folder as it is, so that no listing is out of date.
SOLVER = """
import os, sys
def write(name, data):
    file = os.open(name, os.O_WRONLY | os.O_CREAT)
    os.write(file, data)
    return file
def step(number):
    sys.stdin.readline()
    for name in "closed", "empty":
        os.close(write(name, b"step %d" % number))
    os.close(write("sub/grown", b"step %d" % number * number))
    os.fsync(write("synced", b"step %d" % number))
for number in 2, 3:
    step(number)
    print(flush=True)
step(4)
os.close(write("sub/new", b"step 4"))
os.rename("closed", "replaced")
print(flush=True)
sys.stdin.read()
"""


def on_host(number: int, *argv: object) -> list[str]:
    stand_ins = " ".join(f"{BIN.parent}/lib/lib{name}.so" for name in ("network_folder", "stale_status"))
    as_nfs = [f"LD_PRELOAD={stand_ins}", "ASAN_OPTIONS=verify_asan_link_order=0"]
    host = [f"PMI_RANK={number}", *ON_NFS, "env", "-u", "PMI_RANK"] if ON_NFS else as_nfs
    return ["env", *host, *map(str, argv)]


def test_what_another_host_has_closed_or_synced_is_saved(shared: Cluster, run: str, tmp_path: Path) -> None:
    files = {name: b"step 1" for name in ("closed", "synced", "replaced", "sub/grown")}
    tree = write(tmp_path / "tree", {**files, "empty": b""})
    for path in tree, *tree.rglob("*"):
        os.utime(path, (0, 0))
    with subprocess.Popen(on_host(1, sys.executable, "-c", SOLVER), cwd=tree, bufsize=0,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as solver:
        assert solver.stdin and solver.stdout
        for step in 2, 3, 4:
            Command(on_host(0, "ls", "-lR", tree), shared.env).finish()  # It remembers sizes and times.
            solver.stdin.write(b"\n")
            assert solver.stdout.readline() == b"\n"
            Command(on_host(0, BIN / "cairn", "save", run, step, tree, "--job", "j", "--base", "newest"),
                    shared.env).finish()
            now = b"step %d" % step
            expected = {"empty": now, "synced": now, "sub/grown": now * step} | (
                {"closed": now, "replaced": b"step 1"} if step < 4 else {"replaced": now, "sub/new": now})
            assert {entry["key"]: shared.run("get", run, step, entry["key"]).out
                    for entry in shared.json("ls", run, step)} == expected
