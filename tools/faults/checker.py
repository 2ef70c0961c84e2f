"""Tests a history against the promises. It never talks to a cluster. Each rule yields what breaks it."""

import bisect
import math
from collections import Counter, defaultdict
from collections.abc import Callable
from typing import NamedTuple

from . import archive_rules, catalog_rules, removals
from .facts import SAVED, WRITES, Facts, Findings, described, infos, said_pruned, version_given
from .history import Call, Txn


class Violation(NamedTuple):
    promise: str
    rule: str
    text: str
    call: Call


def acknowledged_is_read_at_the_end(facts: Facts) -> Findings:
    read = {call.txn for call in facts.of("read") if call.ok and call.args.get("final")}
    last = max(facts.calls, key=lambda call: call.start, default=None)
    for txn, call in facts.acknowledged.items():
        if txn not in read and not facts.is_pruned(txn.run, txn.version, last or call):
            yield "the final read did not get this version", call


def saved_stays_saved(facts: Facts) -> Findings:
    committed: dict[str, dict[Txn, Call]] = defaultdict(dict)
    for txn, call in facts.committed.items():
        committed[txn.run][txn] = call
    persisted: dict[Txn, Call] = {}
    for call in sorted(facts.calls, key=lambda call: call.end):
        states = dict(described(call))
        for txn, state in states.items():
            if state == "persisted":
                persisted.setdefault(txn, call)
            elif state != "pruned" and txn in persisted and facts.before(persisted[txn], call):
                yield f"version {txn.version} had been persisted, yet is {state}", call
        if call.op == "versions" and call.ok:
            for txn, known in committed[call.run].items():
                asked = call.args.get("version", txn.version) == txn.version
                if (asked and states.get(txn) not in SAVED and facts.before(known, call)
                        and not facts.is_pruned(txn.run, txn.version, call)):
                    yield f"version {txn.version} had committed, yet is not listed so", call


def one_outcome(facts: Facts) -> Findings:
    for txn in facts.committed.keys() & facts.aborted.keys():
        yield f"aborted, yet committed by {facts.committed[txn]}", facts.aborted[txn]
    winners: dict[tuple[str, int], Txn] = {}
    for txn, call in facts.committed.items():
        if (first := winners.setdefault(txn[:2], txn)) != txn:
            yield f"the same ID had been committed by {first}", call


def exact_bytes(facts: Facts) -> Findings:
    for call in facts.of("read", "cell"):
        sent = facts.contents.get(call.txn, {})
        if call.ok and call.op == "read" and call.result != sent:
            wrong = sorted(key for key in {*sent, *call.result} if sent.get(key) != call.result.get(key))
            yield f"these blocks are not what the transaction wrote: {wrong}", call
        if call.ok and call.op == "cell":
            block = sent.get(call.args["key"])
            if call.result != (block and [block[0], block[2]]):
                yield f"the transaction wrote {block}", call


def due_samples(facts: Facts, call: Call) -> set[int]:
    """The versions that a history may not leave out."""
    first = call.args["version"]
    return {version for version in range(first, min(first + 10, facts.newest_before(call)) + 1)
            if version in facts.visible[call.run] and not facts.is_pruned(call.run, version, call)
            and not facts.may_be_abandoned(call.run, version, call)}


def history_is_exact(facts: Facts) -> Findings:
    for call in (call for call in facts.of("history") if call.ok):
        for (txn, _), sample in zip(described(call), call.result):
            row = facts.contents[txn].get(f"grid/{call.args['row']}")
            if sample["cell"] != (row and row[3]):
                yield f"version {txn.version} holds {row}", call
            if facts.is_abandoned(call.run, txn.version, call):
                yield f"version {txn.version} is abandoned", call
        for version in due_samples(facts, call) - {sample["version"] for sample in call.result}:
            yield f"version {version} is left out", call


def prunes_keep_to_the_rule(facts: Facts) -> Findings:
    pruned: dict[tuple[str, int], Call] = {}
    for call in sorted(facts.calls, key=lambda call: call.end):
        for version in said_pruned(call):
            pruned.setdefault((call.run, version), call)
            if not facts.may_be_pruned(call.run, version, call):
                yield f"version {version} had to be kept", call
        for txn, state in described(call):
            if state in SAVED and txn[:2] in pruned and facts.before(pruned[txn[:2]], call):
                yield f"version {txn.version} was pruned, yet is {state}", call


