# A rule that was set again after a recovery deleted what it had spared

**Found by** a tester (a model): P7, `rule-set-again-after-recovery`.

**Cause.** The new catalog had no rule, and a run's first rule applies to all its versions.

**Fix.** A first rule spares the versions of earlier incarnations (`replace_rule`).

**Test.** `test_a_rule_that_is_set_after_a_recovery_takes_only_later_versions` in tests/system/test_in_doubt.py.

**Cost.** Those versions need a `prune`.
