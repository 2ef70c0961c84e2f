# `verify` and `stage` called a deleted run's version damaged

- **Found by:** a tester (a model), as `old-version-of-a-deleted-run-is-called-damaged`.
- **How it showed:** They exited 1 if the run was deleted and written anew meanwhile.
- **Cause:** They asked by ID whether the version was still there.
- **Fix:** They compare its transaction.
- **Test:** `Removal.AWalkDoesNotTakeTheNewRunsVersionForItsOwn`.
