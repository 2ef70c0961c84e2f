# A backup passed its check, and lacked its restart point or cost every credential

- **Found by** a tester (a model).
- **How it showed.** `backup-passes-without-its-restart-point`, `live-backup-revokes-every-credential`. Every command of the manual exited 0.
- **Cause.** The check read only the newest version. And `rsync` listed the heads long before it copied them, so the copy had a head which said that a later one existed.
- **Fix.** `verify` without a version reads all, and fails where a recovery would distrust the log's end. The manual copies `incarnations` by itself, just before the log.
- **Tests.** `test_the_check_of_a_copy_covers_every_version_and_the_latest_head`.
- **Not chosen.** To trust a log that goes on past the marked head. The loss of the latest head with a last entry, which may be a revocation, looks the same.
