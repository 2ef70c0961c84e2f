"""A version counts as persisted only while the archive alone can give it, with all that it borrows."""

import json
import os
import shutil
import subprocess
from pathlib import Path
from typing import Any

import pytest
from faults.cluster import BIN, Cluster, wait_for
from faults.sample import SAMPLES
from support import (FULL, REFUSED, UNAVAILABLE, MiB, Start, begin_and_put, block, check, commit, content,
                     damage, drain_held, file_sizes, info, job_of, largest, put, put_cold, shard_files,
                     start_put, succeed, wait_state, whole_status)

NODES = (0, 1, 2, 3)
FLAGS = ("--nodes", 4, "--capacity", "128MiB")
FIXED = content("fixed", 0, 2 * MiB)


@pytest.fixture
def cluster(start: Start) -> Cluster:
    """Its archive is the object service."""
    return start(*FLAGS)


@pytest.fixture(params=["directory", "s3"])
def either(request: pytest.FixtureRequest, start: Start, tmp_path: Path) -> Cluster:
    inside = tmp_path / "cluster-0/archive"
    return start(*FLAGS, *(("--archive", inside) if request.param == "directory" else ()))


def packs(cluster: Cluster, pattern: str = "*") -> list[Path]:
    return sorted((cluster.dir / "archive").glob(f"**/data/*/{pattern}"))


def delete(files: list[Path]) -> None:
    assert files
    for file in files:
        file.unlink()


def alone(cluster: Cluster) -> tuple[object, ...]:
    return "--archive", cluster.dir / "cluster.toml"


def check_alone(cluster: Cluster, version: int, size: int) -> None:
    same = cluster.run("get", "r", version, "data", *alone(cluster)).out == content("r", version, size)
    assert same


def newest_state_alone(cluster: Cluster) -> str:
    return str(cluster.json("ls", "r", *alone(cluster))[-1]["state"])


def put_persisted(cluster: Cluster, version: int, size: int = MiB) -> None:
    put(cluster, "r", version, size)
    cluster.run("persist", "r", version)


def push_out(cluster: Cluster) -> None:
    """Writes twice what the buffer holds."""
    for version in range(1, 21):
        put(cluster, "other", version, 8 * MiB)


def block_uploads(cluster: Cluster) -> Path:
    """Deletes the one version's packs, and puts a file in their folder's place, so that they stay away."""
    folder, = {pack.parent for pack in packs(cluster)}
    shutil.rmtree(folder)
    folder.touch()
    return folder


def wait_unhealthy(cluster: Cluster, version: int) -> dict[str, Any]:
    named = f'version {version} of run "r" is the run\'s restart point'
    return cluster.wait_status("the loss to show", lambda status: not status["healthy"] and any(
        named in problem for problem in status["problems"]))


class Folder:
    """Is saved three times, each on the last. One file never changes, so version 1's packs have it."""

    def __init__(self, cluster: Cluster, evict: bool):
        self.cluster = cluster
        self.path = cluster.dir / "folder"
        self.path.mkdir()
        (self.path / "fixed").write_bytes(FIXED)
        self.saves = 0
        self.save()
        self.first_packs = packs(cluster)
        self.save()
        self.save()
        for version in (1, 2, 3) if evict else ():
            cluster.run("evict", "r", version)

    def save(self) -> None:
        self.saves += 1
        (self.path / "changing").write_text(str(self.saves))
        self.cluster.run("save", "r", "next", self.path, "--base", "restart", "--job", "job")
        self.cluster.run("persist", "r", "newest")

    def check(self, *where: object) -> None:
        out = self.cluster.dir / "restored"
        shutil.rmtree(out, ignore_errors=True)
        self.cluster.run("restore", "r", "newest", out, *where)
        same = (out / "fixed").read_bytes() == FIXED
        assert same and (out / "changing").read_text() == str(self.saves)


@pytest.mark.parametrize("evict", [False, True])
def test_a_save_builds_on_nothing_that_is_lost(either: Cluster, evict: bool) -> None:
    folder = Folder(either, evict)
    delete(folder.first_packs)
    folder.save()
    folder.check(*alone(either))


