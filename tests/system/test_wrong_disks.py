"""Disks and archives that are another cluster's, out of date or unreadable never give a wrong answer."""

import re
import shutil
import time
from pathlib import Path

import pytest
from faults.catalog_store import stored_state
from faults.cluster import BIN, Cluster, copy_tree, wait_for
from faults.sample import SAMPLES
from faults.tarball import unpack
from support import (REFUSED, UNAVAILABLE, MiB, Start, begin_and_put, check, commit, hand_role_to, job_of,
                     keep_unpersisted, newest, put, succeed)

SMALL = ("--capacity", "256MiB")


def persist(cluster: Cluster, *versions: int, job: str = "job") -> None:
    for version in versions:
        put(cluster, "r", version, 1000, "--job", job)
        cluster.run("persist", "r", version)


def notes(cluster: Cluster) -> list[Path]:
    return list(cluster.dir.glob("node-*/committed/" + "?" * 16))


def log_of(cluster: Cluster, node: int) -> str:
    return (cluster.dir / "logs" / f"node-{node}.log").read_text()


def start_nodes(cluster: Cluster, *nodes: int) -> None:
    for node in nodes:
        cluster.start_node(node)


def edit_config(cluster: Cluster, key: str, value: object) -> None:
    config = cluster.dir / "cluster.toml"
    config.write_text(re.sub(f"(?m)^{key} = .*", f'{key} = "{value}"', config.read_text()))


def wait_halted(cluster: Cluster) -> str:
    """Returns why. Meanwhile, no answer may be given."""
    def halted() -> str:
        cluster.run("newest", "r", "--timeout", "1s", code=UNAVAILABLE)
        return next((node["problem"] for node in cluster.status()["nodes"] if node["needs_recovery"]), "")
    return wait_for("the halt", halted)


def with_own_archive(start: Start, archive: Path) -> Cluster:
    return start("--nodes", 4, *SMALL, "--archive", archive)


@pytest.mark.parametrize("part, archive_answers", [
    ("folder", True), ("folder", False), ("twin", False), ("catalog", True), ("folder of 0.3.0", True)])
def test_one_folder_of_another_cluster_costs_nothing(start: Start, tmp_path: Path, part: str,
                                                     archive_answers: bool) -> None:
    other, cluster = (with_own_archive(start, tmp_path / name) for name in ("other", "archive"))
    for version in range(1, 5):  # Its ballot gets ahead.
        put(other, "r", version, 100)
        other.kill(*range(4))
        other.up()
    other.kill(*range(4))
    persist(cluster, 1)
    cluster.run("retain", "r", "--keep-last", 1000)
    cluster.kill(*range(4))
    inner = "catalog" if part == "catalog" else ""
    mark = cluster.node_dir(2) / "node-name"
    own_mark = mark.read_bytes()
    shutil.rmtree(cluster.node_dir(2) / inner)
    copy_tree(other.node_dir(2) / inner, cluster.node_dir(2) / inner)
    if part == "twin":  # The other has the same line, so only the archive and the votes can tell.
        mark.write_bytes(own_mark)
    elif part != "catalog":  # As if it were damaged. It would end the node at once.
        mark.unlink()
    if part == "folder of 0.3.0":
        (cluster.node_dir(2) / "cluster-name").unlink(missing_ok=True)
    if not archive_answers:
        (tmp_path / "archive").rename(tmp_path / "unmounted")

    start_nodes(cluster, 2, 0, 1, 3)
    end = time.monotonic() + 30
    if not archive_answers:
        cluster.run("recover", "--without-archive", "--timeout", "30s")
    left_ms = int(1000 * (end - time.monotonic()))
    assert left_ms > 0
    assert cluster.run("newest", "r", "--timeout", f"{left_ms}ms").text == "1\n"
    assert cluster.json("retain", "r")["keep_last"] == 1000
    if not archive_answers:
        cluster.wait_status("its reason", lambda status: "this cluster's" in status["nodes"][2]["problem"])
        (tmp_path / "unmounted").rename(tmp_path / "archive")
    assert cluster.started["node-2"].wait(30) == REFUSED
    assert f"{cluster.node_dir(2)} belongs to another cluster" in log_of(cluster, 2)
    cluster.wipe(2)
    cluster.start_node(2)
    cluster.wait_healthy()
    persist(cluster, 2)


