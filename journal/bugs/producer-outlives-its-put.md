# A stalled producer outlived its `put`

- **Found by:** reading the code.
- **How it showed:** After `put --command` had exited for its deadline or timeout, the command ran on, and held `put`'s standard error open.
- **Cause:** Only SIGPIPE ended it, at its next write.
- **Fix:** A `put` that fails sends SIGTERM to its descendants.
- **Test:** `test_timeouts.py::test_a_producer_ends_with_its_put`.
- **Cost:** None. One that ignores the signal, or has left its parent, still ends by SIGPIPE.
- **Rejected:** A process group of its own, in which it would get no Ctrl-C and could not ask for a password.
