"""`cairn bench` does the job that it describes, and notices when that goes wrong. No speed is tested."""

import contextlib
import json
import math
import os
import signal
import struct
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from faults.cluster import Cluster, Command, wait_for

MiB = 1 << 20
SMALL = ("--bytes", "4MiB", "--read-time", "100ms")
WRITE_ONLY = ("--no-restart", "--no-readers", "--no-archive", "--no-read-back")
FILLING = ("--ranks", 2, "--bytes", "16MiB", "--versions", 8, *WRITE_ONLY)
ENDLESS = ("--ranks", 4, "--bytes", "1MiB", "--versions", 1000, "--period", "1h")


def await_line(command: Command, text: str) -> None:
    """Reads standard error up to the line with that text, and no further."""
    assert command.process.stderr
    seen = b""
    while not (text.encode() in seen and seen.endswith(b"\n")):
        byte = os.read(command.process.stderr.fileno(), 1)
        assert byte, seen.decode()
        seen += byte


def workers(command: Command) -> dict[str, int]:
    """The process ID of each, by names such as "writer-3"."""
    found = {}
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if int((process / "stat").read_text().rpartition(")")[2].split()[1]) == command.process.pid:
                found[(process / "cmdline").read_text().rstrip("\0").split("\0")[-1]] = int(process.name)
    return found


def running(process: int) -> bool:
    with contextlib.suppress(OSError):
        return bool(Path(f"/proc/{process}/cmdline").read_bytes())
    return False


def write_npy(file: Path, shape: tuple[int, ...], scale: float = 1.0) -> None:
    """Replaces the file, so that a process that has mapped the old one keeps it."""
    header = f"{{'descr': '<f8', 'fortran_order': False, 'shape': {shape}, }}".ljust(117) + "\n"
    values = [scale * (2 + math.sin(i / 50)) for i in range(math.prod(shape))]
    start = b"\x93NUMPY\x01\x00" + struct.pack("<H", len(header)) + header.encode()
    file.with_suffix(".new").write_bytes(start + struct.pack(f"<{len(values)}d", *values))
    file.with_suffix(".new").rename(file)


def sizes(cluster: Cluster, figures: Any) -> list[int]:
    return [block["size"] for block in cluster.json("ls", figures["run"], "newest")]


def test_the_main_job_reports_every_figure(cluster: Cluster) -> None:
    figures = cluster.json("bench", "--ranks", 8, "--versions", 3, *SMALL)
    assert (figures["wrong_bytes"], figures["bytes"], figures["restart_ranks"]) == (0, 4 * MiB, 6)
    reads = figures["read_s"]["buffered"]["count"] + figures["read_s"]["evicted"]["count"]
    assert reads <= figures["checked_bytes"] - (3 + 1) * 4 * MiB <= 8 * reads

    stalls = sorted(figures["stall_s"]["each"])
    assert (figures["stall_s"]["median"], figures["stall_s"]["worst"]) == (stalls[1], stalls[2])
    for commit, stall in zip(figures["commit_s"]["each"], figures["stall_s"]["each"], strict=True):
        assert 0 < commit < stall
    assert len(figures["persist_lag_s"]["each"]) == 3 and figures["blocked_s"] is None
    assert figures["restart_s"]["buffer"] > 0 and figures["restart_s"]["archive"] > 0
    assert figures["archive_read_ratio"] > 0.9 and figures["evicted_read_traffic"]["requests"] > 0
    assert 0.9 < figures["compression_ratio"] <= 1 and figures["client_memory_bytes"] > 0

    mixed = sizes(cluster, figures)
    assert sum(mixed) == 4 * MiB and 0 in mixed and len(set(mixed)) > 8
    key = cluster.json("ls", figures["run"], 1)[0]["key"]
    assert len({cluster.run("get", figures["run"], version, key).out for version in (1, 2, 3)}) == 3


def test_ranks_that_share_one_core_save_and_restart(shared: Cluster) -> None:
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {max(cores)})
    try:
        figures = shared.json("bench", "--ranks", 16, "--bytes", "16MiB", "--versions", 2, "--no-readers",
                              "--no-archive")
    finally:
        os.sched_setaffinity(0, cores)
    assert (figures["wrong_bytes"], figures["checked_bytes"]) == (0, 32 * MiB)
    assert figures["restart_cpu_s"] > 0


@pytest.mark.parametrize("beside_nodes", [False, True])
def test_all_ranks_read_the_common_blocks_from_either_tier(cluster: Cluster, beside_nodes: bool) -> None:
    config = Path(cluster.env["CAIRN_CONFIG"])
    config.write_text(f"local_home = {json.dumps(beside_nodes)}\n{config.read_text()}")
    figures = cluster.json("bench", "--ranks", 1, "--restart-ranks", 8, "--bytes", "8MiB", "--versions", 1,
                           "--block-size", "1MiB", "--common", "4MiB", "--no-readers")
    assert (figures["wrong_bytes"], figures["checked_bytes"]) == (0, 2 * (8 + 8 * 4) * MiB)


