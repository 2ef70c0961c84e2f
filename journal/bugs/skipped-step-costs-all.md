# A rank that skipped one checkpoint cost all later ones

- **Found by** a tester (a model): `skipped-checkpoint-costs-all`.
- **Showed** as one abort after another, for "differ on the step".
- **Cause:** two ranks with different steps were given one ID, and the one that was ahead stayed ahead.
- **Fix:** the second is told to ask again, and a step that a rank has passed is aborted at once.
- **Test:** `tests/python/test_history.py::test_a_skipped_step_costs_only_that_step`.
- **Cost:** none recorded.
- **Design, and what was rejected:** [one-history.md](../one-history.md).
