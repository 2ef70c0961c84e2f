# The time after the last rank

**Problem.** On [250 real hosts](where-the-time-goes.md) it was 0.7 to 1.5 s. The goal is 150 ms, and 400 at worst, for 100,000 ranks on 1,000 nodes.
The last rank was on a weak host, and was still compressing, so its keys came last and the [early index](early-index.md) gained little. Gathering took 0.08 to 0.71 s, merging 0.14 to 0.42 and storing 0.05 to 0.24. Seven builds failed, as one node was silent for 0.5 s.

**The question, written before the runs.** One machine cannot time that size, as all the work shares its cores. On 32 machines of 8 cores, where does the time go, and how much of it ends when the keys are gathered ahead?

## The roofline

Computed, for 2.7 million entries and a round trip of 2 ms. Paging takes about 0.5 µs an entry, or 11 ms for each of 128 ranges. Five round trips must follow each other: the report and verdict, the last keys, the order, the pages' shards, and the catalog.
With two syncs, and 20 µs for each of the 1,000 verdicts, that is about 50 ms. All else can be done before the last rank ends, or is waiting for the slowest node.

## Options

| Option | Verdict |
|---|---|
| A second, small index for the late keys | Every reader would search two, and the check for repeated keys would still need the first |
| Build the index early, and rewrite only the leaves that late keys touch | One host's 2,500 scattered keys touch most of 3,000 leaves |
| Hubs gather ahead, and ranges fetch at the end | Leaves 4,096 calls after the last rank, and every hub on the path |
| **Rounds move the keys to the ranges' builders, and the last go with the orders** | Chosen. The index's format stays |

A round begins when half of the ranks that are left have finished, so there are at most 17. It takes only finished ranks, whose keys are final. The first chooses the hubs, the builders and the bounds.
The bounds are cut anew if one range grows to twice the mean. A builder's copy only spares a fetch: each order names all lists, so any node can carry it out. Any failure starts the series again.

- **Builders are no longer hubs,** so each range's keys are on two nodes, and either may be late. A range is repeated on one of the quickest builders once it has taken twice as long as three quarters did.
  The loser's pages stay until the version is evicted, and make `cairn ls` survey the version instead of comparing sums. So small clusters repeat only what fails.
- **A silent home gets as long as its ranks give it,** which is 2 s among 256 nodes. No other node has its keys, so failing sooner only threw work away.
- **A list is sent as the chunks in which it is kept,** so a hub does no work for each key.

## What a thousand real nodes found

None of these had shown on one machine, where nodes start one by one.

| Symptom | Cause | Change |
|---|---|---|
| No node started | Each keeps six connections to the archive, and the stand-in for S3 took 4,096 | It takes 16,384 |
| Every coordinator was replaced within 5 to 8 s, for making no progress | Inferred from a profile of copying and allocating: one step copied a map of 17,000 parts for each node. Our first guess, the placing over hosts, was wrong, as one host did no better | A map is copied and encoded once. Eight starts then took 8 to 19 s, with one term each |
| A first begin took 78 s, in steps of up to 24 | Each starting node asks where the log ends, and got the whole health, which walks every open rank: 5 ms. Those who gave up asked again | That question has its own short answer. The begin takes 2.5 to 5 s, with the connections |
| The commit's step took 70 ms | A verdict for each rank, and freeing the ranks | One verdict for each home, and the rest afterwards: 26 to 38 ms |
| Polls and verdicts carried a map of 11 KB | Fills change all the time | Only heartbeats, tasks and admissions carry hints |

## Results

`bench/crowded_commit.py --nodes 1000` on 32 virtual machines of 8 cores, with TLS, 100,000 simulated ranks and 25 scattered keys each. Each home's ranks share one real segment, and sampled blocks were read back.
The machines lost 0 to 18% of their CPU time, and their traffic passes through tunnels that use their cores. The variants were switches in one build, run in turn; the code before all this never started.

| From the last rank's finish to the last verdict, ms | Commits | Median | Keys | Merge | Store |
|---|---|---|---|---|---|
| One home is 2 s late: no rounds, no repeats, and hints in every ruling | 612, 851, 733; 768, 965, 645; 935, 734, 612 | 734 | 137 to 243 | 113 to 415 | 11 to 82 |
| Rounds, and no such hints | 563, 407, 512 | 512 | 4 to 22 | 68 to 171 | 33 to 112 |
| **And repeats** | 468, 372; 426, 319, 591; 422, 677, 345 | **424** | 5 to 20 | 76 to 170 | 25 to 173 |
| A cluster's first version, without all three | 868; 1,081; 801 | 868 | | | |
| With them | 352; 437; 457 | 437 | | | |
| Only the last shards are late | 230, 269 | | | | |
| All ranks finish together | 795, 897 | | 134 to 154 | 142 to 202 | 19 |

**The goal is missed.** The gain of the repeats is within the spread of one run without them, and the hints were not timed apart. The last two rows are one run, with nothing to compare.

| A commit of 372 ms | ms |
|---|---|
| The last home's keys | 11 |
| The ranges, five of them repeated | 131 |
| Their pages and the root | 25 |
| A second poll, as the first was over 100 ms old | About 60 |
| The commit's step and the catalog | 40 |
| The last report's way in, and the verdicts' way out | About 105 |

A poll now counts for a beat of the large cluster, which is 400 ms from 256 nodes on. That came after these runs.

`test_crowds.py` has hubs on 66 nodes. In one run of about ten, it found that a restarted node divided by zero if ranks came before its map.

## What stands in the way

- **The ranges take ten times their 11 ms.** Each machine has four builders and 31 nodes, and the slowest machine sets the time. A repeat must first fetch all its keys. That was not traced further.
- **The verdicts take about 100 ms to arrive,** while each machine's 31 nodes note the commit and begin its drain. Nor was that traced.
- **Ranks that finish together** leave the rounds no time, and the build then waits for the round that is under way.

## The hard codec's entries

A wide frame has one slab of every variable. A block of 1.3 MB is three such frames under `auto`, and an extent could skip bytes only in its first frame. So it had an entry for each variable of each frame.
The skip now holds in every frame of an extent, which no stored extent contradicts. Release 0.6.0 refuses such an entry as corrupt.

| Entries of 963 blocks of the mesh, one run each | |
|---|---|
| Narrow frames | 1,122 |
| Wide frames of 512 KiB, before | 6,442 |
| Now | 4,620 |

**We had expected most of them to go, and 28% did.** Each variable still needs an extent, and a second if the last slab is thinner, as with 11, 11 and 10 planes. One entry for a block would need an extent that describes the whole grid of variables and slabs. That was not built.

## Not done

On one machine, a start of 100 and of 200 nodes costs the same 12 and 31 CPU seconds as before, and an idle node wakes as often: 83 and 43 times a second (one run each).

A restart's meeting took 2.1 s on 250 hosts, and was not traced there. One host's 128 new processes on four cores of a busy machine, with 64 nodes elsewhere, needed 0.46 and 0.51 s in two runs.
The first round ended after 0.26 s and cost each 4.5 ms of CPU, which includes its first handshake and the map. The second round cost 0.2 ms, and the claim, with a second handshake, 1.4.
All hosts wait for the slowest in the first round. So we infer that a slow host which had lost half of its CPU set the 2.1 s. Nothing was changed.

A new term no longer waits for nodes whose ports refuse, which had cost 5.9 s when three died at once. That has not been timed.
