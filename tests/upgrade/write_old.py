"""Writes RELEASE-KIND.tar.xz beside this file: a small cluster of 0.1.0 or 0.2.0 whose nodes were all killed.

Usage: CAIRN_BUILD=THE_OLD_BUILD write_old.py killed|three-voters|diverged
"""

import base64
import http.client
import json
import os
import signal
import ssl
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tools"))

from faults.cluster import Cluster, wait_for  # noqa: E402
from faults.tarball import pack  # noqa: E402

T = TypeVar("T")
PORT, ETCD_PORT = 17420, 17422


def host(node: int) -> str:
    return f"127.77.1.{node + 1}"


def soon(condition: Callable[[], T]) -> T:
    """For races: returns the first true value without delay, and takes a failure as false."""
    end = time.monotonic() + 15
    while time.monotonic() < end:
        try:
            if value := condition():
                return value
        except (OSError, http.client.HTTPException, KeyError):
            pass
        time.sleep(0.0005)
    raise TimeoutError("the race was missed; try again")


class OldCluster(Cluster):
    def create(self, nodes: int) -> None:
        hosts = ",".join(f"{host(node)}:{PORT}" for node in range(nodes))
        self.run("init", self.dir, "--hosts", hosts, "--folder", "/nodes", "--capacity", "1GiB",
                 "--archive", self.dir / "archive")
        self.make_paths_relative()
        self.up()

    def make_paths_relative(self) -> None:
        config = self.dir / "cluster.toml"
        config.write_text(config.read_text().replace('"/nodes/', '"').replace(f'"{self.dir}/', '"'))

    def put(self, run: str, version: int, job: str, *flags: object) -> None:
        (self.dir / "block").write_text(f"{run} {version}\n")
        self.run("put", run, version, f"k={self.dir / 'block'}", "--job", job, *flags)

    def unmount_archive(self) -> None:
        (self.dir / "archive").rename(self.dir / "unmounted")

    def etcd(self, node: int, path: str, **request: object) -> Any:
        folder = self.node_dir(node) / "catalog"
        context = ssl.create_default_context(cafile=folder / "authority.pem")
        context.load_cert_chain(folder / "certificate.pem", folder / "key.pem")
        link = http.client.HTTPSConnection(host(node), ETCD_PORT, context=context, timeout=1)
        link.request("POST", f"/v3/{path}", json.dumps(request))
        return json.load(link.getresponse())

    def etcd_versions(self, node: int) -> list[str]:
        first, end = (base64.b64encode(key).decode() for key in (b"r/txn/", b"r/txn0"))
        found = self.etcd(node, "kv/range", key=first, range_end=end, serializable=True)
        return [record["value"] for record in found["kvs"]]

    def etcd_leader(self, *nodes: int) -> int:
        def leads(node: int) -> bool:
            status = self.etcd(node, "maintenance/status")
            return bool(status.get("leader") == status["header"]["member_id"])
        return soon(lambda: list(filter(leads, nodes)))[0]

    def signal_etcd(self, node: int, number: int) -> None:
        def members() -> list[int]:
            lists = Path(f"/proc/{self.group(node)}/task").glob("*/children")
            return [int(child) for file in lists for child in file.read_text().split()
                    if b"--data-dir" in Path(f"/proc/{child}/cmdline").read_bytes()]
        os.kill(soon(members)[0], number)


def fill(cluster: OldCluster, first_release: bool) -> None:
    """tests/system/test_upgrade.py expects all this."""
    for version in range(1, 71):  # Enough for a bundle.
        cluster.put("many", version, "only")
    cluster.put("sim", 1, "first")
    cluster.put("sim", 2, "second", "--take-over")
    cluster.run("persist", "many", 70)
    cluster.run("persist", "sim", 2)
    cluster.run("mark", "sim", 1, "pinned")
    cluster.run("mark", "sim", 2, "unfit")
    if not first_release:
        cluster.run("retain", "many", "--keep-last", 1000)
        for name in ("plots", "gone"):
            cluster.run("credential", "issue", name, "--access", "read", "--prefix", "s",
                        "--output", cluster.dir / "plots.toml")
            (cluster.dir / "plots.toml").unlink()
        cluster.run("credential", "revoke", "gone")


