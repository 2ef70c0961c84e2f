# Staged copies were looked for only on today's owner, or not at all

**Found by** a tester (a model): T8, T15 and T9 (`staged-copies-not-found`, `stage-fails-on-one-full-node`, `verify-skips-staged-copies`).

**How it showed.** After nodes were added, a buffered version needed the archive. One full node made `stage` fail. `verify` passed a damaged copy.

**Cause.** A copy stays where it was made, while the owner changes with the nodes. `verify` read only shards.

**Fix.** When the archive fails a fetch, the owner asks all nodes for a copy (`staged_copies`). `stage` goes on to the next two owners if one has no room. `verify` reads every copy.

**Test.** The last three in tests/system/test_staging.py.

**Cost.** `verify` sends each node a small question for each segment. While the archive answers, a copy on a former owner is still fetched again.
