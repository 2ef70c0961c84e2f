# A `rewind`'s copy passed for an ordinary save

- **Found by:** a tester (a model): `rewind-in-a-batch-job-keeps-the-line`, `rewind-counts-as-the-jobs-own-save`, `rewind-copy-says-one-rank`, `rewind-gives-the-example-a-wrong-step`, `unfit-copy-falls-to-its-original`.
- **How it showed:** The copy had the wrong parent and one rank, let its job save the blown-up state, and fell to the same bytes once it was unfit. A program took its ID for its step. A script's own `rewind` fenced it.
- **Cause:** Nothing in the record said that it was a copy.
- **Fix:** `Record::copy` does, and [rule 7](../history-rules.md) follows from it. `rewind` takes `--job`, and refuses a version without a step if the run's IDs have gaps.
- **Test:** `ACopyIsNoJobsOwnSave`, `AJobThatHasTheOriginalContinuesTheCopy` and `AnUnfitCopyTakesItsOriginalsWithIt` in tests/unit/commit/line_test.cpp; three tests of `rewind` in tests/system/test_reads_and_claims.py.
- **Left:** Copies that 0.5.0 made lack the field. Own IDs that run 1, 2, 3 look like the store's, so such a run is rewound.
- **Second cases,** by a tester (a model) of the fix: `--keep-last 2` kept only a copy and its original, so one mark left nothing. They now count as one. And a look at the original from before the rewind let the old job go on; only a restore into its own folder does now. See `ACopyAndItsOriginal*` and `AnEarlierLook*`.
  Marking the abandoned copy of a mistyped rewind made a whole chain of bases unfit, so a mark goes up only from a copy on the line: `AnAbandonedCopyIsUnfitAlone`.
  Counting them as one also where a short line is filled up was wrong: it kept a blown-up version, and `rewind-in-a-batch-job-keeps-the-line` failed again.
