"""The steps of docs/admin/backup.md, and what becomes of copies that were made otherwise."""

import contextlib
import shutil
import subprocess
from pathlib import Path

import pytest
from faults.client import Client
from faults.cluster import BIN, ROOT, Cluster, wait_for
from support import REFUSED, KiB, MiB, Start, block, check, content, info, largest, put, put_cold, wait_state

NODES = (0, 1, 2, 3)
SIZE = 100 * KiB


@pytest.fixture
def archive(tmp_path: Path) -> Path:
    return tmp_path / "archive"


@pytest.fixture
def copy(tmp_path: Path) -> Path:
    return tmp_path / "copy"


def start_cold(start: Start, archive: Path, count: int) -> Cluster:
    """Version 1 is only in the archive, and a rule keeps the last."""
    cluster = start("--nodes", count, "--capacity", "256MiB", "--archive", archive)
    put_cold(cluster, "r", 1, SIZE)
    cluster.run("retain", "r", "--keep-last", 1)
    return cluster


@pytest.fixture
def cluster(start: Start, archive: Path) -> Cluster:
    return start_cold(start, archive, len(NODES))


def cp(source: str | Path, target: Path) -> None:
    """It may complain of files that vanish."""
    subprocess.run(["cp", "-au", source, target], check=False)


def back_up(cluster: Cluster, archive: Path, copy: Path, first: str = "", passes: bool = True) -> None:
    """Runs the page's own commands, after `first`."""
    steps = (ROOT / "docs/admin/backup.md").read_text().split("```")[1].removeprefix("sh")
    for word, ours in ("/lustre/cairn", archive), ("/backup/cairn", copy), ("supernova", "r"):
        steps = steps.replace(word, str(ours))
    done = subprocess.run(["bash", "-c", f"PATH={BIN}:$PATH; {first}{steps}"], env=cluster.env, check=False)
    assert done.returncode == 0 or not passes


def packs(archive: Path) -> set[Path]:
    return set(archive.glob("data/*/*"))


def replace_first(cluster: Cluster, archive: Path) -> None:
    """Persists version 2, and waits until the rule has freed version 1."""
    first = packs(archive)
    put(cluster, "r", 2, SIZE)
    cluster.run("persist", "r", 2)
    wait_for("the sweep", lambda: not any(pack.parent.exists() for pack in first))


def turn_to(cluster: Cluster, archive: Path, copy: Path, *nodes: int) -> None:
    """For a cluster whose nodes are stopped. Starts those, or all."""
    config = cluster.dir / "cluster.toml"
    config.write_text(config.read_text().replace(str(archive), str(copy)))
    archive.rename(archive.with_name("old"))
    for node in nodes or NODES:
        cluster.start_node(node)


def check_alone(cluster: Cluster, archive: Path, version: int) -> None:
    assert cluster.run("get", "r", version, "data", "--archive", archive).out == content("r", version, SIZE)


def test_a_move(cluster: Cluster, archive: Path, copy: Path) -> None:
    back_up(cluster, archive, copy)
    first = packs(copy)
    replace_first(cluster, archive)
    cluster.run("evict", "r", 2)
    cluster.down()
    back_up(cluster, archive, copy)
    turn_to(cluster, archive, copy)
    cluster.run("wait")
    check(cluster, "r", 2, SIZE)
    put_cold(cluster, "r", 3, SIZE)
    check_alone(cluster, copy, 3)
    wait_for("the first pass's leftovers to go", lambda: not any(pack.exists() for pack in first))


def test_a_backup_before_the_first_version(start: Start, archive: Path, copy: Path) -> None:
    cluster = start("--nodes", len(NODES), "--capacity", "256MiB", "--archive", archive)
    cluster.down()
    back_up(cluster, archive, copy, first="set -e")


def test_a_copy_that_was_cut_short_is_completed(cluster: Cluster, archive: Path, copy: Path) -> None:
    cluster.run("mark", "r", 1, "pinned")
    put_cold(cluster, "r", 2, KiB)
    back_up(cluster, archive, copy, first="ulimit -f 64", passes=False)
    assert cluster.run("verify", "r", 1, "--archive", copy, code=None).code != 0
    back_up(cluster, archive, copy)
    check_alone(cluster, copy, 1)


def test_a_version_that_is_persisted_during_a_backup_leaves_no_gap(cluster: Cluster, archive: Path,
                                                                   copy: Path) -> None:
    put_cold(cluster, "large", 1, 4 * MiB)
    # As if each command took long: versions are persisted while it runs.
    persist = f"cairn put busy $((++n)) {block(cluster, 'k', b'x')} && cairn persist busy newest"
    slowly = f"""rsync() {{
        (while [ ! -e {copy}.done ]; do {persist}; sleep 0.2; done) & command rsync --bwlimit=2m "$@"
        touch {copy}.done; wait; rm {copy}.done; n=$((n + 1000)); }}
    """
    back_up(cluster, archive, copy, first=slowly)
    cluster.run("ls", "busy", "--archive", copy)