def labels_are_exact(facts: Facts) -> Findings:
    for call in facts.calls:
        for txn, info in infos(call):
            if info["state"] not in SAVED:
                continue
            if (info["step"], info["base"]) != (10 * txn.version, facts.bases.get(txn, 0)):
                yield f"version {txn.version} has the wrong step or base", call
            if (not facts.may_be_abandoned(txn.run, txn.version, call) if info["abandoned"]
                    else facts.is_abandoned(txn.run, txn.version, call)):
                yield f"version {txn.version} has abandoned = {info['abandoned']}", call
            for name in ("unfit", "pinned"):
                mark = facts.marks.get((txn.run, txn.version, name))
                if (not facts.may_be_marked(txn.run, txn.version, name, call) if info[name]
                        else mark and mark.ok and facts.before(mark, call)):
                    yield f"version {txn.version} has {name} = {info[name]}", call


def credentials_hold(facts: Facts) -> Findings:
    for call in facts.calls:
        if call.op.startswith("forbidden_") and call.error not in ("refused", "unavailable"):
            yield "its credential does not allow this", call


def a_fresh_job_is_stopped(facts: Facts) -> Findings:
    for call in facts.of("intrude"):
        if call.ok or call.error == "refused" and "second history" not in call.message:
            yield "this job had not read the run's restart point", call


def advice_knows_what_fits(facts: Facts) -> Findings:
    for call in facts.of("advise"):
        if call.ok and call.result != (call.args["bytes"] == 1):
            yield "one byte fits in any buffer, and an exabyte in none", call


def nothing_unfinished_is_seen(facts: Facts) -> Findings:
    for txn, call in facts.committed.items():
        if call.end < facts.earliest_commit(txn):
            yield f"not every rank of {txn} had finished", call
    earliest: dict[tuple[str, int], float] = defaultdict(lambda: math.inf)
    for txn in facts.finishes.keys() - facts.aborted.keys():
        earliest[txn[:2]] = min(earliest[txn[:2]], facts.earliest_commit(txn))
    for call in facts.of("newest", "next"):
        if call.result and call.end < earliest[call.run, call.result]:
            yield "every attempt at this ID was unfinished or aborted", call
    for call in facts.of("open"):
        if call.ok and call.result["version"] != call.args["version"]:
            yield "another version was opened", call


def newest_never_goes_back(facts: Facts) -> Findings:
    for call in facts.of("newest", "restart"):
        least = facts.newest_before(call) if call.op == "newest" else facts.newest_fit_before(call)
        if call.ok and version_given(call) < least:
            yield f"version {least} had been seen before", call
        elif call.ok and call.result is None and facts.newest_before(call):
            yield "the run has versions, so it must not start from the beginning", call
        mark = facts.marks.get((call.run, version_given(call), "unfit"))
        if call.op == "restart" and mark and mark.ok and facts.before(mark, call):
            yield "it had been marked unfit", call


def visible_in_order(facts: Facts) -> Findings:
    last: dict[str, Txn] = {}  # The lower version that could commit latest.
    for txn in sorted(facts.committed):
        lower = last.setdefault(txn.run, txn)
        if lower != txn and facts.visible[txn.run][txn.version].end < facts.earliest_commit(lower):
            yield f"visible before {lower} had finished", facts.visible[txn.run][txn.version]
        last[txn.run] = max(lower, txn, key=facts.earliest_commit)
    ids = {run: sorted(seen) for run, seen in facts.visible.items()}
    for call in facts.of("next"):
        if call.result:
            above = ids[call.run][bisect.bisect_right(ids[call.run], call.args["version"]):]
            due = next((version for version in above
                        if version == call.result or not facts.is_pruned(call.run, version, call)), None)
            if due != call.result:
                yield f"the next committed version is {due}", call
        elif call.ok and facts.newest_before(call) > call.args["version"]:
            yield f"version {facts.newest_before(call)} had been seen before", call


