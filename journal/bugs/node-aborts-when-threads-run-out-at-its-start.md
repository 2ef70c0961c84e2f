# A node aborted if the host's threads ran out while it opened its disk

- **Found by:** the system tests, on a machine that had run out of thread IDs.
- **How it showed:** "terminate called without an active exception" and SIGABRT, in place of exit code 1.
- **Cause:** A node tries its threads out first, but others can take them before it starts them for good. If the store's second or third duty could not start, the first was destroyed while it ran.
- **Fix:** The store stops the duties that have started, and passes the error on.
- **Test:** `test_a_node_whose_threads_are_taken_while_it_starts_exits`.
- **Cost:** None.
