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

## The rules in full, as of 0.5.0

Writers may fill eleven twelfths of the live nodes' capacity with unpersisted data. A rank asks for the room
of each segment as it seals it. While much is free, it also has some slack that it may use without asking;
the coordinator takes that back as the buffer fills. [Modest runs](../docs/admin/sharing.md#fair-room) are served first (`fair_shares`), the others in opening order, each within its quotas (`quota_room`), and a run's versions
in ID order. Persisted data does not count: each node deletes it, oldest first and a file at a time, but only once the coordinator has had
it [looked for in the archive](../docs/admin/archive-faults.md#eviction) (`eviction_guard`, `eviction_leases`). It does so after each commit, until the next versions of active runs
would fit (`room_ahead`), and when a write needs the space. It keeps only [the newest small versions](../docs/reference/limits.md).

While anything can drain, every node
counts as being as full as the fullest, which leaves room for repair. Nodes report at different moments, so where only that rule
holds back a version that asked not to wait, it gets a second before it is refused. Should ranks overshoot, as when a node dies
under them, a node keeps the last 24th of what its working disks can hold for indexes and repair, and has them wait for the
drain. When a version may lack shards, each node reads from its index what repair owes it (`repair_backlog`). Those
bytes count as used, both on the node and at the coordinator. A node whose file system is out of space is *avoided*: the map keeps new
segments off it, and its room does not count. So are the smallest nodes, if the others hold more without them (`node_use`).

So that some version can finish, the run with the largest one that is still taking room *leads*: it waits behind no other, and the unfinished
versions of all others get at most half of the buffer together (`room_allocator`). Only one that asked not to wait may go beyond that.

A finished version on a base also takes the room of the base's index before its own is built. When the first version in line waits and nothing can drain, the
last one that holds room is aborted: once no version of up to half of the buffer has gone on taking room for 10 s, or after the first one's deadline if a node that is away would make the room. Where
nodes are full although the room was granted, that takes up to 10 s, and the first one goes too if it is alone.

A version is `buffered` if each segment that it needs has k shards, or a staged copy, on nodes that answer (`census`). Shards
stop counting once a node has evicted some of that version's to make room. An unpersisted version counts as buffered while a node
is silent.

Each node reports, for each version, its bytes and the sum of the hashes of its shards' IDs. Too few bytes mean no, and the sum
that the version's record has means yes. Otherwise the client reads the segment table and asks the holders for each shard
(`survey`), 16 versions at a time. That happens when a node is down or has lost shards, and for a version that 0.1.0 wrote, which has no sum.