def killed(cluster: OldCluster, first_release: bool) -> None:
    """The last commit is only in etcd's log. In 0.2.0, node 0 has retired and left its data behind."""
    cluster.create(5 if first_release else 6)
    cluster.snapshot(2).rename(cluster.dir / "old-disk")
    if not first_release:
        cluster.run("retire", 0)
    fill(cluster, first_release)
    cluster.unmount_archive()
    cluster.put("sim", 3, "second")


def three_voters(cluster: OldCluster, first_release: bool) -> None:
    """Node 3 has restarted, and is a learner with no data yet."""
    cluster.create(4)
    fill(cluster, first_release)
    cluster.unmount_archive()
    cluster.put("sim", 3, "second")
    cluster.kill(3)
    cluster.start_node(3)
    soon(lambda: "as a learner" in (cluster.dir / "logs" / "node-3.log").read_text())


def diverged(cluster: OldCluster, first_release: bool) -> None:
    """Only one member has version 3 as committed, and it was acknowledged. The file `odd-node` names it."""
    cluster.create(5)
    fill(cluster, first_release)
    time.sleep(1)
    cluster.unmount_archive()
    coordinator, leader = cluster.coordinator(), cluster.etcd_leader(*range(5))
    odd = (coordinator + 1) % 5  # It coordinates next.
    assert odd != leader, "the next coordinator leads etcd; try again"
    bystander, forgetful, last = sorted(set(range(5)) - {odd, leader}, key=lambda node: node == coordinator)

    (cluster.dir / "block").write_text("sim 3\n")
    put = cluster.spawn("put", "sim", 3, f"k={cluster.dir / 'block'}", "rest=-", "--job", "second")
    assert put.process.stdin
    put.process.stdin.write(bytes(8 << 20))
    wait_for("version 3 to open", lambda: "open" in cluster.run("ls", "sim").text)
    before_its_vote = cluster.snapshot(forgetful)
    time.sleep(1.5)

    # Three members elect a leader, whose commit cannot reach a fourth.
    before = cluster.etcd_versions(odd)
    for node in (leader, bystander):
        cluster.signal_etcd(node, signal.SIGSTOP)
    cluster.etcd_leader(odd, forgetful, last)
    put.process.stdin.close()
    soon(lambda: cluster.etcd_versions(odd) != before)
    cluster.kill(*range(5))

    # One of them forgets its vote, and gives that term a second leader.
    cluster.roll_back(forgetful, before_its_vote)
    for node in (odd, forgetful, leader, bystander):
        cluster.start_node(node)
    cluster.signal_etcd(odd, signal.SIGSTOP)
    cluster.etcd_leader(forgetful, leader, bystander)
    time.sleep(0.3)
    cluster.signal_etcd(odd, signal.SIGCONT)
    assert put.process.wait(60) == 0
    cluster.start_node(last)
    cluster.run("wait")
    same = [node for node in range(5) if cluster.etcd_versions(node) == cluster.etcd_versions(odd)]
    assert same == [odd] and cluster.coordinator() == odd, "the race was missed; try again"
    (cluster.dir / "odd-node").write_text(f"{odd}\n")


def main() -> None:
    kind = sys.argv[1]
    with tempfile.TemporaryDirectory() as folder:
        cluster = OldCluster(Path(folder) / "cluster")
        release = cluster.run("--version").text.split()[1]
        sample = Path(__file__).resolve().parent / f"{release}-{kind}.tar.xz"
        try:
            {"killed": killed, "three-voters": three_voters, "diverged": diverged}[kind](
                cluster, release == "0.1.0")
        finally:
            cluster.close()
        (cluster.dir / "unmounted").rename(cluster.dir / "archive")
        cluster.make_paths_relative()
        pack(cluster, sample)
    print(f"Wrote {sample}: {sample.stat().st_size} bytes")


if __name__ == "__main__":
    main()