def test_a_lost_restart_point_shows_until_a_save_and_a_prune_end_it(cluster: Cluster) -> None:
    folder = Folder(cluster, evict=True)
    delete(folder.first_packs)
    wait_unhealthy(cluster, 3)
    cluster.run("wait", "--timeout", "200ms", code=UNAVAILABLE)
    for version in 1, 2, 3:
        wait_state(cluster, "r", version, "lost")
    assert whole_status(cluster)["runs"][0]["newest_persisted"] is None
    assert "is not persisted" in cluster.run("persist", "r", 3, code=1).err
    assert "archive has lost" in put(cluster, "r", 4, MiB, "--base", 3, "--job", "job", code=REFUSED).err
    wait_for("the log to have it", lambda: newest_state_alone(cluster) == "lost")

    cluster.kill(*NODES)
    cluster.up(code=None)
    wait_unhealthy(cluster, 3)
    folder.save()
    folder.check(*alone(cluster))
    cluster.wait_healthy()
    assert cluster.json("prune", "r", "--keep-last", 1)["pruned"] == [1, 2, 3]
    wait_for("the prune to end", lambda: len({pack.parent for pack in packs(cluster)}) == 1)
    assert whole_status(cluster)["problems"] == []


@pytest.mark.parametrize("harm", ["all", "one", "truncated"])
def test_persist_drains_again_what_nobody_has_missed(either: Cluster, harm: str) -> None:
    with job_of(either, "r", 3) as job:
        begin_and_put(job, 1)
        succeed(commit(job, 1))
    either.run("persist", "r", 1)
    one, = packs(either, "1-*")
    if harm == "truncated":
        os.truncate(one, one.stat().st_size - 1)
    else:
        delete([one] if harm == "one" else packs(either))
    either.run("persist", "r", 1)
    either.run("verify", "r", 1, *alone(either))


def test_persist_does_not_go_by_the_check_of_an_earlier_call(cluster: Cluster) -> None:
    put_persisted(cluster, 1)
    with job_of(cluster, "r", 1) as job:
        cluster.set_archive("latency_ms=4000")
        assert succeed(job.step("is-persisted", version=1)) == [False]
        cluster.set_archive("latency_ms=0")
        cluster.run("persist", "r", 1)  # Its check comes after that one.
        delete(packs(cluster, "0-*"))
        succeed(job.step("persist", version=1))
    check_alone(cluster, 1, MiB)


def test_persist_takes_no_earlier_success_for_a_check_that_fails(cluster: Cluster, tmp_path: Path) -> None:
    put_persisted(cluster, 1)
    with job_of(cluster, "r", 1) as job:
        cluster.set_archive("latency_ms=4000")
        assert succeed(job.step("is-persisted", version=1)) == [False]
        cluster.set_archive("latency_ms=0")
        cluster.run("persist", "r", 1)  # Its check comes after that one.
        for folder in "log", "incarnations":
            (cluster.dir / "archive/cairn" / folder).rename(tmp_path / folder)
        assert succeed(job.step("is-persisted", version=1, limit_ms=15000)) == [False]


def test_evict_looks_before_it_drops_the_last_copy(either: Cluster) -> None:
    put_persisted(either, 1)
    delete(packs(either, "0-*"))
    assert either.run("evict", "r", 1, code=None).code in (0, REFUSED)
    check(either, "r", 1, MiB)
    either.run("persist", "r", 1)
    either.run("evict", "r", 1)
    check_alone(either, 1, MiB)


