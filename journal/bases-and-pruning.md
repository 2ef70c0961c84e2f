# Bases and pruning

## The problem

A version on a base shares bytes with earlier ones. Reading must not get dearer along the line, and deleting an old
version must never take bytes from a later one, whatever crashes and whichever task runs late.

## The index of an heir

| Option | Read after 1,000 heirs | Cost of a commit | Freeing |
|---|---|---|---|
| A delta index, with a pointer to the base's | Up to 1,000 lookups | The change | Needs every base's index for ever |
| Copy on write, sharing unchanged pages | One lookup | A leaf for each changed key, at worst the whole index | Index packs are shared too, and a page's liveness needs a walk |
| **A whole index for each version** | One lookup | The whole index: 6 to 20 bytes a key | Only data packs are shared |

Only the third was built. The first fails the requirement outright. The second saves little when changes are spread over
the mesh, and the index is small beside the data: 17 KiB for 16,384 blocks (512 MiB). It would matter for a tiny change
to a billion keys, where each commit rebuilds 7 to 25 GB of index, as a version without a base does.

The ranges that build the index each scan their part of the base, and lay the writers' entries over it. Two things crossed
range bounds. A replaced block's later extents have other keys than the new ones, so each put on a base also writes an
erasure for them, and bounds are moved so that a block's extents stay together. Erasing a whole array spans many ranges,
so such erasures have a kind of their own, which the planner collects first.

The segments that inherited entries refer to become a table at the end of the index. Sending each range's list in its
reply was the first plan. With keys unrelated to their writers, every range refers to nearly all of the [example site](../docs/admin/sizing.md)'s 5 million
segments, far past a message's 16 MiB. The lists are stored as scratch indexes instead, and merged as streams.

## Wrong guess: a flat index is enough

`scale_bench bases`, whole read of the newest version:

| Heirs | First build | Archive reads | With lineages kept | Archive reads |
|---|---|---|---|---|
| 1 | 247 ms | 0 | 335 ms | 0 |
| 100 | 458 ms | 83 | 312 ms | 0 |
| 1,000 | 1,815 ms | 596 | 254 ms | 0 |

The index was flat, but a node keeps only 32 small persisted versions, and every heir is small. The coordinator now says
which versions have a base or an heir, and nodes keep 4,096 of those. By the figures in [metadata scale](metadata-scale.md),
that can add 0.6 s to a node's start.

## What a commit must wait for

An heir's own shards are not enough for P1. Its base may have committed on k+1 and lost one since; one more failure would then
kill an heir that had seen none. So the heir waits until each unpersisted ancestor is known to have a spare shard.

We took that wait to be short. On nine machines with one or two thousand unpersisted versions, the independent check saw heirs
stall for 14 to 60 s after each failover, while other commits went on: their bases were surveyed in no special order, among
all the rest. The bases of open versions now go first, with places of their own.

## Which packs a sweep may delete

Reference counts in the catalog were ruled out, as it holds nothing for each pack. Reading the table of every kept version
costs 9 million table reads to prune 9,000 of 10,000. But a pack passes only from base to heir, so the versions that need it
form a connected part of the tree of bases. It is enough to ask the kept versions that border on the pruned one's patch of
pruned versions: two, in a plain line. Pruned records stay in the catalog to hold that tree.

The simulator broke this rule twice, minutes after it was written. Its oracle checks each deletion against every version that
the catalog or the archive's log still has.

| Rule | Failing seeds | The case |
|---|---|---|
| Ask the kept heirs; spare packs whose own version is kept | 23 of 300 | A ← K ← P, with only K kept. P's sweep saw that A was pruned, and never asked K |
| Ask the kept base too | 4 of 1,000 | The kept base was itself pruned while the task waited. Its own packs are not in its table of borrowed ones, and a sibling needed them |
| Spare a bordering version's own packs too | 0 of 1,500 | |

A pack that nothing needs is never needed again, so a late or repeated sweep is safe. A version counts as kept until its
prune is in the log, since a recovery would bring it back. The index goes last; a sweep that finds it gone knows that the data
went before. An unpersisted heir's base is spared: if that heir were lost, its table would be too, and the packs would leak.

## Uploads that land after the sweep

