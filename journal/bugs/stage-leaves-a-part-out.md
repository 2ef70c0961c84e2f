# `stage` exited 0 with a part of the version evicted

**Found by** a tester (a model): T4, `stage-evicts-its-own-base`.

**Cause.** It skipped what one early census had found in the buffer. The new copies then pushed that out, or each other.

**Fix.** It goes through the version until a pass fetches nothing. If the passes stop shrinking, it exits 5.

**Test.** `test_an_heir_does_not_push_out_its_base` and `test_a_chain_that_does_not_fit_is_refused` in tests/system/test_staging.py.

**Cost.** One more pass over the segment table. A version that does not fit is fetched in part up to four times. `StageSegment` has a reply.
