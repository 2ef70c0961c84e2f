# Changing the nodes of a running cluster

Node numbers were positions in `cluster.toml`, and indexed vectors in every part. A coordinator refused a catalog whose
groups did not fit the file's count. The nodes had to change under running jobs, whose `client.toml` nobody can update.

Only the design below was built. The alternatives were dropped by argument, and have no numbers.

## A number is never used again

| Option | Why not, or why |
|---|---|
| A replacement keeps the number and changes its address | etcd stores addresses, so each member would need an update while it may be down. The old machine could return as a second node 3. Every old file would be wrong rather than short |
| Files hold only seeds, and the map gives all addresses | A writer picks its home before it has a map, and would have to be renumbered. A client that knows the nodes by other names would lose them |
| **A new number; the old one retires** | An old file is always the start of the list. Replacing is adding and retiring, with a hint on who gets the slots |

The cost is a limit of 1,024 numbers in a cluster's life. An address can be used again, so a keeper's question names the
node that it is meant for.

The list is in the catalog, yet a node needs it to find the catalog. So each node keeps the last map on disk, and asks others
for a later one while it has no coordinator. With that asking taken out, simulated nodes stayed out of touch for good.

## When a node may go

With 16 nodes or fewer a large segment is on every node, and the leaving node's shard has nowhere to go. Putting it beside
another shard of its segment would let the command return at once, but one failure would then cost two shards. The command
waits for the drain instead, and `replace` exists for when that is too long.

The state behind the decision is soft: the versions that were open, and repair's list of versions not known to be whole. A new
coordinator starts both again, which only delays. Each condition was taken out in turn, on 4,000 seeds:

| Taken out | Seeds that fail |
|---|---|
| The wait for repair | 597 |
| Shards on a leaving node do not count as safe | 502 |
| A stand-in must keep the racks apart | 167 |
| The wait for the catalog seat | 60 |
| The wait for open versions | 9 |

I had kept the last only for the leaving node's shards. Its first failure was another: two shards in one rack, which is what
a writer with an old map gets if an emptied slot has gone to another rack.

## What the tests found

- Successors were kept out of the groups until they had their predecessors' slots. Where racks forbade that, writers were left
  with two domains, and the retirement waited for their versions: 4 seeds of 8,000. A successor is now free once its
  predecessor leaves, and if no group can be written a new one is made.
- A catalog of four, beside a fifth node that waited for the drain, never counted as at full strength: 6 seeds of 600.
- With a node down, the best stripe can be narrower and fill more room, so the live capacity exceeded the full one. Advice
  then contradicted itself: 4 seeds of 20,000.
- In the fault harness, a replacement waited 180 s for a version that itself waited for room, while the archive refused
  uploads. Once a node holds no slot, it now waits only for open versions of which it has shards. For those the wait is right,
  so the harness accepts it when status gives that reason. The same seed then failed again, with ranks held back by one full
  node rather than by the coordinator, a reason that status had not given.
