# Scale

These are earlier runs, with their methods and the goals of their time. [The manual](../docs/figures.md) has the current figures.

How metadata grows with keys, versions, writers and nodes. [Sizing](../docs/admin/sizing.md) applies these figures to a site.

Everything here was measured on one virtual machine with 32 EPYC cores, 125 GiB and one disk. Other work kept its load
average between 40 and 300, so wall times are slow and noisy. Sizes, counts and CPU times are firmer. Only the meeting and the commit use TLS.
The figures for many shards are as of commit 27b1497, and the others as of 17323a4, before release 0.2.0.

| Goal | Result | |
|---|---|---|
| Index built at 1 million keys a second for each node | 0.51 to 0.97 on a crowded machine; 0.75 to 0.88 for each core | Missed by 3 to 49%. By its CPU time it needs 1.3 free cores a node |
| In bounded memory | A node grows by 106 MiB for 100 million keys | Met |
| At most 24 bytes a mesh-like key | 6.5, and 20.5 when scattered over 8,000 ranks | Met |
| At most 4 pages for a cold lookup | 3 | Met |
| The index for 8,000 writers and 100,000 keys is a small part of 100 ms | 5 ms of CPU on the longest path | Met, network and syncs apart |
| With 10,000 versions, open, newest and node start within 20% | At most 3% slower | Met |
| The same for a failover | 14% slower, and 19% in another run | Met, narrowly |
| No growth over 1,000 checkpoints | None in descriptors, files or bytes; 1 to 2 MiB of memory | Met; the stall is too noisy to show a small trend |

## Many keys

```sh
cairn up DIR --nodes 4 --capacity 12GiB --archive DIR-archive
scale_bench keys DIR --keys 100000000 --ranks 256 --scatter
```

Keys look like `level7/box0004812345/momentum_x`, and each goes to any rank. Blocks have 8 bytes. The time is that of
the last rank's commit, which waits for the index. The writers need about 10 GB of memory.

| Load average | Commit | Nodes' CPU | Million keys a second, a node | A core | A node's growth |
|---|---|---|---|---|---|
| About 100 | 25.8 s | 123 s | 0.97 | 0.81 | 106 MiB |
| About 160 | 30.7 s | 113 s | 0.81 | 0.88 | 106 MiB |
| About 230 | 49.0 s | 134 s | 0.51 | 0.75 | 105 MiB |

The index has 93,000 pages and 7.5 bytes a key. A home with many writers merges their keys on one thread, and then builds up to four ranges at once.
A node's memory for keys is [bounded](../docs/reference/limits.md), but for about 100 bytes for every 300 keys.

Larger blocks and more ranks make longer entries. This builds those of 32 KiB blocks on 64 homes, in one process:

```sh
scale_bench index DIR --keys 4000000 --ranks 8000 --scatter
```

| Keys of 8,000 ranks | Bytes a key in the index | CPU on a home | CPU for a range |
|---|---|---|---|
| 4 million, neighbours on one rank | 6.5 | 35 ms | 3.7 ms, of 256 |
| 4 million, scattered | 20.5 | 56 ms | 8.8 ms, of 256 |
| 100,000, neighbours on one rank | 10.6 | 1.4 ms | 2.5 ms, of 14 |
| 100,000, scattered | 23.6 | 1.8 ms | 3.1 ms, of 14 |

Bytes are without parity, and include each segment's and each writer's own entry.

## Many versions

```sh
cairn up DIR --nodes 6 --capacity 2GiB --archive DIR-archive
scale_bench soak DIR --versions 10000 --ranks 1 --rank-bytes 64KiB
scale_bench lookups DIR
bench/scale/restarts.py DIR --rounds 15   # takes the programs from $CAIRN_BUILD/bin
```

Medians of two clusters, measured at the same time.

| | 10 versions | 10,000 versions |
|---|---|---|
| `newest` | 3.6 ms | 3.6 ms |
| `open` | 3.6 ms | 3.6 ms |
| Node start, until it follows the coordinator | 84 ms | 86 ms |
| From killing the coordinator until `newest` answers | 0.59 s | 0.68 s |

A new coordinator still reads every record, 64 to a key, and keeps them in memory: about 0.7 kB a version. A node's start
also grows with the shards on its disk.

## Many checkpoints in a row

```sh
cairn up DIR --nodes 6 --capacity 256MiB --archive DIR-archive
scale_bench soak DIR --versions 1000 --ranks 4 --rank-bytes 1536KiB
```

