"""The rules for chains of jobs and rival clusters pass a right history, and each catches a wrong one."""

from typing import Any

import pytest
from faults.history import Call
from faults.holder_rules import RULES, check, report, tally

NEWS = 'the last job did not end cleanly. These had committed:\n  version 2 of run "plain"\n'
BLOCKS = {"k": [8, 1, 2]}


def call(start: float, op: str, holder: str, result: Any = None, error: str | None = None,
         **args: Any) -> Call:
    names = {"holder": holder, "run": "plain", "job": f"{holder}-0", "attempt": 0, "rank": 0, "ranks": 1}
    return Call(op, {**names, **args}, start, start + 0.5, result, error)


def launch(start: float, holder: str, said: str = "", accepts: bool = False, kind: str = "JobBuffer") -> Call:
    return call(start, "holder", holder, {"serves": True, "code": None, "said": said}, kind=kind,
                accepts=accepts, even_if_paused=False, parity=2)


def out(start: float, holder: str, how: str = "dead") -> Call:
    return Call("out", {"holder": holder, "how": how}, start)


def saved(start: float, holder: str, version: int, run: str = "plain") -> list[Call]:
    return [call(start + number, op, holder, BLOCKS, version=version, run=run)
            for number, op in enumerate(["begin", "put", "finish", "wait"])]


def info(version: int, holder: str, pinned: bool = True) -> dict[str, Any]:
    return {"version": version, "job": f"{holder}-0", "attempt": 0, "state": "persisted", "pinned": pinned}


FIRST, AGAIN = info(1, "h1"), info(2, "h2")

# h1 is killed with 2 and 3 unpersisted, and 3 is of its last seconds. h2 writes 2 again, and ends cleanly.
GOOD = {
    "h1": [launch(0, "h1"), *saved(1, "h1", 1), *saved(10, "h1", 2), *saved(30, "h1", 3)],
    "persist": [call(20, "is-persisted", "h1", True, version=1),
                call(21, "mark", "h1", version=1, mark="pinned")],
    "kill": [out(40, "h1")],
    "h2": [launch(50, "h2", NEWS, accepts=True)],
    "list": [call(51, "versions", "h2", [FIRST])],
    "restart": [call(52, "restart", "h2", FIRST), *saved(53, "h2", 2)],
    "ask": [call(55, "newest", "h1", error="unavailable")],
    "exit": [call(60, "job_exit", "h2", {"code": 0})],
    "alone": [call(70, "archive_versions", "", [FIRST, AGAIN], final=True)],
    "read": [call(71, "read", "", BLOCKS, version=each["version"], job=each["job"], final=True)
             for each in (FIRST, AGAIN)],
}
KEPT = [each for version in (1, 2, 3, 4) for each in saved(-20 + 4 * version, "h2", version, "kept")]

# Each replaces or adds a part.
BAD: dict[str, tuple[str, dict[str, list[Call]]]] = {
    "no flag is needed": ("no_loss_is_silent", {"h2": [launch(50, "h2", NEWS)]}),
    "nothing is said": ("no_loss_is_silent", {"h2": [launch(50, "h2", accepts=True)]}),
    "a holder loses its own": ("no_loss_is_silent", {"more": [call(58, "versions", "h2", [FIRST])]}),
    "a persisted one goes": ("persisted_outlives_holders", {"list": [call(51, "versions", "h2", [])]}),
    "a clean exit leaves one out": ("persisted_outlives_holders",
                                    {"alone": [call(70, "archive_versions", "", [FIRST])]}),
    "a rule keeps too few": ("persisted_outlives_holders", {"more": [
        *KEPT, call(70, "archive_versions", "", [info(3, "h2"), info(4, "h2")], run="kept")]}),
    "an old loss is not named": ("a_job_names_its_losses",
                                 {"h2": [launch(50, "h2", NEWS.replace("2", "3"), accepts=True)]}),
    "a false loss": ("a_job_names_its_losses",
                     {"h2": [launch(50, "h2", NEWS.replace("2", "1, 2"), accepts=True)]}),
    "a pin is forgotten": ("a_jobs_pins_last",
                           {"list": [call(51, "versions", "h2", [info(1, "h1", False)])]}),
    "a job fails": ("a_job_within_parity_ends_cleanly", {"exit": [call(60, "job_exit", "h2", {"code": 6})]}),
    "wrong bytes": ("reads_are_exact", {"more": [call(5, "read", "h1", {"k": [8, 1, 3]}, version=1)]}),
    "an unreadable version": ("reads_are_exact", {"read": []}),
    "a lost one returns": ("lost_stays_lost",
                           {"more": [call(80, "archive_open", "", info(3, "h1"), version=3)]}),
    "a restart goes back": ("a_restart_gets_the_newest", {"more": [call(58, "restart", "h2", FIRST)]}),
    "a hang": ("every_call_ends", {"ask": [call(55, "newest", "h1", error="hung")]}),
    "the replaced answers": ("one_holder_answers", {"ask": [call(55, "newest", "h1", 3)]}),
    "the replaced commits": ("one_holder_answers", {"ask": saved(55, "h1", 4)}),
    "a live one is replaced": ("a_live_holder_is_not_replaced",
                               {"kill": [out(40, "h1", "cut-from-archive")]}),
    "a paused one is replaced": ("a_live_holder_is_not_replaced", {"kill": [out(40, "h1", "pause")]}),
}


def history(parts: dict[str, list[Call]]) -> list[Call]:
    return sorted((each for part in (GOOD | parts).values() for each in part), key=lambda each: each.start)


def test_a_right_history_passes() -> None:
    assert report(history({}))
    assert tally(history({}))["lost"] == 2


def test_a_rule_may_take_all_but_the_last() -> None:
    last = [info(version, "h2") for version in (2, 3, 4)]
    assert check(history({"more": [*KEPT, call(70, "archive_versions", "", last, run="kept")]})) == []


@pytest.mark.parametrize("name", BAD)
def test_a_wrong_history_is_caught(name: str) -> None:
    rule, parts = BAD[name]
    assert rule in {violation.rule for violation in check(history(parts))}


def test_every_rule_has_a_wrong_history() -> None:
    assert {rule.__name__ for _, rule in RULES} == {rule for rule, _ in BAD.values()}
