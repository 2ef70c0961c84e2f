# A version mixed a job's first and second try

Found by a tester (a model): C13 `going-back-mixes-two-tries`.

**How it showed.** Rank 0 handed in step 10, both ranks called `restart`, and rank 1's second try at that step completed the version.

**Cause.** Only the step and the attempt told versions apart.

**Fix.** Each rank names the [pick](../restart-rule.md) that it goes on from. `next` passes over a version from before it, and ranks with different picks abort theirs.
For processes that remember no pick, see [commands](commands-going-back-mix-two-tries.md).

**Test.** `TwoRanks.TheirSecondTry*`, `ARankThatHasNotGoneBack*` and `Restarts.InRandomOrders*` in tests/unit/commit/picks_test.cpp; `test_a_second_try_*` in tests/python/test_restarts.py.

**Cost.** A job whose ranks call `restart` unequally often may have its saves aborted, with a message that says why. Reports have a new field.
