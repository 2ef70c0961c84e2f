"""The planted bugs are too slow to build here, but each must still fit the source."""

import pytest
from faults.cluster import ROOT
from faults.planted import BUGS, edited


@pytest.mark.parametrize("name", BUGS)
def test_a_planted_bug_still_changes_the_source(name: str) -> None:
    for file, text in edited(BUGS[name].edits).items():
        assert text != (ROOT / "src" / file).read_text()
