# New disks in an outage took the last good copy of a restart point

- **Found by** a developer (a model), as what [an earlier fix](new-disks-take-the-last-good-copy.md) had left.
- **How it showed.** A pack had wrong bytes, and the archive was out. `wait` exited 0 before each of three new disks, and the version could not be read.
- **Causes.** There were three.
  - A check that kept failing counted as passed, since nodes must be able to restart in an outage.
  - A coordinator that was elected in the outage never chose anything to check.
  - `wait` had never waited for that check, even with a sound archive: the repair plan overwrote the count to which the audit had added. The earlier test passed because a check is quicker than a restart. We saw it only when `wait` returned in 60 ms from a silent archive.
- **Fix.** After a new disk, `wait` waits until each restart point has passed its check or has a shard to spare in all segments that the buffer can give, borrowed ones included. In an outage, those with none are rebuilt.
  One whose index has left the buffer passes, since it was read back for that. The rebuild fails while a node is down, as it could not tell what is evicted from what is away.
- **Rejected.** The ordinary repair of kept versions: it sets room aside, holds up retirements, and never ends for an evicted index. Rebuilding at once, with no sign of an outage: wrong bytes would then stay in the archive.
- **Cost.** After a new disk in an outage, `wait` takes 7 s more, which is how long the archive gets to answer. If the new disk has no room for the shards, it waits for the archive.
  Each later coordinator repeats the checks until that node restarts, and status counts them as repairs.
- **The same mistake elsewhere.** Three dead hosts that were retired in turn lost the version even with no outage, since no node reported an empty disk. A retirement now counts as one: `test_nor_do_dead_ones_that_are_retired_in_turn`.
- **Not covered.** That a check is due is known only in memory: the coordinator's, and that of the new node or of all that saw the retirement. If they all restart before it ends, it waits for the next new disk.
- **Test.** `test_in_an_outage_a_restart_point_outlives_new_disks`.
