# A step named too few versions

- **Found by:** a tester (a model): `history-by-steps-skips-unfit-ones`, `mark-of-a-step-misses-abandoned-versions`.
- **How it showed:** `history --first step:200 --last step:400` left out unfit versions, and `mark step:200 unfit` left abandoned ones fit.
- **Cause:** Both used the lookup of a restart, which knows only fit versions on the line.
- **Fix:** A bound goes by every readable version on the line, and `mark` by the whole listing.
- **Test:** `ABoundByStepCountsUnfitVersions` in tests/unit/commit/line_test.cpp; `test_a_step_is_unfit_in_abandoned_versions_too` in tests/system/test_reads_and_claims.py.
