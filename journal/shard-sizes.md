# Larger shards for large ranks

A node pays about 160 µs for each shard, beside 0.56 s for a GB, and [shards of 2 MiB saved it 27%](study-data-path.md). Ranks wrote 512 KiB.

## Options

| Option | Verdict |
|---|---|
| Segments of 32 MiB, so that the widest stripe has shards of 2 MiB | The index and the shard files have 24 bits for a length, and a message has 16 MiB. One stripe would take 26 MiB of a rank's 40 |
| Narrower stripes | More parity costs more than it saves |
| More memory for segments | It would come out of the copies that a background commit holds |
| **Segments of up to 15 MiB, three to the same memory in place of five** | Chosen |

So shards reach 2 MiB only in stripes of up to six. With 8+2 they have 1.33 MiB, and with 11+2 1.02 MiB. By the formula above, that saves 22% and 18%.

A shard is at most a 128th of what its rank has stored of the version, so with the usual memory they grow from 64 MiB on.
That bounds what they add to a rank's tail and to its room, and small ranks, small buffers and slow links see no change.

## Figures

`bench/large_ranks.py`, with 16 nodes, two ranks and 1.6 GB, before stripes left spares, at a load of 140. The disks were in memory, whose pages cost the nodes most of this.

| Segments in a rank's memory | Nodes' CPU seconds a GB, in | Out | Stall, s |
|---|---|---|---|
| Five, as before | 2.43, 2.44 | 2.78, 3.03 | 1.14, 1.14 |
| **Three** | 2.31, 2.21 | 2.70, 2.73 | 1.03, 1.29 |
| Two | 2.18, 3.08 | 2.59, 3.93 | 1.14, 2.06 |

The gain of 0.12 to 0.23 s a GB is what the formula gives. With two, a rank has nothing to send while a segment waits for its last shard.

With 11+2, on an idle machine of 32 cores, in three alternating runs:

| | CPU s a GB, in | Out | Stall, s | Restart, s | A rank's MiB | A cell's p99, ms |
|---|---|---|---|---|---|---|
| 512 KiB | 2.78, 2.75, 2.65 | 2.13, 1.99, 2.23 | 1.00, 1.22, 1.15 | 0.48, 0.46, 0.58 | 64 | 3.3, 2.6, 5.0 |
| Growing | 2.48, 2.69, 2.54 | 2.07, 2.12, 2.13 | 1.31, 1.13, 1.15 | 0.55, 0.65, 0.63 | 64 | 3.5, 4.6, 5.3 |

So the nodes save 0.06 to 0.31 s a GB on the way in, and nothing clear on the way out. **A lone reader's restart was slower in each pair,** by 9 to 41%, perhaps as its memory holds fewer segments. Small clusters were not timed.

A cell is still read by its frame, and fewer frames span two shards. The log's format and the buffer's were raised, since 0.6.0 would call a longer segment damaged.
