# What one node takes in, and gives out

The aim was 20 GB/s each way on 12 cores, at 0.5 CPU seconds a GB: with TLS and 2,000 connections, and on the way in while a
tenth as much is read for the drain. **It is missed by half.** A node takes in 9.7 GB/s where it took 4.1, and gives out 9.1
where it gave 6.5, both at 1.09 s a GB. It no longer waits for a lock: it uses 10 to 11 of its cores, so only cheaper bytes can raise the rate.

## The roofline

CPU is in seconds for a GB throughout. Timed alone on one core, the steps that cannot be avoided cost 0.29: receiving from TCP 0.20,
the cipher 0.06 and the checksum 0.03. A direct write adds 0.03 to 0.11. At 20 GB/s, 12 cores allow 0.6.

That roofline is too low for a whole node, whose bytes and connections are never in a cache, and which on loopback also pays for
waking the other end. These are the shares of a profile at commit 59c143e, which used 0.83 in and 0.79 out on a shared machine:

| Share of the node's CPU | In, with the drain's reads | Out |
|---|---|---|
| Receiving from TCP | 20% | 3% |
| Sending, with the loopback's delivery. In, that is `go`, the reply and the drained tenth | 17% | 47% |
| The cipher | 20% | 24% |
| The checksum | 5% | |
| **Those together** | **62%, or 0.51 s** | **74%, or 0.58 s** |
| The rest of the network threads' own code, with `malloc`. No function has 1.5% | 15% | 12% |
| Futex calls | 8% | 3% |
| The store's threads, with the stand-in | 10% | 9% |

So on this machine no change to the store reaches 0.5.

## How it is measured

`bench/ingest.py fast-tls --folder /dev/shm --bytes 20000000000` sends shards of 494 KiB from 20 other cores. No disk at hand is fast enough,
and tmpfs alone costs 0.43, so `bench/fast_disk.cpp` stands in. It takes 150 µs a MiB for each request and 100 µs for a sync, and has no limit on their sum.
It keeps only each shard's first and last page, so only those are compared; `one-tls` compares every byte on a real disk. The drained tenth is read
from the node, but the node uploads nothing. The next two tables are from an idle virtual machine of 32 cores: medians of three runs, with the rate's range.

| Build | In, GB/s | CPU | Out, GB/s | CPU |
|---|---|---|---|---|
| Before | 4.1 (3.7 to 4.4) | 1.70 | 6.5 (5.7 to 6.8) | 1.39 |
| Threads are woken after the store's lock is let go | 6.2 (6.2 to 6.7) | 1.56 | 6.4 (6.3 to 6.5) | 1.40 |
| **All below, and TLS records sealed in place** (commit e457944, six runs) | **9.7 (8.6 to 9.9)** | **1.09** | **9.1 (8.5 to 9.4)** | **1.09** |
| The same without TLS | 12.1 (11.7 to 12.2) | 0.82 | 11.1 (10.4 to 11.8) | 0.87 |

## Each change by itself

A trial build of e457944 switched one thing at a time. None moved the rate out by more than the noise.

| With one change undone | In, GB/s | CPU | Its gain | |
|---|---|---|---|---|
| Beside a write, only a full one starts | 8.2 (7.4 to 8.9) | 1.26 | 18% | Kept |
| Waking after the lock | 8.4 (8.2 to 8.8) | 1.14 | 16% | Kept |
| More than 4 MiB in flight for a fast disk | 9.3 (8.7 to 9.3) | 1.15 | 5%, within the noise | Kept: 4 MiB carry 20 GB/s only if a write takes 0.2 ms |
| `room()` without the lock | 9.5 (9.2 to 9.7) | 1.09 | 2%, within the noise | Kept: it spares each put three takes of the lock |
| A thread takes the job that it posts, with no wake-up | 9.7 (9.5 to 9.9) | 1.10 | None | Left in 59c143e |
| Closing a file after the lock | 9.5 (9.0 to 9.8) | 1.11 | None | Left in 59c143e |

