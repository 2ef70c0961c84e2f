"""The checker's rules for the catalog: what its nodes store, and what they ask of an operator."""

from .facts import Facts, Findings
from .history import Call


def a_stamp_names_one_state(facts: Facts) -> Findings:
    first: dict[tuple[int, ...], Call] = {}
    for call in facts.of("store"):
        other = first.setdefault(tuple(call.result["stamp"]), call)
        if other.result["digest"] != call.result["digest"]:
            yield f"it differs from {other}", call


def stores_compared(facts: Facts) -> int:
    """How many had the stamp of an earlier one."""
    stamps = [tuple(call.result["stamp"]) for call in facts.of("store")]
    return len(stamps) - len(set(stamps))


def one_bad_disk_needs_no_recovery(facts: Facts) -> Findings:
    for call in facts.of("status"):
        if call.result["needs_recovery"]:
            yield "a node asks for `cairn recover`", call
