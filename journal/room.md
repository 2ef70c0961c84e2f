# Room: count only what cannot be evicted

## The problem

The design grants room as credit and evicts "piece by piece, when room is needed". Done at the coordinator, that
means tracking which pieces of which versions are on which node, and a round trip between a full node and its
next write. Credit granted ahead must also be taken back, and 8,000 ranks with 64 MiB each is 512 GB.

## What we chose

The coordinator counts unpersisted bytes only. To a node, persisted data is a cache: it unlinks the oldest file
when a write needs the space, and tells no one. Readers that miss go to the archive. Whether a version is wholly
buffered is asked of the nodes when someone lists it, so there is no flag to go stale.

| Credit | Against it |
|---|---|
| A fixed amount ahead | Idle credit makes a version look too large, or the buffer full |
| Exactly each sealed segment | A round trip for each segment, and a failover stops all writers |
| Exact, plus slack that is not counted | Can overshoot by the slack in use |

We took the third. All slack together starts at a quarter of the free room and is cut when that halves. A node's
own capacity is the hard limit behind it, so an overshoot delays a shard and drops nothing.

The fault harness then found what a sum hides. Four nodes, each down in turn, filled to 14.5, 15.8, 12.1 and 16 of 16 MiB, and
the full one had no room to repair into. Room is now granted as if every node were as full as the fullest. Our first two
versions of that hung a writer: one counted a dead node's bytes twice, and the next relied on a report that a new
coordinator never gets from a dead node.

That was not the end of it. With a fourth run in the load, one seed in three left three of four nodes pinned to the last page,
and a version awaiting repair for as long as the archive refused uploads. Room that was granted for four nodes had been spent
on three. "An overshoot delays a shard" was wrong: after a second the writer treated the full node as a failed one, and committed
on k+1, with no room for the repair. A full node now says whether the drain will cure it. If so the writer waits, and the node
keeps half of its reserve from ranks. If nothing can drain, the shard is still left out, since waiting would never end.

With no unused credit, "can never fit" and "nothing can drain" are exact, and there is nothing to take back before
aborting the last in line.
