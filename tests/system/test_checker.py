"""The checker passes a right history, and each of its rules catches a wrong one."""

import math
from pathlib import Path
from typing import Any

import pytest
from faults import history
from faults.checker import RULES, check, report
from faults.history import Call, Recorder


def call(start: float, op: str, version: int = 0, result: Any = None, error: str | None = None,
         message: str = "", **args: Any) -> Call:
    names = {"run": "r", "version": version, "job": "a", "attempt": 0, "rank": 0, "ranks": 2}
    return Call(op, {**names, **args}, start, start + 0.5, result, error, message)


def info(version: int, state: str = "committed", job: str = "a", attempt: int = 0,
         **labels: Any) -> dict[str, Any]:
    return {"version": version, "state": state, "job": job, "attempt": attempt, "step": 10 * version,
            "base": 0, "unfit": False, "pinned": False, "abandoned": False, **labels}


def blocks(version: int) -> dict[str, list[int]]:
    return {"k": [8, version * 100, version * 100 + 1]}


def saved(start: float, version: int, **names: Any) -> list[Call]:
    return [call(start, "put", version, blocks(version), **names),
            call(start + 1, "finish", version, **names),
            call(start + 1, "finish", version, rank=1, **names),
            call(start + 2, "wait", version, {"room_wait_s": 0}, **names),
            call(1000, "read", version, blocks(version), final=True, **names)]


HEIRS = {2: info(2, pinned=True), 3: info(3, base=2), 4: info(4, unfit=True)}

# Versions 1 and 3 commit. Version 2 is aborted on purpose after all ranks finished; 4 stays unfinished.
GOOD = [
    call(0, "restart"), call(0, "restart", rank=1), *saved(10, 1),
    call(11.2, "newest"), call(11.2, "newest", result=1), call(11.2, "open", 1, error="not_found"),
    call(20, "doom", 2), *saved(20, 2)[:3], call(22, "wait", 2, error="aborted"),
    *saved(30, 3), call(40, "finish", 4), call(41, "open", 2, error="not_found"),
    call(42, "cell", 3, [8, 301], key="k"), call(42, "cell", 3, key="absent"), call(43, "next", 1, 3),
    call(44, "evict", 3, error="refused"), call(45, "evict", 1),
    call(46, "versions", 1, [info(1, "persisted")]),
    call(50, "restart", result=info(3), job="b"),
    # In run h, version 2 is pinned. Version 3 inherits row 0 and erases k. Version 1 is pruned, and 3 may be.
    *(each for version in (1, 2, 3, 4) for each in saved(10 * version, version, run="h")[:-1]),
    call(19, "put", 2, {"grid/0": [8, 1, 1, 7]}, run="h"), call(23, "mark", 2, mark="pinned", run="h"),
    call(29, "begin", 3, base=2, run="h"), call(29, "erase", 3, ["k"], run="h"),
    call(43, "mark", 4, mark="unfit", run="h"),
    call(44, "restart", result=HEIRS[3], run="h", job="b"),
    call(45, "read", 3, {"grid/0": [8, 1, 1, 7], **blocks(3)}, run="h"),
    call(46, "history", 2, row=0, run="h",
         result=[{**HEIRS[version], "cell": cell} for version, cell in ((2, 7), (3, 7), (4, None))]),
    call(50, "prune", result=[1], keep_last=1, keep_every=100, run="h"), call(51, "next", 0, 2, run="h"),
    call(52, "advise", result=True, bytes=1, run="h"),
    call(1000, "read", 2, {"grid/0": [8, 1, 1, 7], **blocks(2)}, final=True, run="h"),
    call(1000, "read", 3, {"grid/0": [8, 1, 1, 7], **blocks(3)}, final=True, run="h"),
    call(1000, "read", 4, blocks(4), final=True, run="h"),
    call(47, "archive_open", 1, info(1, "persisted")), call(47, "archive_open", 3, error="not_found"),
    call(53, "intrude", error="refused", message="a second history"),
    call(53, "forbidden_open", 1, error="refused"),
    call(1001, "versions", 1, [info(1, "persisted")], settled=True),
    call(1002, "read", 1, blocks(1), final_alone=True),
    call(1003, "census", result={"indexes": 1, "remains": []}),
    call(54, "status", result={"needs_recovery": False}),
    *(call(1005, "store", result={"stamp": [1, 1, stamp], "digest": str(stamp)}) for stamp in (8, 9, 9)),
]

GOES_BACK = saved(60, 5, run="h", job="b")  # That job has restarted from version 3.

