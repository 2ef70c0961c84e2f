# One version held parts of two steps

- **Found by** a tester (a model): `ranks-differ-on-step`, `ranks-differ-on-step-in-c`.
- **Showed** when ranks named one ID and gave different steps. Both exited 0.
- **Cause:** only `begin_next` made ranks agree on the step.
- **Fix:** they must also agree when they name the ID, or the version is aborted.
- **Test:** `test_history.py::test_ranks_that_differ_on_the_step_abort_a_named_id`.
- **Cost:** such ranks must give the same step, or give it on rank 0 alone.
