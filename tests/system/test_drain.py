"""The drain's uploads: how many there are, what they cost, and where they go."""

import re
import subprocess
import tomllib
from pathlib import Path

from faults.cluster import Cluster, wait_for
from support import MiB, Start, check, content, damage, drain_held, put, shard_files

SMALL_RANKS = ("--empty-ranks", 0, "--versions", 1, "--data", "random", "--no-readers", "--no-archive",
               "--no-restart", "--no-read-back")


def packs(cluster: Cluster) -> list[Path]:
    return [file for file in (cluster.dir / "archive").rglob("data/**/[!.]*") if file.is_file()]


def most_uploads_until(cluster: Cluster, count: int) -> int:
    most_at_once = 0

    def all_arrived() -> bool:
        nonlocal most_at_once
        most_at_once = max(most_at_once, len(list((cluster.dir / "archive").glob("*/.Uploads/*"))))
        return len(packs(cluster)) > count

    wait_for("some packs", all_arrived)
    return most_at_once


def test_a_slow_archive_gets_few_uploads_and_each_byte_once(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "512MiB", "--archive-rate", "1MB/s")
    cluster.run("bench", "--run", "r", "--ranks", 64, "--bytes", "24MB", *SMALL_RANKS)
    assert most_uploads_until(cluster, 16) <= 4 * 8
    cluster.set_archive("rate=0")
    cluster.run("persist", "r", 1)
    assert int(cluster.set_archive("clear=1")["bytes_written"]) < 25_000_000


def test_bytes_that_a_proxy_swallows_start_no_more_uploads(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "512MiB", "--archive-rate", "4MB/s")
    usual = (cluster.dir / "cluster.toml").read_text()
    service = tomllib.loads(usual)["archive"]["endpoint"].removeprefix("http://")
    router = Path(__file__).resolve().parents[2] / "bench/archive_router.py"
    with subprocess.Popen([router, "0", service], stdout=subprocess.PIPE, text=True) as proxy:
        try:
            assert proxy.stdout
            config = cluster.dir / "proxied.toml"
            config.write_text(usual.replace(f'//{service}"', f'//{proxy.stdout.readline().split()[-1]}"'))
            cluster.kill(*range(4))
            for node in range(4):
                cluster.start_node(node, config=config)
            cluster.wait_healthy()
            cluster.run("bench", "--run", "r", "--ranks", 48, "--bytes", "72MB", *SMALL_RANKS)
            assert most_uploads_until(cluster, 5) <= 4 * 8
            cluster.set_archive("rate=0")
            cluster.run("persist", "r", 1)
        finally:
            proxy.kill()


def test_only_a_later_try_looks_for_packs_and_it_skips_those_that_are_there(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "512MiB")
    cluster.set_archive("rate=1MB/s")
    before = cluster.set_archive("clear=1")
    cluster.run("bench", "--run", "r", "--ranks", 32, "--bytes", "16MB", *SMALL_RANKS)
    wait_for("some packs", lambda: len(packs(cluster)) > 4)
    cluster.kill(*range(4))
    now = cluster.set_archive("rate=0")
    stored = {pack: pack.stat().st_mtime_ns for pack in packs(cluster)}
    assert now["data_heads"] - before["data_heads"] <= len(stored)
    cluster.up()
    cluster.run("persist", "r", 1)
    assert cluster.set_archive("clear=1")["data_heads"] >= now["data_heads"] + len(stored)
    assert stored == {pack: pack.stat().st_mtime_ns for pack in stored}


def test_a_large_version_is_spread_over_folders_and_pruned_in_batches(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "512MiB")
    cluster.run("bench", "--run", "r", "--ranks", 64, "--bytes", "4MB", *SMALL_RANKS)
    cluster.run("persist", "r", 1)
    stored = packs(cluster)
    spread = [pack for pack in stored if re.fullmatch("[0-3][0-9a-f]", pack.parent.name)]
    assert sorted(int(pack.name.partition("-")[0]) for pack in spread) == list(range(32, 64))
    assert len({pack.parent for pack in spread}) > 8
    cluster.run("evict", "r", 1)
    cluster.run("verify", "r", 1)
    cluster.run("verify", "r", 1, "--archive", cluster.dir / "cluster.toml")

    put(cluster, "r", 2, 100)
    cluster.run("persist", "r", 2)
    before = int(cluster.set_archive("clear=1")["deletes"])
    cluster.run("prune", "r", "--keep-last", 1)
    wait_for("the sweep", lambda: not spread[0].parents[1].exists())
    assert int(cluster.set_archive("clear=1")["deletes"]) - before < len(stored) / 3


def test_a_lost_pack_in_a_subfolder_is_drained_again(start: Start, tmp_path: Path) -> None:
    cluster = start("--nodes", 4, "--capacity", "1GiB", "--archive", tmp_path / "cluster-0/archive")
    put(cluster, "r", 1, 140 * MiB)
    cluster.run("persist", "r", 1)
    pack, = (cluster.dir / "archive").glob("data/*/*/0-*-4")
    pack.unlink()
    cluster.run("persist", "r", 1)
    got = cluster.run("get", "r", 1, "data", "--archive", cluster.dir / "archive").out
    same = got == content("r", 1, 140 * MiB)
    assert same


def test_damaged_and_missing_shards_never_reach_the_archive(cluster: Cluster) -> None:
    with drain_held(cluster):
        put(cluster, "r", 1, 20 * MiB)
        for file in shard_files(cluster, 1):
            damage(file)
        cluster.kill(4)
    cluster.run("persist", "r", 1)
    cluster.run("verify", "r", 1, "--archive", cluster.dir / "cluster.toml")
    check(cluster, "r", 1, 20 * MiB)
