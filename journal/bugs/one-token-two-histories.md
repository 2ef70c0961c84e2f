# Two jobs with one token gave a run two histories

Found by a tester (a model): `one-token-overlap-gives-two-histories`. Their saves overlapped, and the restart point went back from step 300 to step 200.

**Cause.** A save was judged only as it began, when the other had not yet committed.

**Fix.** It is judged again just before its commit, if another job's version has committed since it opened.

**Test.** `Ownership.OfTwoJobsWithOneToken*` in tests/unit/commit/ownership_test.cpp. **Cost.** None.
