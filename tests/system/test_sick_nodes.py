"""A node that is far slower than its peers is named, worked around, and taken back."""

from pathlib import Path

import pytest
from support import in_own_network


@pytest.mark.parametrize("kind, step, words", [
    ("slow-disk", "restart", "has a slow disk"), ("slow-link", "restart", "has a slow link"),
    ("cut-from-archive", "drain", r"^node \d+ (cannot use|has a slow way to) the archive")],
    ids=["disk", "link", "archive"])
def test_a_sick_node_is_named_until_it_is_well(tmp_path: Path, kind: str, step: str, words: str) -> None:
    assert "is well" in in_own_network("sick_nodes.py", tmp_path / "cluster", kind, step, words, as_init=True)