@pytest.mark.parametrize("loss", ["own", "staged", "pruned base's"])
def test_eviction_for_room_looks_before_it_drops_the_last_copy(either: Cluster, loss: str) -> None:
    put_persisted(either, 1, 16 * MiB)
    lost = packs(either, "0-*")
    if loss != "pruned base's":
        put_persisted(either, 2, 100)  # A restart point would also be sampled ahead, in a race.
    if loss == "staged":
        either.run("evict", "r", 1)
        either.run("stage", "r", 1)
    if loss == "pruned base's":
        either.run("put", "r", 2, block(either, "own", b"x"), "--base", 1)
        either.run("persist", "r", 2)
        either.run("prune", "r", "--keep-last", 1)
        wait_for("the prune to end", lambda: len(packs(either, "index-*")) == 1)
    large = block(either, "data", content("other", 1, 54 * MiB))
    delete(lost)
    either.run("put", "other", 1, large)
    same = either.run("get", "r", 1 + (loss == "pruned base's"), "data").out == content("r", 1, 16 * MiB)
    assert same


def test_a_small_version_is_looked_for_before_it_is_evicted(cluster: Cluster) -> None:
    for version in range(1, 33):
        put(cluster, "r", version, 100)
        if version == 2:
            cluster.run("persist", "r", 2)
            lost = max(packs(cluster, "0-*"), key=lambda pack: pack.stat().st_mtime_ns)
    cluster.run("persist", "r", 32)
    lost.unlink()
    for version in range(33, 65):
        put(cluster, "r", version, 100)
    wait_for("a later one to go", lambda: not info(cluster, "r", 3)["buffered"])
    check(cluster, "r", 2, 100)


def test_a_far_heir_is_looked_at_before_its_pruned_base_is_evicted(cluster: Cluster) -> None:
    heir = 42
    put_persisted(cluster, 1, 16 * MiB)
    lost = packs(cluster, "0-*")
    with job_of(cluster, "r", 1) as job:
        # Neither the run's next version nor its restart point is an heir.
        for version in range(2, heir + 2):
            base: dict[str, Any] = {"base": version - 1 if version > 3 else 1} if 2 < version <= heir else {}
            succeed(job.step("begin", version=version, **base))
            succeed(job.step("put", version=version, sizes={"own": 100}))
            succeed(commit(job, version))
    cluster.run("persist", "r", heir + 1)
    for version in 2, heir:
        cluster.run("mark", "r", version, "pinned")
    cluster.run("prune", "r", "--keep-last", 1)
    wait_for("the prune to end", lambda: len(packs(cluster, "index-*")) == 3)
    large = block(cluster, "data", content("other", 1, 54 * MiB))
    delete(lost)
    cluster.run("put", "other", 1, large)
    same = cluster.run("get", "r", heir, "data").out == content("r", 1, 16 * MiB)
    assert same


def test_an_index_in_cold_storage_clears_nothing(cluster: Cluster) -> None:
    put_persisted(cluster, 1, 16 * MiB)
    lost = packs(cluster, "0-*")
    of_base = {file for node in NODES for file in shard_files(cluster, node)}
    cluster.run("put", "r", 2, block(cluster, "own", b"x"), "--base", 1)
    cluster.run("persist", "r", 2)
    cluster.run("prune", "r", "--keep-last", 1)
    wait_for("the prune to end", lambda: len(packs(cluster, "index-*")) == 1)
    cluster.kill(*NODES)
    delete([file for node in NODES for file in shard_files(cluster, node) if file not in of_base])
    os.utime(packs(cluster, "index-*")[0], (0, 0))
    cluster.set_archive("cold_storage=1")
    delete(lost)
    cluster.up()
    put(cluster, "other", 1, 54 * MiB, "--when-full", "refuse", code=FULL)
    cluster.set_archive("clear=1")
    same = cluster.run("get", "r", 2, "data").out == content("r", 1, 16 * MiB)
    assert same


@pytest.mark.parametrize("purged", [False, True])
def test_a_versions_own_cold_index_clears_it_if_its_packs_add_up(cluster: Cluster, purged: bool) -> None:
    # The index is so large that the node with the fewest bytes has no copy of it.
    keys = [block(cluster, content("key", number, 100).hex(), b"x") for number in range(400)]
    cluster.run("put", "r", 1, block(cluster, "data", content("r", 1, 15 * MiB)), *keys)
    cluster.run("persist", "r", 1)
    away = min(NODES, key=lambda node: sum(file_sizes(shard_files(cluster, node)).values()))
    cluster.kill(away)
    cluster.run("evict", "r", 1)
    os.utime(packs(cluster, "index-*")[0], (0, 0))
    cluster.set_archive("cold_storage=1")
    if purged:
        delete(packs(cluster, "0-*"))
    cluster.up()
    left = shard_files(cluster, away)
    put(cluster, "other", 1, 54 * MiB, "--when-full", "refuse", code=None)
    assert left and all(file.exists() for file in left) == purged


