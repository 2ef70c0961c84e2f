# `history` outlasted its timeout and Ctrl-C

- **Found by:** a tester (a model), as L11 (`history-outlasts-timeout`).
- **How it showed:** With the archive silent, it took one timeout for every 16 versions.
- **Cause:** A `Crew` took further items after a failure, and no interrupt reached its other threads.
- **Fix:** It begins no item after a failure. An interrupt of the caller counts as one, and ends the others' waits.
- **Test:** `Crew.BeginsNoItemAfterAFailure`, and `test_ctrl_c_ends_the_history_of_evicted_versions` in
  tests/python/test_sharing.py.
- **Cost:** None.
