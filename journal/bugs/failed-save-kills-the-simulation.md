# A failed `save` or `put` killed processes that it had not started

- **Found by:** a tester (a model). It came from [an earlier fix](producer-outlives-its-put.md).
- **How it showed:** After `simulation & exec cairn save ...` had aborted, the simulation got SIGTERM. So did the `tee` of `2> >(tee log)`.
- **Cause:** All descendants were signalled, but a process inherits children through `exec`.
- **Fix:** Only the `--command` that is running and its descendants are.
- **Test:** `test_timeouts.py::test_a_failed_put_spares_the_children_that_it_inherited`.
- **Cost:** None.
