# A recovery that was cut short before its first head cost the next every rule and credential

- **Found by** a tester (a model).
- **How it showed.** The operator started over on empty folders, with a whole log.
- **Cause.** A head that was never written looked lost, and with it perhaps the log's end.
- **Fix.** A founding leaves the sign `N.unserved` before its first entry, and removes it after the head. A repeated founding writes the head that an earlier try has missed.
- **Tests.** `test_a_recovery_that_ends_before_its_first_head_costs_no_rule`.
- **Not chosen.** To pass over a writer with one entry: its second, a revocation, may be lost with the head. A head before the entry would stop an old cluster that wins the position.
