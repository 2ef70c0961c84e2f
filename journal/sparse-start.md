# Nothing asks everybody at a start

A start of 0.6.0 cost 18, 62 and 589 CPU seconds for 64, 128 and 256 nodes, with 13,000, 41,000 and 322,000 connections. A buffer on a job's own hosts would pay that in every job.
A trial asked only the first five nodes, which cut the 589 to 30, but gave up the guards against late mounts.

## What grew, and what it does now

| What every node did | Now, among more than 32 |
|---|---|
| Compared mounts with all | With its *neighbours*, which are 1, 3, 9 and so on places away, and with the coordinator, which tells the archive |
| On a blank folder, asked all for a census, again and again | Asks its neighbours and the first five. It asks all only if they do not let it start: at once if it has served before, and otherwise after 10 ms for each node |
| With a silent archive, asked all for their votes after 2 s | The same wait comes first |
| With no seat and no coordinator, polled all, one node every 50 ms | A turn grows with the cluster |
| Asked a node at random for the coordinator 20 times a second, and for its map 10 times, each on a new connection | Each of those is asked 200 times a second in the whole cluster |
| Got the list of all nodes whenever one had joined, and copied the whole map | Only the first of a row of changes goes out at once, and the rest with the heartbeats |
| Wrote to its disk twice whenever one had missed the catalog's ballot | Nodes with no seat rejoin together, every 3 s among 1,000 |
| Built a regular expression for each path in the configuration | Only for one with a `$` |

`cairn up` also searched all processes for each node with no file of its ID. The lock on a node's log shows first whether there is one to find.

## The guards

Up to 32 nodes, all are neighbours, and nothing changes. `judge_start` is as it was, since it already counted a node that was not asked as silent.

| Option for who remembers a mount | Verdict |
|---|---|
| The first five | They may share a rack, and each would take 1,000 handshakes |
| The next few by number | The same rack, so the same late mount |
| Numbers that differ in one bit | Stable as the cluster grows, but node 512 of 513 has one |
| **Powers of three, both ways round** | Chosen. Each is its neighbours' neighbour, so one call serves both |

A replaced disk still needs the word of all other nodes but one, and a refusal still comes only after all were asked. Votes never come from a few, as those could all have another cluster's folders.
Two things are weaker. A bare folder that an operator has wrongly called new now starts if all its 5 to 12 neighbours are silent or bare too. It stops when it has reached the archive or the coordinator.
And a blank node passes as one that has never served if none of the few has met it, though some other node has.

## What 1,000 nodes taught

With all of that, 500 nodes served in 6.6 s, and 1,000 never did: every node was up, the machine was mostly idle, and no `status` got an answer.
The first guesses were the map's news and the catalog's ballots, which are in the table, and did not end it. A profile showed a coordinator with little to do.
Each node asks once where the archive's log ends. That question stood in line with listings, 16 at a time and for up to 3 s, while its asker gave up after 500 ms and asked again. By that count, from about 700 nodes on every answer came too late.
A question with no lists now passes that line, and nodes take turns to ask it.



## Figures

`bench/growth.py --nodes N` on an idle machine of 32 cores, with TLS and one disk for all. The time is that of `cairn up`, which launches the nodes one by one, and then waits for health. Each is one run.

| Nodes | Seconds | CPU seconds | Connections |
|---|---|---|---|
| 125 | 1.9 | 18.5 | 5,100 |
| 250 | 3.7 | 40 | 12,900 |
| 500 | 8.2 | 107 | 32,200 |
| 1,000, twice | 25.1; 28.1 | 390; 429 | 83,300; 91,500 |
| The same nodes, started again | 13.7 | 264 | 42,300 |
| `bench/job_buffer.py --hosts 1000`, until its command runs | 11.7 | 270, with its end | |

So 1,000 nodes serve within 30 s. **But the CPU grows faster than N log N,** which allows 2.2 times for each doubling: it takes 2.1, 2.7 and 3.8. The rows of the first table were not measured apart.
Part of that is a node's rest and `up`'s questions to all, both of which last longer in a longer start. The rest was not profiled.
Among 1,000, a failover took 4.7 s and made 40,000 connections, whose source is not known. At rest, the busiest node uses half of a core.

## What still grows

- Each node reads a file, and holds a map, of all nodes. That is N² in all, with a small factor.
- In an outage of the archive, a restart of all nodes asks all for their votes, as before.
- The coordinator's catalog looks at every node in each tick and for each answer.
- Each node has another call it back every 8 s, which is two handshakes.
- A cluster can have 1,024 nodes in its life, so a standing one of 1,000 can replace 24 hosts. A job's buffer adds none. The stored formats allow 16,384, but the coordinator's tables and the timers are sized by all numbers ever given, and that was not changed.