def restart_agrees_and_fences(facts: Facts) -> Findings:
    first: dict[str, dict[str, Call]] = defaultdict(dict)
    for call in facts.of("restart"):
        if call.ok:
            other = first[call.run].setdefault(call.args["job"], call)
            if version_given(other) != version_given(call):
                yield f"another rank got version {version_given(other)}", call
    written: dict[tuple[str, str], list[int]] = defaultdict(list)
    for txn in facts.committed:
        written[txn.run, txn.job].append(txn.version)
    for run, jobs in first.items():
        for new in jobs.values():
            for job in (job for job, old in jobs.items() if facts.before(old, new)):
                for version in written[run, job]:
                    if (version > version_given(new) and not facts.may_be_marked(run, version, "unfit", new)
                            and not facts.gave_way(run, version, new)):
                        yield f"the older {job} committed version {version}", new


def only_persisted_is_evicted(facts: Facts) -> Findings:
    evicted: dict[tuple[str, int], Call] = {}
    for call in facts.of("evict", "versions"):
        if call.op == "evict" and call.ok:
            evicted.setdefault((call.run, call.args["version"]), call)
        for txn, state in described(call):
            if (state not in ("persisted", "pruned") and txn[:2] in evicted
                    and facts.before(evicted[txn[:2]], call)):
                yield f"version {txn.version} was evicted, yet is {state}", call


def every_call_ends(facts: Facts) -> Findings:
    for call in facts.calls:
        if call.error in ("hung", "crashed"):
            yield "the client did not get to answer", call


def absence_is_true(facts: Facts) -> Findings:
    for call in facts.calls:
        if call.error in ("lost", "corrupt"):
            yield "data was lost", call
        elif call.error != "not_found" or call.op.startswith(("archive_", "forbidden_")):
            continue
        elif "pruned" in call.message and facts.may_be_pruned(call.run, call.args["version"], call):
            continue
        elif call.op in ("read", "cell"):
            yield "an opened version went missing", call
        elif call.op == "outcome":
            if call.txn in facts.committed and facts.before(facts.committed[call.txn], call):
                yield "this attempt had committed", call
        elif call.op == "history" and "has an array" in call.message:
            due = due_samples(facts, call)
            if any(key.startswith("grid/") for txn, content in facts.contents.items()
                   if txn.run == call.run and txn.version in due for key in content):
                yield "a version has the array", call
        elif call.op in ("versions", "prune", "history"):
            if facts.newest_before(call):
                yield "this run had a committed version", call
        elif call.args.get("version") in facts.visible.get(call.run, {}):
            if call.args["version"] <= facts.newest_before(call):
                yield f"it is committed, and version {facts.newest_before(call)} had been seen before", call


def excused(facts: Facts, call: Call) -> bool:
    if call.op.startswith("forbidden_") or call.op == "intrude":
        return call.error == "refused"
    if call.op.startswith("archive_"):  # archive_shows_the_persisted judges these.
        return call.error == "not_found"
    if call.op in WRITES:
        return call.txn in facts.doomed and call.error in ("aborted", "refused")
    if call.op == "restart" and call.error == "refused" and "is unfit" in call.message:
        return facts.newest_before(call) > 0 and facts.newest_fit_before(call) == 0
    if call.op == "next":  # The caller's own limit may be shorter than a failover.
        return call.error == "unavailable" and call.end - call.start >= call.args["limit_ms"] / 1000
    if call.error == "not_found":  # absence_is_true judges these.
        return call.op in "evict stage open outcome versions prune history read cell".split()
    return (call.op, call.error) in (("evict", "refused"), ("stage", "buffer_full"))


def one_failure_costs_only_time(facts: Facts) -> Findings:
    """An outage lasts until the cluster is healthy again. A writer may hear of it at any later call."""
    outages = list(facts.of("outage"))
    begun: dict[Txn, Call] = {}
    for call in sorted(facts.calls, key=lambda call: call.start):
        first = begun.setdefault(call.txn, call) if call.op in WRITES else call
        if call.error in (None, "killed", "hung", "crashed", "unanswered") or excused(facts, call):
            continue
        if all(facts.before(outage, first) or facts.before(call, outage) for outage in outages):
            yield "nothing was done to cause this error", call


