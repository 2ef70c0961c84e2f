# The node says who may use its link

## The problem

On loopback the first system was fine. On 16 machines with links capped at 25 MB/s and 32 ranks, 2 GB of mesh data
took 14, 21 and 20 s against a limit of 5, one run aborted with "rank 15 died or lost contact", and `status` showed
healthy nodes as down. `ss` gave the cause: a bulk connection had resent 12.5 of 44 MB. Every writer sends to every
node at once, the link's queue holds about twenty packets, and the heartbeats were dropped with the data. Each loss
costs a small connection 200 ms or more, doubling, so half-second silences were common. Every false failure started
repairs, which added traffic.

We had guessed that separate connections for bulk and control traffic would be enough. They keep a heartbeat from
waiting behind a shard in our own queue, and do nothing about the network's.

## Options

| Option | Result |
|---|---|
| Longer timeouts | Not tried. It would hide the false failures, keep the wasted bytes, and give up the failover goals |
| Another congestion control | Not tried. At 8,000 writers a node has 2,000 flows, and one packet each overruns any queue |
| A rate limit in each writer | Not tried. It needs the link's speed and the number of active writers |
| The receiver grants turns | Built |

| Step (2 GB of mesh data, versions back to back, limit 5.0 s) | Stalls, s |
|---|---|
| No scheduling | 14.0, 21.0, 20.2 |
| Turns, with drain reads inside the same window | 4.14, 5.17, 5.10 |
| The same, gathering one pack at a time and with a window of its own for the drain | 4.56, 4.44, 4.26, 4.84 |

Resent segments on a writer's host fell from 28,436 in 3.2 million to 5 in 0.5 million.

## Sizing the window

A fixed window is wrong by a factor of 250 between this test and the [example site](../docs/admin/sizing.md)'s 6.5 GB/s. Sizing it from the mean time
between a grant and its bytes would mistake slow writers for a queue, and 320 writers on 8 cores are slow. So the
node takes the *least* such time in each round, less the kernel's least round trip for that connection: a slow
writer delays its own bytes, but a queue delays everyone's.

## What failed

- Drain reads first took their turns from the checkpoint's window. They wait for another node's disk and link, so
  the link stood idle meanwhile: one node's trace showed 20 to 22 MB/s of 25. They now count separately.
- The outgoing window first fell to one reply at a time, because a 512 KiB burst delays its own acknowledgements by
  more than the target. Restarts got 22 MB/s of 25. Its floor now fits two.
- Gathering three packs at once on each node meant that none was ready for 9 s, with the archive idle.
- The drain was made to wait 250 ms after any write, to keep it out of the commit's way. On eight real machines a trickle of
  small versions then held repair to a fifteenth of that trickle, on idle links: 1,580 versions would have taken 20 minutes,
  and a second disk was wiped after 50 s, which lost one version. The wait then became an eighth of the time for which the link was busy.

## A longer lull

On 64 nodes with 8,000 ranks, a backlog made the commit three times slower. We guessed that nodes which finish early let the drain back in after their 250 ms,
and that the index's dozen round trips then queue behind it. A build with that limit at 1 s (here an eighth of 4 s) tested the guess. Three versions 12 s apart,
TLS off, in turn on new clusters; the first version has no backlog:

| Longest lull | Stalls, s | Commits, s |
|---|---|---|
| 250 ms (f33a332) | 4.87, 5.09, 5.11; 4.90, 5.04, 4.99; 4.87, 5.12, 5.04 | 0.14, 0.46, 0.54; 0.14, 0.40, 0.45; 0.14, 0.48, 0.42 |
| 1 s | 4.95, 4.75, 4.76; 4.92, 4.74, 4.79; 4.90, 4.78, 4.81 | 0.20, 0.13, 0.15; 0.14, 0.13, 0.15; 0.15, 0.15, 0.16 |

The guess held, but that build was not safe to keep. "Busy" meant the time since the last lull ended, so after one checkpoint a small write every half second
would have renewed the lull for ever: the starvation above, by another door. The old limit had the same hole for writes under 250 ms apart. We found it by reading,
not in a run. Now only time with a turn outstanding counts, and idle time is taken off, so a link must be over half busy to hold the background off for long.
The eighth became a sixth, to give the same half second here.

That rule (6692568) ran on another set of hosts. Commits with a backlog took 0.16 to 0.18 s, and the stalls 4.83 to 4.86. The first versions took 5.25 s, where they had taken
4.9. Restarts were slower too (6.03 s against 5.51), so we suspect the hosts, but other changes came in between and no earlier build ran there.

With TLS and 37 s between versions, the trial build stalled for 5.52, 4.84 and 4.70 s, and 6692568 for 5.95, 4.88 and 5.67. That last commit took 0.95 s, and we kept no node's log of it.
The lull costs the drain its length once for each checkpoint: a second in fifteen minutes at the lab.

## What it costs

Gathering a pack uses the same incoming link as a checkpoint. With a sixteenth of it, a drain that has a backlog
lengthens the stall by about 6%, and cannot keep an archive of a tenth of the write speed busy if checkpoints follow
each other without a pause.

## The rules in full, as of 0.5.0

Bulk calls and replies with a body of 16 KiB or more are paced by the node, in each direction. A client sends a paced call's header and
head, and its body only after `go`. It answers each paced reply with `got`, and has at most two unconfirmed.

A node has a *window* for its link, and one for each *client*, which is a credential on one host. The first protects the node's link, and the
second the link that a host's ranks share. A turn is granted while both have fewer bytes on their way than their size. Clients take turns, and one
client's come in order. Everything else, cell reads and heartbeats included, takes no turn.

All windows follow one rule:

- A window grows while the quickest round trips take less than its allowed queue longer than on an empty link, and otherwise shrinks. Time that a client
  spent waiting for a core does not count. An empty link's round trip is the least that any connection of that client has seen, and is learnt anew every 5 minutes.
- The allowed queue is 50 ms. It is halved, down to 8 ms, when over a quarter of the transfers lose packets, and takes about half a minute to recover.
- A window does not shrink below what its link has lately carried in 25 ms.

Drain and repair get one byte in sixteen while anything else is moving, and the whole link after a lull, which keeps it clear for the commit. A lull lasts
at most 1 s, and a sixth of the time by which the link was more busy than idle.

A late transfer stops counting against the link: a reply after 200 ms, a body after 1 s, and either at once if it moves under 64 KiB in 200 ms. For 2 s, the
turns of a client that has stopped in this way go in a line of their own, which gets what the others leave, and at least one turn at a time.

The transfer still counts against its client until it has been silent for four times that client's usual delay, which is between 0.2 and 3 s. 600 ms later
the node nudges every connection that waits for a turn, each at most once a second. One that has not answered after 100 ms is passed over until it does.
