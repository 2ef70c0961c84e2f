# Slow nodes

## The problem

A dead node cost almost nothing, but one at a tenth of its rate made a restart or drain 2 to 7 times as long, and status
listed no problem. A tester (a model) found that. Each reader gave up one late shard at a time and learnt nothing from it, the owner of an evicted
segment was awaited for ever, and so was a task. docs/slow-nodes.md has today's rule and figures.

Before it, at 16605ac, with the same commands. The cold restart's faults were ended after 45 s, and the drain's after 60 s.

| | Restart (3.6 s) | Cold restart (12.1 s) | Drain (8.6 s) |
|---|---|---|---|
| Slow disk | 2.8 | 1.0 | 2.2 |
| Hung disk | 3.2 | 1.0 | 1.9 |
| Link at a tenth | 4.4 | 3.6 | 4.3 |
| Link at 1% | 4.6 | Over 4.2 | 1.6 |
| Slow way to the archive | 1.0 | 2.3 | Over 7 |
| Cut from the archive | 1.0 | 2.8 | 5.8 |

## Options

Only the last was built.

| Who judges | Against it |
|---|---|
| Each reader, by its replies | Each of thousands pays to learn it, and status and tasks gain nothing |
| The coordinator, by reported rates | A slow client or peer makes a sound node's link look busy. A node without work can never prove itself |
| The node, by its rate and then a trial beside two peers | Trials are traffic |

## What went wrong on the way

| Guess | Result | Now |
|---|---|---|
| A trial's bytes may count in the link's gauge | Bytes without busy time made the usual rate 700 GB/s. All were suspects, and trials bred trials: a healthy drain took 39 s. It happened twice | The gauge leaves them out, and a false alarm earns a rest |
| The best 512 KiB shows a link's rate | Bursts read as 12 to 24 MB/s on links of 8, with about 30 trials in a healthy drain | 2 MiB. With the next row: 6 trials in three drains |
| A sound link passes in 0.4 s | Not while its other direction is full and loses acknowledgements | It must then lag for 2 s |
| The suspect can wait for its peers' results | Its full queue lost them for up to 4.5 s: a restart took 2.7 times as long | The first slow link is presumed slow until the next trial: 1.25 |
| A silent upload is a symptom | A slow archive hides in socket buffers, and pauses between tries are no work | Peers must show 1 MiB/s |
| A drain can read around a node a segment at a time | 2.2 with a slow link | It reads the next while it uploads: 1.7. It drops requests to that node at once: 1.35 |
| All avoided shards are equally a last resort | One drain waited 10 s for a hung disk | Slow nodes come last |

## Sound nodes that were taken for slow

A tester (a model) ran `cairn bench` in a loop on 8 sound nodes, and logged every trial. One core for everything, 3% loss,
archives of 3 and 8 MB/s, and a directory with slow syncs gave no false verdict. A loss of 10% on all links gave 10 in two to three minutes, and 2 after these changes.
The rows were not measured apart.

| Found | Now |
|---|---|
| One trial of 0.4 s decided. A suspect moved 745 kB of 848, and the luckier of two peers 2,544 | It must fail two, and a peer must move four times what it did |
| On one core, 40 s had 260 trials of up to 58 MB, since each suspect also tried two peers at three times its own bytes | It tries alone first. That delays a true verdict by 0.4 s: the stall beside two slow disks went from 6.5 s to 6.8, and two slow links from 8.0 to 8.4 |
| The peers' goal came from a rate that was partly from before the fault. It was 98% of their links, so a sick node was cleared | It comes from the suspect's first trial |
| After a short slow spell, a node went unwatched for 5 s. If its disk then hung, a restart took 1.9 to 2.2 times as long | 1.04 |
| Beside an archive of 1 MB/s, every node kept probing it, which failed 2 of 6 runs of the drain's tests | None probes while its peers are slow too: 0 of 12 |
| Lost packets made the way to the archive seem slow | A stall needs two failed probes. A trickle needs none, and gave both verdicts that are left |

These were found by reading, and not seen to give a verdict: bytes in socket buffers and a pack's sync counted in the archive's rate; idle peers'
rates were 5 s old; any link was presumed slow if its peers answered 0.2 s late; and a peer's trial could begin after a shared stall had ended.

After these changes, two clusters on one overloaded disk each took three sound nodes for slow, in the same five seconds. Earlier runs on that disk had none.
The cause was not found. A guess: writes count before their sync, so a peer can pass its trial while all syncs stall.

A version of 215 MiB fits six nodes of 64 MiB, but not beside a slow disk. Nor did it at 16605ac.

## A verdict that cost versions their room

Sixteen jobs shared four nodes, and one node was called slow for two seconds. Five versions were aborted. The coordinator granted the room of four nodes,
while writers filled three, with stripes that take half as much again. A disk held to 1 MB/s repeats it.

| Option | |
|---|---|
| Count no room on a slow node | The buffer would shrink by a verdict, to half the data on four nodes. Not built |
| Always include it, and leave its shard out | It costs no room, but every version would await repair. Not built |
| Writers judge by the map's fills | Those come a heartbeat late, and a burst is over by then. Not built |
| The coordinator calls it needed before it grants the room | Built. A segment that waited for room is placed again |

The narrow stripes from before that point stay. By calculation they waste at most a twelfth of the room.

That alone still failed one run in three. The leader's last shards waited at full nodes for a drain, and 2 ms after that drain had ended, before any node
could evict, the coordinator saw a deadlock. Full nodes had their grace only when they held the first in line. Now they have it whichever version they hold.

