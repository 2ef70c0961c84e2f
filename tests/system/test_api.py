"""Runs each test of api/*_test.cpp in a process of its own."""

import re
from pathlib import Path

import pytest
from faults.cluster import BIN, Cluster
from support import set_versions_ahead

SOURCE = "".join(file.read_text() for file in sorted((Path(__file__).parent / "api").glob("*_test.cpp")))
NAMES = [".".join(parts) for parts in re.findall(r"^TEST(?:_F)?\((\w+), (\w+)\)", SOURCE, re.MULTILINE)]


@pytest.fixture(scope="module", autouse=True)
def no_room_ahead(shared: Cluster) -> None:
    """Room for a next version of every earlier test's run would push a test's own versions out."""
    set_versions_ahead(shared, 0)


@pytest.mark.parametrize("name", NAMES)
def test_api(shared: Cluster, name: str) -> None:
    # Linux shares the cores by session, and each node has its own. These need their share on a full machine.
    done = shared.run("--wait", BIN / "api_test", f"--gtest_filter={name}", program="/usr/bin/setsid")
    assert "[  PASSED  ] 1 test" in done.text
