"""The rules for a history in which several jobs or clusters held one archive, and losses were allowed.

A lost ID is written again, so a version is known by its job too. Each call names the holder that it went to.
"""

import math
import re
from collections import Counter, defaultdict
from collections.abc import Callable

from .checker import Violation, every_call_ends, print_violations
from .facts import SAVED, Facts, Findings, described, infos
from .history import Call, Txn

RUNS = ("plain", "kept", "skips")
LATER_ONES = {"kept": 3, "skips": 1}  # With so many after it, the run's rule lets a version go.
CLEAN_EXITS = (0, 143)
NEWS_S = 10  # A commit that is older than this is not one of a job's "last seconds".
NEXT_LOOK_S = 10


def named_in(said: str) -> set[tuple[str, int]]:
    return {(run, int(one)) for ids, run in re.findall(r"(?m)^  versions? (.*) of run \W?(\w+)", said)
            for one in ids.split(", ")}


class Holders(Facts):
    def __init__(self, calls: list[Call]):
        super().__init__(calls, 0)
        self.launches = [call for call in self.of("holder") if call.ok]
        self.serving = sorted((call for call in self.launches if call.result["serves"]),
                              key=lambda call: call.end)
        self.listings = [call for call in self.of("versions", "archive_versions")
                         if call.ok or call.error == "not_found"]
        self.crippled = {call.args["holder"] for call in self.of("hosts_lost") if call.args["beyond_parity"]}
        self.clean = {call.args["holder"]: call for call in self.of("job_exit")
                      if call.ok and call.result["code"] in CLEAN_EXITS}
        self.pins = {call.txn: call for call in self.of("mark") if call.ok}
        self.persisted: dict[Txn, Call] = {}
        for call in sorted(calls, key=lambda call: call.end):
            said = [txn for txn, state in described(call, True) if state == "persisted"]
            for txn in [call.txn] if call.op == "is-persisted" and call.result else said:
                self.persisted.setdefault(txn, call)

    def inherit(self) -> dict[Txn, dict[str, Call]]:
        origins: dict[Txn, dict[str, Call]] = {}
        for call in self.of("begin"):
            base = Txn(call.run, call.args.get("base", 0), call.args.get("base_job", ""), 0)
            origins[call.txn] = {**origins.get(base, {}), **self.puts[call.txn]}
        return origins

    def missing(self, listing: Call, known: dict[Txn, Call]) -> list[Txn]:
        """Of those known before the listing, what it lacks and no rule of the run has let go."""
        present = shown(listing)
        ids = sorted(txn.version for txn in present)
        count = LATER_ONES.get(listing.run, math.inf)
        let_go = ids[-int(count)] if count <= len(ids) else 0
        return [txn for txn, call in known.items()
                if txn.run == listing.run and txn not in present and self.before(call, listing)
                and (txn.version >= let_go or txn in self.pins
                     or txn.run == "skips" and txn in self.persisted)]

    def losses(self) -> dict[Txn, Call]:
        """The versions that had committed and were not there, each with the first listing to show that."""
        lost: dict[Txn, Call] = {}
        for listing in (call for call in self.listings if call.op == "versions"):
            for txn in self.missing(listing, self.committed):
                lost.setdefault(txn, listing)
        return lost

    def told(self, txn: Txn, listing: Call) -> list[Call]:
        """The launches that accepted a loss between the commit and the listing. A job must have said so."""
        return [call for call in self.launches
                if call.args["accepts"] and call.result["code"] != 7 and call.start < listing.start
                and self.earliest_commit(txn) < call.end and call.args["holder"] != holder_of(txn)
                and (call.args["kind"] == "Site" or "did not end cleanly" in call.result["said"])]


def holder_of(txn: Txn) -> str:
    return txn.job.partition("-")[0]


def shown(listing: Call) -> set[Txn]:
    return {txn for txn, state in described(listing, True) if state in SAVED}


