# A restore by ID or step neither held its version nor fixed it

- **Found by:** a tester (a model): `rm-deletes-a-run-being-restored`, `restore-of-a-version-pruned-meanwhile-is-forgotten`, `archive-restore-by-step-splits-ranks`.
- **How it showed:** `rm` or a rule took the version in mid-restore. If the restore still exited 0, the store forgot it. With an archive alone, two ranks got different versions of one step.
- **Cause:** Only a meeting that chose the version noted a reader, and each rank looked a step up by itself, twice.
- **Fix:** `open_held` holds a named version as a meeting does. A read of a pruned version is recorded. Without a cluster, ranks with folders of their own must name an ID.
- **Test:** `test_a_restore_holds_a_version_that_it_names` and `test_ranks_with_an_archive_alone_name_no_step` in tests/system/test_reads_and_claims.py; `ARestoreCountsThoughItsVersionWasPrunedMeanwhile` in tests/unit/commit/line_test.cpp.
