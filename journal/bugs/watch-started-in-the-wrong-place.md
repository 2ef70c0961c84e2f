# `watch` started in the wrong place

- **Found by:** a tester (a model): `watch-after-a-later-step-starts-at-once`, `watch-begun-in-an-outage-misses-a-version`, `watch-after-skips-a-new-runs-versions`.
- **How it showed:** It printed steps below `--after step:300`, skipped the first version after an outage, and skipped a new run's versions after `rm`.
- **Cause:** Its start was turned into a bare ID, whenever the store first answered.
- **Fix:** It passes over versions up to the step. If the first answer is late, it asks which version was the newest that long ago, by the coordinator's clock, so the client's own does not matter. `wait_next` learns the transaction of an ID that it has not shown.
- **Test:** The last two tests of tests/system/test_watch.py; `AWaitAfterAnIdThatWasNeverShownNoticesIt` in tests/system/api/removal_test.cpp.
- **Second cases,** by a tester (a model) of the fix: a version without a step ended the bound. It now holds until a higher step has come.
