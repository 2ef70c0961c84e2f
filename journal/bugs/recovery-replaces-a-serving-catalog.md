# A recovery that died or raced replaced a catalog that had served since

- **Found by** a tester (a model): `recover-cut-short`, `recover-cut-short-all-reachable`, `recover-races-returning-members`, `recover-paused`, `recover-interrupted`.
- **Showed** as an acknowledged version, fence, rule or credential that was gone, with exit 0 from `newest`.
- **Cause:** a recovery checked once that the old catalog was gone. Its first state then beat every ballot of the old incarnation, however late it came.
- **Fix:** a recovery is an election. It takes promises, and one verdict in the archive says whether it has won or is void. A try ends with its command.
- **Test:** `test_recovery_races.py`: `test_a_recovery_that_died_replaces_no_catalog_that_has_served_since`, `test_members_that_return_during_a_recovery_keep_what_they_acknowledge`, `test_a_recovery_ends_with_its_command`.
- **Cost:** a recovery that dies between its verdict and its copies leaves no catalog until `recover` runs again. The archive has a new object, the verdict.
- **Design, and what was rejected:** [recovery.md](../recovery.md).