# In run s, the drain may skip all but the multiples of 3.
SKIPS = [call(0, "drain", every=30, run="s"),
         *(each for version in range(1, 6) for each in saved(10 * version, version, run="s"))]


def skipped(version: int) -> Call:
    return call(70, "open", version, error="not_found", message="skipped, and pruned", run="s")


def test_a_superseded_version_may_be_skipped() -> None:
    assert not check([*GOOD, *(each for each in SKIPS if (each.op, each.args["version"]) != ("read", 2)),
                      skipped(2)])


BAD = {
    "a multiple is skipped": ("prunes_keep_to_the_rule", [*SKIPS, skipped(3)]),
    "the newest is skipped": ("prunes_keep_to_the_rule", [*SKIPS, skipped(5)]),
    "one that went first is skipped": ("prunes_keep_to_the_rule",
                                       [*SKIPS, call(23, "first", 2, run="s"), skipped(2)]),
    "a base is skipped": ("prunes_keep_to_the_rule",
                          [*SKIPS, call(29, "begin", 3, base=2, run="s"), skipped(2)]),
    "acknowledged, never read": ("acknowledged_is_read_at_the_end", saved(60, 5, job="b")[:-1]),
    "a listing omits a commit": ("saved_stays_saved", [call(60, "versions", 3, [])]),
    "listed as lost": ("saved_stays_saved", [call(60, "versions", 3, [info(3, "lost")])]),
    "persisted no more": ("saved_stays_saved", [call(60, "open", 3, info(3, "persisted")),
                                                call(61, "open", 3, info(3))]),
    "a follower is told of none": ("visible_in_order", [call(60, "next", 1)]),
    "told aborted, yet committed": ("one_outcome", [call(60, "outcome", 1, info(1, "aborted"))]),
    "aborted, yet opened": ("one_outcome", [call(60, "open", 2, info(2))]),
    "one ID committed twice": ("one_outcome", saved(60, 3, attempt=1)),
    "another version's block": ("exact_bytes", [call(60, "read", 3, blocks(1))]),
    "a missing block": ("exact_bytes", [call(60, "read", 3, {})]),
    "an extra block": ("exact_bytes", [call(60, "read", 3, {**blocks(3), "stale": [1, 1, 1]})]),
    "another version's cell": ("exact_bytes", [call(60, "cell", 3, [8, 101], key="k")]),
    "a key denied": ("exact_bytes", [call(60, "cell", 3, key="k")]),
    "a rank missing": ("nothing_unfinished_is_seen", [call(45, "open", 4, info(4))]),
    "opened too early": ("nothing_unfinished_is_seen", [call(25, "open", 3, info(3))]),
    "an aborted newest": ("nothing_unfinished_is_seen", [call(25, "newest", result=2)]),
    "an older version instead": ("nothing_unfinished_is_seen", [call(60, "open", 3, info(1))]),
    "newest goes back": ("newest_never_goes_back", [call(60, "newest", result=1)]),
    "newest vanishes": ("newest_never_goes_back", [call(15, "newest")]),
    "a stale restart": ("newest_never_goes_back", [call(60, "restart", result=info(1), job="c")]),
    "a late lower version": ("visible_in_order", saved(60, 6, job="b") + saved(70, 5, job="b")),
    "a follower skips": ("visible_in_order", [call(60, "next", 0, 3)]),
    "ranks disagree": ("restart_agrees_and_fences", [call(60, "restart", result=info(3), rank=2)]),
    "a fenced job commits": ("restart_agrees_and_fences", saved(60, 5)),
    "a fresh job begins": ("a_fresh_job_is_stopped", [call(60, "intrude")]),
    "evicted unpersisted": ("only_persisted_is_evicted", [call(60, "versions", 1, [info(1)])]),
    "nothing inherited": ("exact_bytes", [call(60, "read", 3, blocks(3), run="h")]),
    "a wrong sample": ("history_is_exact",
                       [call(60, "history", 4, [{**info(4), "cell": 7}], row=0, run="h")]),
    "a sample left out": ("history_is_exact", [call(60, "history", 4, [], row=0, run="h")]),
    "an abandoned sample": ("history_is_exact",
                            [*GOES_BACK, call(70, "history", 4, row=0, run="h", result=[
                                {**HEIRS[4], "cell": None}, {**info(5, job="b"), "cell": None}])]),
    "abandoned, but not marked so": ("labels_are_exact",
                                     [*GOES_BACK, call(70, "open", 4, HEIRS[4], run="h")]),
    "abandoned without cause": ("labels_are_exact", [call(60, "open", 1, info(1, abandoned=True))]),
    "an array denied": ("absence_is_true",
                        [call(60, "history", 2, error="not_found", message="none has an array", run="h")]),
    "the pinned is pruned": ("prunes_keep_to_the_rule", [call(60, "prune", result=[2], run="h")]),
    "the newest is pruned": ("prunes_keep_to_the_rule", [call(60, "outcome", 4, info(4, "pruned"), run="h")]),
    "back from a prune": ("prunes_keep_to_the_rule", [call(60, "open", 1, info(1), run="h")]),
    "gone before any prune": ("saved_stays_saved", [call(47, "versions", 1, [], run="h")]),
    "a restart from the unfit": ("newest_never_goes_back",
                                 [call(60, "restart", result=info(4), run="h", job="c")]),
    "an exabyte fits": ("advice_knows_what_fits", [call(60, "advise", result=True, bytes=1 << 60)]),
    "gone, but never said to be pruned": ("saved_stays_saved", [call(60, "versions", 3, [], run="h")]),
    "denied as pruned": ("prunes_keep_to_the_rule",
                         [call(60, "open", 1, error="not_found", message="pruned")]),
    "an uncommitted version counts as kept": (
        "prunes_keep_to_the_rule", [*saved(60, 5, run="h")[:3], call(70, "prune", result=[4], run="h")]),
    "a fenced job marks its commit": ("restart_agrees_and_fences",
                                      [*saved(60, 5), call(70, "mark", 5, mark="unfit")]),
    "a pin forgotten": ("labels_are_exact", [call(60, "open", 2, info(2), run="h")]),
    "a mark invented": ("labels_are_exact", [call(60, "open", 3, info(3, unfit=True))]),
    "a base forgotten": ("labels_are_exact", [call(60, "open", 3, info(3), run="h")]),
    "the archive omits a version": ("archive_shows_the_persisted", [call(60, "archive_versions", 1, [])]),
    "denied by archive": ("archive_shows_the_persisted", [call(60, "archive_open", 1, error="not_found")]),
    "the archive shows an aborted one": ("one_outcome", [call(60, "archive_open", 2, info(2, "persisted"))]),
    "kept, but not in the archive": ("kept_is_read_from_the_archive",
                                     [call(1002, "versions", 3, [info(3, "persisted")], settled=True)]),
    "a prune does nothing": ("prunes_take_what_they_should",
                             [call(1002, "versions", 1, [info(1), *HEIRS.values()], settled=True, run="h")]),
    "a pack is left": ("archive_holds_just_what_is_needed",
                       [call(1004, "census", result={"indexes": 1, "remains": [[0]]})]),
    "a deleted run is read": ("deleted_stays_deleted",
                              [call(60, "after_removal", result={"code": 0, "out": "life 0", "err": ""},
                                    expected=None, alone=True)]),
    "a stranger is answered": ("credentials_hold", [call(60, "forbidden_newest", result=3)]),
    "a stranger is told more": ("credentials_hold", [call(60, "forbidden_open", 2, error="not_found")]),
    "members diverge": ("a_stamp_names_one_state",
                        [call(1006, "store", result={"stamp": [1, 1, 8], "digest": "9"})]),
    "a false alarm": ("one_bad_disk_needs_no_recovery",
                      [call(60, "status", result={"needs_recovery": True})]),
    "a hang": ("every_call_ends", [call(60, "wait", 4, error="hung")]),
    "a committed version denied": ("absence_is_true", [call(60, "open", 1, error="not_found")]),
    "a committed attempt denied": ("absence_is_true", [call(60, "outcome", 1, error="not_found")]),
    "a run denied": ("absence_is_true", [call(60, "versions", error="not_found")]),
    "lost data": ("absence_is_true", [call(60, "read", 1, error="lost")]),
    "an abort without cause": ("one_failure_costs_only_time", [call(60, "wait", 4, error="aborted")]),
    "a failed read": ("one_failure_costs_only_time", [call(60, "read", 1, error="unavailable")]),
}


