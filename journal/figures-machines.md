# Performance on separate machines

These are earlier runs, with their methods and the goals of their time. [The manual](../docs/figures.md) has the current figures.

Other pages have [one machine](figures-local.md), [other stores](figures-peers.md) and [metadata at scale](figures-scale.md).

## Method

Buffer nodes are virtual machines with 4 AMD EPYC cores, and writers' hosts have 8. Traffic passes through tunnels that use the hosts' cores, with an MTU of
60,000 and a round trip of 3 ms or more. Other tenants share the processors, so speeds vary between runs and hosts by a factor of 2 or more, and the slowest
machine sets the time. The archive is `cairn-object-service` on one more machine.

`bench/site.sh` starts each host, and [`cairn bench`](../docs/reference/bench.md) runs the job. The mesh is 36 boxes of an AMReX
Rayleigh-Taylor run, dealt out again and again. No run read a wrong byte.

## 8,000 ranks on 64 nodes

These are of commit 4dc6208, with TLS. The nodes and the ranks' 125 hosts had 2 cores each and uncapped links, and at any time a few were losing up to half of their CPU time to other tenants.

```sh
cairn bench --listen HEAD:7100 --hosts 125 --ranks 8000 --restart-ranks 8000 --bytes 64GB --data rayleigh-taylor --readers 8 --no-archive
```

