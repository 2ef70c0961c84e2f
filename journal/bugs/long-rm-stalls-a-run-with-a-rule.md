# A long deletion stopped the drain of every run with a rule

- **Found by** a tester (a model).
- **How it showed.** Beside an `rm` of 3,000 versions, another run's next version was not persisted in 20 s.
- **Cause.** Changes went to the log in commit order, and a run's new versions waited for its prunes.
- **Fix.** Runs take turns, and nothing waits for a prune.
- **Tests.** `Site.AMarkIsConfirmedOnlyOnceItIsLoggedAndWaitsForNoPrune`, `Site.ALongDeletion*`.
