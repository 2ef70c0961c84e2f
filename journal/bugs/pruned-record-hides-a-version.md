# An old, pruned record took the ID of a later version

- **Found by** a tester (a model): `mended-log-hides-version`, `pruned-id-hides-commit`.
- **Showed** as "not found" for a persisted version, on the archive alone and after `recover`.
- **Cause:** the last record in the log held an ID, but a mended log repeats records in the order of their transactions.
- **Fix:** the holder is chosen by state and incarnation.
- **Test:** `test_wrong_disks.py::test_ids_that_were_pruned_and_written_again_survive_a_mended_log`, `PurgedLog.APrunedAttemptDoesNotReplaceThatOfALaterCatalog`.
- **Cost:** none recorded.
- **Design, and what was rejected:** [wrong-disks.md](../wrong-disks.md).
