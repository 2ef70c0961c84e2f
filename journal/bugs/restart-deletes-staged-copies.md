# A restart deleted staged copies that were the only ones

- **Found by** a tester (a model).
- **How it showed.** The archive died, and the nodes were restarted on a backup. A later version that was in the buffer only as staged copies was gone.
- **Cause.** A start deleted all staged copies but those that the archive was already known to lack.
- **Fix.** A start keeps them, as it does shards. So that it need not scan them, their files are synced and get a table.
- **Test.** `test_a_restored_backup_gets_a_version_that_was_only_staged`, `Restart.KeepsStagedCopiesAndLeavesStrangersAlone`, `Restart.ReadsOnlyTheTableOfStagedCopies`.
- **Cost.** One sync and one table for each staged file. Files that were staged before this fix are scanned at the next start.
