# A restore that had failed let two tries mix

Found by a tester (a model): `failed-restore-lets-tries-mix`.

**How it showed.** Both ranks' restores were refused, and both repeated them. Then rank 1 went back, and its second try committed beside rank 0's first.

**Cause.** A restore that failed [counts for its rank](commands-going-back-mix-two-tries.md). The counts were dropped only if none had failed, so each rank kept a credit until the next commit.

**Fix.** They are dropped as soon as all ranks have begun equally many restores, and the last of each has succeeded.

**Test.** `Restores.ThatFailedAndWereRepeatedByAll*` in tests/unit/commit/picks_test.cpp, which fails without the fix.

**Cost.** If one rank repeats a failed restore alone, and all restore again before their next commit, their saves may abort until the attempt is raised (`lone-retry-of-a-restore-aborts-saves`).
The store sees the same calls as when all have repeated it and one has gone back alone.