A node is cut off while it drains. Others persist the version, it is pruned and swept, and then the node's upload arrives. The
[second check](promise-check.md#the-second-check) met this once. The simulator had met it too, but its oracle excused such packs.

| Option | Why not |
|---|---|
| The drain checks after its upload | The sender may be dead |
| Delay the sweep, or sweep once more after a fixed time | A paused machine can outlast any delay. A second sweep needs a stored mark, and the index that named the packs is gone |
| List every swept version's folder, in turn and for ever | 100,000 requests a round for 100,000 pruned versions, nearly all for nothing |
| List all of `data/` | The example site keeps about a million packs a version |
| **List the folders of `data/`, then only those of versions that have ended** | Built. It needed listings with a delimiter |

A swept version that lends nothing has no folder, so it costs nothing. The search stores nothing: each term starts it anew, and it never
ends. A listing only proposes names. A pack goes if the records say that its version has ended and no bordering kept index names it, so an
omission only delays.

Lenders are the remaining cost. A task for each would walk their patch once each, which is quadratic in a line of heirs, so a patch
is one task. With 100,000 lenders in a line, that step holds the coordinator for 39 to 53 ms (three runs on a busy machine), once in 2.8 hours. With 100,000 pruned versions that lend
nothing, the first three hours of a term take 11 listings. `Sweeps.*` in `commit_test` has both cases.

**Lost and unknown versions.** A version that is lost while it drains leaves packs too. Only a prune may delete, so they go when one has taken
a later version of the run, and when the losses of the version and all its heirs are in the log. Packs of a transaction with no record stay. No
prune can name their run, and a cluster that has been superseded cannot tell whether its successor took that transaction in from a testimony.

In the simulator, 3% of uploads during faults now land up to 15 s after their sender gave up, and listings omit 30% of their names. The excuse
is gone from the oracle.

| Build | Failing seeds | Of |
|---|---|---|
| No search | 315, with packs left | 2,000 |
| A search that asks no kept version | 531, deleting what is needed | 2,000 |
| The search | None on a rule of pruning. It deleted 9,215 strays, 39 of them of lost versions | 30,000 |

Two of those 30,000 failed in the catalog. In one, a recovery on each side of a partition never finished its founding. In the other, which pruned
nothing, a guarded record was lost after a roll-back and several wiped disks; that seed, 24893, fails at 78d39d1 too.

## Wrong guess: a lost heir leaks

The design review feared for packs that a sweep spares for an heir that is then lost. But only an unpersisted version can be lost, and no prune takes
its base, so a sweep spares packs only for versions that are in the log. The oracle now demands that. It held in the 30,000 seeds, in which 742 heirs were
lost; with unpersisted heirs' bases prunable, it fails in 348 of 2,000.

Reading that code showed the opposite danger. An heir can be marked lost while its publication as persisted is under way. Its base could then be pruned, and
with more than 64 changes waiting, the prune could reach the log before the loss. A recovery at that moment would bring the heir back without its base's
packs. No seed has shown it. The base is now spared until the loss is in the log.

## Late orders

Any query may be repeated late. A late "prune by this rule" would take versions written since, so the client first asks for a
plan and then names those versions. A late "set this rule" would undo its ending, so rules have revisions. Rules are not put
in the archive's log: a recovery could bring back one that had been ended, and a forgotten rule costs only space.

## Rules that the user's manual leaves out

A prune spares the version that `restore RUN restart` or `peek` is reading until that reader has been silent for 10 s, or the coordinator changes. Ages go by the median of the nodes' clocks. A version commits only while its unpersisted bases could survive a failure.

A run's first rule applies to all its versions, but for those from before a `cairn recover` that lost its rules. A rule by age also spares those from before one that lost the catalog. A later rule that keeps less applies only to versions that commit after it; `prune`
deletes the older ones. Until it is set again, a rule that release 0.4.0 stored keeps every abandoned fit version whose step is a multiple of K, and one of an earlier release also the IDs that are.

The cluster frees the bytes afterwards, and goes on after a crash. It deletes nothing until the prune is in the
archive's log.

A rule outlives the buffer once the archive has it, and `retain` says if that takes over 2 s. Without a rule every version is kept.

### Stray packs

An upload that a failed node had under way can reach the archive after its version has been persisted by others and pruned. So once
anything has been pruned, the cluster keeps searching the archive for such packs.

| Packs of a version that is | Are deleted |
|---|---|
| Pruned | Unless a kept version borrows from them, or may and has lost its index |
| Lost while it drained | Once a later version of its run is pruned |
| Aborted | It has none: only committed versions are uploaded |
| Unknown, since it was draining when the whole buffer was lost | If `recover` found the log whole to its end: once any version from after the recovery is pruned, and all nodes are up |
| Unknown in another way: the log had a gap, a second recovery came first, or it was lost and its ID written again before a recovery | Never. A missing record proves nothing |

A search starts 5 s after a failover, and about as soon after a prune. The rest between searches then doubles, up to an hour.

It takes one request for each 1,000 versions that have packs in the archive, and one listing for each pruned version that still lends
some. It also reads the tables of borrowed segments of those versions' nearest kept heirs. The rest is at least 0.1 s for each listing or
table, so 100,000 lenders are searched about every 3 hours. Other pruned versions cost nothing.

A search that fails is logged by its node as `sweep failed`, and is repeated. `cairn status` lists the failure as a problem until a
whole search succeeds. The cluster still counts as healthy.

## Figures that the guides had

`scale_bench bases DIR` writes 512 MiB in 32 KiB blocks, then 1,000 versions that each replace 1 MiB of the one
before. On six local nodes of a busy 32-core machine, as of commit 6c07c30:

| Versions on the base | Stall | Stored | Reading it all | Reading a cell |
|---|---|---|---|---|
| 1 | 161 ms | 1,041 KiB | 335 ms | 0.45 ms |
| 10 | 62 ms | 1,042 KiB | 407 ms | 0.53 ms |
| 100 | 56 ms | 1,049 KiB | 312 ms | 0.57 ms |
| 1,000 | 43 ms | 1,068 KiB | 254 ms | 0.59 ms |
