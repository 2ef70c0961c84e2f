# Of two puts on the newest version, one key was lost

Found by a tester (a model): F24 `two-puts-on-newest-lose-one`. Both exited 0, on the same base.

**Cause.** `--base newest` became an ID before the command had the run.

**Fix.** `put` looks again once it has the run, and exits 7 if the word now names another version.

**Test.** `test_overlapping_puts_*` in tests/system/test_owners.py. **Cost.** One more question, and the second put must be repeated.
