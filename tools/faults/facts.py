"""What a history proves about each transaction and each run, for the checker's rules."""

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Iterator
from typing import Any

from .history import Call, Txn

WRITES = ("begin", "put", "erase", "finish", "wait", "abort")
SAVED = ("committed", "persisted")

Findings = Iterator[tuple[str, Call]]


def infos(call: Call, archive_too: bool = False) -> Iterator[tuple[Txn, dict[str, Any]]]:
    """The transactions that an answer names. The archive may be ahead of the cluster, or behind."""
    op = call.op.removeprefix("archive_") if archive_too else call.op
    if op in ("open", "restart", "outcome", "versions", "history") and call.result:
        for info in call.result if op in ("versions", "history") else [call.result]:
            yield Txn(call.run, info["version"], info["job"], info["attempt"]), info


def described(call: Call, archive_too: bool = False) -> Iterator[tuple[Txn, str]]:
    return ((txn, info["state"]) for txn, info in infos(call, archive_too))


def said_pruned(call: Call) -> list[int]:
    if call.op == "prune" and call.ok:
        return list(call.result)
    if call.op in ("open", "read", "cell") and call.error == "not_found" and "pruned" in call.message:
        return [call.args["version"]]
    return [txn.version for txn, state in described(call) if state == "pruned"]


def version_given(call: Call) -> int:
    """The ID that newest, next or restart answered; 0 for none."""
    return int(call.result["version"] if call.op == "restart" and call.result else call.result or 0)


def keeps_its_step(prune: Call, version: int) -> bool:
    return bool(10 * version % prune.args["keep_every"] == 0)


