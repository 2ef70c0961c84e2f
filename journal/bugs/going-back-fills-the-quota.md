# Going back locked a run out of its quota

- **Found by** a tester (a model): QU5, `going-back-locks-a-run-out-of-its-quota`.
- **How it showed.** After `--history branch`, a run with `--keep-last 3` in a quota of 4.5 versions saved once, and never again.
- **Cause.** A rule keeps abandoned versions until later saves pass them, and the quota refused those saves.
- **Fix.** Abandoned versions among the last N do not count, like unfit ones.
- **Test.** `AfterAFork.AbandonedVersionsKeepNoSaveOutOfAQuota`.
