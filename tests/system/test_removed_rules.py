"""Each rule on wrong disks is needed: without it, the named test fails."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from faults.cluster import BIN
from faults.planted import Edit
from faults.relink import relink

COORDINATOR, HALTING = "commit/coordinator.cpp", "commit/core/halting.cpp"
EVERY_PAST = "commit_test Halting.ACatalogThatLacks*"
FOLDERS = "node/identity/cluster_name.cpp"

# The edit, and then a program and its test. That of `cairn` is in test_wrong_disks.py.
RULES: dict[str, tuple[Edit, str]] = {
    "notes-prove-commits": (
        (HALTING, "known != nullptr && known->revision >=", "!known || known->revision >="), EVERY_PAST),
    "notes-prove-marks": ((HALTING, "note.record.revision > 1 &&", "false &&"), EVERY_PAST),
    "old-notes-prove-nothing": ((HALTING, " || note.incarnation < state_.settings.incarnation", ""),
                                "commit_test Halting.ANoteFromBefore*"),
    "an-empty-log-revives-nothing": ((HALTING, " && result.position > last", ""),
                                     "commit_test Halting.OnlyItsOwn*"),
    "a-halt-stops-the-clocks": ((COORDINATOR, "deciding() && state_.now - flowed_", "state_.now - flowed_"),
                                EVERY_PAST),
    "a-halt-lists-nothing": (
        (COORDINATOR, "halting_.advance();", "halting_.advance(); list_unpersisted();"), EVERY_PAST),
    "a-cold-start-awaits-the-last-coordinator": (
        (COORDINATOR, "!settings.cold_start && node != settings", "node != settings"), EVERY_PAST),
    "a-cold-start-awaits-a-quorum": ((COORDINATOR, "catalog::quorum", "0"),
                                     "commit_test Halting.AColdStartWaitsForAQuorum*"),
    "a-cold-start-awaits-the-archive": ((COORDINATOR, "timing::cold_archive_check", "3s"),
                                        "commit_test Halting.AColdStartWaitsForASlow*"),
    "the-later-incarnation-holds-an-id": (
        ("commit/ledger/proved_versions.cpp", "skipped(), incarnation_of(txn),", "skipped(),"),
        "commit_test PurgedLog.APrunedAttempt*"),
    "an-outvoted-member-deletes-nothing": (
        ("upgrade/merge.cpp", "if (!is_outvoted(", "if (true || is_outvoted("),
        "upgrade_test Merge.NoWrongBit*"),
    "a-wrong-archive-halts-nothing": (("node/tasks/log_tasks.cpp", "== LogOwner::other", "== LogOwner::none"),
                                      "node_test Publishing.AnotherClusters*"),
    "a-failed-read-is-not-damage": (("catalog/sqlite.cpp", "error != 0)", "false)"),
                                    "cairn test_a_failed_read_of_the_catalog_is_not_damage[-1-4]"),
    "disks-are-checked": ((FOLDERS, "add(folder, read_name);", "(void)folder;"),
                          "cairn test_a_disk_for_shards_is_checked_too[False]"),
    "the-catalog-is-checked": ((FOLDERS, "return read_catalog(folder, ancestors);", "return ClusterName{};"),
                               "cairn test_one_folder_of_another_cluster_costs_nothing[catalog-True]"),
    "another-node-must-agree": (("node/identity/standing.cpp", "return agreeing > 0 &&", "return true ||"),
                                "cairn test_one_folder_of_another_cluster_costs_nothing[twin-False]"),
}


@pytest.mark.skipif("-fsanitize" in (BIN.parent / "compile_commands.json").read_text(),
                    reason="a sanitizer adds nothing to a test that must fail")
@pytest.mark.parametrize("rule", RULES)
def test_a_test_fails_without_the_rule(rule: str, tmp_path: Path) -> None:
    edit, caught_by = RULES[rule]
    program, test = caught_by.split()
    argv = [str(relink([edit], program, tmp_path)), f"--gtest_filter={test}"]
    if program == "cairn":
        argv = [sys.executable, "-m", "pytest", "-p", "no:cacheprovider", f"--basetemp={tmp_path / 'run'}",
                f"{Path(__file__).with_name('test_wrong_disks.py')}::{test}"]
    env = {**os.environ, "CAIRN_BUILD": str(tmp_path)}
    ran = subprocess.run(argv, env=env, text=True, capture_output=True)
    (tmp_path / "bin" / program).unlink()
    assert ran.returncode == 1 and ("1 FAILED TEST" in ran.stdout or "1 failed" in ran.stdout), ran.stdout
