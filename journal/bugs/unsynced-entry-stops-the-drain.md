# An entry that was never synced made the archive look like an older copy

- **Found by** a tester (a model).
- **How it showed.** A directory's server failed its syncs, and then crashed. Nothing was persisted until an operator acted.
- **Cause.** After a failed append, a scan passed the visible entry, and the catalog stored that position.
- **Fix.** A scan that has passed anything syncs `log/` first.
- **Tests.** `Publishing.AnEntryThatIsOnlyVisibleIsNotPassed`.
