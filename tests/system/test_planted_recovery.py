"""Takes each rule of the recovery out of the catalog's code. Its script must then fail."""

import subprocess
from pathlib import Path

import pytest
from faults.planted_catalog import RECOVERY_RULES
from faults.relink import relink


@pytest.mark.parametrize("name", RECOVERY_RULES)
def test_a_script_misses_the_rule(name: str, tmp_path: Path) -> None:
    rule = RECOVERY_RULES[name]
    program = relink(rule.removal, "catalog_races_test", tmp_path)
    run = subprocess.run([program, f"--gtest_filter=Races.{rule.caught_by}"], text=True, capture_output=True)
    assert f"FAILED  ] Races.{rule.caught_by}" in run.stdout
