# A commit goes by fresh evidence

## The problem

Testers (models) had versions acknowledged on things that had been true some time before: nodes that had since died, a disk that had since been lost,
and a base whose packs had since been purged. Each is in `bugs/`.

## The holders

Every commit now waits for a poll of the nodes.

| When to poll | Verdict |
|---|---|
| Beside the catalog's write, holding only the answer | Costs no time, but readers see the version and a new coordinator acknowledges it, whatever the poll found |
| Once, when the ranks finish | The tester's version had then waited 8 s for a lower one |
| **When the ranks finish, and again if the commit is not ready within 0.1 s** | A quick index build hides it. After an early build or a long one, it costs a round trip |

## What is borrowed

| Option | Verdict |
|---|---|
| Look for all borrowed packs in the archive | No version on a persisted base could commit in an outage, though the buffer has it all |
| Go by the base's record, and ask that all but one of the nodes answer | The coordinator does not know what nodes have evicted |
| Search by the version's own index | Exact, but it can begin only when all else is done |
| **Search by the base's index from the opening on, and by its own only if that fails** | Chosen |

A node surveys the segments, and asks the archive only for those that have no shard to spare. It reports who holds the others, so the same poll and the same rule
serve for borrowed shards as for a version's own. If those holders fail, the search is repeated. What is safe nowhere goes to the repair that a commit already had
for recorded losses, which rebuilds the parity or aborts the version. So the search itself judges nothing, and a slow node's silence cannot abort anything.

## Sending again

`save` and `reuse` have the bytes, so they borrow only if the first search has found everything within 3 s, and nothing is over three days old.

- Each rank of `save` could have dropped its base. But ranks that read the clock or the archive a moment apart would differ, and that aborts the version. So the coordinator decides once, and
  `save` keeps its base and replaces every block. It drops the base only if its lists cannot be read for 10 s, and then [the first rank decides](bugs/save-drops-its-base-unevenly.md).
- The age could have been a stored field, passed from base to heir. The search has the exact lenders anyway, so no format changed.
- A rank cannot take back a block that it has not sent, as the program may have overwritten it. So these two wait for the search before they send, and only a named base has it beside its writing.
  That is a read of the base's tables and a round of questions for each 2,048 segments, on up to 16 nodes. It has not been timed at scale.

## Tests that had to differ

- `EarlyIndex` allowed two rounds of messages after the last finish, and now three. A poll that begins after the finish cannot take fewer.
- The new timing made seed 22 of the simulator fail on its advice. One build in 33 there claims 32,769 segments, to reach the code for large tables. That lifts the advice's cap of three copies, and this version had
  also been placed anew. The demand on free bytes was at first waived for such a run, which a tester (a model) called weaker. It is whole again, and [such a version claims no huge table](changed-tests-0.6.md).
