"""A rank that is far away, or whose link is crowded, is slow. It is not dead."""

import shutil
from pathlib import Path

import pytest
from faults.cluster import BIN
from support import in_own_network


@pytest.mark.parametrize("nodes, mtu, case", [
    (6, 1500, "far_away 0.2"),
    (6, 1500, "far_away 0.9"),
    (6, 1500, "late_for_a_while 2.5 22"),
    (6, 1500, "late_for_a_while 6 8"),
    (16, 60000, "crowded 64 2 50"),
    (16, 1500, "crowded_readers 1 28 8"),
    pytest.param(4, 60000, "slow_readers 24 18 400",
                 marks=pytest.mark.skipif("san" in BIN.parent.name, reason="sanitizers keep freed memory")),
])
def test_the_version_is_saved(tmp_path: Path, nodes: int, mtu: int, case: str) -> None:
    assert "saved" in in_own_network("slow_links.py", tmp_path / "cluster", nodes, mtu, *case.split())
    shutil.rmtree(tmp_path)


def test_a_read_that_cannot_succeed_ends(tmp_path: Path) -> None:
    in_own_network("slow_links.py", tmp_path / "cluster", 8, 1500, "hopeless_reader", 6, 4)
    shutil.rmtree(tmp_path)
