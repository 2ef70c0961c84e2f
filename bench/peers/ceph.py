"""A throwaway Ceph cluster on loopback, shaped like Cairn's: 16 daemons, and a pool with 14+2 parity."""

import json
import socket
import subprocess
import time
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

from command import Failed, output_of

OSDS = 16
PARITY = 2

CONFIG = """\
[global]
fsid = {fsid}
mon host = v2:127.0.0.1:{port}
public addr = 127.0.0.1
cluster addr = 127.0.0.1
ms bind msgr1 = false
auth cluster required = none
auth service required = none
auth client required = none
keyring = /dev/null
run dir = {folder}
crash dir = {folder}
admin socket =
log to file = false
mon cluster log to file = false
debug ms = 0/0
debug osd = 0/0
debug bluestore = 0/0
osd pool default pg autoscale mode = off
[mon]
mon data = {folder}/mon
mon data avail crit = 1
paxos propose interval = 0.1
[osd]
osd data = {folder}/osd-$id
osd objectstore = bluestore
bluestore block size = {osd_bytes}
bluestore block preallocate file = true
# A virtual disk may call itself rotational, which would select the settings for hard disks.
bluestore debug enforce settings = ssd
osd op num shards = 8
osd op num threads per shard = 2
osd memory target = 1G
"""


def free_port() -> int:
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return int(probe.getsockname()[1])


@contextmanager
def cluster(folder: Path, version_bytes: int) -> Iterator[Path]:
    """Yields the path of ceph.conf. The pool "versions" has room for one version."""
    port, fsid = free_port(), uuid.uuid4()
    config = folder / "ceph.conf"
    # The rest is for padding, BlueStore's own records, and the room that Ceph keeps free.
    osd_bytes = (version_bytes * 5 // 4 // (OSDS - PARITY) + 2**29) // 2**20 * 2**20
    config.write_text(CONFIG.format(fsid=fsid, port=port, folder=folder, osd_bytes=osd_bytes))

    def ceph(*words: object) -> None:
        output_of("ceph", "-c", config, "--connect-timeout", 120, *words)

    with ExitStack() as daemons:

        def start(program: str, name: object) -> None:
            daemon = daemons.enter_context(subprocess.Popen(
                [program, "-c", config, "-f", "-i", str(name)],
                stdout=daemons.enter_context((folder / f"{program}-{name}.log").open("w")),
                stderr=subprocess.STDOUT))
            daemons.callback(daemon.kill)

        def add_osd(number: int) -> None:
            identity = uuid.uuid4()
            ceph("osd", "new", identity, number)
            (folder / f"osd-{number}").mkdir()
            output_of("ceph-osd", "-c", config, "-i", number, "--mkfs", "--osd-uuid", identity)

        monmap = folder / "monmap"
        output_of("monmaptool", "--create", "--fsid", fsid, "--addv", "a", f"[v2:127.0.0.1:{port}]", monmap)
        output_of("ceph-mon", "-c", config, "-i", "a", "--mkfs", "--monmap", monmap)
        start("ceph-mon", "a")
        with ThreadPoolExecutor(OSDS) as pool:
            list(pool.map(add_osd, range(OSDS)))
        for number in range(OSDS):
            start("ceph-osd", number)
        ceph("osd", "erasure-code-profile", "set", "wide", "plugin=isa", f"k={OSDS - PARITY}", f"m={PARITY}",
             "stripe_unit=256K", "crush-failure-domain=osd")
        wait_for_osds(config)
        ceph("osd", "pool", "create", "versions", 64, 64, "erasure", "wide")
        yield config


def wait_for_osds(config: Path) -> None:
    deadline = time.monotonic() + 120
    while json.loads(output_of("ceph", "-c", config, "osd", "stat", "-f", "json"))["num_up_osds"] < OSDS:
        if time.monotonic() > deadline:
            logs = "".join(log.read_text()[-300:] for log in config.parent.glob("*.log"))
            raise Failed(f"Ceph's daemons did not all start:\n{logs}")
        time.sleep(0.2)
