# A large version was aborted while its repair advanced

- **Found by** a tester (a model): CO14, CO15, NO1, `lost-disk-aborts-a-large-version`, `retire-aborts-a-large-version`.
- **How it showed.** One lost disk, or two retired nodes, late in a checkpoint aborted it 10 s after its deadline.
- **Cause.** The commit waited for every missing shard, and that time counted as a standstill unless the version had a base.
- **Fix.** The clock starts again whenever the nodes hold more of this version's shards. The commit's first repair leaves the segments that have a shard to spare, as a commit does beside a dead node, and those are repaired after it.
  Index builds that fail store pages too, so their time still counts, but one that is storing pages is not cut short.
- **Test.** `OneFault.AVersionOutlivesItsDeadlineOnlyWhileItsRepairAdvances`, `OneFault.ACommitFirstAwaitsOnlyTheShardsThatItNeeds`.
- **Not chosen.** The roster's `last_stored` was at hand, but another job's saves would keep a hopeless version open for ever. Counting a leaving node's shards would commit on a node that is about to be switched off.