class Facts:
    """One call is before another only if it ended more than `skew_s` before the other started."""

    def __init__(self, calls: list[Call], skew_s: float):
        self.calls = calls
        self.skew_s = skew_s
        self.puts: dict[Txn, dict[str, Call]] = defaultdict(dict)
        self.erased: dict[Txn, set[str]] = defaultdict(set)
        self.bases = {call.txn: call.args["base"] for call in self.of("begin") if "base" in call.args}
        self.marks = {(call.run, call.args["version"], call.args["mark"]): call for call in self.of("mark")}
        # Every prune of a run has the same rule, so only the first matters.
        self.first_prune = {call.run: call for call in reversed(list(self.of("prune", "retain")))
                            if call.op == "prune" or call.args["on"]}
        self.drain_rule = {call.run: call for call in reversed(list(self.of("drain")))}
        self.pruned = {(call.run, version) for call in calls for version in said_pruned(call)}
        self.finishes: dict[Txn, dict[int, Call]] = defaultdict(dict)
        self.doomed = {call.txn for call in self.of("doom")}
        # Each of these keeps the call that said so first.
        self.acknowledged: dict[Txn, Call] = {}
        self.committed: dict[Txn, Call] = {}
        self.aborted: dict[Txn, Call] = {}
        self.visible: dict[str, dict[int, Call]] = defaultdict(dict)
        for call in sorted(calls, key=lambda call: call.end):
            self.learn(call)
        self.unskippable = self.find_unskippable()
        self.late_unfit_marks = self.spread_late_marks()
        self.abandoned = self.find_forks()
        self.origins = self.inherit()
        self.contents = {txn: {key: put.result[key] for key, put in origins.items()}
                         for txn, origins in self.origins.items()}
        # The IDs that did commit, each with the earliest time at which it can have.
        self.earliest: dict[str, dict[int, float]] = defaultdict(dict)
        winners = {txn[:2] for txn in self.committed}
        for txn in sorted(self.finishes.keys() - self.aborted.keys()):
            if txn in self.committed or txn[:2] in self.pruned and txn[:2] not in winners:
                times = self.earliest[txn.run]
                times[txn.version] = min(times.get(txn.version, math.inf), self.earliest_commit(txn))
        self.ids = {run: list(times) for run, times in self.earliest.items()}
        self.ends = {run: [call.end for call in seen.values()] for run, seen in self.visible.items()}
        self.highest: dict[str, list[int]] = {
            run: list(itertools.accumulate(seen, max)) for run, seen in self.visible.items()}

    def learn(self, call: Call) -> None:
        if call.op == "put" and call.ok:
            self.puts[call.txn].update(dict.fromkeys(call.result, call))
        if call.op == "erase" and call.ok:
            self.erased[call.txn].update(call.result)
        if call.op == "finish":
            self.finishes[call.txn][call.args["rank"]] = call
        if call.op == "wait" and call.ok:
            self.acknowledged.setdefault(call.txn, call)
            self.learn_committed(call.txn, call)
        if call.op in WRITES and call.error in ("aborted", "buffer_full") or call.op == "abort" and call.ok:
            self.aborted.setdefault(call.txn, call)
        if call.op in ("newest", "next") and call.result:
            self.visible[call.run].setdefault(call.result, call)
        for txn, state in described(call, archive_too=True):
            if state in (*SAVED, "pruned") or call.op in ("open", "restart"):
                self.learn_committed(txn, call)
            elif state == "aborted":
                self.aborted.setdefault(txn, call)

    def learn_committed(self, txn: Txn, call: Call) -> None:
        self.committed.setdefault(txn, call)
        self.visible[txn.run].setdefault(txn.version, call)

    def find_unskippable(self) -> set[tuple[str, int]]:
        """Those that went first, or were persisted, and the bases of those that stay."""
        found = {(call.run, call.args["version"]) for call in self.of("first", "persist") if call.ok}
        found |= {txn[:2] for call in self.calls for txn, state in described(call, archive_too=True)
                  if state == "persisted"}
        return found | {(txn.run, base) for txn, base in self.bases.items()
                        if txn in self.committed and txn[:2] not in self.pruned}

    def inherit(self) -> dict[Txn, dict[str, Call]]:
        """The keys that each committed transaction holds, with the put that wrote each."""
        by_id: dict[tuple[str, int], dict[str, Call]] = {}
        origins = {}
        for txn in sorted(self.committed):
            base = by_id.get((txn.run, self.bases[txn]), {}) if txn in self.bases else {}
            kept = {key: put for key, put in base.items() if key not in self.erased[txn]}
            origins[txn] = by_id[txn.run, txn.version] = {**kept, **self.puts[txn]}
        return origins

    def may_be_marked(self, run: str, version: int, mark: str, by: Call) -> bool:
        calls = [self.marks.get((run, version, mark))]
        if mark == "unfit":
            calls += self.late_unfit_marks[run, version]
        return any(call and not self.before(by, call) for call in calls)

    def spread_late_marks(self) -> dict[tuple[str, int], list[Call]]:
        """A mark that was never confirmed may arrive once its version has heirs, and goes to them too."""
        spread: dict[tuple[str, int], list[Call]] = defaultdict(list)
        for txn in sorted(self.bases.keys() - self.aborted.keys()):
            mark = self.marks.get((txn.run, self.bases[txn], "unfit"))
            late = [mark] if mark and not mark.ok else []
            spread[txn.run, txn.version] += spread[txn.run, self.bases[txn]] + late
        return spread

    def find_forks(self) -> dict[tuple[str, int], Call]:
        """A job's first version abandons those after its restart. Each maps to the first sight of that."""
        first: dict[tuple[str, str], int] = {}
        for txn in sorted(self.committed):
            first.setdefault((txn.run, txn.job), txn.version)
        abandoned = {}
        for call in (call for call in self.of("restart") if call.ok):
            fork, seen = first.get((call.run, call.args["job"]), 0), self.visible[call.run]
            for version in range(version_given(call) + 1, fork if fork in seen else 0):
                if (mark := self.marks.get((call.run, version, "unfit"))) and mark.ok:
                    abandoned[call.run, version] = seen[fork]
        return abandoned

    def may_be_abandoned(self, run: str, version: int, by: Call) -> bool:
        """No job here branches, so only an unfit version is ever passed over."""
        return self.may_be_marked(run, version, "unfit", by) and self.may_be_followed(run, version, 1, by)

    def is_abandoned(self, run: str, version: int, by: Call) -> bool:
        return (run, version) in self.abandoned and self.before(self.abandoned[run, version], by)

    def may_be_followed(self, run: str, version: int, count: int, by: Call) -> bool:
        """Whether that many later versions can have committed before the call ended."""
        ids = self.ids.get(run, [])
        in_time = (later for later in ids[bisect.bisect_right(ids, version):]
                   if self.earliest[run][later] < by.end)
        return len(list(itertools.islice(in_time, count))) == count

    def may_be_pruned(self, run: str, version: int, by: Call) -> bool:
        """Whether the rule allowed that before the call ended. Only the newest version is ever pinned."""
        prune, pin = self.first_prune.get(run), self.marks.get((run, version, "pinned"))
        if pin and pin.ok:
            return False
        if drain := self.drain_rule.get(run):
            return (not self.before(by, drain) and 10 * version % drain.args["every"] != 0
                    and (run, version) not in self.unskippable and self.may_be_followed(run, version, 1, by))
        if not prune or self.before(by, prune) or keeps_its_step(prune, version):
            return False
        return (self.may_be_followed(run, version, prune.args["keep_last"], by)
                or self.may_be_abandoned(run, version, by))

    def is_pruned(self, run: str, version: int, by: Call) -> bool:
        """The one excuse for an absence: the rule allowed a prune, and the store says that it made one."""
        return (run, version) in self.pruned and self.may_be_pruned(run, version, by)

    def gave_way(self, run: str, version: int, by: Call) -> bool:
        """Whether it was skipped for a later version, which may then have been marked unfit."""
        return run in self.drain_rule and self.is_pruned(run, version, by)

    def newest_fit_before(self, call: Call) -> int:
        """As newest_before, passing over those that may have been marked unfit, or skipped for such."""
        version = self.newest_before(call)
        while self.may_be_marked(call.run, version, "unfit", call) or self.gave_way(call.run, version, call):
            version = max((lower for lower in self.visible[call.run] if lower < version), default=0)
        return version

    def of(self, *ops: str) -> Iterator[Call]:
        return (call for call in self.calls if call.op in ops)

    def before(self, first: Call, second: Call) -> bool:
        return first.end + self.skew_s < second.start

    def newest_before(self, call: Call) -> int:
        """The highest ID that anyone had seen committed when the call started; 0 for none."""
        count = bisect.bisect_left(self.ends.get(call.run, []), call.start - self.skew_s)
        return self.highest[call.run][count - 1] if count else 0

    def earliest_commit(self, txn: Txn) -> float:
        """No observer's clock can show the commit sooner. Infinite if some rank never finished."""
        calls = list(self.finishes.get(txn, {}).values())
        if not calls or len(calls) < calls[0].args["ranks"]:
            return math.inf
        return max(call.start for call in calls) - self.skew_s
