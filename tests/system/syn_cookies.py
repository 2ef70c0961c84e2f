"""Has the kernel answer every dial with a SYN cookie. It needs namespaces of its own."""

import contextlib
import re
import subprocess
import sys
from pathlib import Path

from faults.cluster import Cluster, wait_for

Path("/proc/sys/net/ipv4/tcp_syncookies").write_text("2")
with contextlib.closing(Cluster(Path(sys.argv[1]))) as cluster:
    cluster.up("--nodes", 4, "--capacity", "256MiB")

    def both_ends_agree() -> bool:
        sockets = subprocess.check_output(["ss", "-tnH", "--tos"], text=True)
        marks = {(near, far): mark
                 for near, far, mark in re.findall(r"(127\S+:\d+) +(127\S+:\d+).*?tos:(\w+)", sockets)}
        control = [ends for ends, mark in marks.items() if mark == "0x14"]
        return bool(control) and all(marks.get(ends[::-1]) == "0x14" for ends in control)

    wait_for("control connections that both ends know as such", both_ends_agree)
print("they are known")