def test_a_field_compresses_unless_told_not_to(shared: Cluster) -> None:
    flags = ("--ranks", 2, "--versions", 1, "--data", "field", "--block-size", "32KiB", *SMALL)
    figures = shared.json("bench", *flags, "--async", "--borrow", "--client-memory", "8MiB")
    assert 1.3 < figures["compression_ratio"] < 1.7
    assert 0 < figures["blocked_s"]["median"] < figures["stall_s"]["median"]
    assert figures["memcpy_s"]["median"] > 0
    assert sizes(shared, figures) == [32 * 1024] * 128

    plain = shared.json("bench", *flags, "--no-compress", "--run", figures["run"], *WRITE_ONLY)
    assert plain["compression_ratio"] <= 1 and plain["first_version"] == 2
    assert plain["checked_bytes"] == 0 and plain["restart_s"] == {"buffer": None, "archive": None}


def test_boxes_are_dealt_out_and_cut(shared: Cluster, tmp_path: Path) -> None:
    write_npy(tmp_path / "a.npy", (3, 10, 16, 16))
    write_npy(tmp_path / "b.npy", (5000,))
    flags = ("--ranks", 3, "--versions", 2, "--data", tmp_path, "--heavy-rank", 100, *SMALL)
    whole = shared.json("bench", *flags, "--no-archive")
    assert sizes(shared, whole)[:4] == [61440, 40000, 61440, 40000]
    keys = [block["key"] for block in shared.json("ls", whole["run"], 1)[0:3:2]]
    assert len({shared.run("get", whole["run"], version, key).out for version in (1, 2) for key in keys}) == 4
    cut = shared.json("bench", *flags, "--block-size", 10000)
    assert sizes(shared, cut)[:12] == [4 * 2048] * 7 + [2 * 2048] + [10000] * 4  # 30 planes, then a list.


def test_more_ranks_than_blocks(shared: Cluster) -> None:
    out = shared.run("bench", "--ranks", 5, "--bytes", 101, "--versions", 1, "--read-time", 0).text
    assert "101 B" in out and "stall" in out and "restart from the archive" in out


def test_wrong_bytes_fail_the_run(shared: Cluster, tmp_path: Path) -> None:
    write_npy(tmp_path / "a.npy", (64, 64))
    bench = shared.spawn("bench", "--ranks", 2, "--versions", 2, "--period", "2s", "--data", tmp_path, *SMALL,
                         "--json")
    await_line(bench, "version 1 begins")
    bench.process.send_signal(signal.SIGSTOP)
    write_npy(tmp_path / "a.npy", (64, 64), scale=-1)  # One bit of each double, for the restarts alone.
    bench.process.send_signal(signal.SIGCONT)
    assert "bytes were wrong" in bench.finish(1).err
    assert json.loads(bench.out)["wrong_bytes"] == 3 * 4 * MiB // 8


def test_a_full_buffer_shows_as_a_wait_for_room(start: Callable[..., Cluster]) -> None:
    cluster = start("--nodes", 6, "--capacity", "96MiB")
    with cluster.paused("archive"):
        assert "writer" in cluster.run("bench", *FILLING, "--wait-limit", "1s", code=5).err
        bench = cluster.spawn("bench", *FILLING, "--json")
        await_line(bench, "version 1 begins")
        wait_for("the version to open", lambda: cluster.status().get("open_versions"))
        time.sleep(1)  # Not for anything to happen: this is the wait that must show.
    figures = json.loads(bench.finish().out)
    assert 0 < figures["room_wait_s"]["each"][0] < figures["stall_s"]["each"][0]


@pytest.mark.parametrize("victim", ["writer-2", "reader-1"])
def test_a_dead_worker_ends_the_run(shared: Cluster, victim: str) -> None:
    bench = shared.spawn("bench", *ENDLESS)
    await_line(bench, "version 1 committed")
    crew = workers(bench)
    assert len(crew) == 4 + 2
    os.kill(crew[victim], signal.SIGKILL)
    assert f"{victim.replace('-', ' ')} was killed by signal 9" in bench.finish(1).err
    assert not any(map(running, crew.values()))


def test_an_allowed_fault_is_measured_and_the_version_written_again(start: Callable[..., Cluster]) -> None:
    cluster = start("--nodes", 6, "--capacity", "96MiB")
    with cluster.paused("archive"):  # The buffer is full, so the victim is surely in the middle of its write.
        cluster.run("bench", *FILLING, "--wait-limit", "1s", code=5)
        bench = cluster.spawn("bench", "--run", "hit", "--ranks", 2, "--bytes", "32MiB", "--versions", 2,
                              "--faults", 1, "--deadline", "20s", "--no-readers", "--no-archive", "--json")
        wait_for("the version to open", lambda: cluster.status().get("open_versions"))
        os.kill(workers(bench)["writer-1"], signal.SIGKILL)
        await_line(bench, "version 1 begins again")
    figures = json.loads(bench.finish().out)
    (fault,) = figures["faults"]
    assert fault["version"] == 1 and fault["abort_reason"] and fault["told_s"] < fault["stall_s"]
    assert (figures["checked_bytes"], figures["wrong_bytes"]) == (64 * MiB, 0)


