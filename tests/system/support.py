"""Steps that many tests share. A version's bytes follow from its run, ID and key, so any mix shows."""

import contextlib
import json
import os
import random
import re
import stat
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any

from faults.campaign import ISOLATED
from faults.client import Client, Job
from faults.cluster import ROOT, Cluster, Command, wait_for
from faults.history import Call

KiB = 1 << 10
MiB = 1 << 20
INVALID, NOT_FOUND, ABORTED, FULL, UNAVAILABLE, REFUSED = 2, 3, 4, 5, 6, 7

# With parity, two such versions fit in TWO_VERSIONS, and three do not.
LARGE = 32 * MiB
TWO_VERSIONS = ("--nodes", 6, "--capacity", "140MiB")

Start = Callable[..., Cluster]


def in_own_network(script: str, *args: object, as_init: bool = False) -> str:
    """Runs a script of this folder in a new network namespace with only loopback. Returns its output."""
    unshare = ISOLATED if as_init else ["unshare", "--net", "--map-root-user"]
    argv = [*unshare, "sh", "-c", 'ip link set lo up && exec "$@"', "sh",
            "env", f"PYTHONPATH={ROOT / 'tools'}", sys.executable, Path(__file__).with_name(script), *args]
    return subprocess.check_output(list(map(str, argv)), text=True)


def content(run: str, version: int, size: int, key: str = "data") -> bytes:
    return random.Random(f"{run} {version} {key}").randbytes(size)


def block(cluster: Cluster, key: str, data: bytes) -> str:
    """A KEY=FILE argument."""
    with tempfile.NamedTemporaryFile(dir=cluster.dir.parent, delete=False) as file:
        file.write(data)
    return f"{key}={file.name}"


def start_put(cluster: Cluster, run: str, version: int, size: int, *flags: object,
              key: str = "data") -> Command:
    return cluster.spawn("put", run, version, block(cluster, key, content(run, version, size, key)), *flags)


def put(cluster: Cluster, run: str, version: int, size: int, *flags: object, code: int | None = 0) -> Command:
    return start_put(cluster, run, version, size, *flags).finish(code)


def start_rank(cluster: Cluster, run: str, version: int, rank: int, ranks: int, *flags: object,
               job: str = "job", size: int = 300 * KiB) -> Command:
    """Writes the key rank-R."""
    return start_put(cluster, run, version, size, "--rank", rank, "--ranks", ranks, "--job", job, *flags,
                     key=f"rank-{rank}")


def answered(spawn: Callable[[], Command], code: int = 0) -> Command:
    """Runs a command again only while it exits 6. Its first verdict must be that code."""
    def verdict() -> Command | None:
        done = spawn().finish(None)
        assert done.code in (code, UNAVAILABLE), f"{done.argv} exited {done.code}: {done.err}{done.text}"
        return done if done.code == code else None

    done = wait_for("an answer", verdict)
    assert done
    return done


def check(cluster: Cluster, run: str, version: int, size: int, key: str = "data") -> None:
    same = cluster.run("get", run, version, key).out == content(run, version, size, key)
    assert same, f"wrong bytes in {key} of version {version}"


def info(cluster: Cluster, run: str, version: int) -> dict[str, Any]:
    """Empty if it is not listed."""
    listing = cluster.run("ls", run, "--json", code=None)
    if listing.code == NOT_FOUND:
        return {}
    return next((entry for entry in json.loads(listing.out) if entry["version"] == version), {})


def wait_state(cluster: Cluster, run: str, version: int, state: str) -> None:
    wait_for(f"version {version} to be {state}", lambda: info(cluster, run, version).get("state") == state)


def newest(cluster: Cluster, run: str) -> int:
    return int(cluster.run("newest", run).out)


def put_cold(cluster: Cluster, run: str, version: int, size: int) -> None:
    """Leaves the version in the archive only."""
    put(cluster, run, version, size)
    cluster.run("persist", run, version)
    cluster.run("evict", run, version)


