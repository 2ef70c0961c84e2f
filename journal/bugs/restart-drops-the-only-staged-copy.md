# A restart deleted the only copy of a version

- **Found by** a tester (a model): `restart-drops-the-only-staged-copy`.
- **How it showed.** A version whose packs were lost lived on in staged copies. One node's orderly restart made it unreadable.
- **Cause.** A start deleted all staged copies, before the coordinator could say which to keep.
- **Fix.** A marker on each disk records a kept transaction. A start scans its staged copies, and keeps them pinned.
- **Test.** `Restart.KeepsStagedCopiesForAsLongAsTheyAreKept`.
- **Cost.** A new kind of empty file in the buffer. Staged copies have no parity, so such a version still does not survive the loss of a disk.
