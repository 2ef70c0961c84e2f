# A restart of thousands of ranks

On 64 real nodes, 8,000 ranks restarted 64 GB of mesh in 25 s, where the floor takes 6.5 (many-ranks.md).

## The questions, written before the runs

That run's counters, read again, refute its guess. Of the 93 GB that nodes sent, only 57 reached the readers' hosts. The other 36 went from node to node, within five seconds.
One machine, with 256 ranks and 16 nodes on eight cores, shows none of this: it asks for each byte once. So 16 nodes and 31 hosts of 2 cores, with 2,000 ranks, are to answer:

1. What do nodes send each other in a restart: trials of links, the drain or repair?
2. How long are the meeting, the lookups and the reads, and how much is read twice?
3. Where does a cell read wait during a checkpoint: in the network, a node's threads or its disk?

A second run of that size is to answer what one machine cannot, since a packet costs little there:

4. What do a host's proxy, the race and the express threads each gain?
5. Does a window of 128 MB lengthen the stall or a cell read, beside one of 4 or 12?

A third, on 32 nodes and 62 hosts, the least at which a rank's segments lie in different groups:

6. Does the gain hold there, with trials on again?
7. Can a window that heeds most of its round trips, and not only the quickest, shorten a cell read at no cost in stall?

That run showed that a waiting drain widens the window. A fourth, on 16 nodes:

8. What does the fix of that gain a cell read, and does a stricter window then gain more?

Each run had other machines, whose speeds differ up to twofold, so only figures of one table compare. All had TLS and 1 GB a node, each cell is one job, and none read a wrong byte.
The new builds logged each rank's steps and each node's counts. *Two weak nodes* lost 60% of both cores to a program of higher priority.

## The roofline

A node's two cores send the floor's 1,040 MB in 2.6 s. The mesh is 674 MB a node, or 1.7 s. So the meeting, the lookups and the tail may take 0.9.

## Where the time went

| Cause | Seen, with 2,000 ranks |
|---|---|
| Handshakes | 30,000 for as many shards. OpenSSL's handshake and its allocations took about ten times the CPU of the cipher. A weak node sent 25 MB/s for four seconds, and 130 afterwards |
| Reading around a busy node | Beside two weak ones, 1,485 shards were given up, and 4.8 GB more asked for than the 10.8 stored. The node still sent each, and the stand-ins then waited at the end of the other's line |
| Trials of links | As a restart tails off, a link is busy with one or two transfers, and so looks slow. Sound nodes sent each other 0.9 GB, and 3.5 beside weak ones. The drain was 0.1 and 1.0. So trials most likely were those 36 GB |
| The meeting | 0.7 s, and 1.0 with 4,000 ranks |

Two guesses were wrong. Decoding is under 3% of a reader's host, as crowded writers choose the predicted codec. And those hosts were a fifth idle even at the peak, on 64 nodes.

## Each change

| 16 nodes, trials off; seconds | Restart | Readers' CPU |
|---|---|---|
| The floor | 3.3, 2.7, 2.5 | |
| The race and express threads. Without them, on the first machines, it took 4.7 where the floor took 2.6 | 4.76 | 75 |
| A proxy, for the ranks that waited for a turn | 3.55 | 55 |
| For all ranks, and windows of at most 12 MB | 3.33 | 44 |
| For all ranks, beside two weak nodes, where the floor took 4.3 to 4.8 | 5.53 | 47 |
| The same before all changes, on the first machines, with trials | 15.3 | 127 |

The last pair also has shares by speed, so the race was not timed by itself. The straggler won it 125 times in 685, and the extra requests fell to 2.0 GB. In these runs no withdrawal passed through a proxy.

| 32 nodes, trials on; seconds | Restart |
|---|---|
| The floor | 3.2, 2.9, 3.0 |
| f79659a, 4,000 ranks | 5.38 |
| **As kept:** a proxy from the third rank of a core | 3.44, 3.75 |
| Sixteen turns a core in place of eight, with a stricter window | 3.82 |
| 500 ranks, with that window | 2.60 |

| Other ways to save handshakes | Verdict |
|---|---|
| Fewer messages in each | It would leave OpenSSL's part. Not built |
| No key exchange with a ticket | A secret that leaked would open recorded traffic |
| A rank hands its connections to the next | With 64 nodes each turn would come to hold 64, which saves under half. Not built |
| An agent for writes too | It could lose a version. A proxy for first tries at reading cannot: each reader checks its bytes, and then asks the nodes itself |