| With one trial added | In, GB/s | CPU |
|---|---|---|
| Writes of 4 MiB, each in one call | 10.2 (9.9 to 10.4) | 1.03 |
| 16 writes in flight on 16 threads | 9.5 (9.5 to 9.5) | 1.12 |
| A time slice of 100 µs for the store's threads, so that they run at once when woken | 9.7 (9.3 to 9.7) | 1.09 |
| 10 network threads | 9.1 (8.9 to 9.5) | 1.10 |

Writes of 4 MiB gain 5%. They were not kept, because a slow disk would then get long records in pieces twice as large, ahead of small reads.

The pool's condition variable became a semaphore, because glibc 2.36 makes a signal wait for threads that were woken earlier and have
no core yet. It was timed only on a crowded machine, without TLS, in two pairs: 7.2 to 7.9 GB/s, and 8.5 to 9.8.

## A slow disk must not get more

A small read waits behind the writes in flight. So the allowance passes 4 MiB only while the bytes in flight, divided by a write's time, say that the disk
clears it in 2 ms. Growing on every quick write would not do: lone writes are quick on any disk, and a checkpoint would then begin with 16 MiB.
These are three pairs on a real disk, at a load of 65 to 155:

| | Before | After |
|---|---|---|
| `ingest.py one-tls`, 1.5 GB: in, GB/s | 1.7, 2.0, 2.0 | 2.1, 1.9, 2.6 |
| Its CPU | 1.60, 1.63, 1.60 | 1.09, 1.07, 0.93 |
| `disk_bench --record 494KiB`: a small read's p99, ms | 3.0, 3.1, 4.4 | 2.4, 2.0, 3.6 |
| `local.py read-field`, 16 nodes: a cell read during a checkpoint, p50, ms | 3.5, 4.0, 3.4 | 3.9, 4.5, 3.5 |
| Its p99, ms | 37, 28, 47 | 22, 35, 29 |

## Memory

`MemoryPlan`'s shares came to 128% of the budget, and fetches from a distant archive needed more still. Within 512 MiB, the caches or the shares for keys had to be halved.
So the default is 1 GiB, in which no share is smaller than it was. A node touches only what it uses. Ingest needs much less: on a shared machine, one run each,
budgets of 1 GiB, 256 MiB and 128 MiB gave 7.1, 7.2 and 5.7 GB/s. What a larger budget covers is computed, as a share divided by a delay.

## Wrong guesses, and what is left

- More writes in flight were expected to help. Alone they harm: 16 of 2 MiB took CPU from 0.73 to 0.87 without TLS, as every shard then got a write and a sync of its own.
  With the wait for a full write the same gave 0.65 (one run each, on a shared machine).
- Closing after the lock let a put be acknowledged before its file was handed on for sealing, so a stop just then left the file without a table. A damage test failed in about one run of four.
- A thread that writes does not also sync. That would save one wake-up a write, and saving the other one gained nothing.
- Each read still opens its file. `open`, `statx` and `close` are 2% of the CPU, which does not pay for a cache of descriptors that evictions must wait for.
- A shared machine hides gains under 20%: two runs of one build, 30 s apart, gave 5.8 and 6.9 GB/s there.
- With 200 connections a GB costs 14% less than with 2,000 (one run). Fewer messages for each shard, or larger shards, are what is left to try.
  Cubic was not tried, and no real network card.

## A later look, at 15 GB/s and at the floor

It changed nothing. The machine was shared, at a load of 4 to 30.

**One node.** 15 GB/s on 12 cores allow 0.8 s a GB. Three runs took in 7.6, 10.7 and 11.5 GB/s, at 0.95, 0.75 and 0.75. They gave out 7.7, 11.3 and 11.3, at 0.91, 0.73 and 0.73.
The first was on the idlest machine, where waking a core presumably costs most. So was this profile:

| Seconds for a GB | In | Out |
|---|---|---|
| TCP's copies and packets, the cipher and the checksum | 0.44 | 0.54 |
| Waking the other end, which a real card would spare the node | 0.17 | 0.14 |
| The network threads' own code, with `malloc` | 0.16 | 0.09 |
| Their waits and other wake-ups | 0.10 | 0.04 |
| The store's threads, with the stand-in | 0.15 | 0.12 |

The first two rows allow 20 GB/s in and 18 out, so **the aim lies within the roofline, and is missed.** The node keeps only 7 to 9 cores busy, and why is not known.
Its network threads are evenly loaded. The store's 8 threads for bulk work may be too few; that was not timed.

| Trial, two runs each | In, GB/s | CPU | Out, GB/s | CPU |
|---|---|---|---|---|
| None | 11.5, 10.7 | 0.75, 0.75 | 11.3, 11.3 | 0.73, 0.73 |
| Opening records in steps that prefetch their target | 9.5, 12.1 | 0.85, 0.81 | 11.8, 12.6 | 0.74, 0.73 |
| A low-water mark of 512 KiB | 12.5, 11.7 | 0.74, 0.75 | 11.2, 12.4 | 0.79, 0.74 |
| Cubic in place of BBR | 12.1, 12.4 | 0.75, 0.72 | 9.0, 8.9 | 0.89, 0.89 |
| An allowance of 8 ms of writes | 13.4, 11.8 | 0.71, 0.78 | 12.2, 11.4 | 0.68, 0.75 |
| `SCHED_BATCH` for the threads of the network and the store | 12.2, 11.6 | 0.73, 0.77 | 10.2, 11.0 | 0.70, 0.77 |

None saves CPU beyond the noise, and the larger allowance would delay small reads.

**16 nodes and 32 ranks, with random bytes in memory.** A GB of the user's costs the nodes 2.2 s and the ranks 0.9, which on 32 cores is 0.097 s. Later versions of 2 GB stall for
0.11 to 0.13 s a GB, so CPU is the bound. Of the 3.1, 1.8 cannot be avoided: tmpfs 0.81, sending 0.39, receiving 0.15, the cipher 0.29, and checksums and parity 0.17.
The rest is spread as above. With 3 GB the stall was 0.45 and 0.44 s, against the floor's 0.39 and 0.40, or 1.1 to 1.15 times. But that floor is a third slower for each GB than one
of 8 GB on another day, against which these stalls would be about 1.2 to 1.6 times. So the aim of 1.25 is not shown.

**Is a pass needless?** This is computed from the figures above, with no new run. A borrowed byte is read once for its checksum and parity, sealed, and copied into the socket. The node copies it out, opens it,
checks it and writes it. TLS or a promise needs each of these. `put` adds one copy, which `put_borrowed` spares. The floor makes only the kernel's three, and for 14 shards in place of 16: 1.35 / 1.14, or 1.18 s a GB.
So where both are bound by the same cores, the roofline is 1.81 / 1.18, or **1.5 times the floor, and 1.25 cannot be met with TLS.** Without the cipher it is 1.3. Lower ratios mean that the floor was bound by something else.

## The first attempt

The example site needs 6.9 GB/s into each node. The aim was 13 GB/s on 12 cores with TLS, at 1.3 times the CPU time of
plain TCP and direct writes. No benchmark could load one node alone, so `bench/ingest.py` came first, with
`bench/floor.cpp` and `bench/replay.cpp`. It missed both aims. It removed one cap and did not explain the next, which was the lock above.

Unless stated, figures are from an idle virtual machine of 32 cores, with variants run in turn. They are of a trial
build that took its settings from the environment. CPU is the nodes' seconds for each GB received. The first
run of a series is often an outlier, presumably as it pays for the machine's first use of its memory.

### First bottleneck: four network threads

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

### Second bottleneck: a body takes 25 ms to arrive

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

### Its CPU time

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