- That seed then failed in a third way (`--seed 2 --faults 10 --kinds add retire replace replace-dead restart-all kill wipe`;
  seeds 1, 3 and 4 pass). The old node held 16.06 MB of its 16.78, and the successor filled to 16.75 with one version left to
  move, which then waited for an archive that refused uploads. Nothing was lost. It seems that ranks which the full node had held
  back wrote to the empty successor before repair did. A node now [keeps what it is owed](room.md#room-that-repair-is-owed).
- Seed 3902 waited for a version "to commit" that was behind a lower one which lacked room. The message looked only at
  the first awaited version, and now also at the lower ones of its run.
- etcd panicked at the removal of a running member. It runs on for a second after applying that, and its status call then looks itself up
  (`IsLocalMemberLearner`). The caller was its own keeper, which now first checks that the member lists itself. That leaves the moment between
  the two calls, so a member that is crowded out of its rack also stops first, as a leaving one does. It could have decided that alone, but if it
  saw a spare that the leader did not, it would be seated and stop for ever. So the leader's keeper names it. A learner or a stalled member is
  still removed while it runs, since its keeper may be what hangs.

## Stripes across racks

Groups could have been made to hold one node of each rack. Then every change of racks would rebuild them. Instead a group holds
any nodes, and the writer takes one slot from each domain.

The widest stripe is not the best. With eight racks of eight and a ninth of one, 7+2 fills only nine nodes' worth of room, and
6+2 fills all 65. So the width is the one that stores the most, and the slots are drawn by systematic sampling, which loads
each node equally wherever the domains allow it. Racks count only if half the room can be filled: otherwise the first node of a
fourth rack would shrink 24 nodes' room to that of four.

The catalog's seats had been on the lowest nodes, which are usually one rack. They now spread too.

## What a change costs

The worst stall of 100 versions of 4 MiB from 4 ranks, on a local cluster of six, with the change made to the coordinator. Runs
alternated. The machine was very busy (load 70 to 90 on 32 cores), so only the difference from a kill is beyond the noise.

| Change | Worst stall in each run, s | The command took, s |
|---|---|---|
| None | 0.18, 0.25, 0.35 | |
| SIGKILL | 0.62, 0.66, 0.67 | |
| SIGTERM, with the handover | 0.23, 0.29, 0.35 | 0.2 to 0.3 |
| A node is added | 0.09, 0.42 | 0.2, 0.4 |
| It retires | 0.25, 0.35 | 1.3, 1.7 |

## Disks

One store for each disk, behind the same interface, left the write path as it was. The disk is drawn by a hash of the shard,
weighted by free room. Always taking the emptiest would send a burst to one disk, and every staged copy too, since those pin
no room. A failed disk counts as damage, which already made the coordinator survey and repair.

## An open version and lost disks

Repair walks a version's index, and an open version has none. A fault campaign replaced four disks under one that waited 33 s for room,
each while the status said healthy, and the version was aborted. Nothing acknowledged was lost, but `cairn wait` had said that a node could be spared.

| Option | Verdict |
|---|---|
| Repair open versions | It needs every writer's list of segments at the nodes as they are written, which is the per-key traffic that receipts avoid. Not built |
| Wait for every version that was open when a node restarted | Each step of a rolling restart would wait for a checkpoint, or in a full buffer for the archive, though no byte was lost. Not built |
| **Wait for a version of which a node reports fewer bytes than before** | Chosen. Nodes report those bytes already. It sees an empty disk, an old one, one of several, and a dead node's retirement |

The highest report is soft state, and goes with the coordinator's own disk. At first (9e6ba0d) its successor took that node to have held whatever
all the others hold. We reasoned that this misses only a small version, which survives one miss. But a node that has just been added holds none either. The next
campaign (seed 4402) added one and then wiped two coordinators in turn, and a version of 7 MB was aborted. The reports are now copied, ten times a second, to the three nodes that keep the list of
admitted ranks, and the guess is gone. A loss is also remembered, since the node's later shards of that version would soon make up the bytes.

## The rules in full, as of 0.5.0

The node may be alive or dead, and several numbers may be given. It takes no new shards from then on. The command
returns when it may be switched off and its disks wiped:

1. Another node is the coordinator, and has its catalog seat.
2. The open versions that may have shards on it have committed or aborted. In a full buffer, that takes the drain.
   Status then says `to get room`, also if the room is for a lower version of the run, which must commit first.
3. Every unpersisted version has all its shards on other nodes.

**Under the same address**, as after a new disk or a new machine of the same name, there is no command. If the old node
still runs, `cairn wait && stop b4`. Then `start b4`, and `cairn wait` returns when its shards are rebuilt. Those of an open
version are rebuilt as it commits, so `cairn wait` waits for that, and in a full buffer for the drain. Such a loss shows in the bytes
that the node reports, or in its return with nothing of a version whose shards were just arriving. A disk that keeps the reported shards and loses
only later ones is noticed at the commit. After a restart of all nodes nothing
shows what they held, so `cairn wait` waits for every version that was open then.

If the other disks cannot hold the node's unpersisted shards, status says `node N lacks room`. If writers [go around it](../docs/admin/disks.md#nodes-of-unequal-sizes), repair moves
them to nodes that have no shard of those segments; up to 16 nodes, that takes one with nothing unpersisted. Otherwise writers and repair
wait for the drain. `cairn wait` does too. Restart that node with its new disk at once: it is the one that has failed already.

The catalog lists the members, and the map brings the list to nodes and clients. Each node keeps the map on disk
(`map_store`), and asks others for a later one while it has no coordinator. A number and its address never change, so an old
configuration is the start of today's list.

A node is *active*, then *leaving*, then *retired* (`membership_changes`). Writers avoid a leaving node, its slots go to others as a
dead node's do, and repair counts no shard on it as safe. A slot that nobody can take is emptied when the node retires, and is
free for the next that joins. Beyond 16 nodes there is a group for each node, and slots move until all hold about equally many
(`groups`).

A segment takes at most one slot from each failure domain (`stripes`). A slot passes only to a node of the same domain, or of
one that the group lacks, so its segments stay spread. An emptied slot may go to any domain, so nothing is placed by a map older than its
version: a home repeats the map in every notice until the writer reports having it, and a node that builds a range of the index first waits for the leader's.