A paused proxy costs its host's restart 5 s. Its rank lends it half of `memory_bytes`. testing-the-hosts-proxy.md has its faults.

## A cell read

It passed three times through a node's network thread, whose round took up to 400 ms. The disk mostly took under 40. Small calls now have a thread of their own,
chosen by a mark on the connection's first packet. To move a connection after its handshake would need no mark, but much more code.

| 16 nodes | p99, ms | A bare TCP connect's | Stalls, s |
|---|---|---|---|
| Before, on the first machines | 337, 362, 461 | 110 | 5.9 to 6.7, then 3.6 to 4.3 |
| Express threads | 215, 220 | 129 | 5.7, 5.8, then 3.9 to 4.1 |
| And windows of at most 12 MB | 130 | 49 | 6.5, 4.5, 3.7 |
| Of at most 4 MB | 70 | 32 | 6.9, 4.7, 4.1 |

On 32 nodes the threads showed no clear gain: 330 ms before, and 270 and 346 after. **The aim of 50 ms is missed.** Most of the rest is in the tunnels' queues, which only a small window
empties, and that costs a tenth of the stall or more. The stall comes first.

Windows had grown to their limit of 128 MB, because a drain that waited for a lull counted as held back. With that mended they were about 50 MB in most checkpoints. Three stricter rules were tried, and none kept:

| Rule | p99, ms | Without it |
|---|---|---|
| Grow only while most of a round's trips are quick | 279 | 270, 346 |
| And shrink when most take 100 ms | 237; 126 in a job that one sick host made twice as long | The same |
| Shrink to 50 ms of the rate when most are late, in rounds as long as the mean trip | 201, 188 | 249, 181 |

## Left

- **The meeting** is about what remains over the floor.
- **A node that loses half of its time to its host keeps a small window.** The fourth machines had one, and restarts took 4.2 to 7.1 s; their floor was not timed. In the slowest, that node's window
  stayed under 5 MB for five seconds, with a third of its cores idle. A guess: one resent packet in a round of three halves the allowed queue, which recovers slowly.
- Sound nodes still try their links as a restart ends: 1.9 GB on 32 nodes.

## One machine with one disk

16605ac and 4dc6208 ran three times in turn on an idle machine: 16 nodes, 32 ranks, 3 GB of mesh, two readers and TLS. Later stalls took 0.84 to 1.02 s and 0.83 to 0.92, so the fifth that had been lost in between is back.
Restarts took 0.58 to 0.61 s with both. A cell's p99 during a checkpoint was 46, 31 and 49 ms, and then 13, 28 and 35.

## One connection for each node

On 250 hosts each made 900 connections in a restart. One host here, with 96 ranks on four cores beside its node, shows what they are:

| Connections | 64 nodes, counted | 250 nodes, computed | Change |
|---|---|---|---|
| Each rank's two to its own node, without TLS | About 200 | The same | None. They cost about 0.3 ms each |
| Two proxies, each to every node | 126 | About 500 | The two divide the nodes |
| The first eight ranks', which found no crowd yet | 106, 121 | 110 to 200 | Ranks count each other as they leave the meeting |
| **All to other hosts: before; after** | 232, 247; 69 to 80 in five runs | 600 to 700; about 270 | |

Counting when a rank opens the version left up to six alone, as the claims are not all granted at once. So it counts before its claim. One proxy for four cores would be simpler, but would halve the bytes that a host has on their way.

**No gain in time shows on one machine.** `bench/hard_restarts.py --cases healthy,healthy --link 0 --nodes 64 --hosts 1 --host-cores 4 --beside-nodes --ranks 128 --megabytes 1000` ran three times in turn on an otherwise idle one.
The mesh at `best` took 1.01 to 1.47 s before and 1.00 to 1.57 after, and random bytes 0.73 to 1.05 and 0.74 to 0.99. With 250 nodes the saved handshakes would be about 0.4 s of a host's CPU, of about 5 (computed).
The price is that either proxy's end or pause now affects all of its host's ranks, and not half.

**The wrong guess was that connections were a large part.** In a profile with 32 nodes, decoding took about 62% of the ranks' CPU time, their network threads about a quarter, and within that all handshakes' cryptography 4%.
So a weak host's restart is mostly the hard codec. The cores' 17% of waiting for nodes was not traced.
