# `restore` missed a failed write that another program had seen

- **Found by** a tester (a model): F26; `restore-misses-failed-write`.
- **Showed** as exit 0 with about 30 of 150 files wrong on the disk.
- **Cause:** the descriptor for `syncfs` was opened just before the call, and Linux gives a new one no error that anyone has seen.
- **Fix:** `Syncer` opens it before the first write. The end of the mark is now synced too.
- **Test:** `Syncer.AFailureThatAnotherProgramHasSeenIsThrown`.
- **Cost:** one more `fsync` of DIR.