def test_looks_at_a_slow_archive_run_side_by_side(start: Start) -> None:
    cluster = start("--nodes", 4, "--capacity", "256MiB")
    for version in range(1, 31):
        put(cluster, "r", version, 4 * MiB)
    cluster.run("persist", "r", 30)
    cluster.set_archive("latency_ms=1000")
    done = put(cluster, "other", 1, 100 * MiB, "--json")
    assert 0 < json.loads(done.out)["room_wait_s"] < 15  # In series they take twice that.


def test_eviction_waits_for_a_long_look_that_the_archive_answers(cluster: Cluster) -> None:
    """The look for the pruned base asks for all that its heir borrows, 48 packs at a time."""
    last = 200
    put(cluster, "r", 1, 16 * MiB)
    cluster.run("persist", "r", 1)
    lost = packs(cluster, "0-*")
    with job_of(cluster, "r", 1) as job:
        for version in range(2, last + 1):
            succeed(job.step("begin", version=version, base=version - 1))
            succeed(job.step("put", version=version, sizes={f"key-{version}": 100}))
            succeed(commit(job, version))
    cluster.run("persist", "r", last)
    cluster.run("prune", "r", "--keep-last", 1)
    wait_for("the prune to end", lambda: len(packs(cluster, "index-*")) == 1)
    large = block(cluster, "data", content("other", 1, 54 * MiB))
    cluster.set_archive("latency_ms=800")
    delete(lost)
    writer = cluster.spawn("put", "other", 1, large)
    wait_for("the loss to be noticed", lambda: info(cluster, "r", last).get("state") != "persisted")
    cluster.set_archive("latency_ms=0")
    writer.finish()
    same = cluster.run("get", "r", last, "data").out == content("r", 1, 16 * MiB)
    assert same


def test_a_staged_copy_is_drained_again_unasked(cluster: Cluster) -> None:
    put_cold(cluster, "r", 1, MiB)
    cluster.run("stage", "r", 1)
    before = packs(cluster)
    delete(before)
    wait_for("the packs to return", lambda: packs(cluster) == before)
    cluster.run("persist", "r", 1)
    check_alone(cluster, 1, MiB)


@pytest.mark.parametrize("borrowed,purged", [("a", "*"), ("b", "*"), ("b", "0-*")])
def test_so_is_a_staged_heir_that_needs_only_some_of_a_lost_pack(start: Start, borrowed: str,
                                                                 purged: str) -> None:
    cluster = start("--nodes", 4, "--capacity", "256MiB")
    data = {key: content(key, 1, 24 * MiB) for key in "ab"}
    cluster.run("put", "r", 1, *(block(cluster, key, data[key]) for key in data))
    cluster.run("persist", "r", 1)
    sizes = {pack: pack.stat().st_size for pack in packs(cluster, purged)}
    cluster.run("put", "r", 2, block(cluster, "ab".replace(borrowed, ""), b"new"), "--base", 1)
    cluster.run("persist", "r", 2)
    for order, version in ("evict", 1), ("evict", 2), ("stage", 2):
        cluster.run(order, "r", version)
    delete(list(sizes))
    cluster.run("persist", "r", 2)
    # A part under the pack's name would keep `rsync -u` from putting the whole back.
    assert all(pack.stat().st_size == size for pack, size in sizes.items() if pack.exists())
    loose = packs(cluster, "*.at-*")
    stray = loose[0].with_name("stray")
    stray.touch()
    cluster.run("prune", "r", "--keep-last", 1)
    wait_for("the search for strays", lambda: not stray.exists())
    same = cluster.run("get", "r", 2, borrowed, *alone(cluster)).out == data[borrowed]
    assert same
    put_persisted(cluster, 3)
    cluster.run("prune", "r", "--keep-last", 1)
    wait_for("the loose segments to go", lambda: not any(file.exists() for file in loose))


