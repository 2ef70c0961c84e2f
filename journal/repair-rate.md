# The rate of repair

## The problem

Repair should use half of the surviving links. It must read the whole version once, so that is the count of bytes here.

## Bottlenecks, in order

1. **Four threads, and three times a segment's length from the budget.** A segment of 7 MiB ran alone, and small ones ran four at a time,
   each waiting for round trips and a sync. Now the bytes alone set the limit, up to 64 segments. A segment is charged its shards and
   one copy, and its rebuilt shards leave together. With the default memory that is still only two of the largest; `node_memory` raises it.
2. **Portions were dealt by pack.** Forty packs over eight nodes are far from even. Nothing in a repair needs whole packs, so it deals segments.
3. **The empty node gathered a portion too,** which about doubled what its link had to carry. Now a node with under half of the median's
   unpersisted bytes gets no portion at first. A portion that fails still goes to any node.
4. **A hash deals 430 segments unevenly too** (8c0b46c). The survivors' links ran at about 80% for ten seconds, and the rest was a tail: one node gathered
   249 MB and the others 145 to 202. Segments are now dealt in turn, by their place in the table.

## Figures

`TLS=on NODES=n BYTES=... bench/repair.sh DIR outage=1`, with 160 MiB a node and links of 25 MB/s. The outage keeps the drain off the links.
The four clusters of a round ran at once, at a load of 33 to 45. Faster links were not measured on a quiet machine.

| | Commit 7a9a846 | Now |
|---|---|---|
| 8 nodes: seconds | 19.3, 20.0, 21.7 | 14.6, 12.2, 13.8 |
| Percent of the surviving links | 39, 38, 35 | 52, 62, 55 |
| 16 nodes: seconds | 18.2, 18.3, 22.0 | 13.9, 13.9, 12.8 |
| Percent of the surviving links | 39, 39, 32 | 51, 51, 55 |

### Earlier runs

TLS is on, and other work kept the 32 cores at a load of 120 to 260. Before is commit 7a9a846, and the drain is that commit's in both columns.
`bench/repair.sh` wipes one node. Its times include that node's start.

| Seconds | Before | 1 and 2 | 1 to 3 |
|---|---|---|---|
| 20,000 tiny segments on 4 nodes, with `scale_bench shards` | 4.4, 4.6, 5.5 | | 2.1, 2.6, 3.7 |
| 8 nodes, 25 MB/s, 1,280 MiB, `outage=1`, which keeps the drain off the links | | | 16.8 |
| The same with `rate=100000`, where the drain competes | 19.1; 23 without TLS | 20 without TLS | 15.9 |
| The same beside two other benchmarks, at a load of up to 235 | 30, 35, 35 | | 25, 33, 26 |
| `damage_upload=1`, at that load | 46, 50, 49 | | 58, 46, 43 |
| 16 nodes, 50 MB/s, 4 GiB, `rate=100000`, at that load | 25, 35, 26 | | 44, 47, 26 |
| 16 nodes, 25 MB/s, 2,560 MiB, `rate=100000`, both at once | 25, 25 | | 22, 25 |
| 8 and 16 nodes, 12.5 MB/s, 110 MiB a node, `outage=1`, all four at once | 52; 56 | | 49; 46 |

In the crowded runs even the write took up to three times as long as its links allow, so they say little. They show no gain on 16 nodes, and two
of them were worse. Those with a competing drain were not repeated.

## What is left

Rebuilding from the shards in place would halve a segment's memory, but the frames'
checksums would then have to be checked across the shards' borders. It was not built.

## A pruned version's shards

They were seen to stay in the buffer for minutes. That is ordinary eviction, and no leak: only persisted versions are pruned, and their shards wait
until a write needs the room. An heir may still be reading them. On four nodes with 512 MiB, a pruned version's shards stayed through a restart, counted as
no unpersisted bytes, and were gone after six more versions had filled the buffer.
