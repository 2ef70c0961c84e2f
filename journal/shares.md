# Shares by speed

The reliefs here have given way to [detours](detours.md).

## The problem

On 64 real nodes, [a third of the stall](many-ranks.md#on-real-machines) was a tail in which a few nodes of half the others' speed worked alone. Each had an equal share.

`bench/uneven_nodes.py` repeats that: 32 nodes on links of 4 MB/s, six of them at half, and 256 ranks with one segment each. With parity and packets' headers, the links
need 4.2 s in all, and the slow ones 7.5 s for equal shares. All figures are single runs with TLS, on one machine at a load of 20 to 50.

## Options

Only the last was built.

| Option | Against it |
|---|---|
| Move a shard that still waits to a node that is ready | A wide stripe takes all 16 slots of its group, so it needs a new format, and an offer cannot be withdrawn |
| Cut the segment again, as for two dead nodes | By then the fast nodes have their shards, which would all be sent twice |
| Leave the late shard out | Repair then reads 14 times its bytes, and most stripes have two slow nodes |
| Weigh the choice of a group, or move slots | New connections for the ranks, or a repair for each change. Up to 16 nodes have one group |
| Each writer learns by its replies | It has one sample of each node in a version, and the next job knows nothing |
| **Leave a node out of a part of its stripes** | It wastes room, and adds parity: 1% here |

That part is the node's *relief*. It needs no new connection, and a large job's rank keeps its slots while the reliefs stay.

## How to know a node's speed

A node that takes fewer bytes may only have been sent fewer. And where writers have little memory beside their bytes, all take equally many, at the slowest one's rate. So nodes also report
how long bytes wait, from their offer to their sync. The coordinator compares nodes over the same stretch of time, and lowers a share only if that node's bytes are late.
A stretch counts only if most nodes still work after it, since in the tail the slowest take the most.

The wrong guess: every share that was not late grew by 1% a round, to find a node that has recovered. But one-segment ranks have placed all before the first round ends, so a share
grew by 13% before that showed. In the unit tests' model, where 5.6 s is the limit, stalls then swung up to 6.8. A share now grows that fast only where there is no queue: 5.7 to 6.0.

| Seconds | Equal shares | By speed |
|---|---|---|
| Stalls | 8.0, 8.1, 8.2 | 8.2, 4.9, 4.8, 4.7 |
| The restart | 8.5 | 4.3 |
| With equal nodes, stalls. Other work on the commit lies between these builds | 5.0, 4.9, 4.4, 4.4 | 4.5, 4.3, 4.1, 4.1 |
| 8 ranks of 75 MB, on 12 nodes of 20 MB/s with two at half. The links need 3.5 | 6.4, 6.3, 5.6, 6.3 | 4.8, 4.4, 3.8, 3.8, 3.8, 3.8 |
| Its restart | 5.6 | 3.2 |

## Room

The fast nodes fill first. Reliefs at first ended when all unpersisted data together had wasted a 24th of the room, which is what nodes take beyond their grants. On 16 real nodes with two slow ones,
stalls were then 8.4, 3.8 and 6.7 s: by calculation, the third version had lost them. But data that can drain keeps no version from fitting, so that bound now holds for open versions alone.

## Left

- A coordinator's first checkpoint of one-segment ranks gains nothing, and a failover forgets the shares. A later job's first version has them.
- Slow nodes keep their trials. A share takes seconds to fall, does not move what is already on its way, and tells readers nothing.
- A version of more than about half of the buffer gets equal shares for its last part.

## An independent test

A tester (a model) found that the waste ignored racks. It took a node of 12 for a tenth of the room. In four racks every stripe has a shard in each, so the node's two neighbours take all of its part, and it is a third.
A unit test now grows a version to nine tenths of the buffer with the real stripes. A node takes 104% of its grant:

| The fullest node needed | A slow node | A relief of 55 | Of 90 |
|---|---|---|---|
| Four racks of 3 | 121% | 110% | 111% |
| Four racks of 4 | 120% | 107% | 109% |

The cost now comes from the striping with and without the node, and all fit. The price is that such clusters go back to their slow nodes sooner. This was not run on a cluster.

| Doubt | From reading |
|---|---|
| The minute between surveys delays a repair | No. A node's return, damage, and any change of slots or members each end the rest, and it needs every missing shard's node to be down |
| A client sets `PutShard.repairs` | A changed library can, for a version that it may write, and so fill the nodes' reserve. It could before, by a lower priority or the index's rank. Only counting each version's bytes on the nodes would end that |
| `PutShard.yields` | It only adds a refusal, which leaves a shard missing in the survey's result. The commit judges that result |
| The fault harness lets uploads through for open versions | The product lets those wait for room on a node that is within a segment of eleven twelfths. On the harness's nodes of 16 MiB, its three quarters are stricter. On nodes beyond 48 MiB they would be laxer |

## The rules in full, as of 0.5.0

A stripe keeps three quarters of its data shards, so this needs six nodes. The faster nodes fill first. So shares are equal again once open versions have wasted a 24th of the room, or little of it is left:
with a fifth of the nodes at half speed, beyond 40% of the buffer in open versions, or 80% in all. With few racks that comes sooner, as only a node's own rack can take its part.

| `bench/uneven_nodes.py`: 256 ranks, 32 nodes on links of 4 MB/s, six at half | Equal shares | By speed |
|---|---|---|
| Later stalls, where all links together need 4.2 s | 8.1 s | 4.7 to 4.9 s |
| The restart | 8.5 s | 4.3 s |
