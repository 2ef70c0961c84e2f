# The late copy of an old record could undo a prune

- **Found by** a developer (a model), by reading, and then staged in a unit test.
- **How it showed.** The audit read the log, a prune of a version of 0.3.0 found no copy to rewrite, and the audit then wrote the copy as `persisted`. With the prune's entry lost too, a recovery would list the version again.
- **Cause.** `OldRecords` wrote from what the log had said earlier.
- **Fix.** After each batch of copies it reads the entries that have come since, and repeats their marks and prunes. A prune writes its entry before it looks for the copy, so one of the two sees the other.
- **Test.** `Publishing.APruneOutlastsTheLateCopyOfAnOldRecord`.
- **Cost.** One look at the log's end for each 256 old versions, once.
- **What is left.** A node that dies between the two steps leaves the old copy until the sweep deletes it. The prune then rests on its entry alone, as it did in 0.3.0.
