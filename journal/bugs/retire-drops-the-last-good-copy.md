# Nodes that retired took the last good copy with them

- **Found by** a tester (a model) who tried to break the read-back: EV1, `retire-drops-the-last-good-copy`.
- **How it showed.** A pack of the restart point was damaged, and the cluster shrank from 8 nodes to 4. The version could not be read again.
- **Cause.** Persisted shards are not moved, and a retirement waited only for losses that were known. It was an eviction with no look.
- **Fix.** A leaving node evicts its persisted shards in the usual way, and a live one retires only when it has none.
- **Test.** `test_nodes_that_retire_take_no_last_good_copy_with_them`.
- **Cost.** The restart points on that node are read back. In an outage of the archive it waits, unless it is stopped.
- **Left.** Staged copies still go unseen.
