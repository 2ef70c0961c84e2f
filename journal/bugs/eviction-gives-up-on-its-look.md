# Eviction went on without its look, or with a sample

- **Found by** a developer (a model) for the sample, and testers (models): `outage-hides-a-purge`, `old-backup-evicts-the-last-copy`.
- **How it showed.** Writers evicted the only copy of a version whose packs the archive lacked.
- **Cause.** A node waited 3 s, whatever the reason: a long look, a failover, or a backup from before a recovery, in which no look could run. So a look had to be short, and took only about 1,000 packs.
- **Fix.** Nodes have no timer that evicts. The coordinator clears a version unseen only if the archive has not answered its look for 3 s, or the look has failed four times.
  An archive that answers without this cluster's log is no outage, so writers wait. The look is for every pack, by listings where it can, as before a version is published.
- **Test.** `Clearances.*`, `test_eviction_waits_for_a_long_look_that_the_archive_answers`, and `test_none_is_evicted_while_the_operator_decides`.
- **Cost.** The first write into a full buffer waits for a whole look. For the lab's 1.2 million packs that is about 1,200 pages of listings on one node, or a `stat` for each in a directory; it was not measured.
  A look holds for at most 30 s, so one of over 15 s makes writers wait again.

## What cannot be fixed: `outage-hides-a-purge`

Take two clusters whose buffers are full of persisted versions, and whose archives stop answering at the same moment. Then delete the packs in one. Nothing that reaches a node differs, so both do the same with the next write.
If they evict, one drops a last copy. If they wait, the other stops its commits for a single outage, against "persisted data does not count" and the [sizing](../../docs/admin/sizing.md) that rides outages out.
A buffer is always full, so that would be every outage. An empty directory is the same case, since an unmounted file system looks like it.

| Option | Why not |
|---|---|
| Wait for good | One fault stops every job, to guard against two at once. A purge just after the eviction loses the version all the same |
| Wait only before a run's restart point | It passes the script, and still loses other versions. A buffer of finished runs would stop all commits |
| Evict restart points last | It only chooses which version is lost |
| Look earlier or more often | The packs can vanish after any look |
