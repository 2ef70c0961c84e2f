"""Runs each test of api/api_test.cpp in a process of its own."""

import re
from pathlib import Path

import pytest
from faults.cluster import Cluster

SOURCE = (Path(__file__).parent / "api" / "api_test.cpp").read_text()
NAMES = [".".join(parts) for parts in re.findall(r"^TEST(?:_F)?\((\w+), (\w+)\)", SOURCE, re.MULTILINE)]


@pytest.mark.parametrize("name", NAMES)
def test_api(shared: Cluster, name: str) -> None:
    assert "[  PASSED  ] 1 test" in shared.run(f"--gtest_filter={name}", program="api_test").text
