"""Hosts with several network cards. An even seed puts them in one subnet."""

import shutil
from pathlib import Path

import pytest
from support import in_own_network


@pytest.mark.parametrize("case, seed", [("site", 1), ("site", 2), ("job", 3)])
def test_the_work_goes_on_while_links_fail_and_return(tmp_path: Path, case: str, seed: int) -> None:
    assert "passed" in in_own_network("rail_faults.py", tmp_path / "cluster", case, seed, as_init=True)
    shutil.rmtree(tmp_path)
