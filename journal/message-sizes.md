# Messages, records and tables at the lab's counts

## The problem

A message's head may have 16 MiB, and a connection drops a notice while 4 MiB of them are queued. Release 0.2.0 had lists with
no bound in both. No test had more than some thousands of shards on a node, because the tests counted bytes: a real segment is
7 MiB, and 390 GB a node does not fit on a test machine.

`scale_bench shards` and `records` write the lab's counts with almost none of its bytes, and `tests/system/test_counts.py` uses
them on real processes. On 0.2.0:

- With 1.4 million shards on each of four nodes, `recover` exits 2: "a message's head of 27779303 bytes is over the limit".
- With 10,000 unpersisted versions that have 4 KiB of attributes each, **no coordinator serves again** after a failover. This one
  was not known. It starts at about 4,000 such versions, or 200,000 plain ones, so an archive that is down for a day can cause it.

Reading the code gave a third, the worst. A node whose testimonies passed the limit was taken to have none. A new catalog would
then have left out every unpersisted version, and had their shards deleted.

## Every item

The counts are 1.4 million shards a node, 5.4 million segments, 1.2 million packs, 8,000 (100,000) writers on 64 (512) nodes,
and 10,000 (100,000) versions. *Large* records have 4 KiB of attributes. A size with a star was measured. The others are
worked out from the encoding.

| Item | Grows with | 0.2.0 | Now |
|---|---|---|---|
| Inventory, for `recover` | Shards | 28 MB\*: fails | Gone. A question names 2,048 segments: 60 KB |
| Inventory, for repair | Shards | 0.4 MB on 64 nodes and 7 MB on 4, from a copy of all under the store's lock | The same questions |
| Testimonies | Unpersisted versions | 42 MB of large ones: taken for none | Pages of 256: 1.1 MB. The founder keeps each once, not once a node |
| A session's first ruling | Unpersisted versions | 8.5 MB\* for 100,000 plain ones, and 21 MB\* for 5,000 large | Pieces of 256 KiB, with 1 MiB unheard |
| Verdicts, fates, doubted versions and tasks in a ruling | Writers, versions | 17 MB to abort 8,000 writers of one home with the longest reason | The same pieces |
| Reports and results in a batch | Writers | 33 MB\* for 8,000 writers of one home with 4 KiB of agreed facts | 1 MiB unheard, and one item |
| A receipt, over eight racks | Segments | 27.8 KB\* | Under 1.1 KB\* |
| Holdings of a repair or an index build | Segments | 110 bytes a placement: 1.8 MB (7 MB), and up to 29 MB\* on 1,024 nodes | 3 bytes a placement: at most 1.1 MB\* |
| Unsettled versions, in each heartbeat | Unpersisted versions | 80 KB (0.8 MB), each looked up ten times a second for each node | 512 in turn, and those that may be open |
| A node's list of versions, for the census | Versions | 0.3 MB (3 MB) | Pages of 8,192 |
| The runs of those, for a credential | Versions | Up to 2.6 MB (26 MB), and wrong past the cache's 65,536 | One page's: 2.1 MB |
| Records that a pass of the log meets | Versions that a catalog is behind | 42 MB of large ones | Parts of about 256 |
| The report of `recover` | Lost versions | Up to 2.6 MB (26 MB). It left out a base's heirs past 1,000 | 0.1 MB (1 MB), with all heirs |
| A home's samples of keys | Keys and their length | Up to 134 MB; 20 MB\* in the test | 4 MiB |
| Erased arrays, in the order for a range | Erasures | No bound; 17 MB in the test | Read from the homes in pages |
| A writer's keys | Keys and their length | 128 KiB, not counting each chunk's first key | 128 KiB in all |
| The segment table, to count what repair owes | Segments | 218 MB in memory | Read as a stream |

These were already bounded, or stay far below the limit, and are unchanged.