def test_a_right_history_passes() -> None:
    assert check(GOOD) == []
    assert report(GOOD)


def test_an_abandoned_version_may_be_left_out() -> None:
    assert check([*GOOD, *GOES_BACK, call(70, "open", 4, {**HEIRS[4], "abandoned": True}, run="h"),
                  call(70, "history", 4, [{**info(5, job="b"), "cell": None}], row=0, run="h"),
                  call(71, "history", 4, error="not_found", message="none has an array", run="h")]) == []


@pytest.mark.parametrize("name", BAD)
def test_a_wrong_history_is_caught(name: str) -> None:
    rule, calls = BAD[name]
    assert rule in {violation.rule for violation in check(GOOD + calls)}
    assert not report(GOOD + calls)


def test_every_rule_has_a_wrong_history() -> None:
    assert {rule.__name__ for _, rule in RULES} == {rule for rule, _ in BAD.values()}


def test_a_history_without_evidence_fails() -> None:
    assert not report([call(0, "newest")])


def test_skew_excuses_only_what_it_could_explain() -> None:
    calls = GOOD + [call(33, "newest", result=1)]
    assert check(calls, skew_s=0.4) and not check(calls, skew_s=0.6)


def test_only_an_unconfirmed_mark_may_spread_to_later_heirs() -> None:
    def rules(error: str | None) -> set[str]:
        calls = [*(each for version in (1, 2, 3, 4) for each in saved(10 * version, version, run="m")),
                 call(23, "mark", 2, mark="unfit", error=error, run="m"),
                 call(29, "begin", 3, base=2, run="m"), call(39, "begin", 4, base=3, run="m"),
                 call(60, "open", 4, info(4, base=3, unfit=True), run="m"),
                 call(61, "restart", result=info(1), job="b", run="m")]
        return {violation.rule for violation in check(GOOD + calls)}

    assert rules("killed") == set()
    assert rules(None) >= {"labels_are_exact", "newest_never_goes_back"}


