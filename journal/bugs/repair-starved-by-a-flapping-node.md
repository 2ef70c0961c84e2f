# A flapping node starved repair

- **Found by** a tester (a model): S15, `repair-starved-by-a-flapping-node`.
- **How it showed.** With a node that stalled every few seconds, only a third of a wiped disk was ever rebuilt, and two more disks cost versions.
- **Cause.** Each upheaval made all versions due, and repair always began at the same one.
- **Fix.** Versions stand in a line, newest first, and keep their turn until a repair of them has ended.
- **Test.** `Margin.RepairGoesOnFromWhereAnUpheavalFoundIt`.
- **Cost.** None.
