"""The checker's rules for what the archive holds, and shows without a cluster."""

from collections import defaultdict
from typing import Any

from .facts import SAVED, Facts, Findings, described, keeps_its_step
from .history import Call, Txn


def purges_during(calls: list[Call], call: Call) -> list[Call]:
    """A purge lasts from its first deletion until the log is mended."""
    return [purge for purge in calls if purge.start < call.end and call.start < purge.end]


def without_gap_errors(calls: list[Call]) -> list[Call]:
    """Until a purged log is mended, a reader of the archive alone may fail, if it names the gap."""
    purges = [call for call in calls if call.op == "purge"]
    return [call for call in calls if not (call.op.startswith("archive_") and call.error == "corrupt"
                                           and "has a gap" in call.message and purges_during(purges, call))]


def may_be_in_gap(facts: Facts, purges: list[Call], txn: Txn, call: Call) -> bool:
    """A listing may lack what can have been logged before the purge's age limit."""
    return call.op == "archive_versions" and call.ok and any(
        facts.earliest_commit(txn) < purge.args["before"] for purge in purges_during(purges, call))


def archive_shows_the_persisted(facts: Facts) -> Findings:
    persisted: dict[str, dict[int, tuple[Txn, Call]]] = defaultdict(dict)
    purges = list(facts.of("purge"))
    for call in sorted(facts.calls, key=lambda call: call.end):
        for txn, state in described(call, archive_too=True):
            if state == "persisted":
                persisted[txn.run].setdefault(txn.version, (txn, call))
    for call in facts.of("archive_versions", "archive_open"):
        shown = {txn.version: state for txn, state in described(call, archive_too=True)}
        if set(shown.values()) - {"persisted"}:
            yield "the archive shows what is not persisted", call
        if not call.ok and call.error != "not_found":
            continue
        told = call.op == "archive_versions" or "pruned" in call.message
        for version, (txn, known) in persisted[call.run].items():
            if (call.args.get("version", version) == version and version not in shown
                    and facts.before(known, call) and not may_be_in_gap(facts, purges, txn, call)
                    and not (told and facts.is_pruned(call.run, version, call))):
                yield f"version {version} had been persisted, yet the archive lacks it", call


def kept_at_the_end(facts: Facts) -> dict[Txn, Call]:
    """What each run's last listing showed once everything was persisted."""
    last = {call.run: call for call in facts.of("versions") if call.args.get("settled")}
    return {txn: call for call in last.values() for txn, state in described(call) if state in SAVED}


def kept_is_read_from_the_archive(facts: Facts) -> Findings:
    read = {call.txn for call in facts.of("read") if call.ok and call.args.get("final_alone")}
    for txn, call in kept_at_the_end(facts).items():
        if txn not in read:
            yield f"version {txn.version} was not read from the archive alone", call


def prunes_take_what_they_should(facts: Facts) -> Findings:
    kept = kept_at_the_end(facts)
    for run, prune in facts.first_prune.items():
        ids = sorted(txn.version for txn in kept if txn.run == run)
        picks = [call.result["version"] for call in facts.of("restart") if call.result and call.run == run]
        fit = [version for version in ids
               if (run, version, "unfit") not in facts.marks and not facts.late_unfit_marks[run, version]]
        last = fit[-prune.args["keep_last"]:]
        oldest = last[0] if len(last) == prune.args["keep_last"] else 0
        spared = {*(version for version in ids if version >= oldest), *picks[-1:]}
        for txn, call in kept.items():
            if (txn.run == run and txn.version not in spared and not keeps_its_step(prune, txn.version)
                    and (run, txn.version, "pinned") not in facts.marks):
                yield f"nothing keeps version {txn.version}", call


def expected_census(facts: Facts) -> dict[str, Any]:
    """An index for each kept version. Of a pruned one, the packs of the ranks whose bytes are inherited."""
    kept = kept_at_the_end(facts)
    lenders: dict[Txn, set[int]] = defaultdict(set)
    for txn in kept:
        for key, put in facts.origins[txn].items():
            if put.txn not in kept and put.result[key][0] > 0:
                lenders[put.txn].add(put.args["rank"])
    return {"indexes": len(kept), "remains": sorted(sorted(ranks) for ranks in lenders.values())}


def archive_holds_just_what_is_needed(facts: Facts) -> Findings:
    for call in facts.of("census"):
        if call.result != (expected := expected_census(facts)):
            yield f"it should hold {expected}", call
