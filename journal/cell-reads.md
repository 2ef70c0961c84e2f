# A cell read during a checkpoint

The aim was a p99 of 10 ms on one machine with one real disk, where it was 19 to 29, with no longer stall. **It is missed.**

The job is that of `bench/local.py cells`: 32 ranks write four versions of 1.3 GB of the Rayleigh-Taylor boxes to 16 nodes, with TLS, while 8 readers time about 2,000 cells.
The virtual machine of 32 cores was shared, at a load of 12 to 70 unless stated. Variants ran in turn, and only those in one table compare.

## Where the time went

Timestamps around every read, write and sync of the nodes, and around each cell and index page, showed five causes:

| Cause | Seen |
|---|---|
| The throttle learned only from slow writes | A first checkpoint with readers began with up to 43 MB in the device, and a `pread` then took 12 to 18 ms |
| Its least allowance was never reached, as a shard was written whole | 8.3 MB in the device throughout. A `pread` had a median of 1.7 ms and a p99 of 7 |
| A reader's first call to each node needs a handshake | 6% of the reads (computed). 20 of the 30 slowest were among a reader's first 16 |
| Index pages | 7 for every 100 reads, at a median of 2.5 ms |
| Waiting for a core, presumably: 32 ranks compress on 32 cores | With the disks in memory, a `pread` had a p99 of 0.5 ms, and a cell still of 28 |

The disk's own bound is low: 4 MiB at its 2.5 GB/s are 1.7 ms. So what is left is mostly the last row, which no bound on writes can mend.

## Each change by itself

These are of a trial build that took its settings from the environment, and dialled all nodes at a reader's first read. The stalls of all rows overlap, at 0.4 to 0.7 s.

| | p50, ms | p99, ms |
|---|---|---|
| Before | 3.6, 2.9 | 24.0, 20.2 |
| Dialling ahead | 3.2, 2.6 | 17.9, 18.7 |
| A low allowance from the first reader on | 3.0, 2.8 | 19.5, 15.3 |
| Both | 2.8, 2.7 | 16.5, 14.7 |

| Both, and | p50, ms | p99, ms | |
|---|---|---|---|
| Nothing more | 2.8, 2.9, 4.4 | 21.1, 23.7, 58.1 | |
| **Writes in turns of 256 KiB** | 2.1, 2.3, 2.4 | 14.1, 14.8, 16.9 | Kept |
| In turns of 128 KiB | 1.6, 1.9, 1.7 | 14.9, 13.2, 13.5 | Twice the calls, for little |
| Six writes at a time on the device, by `flock` | 1.4, 4.1, 1.6 | 13.3, 44.8, 13.9 | A paused node would hold up its neighbours. One version stalled for 6 s |
| Turns of 256 KiB, and time slices of 200 µs for the threads of the network and the store | 2.0, 2.8, 2.5 | 12.1, 12.2, 15.8 | Six more runs, on the nodes or the clients alone, showed no gain |

## The choice

The nodes of a host divide the usual 4 MiB when the first reader comes, and cut a longer write into turns. They share no state, so none can block another.
A node that turns out to have a fast disk of its own regains its allowance within 60 writes. One that is alone on its host is as before: on a device
with a long delay, turns would halve its rate.

From its third small read of a version, a reader opens four more connections after each. It also fetches the pages below the index's root, if they are at most 24, and
at most three for each read so far. That was not timed by itself, and does nothing for a larger index. A restart does neither, as its ranks are many.

Nothing here has run on many machines, where the p99 was 0.57 s. There, 8 readers pay for 512 handshakes, but their share of that time is not known.

## On an idle machine, the turns cost stall

16 nodes, TLS, 32 EPYC cores. Each pair ran in turn, and the disk grew slower from run to run. Seconds, unless a row says ms.