| Seconds | Cairn, two jobs | The [floor](../docs/reference/bench.md#the-floor), three runs |
|---|---|---|
| A job's first stall | 7.6, 6.6 | |
| Later stalls | 4.3 to 6.7 | 4.1 to 4.5 |
| The commit in them | 0.09 to 0.35 | |
| A stall in which a node is killed; the next, in which the coordinator is | 5.5; 10.2 | |
| A restart from the buffer | 12.3, of which 7 were for one weak node; 5.2 with two nodes dead | 3.7 to 6.8 |
| A cell read during a checkpoint, p99 | 0.45, 0.40 | |
| A version of 4 KiB a rank, after the first | 0.43 to 0.72 | |

With a buffer of two versions and an archive on twelve machines, the drain reached a third to two thirds of the archive's rate, and the job waited for room.

## Uncapped links

These are as of commit 27b1497, before release 0.4.0, with TLS. The [floor](../docs/reference/bench.md#the-floor) ran on the same machines. Every run is shown, and semicolons separate clusters.

```sh
cairn bench --listen HEAD:7100 --hosts 10 --ranks 80 --restart-ranks 80 --bytes 8GB --versions 3 --no-readers --no-archive
cairn bench --listen HEAD:7100 --hosts 10 --ranks 80 --bytes 4GB --versions 1 --no-readers --data rayleigh-taylor
```

| 16 nodes, 80 ranks on 10 hosts | Cairn, s | Floor, s |
|---|---|---|
| Stall, 8 GB of random bytes, with a backlog | 3.28, 2.82, 2.64; 3.67, 3.58, 2.92 | 2.70; 2.79 |
| The same with one node short of CPU | 4.38, 4.55, 3.21, 3.39 | 3.35 |
| Restart of those from the buffer | 3.93; 4.20; 4.81 | 2.74; 4.02; 4.43 |
| Stall, 8 GB of mesh, with readers and a backlog. A cell read's p99 is 170 to 200 ms | 1.91, 1.65, 1.86; 2.18, 2.12, 2.11 | 2.70; 2.79 |
| 4 GB of mesh as a job's first version: stall | 2.46; 1.44; 1.79; 2.52 | |
| Its restart from the buffer, on 60 ranks | 4.36; 1.53; 1.52; 2.13 | |
| Its drain, which the archive's one machine limits | 10.6; 11.3; 8.6; 8.1 | |
| Its restart from the archive | 8.4; 8.8; 7.0; 8.6 | |
| 20 such versions 8.5 s apart, a buffer of two, an archive of 350 MB/s at 100 ms, readers and `--keep-last 3`: stall | Median 1.59, worst 2.75. Waiting for room: median 0.46 | 1.22 before, 1.97 after |

| 64 nodes, 32 hosts, 150 GB of random bytes | Stalls, s | Restart from the buffer, s |
|---|---|---|
| The floor | 15.1 | 33.4 |
| 512 ranks | 21.8, 20.5; 16.2 | Stopped unfinished after about 40; 29.9 |
| 8,000 ranks | 44.3, 26.4 | 52.6 |

These machines receive more slowly than they send, so the 32 hosts are a restart's limit. With 8,000 ranks, the first version also makes 144,000 connections and touches fresh memory.

## Capped links

In the rest of this page each node's link is capped at 25 MB/s both ways, so the limit is known, and the archive at a tenth of the links' sum.
Figures are from release 0.1.0 with no TLS, unless they name a commit or TLS.

### 16 nodes, 32 ranks

```sh
cairn bench --listen HEAD:7100 --hosts 7 --ranks 32 --bytes 2GB --read-rate 20 --data rayleigh-taylor --period 36s
```

The **limit** is 5.0 s: 2 GB once, over 16 links, with no parity or compression. The archive takes 40 MB/s. The mesh
compresses 1.555 times.

| Stall | Each version, s | Median over the limit | Goal |
|---|---|---|---|
| Mesh, every 36 s: the drain keeps up | 4.10, 3.86, 3.81, 3.87, 4.01 | 0.77 | 0.83: met |
| Mesh, 20 in a row, with a backlog | 4.03 to 4.12 | 0.82 | 0.83: met. The worst is 1.01 times the median, against 1.2 |
| Random, every 54 s | 6.15, 6.16, 5.96 | 1.23 | 1.25: met |
| Random, with a backlog | 6.24 to 6.34 | 1.26 | 1.25: missed by 1%. The drain takes a sixteenth of each link |
| Mesh in 32 KiB blocks, in turn with mixed sizes | 4.16, 4.49, 4.47 against 4.37, 4.36, 4.28 | | Within 10%: met |
| Mesh, [two copies](trade-offs.md) in place of parity | 7.01, 7.80 | 1.48 | Cairn twice as fast: 1.8 times with the same codec, and 2.6 against uncompressed copies at the limit |

| What | Measured | Goal |
|---|---|---|
| Restart from the buffer, random | 5.60, 5.66 s: 1.13 of the limit | 1.15: met |
| Restart from the buffer, mesh | 3.76 to 4.20 s: 0.75 to 0.84, median 0.78 | 0.8: met in three runs of five |
| Restart from the archive | 1.02 times stored bytes over its rate, reading 1.000 times those bytes | |
| Archive link in use during a backlog | 99% over 60 s; less while checkpoints follow each other with no pause | 95%: met |
| Cell read during a checkpoint | p50 18 ms, p99 32 to 135 ms. One frame takes 6 ms on such a link | |
| Blocked with `--async` | 66 to 69 ms, and 223 ms the first time; memcpy 17 ms | 1.5 times: missed. It includes `begin`'s round trips |
| 64 KiB on 8 ranks | Median 46 ms, worst 69 | 20 ms: missed. It is about a dozen round trips |

At 6692568 with TLS, three mesh versions 36 s apart stalled for 4.09, 3.90 and 3.83 s. The restart took 3.94 s from the
buffer and 33.1 s from the archive.

The drain's figures are from 6692568. A version's bytes need 32.3 s. `bench/backlog.sh` models the second row in network namespaces of one machine.

| A version | Measured | Possible |
|---|---|---|
| Every 36 s: the lag until it is persisted | 34.5, 33.6 and 36.7 s | 32.3 s |
| Every 10 s into a buffer of two: the third and fourth stall | 19.9 and 32.3 s | 19.5 and 32.3 s |

Against `baseline` (commit 23e1782), in turn, each on a new cluster, with two mesh versions in a row:

| | Stalls, s | Median, s | Restart, s |
|---|---|---|---|
| `baseline` | 20.3, 15.2; 12.8, 16.3; 15.5, 18.5; 16.5, 13.5 | 15.9 | Stopped unfinished; 10.9; 11.1; 15.7 |
| 6692568, TLS off | 4.16, 4.04; 4.17, 4.04; 4.16, 4.01 | 4.10 | 3.72; 3.73; 3.92 |
| 6692568, TLS on | 4.14, 4.03; 4.16, 4.05; 4.17, 4.05 | 4.10 | 3.80; 3.90; 3.79 |

[On other hosts](lab-run.md#against-earlier-commits), 8c78f94 with TLS off was 1% slower than 0.1.0, against a goal of 3%, and TLS added 7%.

### Failures

Each comes about 2 s into a checkpoint of random bytes on those 16 nodes. Healthy stalls in the same run were 6.16 to 6.34 s.

| Event | Stall | Goal |
|---|---|---|
| A node is killed; paused | 6.35 s; 6.40 s | 1.25 times the healthy one: met |
| The coordinator is killed; paused | 6.32 s; 6.29 s | 3 s more: met |

With faster links, a writer's memory covers less of the half second to a second that it takes to notice a pause.

`bench/dead_writers.py` times a writer's end on one machine, with 32 ranks:

| A writer | All others know after | Goal |
|---|---|---|
| Is killed | 1.04, 1.05, 1.07 s | 2 s: met |
| Goes silent, with a lease of 10 s | 10.46, 10.43, 10.44 s | 11 s: met |
| Stalls, with a deadline of 5 s | 5.25, 5.50, 5.20 s | 6 s: met |

A writer that dies with its home and the coordinator is known a lease after the next coordinator takes office.

### 64 nodes, 8,000 ranks

```sh
cairn bench --listen HEAD:7100 --hosts 32 --ranks 8000 --bytes 8GB --block-size 96KiB --empty-ranks 0 \
  --data rayleigh-taylor --readers 8 --read-rate 20 --versions 3 --period 37s --restart-ranks 6000
```

The buffer holds two versions, and the archive takes 160 MB/s. The limit is again 5.0 s. A version has 101,000 keys and
is stored in 5.41 GB: a rank's 1 MB is too little to build the backlog that switches to the harder codec. These figures are from
one run of three versions at 6692568, **with TLS**:

| What | Measured | Goal |
|---|---|---|
| Stall | 5.95, 4.88, 5.67 s: a median of 1.13 of the limit | |
| Last rank's finish to last acknowledgement | 0.26, 0.18, 0.95 s | Median 0.1 s, worst 0.3 s: missed |
| Lag until persisted | 38.6, 36.8, 35.6 s, where the bytes need 33.8 | |
| Restart on 6,000 ranks, from the buffer | 6.03 s | |
| The same, from the archive | 34.5 s: 1.000 times the stored bytes, in 1.02 times their time | 1.05 and 1.1: met |
| Cell read | p99 102 ms; 100 ms during a checkpoint; 117 ms when evicted | |

The cause of the one slow commit is not known. [A slightly earlier build](link-scheduling.md#a-longer-lull) on other hosts stalled for 5.52, 4.84 and 4.70 s.

With **TLS off** and three versions 12 s apart, so with a backlog, on two new clusters:

| Stalls, s | Commits, s |
|---|---|
| 5.25, 4.83, 4.86; 5.26, 4.86, 4.83 | 0.21, 0.16, 0.17; 0.20, 0.17, 0.18 |

[In turn with 0.1.0](lab-run.md#against-earlier-commits), that job's median stall at 435d993 was 4% shorter, against a goal of at most 3% longer.

#### Failures and hot spots

These are from 0.1.0, whose healthy stalls were 5.7 to 6.7 s. Beside the job ran the [fault harness's load](../docs/internals/testing.md), whose 2,322
acknowledged versions passed the checker in the healthy and the faulty run. The benchmark's own calls are checked byte for byte,
but are not in that history.

| What | Measured | Goal |
|---|---|---|
| One writer is killed | All others know in 1.16 s, and the next attempt commits | 2 s: met |
| One writer is paused past its lease | The version aborts, naming it, and the next attempt commits | |
| A node loses power at the peak | Stall 5.99 s | 1.25 times the healthy one: met |
| The coordinator is cut off at the peak | Stall 5.02 s | Met |
| A cold restart on 8,000 ranks, with the buffer full of unpersisted data | 1.002 times the stored bytes. The time is not comparable, as the archive's cap was raised to let rejected uploads by | Met for bytes |
| 8,000 processes read one evicted block of 1 MiB | One fetch, and one for the index. The busiest node served 1.9 times its share | 3 times: met |
| One rank holds 100 times the others' data | The fullest node is 4.4% above the mean | 10%: met |

With a node down and repair running, the drain fell a whole period behind, and the two retried versions waited 24 and 17 s for room.

#### Use of the links

The same bytes and ranks for each node. The stored bytes with parity need 3.87 s.

| Nodes | Commit | Stalls, s | That time over the median stall | Goal: 85% |
|---|---|---|---|---|
| 8 | 0.1.0 | 5.00, 4.99, 4.98, 4.99 | 90%, with more parity | Met |
| 16 | 0.1.0 | 5.65, 4.41, 4.39, 4.40 | 88% | Met |
| 32 | 0.1.0 | 6.17, 4.61, 4.51, 4.64 | 84% | Missed by 1 point |
| 64 | 6692568 | Those above, with TLS off and a backlog | 80% | Missed by 5 points |

A job's first version also opens its connections. The links idle at the start, when 250 ranks on each 8 cores encode at once, and at
the end: the slowest node, then the commit.