def evict_wholly(cluster: Cluster, run: str, version: int, packs: Iterable[Path]) -> None:
    """`cairn evict` passes over a node that counts as down, as a sound one may on a busy machine."""
    txn, = {pack.parent.name for pack in packs}

    def is_gone() -> bool:
        cluster.run("evict", run, version)
        return not any(cluster.dir.glob(f"node-*/shards/{txn}-*"))

    wait_for("every node to evict it", is_gone)


def fill(cluster: Cluster, run: str, first: int, size: int = LARGE) -> list[int]:
    """Commits versions until one is refused for lack of room. The archive must be unable to take them."""
    for version in range(first, first + 50):
        if (code := put(cluster, run, version, size, "--when-full", "refuse", code=None).code) != 0:
            assert code == FULL
            return list(range(first, version))
    raise AssertionError("the buffer never filled")


def set_versions_ahead(cluster: Cluster, versions: int) -> None:
    """Restarts the cluster. With 0, a version stays buffered until a writer needs its room."""
    config = cluster.dir / "cluster.toml"
    cluster.down()
    config.write_text(config.read_text().replace("versions_ahead = 1", f"versions_ahead = {versions}"))
    cluster.up()


def stopped(*nodes: int) -> list[object]:
    """The flags that name these nodes to `cairn recover`."""
    return [word for node in nodes for word in ("--stopped", node)]


def none_is_late(status: dict[str, Any]) -> bool:
    """`cairn status` gives a node only a second, which one on a busy machine may miss. Dead ones refuse."""
    return not any(re.search("silent|no answer|no reply", node["problem"])
                   for node in status["nodes"] if not node["reachable"])


def node_statuses(cluster: Cluster) -> list[dict[str, Any]]:
    """From a look that no running node has missed. None may be paused."""
    return list(cluster.wait_status("every running node to answer", none_is_late)["nodes"])


def whole_status(cluster: Cluster, *args: object) -> dict[str, Any]:
    """The same, with the coordinator's answer too."""
    def look() -> dict[str, Any]:
        status: dict[str, Any] = json.loads(cluster.run("status", *args, "--json", code=None).out or "{}")
        return status if status and status["coordinator"] is not None and none_is_late(status) else {}

    return wait_for("every running node and the coordinator to answer", look)


def used_bytes(cluster: Cluster) -> int:
    return sum(node["used_bytes"] for node in node_statuses(cluster))


def members(cluster: Cluster) -> list[int]:
    return [node["node"] for node in node_statuses(cluster) if node["catalog_member"]]


def hand_role_to(cluster: Cluster, *nodes: int) -> None:
    """Restarts each other coordinator, which hands its role on, until one of these has it."""
    def is_elected() -> bool:
        cluster.wait_healthy()
        if (coordinator := cluster.coordinator()) not in nodes:
            cluster.stop(coordinator)
            cluster.start_node(coordinator)
        return coordinator in nodes

    wait_for(f"one of the nodes {nodes} to be elected", is_elected)


def archive_bytes_read(cluster: Cluster) -> int:
    return int(whole_status(cluster)["archive"]["bytes_read"])


def shard_files(cluster: Cluster, node: int) -> list[Path]:
    return list(cluster.node_dir(node).rglob("*.shards"))


def file_stats(files: Iterable[Path]) -> dict[Path, os.stat_result]:
    """Leaves out folders, and files that a running node has removed since they were listed."""
    found = {}
    for file in files:
        with contextlib.suppress(FileNotFoundError):
            if stat.S_ISREG((about := file.lstat()).st_mode):
                found[file] = about
    return found


def file_sizes(files: Iterable[Path]) -> dict[Path, int]:
    return {file: about.st_size for file, about in file_stats(files).items()}


def shard_bytes(cluster: Cluster, node: int) -> int:
    return sum(file_sizes(shard_files(cluster, node)).values())


def three_sharing(cluster: Cluster, four: Sequence[int]) -> list[int]:
    """Three of those that all have a shard of one segment, among 8 or 9 nodes. Each stripe then leaves out
    one node by chance. If that is ever one of the four, it is once the emptiest."""
    assert len(four) == 4
    return sorted(sorted(four, key=lambda node: shard_bytes(cluster, node))[1:])


