# A second history passed the check

- **Found by:** a tester (a model): `fresh-start-without-a-step-prunes-the-run`, `older-restore-continues-the-newest`.
- **How it showed:** A fresh start with no step, or with its own IDs, became the restart point, and a rule deleted the real run. A job that had restored an older version continued the newest.
- **Cause:** Only steps under the store's ID were checked, and any earlier save of the job counted as having the restart point.
- **Fix:** [Rule 2](../history-rules.md), which also lists what stays a guess.
- **Test:** `AFreshStartIsRefusedWithNoStepOrItsOwnId` and `AFolderHoldsWhatWasLastRestoredIntoIt` in tests/unit/commit/line_test.cpp; `test_a_fresh_start_is_refused_where_batch_jobs_restart` in tests/system/test_reads_and_claims.py.
- **Cost:** Scripts without `--job` that save both with and without steps need one token, or `trust`.
- **Second cases,** by a tester (a model) of the fix: numbered folders passed for one, and Python's `begin` lacked the option `history` that its refusal named. See `test_only_the_very_folder_holds_an_older_restore`, and `test_a_version_with_its_own_id_goes_back_on_request` in tests/python/test_runs.py.
