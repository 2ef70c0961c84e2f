# Stragglers

The hurry of large jobs has given way to [detours](detours.md).

On [64 real nodes](many-ranks.md#on-real-machines-again), a restart moved nearly all in 3 s and then waited 7 s for one node that was short of CPU. Each checkpoint ended with up to 2 s of another such node.
They were too fast to be [called slow](slow-nodes.md), and changed too often for [shares](shares.md).

## The questions, written before the runs

Capped links on one machine show the rules at work, but there a request costs nothing and a handshake little. So 16 nodes and 31 hosts of 2 cores, with 2,000 ranks, are to answer:

1. Do idle nodes end a restart's tail beside a node that is short of CPU, and what do the declined requests cost a healthy one?
2. Why does a first version leave so many shards out, and does sending them on spare the repair?
3. What does a shorter wait for the last shard gain when another node is weak in each checkpoint?

That run left the index as the last to wait for a weak node. A second of the same size:

4. Does the shorter wait take the index off the commit's path too, and do the gains repeat on other machines?

## Why the restart waited

The slow node sent all of its share, so almost nothing was read around it. A reader did that after a second, plus three usual replies, plus as long as it had waited for the other shards.
By calculation that is 7 s where replies took 1.5, though the rush that made them late was long over. And two late shards were never read around.

No time is right for both cases. A rank that wants a part of a segment needs up to 14 shards to rebuild one, which costs a busy cluster much and an idle one nothing. Only the nodes know which they are.

| Option | |
|---|---|
| Call a node slow sooner | Sound nodes are already suspects in every tail. Not built |
| Ask for stand-ins as background work | They would wait for the lull, and hold up the connection's other replies. Not built |
| Widen the weak node's window | It was a fifth idle, so that would gain little. Not built |
| **A node may decline to stand in** | It does while its other reads have waited an eighth as long as the late shard |

The wrong guess was that nodes would also decline where the reader's own link is full. But they end at different times, and cannot see what lies in their sockets.
So the reader first asks for one byte, which must come in 20 ms. It then asks for one stand-in, and for the rest once it has waited as long as they would take in turn.

| One machine, single runs | Before | Nodes decline | A byte before each step | **A byte before the first** |
|---|---|---|---|---|
| Restart, s: 64 ranks, 16 links of 4 MB/s, one at a quarter | 17.9 | 5.9 | 8.6 | 7.3 |
| With equal links | 4.3 to 5.2 | 4.3 to 5.3 | | |
| 4 ranks, 12 links of 20 MB/s, one at a quarter | 12.0 | 4.8 | 5.2 | 5.4 |
| With equal links | 3.4 | 3.4 | | |
| Bytes on the link, over those read: one reader behind 8 Mbit/s | 1.24 | 1.36 | 1.07 | 1.06 |
| 64 readers behind 50 Mbit/s | 1.08 | 1.22 | 1.08 | 1.08 |

The restarts are of `bench/uneven_nodes.py --only-restart`. The machine's load was about 10 for the first two columns and 150 for the others.

## Why checkpoints waited

A writer left its last shard out after a second, plus as long as the others had taken. Any shorter wait leaves out far more, and repair reads 14 times those bytes.
But a rank that has finished has nothing else to do. So it now hands in its receipt after 0.4 s, goes on sending the shard until the commit, and repair waits 2 s for what is still in line.
Only jobs of 256 ranks or more wait so briefly; that count was not tuned. The price is that their versions more often commit with one spare shard in place of two.

## On real machines

Each row is one job of 16 GB of mesh with TLS, and none read a wrong byte. A *weak* node loses 70% of both cores from one commit to the next: another each time, and one more for the restart.
*Before* is the same build with the new rules off, but for the delay of repair.

| First machines; seconds | Stalls after the first | Restart | MB read for repair and drain |
|---|---|---|---|
| Weak, before | 7.1, 7.8, 6.7 | 6.6 | 3,110 |
| The short wait; nodes decline | 3.6, 3.9, 3.8 | 4.6 | 2,346 |
| And late shards are sent on | 3.9, 4.1, 3.9 | 3.8 | 3,284 |
| Healthy, before | 2.9, 3.5, 2.8 | 2.9 | 727 |
| With all three | 3.6, 3.3, 2.9 | 2.5 | 653 |

| Second machines | | | |
|---|---|---|---|
| Weak, before | 7.7, 7.2, 7.0 | 6.5 | 3,324 |
| Also the index waits briefly; a byte before each step | 4.4, 4.1, 4.2 | 5.3 | 3,052 |
| Healthy, before | 2.9, 3.3, 3.1 | 2.7 | 598 |
| With all that | 3.5, 3.2, 3.2 | 2.9 | 662 |

- The index's short wait took the longest commit from 0.57 s to 0.20.
- **Sending on showed no gain here.** A shard that has been offered is sent in any case, so it helps only one whose connection is not yet made, or that is behind another.
  That such shards made the 10 GB of repair after a first version on 64 nodes is a guess: 16 nodes did not show it.
- A healthy restart asks for 6 to 7% more bytes, mostly in vain, and its readers use 12% more CPU. A healthy second version was 0.6 s longer both times, and later ones no longer. The cause is not known.
- The single byte cost the restart much of its gain, so only the first was kept. That was not timed on real machines.

## Left

- **Two weak nodes in one stripe** still set a checkpoint's end, until their shares fall. A first version beside two took 8.8 s before, and 7.3 and 8.3 after.
- **A first version** takes 5.0 to 5.7 s. In its profile, a third of a writer's busy time is fresh pages, and about a sixth of a node's is OpenSSL and the C library. Without huge pages on the writers it took 5.4.
- A reader that is over 20 ms from the nodes gains nothing.
