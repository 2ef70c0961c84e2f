# What one node takes in

## The problem

The example site needs 6.9 GB/s into each node. The aim was 13 GB/s on 12 cores with TLS, at 1.3 times the CPU time of
plain TCP and direct writes. No benchmark could load one node alone, so `bench/ingest.py` came first, with
`bench/floor.cpp` and `bench/replay.cpp`. **Both aims are missed.** One cap is gone, and the next is located but not explained.

Unless stated, figures are from an idle virtual machine of 32 cores, with variants run in turn. They are of a trial
build that took its settings from the environment. CPU is the nodes' seconds for each GB received. The first
run of a series is often an outlier, presumably as it pays for the machine's first use of its memory.

## First bottleneck: four network threads

They do the cipher, the checksum and the copy from the socket. One node on 12 cores, TLS, 2,000 connections, 6 GB, disk in memory:

| Threads | In, GB/s | Out, GB/s | CPU, in |
|---|---|---|---|
| 4 | 1.67, 2.85, 2.65, 2.96, 2.88, 2.55 | 2.35, 2.86, 2.52, 3.00, 2.64, 2.54 | 1.80 to 2.02, and 3.16 |
| 8, with 8 writes in flight | 3.17, 3.32, 3.43 | 4.12, 3.55, 3.52 | 2.06 to 2.16 |
| **12** | 3.51, 3.56, 3.62, 3.78, 3.21, 3.35 | 5.07, 4.84, 4.97, 5.29, 4.56, 5.05 | 1.96 to 2.15 |

More threads cost more where nodes share the cores. 16 nodes and 32 ranks, with 2 GiB on the disk and no TLS, and with 4 GB in memory and TLS:

| Threads a node | Disk: stall, s | CPU | Memory: stall, s | CPU |
|---|---|---|---|---|
| The floor | 0.76, 0.80, 1.03 | 0.79, 0.88, 0.96 | 1.25, 0.39, 0.43 | 7.27, 1.81, 1.95 |
| **2** | 1.08, 1.32, 1.24 | 2.06, 2.04, 1.98 | 0.93, 0.95, 0.95 | 3.21, 3.29, 3.29 |
| 4 | 0.96, 1.10, 1.30 | 3.90, 2.10, 2.16 | 1.37, 1.01, 0.96 | 6.22, 3.50, 3.34 |
| 16, with 8 writes in flight | 1.15, 1.17, 1.18 | 2.35, 2.48, 2.34 | 0.91, 1.06, 1.02 | 3.37, 3.74, 3.60 |

The stalls overlap, and the CPU time grows with the threads. So a node has one for each core that it may use, and the
nodes of a host divide them. The bound of 16 is only the most that was tried.

## Second bottleneck: a body takes 25 ms to arrive

With 12 threads the node takes in 3.5 GB/s and uses 7 of its cores. Without TLS it takes in 4.2 to 5.1 and uses about 6.
Timers in the node gave these means with TLS, while the link's window stood at or near its most, 128 MiB:

| A shard's stage | ms |
|---|---|
| From its turn until it has memory | 0 to 7 |
| From `go` until its last byte is read | 24 to 32 |
| From the store's queue until it is durable | 2 to 4, of which the write takes 0.3 |

| Guess | Trial | In, GB/s | Against |
|---|---|---|---|
| Four writes in flight are too few | 8, and 12 | 3.30 to 3.54, and 3.27 to 3.53 | 3.51 to 3.62 |
| TLS batches are too small | Reads of 256 KiB and writes of 512 | 3.79, 2.33, 3.73 | 3.78, 3.21, 3.35 |
| Memory is held until the sync | 512 MiB for bodies, no TLS | 4.38, 4.85, 4.18 | 2.11, 5.05, 4.15 |
| BBR paces idle connections | Reno, no TLS | 4.52, 4.73, 3.87 | The same |
| The low-water mark delays wake-ups | 8 KiB in place of 256, no TLS | 4.58, 4.88, 3.69 | The same |
| Too many connections, each of them cold | 200, no TLS | 4.32, 4.12, 3.85 | The same |

All six were wrong. Without TLS, eight writes in flight were slower than four: 2.98 to 3.60, with 512 MiB. A delayed
acknowledgement was suspected, since 128 MiB in 40 ms is 3.4 GB/s, but with 200 connections a body takes 7 ms and the rate is the same.
Two causes remain untested. The sender may be the limit, as its own CPU time was not recorded. Or turns may pile up at whichever
network thread shares a core with a write, while the others idle.

## The CPU time

On the disk it is 2.3 times the floor's. TLS adds about 0.7 s for the node alone. A profile of four nodes on the disk, with TLS, on a machine with a load of 130:

| Share | Where |
|---|---|
| 21% | OpenSSL. Release 3.0 did AES-128-GCM at 4.2 GB/s a core there, which alone is 0.24 s a GB |
| 18% | Cairn's own code and the C library apart from copies. No function of Cairn's has 0.4% |
| 11% | Receiving from sockets |
| 8% | Copies in user space |
| 8%, 5% | Writes, syncs |
| 7% | Sending `go` and the acknowledgement |
| 7%, 5% | Waiting for sockets, handing work to the store's threads |
| 3% | A young node's first use of its buffers |
| 2% | The one checksum pass |

Nothing stands out: most is paid for each shard, in wake-ups and cold caches. A timed group sync was built, which put a file's sync off for
up to 20 ms while writes to it went on. With writes of 2 MiB and one wake-up less for each body, it took 2.14, 2.10 and 1.99 s, against 2.10 and 2.16. It was
not kept. What is left to try changes the protocol: larger shards, and credits in place of a `go` for each.
