"""One node fails in the middle of things: nothing aborts, and no read fails."""

import contextlib
from collections.abc import Iterator

import pytest
from faults.cluster import Cluster, wait_for
from support import (ABORTED, LARGE, REFUSED, UNAVAILABLE, MiB, Start, begin_and_put, check, commit, digests,
                     fail, info, job_of, members, newest, put, put_cold, start_rank, succeed)


@contextlib.contextmanager
def failed(cluster: Cluster, node: int, how: str) -> Iterator[None]:
    if how == "pause":
        with cluster.paused(node):
            yield
    else:
        cluster.kill(node)
        yield
        cluster.up()


@pytest.mark.parametrize("how", ["kill", "pause"])
@pytest.mark.parametrize("nodes, past_coordinator", [(4, 0), (6, 0), (6, 1)])
def test_a_failure_in_the_middle_of_a_checkpoint(start: Start, nodes: int, past_coordinator: int,
                                                 how: str) -> None:
    cluster = start("--nodes", nodes, "--capacity", "768MiB")
    put_cold(cluster, "r", 1, 9 * MiB)
    put(cluster, "r", 2, 9 * MiB)
    with job_of(cluster, "r", 8) as job:
        sent = begin_and_put(job, 3, 3 * MiB)
        succeed(job.step("finish", [0, 1, 2, 3], version=3))
        with failed(cluster, (cluster.coordinator() + past_coordinator) % nodes, how):
            succeed(commit(job, 3, [4, 5, 6, 7]) + job.step("wait", [0, 1, 2, 3], version=3))
            check(cluster, "r", 1, 9 * MiB)
            check(cluster, "r", 2, 9 * MiB)
            assert digests(cluster, "r", 3) == sent
            assert not cluster.status()["healthy"]
            cluster.run("persist", "r", 3)
    cluster.wait_healthy()
    assert digests(cluster, "r", 3) == sent


def test_the_drain_resumes_under_another_coordinator(start: Start) -> None:
    cluster = start("--nodes", 6, "--capacity", "768MiB", "--archive-rate", "20MB/s")
    put(cluster, "r", 1, 3 * LARGE)
    cluster.kill(cluster.coordinator())
    cluster.run("persist", "r", 1)
    cluster.run("evict", "r", 1)
    check(cluster, "r", 1, 3 * LARGE)


def test_a_deposed_coordinator_that_wakes_answers_nothing_stale(cluster: Cluster) -> None:
    put(cluster, "r", 1, MiB)
    old = cluster.coordinator()
    others = [node for node in range(6) if node != old]
    with job_of(cluster, "r", 6, timeout_s=5) as watchers, contextlib.ExitStack() as asleep:
        wait_for("every watcher to connect", lambda: all(call.ok for call in watchers.step("newest")))
        with cluster.paused(old):
            put(cluster, "r", 2, MiB)
            asleep.enter_context(cluster.paused(*others))
        for call in watchers.step("newest") + watchers.step("open", version=2):
            assert call.error == "unavailable" or call.ok and call.result != 1, str(call)
    assert newest(cluster, "r") == 2


def test_without_a_quorum_the_answer_is_unavailable_never_no_checkpoint(cluster: Cluster) -> None:
    put(cluster, "r", 1, MiB)
    spared = cluster.coordinator()
    cluster.kill(*[node for node in range(6) if node != spared][:4])
    cluster.run("put", "r", 2, "--timeout", "4s", code=UNAVAILABLE)
    with job_of(cluster, "r", 1, timeout_s=3) as job:
        assert job.step("restart")[0].error == "unavailable"
    cluster.down()
    for args in (["newest", "r"], ["newest", "unknown"], ["get", "r", "restart", "data"], ["ls", "r"]):
        cluster.run(*args, "--timeout", "1s", code=UNAVAILABLE)
    cluster.up()
    check(cluster, "r", 1, MiB)


def test_a_writer_that_loses_contact_is_told_outcome_unknown_and_can_ask_later(cluster: Cluster) -> None:
    with job_of(cluster, "r", 2, timeout_s=8) as job:
        sent = begin_and_put(job, 1)
        succeed(job.step("finish", [0], version=1))
        with cluster.paused(*range(6)):
            assert job.step("wait", [0], version=1)[0].error in ("outcome_unknown", "unavailable")
        (last,) = commit(job, 1, [1])
    wait_for("an outcome", lambda: info(cluster, "r", 1)["state"] not in ("open", "finished"))
    saved = cluster.run("outcome", "r", 1, "--job", "job", code=None).code == 0
    assert last.error != ("aborted" if saved else None)
    assert not saved or digests(cluster, "r", 1) == sent


