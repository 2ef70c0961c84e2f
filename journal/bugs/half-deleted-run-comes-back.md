# The loss of the buffer during `rm` left half a run, or its rule

- **Found by** a tester (a model).
- **How it showed.** `half-deleted-run-comes-back`: 236 of 300 versions returned. `deleted-runs-rule-prunes-the-next`: the old rule pruned a new run of that name.
- **Cause.** Only the prunes were logged, 64 an entry, and the rule's end came an entry after the graves.
- **Fix.** The order takes the place of the run's rule, so the log has it no later than the first prune. A recovery finishes it if the log vouches for that key, and says so.
- **Tests.** `Site.EveryPrefixOfADeletionGivesNoRunAndNoRule`, `Site.NoDeletionGoesOnOverAGap`.
- **Left.** Over a gap nothing is deleted, so half a run can return.
