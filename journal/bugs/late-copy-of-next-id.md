# A late copy of a question aborted a version

Found by reading the code, and then staged with a paused node.

**How it showed.** A job saved step 30 while a node was paused, went back, and began step 20. The node resumed and passed on its copy of a rank's question for the next ID.
The new version was aborted: "rank 0 skipped step 20, and is at step 30". In the unit test, late copies of a restore's two notices also counted it twice, which aborted the next save.

**Cause.** `NextId` and `Restoring` change things, but needed no [turn](late-copy-of-an-order.md).

**Fix.** `next_id` only says which versions the rank has passed, and to abort them needs a turn. The notice that a restore begins is an order, whose subject is the rank.

**Test.** `TwoRanks.LateCopiesOfALaterStep*` and `LateCopiesOfARestore*` in tests/unit/commit/picks_test.cpp; `test_a_step_that_was_saved_*` in tests/system/test_late_copies.py. All three fail without the fix.

**Cost.** One more round trip for a `begin_next` that aborts a version, and for each of several ranks of a `restore`.
