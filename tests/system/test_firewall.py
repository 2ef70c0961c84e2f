"""A node that can dial the others, but that none can dial, does not keep the coordinator's role."""

from pathlib import Path

import pytest
from support import in_own_network


@pytest.mark.parametrize("start", ["warm", "cold"])
def test_another_node_takes_over(tmp_path: Path, start: str) -> None:
    assert "took over" in in_own_network("firewall.py", tmp_path / "cluster", start, as_init=True)
