# Real counts

## The limit

A version of 40 TB has 5.4 million segments, and a segment table of about 218 MB. On 64 nodes, a node must read 3.4 MB of that to drain its share.
It read all 218, and again for each repair, each count of what it is owed, each check and each sweep.

At a finish of 100,000 ranks the coordinator must decode 100,000 reports and encode as many verdicts. The goal of 0.3 s allows 3 µs a rank, or about
25 misses of the cache. It took 15 µs.

## Reading only a share of the table

| Option | For and against |
|---|---|
| A list of cuts by bytes, stored in the index | Exact, but old versions lack it, so there would be two ways. Not built |
| Ranges of ranks | Needs no reading, but one rank may have written everything. Not built |
| The leader of the index returns cuts for the record | Each node's note and the log would carry them, and they would fix the number of parts. Not built |
| **Cut at the pages that the index has anyway** | Works on stored versions. It balances entries and not bytes, which many small stretches make up for |

A link does not count its leaf's entries, so leaves are weighed by their stored length, and the cut falls inside a leaf. With 200,000 segments in 128
stretches, one reads at most 8 pages and has at most a tenth more than its share. The stretches at the table's two ends are shorter, since their leaves hold other keys too.
A node has two stretches at a time, so a failure repeats a 32nd of its share, and a dead node's rest goes to all the others.

A table of up to 32,768 entries is still read whole and dealt by bytes. Among so few, the ranks' short last segments matter.

What repair owes a node is no stretch, as its shards are in a quarter of all segments. A sample would make every healthy node seem to lack a few percent.
So the ranges of the index sum the bytes of each slot as the table passes, and a large version stores the sums.

Surveys no longer copied an inventory; that had been fixed. Damage is now counted by version. In a persisted one it starts nothing,
and in a committed one it holds up no commit but an heir's.

## The lab's share on four nodes

`CAIRN_COUNTS=lab pytest -s -k stretches tests/system/test_counts.py`: 1.8 million segments of 8,000 ranks, so 1.35 million shards a node. All processes shared 8
cores at low priority, with files in memory, while the machine's load was 30 to 150. Five million segments need 61 GB, which was not to be had. The old code was not run.

| Step | With stretches, s | A node's CPU, s | With the [new repair](repair-rate.md) too, s | A node's CPU, s | Its peak MiB |
|---|---|---|---|---|---|
| Write and commit | 147, of which the commit 2.2 | 84 to 101 | 75 | 45 to 57 | 168; 367 on one |
| Repair of a wiped node | 127 | 165 to 186 | 49 | 59 to 81 | 162 to 258 |
| Drain | 183 | 111 to 228 | 148 | 111 to 202 | 179 to 260 |
| Evict | 19 | 21 | 16 | 17 | 185 to 263 |
| Read every block from the archive | 331 | 241 to 252 | 258 | 185 to 191 | 367 to 469 |
| Prune | 60 | 43 to 49 | 57 | 25 to 32 | 371 to 471 |

The second run also had a faster store and cipher, and another load, so the difference is not the repair's alone.

## The coordinator

`scale_bench protocol --writers 100000 --nodes 512 --seconds 2`, in CPU seconds for the second in which it happens. The steps ran side by side, once, at a load near 140.

| | Begin | Failover | Finish |
|---|---|---|---|
| Receipts' holders are joined at the homes, and come with the index | 1.29 | 1.96 | 1.49 |
| Ranks in a vector and in words of bits; parties in a flat table; no groups for a node that has them; no verdict for a receipt | 0.93 | 0.38 | 0.67 |
| A receipt waits for the heartbeat while another rank at its home still writes | 0.95 | 0.43 | 0.57 |
| Walking ranks in the order of their memory; joining lists of ranks by the word | 0.78 | 0.47 | 0.47 |

The four changes in the second row were not timed apart. Counts show three by themselves: the first row cut a finish's traffic from 74 to 39 MB;
the groups cut a failover's from 39 to 23 MB; and a finish's messages fell from 190,000 to 101,000 without the verdicts, and to 11,500 with the third row.

On a machine of 32 cores that ran only this and the repair's two clusters, in three alternating runs:

| | Begin | Failover | Finish |
|---|---|---|---|
| b39549f | 1.04 to 1.24 | 1.87 to 2.22 | 1.47 to 1.57 |
| c29812c, which has the first three rows | 0.63 to 0.79 | 0.51 to 0.53 | 0.40 to 0.47 |

**The goal of 0.3 s is missed.** Each figure includes about 0.07 s that any second of heartbeats costs.

The guess was that receipts were the cost. They were half of the bytes, but the time went to trees of 100,000 nodes, with a cache miss at each level.
Giving the benchmark's coordinator a thread of its own, to keep 512 relays out of its cache, changed nothing that showed above the noise, and was dropped.
No single item is left. Encoding is about a fifth, since each verdict is encoded once to be measured and once to be sent. After a failover every rank
is told twice, first with no slack. One verdict for all the ranks of a home would remove both.

## What still grows with the whole version

- Each stretch reads the pages above the table's leaves: by their sizes, about 0.2 MB at 40 TB.
- The first stretch also has the index's own segments.
- One process walks a whole table, in bounded memory, for `recover`, for a periodic sample of packs, and for a listing while a node is down.
  So does the search for strays, which keeps a hash of each borrowed pack, and the mending of lost packs.
- A sweep's last stage reads a pruned heir's whole table of borrowed segments on one node.
- A rank that has finished repeats its receipt to its home with each heartbeat.