| After | Median stall | Largest node | Its descriptors | Writers' process | Its descriptors | Nodes' files | Buffer used |
|---|---|---|---|---|---|---|---|
| 100 | 73 ms | 38 MiB | 88 | 40 MiB | 57 | 702 | 254 MiB |
| 500 | 117 ms | 38 MiB | 91 | 42 MiB | 59 | 702 | 254 MiB |
| 1,000 | 100 ms | 39 MiB | 91 | 42 MiB | 59 | 702 | 254 MiB |

The stall moved between 72 and 125 ms with no steady rise. No byte stayed unevictable. The catalog ended with 58 keys, and
a member's database with 632 KiB.

## Many shards

```sh
CAIRN_COUNTS=lab pytest -s --basetemp /dev/shm/counts tests/system/test_counts.py
```

This runs `recover`, repair, the drain and a listing on four nodes that each hold 1.4 million tiny shards, and then a failover and
`recover` with 10,000 unpersisted versions. It needs 30 GB and about 35 minutes, and prints the time of each step.

With `-k stretches` it only takes one version of 1.8 million segments through its life. All processes shared 8 cores here.

| Step | Seconds | A node's CPU seconds, at most | Its memory, at most |
|---|---|---|---|
| Write and commit | 75 | 57 | 367 MiB |
| Repair a wiped node | 49 | 81 | 258 MiB |
| Drain | 148 | 202 | 260 MiB |
| Evict | 16 | 17 | 263 MiB |
| Read every block from the archive | 258 | 191 | 469 MiB |
| Prune | 57 | 32 | 471 MiB |

## A meeting of many ranks

```sh
cairn up DIR --nodes 16 --capacity 256MiB --tls always
scale_bench meeting DIR --ranks 8000 --seconds 20
```

Simulated ranks [restart](../docs/reference/promises.md#jobs) on real nodes, each over its own connection, with TLS. Each starts without the cluster's map.
On 48 nodes, in one run of release 0.5.0 at a load average of 90, they made 16,000 requests. All nodes together used 2.3 cores while they waited, and all had the version 2.0 s after the last came.

## A commit

```sh
cairn up DIR --nodes 32 --capacity 8GiB --tls always --archive DIR-archive
scale_bench commit DIR --ranks 8000 --keys 200000 --scatter
bench/steps.py
```

Simulated ranks with keys but no bytes commit on real nodes, whose disks are in memory. The index is built while the last shards are on their way, and `--flight-ms` says for how long that is.
These are the milliseconds from the last rank's finish to the last acknowledgement: the median and worst of five versions, with release 0.5.0 at a load average of 60.

| Ranks, keys | `--flight-ms 0` | `--flight-ms 1000` |
|---|---|---|
| 8,000, 200,000 | 79, 126 | 26, 30 |
| 32,000, 800,000 | 267, 355 | 77, 92 |

`bench/steps.py` counts the steps in a row of that time: 3 round trips and a sync for up to 8,000 keys, and 5 and one for 40,000.

`scale_bench small DIR --keys 2000000 --ranks 4` writes blocks of 64 bytes. On eight nodes they stall for 0.39 s with their keys in order and 0.63 s shuffled, where the same bytes in four blocks take 0.075.
`bench/commits.sh` times several such costs in one run.

## The protocol

```sh
scale_bench protocol --writers 100000 --nodes 512 --seconds 2
```

The real coordinator and relays exchange encoded messages with simulated writers, on a simulated clock. Each node takes 6.5 GB/s
in segments of 8 MiB, and each writer beats five times a second. The ranks begin within one second, hand in their keys within one, and finish within the next. Halfway, a new
coordinator takes office. Sockets, the catalog, the index and a writer's first map are left out, and CPU time does not slow the clock.

These are the coordinator's figures for one second of each phase, with 100,000 writers on 512 nodes, in two runs of release 0.5.0 at a load average of 75 to 170. It has one thread.

| Phase | CPU s | Its messages | Its kB | Its longest step |
|---|---|---|---|---|
| Begin | 0.33, 0.39 | 40,600 | 14,400 | 9 ms |
| Write, at most | 0.16, 0.20 | 17,500 | 16,100 | 23 ms |
| Failover | 0.22, 0.34 | 11,700 | 17,200 | 107 ms |
| Keys | 0.18, 0.27 | 11,200 | 18,900 | 18 ms |
| Finish | 0.22, 0.27 | 12,400 | 22,500 | 30 ms |

A relay has at most 2,600 messages a second, for about 1% of a core.

| Connections | 8,000 on 64 | 100,000 on 512 |
|---|---|---|
| Coordinator, from relays | 64 | 512 |
| A node, as a home, at most | 157 | 238 |
| A node, for shards | 2,000 | 3,128 |
| A writer | 17 | 17 |
