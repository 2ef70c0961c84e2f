# `--keep-every` deleted the steps that it named

- **Found by** a tester (a model): K17; `keep-every-drops-steps`, `prune-every-drops-steps`, `keep-every-after-going-back`.
- **Showed** as steps 1,000 and 2,000 deleted under `--keep-every 1000`, and as an unfit step that was kept in place of the good one.
- **Cause:** it divided the ID, fit or not, which `next` had made unrelated to the step.
- **Fix:** it divides the step, or the ID of a version with none. An unfit multiple stays until a later fit version has its step.
- **Test:** `test_history.py`: `test_keep_every_counts_steps`, `test_keep_every_keeps_the_good_step`.
- **Cost:** a field in a stored rule. An old rule keeps both kinds of multiple.
- **Design, and what was rejected:** [one-history.md](../one-history.md).
