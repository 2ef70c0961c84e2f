# A `put` outlived its aborted version

- **Found by:** a tester (a model), as `put-outlives-its-aborted-version`.
- **How it showed:** With a stalled producer, it waited in silence long after the deadline.
- **Cause:** Only the next piece of input made it look at the outcome.
- **Fix:** While `put` or `save` fills its part, a thread watches the outcome, and ends the command with it after 3 s.
- **Test:** `test_timeouts.py::test_a_put_ends_with_its_version`.
- **Cost:** One thread.
