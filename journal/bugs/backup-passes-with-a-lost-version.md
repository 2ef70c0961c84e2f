# A backup passed its check without a version that a purge had taken

**Found by** a tester (a model), who followed the manual's backup after a purge.

**How it showed.** Once the cluster had noticed that an evicted version's packs were gone, `verify` and `verify --archive` exited 0 and did not name it.
The manual then lets the operator drop the backup before, which was the last place that had those packs.

**Cause.** The check of all versions took only those listed as committed or persisted. A persisted version that lacks packs is listed as `lost`, like one that a recovery has given up.

**Fix.** A version that was ever persisted is checked until it is pruned. One that a recovery gave up was never in the archive, and the operator has accepted its loss.

**Test.** `test_the_check_fails_for_a_version_that_is_known_to_be_lost` in `tests/system/test_backup.py`.

**Later.** A tester (a model) found that no backup then passes, and that the manual said only to try again (`no-backup-passes-after-an-older-archive`). The check is right, as the backup before may have the only copy.
The manual now has the way out. After `cairn rm` of the lost version, the tester's script passed.
