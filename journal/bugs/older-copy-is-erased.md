# A cluster erased the backup that it was given

**Found by** a tester (a model): O8, `cluster-erases-its-restored-backup`.

**How it showed.** The cluster took an older copy of its archive for a log with a gap, wrote its prunes there, and deleted the copy's only version.

**Cause.** Nothing compared the end of the log with the catalog's position.

**Fix.** A purge takes the oldest entries, so a log that ends early is a copy. No entry goes there, each sweep checks the same, and status is not healthy.
`cairn recover --older-archive` overrules that. docs/backup.md has the steps to back up, move and restore.

**Test.** tests/system/test_backup.py.

**Cost.** A `HEAD` for each task of a sweep. If the last entries are lost together with their head, persisting waits for the operator.

**Rejected.** Halting the catalog: a server that shows an old snapshot for a minute would stop all commits until a recovery.
