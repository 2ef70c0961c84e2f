# Two rewinds locked a run out of its quota

- **Found by** a tester (a model): `rewind-locks-a-run-out-of-its-quota`.
- **How it showed.** After a `rewind` that went too far and one that put it right, a run with `--keep-last 3` in a quota of 4.2 versions saved once, and never again.
- **Cause.** An abandoned or unfit version was left out only with its own bytes. A copy has none, and what it borrows from its pruned original still counted.
- **Fix.** What only such versions borrow from pruned ones is left out too.
- **Test.** `ArchiveQuota.ExcusesWhatOnlyAnUnfitCopyBorrows`.