def no_loss_is_silent(facts: Holders) -> Findings:
    for txn, listing in facts.losses().items():
        if listing.args["holder"] == holder_of(txn):
            if holder_of(txn) not in facts.crippled:
                yield f"it lacks its own {txn}", listing
        elif not (facts.told(txn, listing) or is_late(facts, txn)):
            yield f"{txn} is gone, and nobody has accepted that", listing


def persisted_outlives_holders(facts: Holders) -> Findings:
    owed = {txn: facts.clean[holder_of(txn)] for txn in facts.committed if holder_of(txn) in facts.clean}
    for listing in facts.listings:
        for txn in facts.missing(listing, {**owed, **facts.persisted}):
            yield f"{txn} had been persisted, or its job had ended cleanly", listing


def a_job_names_its_losses(facts: Holders) -> Findings:
    last: dict[str, float] = defaultdict(float)
    for txn in facts.acknowledged:
        last[holder_of(txn)] = max(last[holder_of(txn)], facts.earliest_commit(txn))
    for txn, listing in facts.losses().items():
        told = [call for call in facts.told(txn, listing) if call.args["kind"] != "Site"]
        if (told and txn.run == "plain" and facts.committed[txn].end + NEWS_S < last[holder_of(txn)]
                and not any(txn[:2] in named_in(call.result["said"]) for call in told)):
            yield f"{txn} is not named", told[0]
    for launch in facts.serving:
        for listing in facts.listings:
            if listing.args.get("holder") == launch.args["holder"]:
                for txn in shown(listing):
                    if txn[:2] in named_in(launch.result["said"]) and holder_of(txn) != launch.args["holder"]:
                        yield f"{txn} is called lost, yet is there", launch


def lost_stays_lost(facts: Holders) -> Findings:
    lost = facts.losses()
    for call in facts.calls:
        for txn, state in described(call, True):
            if (state in SAVED and txn in lost and facts.before(lost[txn], call)
                    and not is_unaware(facts, call)):
                yield f"{txn} was gone, and is back", call


def is_unaware(facts: Holders, call: Call) -> bool:
    """A site that was cut off from everything may have been replaced, and answers until its next look."""
    name = call.args.get("holder")
    return (any(each.args["holder"] == name and each.args["kind"] == "Site" for each in facts.serving)
            and any(out.args == {"holder": name, "how": "isolated"} and out.start < call.end
                    and call.start < out.end + NEXT_LOOK_S for out in facts.of("out")))


def is_late(facts: Holders, txn: Txn) -> bool:
    """Whether such a site committed it when its successor already served."""
    return any(old.args["holder"] == holder_of(txn) and new.end < facts.earliest_commit(txn)
               and is_unaware(facts, facts.finishes[txn][0])
               for old, new in zip(facts.serving, facts.serving[1:]))


def one_holder_answers(facts: Holders) -> Findings:
    replaced = {old.args["holder"]: new for old, new in zip(facts.serving, facts.serving[1:])}
    for call in facts.of("newest", "versions", "restart", "mark", "wait"):
        asked = facts.earliest_commit(call.txn) if call.op == "wait" else call.start
        new = replaced.get(call.args["holder"])
        if call.error in (None, "not_found") and new and new.end < asked and not is_unaware(facts, call):
            yield f"{new.args['holder']} had the archive by then", call


def a_live_holder_is_not_replaced(facts: Holders) -> Findings:
    for old, new in zip(facts.serving, facts.serving[1:]):
        excuses = ["dead", "isolated", *["pause"] * new.args["even_if_paused"]]
        if not any(out.args["holder"] == old.args["holder"] and out.args["how"] in excuses
                   and out.start < new.end and new.start < out.end for out in facts.of("out")):
            yield f"{old.args['holder']} was alive", new


