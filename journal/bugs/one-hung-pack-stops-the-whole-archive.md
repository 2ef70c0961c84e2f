# One pack that hung used up the threads for the whole archive

**Found by** a tester (a model): `one-hung-pack-stops-the-whole-archive`.

**How it showed.** After one read of it, every node gained 0.7 stuck threads a second. At 512, it would have used the archive no more.

**Cause.** Two new bugs of [the fix for hung mounts](hung-mount-stops-the-drain.md) and [that for failing reads](one-node-cannot-read-packs.md). A probe's own failure raised the next doubt, also on the nodes that were only asked. And all calls shared one limit.

**Fix.** Probes raise no doubt. Reads of packs have their own limit, and a pack with two stuck reads rests for 15 s for each.

**Test.** `APackThatHangsHoldsOnlyAFewThreads`. Only the script shows that the probes end.

**Not covered.** Reads of hundreds of hung packs still end all reads and checks of packs on that node, until some return. A stuck thread cannot be ended, so some bound must stay. A script would hold over 2,000 threads for minutes, so there is none.
