"""What a version's life costs the archive. -s shows the counts that docs/admin/archive.md extrapolates."""

import time
from pathlib import Path

import pytest

from faults.cluster import Cluster, wait_for
from support import MiB, Start, check, drain_held, file_sizes, put

PACKS = 300
SAMPLE_PERIOD_S = 10


def persist_packs(cluster: Cluster, data: Path, *args: object) -> Path:
    cluster.run(*args, program="packs_probe")
    cluster.run("persist", "r", 1)
    [folder] = data.iterdir()
    return folder


def prune(cluster: Cluster, folder: Path, version: int = 2) -> None:
    put(cluster, "r", version, 100, "--take-over")
    cluster.run("persist", "r", version)
    cluster.run("prune", "r", "--keep-last", 1)
    wait_for("the sweep", lambda: not folder.exists())


@pytest.mark.parametrize("restart_point", [False, True])
def test_calls_on_a_file_system(start: Start, tmp_path: Path, restart_point: bool) -> None:
    archive = tmp_path / "archive"
    cluster = start("--nodes", 4, "--capacity", "256MiB", "--archive", archive)
    cluster.kill(*range(4))
    for node in range(4):
        cluster.start_node(node, "strace", "-fy", "--seccomp-bpf", "-o", tmp_path / f"calls-{node}",
                           "-e", "trace=%file,%fstat,fstatfs,close,fsync,getdents64")
    cluster.wait_healthy()
    began = time.monotonic()

    def calls() -> int:
        lines = [line for file in tmp_path.glob("calls-*") for line in file.read_text().splitlines()]
        return sum(str(archive) in line and "resumed>" not in line for line in lines)

    counts = [calls()]
    folder = persist_packs(cluster, archive / "data", PACKS)
    counts.append(calls())
    if not restart_point:
        put(cluster, "r", 2, 100, "--take-over")
    cluster.run("evict", "r", 1)
    counts.append(calls())
    prune(cluster, folder, 3)
    counts.append(calls())
    print("drain, evict, prune:", [after - before for before, after in zip(counts, counts[1:])])
    samples = 1 + (time.monotonic() - began) / SAMPLE_PERIOD_S
    read_back = 8 if restart_point else 0
    # Each node makes each of the 65 folders durable.
    assert counts[-1] - counts[0] <= PACKS * (24 + read_back + 5 * samples) + 4 * 65 * 24


def test_a_large_version_has_few_packs_and_is_read_back_in_spans(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "1GiB")
    # With so many ranks, the first takes the version for a large one.
    shape = (600, 400)
    folder = persist_packs(cluster, cluster.dir / "archive/cairn/data", *shape)
    assert sorted(size // (32 * MiB) for size in file_sizes(folder.glob("0-*")).values()) == [1, 11]
    cluster.run("evict", "r", 1)
    before = cluster.set_archive("latency_ms=100", "rate=100MB/s")
    cluster.run(*shape, "check", program="packs_probe")
    after = cluster.set_archive("latency_ms=0", "rate=0")
    print("restart:", {key: after[key] - before[key] for key in ("gets", "requests", "bytes_read")})
    assert after["bytes_read"] - before["bytes_read"] < 410 * MiB
    assert after["gets"] - before["gets"] < 500, "it has over 530 segments"

    cluster.run("evict", "r", 1)
    cluster.set_archive("latency_ms=20", "short_body=0.2")
    cluster.run(*shape, "check", program="packs_probe")
    assert cluster.set_archive("clear=1")["injected"]["short_body"] > 0
    prune(cluster, folder)


def test_nodes_slow_down_when_the_server_says_so(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "256MiB")
    folder = persist_packs(cluster, cluster.dir / "archive/cairn/data", 32)
    assert len(list(folder.iterdir())) > 32
    before = cluster.set_archive("prefix_reads=200")
    for _ in range(30):
        cluster.run("persist", "r", 1)
    after = cluster.set_archive("prefix_reads=0")
    refused, asked = (after[key] - before[key] for key in ("throttled", "requests"))
    print(f"{refused} of {asked} were refused")
    assert refused < asked / 4


@pytest.mark.parametrize("log", ["whole", "without its end"])
def test_packs_of_a_lost_drain_go_only_if_the_log_proves_the_loss(start: Start, log: str) -> None:
    cluster = start("--nodes", 4, "--capacity", "256MiB")
    archive = cluster.dir / "archive/cairn"
    first = persist_packs(cluster, archive / "data", 1)
    with drain_held(cluster):
        put(cluster, "r", 2, MiB, "--take-over")
        [name] = wait_for("a note", lambda: {
            note.name for note in cluster.dir.glob("node-*/committed/" + "?" * 16)} - {first.name})
        cluster.wipe(*range(4))
    stray = archive / "data" / name / "0-00000001-0"
    stray.parent.mkdir(exist_ok=True)
    stray.write_text("a pack that had arrived")
    if log != "whole":
        for head in archive.glob("incarnations/*.head"):
            head.unlink()
    cluster.up()
    cluster.run("recover", "--yes")
    assert stray.exists()

    put(cluster, "r", 3, 100, "--take-over")
    prune(cluster, first, 4)
    # Once a second search has taken its bait, the first has been through all folders.
    for _ in range(2):
        first.mkdir()
        (first / "0-00000001-7").touch()
        wait_for("a search for strays", lambda: not first.exists())
    assert stray.exists() == (log != "whole")
    check(cluster, "r", 4, 100)
