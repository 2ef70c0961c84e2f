# Saves under their own IDs abandoned fit versions unasked

- **Found by:** a tester (a model): `own-ids-abandon-without-branch`.
- **How it showed:** A script ran three cases from one initial state, with no `branch` and no mark. `prune --keep-last 10` deleted 4 of its 7 versions.
- **Cause:** A read and a falling step were taken for `branch`.
- **Fix:** They no longer are. Such a save continues the newest version, or is refused if it saves the very folder that was restored. `settle_parent` holds at each commit that only a branch abandons a fit version, which also covers one that is marked fit while a save is open. `--keep-last N` fills a short line with abandoned versions.
- **Test:** `AnOwnIdGoesBackOnlyWithBranch` and `AVersionThatIsMarkedFitMeanwhileIsNotAbandoned` in tests/unit/commit/line_test.cpp; `test_a_short_line_is_filled_up_with_abandoned_versions` in tests/system/test_reads_and_claims.py.
- **Failed:** Filling the line alone made the script pass, but a longer run still lost versions.