| Item | Size at those counts | Bound |
|---|---|---|
| A page of records (`ls`, unpersisted, lost) | 4.2 MB of large ones | 1,001 records: 11 MB at worst |
| A catalog record; a bundle; an entry of the log | 11 KB; 0.7 MB; 0.7 MB, all at worst | 64 records |
| Status | Under 8 MiB\* with 100,000 versions | 10,000 runs, 1,000 in the timeline, 1,024 open |
| A prune's plan | 0.3 MB (3 MB) if every version is spared | None: 16 MiB at 500,000 spared versions of one run |
| The writers in a build's order | 0.2 MB (2 MB) | 19 bytes a rank: 16 MiB at 880,000 ranks, so the limit is 800,000 |
| Admitted ranks, kept for the next coordinator | 16 KB (0.3 MB) | 3 bytes a rank |
| Bytes of versions that a node does not know as committed | Only after a restart: 0.2 MB (2 MB), until their fates come | None: 16 MiB at 800,000 versions on one node |
| A built range: links, lists of borrowed segments | 96 KiB; 40 bytes for 65,536 segments | A page of links, before their keys' shared starts are written out |
| A built range: parts of arrays | 200 bytes an array | 65,536 arrays: about 12 MB if one range has them all |
| Folders that the search for strays finds | 80 KB (0.8 MB) | A sample of 500,000 |
| Kept indexes in a sweep's order | 40 bytes for each heir of a pruned base: 0.4 MB (4 MB) | None: 16 MiB at 400,000 heirs of one base |
| A drain's, repair's or sweep's order; `verify`, `stage` | Under 100 bytes; one call a segment | Each reads the table as a stream |
| Names of one version's packs, when strays are swept | About 200 MB of memory on one node | None; it is no message |
| A node's index of its shards | About 60 MB of memory | Its capacity |

## Options

**The inventory.** Paging it needs a cursor in the store's hash table, and the asker still holds 64 inventories: 3.5 GB. The census
already asked the other way round, by naming the shards that it wants. Repair and `recover` now use that survey, so no inventory
is sent at all. It costs each shard's ID once, as before. Only this was built.

**What counts as gone.** A node that has been up at any time during a recovery and gives no answer makes it fail, after 20 s. Before a
segment is given up, its holders are all asked again by the latest map, those that are down too. 0.2.0 went by one map, from the start of
each version's check.

**Rulings and batches.** Cutting the bytes into fragments in the network would have covered every field in 30 lines. But the
coordinator would still copy and encode 100,000 records for each of 64 nodes in one step, and be deposed for its silence. So the
state machines page, where the simulator runs them: 2,000 seeds passed, on the catalog of 0.2.0, though none has lists long enough to fill a window.

A node takes in the list of unpersisted versions only when it is whole. A recovery reads one testimony of a new incarnation as proof
that all without one were given up, so half a list would lose the other half. The node's *files* are still rewritten one at a
time, as in 0.2.0. A power cut in those moments shows half a list, so [the log names the versions too](caveats.md#a-second-loss-of-the-catalog).

**Holdings.** The first idea was to join a group's holdings and count every dead node against every segment. That is bounded, but
the loss of a rack would then cost a survey before each commit. Keeping each distinct set of slots costs 3 bytes and is exact.

## Results

Four nodes with their folders in memory, on a shared machine at a load of 15 to 100. The first table has 1,872,000 segments in
472,000 packs from 8,000 ranks: 1.4 million shards a node. It is from commit a482b92, before the rulings and holdings changed.
A second run, with all the changes and the new catalog, passed the write, the first repair and two recoveries, and was stopped there.

| Step | Seconds |
|---|---|
| Write and commit | 96 |
| `recover`: nothing lost; two nodes' shards gone; catalog gone | 7; 15; 12 |
| Repair of one empty node; of two | 204; 526 |
| Drain | 208 |
| Census with a node down | 5 |

| With 10,000 large unpersisted versions | Seconds |
|---|---|
| Failover | 1.5 |
| A node's return, until all are surveyed | 58 |
| `recover` with the catalog gone | 133 |

5.4 million segments need 66 GB even at a page a shard, and were not run. Nor were 100,000 writers or versions on real processes.

## Left as it is

Two costs grow with the square of a count, though they break no limit. While versions await repair, each step of the coordinator looks
at all of them. And the sweep of each pruned heir of a pruned base reads the indexes of all that base's kept heirs.

## Wrong guesses

- That the inventory was the worst of them. It only made `recover` fail; the testimonies would have made it succeed wrongly.
- That 16 MiB is the limit for a ruling. After one of more than 4 MiB the next may be dropped, which starts the session again.
