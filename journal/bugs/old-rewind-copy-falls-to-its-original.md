# A copy that 0.5.0's `rewind` made did not stand for its original

**Found by** a tester (a model), after an upgrade.

**How it showed.** Marking the copy unfit sent the restart to the original, with the same bytes.

**Cause.** The fix for new copies reads a flag that old records lack.

**Fix.** An old record counts as a copy if it has its base's step, bytes and blocks, and stored nothing but an index. That is no guess about how it was made: such a version has its base's data.

**Test.** `Line.KnowsACopyThatAnEarlierReleaseMade` in `tests/unit/commit/line_test.cpp`. The tester's script, which needs a build of 0.5.0, was run by hand.
