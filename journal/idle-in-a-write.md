# What a write waits for

**The question, written before the runs.** On real hosts with the fast codec, the cores are idle for a third to a half of a stall. What do the ranks wait for then?
One machine cannot starve a host apart from its kernel, so 32 hosts of 4 cores trace every shard's offer, turn and sync, and each node's windows.

Each host had a node and 128 ranks with 1 GB of the mesh, beside eight readers of cells, [as before](where-the-time-goes.md#method). The CPU limit was 3.9 to 4.6 s.
Which hosts lose CPU to other tenants changes by the minute, so single jobs differ by seconds. [The patch](idle-in-a-write.patch) has the trace.

## What the trace showed

**Both guesses were wrong.** No shard was stuck after its `go`: 99% were synced within 0.4 s. And no rank waited for memory. They waited for a `go`, up to 10.7 s.

| Cause | Evidence | Rule |
|---|---|---|
| Spares went to the wrong shards | Nodes had all speeds, over a factor of four. A spare took the first late shard, whose own node was mostly ready a second later. So the slowest node kept 580 to 770 shards that had nowhere else to go, and 4 to 6% of the stripes left one out | A waiting shard gets a spare only once the spares suffice for all that wait |
| A weak node's window closed | Waits for a core passed for a queue, above all under the 8 ms that hold after a cell is read. Windows of 450 to 650 kB stood beside others of 30 MB | A few bodies may always be on their way. The short queue is no shorter than the node's own lag |
| It then served only offers that were dead | One node passed 1,600 offers, at a round trip each, and stored 21 shards. A pass is no sample, so its window never grew again. Stripes that needed it waited at the end of that line | A withdrawn offer passes at once, and takes no turn |
| A weak host could send one shard to each node at a time | Its ranks ended at 11 s, when 90% had at 5 | The same floor for each client |

The model in `flight_test` had [rejected the first rule](detours.md#the-tail-of-nodes-that-lack-cpu). It had only two speeds, and every node served the ranks in one order. With all speeds and shuffled lines, the stall over the sum of the speeds falls from 1.34 to 1.45 to between 1.18 and 1.25.

## On real hosts

One job for each row, with `--effort fast`. Fixed floors stand in for the rule that was then built, **which did not itself run there.**

| First set | First stall, s | Later ones | A cell's p99, ms |
|---|---|---|---|
| Before | 10.7 | 9.5, 11.0 | 346 |
| Windows of at least 16 MB, and 1 MB for a client | 7.9 | 5.9, 5.9 | |
| The rule for spares alone | 13.2 | 9.5, 5.2 | |
| **Both** | 7.6 | **4.5, 4.5** | 480 |
| Both, with `auto` as it was, which chose the hard codec | 6.6 | 7.1, 6.0 | |
| Both, but no floor for a client | 11.3 | 8.7, 6.7 | |
| The rule for spares, and no readers of cells | 6.9 | 6.4, 5.3 | |

| Second set; all but the first have the spares' rule and early passes | First stall, s | Later ones | A cell's p99, ms |
|---|---|---|---|
| Before | 10.3 | 8.3, 7.4 | 300 |
| A queue of 250 ms is allowed; two jobs | 6.5; 7.6 | 6.8, 8.9; 6.4, 7.3 | 854; 857 |
| The same, with the first set's floors | 6.6 | 6.2, 5.5 | 999 |
| The same, with no floors and no line for laggards | 7.8 | 6.7, 6.3 | 886 |
| No floors, but windows grow only to 100 ms of their rate | 7.8 | 5.1, 5.9 | 671 |
| **That, with floors of 4 MB and 1 MB** | 6.1 | **4.7, 6.4** | 598 |

So wide windows are no cure by themselves: with 4,000 shards on their way, transfers stall, 2% are sent twice, and nodes run out of memory for bodies. Early passes were not timed apart.
**The price is the cells' tail,** which about doubles during a checkpoint. Their median rose from 10 to 14 ms.

The floor follows what the link has just carried in 250 ms, up to 4 MiB, since a fixed one would hold seconds of a slow link. Overflows and cell reads take it away. An overflow now means that half of the last dozen transfers lost a packet: one of three was common on sound links.

## On 250 hosts

One job each of 1c8824ec, which has the rules as built. The earlier build's first stall on those machines was 40.6 s.

| Effort | First stall, s | Later ones | Stored, GB |
|---|---|---|---|
| `auto` | 27.5 | 10.9, **30.3**, 11.5 | 168, and then 115 to 121 |
| `best` | 18.0 | 10.7, 8.8 | 113 |

With `best`, 90% of the hosts had ended after 5.1 to 6.6 s, and until then cores were idle for nodes for 7 to 19% of the time, against 51% in a first version before. The last hosts lost 53 to 64% of their CPU, and their nodes took under a tenth of the mean bytes.
**So the stall itself is now that of the weakest host's own ranks, and later ones did not improve.** `auto` still chose the hard codec from the second version on, and the fast one was no help in the first. The 30.3 s ended with one of those hosts, and was not traced.

## On one idle machine

Three runs each, in turn, of 0c190bc0 and a build with these rules and the other changes of that hour. The benchmarks ran side by side.

| Seconds | Before | After | Goal |
|---|---|---|---|
| [Ranks beside nodes on capped links](own-hosts.md): first stall | 4.40 to 4.72 | 4.07 to 4.20 | 3.8 |
| Later ones | 3.99 to 4.29 | 3.78 to 4.22 | |
| `bench/job.sh` on capped links | 3.11 to 3.21 | 3.10 to 3.21 | 2.9 |
| A cell's p99 there, ms | 151 to 256 | 158 to 209 | |
| `bench/shifting_nodes.py --versions 5`: the median of twelve later stalls | 7.1 | 6.1 | 6.2 |
| The worst two | 11.2, 10.1 | **52.1**, 8.1 | 8.1 |

**The 52 s left no log,** and did not recur in 36 later stalls on a busy machine. Its commit took 35 s, and the nodes received 1.8 times the bytes, as in a repair of every version.
Two traced stalls of 12.7 s both had the coordinator on a slow link. Its queue overflowed with shards that were then sent elsewhere too, and in one of them it called five sound nodes down. That is the likely cause, and it is older than these rules:

| `--slow-coordinator`, on the busy machine | Later stalls, s | Sound nodes called down |
|---|---|---|
| 0c190bc0; two jobs | 11.0, 11.4, 6.5, 9.4; 8.4, 9.5, 10.6, 8.5 | 25; 1 |
| These rules; two jobs | 7.2, 7.1, 9.7, 8.0; 10.4, 6.0, 6.6, 6.1 | 3; 28 |
| Without early passes | 10.4, 8.3, 6.1, 6.2 | 20 |
| Without the floor, and with overflows found sooner | 14.2, 7.0, 6.9, 7.5 | 4 |

## What stands in the way

| Gap | Measured | Next |
|---|---|---|
| A weak host's own ranks | The slow stalls that were traced with open windows ended with them, up to 3.5 s after 90% of the ranks. Such a host sent 150 MB/s, with 100 shards on their way | It is at its own limit. Only its node's part, a seventh of its traffic, could still go |
| Capped links beside ranks | A fixed floor of 3 to 6 MB gave later stalls of 3.2 to 3.7 s on a busy machine, where the rule gives 3.9. Flows are slow there, since each acknowledgement passes a full queue | A floor in proportion to the rate lets slow nodes stay slow. Neither twice the floor nor ignoring losses closed the gap (3.7 to 4.2; 3.6 to 4.0) |
| `bench/job.sh` | Its links carry 84 to 98% of their rate, and under half in the first and last 0.2 s | A smaller first segment |
| A coordinator on a slow link | Above | It should take no shards while writers go around it, and doubt its own link before its peers |
| Detours | A fifth of the shards take one on real hosts, as before, and each costs a reader a miss | |

The verdicts of a slow node stay. They serve clusters under eight nodes, disks that hang and the drain, and nothing here measured writing without them.