def test_a_folder_of_0_3_0_is_told_even_with_no_catalog_in_it(start: Start, tmp_path: Path) -> None:
    sample = Cluster(tmp_path / "sample")
    unpack(SAMPLES / "0.3.0.tar.xz", sample)
    shutil.rmtree(sample.node_dir(2) / "catalog")
    cluster = with_own_archive(start, tmp_path / "archive")
    persist(cluster, 1)
    # With a name that an earlier release may have drawn, only the archive can tell.
    cluster.kill(*range(4))
    for node in range(4):
        (cluster.node_dir(node) / "node-name").unlink()
    edit_config(cluster, "cluster", "old")
    (cluster.dir / "client.toml").unlink()
    cluster.up()
    cluster.roll_back(2, sample.node_dir(2))
    cluster.start_node(2)
    assert cluster.started["node-2"].wait(30) == REFUSED
    assert "belongs to another cluster" in log_of(cluster, 2)
    persist(cluster, 2)


@pytest.mark.parametrize("marked", [True, False])
def test_a_disk_for_shards_is_checked_too(start: Start, tmp_path: Path, marked: bool) -> None:
    other, cluster = (with_own_archive(start, tmp_path / name) for name in ("other", "archive"))
    put(other, "r", 1, MiB)
    other.down()
    if not marked:
        (other.node_dir(3) / "node-name").unlink()
    cluster.kill(3)
    with (cluster.dir / "cluster.toml").open("a") as config:
        config.write(f'disks = ["node-3", "{other.node_dir(3)}"]\n')
    cluster.start_node(3)
    assert cluster.started["node-3"].wait(30) == REFUSED
    assert f"{other.node_dir(3)} belongs to another cluster" in log_of(cluster, 3)


def test_the_secret_can_change_while_the_archive_is_away(start: Start, tmp_path: Path) -> None:
    cluster = with_own_archive(start, tmp_path / "archive")
    persist(cluster, 1)
    cluster.down()
    (tmp_path / "archive").rename(tmp_path / "unmounted")
    edit_config(cluster, "secret", "n" * 64)
    cluster.env["CAIRN_CONFIG"] = str(cluster.dir / "cluster.toml")
    start_nodes(cluster, *range(4))
    check(cluster, "r", 1, 1000)


@pytest.mark.parametrize("other_is", ["as old", "recovered", "recovered and purged", "mounted later"])
def test_a_start_with_the_wrong_archive_leaves_no_trace(start: Start, tmp_path: Path, other_is: str) -> None:
    other, cluster = (with_own_archive(start, tmp_path / name) for name in ("other", "archive"))
    persist(other, 1)
    if other_is.startswith("recovered"):
        other.wipe(*range(4))
        other.up()
        other.run("recover", "--yes")
    other.down()
    if other_is == "recovered and purged":  # Nothing shows any more whose successor it is.
        for head in tmp_path.glob("other/incarnations/0000000001.*head"):
            head.unlink()
    files = sorted((tmp_path / "other").rglob("*"))
    persist(cluster, 1)
    cluster.run("retain", "r", "--keep-last", 1000)
    cluster.kill(*range(4))

    edit_config(cluster, "url", tmp_path / ("wrong" if other_is == "mounted later" else "other"))
    start_nodes(cluster, *range(4))
    if other_is == "mounted later":
        cluster.coordinator()
        (tmp_path / "wrong").symlink_to("other")
    wait_for("a complaint", lambda: re.search(
        "another cluster|no entry of this cluster", log_of(cluster, 0) + str(cluster.status())))
    cluster.kill(*range(4))
    assert sorted((tmp_path / "other").rglob("*")) == files

    edit_config(cluster, "url", tmp_path / "archive")
    cluster.up()
    assert cluster.json("retain", "r")["keep_last"] == 1000
    persist(cluster, 2)


def test_a_superseded_cluster_stays_stopped_when_it_starts_again(start: Start, tmp_path: Path) -> None:
    old, new = (with_own_archive(start, tmp_path / "archive") for _ in range(2))
    with old.paused(*range(4)):
        new.run("recover", "--yes", "--even-if-paused")
    for _ in range(2):
        old.kill(*range(4))
        start_nodes(old, *range(4))
        old.wait_status("the halt", lambda status: "has been recovered" in status["nodes"][0]["problem"])
        put(old, "r", 1, 100, "--timeout", "1s", code=UNAVAILABLE)


