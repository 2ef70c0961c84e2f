# Performance on one machine

These are earlier runs, with their methods and the goals of their time. [The manual](../docs/figures.md) has the current figures.

```sh
make build && bench/local.py            # every part, in about 3 minutes
bench/local.py --build OTHER/build tiny # one part, with another build's programs
```

Each part starts its own cluster under `--folder` and removes it. By default there are 16 nodes, 32 ranks and
versions of 2 GiB. The hardware below is a 32-core AMD EPYC virtual machine with one virtual disk, which all nodes
share. A version takes under a second there, so fixed costs weigh more than in a real run.
[The comparison with other stores](figures-peers.md) has the stall against the disk's limit. Unless stated, no figure here uses
[TLS](../docs/admin/security.md#tls), which by default is only for traffic between hosts.

| Part | Measures |
|---|---|
| `random`, `field`, with `-32k` or `-4-nodes` | The stall with blocks of 4 MiB or 32 KiB, and the drain held. CPU is in core-seconds for a GB of the user's bytes |
| `async` | 8 ranks with memory to spare: time blocked, that of the first version, and a parallel memcpy |
| `tiny` | 8 KiB on 8 ranks every 50 ms, and the cores that the idle nodes use |
| `drain` | The nodes' CPU while they only drain, and `dd`'s time to read a version's worth of shards |
| `read-random`, `read-field` | Cell reads by 4 readers during checkpoints, then a restart from the buffer on 24 ranks |
| `cells` | Cell reads by 8 readers during checkpoints of `--data`, with TLS, and the stall beside them |
| `memory` | The whole job on 6 nodes of 128 MiB at two sizes, and the archive's requests for each evicted cell read |
| `library-ms` | `bench/operations.cpp`: one thread on 6 nodes, with random hexadecimal text. A `get` is one of a loop |
| `commands-ms` | The commands on 1 KB and on one version's size of copies of a program, GCC's `cc1plus`. The figures below were taken with another program |

## Against `baseline`

`bench/local.py --bytes 1073741824 random async tiny read-random commands-ms` on an idle machine, alternately at
`baseline` (commit 23e1782) and at 6692568. Every run is shown.

| Figure | `baseline` | 6692568 |
|---|---|---|
| Stall, random bytes, s | 0.80, 0.90, 0.77 | 0.69, 0.55, 0.72 |
| Client memory, MiB | 79, 78, 77 | 55, 55, 55 |
| Client CPU, s/GB | 2.7, 2.7, 2.6 | 1.9, 1.8, 1.9 |
| Node CPU, s/GB | 2.5, 2.7, 2.7 | 2.4, 2.5, 2.3 |
| Cell read p50, ms | 11.2, 12.3, 11.7 | 4.3, 3.4, 3.1 |
| Cell read p99, ms | 57, 66, 59 | 33, 24, 24 |
| Restart from the buffer, s | 0.42, 0.53, 0.54 | 0.39, 0.38, 0.36 |
| `cairn put` of 1 GiB, s | 4.98, 5.04, 3.53 | 1.08, 0.99, 1.14 |
| `cairn persist` straight after it, s | 0.54, 0.52, 0.56 | 0.68, 0.56, 0.66: worse, as the drain's reads [wait for turns on the link](one-machine.md#a-slower-persist) |
| `cairn get` of 1 GiB, s | 1.50, 1.59, 1.62 | 0.54, 0.50, 0.50 |
| `cairn get` of 1 KB, ms | 26, 31, 26 | 34, 31, 34: worse |

`async` and `tiny` ran five times each, in turn, on a new machine of the same kind that keeps its memory:

| Figure | `baseline` | 61c30de |
|---|---|---|
| Blocked, ms (memcpy: 37 to 55) | 119, 147, 121, 119, 113 | 95, 47, 47, 50, 49 |
| The same, for the first version | 150, 190, 163, 176, 150 | 368, 74, 71, 103, 98 |
| A tiny version, ms | 22, 32, 31, 36, 27 | 32, 34, 32, 31, 34: worse |

A virtual machine is [slow to supply huge pages](one-machine.md#huge-pages-in-a-virtual-machine) that it has to get from its host, as in the first run above.
On one that gives free memory back, most runs are like that: up to 125 ms blocked, and 366 ms for the first version.

`baseline` did not finish `library-ms` in two tries of over a minute on a busy machine.

## The goals

Rows marked * are from the runs above. The others are from one run with 2 GiB at commit 1e1e647.

| Goal | Measured | Verdict |
|---|---|---|
| Stall with 32 KiB blocks within 10% of large ones | Random: 0.925 s against 0.850 s. Field: 0.675 s against 0.636 s | Met: 9% and 6% |
| Worst stall at most 1.2 times the median | 1.02 to 1.08 of 4 versions; 1.30 on 4 nodes | Met on 16 nodes, with 4 versions rather than 20 |
| Client memory within 64 MiB* | 55 MiB | Met |
| Node memory within its budget, here 128 MiB | 70 MiB, and 81 MiB with ten times the data | Met |
| Blocked for at most 1.5 times a memcpy* | 2.2, 1.1, 1.2, 1.2 and 1.2 times; the first version 1.7 to 8.4 | Met in four runs of five, but not for the first version, nor where memory must come from a host |
| Node CPU at most 0.5 s a GB | Random: 1.83, and 2.3 to 2.5 with 1 GiB. Field: 1.00. The drain adds 0.92 | Missed by 4 and 2 times |
| A tiny version in 20 ms* | Medians of 31 to 34 ms, worst 83 | Missed by 11 to 14 ms. Half of it follows the last rank's shards |
| Cell read p99 of 10 ms during a checkpoint* | 24 to 33 ms | Missed by 2 to 3 times. [The journal](cell-reads.md) has the causes, and later figures |
| An evicted cell read is one request of at most 512 KiB | 0.65 requests a read, as caches serve the rest; 152 KiB on average | Met |
| Restart within 1.15 of the read limit, or 0.8 for a mesh | Random: 0.63 s. Field: 0.45 s. `dd` took 1.98 s | Not settled: a limit that is beaten three times over is no limit |

Of a node's CPU time, 74% is in the kernel: 28% switches and wakes threads, and 16% copies from sockets. Checksums take 7%.
Sixteen idle nodes use 0.6 cores between them. [The journal](one-machine.md) has more.

## What a node takes in

```sh
bench/ingest.py fast-plain fast-tls --folder /dev/shm --bytes 20000000000   # one node, with a stand-in for a fast disk
bench/ingest.py one-plain one-tls                                           # one node on the real disk
bench/ingest.py floor plain tls                                             # 16 nodes on the real disk
```

The parts run in turn, three times. The `fast` and `one` parts give one node 12 cores and send it ready-made shards over 2,000 connections,
while they read a tenth of them as a drain does. Then they read all of them back. The stand-in takes 150 µs a MiB for each request and 100 µs for a sync,
and keeps only the ends of each shard. `floor` sends random bytes over plain TCP and writes them once, with direct I/O and one sync.
`plain` and `tls` time a checkpoint of as many bytes, with the drain held.

The table has medians and ranges on an idle AMD EPYC virtual machine of 32 cores, over loopback, as of commit 27b1497. CPU is the node's seconds for each GB.

| Part | In, GB/s | CPU | Out, GB/s | CPU |
|---|---|---|---|---|
| `fast-plain` | 12.1 (11.7 to 12.2) | 0.82 | 11.1 (10.4 to 11.8) | 0.87 |
| `fast-tls` | 9.7 (8.6 to 9.9) | 1.09 | 9.1 (8.5 to 9.4) | 1.09 |

A disk is given 4 MiB of writes at once, or as much as it writes in 2 ms, up to 16 MiB.
A node starts a network thread for each core that it may use, from 2 to 16. Nodes whose addresses name the same host divide its cores.
[The journal](node-ingest.md) shows where the time goes.

## What a rank costs

`bench/ranks.py --data FOLDER` runs 64 ranks on two cores, with TLS. On a busy machine, a rank's first version of 8 MB of mesh takes 30 to 50 ms of CPU, and a later one 10.
A version of 4 KiB takes 10 to 15 ms at first, and then 1.2 to 2. A large job's rank that waits takes 0.3 ms a second. [The journal](many-ranks.md) shows where it goes.

## Operations

Milliseconds, at commit 1e1e647. A put or read of this text is bound by one core's codec;
`StoreOptions::threads` adds more.

| Library | 1 × 1 KB | 1 × 1 GB | 10,000 × 20 KB | 1,000,000 × 200 B |
|---|---|---|---|---|
| `put` and `commit` | 23 | 2,003 | 729 | 1,857 |
| `list` | 1.0 | 0.9 | 9.2 | 940; with read-ahead, 233 to 351 on a busy machine |
| `get_many` | 0.8 | 747 | 184 | 1,515 |
| `get_many`, shuffled | | | 174 | 1,550 |
| One `get` of a shuffled loop | | | 0.50 | 0.71 |

The commands are medians of the three runs at 6692568, whose `verify` did not check parity.

| Command | `put` | `get` | `ls` | `persist` | `verify` | `evict` | `stage` |
|---|---|---|---|---|---|---|---|
| 1 KB | 55 | 34 | 37 | 34 | 38 | 41 | 48 |
| 1 GiB | 1,084 | 504 | 39 | 658 | 271 | 170 | 317 |

Most of a small command's time goes into loading shared libraries.
