# In a run without steps, a rule pruned the real versions after a fresh start

- **Found by** a tester (a model): `fresh-start-in-a-run-without-steps`.
- **Cause:** a job that saves as `next` with no step, and has read nothing, sends what a job sends that only adds a result. It cannot be refused.
- **Fix, of the deletion:** such a version stores its *streak*: one more than its parent's if its job had that state, and else 1. A prune spares the fit version with the longest streak while the restart point's is shorter. By then the fresh start has come as far as the old line. That costs at most one version, and none in a run of lone results.
- **Rejected:** sparing every version whose successor had not read it, which would end all pruning for a loop of `put`s. Sparing only the last of those, which a second fresh start defeats.
- **Test:** `test_a_fresh_start_without_steps_prunes_no_longer_line` in test_reads_and_claims.py.
- **Open:** the fresh start is still the restart point, so the script fails. Commands outside a batch job that give no `--job`, and versions from before 0.6.0, have no streak to protect them.
- **A regression, mended:** the spared version filled a quota that just fitted the rule, so the new streak could never grow (`spared-streak-fills-the-quota`). Under a rule it now counts against no quota: `test_the_longer_line_fills_no_quota`.
- **Since 0.7.0** [one rule](../never-choose-a-parent.md) replaces this fix, and ends what it left open.
