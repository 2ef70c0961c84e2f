"""What a history proves about each transaction and each run, for the checker's rules."""

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Iterator
from typing import Any

from .history import Call, Txn

WRITES = ("begin", "put", "finish", "wait", "abort")
SAVED = ("committed", "persisted")


def described(call: Call) -> Iterator[tuple[Txn, str]]:
    """The transactions that an answer names, with their states."""
    if call.op in ("open", "restart", "outcome", "versions") and call.result:
        for info in call.result if call.op == "versions" else [call.result]:
            yield Txn(call.run, info["version"], info["job"], info["attempt"]), info["state"]


def version_given(call: Call) -> int:
    """The ID that newest, next or restart answered; 0 for none."""
    return int(call.result["version"] if call.op == "restart" and call.result else call.result or 0)


class Facts:
    """One call is before another only if it ended more than `skew_s` before the other started."""

    def __init__(self, calls: list[Call], skew_s: float):
        self.calls = calls
        self.skew_s = skew_s
        self.sent: dict[Txn, dict[str, Any]] = defaultdict(dict)
        self.finishes: dict[Txn, dict[int, Call]] = defaultdict(dict)
        self.doomed = {call.txn for call in self.of("doom")}
        # Each of these keeps the call that said so first.
        self.acknowledged: dict[Txn, Call] = {}
        self.committed: dict[Txn, Call] = {}
        self.aborted: dict[Txn, Call] = {}
        self.visible: dict[str, dict[int, Call]] = defaultdict(dict)
        for call in sorted(calls, key=lambda call: call.end):
            self.learn(call)
        self.ends = {run: [call.end for call in seen.values()] for run, seen in self.visible.items()}
        self.highest: dict[str, list[int]] = {
            run: list(itertools.accumulate(seen, max)) for run, seen in self.visible.items()}

    def learn(self, call: Call) -> None:
        if call.op == "put" and call.ok:
            self.sent[call.txn].update(call.result)
        if call.op == "finish":
            self.finishes[call.txn][call.args["rank"]] = call
        if call.op == "wait" and call.ok:
            self.acknowledged.setdefault(call.txn, call)
            self.learn_committed(call.txn, call)
        if call.op in WRITES and call.error in ("aborted", "buffer_full") or call.op == "abort" and call.ok:
            self.aborted.setdefault(call.txn, call)
        if call.op in ("newest", "next") and call.result:
            self.visible[call.run].setdefault(call.result, call)
        for txn, state in described(call):
            if state in SAVED or call.op in ("open", "restart"):
                self.learn_committed(txn, call)
            elif state == "aborted":
                self.aborted.setdefault(txn, call)

    def learn_committed(self, txn: Txn, call: Call) -> None:
        self.committed.setdefault(txn, call)
        self.visible[txn.run].setdefault(txn.version, call)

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
