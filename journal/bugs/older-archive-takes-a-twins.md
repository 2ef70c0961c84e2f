# `recover --older-archive` took the archive of a cluster that was recovered from a copy

- **Found by** a developer (a model), on reading [the first fix](older-archive-takes-a-strangers.md).
- **How it showed.** A trial cluster had been recovered from a backup, and had saved. The real one, recovered twice since, was started with its url. The order was accepted, and the mend drops the other's versions from its log.
- **Cause.** One shared version was enough, and such a log has all those from before the backup.
- **Fix.** The shared version must be of the last incarnation that has any in the log. The task carries the 256 oldest logged versions of each incarnation.
- **Test.** `test_the_archive_of_a_cluster_that_was_recovered_from_a_copy_is_refused`, and `test_a_backup_from_between_two_recoveries_is_taken` for what must still pass.
- **Cost.** The whole log is read. A true backup is refused if the cluster has gone back from every version of its last incarnation.
- **Later.** An idle trial's archive still passed, and so did the original for a cluster that was recovered from a copy. [The log now names its ancestors](../ancestors.md).
