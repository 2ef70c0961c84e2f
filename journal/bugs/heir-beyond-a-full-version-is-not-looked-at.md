# A pruned base was evicted with no look if another version lay before its heir

- **Found by** a tester (a model): `heir-beyond-a-full-version-is-not-looked-at`.
- **How it showed.** A version with no base lay between a pruned base and its pinned heir. A purge took the base's packs, and eviction took its shards unseen.
- **Cause.** The clearance took the run's next readable version for the next heir.
- **Fix.** It also follows the base's heirs, through pruned and lost ones, to the nearest that is kept on each branch.
- **Test.** `LostPacks.APrunedBasesHeirIsLookedAtBeyondAVersionWithNoBase`.
- **Cost.** A walk of up to 32 records for each question about a pruned base, on the coordinator's thread. Each heir that it finds gets a look. One beyond those records is looked at only if it is the next version or the restart point. Otherwise it is left to the samples.
- **Open.** A tester (a model) showed the loss beyond that bound: `far-heir-is-not-looked-at`. No fix was tried. An unbounded walk would stall the coordinator on long lines, so it needs the ledger to keep each base's kept heirs.