Two slow nodes became needed together, on 12 nodes once the buffer was a third full. A stripe cannot do without both, so two links at a tenth then cost 7.3 to 7.9 times the healthy stall, and otherwise
1.7 to 1.8. They are now needed one at a time: 2.0, 1.5 and 1.3, and 1.47 for a checkpoint of 12 s. Ten nodes need 1.17, the verdict takes 1.8 s, and what was on its way is sent again.
Two slow or hung disks cost 1.1. Above five eighths of the buffer, both are still awaited.

## Trials that were the load

On real machines, sound nodes sent each other gigabytes of filler as each phase tailed off. To repeat it, 16 nodes shared four cores, and 256 ranks wrote, read and drained 1.3 GB three times.

| Change | Trials, in two runs | Their MB |
|---|---|---|
| None | 32, 30 | 1,802, 2,024 |
| A link is no suspect with less on its way than a full one has | 16, 20 | 845, 972 |
| A disk or inflow that has been under load reports at most twice what it sustained. Bodies that lay in their sockets had made the usual rate 11 GB/s | 0, 1 | 0, 91 |

With only the first change, 29 of 32 real nodes still tried their outflow in a restart's tail, at 55 MB/s with two transfers. A way with under 100 ms of work must therefore lag for 2 s.
That delays a true verdict on such a way by 1.6 s, and has not been measured.

Two suspects also had the same peer try its link at once. Each trial counted only its own filler, so the peer failed and a slow node was cleared. They now count all.
A peer's disk must now also end a sync to pass. That follows the guess above, which is still not proven.

## Why a restart waited after the link was well

At 16605ac, with a link at 1% for 90 s, `ss -ti` showed the archive's connections to the owner with round trips of 2.5 s and
retransmission timers of 10 to 22 s. Those double with each loss, up to 120 s, and nothing is sent until they fire, however well the link is. The restart ended 20 s
after the cure. The owner gave signs of life all along, so its readers stayed. A fetch that stalled also doubled the next one's patience, though only a new connection helps.

The reported 90 to 150 s were not reproduced; they fit a few more doublings. Readers now leave such an owner, and only a late first byte earns more patience.

## Left

- A drain of 8.8 s takes 11.8 and 12.8 beside a slow link, and the goal is 11.6. Eleven nodes need 9.3, and all wait 1.6 s for the verdict. A recalled share also loses its half-sent packs.
- An index range that a node has already taken, and the keys at a slow home, are not moved.
- The way to the archive has no trial, since that would write to the user's archive.

## The rules in full, as of 0.5.0

The node stays up, its shards still count, and the cluster is still healthy. It is used where nothing else will do. It returns by itself:
within a quarter of the time for which it has been slow, and at most 30 s. At most a third of the nodes are passed over. An idle cluster finds none.

| Slow | Then |
|---|---|
| Disk or link | Readers, drains and repairs rebuild its shards from the others'. Writers make their stripes without it while that wastes little room: until the buffer is an eighth full with 4 nodes, five eighths with 12, or a fifth with 12 in four racks. Then they include it but do not wait for it, and repair adds what it missed. Of two slow nodes, one is included at half of that fill. Once both are, writers wait for one of them. A version that needs over nine tenths of the buffer may still not fit |
| Link | Its tasks are recalled, and it gets no part of an index to build |
| Way to the archive | So are its tasks there. It gets work again after 15 s |
| Any | Other nodes fetch its evicted segments |

Each node measures the bytes and the busy time of each direction of those three (`gauge`), and the coordinator returns the medians with each heartbeat.
One that is far behind with a queue of work, or for 2 s with little, is a suspect (`pace_watch`). A disk or link is then filled up for at most 0.4 s (`trials`). It is slow if it fails to double its rate twice: alone, and then while a peer's does
four to six times as much, and at least 4 MB/s. The coordinator puts the verdict in the map, and a reader that has waited for 0.2 s asks another node for that.

The way to the archive is slow if it trickles for 3 s beside peers at work, or is silent and fails two probes that others pass. A trickle's transfers must also have under half the rate of the slowest
that three quarters of the nodes have, so a slow server of the archive is not blamed on a node, except now and then on one with only a few packs. Where uploads commonly wait a second for their answer or sync, no trickle is found.
Where all links lose a tenth of their packets, a sound node is still sometimes taken for slow. And nodes that share one overloaded disk can be passed over for some seconds.

Times over the healthy one, with 12 nodes on links of 8 MB/s, 300 MB, an archive of 50 MB/s, and TLS. The fault comes 35% into the step.
These are single runs of `bench/sick_node.py`, with `--ranks 24` for the drain, on 32 busy EPYC cores.

| | Restart, buffer (3.7 s) | Restart, archive (11.8 s) | Drain (8.8 s) |
|---|---|---|---|
| Disk at 0.8 MB/s | 1.1 | | 1.2 |
| Hung disk | 1.0 | | 1.1 |
| Link at a tenth | 1.3 | 1.1 | 1.4 |
| Link at 1% | 1.1 | 1.3 | 1.4 |
| Archive at 0.4 MB/s | | 1.1 | 1.2 |
| Cut from the archive | | 1.1 | 1.2 |

Two slow or hung disks make a stall of 4.0 s 1.1 times as long, and two slow links 1.3 to 2.0. Two nodes that die make it 2.2 to 2.5, since all that was written by then is repaired before the commit.