def test_ids_that_were_pruned_and_written_again_survive_a_mended_log(start: Start, tmp_path: Path) -> None:
    archive = tmp_path / "archive"
    cluster = with_own_archive(start, archive)

    def entries() -> list[Path]:
        return sorted(archive.glob("log/0*"))

    def lose_all_and_recover() -> None:
        cluster.wipe(*range(4))
        cluster.up()
        cluster.run("recover", "--yes")

    persist(cluster, 1, 2, 3)
    third = entries()[-1]
    cluster.run("prune", "r", "--keep-last", 1)
    wait_for("the sweep", lambda: len(list(archive.glob("data/*/*"))) <= 2)
    cluster.kill(*range(4))
    third.unlink()
    shutil.rmtree(archive / "copies")
    lose_all_and_recover()
    cluster.wait_status("a whole log", lambda status: "has been mended" in str(status))
    old = entries()
    persist(cluster, 1, 2, job="again")
    last = entries()[-1]
    cluster.down()
    for entry in old:
        entry.unlink()
    cluster.up()
    wait_for("the mending", lambda: entries()[-1] != last)
    assert cluster.run("newest", "r", "--archive", archive).text == "2\n"
    lose_all_and_recover()
    assert newest(cluster, "r") == 2
    for version in (1, 2):
        check(cluster, "r", version, 1000)


def put_back_catalogs(cluster: Cluster, snapshots: list[Path]) -> None:
    for node, snapshot in enumerate(snapshots):
        shutil.rmtree(cluster.node_dir(node) / "catalog")
        (snapshot / "catalog").rename(cluster.node_dir(node) / "catalog")


def test_a_halted_catalog_lets_no_lease_end(start: Start) -> None:
    cluster = start("--nodes", 4, *SMALL)
    persist(cluster, 1)
    wait_for("its notes to go", lambda: not notes(cluster))
    cluster.set_archive("damage_upload=1")
    with job_of(cluster, "r", 1) as job:
        begin_and_put(job, 2)
        snapshots = [cluster.snapshot(node) for node in range(4)]
        succeed(commit(job, 2))
    wait_for("the notes", lambda: len(notes(cluster)) == 4)
    keep_unpersisted(cluster)
    cluster.set_archive("clear=1")
    cluster.run("mark", "r", 1, "--pinned")
    wait_for("the mark in the archive", lambda: bool(cluster.json(
        "ls", "r", "--archive", cluster.dir / "cluster.toml")[0]["pinned"]))
    cluster.kill(*range(4))
    put_back_catalogs(cluster, snapshots)
    edit_config(cluster, "lease", "1s")
    start_nodes(cluster, *range(4))
    wait_halted(cluster)
    time.sleep(4)  # Several leases pass.
    assert len(notes(cluster)) == 4
    cluster.run("recover", "--yes")
    assert newest(cluster, "r") == 2
    cluster.run("verify", "r", 2)


@pytest.mark.parametrize("lost", ["the logs of the databases", "a mark"])
def test_a_catalog_that_lacks_what_the_notes_prove_does_not_answer(start: Start, lost: str) -> None:
    cluster = start("--nodes", 4, *SMALL)
    persist(cluster, 1)
    cluster.down()
    cluster.up()
    wait_for("its notes to go", lambda: not notes(cluster))
    cluster.set_archive("damage_upload=1")
    for version in (2, 3):
        put(cluster, "r", version, MiB, "--job", "job")
    wait_for("the notes", lambda: len(notes(cluster)) == 2 * 4)
    if lost == "a mark":
        snapshots = [cluster.snapshot(node) for node in range(4)]
        unmarked = {note.read_bytes() for note in notes(cluster)}
        cluster.run("mark", "r", 2, "--pinned")
        wait_for("new notes", lambda: sum(note.read_bytes() not in unmarked for note in notes(cluster)) == 4)
    cluster.kill(*range(4))
    keep_unpersisted(cluster)
    cluster.set_archive("clear=1")
    if lost == "a mark":
        put_back_catalogs(cluster, snapshots)
    else:
        for log in cluster.dir.glob("node-*/catalog/records.db-wal"):
            log.unlink()
    start_nodes(cluster, *range(4))
    assert ("a mark on version 2" if lost == "a mark" else "the commit of version 3") in wait_halted(cluster)
    cluster.run("recover", "--yes")
    assert [(entry["version"], entry["pinned"]) for entry in cluster.json("ls", "r")] == [
        (1, False), (2, lost == "a mark"), (3, False)]
    check(cluster, "r", 3, MiB)