RULES: list[tuple[str, Callable[[Facts], Findings]]] = [
    ("P1", acknowledged_is_read_at_the_end),
    ("P1", saved_stays_saved),
    ("P1", one_outcome),
    ("P1", prunes_keep_to_the_rule),
    ("P1", archive_rules.archive_shows_the_persisted),
    ("P1", archive_rules.kept_is_read_from_the_archive),
    ("P2", exact_bytes),
    ("P2", labels_are_exact),
    ("P2", history_is_exact),
    ("P2", nothing_unfinished_is_seen),
    ("P3", newest_never_goes_back),
    ("P3", visible_in_order),
    ("P3", restart_agrees_and_fences),
    ("P3", a_fresh_job_is_stopped),
    ("P4", only_persisted_is_evicted),
    ("P4", advice_knows_what_fits),
    ("P5", every_call_ends),
    ("P6", absence_is_true),
    ("P6", one_failure_costs_only_time),
    ("Catalog", catalog_rules.a_stamp_names_one_state),
    ("Catalog", catalog_rules.one_bad_disk_needs_no_recovery),
    ("Pruning", archive_rules.prunes_take_what_they_should),
    ("Pruning", archive_rules.archive_holds_just_what_is_needed),
    ("Pruning", removals.deleted_stays_deleted),
    ("Security", credentials_hold),
]


def check(calls: list[Call], skew_s: float = 0, outages: bool = False) -> list[Violation]:
    """With `outages`, several nodes were down at unrecorded times: any call may fail, but none may lie."""
    facts = Facts(archive_rules.without_gap_errors(calls), skew_s)
    found = [Violation(promise, rule.__name__, text, call) for promise, rule in RULES
             if not (outages and rule is one_failure_costs_only_time) for text, call in rule(facts)]
    return sorted(found, key=lambda violation: violation.call.start)


def tally(calls: list[Call]) -> dict[str, int]:
    """How much evidence the history holds."""
    facts = Facts(calls, 0)
    done = Counter(call.op for call in calls if call.ok)
    evidence = sum((Counter(call.args) for call in facts.of("evidence")), Counter[str]())
    return {"faults": done["fault"], "acknowledged": len(facts.acknowledged), "aborted": len(facts.aborted),
            "restarts": done["restart"], "reads": done["read"] + done["cell"], "newest": done["newest"],
            "evictions": done["evict"], "on_a_base": len(facts.bases.keys() & facts.acknowledged.keys()),
            "pruned": len(facts.pruned), "opened_alone": done["archive_open"], "deleted": done["removal"],
            "skipped": sum(run in facts.drain_rule for run, _ in facts.pruned), "sent_first": done["first"],
            "folders": sum(txn.run.endswith("-folders") for txn in facts.acknowledged),
            "refusals": sum(call.op.startswith("forbidden_") and call.error == "refused" for call in calls),
            "intruders": sum(call.error == "refused" for call in facts.of("intrude")),
            "spooled": sum(call.ok and call.result.get("spooled_bytes", 0) > 0 for call in facts.of("wait")),
            "reused": sum(call.ok and call.result.get("reused_bytes", 0) > 0 for call in facts.of("wait")),
            "died_with_full_spool": done["full_spool"],
            "stores_compared": catalog_rules.stores_compared(facts),
            "waits_for_room": sum(call.ok and call.result["room_wait_s"] > 0 for call in facts.of("wait")),
            **evidence}


def report(calls: list[Call], skew_s: float = 0, outages: bool = False) -> bool:
    return print_violations(calls, check(calls, skew_s, outages), tally(calls))


def print_violations(calls: list[Call], violations: list[Violation], counts: dict[str, int]) -> bool:
    """Returns the verdict. A history in which nothing was saved and read proves nothing, so it fails."""
    faults = [call for call in calls if call.op == "fault"]
    broken = Counter(violation.rule for violation in violations)
    for violation in (next(each for each in violations if each.rule == rule) for rule in broken):
        print(f"{violation.promise} {violation.rule}, first of {broken[violation.rule]}: {violation.text}")
        print(f"    {violation.call}")
        for fault in [fault for fault in faults if fault.start < violation.call.end][-1:]:
            print(f"    after {fault}")
    counts["violations"] = len(violations)
    print(" ".join(f"{name}={count}" for name, count in counts.items()), flush=True)
    return not violations and counts["acknowledged"] > 0 and counts["reads"] > 0