def test_outages_excuse_errors_but_not_wrong_answers() -> None:
    assert not check(GOOD + BAD["a failed read"][1], outages=True)
    assert check(GOOD + BAD["a committed version denied"][1], outages=True)


def test_an_outage_excuses_only_the_calls_and_versions_that_it_met() -> None:
    def rules(outage_at: float, *calls: Call) -> set[str]:
        return {violation.rule for violation in check([*GOOD, call(outage_at, "outage"), *calls])}

    failed = call(60, "open", 3, error="unavailable")
    aborted = call(58, "begin", 5, job="b"), call(62, "wait", 5, error="aborted", job="b")
    assert rules(60.2, failed) == rules(60, *aborted) == set()
    assert rules(59, failed) == rules(61, failed) == {"one_failure_costs_only_time"}
    assert rules(57, *aborted) == rules(63, *aborted) == {"one_failure_costs_only_time"}
    assert "absence_is_true" in rules(60, *BAD["a committed version denied"][1])


def test_a_restart_is_refused_just_when_every_version_is_unfit() -> None:
    written, mark = GOOD + saved(10, 1, run="u"), call(20, "mark", 1, mark="unfit", run="u")
    refused = call(30, "restart", error="refused", message="every version of run u is unfit", run="u")
    assert not check([*written, mark, refused])
    assert check([*written, refused]) and check([*written, mark, call(30, "restart", run="u")])


def test_a_purge_excuses_only_errors_that_name_the_gap_and_the_listing_of_old_versions() -> None:
    def purged(start: float = 60, before: float = 55) -> list[Call]:
        return GOOD + [call(start, "purge", before=before)]

    failed = [call(60, "archive_open", 1, error="corrupt", message="the log has a gap from entry 1")]
    omitted = BAD["the archive omits a version"][1]
    assert not check(purged() + failed + omitted)
    assert check(purged(start=59) + failed) and check(purged(start=59) + omitted)
    assert check(purged(before=5) + omitted)
    for wrong in (call(60, "archive_open", 1, error="corrupt", message="a frame fails its checksum"),
                  call(60, "archive_open", 1, error="refused"), call(60, "archive_open", 1, error="lost"),
                  call(60, "archive_open", 3, info(3)), *BAD["denied by archive"][1],
                  *BAD["the archive shows an aborted one"][1]):
        assert check(purged() + [wrong]), wrong


def test_a_history_cut_short_still_loads(tmp_path: Path) -> None:
    recorder = Recorder(tmp_path / "history.jsonl")
    recorder.got(*recorder.sent("newest", {"run": "r"}), {"result": 7})
    recorder.sent("wait", {"run": "r"})
    with (tmp_path / "history.jsonl").open("a") as out:
        out.write('{"call": 1, "en')
    answered, unanswered = history.load([tmp_path / "history.jsonl"])
    assert (answered.result, unanswered.ok, unanswered.end) == (7, False, math.inf)
