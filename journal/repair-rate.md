# The rate of repair

## The limit

Repair must read the whole version once, so that is the count of bytes here, over the surviving links' rate. The goal is 75%.

But with 16 nodes or fewer, one empty node must take in every rebuilt shard. On 8 nodes that is a sixth of the version over one link, while the count allows
a seventh. Packets' headers take 4.5%. So the limit is 82% on 8 nodes and 89% on 16, before the 0.4 s or so in which the node starts.

## From half of the links to 70%

`TLS=on NODES=n BYTES=... bench/repair.sh DIR outage=1`, with 160 MiB a node and links of 25 MB/s. On a machine of 32 cores that ran only these two
clusters and one busy thread, in three alternating runs:

| | b39549f | c29812c |
|---|---|---|
| 8 nodes | 56, 53, 54% | 72, 73, 71% |
| 16 nodes | 54, 53, 54% | 69, 67, 70% |

**The goal is missed.** Between those commits the cipher, the store and the default memory changed too. The runs below differ only in what is named. Each is one run on 8 nodes,
with files in memory, beside four or five others at a load of 30 to 50. Equal settings gave 55% and 63%, so only the larger steps mean much.

| Change | Added to those above | Left out of the whole |
|---|---|---|
| None | 55, 63% | 71% with all |
| Read only shards that the survey found, and check frames where they lie | 63% | 65% |
| Gather the next segment while rebuilt shards wait for the link | 62% | 74%; on 16 nodes 61%, against 60 to 67% |
| Use the node's own shard, even if it is parity | 63% | 73%; on 16 nodes 64%, against 66% |
| Deal by bytes, and not in turn | 72% | 68% |
| Deal in eight rounds, two at a time for each node | 71% | 72%, and 63 and 65% in the runs that sorted |

The bytes that reached the empty node each second told more than these totals. The first change raised them from about 21 MB to 24 of the 25, and the total
did not move: a tail of 2.5 s took the gain, as nodes ended at different times. A gatherer's own link lets it work only a sixth faster than its fair share,
so one that has more bytes, or falls behind, never catches up. The last two changes remove that tail. The second and third show no gain above the noise.

The wrong guesses:

- **Memory.** 12 MiB for gathering gave 74%, and on 16 nodes 96 MiB gave 57% beside 60 and 61%.
- **Largest segments first,** so that small ones end the work: 63% in one round and 72% in eight. Dropped.
- **More rounds.** 24 gave 73%.
- **The window for background reads.** Without it, 16 nodes gave 66% beside 67%.

On 8 nodes the empty node's link is now full from the first second to the last. On 16 it carries about 22 MB/s, and the cause is not known.

## The first half of the links

These changes were timed only together.

### Bottlenecks, in order

1. **Four threads, and three times a segment's length from the budget.** A segment of 7 MiB ran alone, and small ones ran four at a time,
   each waiting for round trips and a sync. Now the bytes alone set the limit, up to 64 segments. A segment is charged its shards and
   one copy, and its rebuilt shards leave together. With the default memory that is still only two of the largest; `node_memory` raises it.
2. **Portions were dealt by pack.** Forty packs over eight nodes are far from even. Nothing in a repair needs whole packs, so it deals segments.
3. **The empty node gathered a portion too,** which about doubled what its link had to carry. Now a node with under half of the median's
   unpersisted bytes gets no portion at first. A portion that fails still goes to any node.
4. **A hash deals 430 segments unevenly too** (8c0b46c). The survivors' links ran at about 80% for ten seconds, and the rest was a tail: one node gathered
   249 MB and the others 145 to 202. Segments were then dealt in turn, by their place in the table.

### Figures

`TLS=on NODES=n BYTES=... bench/repair.sh DIR outage=1`, with 160 MiB a node and links of 25 MB/s. The outage keeps the drain off the links.
The four clusters of a round ran at once, at a load of 33 to 45. Faster links were not measured on a quiet machine.

| | Commit 7a9a846 | With these four |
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

## A pruned version's shards

They were seen to stay in the buffer for minutes. That is ordinary eviction, and no leak: only persisted versions are pruned, and their shards wait
until a write needs the room. An heir may still be reading them. On four nodes with 512 MiB, a pruned version's shards stayed through a restart, counted as
no unpersisted bytes, and were gone after six more versions had filled the buffer.

## Surveys, and what limits the rate

Each portion asked every node for its boot, and then the holders for their shards: 4,096 calls for one version on 16 real nodes, and about a million on 256. The boot now comes with the shards.
A version that lacked only a dead node's shards was surveyed again every 5 s, in vain. It now rests for a minute, or until the nodes change.

At a load of 40 to 50, 8 nodes gave 64 and 70%, and 16 gave 56 and 58%. The empty node's link carried almost nothing for the first 1.0 to 1.3 s, in which the node starts and the first segments are gathered.
After that it carried 24 MB/s on 8 nodes and about 20 on 16, which are 82% and 74% by the goal's count. So only a longer repair than this one of 11 s can reach 75%. On 16 nodes a full link there
would need 93% of every survivor's, before headers. Two reads at a time for each gatherer gave 61 and 56%, and were dropped.

On 64 real nodes, six versions of 43 GB still awaited repair 18 s after the last commit. Two dead nodes are in 44% of the stripes, so 114 GB had to be read, at the 7 to 14 GB/s of those nodes,
and only after `replace_after`. That is a calculation; the run was not repeated.

## The rules in full, as of 0.5.0

Whenever a node leaves, returns or finds damage in unpersisted data, each unpersisted version is surveyed and its missing shards
are rebuilt. Its segments are dealt by bytes, in up to eight rounds, to the nodes that hold shards, so that an empty node's link carries only its own. Each works on as many as a
thirty-second of its memory holds. An open version has no index, so each node repairs what its own shards' headers name (`open_repair`): when slots move, when a node reports fewer of its
bytes than before, or when no node remembers those reports. A repair that the commit waits for takes over from that, at the writers' priority. Persisted versions are not repaired, unless they are kept; their reads fall back on the archive. A node that stays dead for
`replace_after` gives its slots to nodes that their groups lack, and gets slots back when it returns. A slot remembers its
earlier holders, which serve until repair has moved their shards. Slots pass on after a second if an open version misses nodes of two domains in a group; with no spare, to nodes that already have one, until their own return. A cluster of up to 16 nodes has no such spare, so a version
keeps one parity shard until the node is back or replaced. An avoided node that repair has found too small gives up its slots too, and gets none back
while it is avoided. Where there is no spare, it trades its slot for that of a node that has nothing unpersisted.

A share that fails is tried again on another node. If uploads are being sent in vain while a repair is in its first pass, a large version's share
first waits for that repair, for at most 60 s. `bench/repair.sh` times this case.
