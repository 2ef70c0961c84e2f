# The data path: limits, causes and changes

This is a study of release 0.6.0 by a tester (a model), with throw-away patches that were never merged. Its names of patches, switches and
benchmarks are theirs. It is kept for its numbers and its rejected options.

Measured on 0.6.0 with TLS, syncs and checksums on, disks in memory, and 10 cores of a busy virtual EPYC. Each figure is one run, mostly with idle-priority loops that kept the cores awake. Runs that lost their cores to other work are left out: there the changed drain reached only 0.74 to 0.92, and a node took up to 1.13 s a GB. `T_` names are switches in `trial-switches.patch`.

## The changes, in order

| | Change | Gain | Command |
|---|---|---|---|
| 1 | A drain that is behind goes first on the link (patch 2), and versions overlap (patch 3) | The archive's share: 0.93 to 1.00, or 0.86 to 0.97 with small packs | `bench/capped_loop.sh NEW` (patch 1) |
| 2 | Keep enough uploads open at a change of versions | To 0.99 | The same, with small packs |
| 3 | Blocking commits compress hard while the drain lags (patch 4) | The loop's stall on the mesh, 6.9 to 4.4 s | `LINK=400000000 ARCHIVE=40000000 BYTES=400000000 CAPACITY=110000000 RANKS=6 bench/capped_loop.sh NEW --data MESH` |
| 4 | A setting for the DSCP marks, and switches that heed them | A cell's p99, 138 to 28 ms | `MARKS=on LINK=25000000 BYTES=2GB VERSIONS=2 READ_RATE=20 bench/job.sh NEW MESH` |
| 5 | Readers connect and fetch index pages ahead; 8 ms of queue while they read | 138 to about 80 ms without 4; 13 with 4 and no shorter queue | The same |
| 6 | TLS batches of 512 KiB (patch 5) | A node's CPU: 7% in, 12% out | `bench/ingest.py fast-tls --cores 4` |
| 7 | Shards of 2 MiB: a new format | 27% each way | The same, with `T_REPLAY=1978` |

With patches 2 to 5, `job.sh` on capped links stalls as before (4.35 s twice). The net, node and commit unit tests and 200 simulator seeds pass, but for `TheNextVersionGathersEarlyButUploadsOnlyWhenTheLinkHasRoom`: it demands the hold that patch 3 shortens. No other test was run, and the patches add none. `trial-switches.patch` applies to 0.6.0 or to patch 1, not to the others.

## 1. The loop

**Roofline.** While the archive is behind, a cycle lasts the stored bytes over its rate. Only a busier archive or fewer bytes shorten the stall. The published 78% is a loss of 3.2 s a version; its period of 14 s allowed 81% at best.

**Causes.**

- `Window::next_class` gives the drain a sixteenth of the incoming link during a checkpoint, and nothing in the lull after it. The lab needs 9%, so it loses about 3% of each period (computed).
- `DrainPlan::drain_data` releases the next version only when all is sent. It then starts with four uploads a node, each of which waits two round trips a pack.

`loop.py` has no capped links, and `backlog.sh` no distance. The new script has both, and a node's bytes and rates of the real run. A version needs 11.2 s. Small packs are 1.35 MB, as there (`T_PACKEACH=1 T_SHARD=224`). With 16 links of 25 MB/s, buffers hide the checkpoint, and 0.6.0 reaches 0.97. The real nodes also lacked cores, which this does not model.

| Design | Share, small packs | Share, large packs |
|---|---|---|
| 0.6.0 | 0.852, 0.876, 0.865 | 0.931, 0.922 |
| The drain goes first | 0.955 | |
| And the next version starts 0.7 s early | 0.993; as patches 2 and 3, 0.969 | As patches, **1.000, 0.999** |
| 1.5 s early | 0.971 | |
| 0.7 s, and at least 8 uploads | **0.990** | |
| 0.7 s, but only a quarter of the link, and no lull | 0.975 | |

Overlap makes stalls uneven: one run had 14.5 s and then 8.5. A write beside a favoured drain takes 2.6 s in place of 2.2. So patch 2 acts only on a node that is a third full of unpersisted data. It also favours repair meanwhile, which should be separated. Eight uploads could stall a very slow archive, so keep the `TransferWindow`'s size through the change instead; that is not built.

**Fewer bytes.** `Writer::write` calls `spare_the_drain` only in the background, and waiting for room earns no effort. So a blocking job on fast links waits for the archive with the fast codec. Patch 4 changes one line.

| Mesh, stalls from the sixth version on | Seconds |
|---|---|
| 0.6.0 | 6.7 to 6.9 |
| With the changes to the drain alone | 6.6 to 6.8 |
| And patch 4, two runs | 3.9 to 4.6; 4.2 to 4.6 |

**Rejected by argument.**

| Idea | Why |
|---|---|
| Recompressing on nodes | Saves the same bytes as patch 4, for 3 to 5 cores a node at the lab. A segment's ID is its place in the archive, so the index would be rewritten |
| Draining an open version | The archive is already busy with the one before. It shortens only the lag, by a tenth |
| Evicting pack by pack | The cycle stays the same, and an unpersisted version must not be evicted |
| Uploading each node's own shards | Frees the incoming link, but the write is then not on the critical path. It needs a new archive format |

## 2. A cell