def reads_are_exact(facts: Holders) -> Findings:
    for call in facts.calls:
        if call.op == "read" and call.ok and call.result != facts.contents.get(call.txn):
            yield "these are not the blocks that were written", call
        if call.error in ("lost", "corrupt") and call.args.get("holder") not in facts.crippled:
            yield "data was lost", call
    read = {call.txn for call in facts.of("read") if call.ok and call.args.get("final")}
    for listing in (call for call in facts.of("archive_versions") if call.args.get("final")):
        if unread := shown(listing) - read or not listing.ok:
            yield f"the final read did not get {unread}", listing


def a_restart_gets_the_newest(facts: Holders) -> Findings:
    seen: dict[tuple[str, str], list[Call]] = defaultdict(list)
    for call in facts.of("versions", "wait"):
        seen[call.args["holder"], call.run].append(call)
    for call in (call for call in facts.of("restart") if call.ok):
        newest = max((txn.version for earlier in seen[call.args["holder"], call.run]
                      if earlier.ok and facts.before(earlier, call)
                      for txn in ([earlier.txn] if earlier.op == "wait" else shown(earlier))), default=0)
        if (call.result["version"] if call.result else 0) < newest:
            yield f"this holder had shown version {newest}", call


def a_jobs_pins_last(facts: Holders) -> Findings:
    jobs = {call.args["holder"] for call in facts.serving if call.args["kind"] != "Site"}
    for listing in facts.listings:
        for txn, info in infos(listing, True):
            if (txn in facts.pins and holder_of(txn) in jobs and info["state"] in SAVED and not info["pinned"]
                    and facts.before(facts.pins[txn], listing)):
                yield f"{txn} was pinned", listing


def a_job_within_parity_ends_cleanly(facts: Holders) -> Findings:
    for call in facts.of("job_exit"):
        if (call.ok and call.result["code"] not in (*CLEAN_EXITS, -9)
                and call.args["holder"] not in facts.crippled):
            yield "it had lost no more hosts than it may", call


RULES: list[tuple[str, Callable[[Holders], Findings]]] = [
    ("P1", no_loss_is_silent),
    ("P1", persisted_outlives_holders),
    ("P1", a_job_names_its_losses),
    ("P1", a_jobs_pins_last),
    ("P1", a_job_within_parity_ends_cleanly),
    ("P2", reads_are_exact),
    ("P3", lost_stays_lost),
    ("P3", a_restart_gets_the_newest),
    ("P5", every_call_ends),
    ("Holder", one_holder_answers),
    ("Holder", a_live_holder_is_not_replaced),
]


def check(calls: list[Call]) -> list[Violation]:
    facts = Holders(calls)
    return [Violation(promise, rule.__name__, text, call)
            for promise, rule in RULES for text, call in rule(facts)]


def tally(calls: list[Call]) -> dict[str, int]:
    facts, done = Holders(calls), Counter(call.op for call in calls if call.ok)
    codes = Counter(call.result["code"] for call in facts.launches if not call.result["serves"])
    replaced = {old.args["holder"]: new.end for old, new in zip(facts.serving, facts.serving[1:])}
    return {"faults": done["fault"], "acknowledged": len(facts.acknowledged), "reads": done["read"],
            "restarts": done["restart"], "holders": len(facts.serving), "refused": codes[7],
            "killed_while_starting": codes[-9], "failed_to_start": codes.total() - codes[7] - codes[-9],
            "pairs_at_once": sum(new.start < old.end for old, new in zip(facts.launches, facts.launches[1:])),
            "with_parity_3": sum(call.args["parity"] == 3 for call in facts.serving),
            "clean_exits": len(facts.clean), "lost": len(facts.losses()),
            "named": sum(len(named_in(call.result["said"])) for call in facts.serving),
            "skipped": len({txn for call in facts.listings for txn, state in described(call)
                            if state == "pruned" and txn.run == "skips"}),
            "asked_of_the_replaced": sum(call.end > replaced.get(call.args["holder"], math.inf)
                                         for call in facts.of("newest") if call.error != "killed"),
            **sum((Counter(call.args) for call in facts.of("evidence")), Counter[str]())}


def report(calls: list[Call]) -> bool:
    return print_violations(calls, check(calls), tally(calls))
