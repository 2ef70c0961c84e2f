# `recover` joined the history that a cluster had gone back from to its own

- **Found by** a tester (a model): `recover-revives-a-discarded-archive`.
- **How it showed.** After going back to a backup, the cluster lost its catalog and was started on the first archive. After `recover --yes`, a discarded version was the restart point.
- **Cause.** A founding takes every record of the log, though the adopted records showed that this one had been given up.
- **Fix.** If the archive does not name the old catalog, and has a version of an earlier incarnation whose ID that catalog does not know, the recovery is refused. It names the version and the ways on.
- **Test.** `test_a_lost_catalog_is_rebuilt_only_on_its_own_history` in `test_discarded_versions.py`.
- **Cost.** Such a recovery reads the log once more. A lost catalog cannot be kept together with that archive. For versions that a gap had hidden, see [an open bug](purge-makes-a-backup-look-discarded.md).
- **Weighed and not built.** Dropping those versions, as `--older-archive` does. The founding would have to leave a gap and void the log before it, also when it is repeated after a crash.
