# A restore that was refused had taken the run over

Found by a tester (a model): `refused-restore-fences-the-job`.

**How it showed.** `restore --take-over` exited 2 or 7 for a used folder, one that cannot be made, or an unfit newest version, and the run's job was fenced for good.

**Cause.** It claimed the run before it looked at the version's keys and at the folder.

**Fix.** It makes those checks first, and again after the claim.

**Test.** `test_a_restore_that_is_refused_*` in tests/system/test_owners.py.

**Cost.** With `--take-over`, each rank lists the version and the folder once more.

**Not fixed here.** Each rank checks for itself: see [the fix for that](refused-rank-of-a-restore-fences-the-job.md). For a stale pick, see [the later fix](restore-still-fences.md).