| | 16605ac | b2b7211, with the turns and all other work since |
|---|---|---|
| 3 GB of mesh on the disk, two readers: stall | 0.78, 0.89, 0.91 | 1.01, 1.09, 1.13 |
| A cell's p99, ms | 20, 18, 32 | 14, 12, 14 |
| Its restart | 0.60, 0.57, 0.62 | 0.66, 0.65, 0.79 |
| 8 GB of random bytes in memory, no readers: stall | 3.29, 1.09, 1.15 | 1.17, 1.15, 1.15 |
| 2 GB of mesh from 512 ranks, likewise | 0.67, 0.42, 0.44 | 0.42, 0.42, 0.43 |
| 8 KiB on 8 ranks: median and worst, ms | 10.4, 9.8, 11.0; 50, 70, 55 | 8.3, 7.0, 8.4; 25, 22, 24 |

| The first job, five more pairs | With the turns | Without |
|---|---|---|
| Stall | 1.03, 1.04, 1.06, 1.16, 1.37 | 0.89, 0.96, 1.05, 1.15, 1.29 |
| p99, ms | 18, 13, 16, 15, 15 | 15, 21, 20, 18, 21 |

The stall was shorter without them in every pair, by 1 to 14%, though the ranges overlap. The stall comes first, so the division and the turns were taken out again; 01a7562 has their code.
The readers' changes stay. The turns may not explain all of the first table's difference, and that pair was not run again.

## Wrong guesses

- That a bound for each device would be enough. An exact one, the `flock`, halved the median and left the p99 at 13 ms.
- That slices of 10 or 20 ms for the ranks' threads would let the readers pass. The p99 was 11 to 15 ms, and 12 to 17 without.

## On capped links

[The study](study-data-path.md) found that a cell passes each node's full incoming queue several times, and timed each remedy by itself. These are now built:

| Change | In the study, p99 from 138 ms to |
|---|---|
| A node allows 8 ms of queue, but only for 2 s after a small read. Its window still holds 25 ms of the rate | 87 |
| Index pages are fetched ahead: eight for each read so far, up to 64 | 84, with all of them and all connections at `open` |
| The marks are a setting, and `MARKS=on` gives `bench/job.sh` queues that heed them | 28 |

A reader that fetches a frame which spans two shards itself, in one pass in place of three, gave 103 in the study. We built that and took it out again: a cell then cost up to 450 kB in place of under one, and the p99 was no better.

A node also accepts the default marks, so a client with an older file keeps its express thread. Connections are still opened from the third read on, four at a time: at `open`, each `cairn get` would shake hands with every node.

**The goals of 50 ms, and 15 with the marks, are not shown.** With `LINK=25000000 BYTES=2GB VERSIONS=3 READ_RATE=20`, 035c2f6b had a median of 23 to 25 ms and a p99 of 206 to 225 on an idle machine.
One run of 38be40db with the marks had 3.6 and 202, at a load over 200. That tail was not traced. Writers by then chose wide frames, which no node cuts, so a cell may have fetched a whole one.

## The tail, traced

Each reader logged every call of every cell, with its bytes and whether its connection was new. One pass of a node's incoming queue takes about 17 ms at the median, and 35 for a tenth of the reads. Nothing else counted, and the slow cells passed it many times:

| A cell that | Share | Passes | Remedy |
|---|---|---|---|
| Needs a new connection | 4%, and most of the slowest | 4 or more | A reader dials 16 nodes with each cell, from its first. Other small reads dial as before, since all ranks of a job make those |
| Lies in a wide frame | 80% | 2 to 7: the reply has 100 to 500 kB, and TCP's acknowledgements wait in that queue | A node cuts the cell out if it holds the whole frame, as it does for two in three |
| Was asked of a node that refused the frame as wide, which the index does not show | 3% | One more | The same |
| Lies in a shard that took a detour | 7% | One more, and two and a whole frame if it was to be cut | The cut follows the shard to its spare |

`LINK=25000000 BYTES=2GB READ_RATE=20 bench/job.sh` then ran on an idle machine, three clusters at a time. Stalls were 3.1 to 3.3 s in every run. The new rows also asked a stripe's spares at once whenever round trips were long.