def test_going_back_to_a_backup(cluster: Cluster, archive: Path, copy: Path) -> None:
    back_up(cluster, archive, copy)
    replace_first(cluster, archive)
    cluster.wipe(*NODES)
    turn_to(cluster, archive, copy)
    cluster.run("recover", "--yes")
    check(cluster, "r", 1, SIZE)
    assert not info(cluster, "r", 2)


@pytest.mark.parametrize("way_on", ["copy the rest", "keep the catalog"])
def test_an_older_copy_is_left_alone(cluster: Cluster, archive: Path, copy: Path, way_on: str) -> None:
    back_up(cluster, archive, copy)
    first, entries = packs(copy), set(copy.glob("log/*"))
    replace_first(cluster, archive)
    cluster.down()
    turn_to(cluster, archive, copy)
    status = cluster.wait_status("the older copy", lambda now: "--older-archive" in str(now["problems"]))
    assert not status["healthy"]
    cluster.run("recover", "--without-archive")
    cluster.wait_status("a search for strays", lambda now: "stray packs failed" in str(now["problems"]))
    cluster.run("persist", "r", 2, code=REFUSED)
    assert packs(copy) == first and set(copy.glob("log/*")) == entries
    check_alone(cluster, copy, 1)

    if way_on == "copy the rest":
        with cluster.paused(*NODES):
            back_up(cluster, archive.with_name("old"), copy)
    else:
        cluster.run("recover", "--older-archive")
    cluster.wait_healthy()
    cluster.run("persist", "r", 2)
    check_alone(cluster, copy, 2)
    cluster.run("recover", "--older-archive", code=REFUSED)


def test_a_copy_that_a_prune_overtook_loses_no_pack(cluster: Cluster, archive: Path, copy: Path) -> None:
    cp(f"{archive}/.", copy)
    first = packs(copy)
    replace_first(cluster, archive)
    cluster.wipe(*NODES)
    for folder in ("incarnations", "log"):
        shutil.rmtree(copy / folder)
        cp(archive / folder, copy)
    cluster.run("verify", "r", "newest", "--archive", copy, code=1)
    turn_to(cluster, archive, copy)
    cluster.run("recover", "--yes")
    wait_state(cluster, "r", 2, "lost")
    cluster.wait_status("the sweep to be held or over",
                        lambda now: "its bytes stay" in str(now["problems"]) or packs(copy) != first)
    assert packs(copy) == first

    put_cold(cluster, "r", 3, SIZE)
    wait_for("the sweep", lambda: not any(pack.exists() for pack in first))


def test_the_check_of_a_copy_covers_every_version_and_the_latest_head(cluster: Cluster, archive: Path,
                                                                      copy: Path) -> None:
    before = packs(archive)
    put_cold(cluster, "s", 1, SIZE)
    oldest = largest(packs(archive) - before).relative_to(archive)
    for version in range(2, 9):
        put(cluster, "s", version, KiB)
        cluster.run("persist", "s", version)
    cluster.down()
    back_up(cluster, archive, copy)
    assert len(cluster.json("verify", "--archive", copy)) == 9
    (copy / oldest).unlink()
    assert "version 1 of s" in cluster.run("verify", "--archive", copy, code=1).err
    cluster.run("verify", "r", "--archive", copy)
    # As if the copy had listed the heads before the last one was written.
    max(copy.glob("incarnations/*.head"), key=lambda head: head.stem).unlink()
    assert "copy again" in cluster.run("verify", "r", "--archive", copy, code=1).err
    back_up(cluster, archive, copy)


def test_the_check_fails_for_a_version_that_is_known_to_be_lost(cluster: Cluster, archive: Path,
                                                                copy: Path) -> None:
    for pack in packs(archive):
        pack.unlink()
    cluster.run("verify", code=1)
    wait_state(cluster, "r", 1, "lost")
    wait_for("the log to say so", lambda: "lost" in cluster.run("ls", "r", "--archive", archive).text)
    with cluster.paused(*NODES):
        cp(archive, copy)
    for where in (), ("--archive", copy):
        assert "version 1 of" in cluster.run("verify", *where, code=1).err


def test_an_open_reader_does_not_splice_a_backup_to_what_it_has_read(cluster: Cluster, archive: Path,
                                                                     copy: Path) -> None:
    back_up(cluster, archive, copy)
    for version in (1, 2, 3):
        put_cold(cluster, "s", version, KiB)
    reader = Client(cluster.dir / "client.toml", archive=cluster.dir / "cluster.toml")
    with contextlib.closing(reader):
        assert reader.call("open", run="s", version=3).ok
        cluster.wipe(*NODES)
        shutil.rmtree(archive)
        copy.rename(archive)
        assert reader.call("open", run="t", version=1).error == "lost"
        cluster.up(code=None)
        cluster.run("recover", "--yes")
        for version in range(1, 8):
            put_cold(cluster, "t", version, KiB)
        assert "open it again" in reader.call("open", run="t", version=1).message


