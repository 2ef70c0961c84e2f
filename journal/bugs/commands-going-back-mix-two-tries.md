# Commands that went back mixed two tries

Found by a tester (a model): `commands-going-back-mix-two-tries`.

**How it showed.** Rank 1 restored again, rank 0 saved its first try at a step, and rank 1's second try completed that version.

**Cause.** A command remembers no pick, and a rank with none went with any.

**Fix.** The catalog counts the restores that each rank has begun and finished, of any version. A rank that names no pick aborts its version if another has finished more restores than it has begun.
A restore that no other rank has yet matched aborts the version that still waits for ranks. The counts go when they are level, or with the next commit.

**Test.** `TwoRanks.ACommandThatHasNotGoneBack*`, `ARestoreById*`, `OneOrBothMayRepeat*` and `Restarts.OfNewProcesses*` in tests/unit/commit/picks_test.cpp; tests/system/test_tries.py.

**Cost.** Two catalog writes for each rank of a restore. If one rank restores alone without `--ranks 1`, or again after it has succeeded, its job's saves abort until the attempt is raised.
On one crowded machine with six nodes, 1,000 ranks of `restore`, 100 at a time, took 8.6 and 9.7 s, against 7.7 and 7.2 s before. That includes [the turn](late-copy-of-next-id.md) that each needs.

**Rejected.** Counting calls, or only successes: either aborts the saves after a restore that failed in one rank is repeated, by that rank or by all.
