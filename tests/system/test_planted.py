"""The planted bugs are too slow to build here, but each must still fit the source."""

import pytest
from faults.cluster import ROOT
from faults.planted import BUGS, edited
from faults.planted_catalog import RULES

EDITS = {name: bug.edits for name, bug in BUGS.items()} | {name: rule.removal for name, rule in RULES.items()}


@pytest.mark.parametrize("name", EDITS)
def test_a_planted_bug_still_changes_the_source(name: str) -> None:
    for file, text in edited(EDITS[name]).items():
        assert text != (ROOT / "src" / file).read_text()
