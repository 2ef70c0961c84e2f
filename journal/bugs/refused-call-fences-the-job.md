# A call that failed had taken the run

Found by a tester (a model): G17 `invalid-put-fences-the-job`.

**How it showed.** `put RUN next` with too many attributes exited 2, and the run's job was fenced for good. A missing or unfit base, and a `restart` of a run with only unfit versions, did the same.

**Cause.** These calls claimed the run first, and checked afterwards.

**Fix.** `begin_next` gets its ID without a claim, and the run changes hands only as the version opens. A claim for a restart is refused if the restart would be.

**Test.** `test_a_begin_that_fails_*` in tests/python/test_restarts.py; `UnfitRun.*` in tests/unit/commit/ownership_test.cpp.

**Cost.** None.

**Not fixed: K39.** A rank that is refused a missing base does not abort the version for the ranks that come after the base has committed, so those wait out their deadline. Recording that refusal would make every rank
that merely came too early for its base raise its attempt.