@pytest.mark.parametrize("count", [4, 6])
def test_half_of_the_folders_go_on_in_a_backup_from_before_a_recovery(start: Start, archive: Path, copy: Path,
                                                                      count: int) -> None:
    cluster, nodes = start_cold(start, archive, count), range(count)
    cluster.wipe(*nodes)
    back_up(cluster, archive, copy)
    cluster.up(code=None)
    cluster.run("recover", "--yes")
    cluster.wait_healthy()
    put(cluster, "r", 2, SIZE)
    cluster.run("persist", "r", 2)
    cluster.down()
    cluster.wipe(*nodes[:count // 2])
    turn_to(cluster, archive, copy, *nodes)
    cluster.wait_status("the survivors' wait", lambda now: all(
        "is this cluster's" in node["problem"] or node["reachable"] for node in now["nodes"][count // 2:]))
    cluster.wait_status("the blank folders", lambda now: all(
        "is blank" in node["problem"] or node["reachable"] for node in now["nodes"][:count // 2]))
    cluster.run("recover", "--yes", "--timeout", "90s")
    if count > 4:
        return  # Three disks may take version 2 with them.
    cluster.wait_status("the older copy", lambda now: "--older-archive" in str(now["problems"]))
    cluster.run("recover", "--older-archive")
    cluster.run("persist", "r", 2)
    check_alone(cluster, copy, 2)


def test_a_staged_heir_is_drained_again_without_its_base(cluster: Cluster, archive: Path, copy: Path) -> None:
    with cluster.paused(*NODES):
        back_up(cluster, archive, copy)
    put_cold(cluster, "s", 1, SIZE)
    cluster.run("put", "s", 2, block(cluster, "more", b"x"), "--base", 1)
    for command in ("persist", "evict", "stage"):
        cluster.run(command, "s", 2)
    cluster.down()
    turn_to(cluster, archive, copy)
    cluster.wait_status("the older copy", lambda now: "--older-archive" in str(now["problems"]))
    cluster.run("recover", "--older-archive")
    cluster.run("persist", "s", 2)
    assert cluster.run("get", "s", 2, "data", "--archive", copy).out == content("s", 1, SIZE)


@pytest.mark.parametrize("left", ["a backup", "nothing"])
def test_the_last_folder_is_taken_by_a_recovery(cluster: Cluster, archive: Path, copy: Path,
                                                left: str) -> None:
    cluster.wipe(*NODES)
    if left == "a backup":
        back_up(cluster, archive, copy)
    else:
        (copy / "log").mkdir(parents=True)
        shutil.copy(min(archive.glob("log/0*")), copy / "log")
    cluster.up(code=None)
    cluster.run("recover", "--yes")
    cluster.wait_healthy()
    put_cold(cluster, "the-later-run", 1, KiB)
    wait_for("the last node's catalog to have it", lambda: any(
        b"the-later-run" in file.read_bytes() for file in cluster.node_dir(3).glob("catalog/records.db*")))
    cluster.down()
    cluster.wipe(0, 1, 2)
    turn_to(cluster, archive, copy, 3)
    cluster.wait_status("its wait", lambda now: "is this cluster's" in now["nodes"][3]["problem"])
    for node in (0, 1, 2):
        cluster.start_node(node)
    cluster.wait_status("the call for help", lambda now: any(node["needs_recovery"] for node in now["nodes"]))
    cluster.wait_status("the blank folders", lambda now: all(
        "is blank" in node["problem"] or node["reachable"] for node in now["nodes"][:3]))
    cluster.run("recover", "--yes")
    assert info(cluster, "the-later-run", 1)


def test_two_folders_of_another_cluster_do_not_pass_for_survivors(cluster: Cluster, start: Start,
                                                                  copy: Path) -> None:
    other = start("--nodes", 4, "--capacity", "256MiB", "--archive", copy)
    other.wipe(*NODES)
    other.up(code=None)
    other.run("recover", "--yes")
    put_cold(other, "theirs", 1, KiB)
    other.wait_healthy()
    other.down()
    cluster.down()
    cluster.wipe(0, 1)
    for node in (2, 3):
        cluster.roll_back(node, other.node_dir(node))
        (cluster.node_dir(node) / "node-name").unlink()  # Or it would end the node at once.
    for node in NODES:
        cluster.start_node(node)

    def is_refused() -> bool:
        recovery = cluster.run("recover", "--yes", "--timeout", "60s", code=None)
        assert recovery.code != 0
        return "is this cluster's" in recovery.err

    wait_for("the refusal", is_refused)