def test_a_node_that_stays_dead_is_replaced_and_a_second_can_then_fail(start: Start) -> None:
    cluster = start("--nodes", 7, "--capacity", "768MiB", "--replace-after", "5s")
    put(cluster, "r", 1, 9 * MiB)
    first, second = members(cluster)[:2]
    cluster.kill(first)
    cluster.wait_status("five catalog members again", lambda status: 5 == sum(
        node["catalog_member"] and node["serving"] for node in status["nodes"]))
    cluster.kill(second)
    put(cluster, "r", 2, 9 * MiB)
    check(cluster, "r", 1, 9 * MiB)
    check(cluster, "r", 2, 9 * MiB)


def test_a_member_that_was_killed_counts_again(cluster: Cluster) -> None:
    put(cluster, "r", 1, MiB)
    cluster.kill(members(cluster)[0])
    put(cluster, "r", 2, MiB)
    cluster.up()
    cluster.wait_healthy()
    cluster.kill(members(cluster)[1])
    put(cluster, "r", 3, MiB)
    check(cluster, "r", 1, MiB)


def test_a_fence_and_a_restarts_claim_outlive_the_coordinator(cluster: Cluster) -> None:
    put(cluster, "r", 1, MiB, "--job", "old")
    with job_of(cluster, "r", 2, "new") as job:
        succeed(job.step("restart"))
        cluster.kill(cluster.coordinator())
        assert "new" in put(cluster, "r", 2, 100, "--job", "third", code=REFUSED).err
        put(cluster, "r", 2, 100, "--job", "old", "--take-over", code=REFUSED)
        assert [opened["version"] for opened in succeed(job.step("restart"))] == [1, 1]


def test_a_writer_that_dies_with_the_coordinator_is_still_noticed(cluster: Cluster) -> None:
    """That node may be its home too. Either way it is known as dead, and not just as overdue."""
    with job_of(cluster, "r", 3) as job:
        begin_and_put(job, 1, deadline_ms=20_000)
        coordinator = cluster.coordinator()
        with cluster.paused(coordinator):
            job.ranks[1].kill()
            for message in fail(commit(job, 1, [0, 2]), "aborted"):
                assert "rank 1" in message and "died or lost contact" in message


def test_a_writer_that_dies_with_its_home_and_the_coordinator_is_known_as_dead(start: Start) -> None:
    cluster = start("--nodes", 4, "--lease", "4s")
    while (coordinator := cluster.coordinator()) != 0:
        cluster.stop(coordinator)  # It hands the role down.
        cluster.up()
    cluster.wait_healthy()
    # With wrong addresses for the others, node 0 is the only home that it can find. A list that had just
    # that address in common with the cluster's would be another cluster's, so the host has another name.
    config = cluster.dir / "node-0-only.toml"
    wrong = (cluster.dir / "client.toml").read_text().replace('"127.0.0.1:', '"127.0.1.9:')
    config.write_text(wrong.replace('"127.0.1.9:', '"localhost:', 1))
    flags = ("--deadline", "40s")
    victim = start_rank(cluster, "r", 1, 1, 3, "--config", config, *flags)
    survivor = start_rank(cluster, "r", 1, 0, 3, *flags)
    cluster.wait_status("two ranks", lambda status: [each["arrived"] for each in status["open"]] == [2])
    with cluster.paused(0):
        victim.kill()
        assert "rank 1 died or lost contact" in survivor.finish(ABORTED).err


def test_a_new_job_that_arrives_during_a_failover(cluster: Cluster) -> None:
    put(cluster, "r", 1, MiB)
    for number in range(3):
        with job_of(cluster, "r", 8, f"job-{number}") as job:
            succeed(job.step("newest"))
            with cluster.paused(cluster.coordinator()):
                restarts = succeed(job.step("restart", take_over=True))
        assert [opened["version"] for opened in restarts] == [1] * 8
        cluster.wait_healthy()
