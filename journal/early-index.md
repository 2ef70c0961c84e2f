# The index off the commit's path

**Problem.** On 64 real nodes the commit of 8,000 ranks took 0.3 to 0.6 s, and on one machine 67 ms. After the last rank's finish came three rounds
over nearly all nodes: the homes' merge, the ranges' fetches and the pages. Each waits for the slowest node. The log now has the phases. For 32,000 simulated ranks
on 32 local nodes they took 71, 82 and 8 ms, and the catalog's write with the coordinator's own work 98.

Times are from one machine at a load average of 40 to 170, with TLS, unless they say otherwise.

## Options

| Option | Verdict |
|---|---|
| Homes merge as their ranks finish | Saves only the first round. The last rank's keys may touch every page |
| All keys flow to one node as ranks finish | One core then needs 50 ms for 200,000 keys, and 200 ms for 800,000 (computed) |
| The root in the commit record | Changes every reader, and helps only tiny versions |
| **Build the whole index while the last shards are on their way** | A rank knows its keys when its last segment is sealed, which on a busy link is a second or more before it is synced |

Only the last was built. It needs three rules.

- **A segment may move after that.** The rank then marks its keys as revised, and the coordinator drops the build. A build names the revised writers, so a home with the other list fails it.
  With the drop taken out, 51 of 200 seeds of the simulator committed an index that named a segment which was never stored.
- **The last segments' holders come too late for the index,** so they go to the coordinator. With 16 holders from each of 100,000 ranks, its finish took 0.53 s in place of 0.41. So a rank
  leaves out what its early receipt covers. The benchmark now has one rank in eight send some; ranks with a single segment all do.
- **There is one early try.** If it fails, or its pages are unsafe by the time that all have finished, the index is built then. The first one's pages stay until the version is evicted.

## Results

From `bench/steps.py`, counted from the last finish, one run each. Three round trips and a sync are the least: the report, the catalog and the verdict.

| Ranks, keys | Round trips before | After | Syncs before | After |
|---|---|---|---|---|
| 8, 128 | 5.1 | 3.0 | 2.2 | 1.1 |
| 8, 8,000 | 7.2 | 3.0 | 3.6 | 1.1 |
| 32, 40,000 | 9.6 | 5.1 | 3.6 | 1.2 |

| `scale_bench commit` on 32 nodes, median ms | Before | The last shards take no time | They take 1 s |
|---|---|---|---|
| 8,000 ranks | 66 | 79 | 26 |
| 32,000 ranks | 277 | 267 | 77 |

On 32 real nodes, the commit of 32 GB from 4,000 ranks went from 0.16 to 0.21 s down to 0.08 to 0.13, with other changes beside these. So the goal of 60 ms is missed there. With 2,000 ranks, 30 to 80 ms
had passed between the first acknowledgement and the last, as each host of two cores wakes 64 processes, three threads in each.

| Smaller change | Gain |
|---|---|
| A home's ranks share one verdict | The coordinator's longest step of a failover of 100,000: 115 to 73 ms |
| Ranks are told first, and forgotten afterwards | That of their commit: 85 to 98 ms down to 26 to 30 |
| Up to 4 KiB of keys come in the receipt, a report that a verdict will soon answer gets no other answer, and no rank says goodbye after a commit | A rank of a large job exchanges 4 or 5 messages with its home for a tiny version, not 9. Its CPU time did not change |
| A lone range shares its last leaf with the tables | A small index is one page, not three |

## Two million small blocks

Four ranks write 128 MB to eight nodes. In large blocks that stalls them for 0.04 to 0.08 s, so the goal of three times leaves 240 to 480 ns for each of a rank's keys.

| Change | Stall | Commit | Writers' CPU |
|---|---|---|---|
| Before | 0.57 s | 0.24 | 1.75 |
| A home with few long lists merges them as they are fetched, and not first on one thread | 0.47 | 0.09 | 1.74 |
| No allocation for an entry, fewer moves of a piece, quicker varints | 0.39, in `scale_bench small` | | 1.1 |

Shuffled keys took 0.63 s with a radix sort. The goal is missed. A key passes three stages in a row: the put, its sorting and encoding, and the index. The last alone costs 130 to 170 ns for each of a rank's keys, though
eight nodes share it. The stages would have to overlap, with sorted runs sent while the puts go on.

## What failed

- **Keys in every heartbeat.** A report is a rank's whole state, so an early receipt repeated its keys five times a second. On links of 8 MB/s, stalls of 3.0 s became 3.0 to 3.3. They are now left out once the home has them, which gave 3.0 to 3.16.
- **Holding the drain for up to 75 ms,** so that the verdicts leave first. With 300 ranks on four nodes and four cores they took 21 and 18 ms with it, and 18 and 13 without. It was taken out.

## What is left

| Goal | Now | Why |
|---|---|---|
| The coordinator takes 0.2 s for 100,000 writers | Begin 0.27 to 0.39, failover 0.18 to 0.34, finish 0.22 to 0.27. The early receipts take another 0.18 to 0.27 | These count a whole second, and one of mere writing takes 0.13 to 0.20. The rest is 1 to 2 µs a rank, for decoding, fresh memory and misses of the cache. Its longest step is now 0.06 to 0.11 s |
| 0.5 ms of a rank's CPU for a tiny version | 1.2 | Four round trips and a thread's start and end make over a dozen wake-ups, of [about 45 µs each](many-ranks.md). No function stands out |

## An independent test

A tester (a model) found one race by reading, and staged it in a unit test. Keys that fit in the early receipt may outgrow it when they are revised, and then travel apart from the last receipt. If the early build's call came between the two,
the home put the first keys over the revised ones. Every later build would have failed until the deadline. It now keeps the revised ones.

| Also tried | Result |
|---|---|
| 80 commits of three ranks on 8 nodes, two or three of them paused, with 1 to 3,000 keys, bases and reuse. In most, the coordinator, a member or a rank failed within 1.5 s, a rank aborted, or two had one key | Every outcome matched the record, every version read back and became whole, and no following job was refused |
| 60 faults in the harness | No violation |
| Are repairs after a commit more frequent? 256 ranks, 8 nodes on 8 MB/s, old and new side by side | 9 of 30 versions, and 6 before, which says little. In each run, all shards that were left out were ranks' data for one node, which lagged by over a second. None was a page |
| 4,000 seeds of the simulator | One made no progress, by a fault of the model. Six of ten nodes had retired, and each query of a restart began at a dead one and waited 400 ms at each, with 2 s in all. The library keeps the node that answered, and leaves one that refuses. With the model doing so, 6,000 passed |

A discarded index's pages are still counted only on their nodes.

## On an idle machine

Three runs of `bench/commits.sh` at 4dc6208. 8 KiB on 8 ranks stalled for 7.3 to 7.7 ms, and 8,000 simulated ranks committed in 49 to 52 ms, or 58 at worst. Two million blocks took 0.46 to 0.50 s, which is 7.4 to 8.1 times the same bytes in large ones.
With 100,000 writers the coordinator needed 0.27 to 0.28 s for a begin, 0.20 to 0.21 for a failover, 0.17 to 0.19 for the keys and 0.19 to 0.20 for the finish.
