# `recover` merged two clusters

- **Found by** a tester (a model): `recovered-strangers-archive-is-taken`.
- **How it showed.** A cluster was started with the url of one that had been recovered, and whose first head a purge had taken. It said that it had been replaced. `recover --yes` then gave its run the other's versions, and stopped the other.
- **Cause.** A log of a later incarnation, with no head of this one's number, passed for a successor's.
- **Fix.** If the archive does not name the old catalog, and both have logged versions, they must share one. Otherwise the recovery is refused before it changes a catalog or the log.
- **Test.** `test_a_recovery_knows_an_archive_by_its_versions_after_a_purge` in `test_discarded_versions.py`.
- **Cost.** Such a recovery reads the records and the log once more. It is also refused a true ancestor's or successor's log that has only other versions; on empty folders it goes on.
- **Later.** The nodes still halted on a purged stranger's archive, where they should exit 7. [The log now names its ancestors](../ancestors.md).
