"""Runs each test of api/*_test.cpp in a process of its own."""

import re
from pathlib import Path

import pytest
from faults.cluster import Cluster

SOURCE = "".join(file.read_text() for file in sorted((Path(__file__).parent / "api").glob("*_test.cpp")))
NAMES = [".".join(parts) for parts in re.findall(r"^TEST(?:_F)?\((\w+), (\w+)\)", SOURCE, re.MULTILINE)]


@pytest.mark.parametrize("name", NAMES)
def test_api(shared: Cluster, name: str) -> None:
    assert "[  PASSED  ] 1 test" in shared.run(f"--gtest_filter={name}", program="api_test").text
