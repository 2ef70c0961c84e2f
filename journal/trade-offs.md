# Redundancy, drain and receipts: the rival designs

The codec and the disk path have their own pages. The rivals here are in commit f78c11c and its parent, behind the
variable `CAIRN_TRIAL`. They are prototypes, made to be timed, and were never in the main line. Unless one machine is named,
a run is on 16 machines with links capped at 25 MB/s and an archive of 40 MB/s, with mesh data.

## Redundancy

32 ranks, 2 GB, versions in a row. A node is killed 2 s into the third.

| Design | Healthy stalls, s | With the kill, s |
|---|---|---|
| k+2, committing on k+1 | 4.89, 4.52, 4.95 | 4.59 |
| k+1, with a second parity shard only after a failure | 4.61, 4.15, 4.19 | 18.7 |
| Two copies, likewise (a later run) | 7.01, 7.80 | 29.6 |

One parity shard saves 6 to 15% while nothing fails. But every segment written before the failure is then one shard short
of surviving another, and must be read and rebuilt before the commit, which took 14.6 s. We keep k+2.

## Receipts

| Design | 8,000 ranks on 64 machines: stalls, s | 256 ranks on one machine: two healthy, then the coordinator killed |
|---|---|---|
| Through home nodes | 7.27, 6.58, 6.44 | 0.91, 0.24, 0.82 and 0.78, 0.31, 0.87 |
| Straight to the coordinator | The first version aborted: a live rank was given up as lost | 0.63, 0.32, 0.84 and 0.65, 0.30, 0.84 |

The extra hop costs nothing that we could measure, and without it 8,000 ranks did not commit in the one run that we made.

## When to drain

| Design | 8 ranks, 1 GB: stall, s | Lag, s | One machine, 800 MB, a node killed in the third: stalls, s |
|---|---|---|---|
| After the commit | 2.08, 1.92 | 17.5, 19.9 | 0.43, 0.29, 0.27 and 0.41, 0.29, 0.26 |
| Each pack as soon as it is stored | 2.05, 2.20 | 28.7, 31.2 | 0.50, 0.31, 0.32 and 0.63, 0.38, 0.39 |

The lag is the prototype's fault, we believe: its early upload and the regular one run on different nodes, and both send a pack
that neither has finished. The verdict does not rest on it. With an archive a tenth as fast as the buffer, starting early can
shorten the lag by a tenth at most, and it takes the link from the stall, which is what counts. It would also leave the objects
of aborted versions in the archive.

## What to drain

One machine, 16 nodes, 1 GB of random bytes, three runs each in turn.

| Design | Nodes' CPU, s | With a node dead |
|---|---|---|
| Gather each pack on one node | 3.6, 4.2, 3.9 | 3.2, 3.2, 3.0 |
| Each node uploads its own shards, and parity for a dead one's | 2.4, 1.9, 2.1 | 1.2, 1.7, 1.3 |

We had expected a small difference. Own shards take half the CPU, and none of the incoming link, which costs a checkpoint
6% when the drain has a backlog (4.09 s against 3.87). The prototype has no read path, and that is where its price lies: a
table from shards to objects, two requests for a frame that spans shards, parity in the archive after a failure, and no check of
the frames before a version is called persisted. We keep gathering, because the archive is the copy that must be simplest to
read. If a site's nodes are short of CPU, this is the first thing to reopen.