| Milliseconds | Median | p99 | With `MARKS=on`: median | p99 |
|---|---|---|---|---|
| 0c190bc0 | 17 to 22 | 137, 217, 226, 231, 252, 299 | 4.6 to 6.5 | 52, 18, 26 |
| Nodes cut the wide frames that they hold whole | 16 to 19 | 180, 188, 154 | 4.4 to 4.8 | 21, 19, 19 |
| They cut all, and fetch the ends that they lack | 20 to 22 | 141, 140, 143 | | |

The last row is better here, but needs a connection between two nodes for a third of the cells. Among hundreds of nodes most of those would be new, so it is not in use; that is reasoned, not measured.
Asking the spares at once saves one cell in seven a pass for four times the requests, and cannot reach the tail. It was taken out. [A patch](cell-reads-trials.patch) against 2420e03d has both, and the trace.

**Both goals are missed.** What stands in the way:

- **Without marks,** the four slowest cells of each run in the middle row came in the readers' first 1.6 s. A node shortens its queue only after its first cell, by a fifth in each round, and a new connection sends ten packets in its first round trip. 180 kB then took up to 396 ms. Two replies of 12 bytes took 205 and 208 ms, which is TCP's wait for a lost packet.
  A frame that spans two shards must cross some link, and those took 58 to 81 ms for their slowest tenth. So 50 ms needs frames that never span, which would pad a fifth of each shard, or a shorter queue at all times, which [costs the stall](crowded-links.md).
- **With marks,** the slowest are a reader's first cells of each version, 2% of all. Each waits for three index pages in turn, at 1 to 13 ms each, just as 32 ranks begin to compress on the same cores. Reading them in `open` would only move that time out of the measurement.

## The queue is not needed

**The roofline.** To stay full, a link needs its rate times its round trip on the way: 2.5 kB at 25 MB/s and 0.1 ms. A turn is a whole shard of about 500 kB, and TCP puts it into the queue at once, which is 20 ms.
So no rule for turns can keep the queue short. But the node can limit each bulk connection's TCP window (`TCP_WINDOW_CLAMP`). The kernels then refill the link between them, with no process in the loop, and the turns stay as they are.

[A trial](cell-reads-clamp.patch) does so with a fixed size. It logs each cell's calls, and times the queue by connections to a closed port.
`LINK=25000000 BYTES=2GB VERSIONS=2 READ_RATE=20 bench/job.sh` ran three times each, in turn, alone on an idle machine:

| | As released | A window of 8 KiB |
|---|---|---|
| The queue, ms: median; p99 | 10 to 12; 31 to 35 | 2.5 to 2.8; 9 to 11 |
| A cell, ms: median | 19.0, 16.5, 15.6 | 5.5, 5.7, 5.4 |
| **p99** | 114, 101, 101 | **43, 34, 28** |
| Stalls, s | 3.09 to 3.19 | 3.10 to 3.16 |
| Restart, s | 2.91 to 2.98 | 2.80 to 3.00 |
| Cells over 50 ms, of about 210: those that fetch a frame; those of one call | 25, 18, 20; 7, 3, 7 | None in the trace |

Three quarters of the slow cells fetch a frame, whose acknowledgements pass the queue several times. With three clusters at once the machine lacked CPU, and all stalls were 3.4 to 4.9 s. The p99 was then:

| | p99, ms |
|---|---|
| As released | 180, 583, 222 |
| A queue of 8 ms is allowed at all times | 157, 352, 138 |
| Windows of 16 KiB | 125, 93, 101 |
| 32 KiB, and that queue | 83, 80, 140 |
| 16 KiB, and that queue | 58, 40, 98 |
| 8 KiB | 46, 46, 109 |

**So the goal can be had on these links at no cost in stall, but the release misses it.** A fixed 8 KiB would hold a connection to 4 MB/s where a round trip takes 2 ms, as on our real hosts.
The size must follow from the rate, the distance and the turns under way. A window that is too small also lowers the rate that it follows, which [has collapsed before](crowded-links.md), so that rule needs real hosts. It was not built.
A window that has been advertised cannot be taken back, so a limit that begins with the first cell would act late.