def commit_on_three_of_five(start: Start, *old_disks: int, led_by: tuple[int, ...] = ()) -> Cluster:
    """Only nodes 0 to 2 learn of version 2. Then all are killed, and those get their earlier disks back."""
    cluster = start("--nodes", 5, *SMALL)
    persist(cluster, 1)
    cluster.wait_healthy()
    wait_for("its notes to go", lambda: not notes(cluster))
    snapshots = {node: cluster.snapshot(node) for node in old_disks}
    if led_by:
        hand_role_to(cluster, *led_by)
    cluster.set_archive("damage_upload=1")
    cluster.kill(3, 4)
    put(cluster, "r", 2, MiB, "--job", "job")
    wait_for("the notes", lambda: len(notes(cluster)) == 3)
    cluster.kill(0, 1, 2)
    keep_unpersisted(cluster)
    cluster.set_archive("clear=1")
    for node, snapshot in snapshots.items():
        cluster.roll_back(node, snapshot)
    return cluster


def return_with_a_lost_commit(start: Start, in_known_term: bool) -> Cluster:
    """Node 0 alone has version 2, and starts when the others serve version 1."""
    def lose_commit() -> list[Cluster]:
        cluster = commit_on_three_of_five(start, 1, 2, led_by=(0, 1, 2) if in_known_term else (3, 4))
        states = [stored_state(cluster.node_dir(node)) for node in range(5)]
        own, *others = [state and state["stamp"][:2] for state in states]
        # A failover that nobody asked for can make it the other case.
        return [cluster] if (own in others) == in_known_term else []

    cluster, = wait_for("a commit in such a term", lose_commit)
    cluster.reboot(1, 2)  # Otherwise their hosts would remember it.
    start_nodes(cluster, 1, 2, 3, 4)
    assert newest(cluster, "r") == 1
    cluster.start_node(0)
    return cluster


def test_a_node_that_returns_with_the_note_of_a_lost_commit_halts_the_catalog(start: Start) -> None:
    cluster = return_with_a_lost_commit(start, in_known_term=True)
    status = wait_for("the halt", lambda: (now := cluster.status())["nodes"][0]["needs_recovery"] and now, 60)
    assert not status["healthy"] and "version 2 of a run" in status["nodes"][0]["problem"]
    cluster.run("newest", "r", "--timeout", "1s", code=UNAVAILABLE)


def test_a_lost_commit_of_a_forgotten_term_halts_the_catalog_or_is_served(start: Start) -> None:
    """Node 0's state may outrank that of the others, and be elected even after a halt."""
    cluster = return_with_a_lost_commit(start, in_known_term=False)

    def answer() -> tuple[int, str]:
        asked = cluster.run("newest", "r", "--timeout", "1s", code=None)
        return asked.code, asked.text

    def is_halted() -> bool:
        node = cluster.status()["nodes"][0]
        return node["needs_recovery"] and "version 2 of a run" in node["problem"]

    wait_for("the halt, or version 2", lambda: is_halted() or answer() == (0, "2\n"), 60)
    end = time.monotonic() + 4  # Time for several elections.
    while time.monotonic() < end:
        assert answer() in ((UNAVAILABLE, ""), (0, "2\n"))


@pytest.mark.parametrize("good_reads, failed_reads", [(0, 1), (-1, 1), (-1, 4)])
def test_a_failed_read_of_the_catalog_is_not_damage(start: Start, good_reads: int, failed_reads: int) -> None:
    """The first read is of the database's log. Those of its pages follow the log's frames."""
    cluster = commit_on_three_of_five(start, 1)
    catalog = cluster.node_dir(2) / "catalog"
    if good_reads < 0:
        good_reads = (catalog / "records.db-wal").stat().st_size // (4096 + 24) + 1
    cluster.start_node(2, "env", f"LD_PRELOAD={BIN.parent / 'lib/libfailed_read.so'}",
                       "ASAN_OPTIONS=verify_asan_link_order=0", f"FAILED_READ_FOLDER={catalog}",
                       f"GOOD_READS={good_reads}", f"FAILED_READS={failed_reads}")
    wait_for("the failure", lambda: "a read fails" in log_of(cluster, 2))
    start_nodes(cluster, 1, 3, 4)
    assert newest(cluster, "r") == 2
    assert not (catalog / "damaged.db").exists()


def test_a_distant_archive_is_heard_before_the_first_answer(start: Start) -> None:
    cluster = start("--nodes", 4, *SMALL)
    persist(cluster, 1)
    snapshots = [cluster.snapshot(node) for node in range(4)]
    persist(cluster, 2)
    cluster.kill(*range(4))
    for node, snapshot in enumerate(snapshots):
        cluster.roll_back(node, snapshot)
    cluster.set_archive("latency_ms=800")
    start_nodes(cluster, *range(4))
    assert "behind the archive" in wait_halted(cluster)
