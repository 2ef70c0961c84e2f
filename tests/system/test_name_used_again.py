"""A deleted run's name and IDs are used again, and nothing takes one run's version for the other's."""

import shutil
import signal
from pathlib import Path

import pytest
from faults.cluster import Cluster, is_stopped, wait_for
from support import REFUSED, KiB, Start, block, content, put
from test_changing_files import preloading
from test_log import lose_the_buffer
from test_rm import ids
from trees import spawn

SIZE = 100 * KiB


def folder_of(path: Path, data: bytes) -> Path:
    path.mkdir()
    for name in "abcd":
        (path / name).write_bytes(data * SIZE)
    return path


def test_a_save_does_not_inherit_from_a_base_that_it_has_not_compared(shared: Cluster, run: str,
                                                                      tmp_path: Path) -> None:
    own = folder_of(tmp_path / "own", b"1")
    shared.run("save", run, 1, own)
    (own / "stop-here").touch()
    saving = spawn(shared, "save", run, 2, own, "--base", "restart",
                   env=preloading("stop_at_read") | {"STOP_AT_FILE": ""})
    try:
        wait_for("the scan", lambda: is_stopped(saving.process.pid))
        shared.run("rm", run, "--all", "--yes")
        shared.run("save", run, 1, folder_of(tmp_path / "other", b"2"))
    finally:
        saving.process.send_signal(signal.SIGCONT)
    assert "written anew" in saving.finish(REFUSED).err
    assert shared.run("newest", run).text == "1\n"


@pytest.mark.parametrize("flags", ["--base step:100", "--base 1 --erase a"])
def test_a_put_does_not_inherit_from_a_base_that_it_has_not_looked_up(shared: Cluster, run: str,
                                                                      tmp_path: Path, flags: str) -> None:
    shared.run("save", run, 1, folder_of(tmp_path / "own", b"1"), "--step", 100)
    shared.run("persist", run, 1)
    putting = spawn(shared, "put", run, 2, block(shared, "more", b"x"), *flags.split(),
                    env=preloading("stop_at_read") | {"STOP_AT_FILE": "", "STOP_AT_USER": ""})
    try:
        wait_for("the begin", lambda: is_stopped(putting.process.pid))
        shared.run("rm", run, "--all", "--yes")
        shared.run("save", run, 1, folder_of(tmp_path / "other", b"2"), "--step", 900)
    finally:
        putting.process.send_signal(signal.SIGCONT)
    assert "written anew" in putting.finish(REFUSED).err
    assert shared.run("newest", run).text == "1\n"


def test_ranks_with_an_archive_alone_do_not_mix_two_runs(start: Start, tmp_path: Path) -> None:
    """The copy stands for what a rank sees that began before the deletion, and reads before the sweep."""
    archive, target = tmp_path / "archive", tmp_path / "target"
    cluster = start("--nodes", 4, "--archive", archive)
    cluster.run("save", "r", 1, folder_of(tmp_path / "old", b"1"))
    cluster.run("persist", "r", 1)
    cluster.down()
    earlier = shutil.copytree(archive, tmp_path / "earlier")
    cluster.up()
    cluster.run("rm", "r", "--all", "--yes")
    cluster.run("save", "r", 1, folder_of(tmp_path / "new", b"2"))
    cluster.run("persist", "r", 1)
    ranks = [cluster.spawn("restore", "r", "newest", target, "--archive", seen, "--rank", rank, "--ranks", 2,
                           "--job", "both") for rank, seen in enumerate((earlier, archive))]
    for command in ranks:
        assert "written anew" in command.finish(REFUSED).err
    assert not (target / "a").exists()


def test_versions_that_a_backup_has_brought_back_stay_in_the_run(cluster: Cluster, tmp_path: Path) -> None:
    """The backup is copied over the archive, which keeps the packs of the name's next run."""
    bucket = cluster.dir / "archive/cairn"
    put(cluster, "r", 1, SIZE)
    cluster.run("persist", "r", 1)
    [packs] = (bucket / "data").iterdir()
    cluster.down()
    backup = shutil.copytree(bucket, tmp_path / "backup")
    cluster.up()
    cluster.run("rm", "r", "--all", "--yes")
    cluster.run("put", "r", 2, block(cluster, "data", b"new"))
    cluster.run("persist", "r", 2)
    cluster.down()
    shutil.rmtree(bucket / "log")
    shutil.copytree(backup, bucket, dirs_exist_ok=True)
    lose_the_buffer(cluster)
    assert ids(cluster, "r") == [1, 2]

    cluster.run("mark", "r", 1, "fit")
    cluster.run("mark", "r", 1, "unpinned")
    assert cluster.run("rewind", "r", 1).text == "3\n"
    cluster.run("persist", "r", 3)
    cluster.run("rm", "r", 1, "--yes")
    lose_the_buffer(cluster)
    (stray := packs / "stray").touch()
    wait_for("a search for strays", lambda: not stray.exists())
    same = cluster.run("get", "r", 3, "data").out == content("r", 1, SIZE)
    assert same