@pytest.mark.parametrize("upset", ["none", "failover", "restart"])
def test_the_buffer_keeps_the_last_copy_until_it_is_drained_again(cluster: Cluster, upset: str) -> None:
    put_persisted(cluster, 1)
    blocker = block_uploads(cluster)
    cluster.run("evict", "r", 1, code=REFUSED)
    if upset != "none":
        cluster.kill(*(NODES if upset == "restart" else [cluster.coordinator()]))
        cluster.up(code=None)
    wait_unhealthy(cluster, 1)
    assert info(cluster, "r", 1)["state"] == "committed"
    cluster.run("persist", "r", 1, "--timeout", "200ms", code=UNAVAILABLE)
    cluster.wait_status("what is kept to count as used", lambda status: status["room"] and MiB < min(
        status["room"]["unpersisted_bytes"], status["room"]["limit_bytes"] - status["room"]["free_bytes"]))
    push_out(cluster)
    cluster.run("evict", "r", 1, code=REFUSED)
    check(cluster, "r", 1, MiB)

    blocker.unlink()
    cluster.run("persist", "r", 1)
    check_alone(cluster, 1, MiB)
    cluster.wait_healthy()
    wait_for("nothing to be kept",
             lambda: not any(node["unpersisted_bytes"] for node in cluster.status()["nodes"]))


