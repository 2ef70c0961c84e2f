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

## Why a restart waited after the link was well

At 16605ac, with a link at 1% for 90 s, `ss -ti` showed the archive's connections to the owner with round trips of 2.5 s and
retransmission timers of 10 to 22 s. Those double with each loss, up to 120 s, and nothing is sent until they fire, however well the link is. The restart ended 20 s
after the cure. The owner gave signs of life all along, so its readers stayed. A fetch that stalled also doubled the next one's patience, though only a new connection helps.

The reported 90 to 150 s were not reproduced; they fit a few more doublings. Readers now leave such an owner, and only a late first byte earns more patience.

## Left

- A recalled share loses its half-sent packs. That is seconds, and shows in a drain of 9 s.
- An index range that a node has already taken, and the keys at a slow home, are not moved.
- The way to the archive has no trial, since that would write to the user's archive.