def largest(files: Iterable[Path]) -> Path:
    return max(file_sizes(files).items(), key=lambda item: item[1])[0]


def copy_in_use(source: Path, target: Path) -> Path:
    """Copies a folder of an archive, in which even an idle cluster's temporary files come and go."""
    some_vanished = 24
    code = subprocess.run(["rsync", "--archive", "--mkpath", f"{source}/", target], check=False).returncode
    assert code in (0, some_vanished)
    return target


@contextlib.contextmanager
def drain_held(cluster: Cluster) -> Iterator[None]:
    """The archive rejects every upload, but can be read."""
    cluster.set_archive("damage_upload=1")
    yield
    cluster.set_archive("clear=1")


def keep_unpersisted(cluster: Cluster, archive: Path | None = None) -> list[Path]:
    """Puts files in the place of the committed versions' folders in the archive, and returns them.

    Unlike drain_held, this lasts through a restart, and lets the log and other versions in.
    """
    notes = wait_for("a note", lambda: list(cluster.dir.glob("node-*/committed/" + "?" * 16)))
    blockers = list({(archive or cluster.dir / "archive/cairn") / "data" / note.name for note in notes})
    for blocker in blockers:
        blocker.parent.mkdir(exist_ok=True)
        blocker.touch(exist_ok=False)
    return blockers


def damage(file: Path) -> None:
    """Flips one byte in every 50,000, which no frame escapes."""
    with file.open("r+b") as opened:
        data = bytearray(opened.read())
        for offset in range(20_000, len(data), 50_000):
            data[offset] ^= 0x40
        opened.seek(0)
        opened.write(data)


@contextlib.contextmanager
def job_of(cluster: Cluster, run: str, ranks: int, token: str = "job", timeout_s: int = 120) -> Iterator[Job]:
    """Ranks that a test moves step by step."""
    job = Job(run, token, [Client(cluster.dir / "client.toml", timeout_s=timeout_s) for _ in range(ranks)])
    try:
        yield job
    finally:
        job.kill()
        job.close()


def succeed(calls: list[Call]) -> list[Any]:
    assert all(call.ok for call in calls), "\n".join(map(str, calls))
    return [call.result for call in calls]


def fail(calls: list[Call], *errors: str) -> list[str]:
    assert all(call.error in errors for call in calls), "\n".join(map(str, calls))
    return [call.message for call in calls]


def begin_and_put(job: Job, version: int, size: int = 300 * KiB, who: list[int] | None = None,
                  **args: Any) -> dict[str, Any]:
    """Returns the digests of what was put."""
    succeed(job.step("begin", who, version=version, **args))
    parts = succeed(job.step("put", who, version=version, sizes={"noise": size, "field": 80_000}, **args))
    return {key: digests for part in parts for key, digests in part.items()}


def commit(job: Job, version: int, who: list[int] | None = None, **args: Any) -> list[Call]:
    """Each rank's answer. A rank may learn of an abort at either step."""
    finished = job.step("finish", who, version=version, **args)
    waited = job.step("wait", [call.args["rank"] for call in finished if call.ok], version=version, **args)
    return [call for call in finished if not call.ok] + waited


def digests(cluster: Cluster, run: str, version: int) -> Any:
    """What a new client reads, in the form that begin_and_put returns."""
    with job_of(cluster, run, 1) as reader:
        return succeed(reader.step("open", version=version) + reader.step("read"))[1]


@contextlib.contextmanager
def small_file_system(folder: Path) -> Iterator[list[str]]:
    """Is mounted there for the commands that begin with the words that it gives."""
    script = 'mount -t tmpfs -o size=200m tmpfs "$0" && echo && read -r _'
    folder.mkdir()
    with subprocess.Popen(["unshare", "--map-root-user", "--mount", "sh", "-c", script, folder],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        assert holder.stdout and holder.stdout.readline()
        yield ["nsenter", "--user", "--mount", "--preserve-credentials", "--target", str(holder.pid)]
