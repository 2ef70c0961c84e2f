"""Recovery, repair and listings with more shards and versions than one message can name.

With CAIRN_COUNTS=lab the counts are the lab's: 1.4 million shards on each node, and 10,000 unpersisted
versions. That needs 30 GB under --basetemp, and -s shows the times. Otherwise they just fill a few pages.
"""

import contextlib
import os
import shutil
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from faults.cluster import Cluster, wait_for
from support import Start, drain_held, info, newest

LAB = os.environ.get("CAIRN_COUNTS") == "lab"
NODES = 4
# A tiny segment has three shards.
SEGMENTS, RANKS, VERSIONS = (1_872_000, 8000, 10_000) if LAB else (4400, 20, 300)
LIMIT_S = 3600 if LAB else 360


@contextlib.contextmanager
def step(name: str) -> Iterator[None]:
    began = time.monotonic()
    yield
    print(f"{name}: {time.monotonic() - began:.1f} s", flush=True)


def use_of(cluster: Cluster, node: int) -> tuple[float, int]:
    """The CPU seconds that the node has had, and its peak memory in MiB since the last call."""
    process = Path(f"/proc/{cluster.group(node)}")
    ticks = sum(map(int, (process / "stat").read_text().rpartition(")")[2].split()[11:13]))
    peak_kib = int((process / "status").read_text().partition("VmHWM:")[2].split()[0])
    (process / "clear_refs").write_text("5")
    return ticks / os.sysconf("SC_CLK_TCK"), peak_kib // 1024


@contextlib.contextmanager
def metered_step(cluster: Cluster, name: str) -> Iterator[None]:
    before = [use_of(cluster, node)[0] for node in range(NODES)]
    with step(name):
        yield
    after = [use_of(cluster, node) for node in range(NODES)]
    used = (f"{cpu - was:.0f} CPU s {mib} MiB" for was, (cpu, mib) in zip(before, after))
    print("   ", ", ".join(used), flush=True)


def bench(cluster: Cluster, command: str, *flags: object) -> None:
    cluster.spawn(command, cluster.dir, *flags, program="scale_bench").finish(limit_s=LIMIT_S)


def recover(cluster: Cluster) -> Any:
    with step("recover"):
        report = cluster.json("recover", "--yes")
    assert report.pop("log_gap") == "" and bool(report.pop("unknown")) == report["rebuilt_catalog"]
    return report


def wait_repaired(cluster: Cluster, segments: int = 0) -> None:
    """Each node then has a page of 4 KiB for about three quarters of the segments."""
    def repaired() -> bool:
        status = cluster.status()
        return bool(status and status["coordinator"] is not None and status["versions_awaiting_repair"] == 0
                    and all(n["serving"] and n["used_bytes"] >= 2900 * segments for n in status["nodes"]))

    wait_for("the repair", repaired, LIMIT_S)


def lose_catalog(cluster: Cluster) -> None:
    cluster.kill(*range(NODES))
    for node in range(NODES):
        shutil.rmtree(cluster.node_dir(node) / "catalog")
    cluster.up()


def test_many_shards(start: Start) -> None:
    cluster = start("--nodes", NODES, "--capacity", "40GiB" if LAB else "1GiB")
    counts = ("--segments", SEGMENTS, "--ranks", RANKS)
    with drain_held(cluster):
        with step("write"):
            bench(cluster, "shards", *counts)
        assert recover(cluster)["lost"] == []

        with step("repair of an empty node"):
            cluster.wipe(3)
            cluster.up()
            wait_repaired(cluster, SEGMENTS)

        # A quarter of the segments now have only the shard that was rebuilt.
        cluster.kill(*range(NODES))
        for node in (0, 1):
            for file in cluster.node_dir(node).rglob("*.shards"):
                file.unlink()
        cluster.up()
        assert recover(cluster)["lost"] == []
        bench(cluster, "shards", *counts, "--check")
        with step("repair of two nodes"):
            wait_repaired(cluster, SEGMENTS)
        lose_catalog(cluster)

    assert recover(cluster) == {"rebuilt_catalog": True, "kept_versions": 1, "lost": []}
    with step("drain"):
        cluster.spawn("persist", "shards", 1, "--timeout", f"{LIMIT_S}s").finish(limit_s=LIMIT_S)
    cluster.kill(0)
    with step("census with a node down"):
        assert info(cluster, "shards", 1)["buffered"]


def test_a_version_of_many_stretches_from_commit_to_prune(start: Start) -> None:
    cluster = start("--nodes", NODES, "--capacity", "40GiB" if LAB else "1GiB")
    segments = 1_800_000 if LAB else 34_000
    counts = ("--segments", segments, "--ranks", 8000 if LAB else 100)
    with drain_held(cluster):
        with metered_step(cluster, "write and commit"):
            bench(cluster, "shards", *counts)
        cluster.wipe(3)
        cluster.up()
        with metered_step(cluster, "repair"):
            wait_repaired(cluster, segments)
    with metered_step(cluster, "drain"):
        cluster.spawn("persist", "shards", 1, "--timeout", f"{LIMIT_S}s").finish(limit_s=LIMIT_S)
    [packs] = (cluster.dir / "archive/cairn/data").iterdir()
    with metered_step(cluster, "evict"):
        cluster.spawn("evict", "shards", 1, "--timeout", f"{LIMIT_S}s").finish(limit_s=LIMIT_S)
    assert not info(cluster, "shards", 1)["buffered"]
    with metered_step(cluster, "restart"):
        bench(cluster, "shards", *counts, "--check", "--all")

    cluster.run("put", "shards", 2, f"data={__file__}", "--take-over")
    cluster.run("persist", "shards", 2)
    with metered_step(cluster, "prune"):
        cluster.run("prune", "shards", "--keep-last", 1)
        wait_for("the sweep", lambda: not any(files for _, _, files in os.walk(packs)), LIMIT_S)


def test_many_unpersisted_versions(start: Start) -> None:
    cluster = start("--nodes", NODES, "--capacity", "4GiB")
    with drain_held(cluster):
        with step("write"):
            bench(cluster, "records", "--versions", VERSIONS)
        with step("failover"):
            cluster.kill(cluster.coordinator())
            assert newest(cluster, "records") == VERSIONS
        with step("return of the node"):
            cluster.up()
            wait_repaired(cluster)
        wait_for("a node to note every version", lambda: any(
            len(list((cluster.node_dir(node) / "committed").glob("[0-9a-f]" * 16))) == VERSIONS
            for node in range(NODES)))
        lose_catalog(cluster)

    assert recover(cluster) == {"rebuilt_catalog": True, "kept_versions": VERSIONS, "lost": []}
    with step("listing"):
        assert [entry["version"] for entry in cluster.json("ls", "records")] == list(range(1, VERSIONS + 1))
    assert cluster.run("get", "records", 1, "data").text == "1"
