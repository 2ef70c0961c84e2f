# Windows on crowded links

## The roofline

A restart of 150 GB on 64 nodes took 24 s, where a write took 11, and nobody knew why. The floor had no reading twin, so that came first
(`bench/site_floor.cpp`). Nodes have 4 cores, writers' hosts 8, and all traffic passes tunnels on those cores.

| Machines | Floor: write, s | Floor: read, s |
|---|---|---|
| 16 nodes, 8 hosts, 12 GB | 2.7 to 4.6 | 5.1 to 8.7 |
| 64 nodes, 32 hosts, 150 GB | 15 | 19.5 |

These machines send at up to 900 MB/s, but receive only 230 to 470, with their cores mostly idle. A write is received by 64 machines and a restart by 32.
**So the restart's limit is the slowest reader's host, and not the nodes' links.** That explains up to a factor of two. We had suspected fresh memory and the
benchmark's start; at 512 ranks a host's link is full within a second.

## The rest was the window

On that set of 64 nodes the restart took about 85 s, with a tail of a minute in which the hosts got 10 MB/s. That build (b39549f) already had a window for each
host; 0e16f1e was not timed on the same set. A trial build logged every late call and the windows. The late calls all went to a few nodes, which shared their
processors with other tenants. Their round trips were 10 to 25 ms over the least at any load, so a window that aimed for 8 ms sat at its floor: two replies of 45 ms
each, 22 MB/s, with 80 waiting. Every rank ends up waiting for such a node.

Each row is one run on the same 64 nodes, and adds to the one before unless it says otherwise.

| Change | 512 ranks: restart, s | 8,000 ranks: stall, s | Restart, s |
|---|---|---|---|
| A target of 8 ms | About 85 | | |
| Delay that remains at the least window counts as others' (33be4ff) | 28.4 | | |
| In its place: allow 50 ms until packets are lost | 25.0 | 45, 47; 67 | Unfinished after 50 |
| Pulses thin out for all who wait; only a transfer's own losses count; faster growth and recovery | 29.1 | 29.3 | 31.0 |

- The first cure is simpler, and keeps short queues on a quiet link. But the noise comes in runs, and windows still swung between 1 and 8 MB where 6 were needed.
- With 8,000 ranks, 2,000 connections waited at each node for its memory, not for a turn, and so got a pulse every 100 ms. That is 40,000 packets a second with
  their acknowledgements. Round trips rose to 600 ms with 1 MB of data on the link. The last row's three changes were not timed apart; the logs point to this one.
- A connection's count of losses included those of its handshake, long before. With 2,000 connections every sample looked lossy.

## Capped links

16 nodes at 25 MB/s, with a queue of about 20 packets; 32 ranks, 2 GB of random bytes three times in a row. One run each, on the same machines.

| Build | Stalls, s | Restart, s | Cell read p99, ms | Packets resent by a host |
|---|---|---|---|---|
| 0e16f1e | 6.86, 7.37, 7.25 | 6.38 | 101 | 8 |
| The last row above | 6.16, 6.52, 6.47 | 6.10 | 278 | 385 |
| **Slow recovery, and a floor of 25 ms of the measured rate** | 6.26, 6.28, 6.31 | 6.23 | 193 | 93 |

A quick recovery overran the small queue every two seconds. A slow one alone would bring back the collapse after a burst of losses that others cause, hence the floor
from the rate. **Cell reads on such a link are worse than they were:** each window overruns the queue once before it learns, and then keeps 25 ms in it.

Not built: probing by doubling the window and watching the rate, which overruns a small queue at every probe; and a floor of the best rate times the least
transfer time, as in BBR, which cannot grow when the usual time is three times the least.

## All changes together, in turn with 0e16f1e

The new build (f73a93b) also has the faster cipher, store, writer and drain. [Another page](figures-machines.md#uncapped-links) has its runs. The floor differed by up to 55% between
neighbouring runs, so single pairs prove little.

| | 0e16f1e | New |
|---|---|---|
| 16 nodes, 8 GB of random bytes: stall over the floor, median of each cluster | 1.13, 1.32, 1.27 | 1.16, 1.04, 1.28 |
| The first pair, 12 GB, while one node lost much of its CPU to other tenants | 0.93 | **1.26** |
| Their restart, s | 8.9, 7.7, 9.1; 12.9 | 4.8, 3.9, 4.2; 6.1 |
| 8 GB of mesh: stall over the floor | 0.87, 1.41 | 0.69, 0.76 |
| The first pair, 12 GB: stall, s; restart, s | 5.3; 6.3 | 4.6; **11.4** |
| A cell read's p99 meanwhile, ms | 138, 98; 113 | **172, 203**; 119 |
| 4 GB of mesh, a first version: stall, s | 1.49, 1.69, 2.15, 1.88 | 2.46, 1.44, 1.79, 2.52 |
| Its restart from the buffer, s | 3.35, 1.65, 4.45, 5.59 | 4.36, 1.53, 1.52, 2.13 |
| Its drain, s | 8.4, 7.9, 9.4, 9.7 | 10.6, 11.3, 8.6, 8.1 |
| Its restart from the archive, s | 8.1, 10.1, 6.5, 8.3 | 8.4, 8.8, 7.0, 8.6 |
| 64 nodes, 512 ranks, one pair: stall, s; restart, s | 21.0; 59.4 | 16.2; 29.9 |

Cell reads pay for the longer queue here too. A job's first version is no faster, and it and the drain are within the noise either way: the archive's one machine stalls on its disk under both builds.
The first version also compresses 1.51 times where it did 1.55, since harder compression must now be earned by waiting.

What is left, by size:

- **8,000 ranks** take 2.9 times the floor for a first version and 1.75 for the next. For the first 8 s a host's cores are all in the kernel; `writer-cpu.md` finds fresh pages to be most of that.
- **The slowest node sets every time.** Writers give all nodes equal shares, and readers wait for it before they use parity.
- **With a buffer of two, ranks wait 0.35 to 0.65 s for room** in most versions, a third of the stall. The drain took 8.1 s of a period of 8.5 that includes the stall, so it is probably not quite done.
- Once, 4 s after 8,000 writers had exited, a restart was refused because the run still had "a live writer". That was during the flood of pulses, and did not recur in three later runs.

## A window for each host

Nothing bounded what all nodes together invited from one host. Worse, a transfer that was slow lost its turn, and another was invited in its place, which made all
slower. Now a slow transfer gives up only the link, and keeps its host's window until it falls silent. Hosts take turns, which replaced the shuffle of long lines.
[The gain](slow-ranks.md) is that 250 ranks behind 200 Mbit/s save their version at 88 to 96% of the link.

A window in shared memory, for all of a host's processes, would know more. We did not build it: a killed or paused holder, containers and other users all need rules of their own.

## One rank's restart

The reader's thread must check and copy each byte (0.03 and 0.05 CPU s a GB), and a network thread receive and decrypt it (0.11 and 0.07). So one thread of each
allows about 5 GB/s. 16 nodes on one machine, disks in memory, TLS, 3 GB; the machine's load was 130, so only the pairs compare.

| Change | Before, GB/s | After |
|---|---|---|
| Shards arrive side by side, with no copy to join them | 1.72, 1.81 | 2.26, 1.97 |
| Up to three threads receive; the one was busy for 0.37 s a GB, and the reader's for 0.13 | 2.15, 1.84 | 2.48, 2.28 |

A reply that was given up may still be arriving in its place. So a place is used once, and a segment with any other part is joined in fresh memory as before.
