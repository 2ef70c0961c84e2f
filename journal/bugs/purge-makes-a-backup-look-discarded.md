# After a purge, `recover --yes` refused the cluster's own backup

- **Found by** a tester (a model): `purge-makes-a-backup-look-discarded`.
- **How it showed.** A gap had hidden version 1 from a recovery. Later the catalog and the archive were lost, and the backup was refused for having that version.
- **Cause.** [The check](recover-revives-a-discarded-archive.md) took every unknown version for one that the cluster had gone back from.
- **Tried first.** To pass a version if the log and the catalog share a later one of its run. Its test passed once and failed once, for a cause that was not found.
- **Fix.** [The log names its ancestors](../ancestors.md), and the check is gone. `test_a_backup_is_taken_though_a_purge_has_hidden_one_of_its_versions`.
