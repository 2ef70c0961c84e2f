# `--older-archive` refused a backup whose last incarnation had only a lost version

- **Found by** a tester (a model): `lost-version-disowns-a-backup`.
- **How it showed.** A version was lost in the buffer, and a backup was made. The job wrote that ID again, and the cluster was recovered. The backup then passed for another cluster's archive.
- **Cause.** [The check](older-archive-takes-a-twins.md) wanted the catalog to know that record, but a recovery keeps only one for each ID.
- **Fix.** A lost record counts only if it is shared.
- **Test.** `test_a_backup_whose_last_version_was_lost_is_taken` in `test_discarded_versions.py`.
- **Cost.** Another cluster that has only lost versions is now like one that has persisted nothing.
