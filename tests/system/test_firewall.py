"""A node that can dial the others, but that none can dial, does not keep the coordinator's role."""

from pathlib import Path

import pytest
from support import in_own_network


@pytest.mark.parametrize("start", ["warm", "cold"])
def test_another_node_takes_over(tmp_path: Path, start: str) -> None:
    assert "took over" in in_own_network("firewall.py", tmp_path / "cluster", start, as_init=True)


@pytest.mark.parametrize(("node", "fault"),
                         [("other", "port"), ("other", "packets"), ("coordinator", "packets")])
def test_a_half_reachable_node_counts_as_down(tmp_path: Path, node: str, fault: str) -> None:
    assert "came back" in in_own_network("half_reachable.py", tmp_path / "cluster", node, fault, as_init=True)


def test_control_connections_are_known_under_syn_cookies(tmp_path: Path) -> None:
    assert "are known" in in_own_network("syn_cookies.py", tmp_path / "cluster", as_init=True)