@pytest.mark.parametrize("first_loss", ["before the purge", "after it"])
def test_what_is_drained_again_is_repaired_meanwhile(cluster: Cluster, first_loss: str) -> None:
    def replace_disk(node: int) -> None:
        cluster.wipe(node)
        cluster.start_node(node)
        cluster.wait_status("the catalog to be whole", lambda now: "catalog" not in str(now["problems"])
                            and all(one["serving"] and one["catalog_member"] for one in now["nodes"]))

    def await_repair(node: int) -> None:
        cluster.wait_status("the repair", lambda now: now["versions_awaiting_repair"] == 0 and sum(
            file_sizes(shard_files(cluster, node)).values()) > MiB // 2)

    put_persisted(cluster, 1)
    if first_loss == "before the purge":
        replace_disk(0)
    blocker = block_uploads(cluster)
    cluster.run("evict", "r", 1, code=REFUSED)
    for node in (0, 1, 2):
        if node > 0 or first_loss == "after it":
            replace_disk(node)
        await_repair(node)
    check(cluster, "r", 1, MiB)
    blocker.unlink()
    cluster.run("persist", "r", 1)
    check_alone(cluster, 1, MiB)


def test_advice_does_not_count_what_is_kept_as_free(cluster: Cluster) -> None:
    put_persisted(cluster, 1, 40 * MiB)
    assert not cluster.json("advise", "other", "40MiB")["must_wait"]
    block_uploads(cluster)
    cluster.run("evict", "r", 1, code=REFUSED)
    wait_for("the advice to change", lambda: bool(cluster.json("advise", "other", "40MiB")["must_wait"]))
    cluster.run("advise", "other", "40MiB", "--within", "1h", code=FULL)
    assert not cluster.json("advise", "other", "4MiB")["must_wait"]


def test_an_heir_is_persisted_with_what_it_borrows(either: Cluster) -> None:
    put_persisted(either, 1)
    delete(packs(either, "0-*"))
    either.run("put", "r", 2, block(either, "own", b"x"), "--base", 1)
    either.run("persist", "r", 2)
    either.run("verify", "r", 2, *alone(either))


@pytest.mark.parametrize("borrowed", ["buffered", "gone", "replaced"])
def test_a_base_that_is_draining_again_lends_only_what_is_left(cluster: Cluster, borrowed: str) -> None:
    put_persisted(cluster, 1)
    lent = packs(cluster, "0-*")
    cluster.run("put", "r", 2, block(cluster, "own", b"x"), "--base", 1)
    cluster.run("persist", "r", 2)
    if borrowed != "buffered":
        cluster.run("evict", "r", 1)
    cluster.kill((cluster.coordinator() + 1) % len(NODES))  # So no verdict on the base is final.
    with drain_held(cluster):
        delete(lent)
        cluster.run("evict", "r", 2, code=REFUSED)
        deadline = ("--deadline", "5s") if borrowed == "gone" else ()  # Only that one waits in vain.
        heir = start_put(cluster, "r", 3, MiB, "--base", 2, *deadline,
                         key="data" if borrowed == "replaced" else "more").finish(None)
        if borrowed == "gone":
            assert heir.code != 0 and "inherits" in heir.err
            assert cluster.run("newest", "r").text.strip() == "2"
        else:
            assert heir.code == 0, heir.err
            expected = content("r", 3 if borrowed == "replaced" else 1, MiB)
            same = cluster.run("get", "r", 3, "data").out == expected
            assert same


def put_base(cluster: Cluster) -> list[Path]:
    """Its heirs replace `data`, and borrow `fixed`. Returns its packs."""
    cluster.run("put", "r", 1, block(cluster, "data", content("r", 1, 9 * MiB)),
                block(cluster, "fixed", FIXED))
    cluster.run("persist", "r", 1)
    return packs(cluster)


def test_a_version_with_a_loss_is_looked_at_for_more(cluster: Cluster) -> None:
    lent = put_base(cluster)
    put(cluster, "r", 2, 4 * MiB, "--base", 1)
    cluster.run("persist", "r", 2)
    own = [pack for pack in packs(cluster) if pack not in lent]
    cluster.run("evict", "r", 1)
    cluster.run("stage", "r", 2)
    shutil.rmtree(lent[0].parent)
    lent[0].parent.touch()  # So that the loss lasts.
    cluster.run("persist", "r", 2, "--timeout", "200ms", code=UNAVAILABLE)
    wait_state(cluster, "r", 2, "committed")
    cluster.run("evict", "r", 1, code=REFUSED)
    delete(own)
    push_out(cluster)
    check(cluster, "r", 2, 4 * MiB)


def test_an_heir_of_a_loss_is_never_persisted_and_holds_up_nothing(cluster: Cluster) -> None:
    put_cold(cluster, "r", 1, MiB)
    with drain_held(cluster):
        cluster.run("put", "r", 2, block(cluster, "own", b"x"), "--base", 1)
        delete(packs(cluster, "0-*"))
        cluster.kill(cluster.coordinator())
        cluster.up(code=None)
    assert "is not persisted" in cluster.run("persist", "r", 2, code=1).err
    wait_unhealthy(cluster, 2)
    assert newest_state_alone(cluster) != "persisted"
    put_persisted(cluster, 3)
    push_out(cluster)
    cluster.wait_healthy()


def test_the_end_of_a_lost_pack_is_drained_again_before_it_is_evicted(cluster: Cluster) -> None:
    lent = put_base(cluster)
    put(cluster, "r", 2, MiB, "--base", 1)
    cluster.run("persist", "r", 2)
    cluster.run("evict", "r", 1)
    cluster.run("stage", "r", 2)
    delete(lent)  # The buffer has only the end of the pack.
    push_out(cluster)
    cluster.run("persist", "r", 2)
    same = cluster.run("get", "r", 2, "fixed", *alone(cluster)).out == FIXED
    assert same
    wait_for("nothing to be kept",
             lambda: not any(node["unpersisted_bytes"] for node in cluster.status()["nodes"]))


def test_a_pruned_bases_pack_is_drained_again(cluster: Cluster) -> None:
    folder = Folder(cluster, evict=False)
    cluster.run("prune", "r", "--keep-last", 1)
    wait_for("the prune to end", lambda: len(packs(cluster, "index-*")) == 1)
    delete([pack for pack in folder.first_packs if pack.exists()])
    cluster.run("persist", "r", 3)
    folder.check(*alone(cluster))


def test_the_search_for_strays_spares_what_a_purged_heir_may_borrow(cluster: Cluster) -> None:
    folder = Folder(cluster, evict=True)
    cluster.run("prune", "r", "--keep-last", 1)
    wait_for("the prune to end", lambda: len(packs(cluster, "index-*")) == 1)
    lent = [pack for pack in folder.first_packs if pack.exists()]
    delete([pack for pack in packs(cluster) if pack not in lent])
    put_persisted(cluster, 4)
    cluster.kill(*NODES)  # The prune has staged the heir's index.
    cluster.up(code=None)

    # Passes do not overlap, so the second stray goes only after a whole one.
    for version in (1, 3):
        before = set(packs(cluster, "0-*"))
        put_cold(cluster, "other", version, 100)
        stray, = set(packs(cluster, "0-*")) - before
        put_cold(cluster, "other", version + 1, 100)
        cluster.run("prune", "other", "--keep-last", 1)
        wait_for("the prune to end", lambda: not list(stray.parent.glob("*")))
        stray.parent.mkdir(exist_ok=True)
        stray.touch()
        wait_for("the stray to go", lambda: not stray.exists())
    assert "stray" not in str(whole_status(cluster)["problems"])
    assert lent and all(pack.exists() for pack in lent)


def test_packs_that_are_put_back_end_the_loss(cluster: Cluster) -> None:
    put_cold(cluster, "r", 1, MiB)
    pack, = packs(cluster, "0-*")
    backup = pack.rename(cluster.dir / "backup")
    cluster.run("persist", "r", 1, code=1)
    backup.rename(pack)
    cluster.wait_healthy()
    assert info(cluster, "r", 1)["state"] == "persisted"


def test_wrong_bytes_that_are_put_right_end_the_loss(cluster: Cluster) -> None:
    put_cold(cluster, "r", 1, MiB)
    pack, = packs(cluster, "0-*")
    right = pack.read_bytes()
    damage(pack)
    cluster.run("verify", "r", 1, code=1)
    wait_state(cluster, "r", 1, "lost")
    pack.write_bytes(right)
    wait_state(cluster, "r", 1, "persisted")


def test_a_rule_spares_a_lost_version_until_a_later_one_is_persisted(cluster: Cluster) -> None:
    cluster.run("retain", "r", "--keep-last", 1)
    put_cold(cluster, "r", 1, MiB)
    pack, = packs(cluster, "0-*")
    backup = pack.rename(cluster.dir / "backup")
    cluster.run("persist", "r", 1, code=1)
    with drain_held(cluster):
        put(cluster, "r", 2, MiB)
        backup.rename(pack)
        cluster.run("verify", "r", 1)


def test_no_version_is_called_lost_while_a_node_is_away(cluster: Cluster) -> None:
    put_cold(cluster, "r", 1, MiB)
    cluster.run("stage", "r", 1)
    copy = largest(cluster.dir.glob("node-*/shards/*.staged"))
    with cluster.paused(next(node for node in NODES if cluster.node_dir(node) in copy.parents)):
        delete(packs(cluster, "0-*"))
        cluster.wait_status("a try to drain it again", lambda now: any(
            "cannot be drained again" in line or "lacks too" in line for line in now["problems"]))
        assert info(cluster, "r", 1)["state"] == "committed"
    wait_state(cluster, "r", 1, "persisted")
    check_alone(cluster, 1, MiB)


@pytest.mark.parametrize("upset", ["killed", "paused"])
def test_a_read_reports_no_damage_while_the_last_copys_node_is_away(cluster: Cluster, upset: str) -> None:
    put_cold(cluster, "r", 1, MiB)
    cluster.run("stage", "r", 1)
    copy = largest(cluster.dir.glob("node-*/shards/*.staged"))
    node = next(node for node in NODES if cluster.node_dir(node) in copy.parents)
    with cluster.paused(node):
        if upset == "killed":
            cluster.kill(node)
        delete(packs(cluster, "0-*"))
        cluster.run("get", "r", 1, "data", "--timeout", "4s", code=UNAVAILABLE)
    cluster.up(code=None)
    check(cluster, "r", 1, MiB)


def test_a_node_retires_only_when_what_it_keeps_is_drained_again(start: Start) -> None:
    cluster = start("--nodes", 5, "--capacity", "128MiB")
    put_persisted(cluster, 1)
    blocker = block_uploads(cluster)
    wait_state(cluster, "r", 1, "committed")
    assert whole_status(cluster)["unpersisted_versions"] == 1
    retire = cluster.spawn("retire", cluster.coordinator(), "--config", cluster.dir / "cluster.toml")
    cluster.wait_status("the wait", lambda now: "has lost" in str(now["changes"]) or not retire.running)
    assert retire.running
    blocker.unlink()
    retire.finish()
    check_alone(cluster, 1, MiB)


def test_what_verify_finds_damaged_is_drained_again(cluster: Cluster) -> None:
    put_persisted(cluster, 1)
    damage(packs(cluster, "0-*")[0])
    cluster.run("verify", "r", 1, code=1)
    cluster.run("persist", "r", 1)
    check_alone(cluster, 1, MiB)


def test_damage_that_a_read_meets_is_not_forgotten(cluster: Cluster) -> None:
    put_cold(cluster, "r", 1, MiB)
    damage(packs(cluster, "0-*")[0])
    cluster.run("get", "r", 1, "data", code=1)
    wait_unhealthy(cluster, 1)
    cluster.run("persist", "r", 1, code=1)


def test_nothing_is_evicted_while_the_archive_is_silent(cluster: Cluster) -> None:
    put_persisted(cluster, 1)
    with cluster.paused("archive"):
        cluster.run("evict", "r", 1, "--timeout", "1s", code=UNAVAILABLE)
    assert info(cluster, "r", 1)["buffered"]


@pytest.mark.parametrize("fault", ["fail", "hang"])
def test_a_version_is_persisted_only_after_its_folder_is_synced(start: Start, tmp_path: Path,
                                                                fault: str) -> None:
    cluster = start(*FLAGS, "--archive", tmp_path / "cluster-0/archive")
    faults = cluster.dir / "faults"
    faults.mkdir()

    def restart(*changes: Path) -> None:
        cluster.kill(*NODES)
        for change in changes:
            change.unlink()
        for node in NODES:
            cluster.start_node(node, "env", f"LD_PRELOAD={BIN.parent / 'lib/libbad_sync.so'}",
                               f"SYNC_FOLDER={cluster.dir / 'archive/data'}", f"SYNC_FAULTS={faults}")
        cluster.wait_serving()

    (faults / fault).touch()
    restart()
    put(cluster, "r", 1, MiB)
    wait_for("the packs to have their names", lambda: len(packs(cluster)) == 2)
    if fault == "fail":
        restart()  # The next try finds the packs.
        cluster.run("persist", "r", 1, "--timeout", "3s", code=UNAVAILABLE)
    restart(faults / fault)
    cluster.run("persist", "r", 1)
    assert packs(cluster)[0].parent.name in (faults / "synced").read_text()


def test_an_archive_that_everybody_can_read_is_named_and_gets_private_packs(start: Start,
                                                                            tmp_path: Path) -> None:
    home = tmp_path / "old"
    home.mkdir()
    subprocess.run(["tar", "--extract", "--no-same-owner", "--file", SAMPLES / "0.2.0.tar.xz"], cwd=home,
                   check=True)
    archive = home / "archive"
    (archive / ".Uploads").mkdir(exist_ok=True)
    subprocess.run(["chmod", "-R", "u=rwX,go=rX", archive], check=True)
    old = set(archive.glob("data/**/*"))
    umask = os.umask(0o022)
    try:
        cluster = start(*FLAGS, "--archive", archive)
    finally:
        os.umask(umask)
    cluster.run("recover", "--yes")
    put_persisted(cluster, 1)
    assert {path.stat().st_mode & 0o077 for path in set(archive.glob("data/**/*")) - old} == {0}
    advice = f"chmod -R go-rwx {archive}"
    cluster.wait_status("the advice", lambda status: advice in "".join(status["problems"]))
