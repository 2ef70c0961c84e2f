# Ranks stayed one ID apart, and threads shared one

Found by a tester (a model): C8 `retry-leaves-a-rank-behind` and C15 `lone-threads-get-one-id`.

**How it showed.** After one rank had missed a version, every higher attempt gave the ranks two IDs. Threads with a `Run` each got one ID, and aborted each other.

**Cause.** `next` gave a lower attempt's ID to the rank that had not begun it. The lock for a lone rank was in the `Run`.

**Fix.** `next` passes over the IDs of other attempts, and aborts a lower attempt at the same step. The lock is in the `Store`, by run.

**Test.** `test_a_higher_attempt_*` and `test_threads_*` in tests/python/test_restarts.py. **Cost.** A command's higher attempt with `next` gets a new ID.
