"""A repair builds no parity on damage that the frames' checksums do not cover."""

from pathlib import Path

from faults.cluster import Cluster, wait_for
from support import MiB, Start, check, content, put, shard_files

NODES = 6
SIZE = MiB + 1


def files_with(cluster: Cluster, node: int, sample: bytes) -> list[Path]:
    return [file for file in shard_files(cluster, node) if sample in file.read_bytes()]


def holder_of(cluster: Cluster, sample: bytes) -> int | None:
    return next((node for node in range(NODES) if files_with(cluster, node, sample)), None)


def test_damaged_padding_does_not_spread_to_parity(start: Start, tmp_path: Path) -> None:
    archive = tmp_path / "archive"
    cluster = start("--nodes", NODES, "--capacity", "128MiB", "--archive", archive)
    (archive / "data").touch()
    cluster.wait_healthy()
    put(cluster, "r", 1, SIZE)
    cluster.wait_healthy()
    data = content("r", 1, SIZE)
    samples = [data[at:at + 32] for at in range(1000, SIZE - 32, 100_000)]
    end = data[-40:-8]
    first, last = holder_of(cluster, samples[0]), holder_of(cluster, end)
    assert first is not None and last is not None and first != last
    parity, _ = set(range(NODES)) - {holder_of(cluster, sample) for sample in samples}

    file, = files_with(cluster, last, end)
    with file.open("r+b") as shards:
        # After the block come its last frame, of one byte, and the padding.
        shards.seek(file.read_bytes().index(end) + len(end) + 60)
        assert shards.read(1) == b"\0"
        shards.seek(-1, 1)
        shards.write(b"\1")
    cluster.wipe(parity)
    cluster.start_node(parity)
    cluster.wait_serving()
    wait_for("the repair", lambda: any(
        stored.stat().st_size > SIZE // 4 for stored in (cluster.node_dir(parity) / "shards").rglob("*")))
    cluster.wait_status("its end", lambda status: status["versions_awaiting_repair"] == 0)
    cluster.kill(first, last)
    check(cluster, "r", 1, SIZE)