**Roofline:** one round trip and one read, about 1 ms. **Cause:** `FlightLimit` keeps up to 50 ms in each node's incoming queue, and a cell passes such queues several times.

| A read, in 0.6.0 | Passes | Share of reads over 3 ms | Median, ms |
|---|---|---|---|
| Inside one shard | 1 | 62% | 14 |
| Its frame spans two shards (`PartReads::read_buffered`) | 3 | 27% | 44 |
| With a new connection | 4 or more | 4% | 22 to 200 |

| Trial | p50, ms | p99, ms | Second stall, s |
|---|---|---|---|
| 0.6.0 | 20, 18, 16 | 122, 138, 154 | 4.34 to 4.36 |
| Queues heed the marks that Cairn already sets | 2.8, 2.3, 2.6 | **28, 26, 28** | 4.33 to 4.34 |
| Connect, and fetch pages, at `open` | 16 | 84 | 4.42 |
| A queue of 8 ms | 15 | 87 | 4.37 |
| Those two | 13, 14 | 75, 83 | 4.34, 4.35 |
| The marks, and that `open` | 2.4 | **13** | 4.34 |
| The reader fetches spanning frames itself | 14 | 103, with reads of 660 | 4.32 |
| That, with that `open` and 8 ms | 12 | 57 | 4.33 |

The marks are DSCP 4 and 5, which switches usually treat as bulk. `traffic_of` matches them exactly, so both ends need the setting. The trial of `open` partly moves time out of the measurement; do that work in the background. A fixed 8 ms collapsed on real machines (`journal/crowded-links.md`), so apply it only while cells are read, and test it there.

Single reads of whole frames took up to 1 s. The likely cause is uploads, which take no turn on the outgoing link. The 23 ms on one disk and the real machines were not examined.

## 3. One node

`bench/roof.cpp` is a node with none of Cairn's code: 2,000 connections, the cipher and the checksum. Cairn's rows add the stand-in disk and a drained tenth. Both have 4 cores.

| | CPU s a GB, in | Out | Cores for 25 GB/s in |
|---|---|---|---|
| Roofline, bytes placed by a card | 0.13, 0.13, 0.13 | | 3 |
| Roofline, TCP | 0.32, 0.33, 0.31 | | 8 |
| 0.6.0 | 0.88, 0.88, 0.88 | 1.13, 1.14, 1.14 | 22 |
| Batches of 512 KiB | 0.78, 0.85; with a higher low-water mark 0.75, 0.82 | 0.97, 1.04; 0.88, 0.98 | 20 |
| Shards of 2 MiB | 0.62, 0.67 | 0.84, 0.82 | 16 |
| Shards of 262 KiB | 1.17 | 1.39 | |
| 128 connections | 0.80, 0.70 | 1.09, 1.08 | |
| The same without `go` | **1.00, 0.92** | | |
| Asio told of one thread; a larger `malloc` cache | 0.88; 0.93 | 1.12; 1.02 | |

A byte costs the node 2.3 cycles at 2.6 GHz, against 0.8, in three passes: the kernel's copy, the cipher and the checksum. None is needless. Joining the last two gained nothing. The sender takes 0.84 s a GB.

The sizes fit 0.56 s a GB plus **160 µs a shard**. A shard takes 20 system calls: 5.2 `recvmsg`, 3.4 `sendmsg`, 2.6 `futex`, 2.3 `getsockopt`, 2.2 `epoll_ctl`, and the disk's.

| `sendmsg` | Cipher | `recvmsg` | Disk threads | Own code and libc | Checksum | Other |
|---|---|---|---|---|---|---|
| 19% | 18% | 18% | 16% | 15% | 3% | 11% |

So credits in place of `go` are unlikely to pay. io_uring was not tried, as calls cost mostly their work. The lab's 6.9 GB/s need 6 cores. For 25 GB/s, first lift the limit of 16 in `network_threads`.

**RDMA: not without a card.** It could be built, and its logic tested: libfabric 1.17 and UCX 1.13 work here over TCP and shared memory. Its gain, memory registration and failures could not be tested. UCX's one-sided read gave 0.6 GB/s over TCP, and 39 over shared memory, which is a `memcpy`.

It does not fit behind `Stream`, which is a copied stream of bytes. Keep TCP for heads and trust, and add a path for bodies: the offer names a remote buffer, and the node reads it in place of `go`. That needs registered arenas, bodies sealed under an exported TLS key, a staging copy for borrowed memory, revoking access on withdrawal, safety across `fork`, and a new source of delays for `FlightLimit`. It saves 0.19 s a GB of the roofline, less than larger shards do.

## 4 and 5. The codec and fixed costs

Modelling from the first byte gained nothing clear. With 62 MB on each of 8 ranks, stalls were 3.54, 3.43 and 3.60, 3.10 s, against 3.49, 3.27 and 3.68, 3.62. Raw bytes need 5.0.

The real data has only one step. On a small Euler solver, also predicting from an earlier step saved 11% of the estimated bits at a distance of 1 step, 3% at 10, and nothing at 100 or 1,000. Do not build it.

A tiny version took 11.3 ms, with 4.4 in the commit. Two million blocks took 538 ms against 90, with 210 in the commit and 0.6 µs of a rank's CPU each. Nothing was tried for either, or for warming writers.
