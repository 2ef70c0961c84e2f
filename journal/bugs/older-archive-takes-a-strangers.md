# `recover --older-archive` took another cluster's archive

- **Found by** a developer (a model), on reading the fix of [discarded versions](older-archive-revives-discarded-versions.md).
- **How it showed.** A cluster that had been recovered once was started with the url of one that had not. The order was accepted, and the mend dropped the other cluster's versions from its log.
- **Cause.** Each recovery draws a new name, so any log of an earlier incarnation passed for a backup.
- **Fix.** The task that carries the order has the catalog's 1,024 oldest logged versions. A log without the cluster's name must have one of them, with the same transaction and time of commit. Otherwise the order is refused and withdrawn.
- **Test.** `test_another_clusters_archive_is_refused` in `test_discarded_versions.py`.
- **Cost.** A backup from before a recovery is refused if it shares no version with the catalog. An empty archive serves as well then.
  The archive of a cluster that was recovered from a copy of this one's shares versions, which took [another fix](older-archive-takes-a-twins.md).
