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

## Room that repair is owed

A nearly full node was replaced while the archive refused uploads. Writers filled its successor first, and one version stayed
short of a shard. It is a race: the seed that showed it passed both times that we ran it again. So the evidence is
a test that sets the scene, with a writer waiting at a full node that is then replaced.

The reserve is a twelfth of a node, and an empty node may be owed eleven twelfths. Nothing counted that. Reading the code gave a
second cause. The coordinator took a node's worth off the unevenness for each node that took no shards, even a successor that
had not started. That switched off the rule of the fullest node just before each replacement.

Only the last of these ways to count was built. The others were dropped by argument.

| What a node is owed | Against it |
|---|---|
| What it, or its predecessor, last reported | A new coordinator never hears that from a dead node |
| As much as the fullest has | Too little when the lost node was the fullest, which is the case that fails |
| All that is missing in the cluster | Sixteen stand-ins would each keep a whole node's worth |
| What repair's tasks find | They take four versions at a time, and learn of the last too late |
| **The node reads the segment tables** | One more read of a table by each node, for versions in doubt only |

The count is the node's part of a version less what it holds, so it falls as repair goes on and rises when a disk is lost. Until
a table is read, the node guesses twice what it lacks of an even share. That is about nothing on a node that has lost nothing,
so a failover holds no writer back. Ranks wait only while something can drain, and the drain needs no room, so the wait ends.

That version passed four seeds of the harness, and failed the new test. The waiting version had 1.5 MiB on the old node. An open
version has no table, so the successor took the other 1.5, the version committed, and 9.2 MiB belonged on a node of 8. Nodes now
report their bytes of open versions, and the coordinator passes those on to whoever takes their slots.

Another seed showed `retire` refused because the buffer was full, with the advice to wait for the drain. Busy writers refill
what drains, so that could last for ever. It is now accepted if a version was persisted in the last minute.

Afterwards 3,000 simulator seeds passed, though its nodes count nothing as owed, and so did seeds 1 to 4 of the harness with
`--faults 10 --kinds add retire replace replace-dead restart-all kill wipe`, and seeds 2 to 5 with 16 faults of the usual kinds.
The cost to writers was not timed.

What is left, where repair waits for the drain:

- A node that has lost a disk, or a smaller successor, may have no room for its own shards, and [no other node may be free to take them](bugs/repair-finds-no-room.md). Status says how much it lacks.
- A full node that dies under waiting writers is left out by them, and can then be owed more than it held.
- Shards of open versions on a wiped node count only from their commit. So do those on a node that the coordinator never heard.

Status said "cannot drain" of a portion until its retry had succeeded, which for a large one is long after the archive is back.
Clearing it when the retry starts would hide a real outage most of the time. It now says that the version is being retried, and
calls the error its last failure. It never made the cluster unhealthy.