def test_hosts_share_the_ranks(shared: Cluster, address: str) -> None:
    others = [shared.spawn("bench", "--join", address) for _ in range(2)]
    figures = shared.json("bench", "--listen", address, "--hosts", 3, "--ranks", 7, "--versions", 2, *SMALL)
    assert figures["wrong_bytes"] == 0 and figures["checked_bytes"] > 3 * 4 * MiB
    assert figures["clock_error_s"] > 0
    assert [line["step"] for line in figures["timelines"]][1:3] == ["version 2", "restart"]
    for line, stall in zip(figures["timelines"], figures["stall_s"]["each"]):
        assert len(line["hosts"]) == 3 and max(host["ended_s"] for host in line["hosts"]) == stall
        assert all(0 < host["begun_s"] <= host["ended_s"] >= host["finished_s"] for host in line["hosts"])
    assert sorted(other.finish().err.split()[-3] for other in others) == ["1", "2"]


@pytest.mark.parametrize("victim", ["rank", "host", "leader", "paused host"])
def test_a_failure_on_one_host_ends_all(shared: Cluster, address: str, victim: str) -> None:
    other = shared.spawn("bench", "--join", address)
    leader = shared.spawn("bench", "--listen", address, "--hosts", 2, *ENDLESS, "--timeout", "15s")
    await_line(leader, "version 1 committed")
    crew = workers(leader) | workers(other)
    assert sorted(workers(other)) == ["reader-1", "writer-2", "writer-3"]
    assert "already has its 2 hosts" in shared.run("bench", "--join", address, code=7).err

    if victim == "rank":
        os.kill(crew["writer-3"], signal.SIGKILL)
        assert "writer 3 was killed" in leader.finish(1).err
        other.finish(1)
    elif victim == "host":
        other.kill()
        assert "left the benchmark" in leader.finish(6).err
    elif victim == "leader":
        leader.kill()
        other.finish(6)
    else:
        other.process.send_signal(signal.SIGSTOP)
        leader.finish(6)
        other.process.send_signal(signal.SIGCONT)
        other.finish(6)
        assert "silent" in leader.err, other.err
    wait_for("all workers to end", lambda: not any(map(running, crew.values())))


def test_a_host_needs_the_secret(shared: Cluster, address: str, tmp_path: Path) -> None:
    config = tmp_path / "client.toml"
    config.write_text((shared.dir / "client.toml").read_text().replace('secret = "', 'secret = "0'))
    leader = shared.spawn("bench", "--listen", address, "--hosts", 2, "--ranks", 2, *SMALL, *WRITE_ONLY)
    assert "secret" in shared.run("bench", "--join", address, "--config", config, code=7).err
    shared.run("bench", "--join", address)
    leader.finish()


@pytest.mark.parametrize("flags, cause", [
    ("--ranks 0", "--ranks"),
    ("--bytes many", "--bytes"),
    ("--bytes 900TiB", "memory"),
    ("--ranks 4 --empty-ranks 4", "--empty-ranks"),
    ("--data field --block-size 1001", "multiple of 8"),
    ("--data no-such-folder", "no-such-folder"),
    ("--hosts 2", "--listen"),
    ("--join 127.0.0.1:1 --ranks 2", "leading host"),
])
def test_bad_flags_are_named(shared: Cluster, flags: str, cause: str) -> None:
    assert cause in shared.run("bench", *flags.split(), code=2).err


def test_bad_files_are_named(shared: Cluster, tmp_path: Path) -> None:
    assert "no .npy file" in shared.run("bench", "--data", tmp_path, code=2).err
    file = tmp_path / "box.npy"
    write_npy(file, (8, 8))
    good = file.read_bytes()
    for bad in (b"", good[:40], good[:-8], good.replace(b"<f8", b">f8"), good.replace(b"(8, 8)", b"(8,-8)")):
        file.write_bytes(bad)
        assert "box.npy" in shared.run("bench", "--data", tmp_path, code=2).err


def test_the_best_effort_stores_less_than_the_fast_one(shared: Cluster) -> None:
    flags = ("--ranks", 2, "--versions", 1, "--data", "field", "--block-size", "512KiB", "--seed", 1, *SMALL)
    fast, best = (shared.json("bench", *flags, "--no-archive", "--effort", one) for one in ("fast", "best"))
    assert best["compression_ratio"] > 1.03 * fast["compression_ratio"]
    assert best["wrong_bytes"] == 0 and best["checked_bytes"] > 0
