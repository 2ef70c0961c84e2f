# A writer's CPU

## The roofline

Seconds of one Zen 5 core for a GB of borrowed random bytes, with TLS, 14+2 parity and nodes on the loopback. The roofline is computed from each
step's best time in a loop of its own, on an idle core. The profiles are `perf`'s, of `cairn bench --ranks 8 --bytes 1GiB --block-size 4MiB --borrow`
on 8 cores, with 16 nodes in memory on other cores.

| Step | Roofline | Before, at a load of 60 | After, at a load of 38 |
|---|---|---|---|
| Copies | 0.05 | 0.22 | 0.00 |
| Checksums and parity | 0.14 | 0.27 | 0.13 |
| The codec's samples | 0 | 0.08 | 0.04 |
| The cipher, whose replacement is [another entry](tls-speed.md) | 0.08 | 0.73 | 0.15 |
| TCP, with the loopback's delivery and the waking of nodes | 0.19 | 0.56 | 0.46 to 0.59 |
| The rest | 0 | 0.29 | 0.13 |
| **All** | **0.46** | **2.15** | **0.91 to 1.04** |

Other work shared the cores' second threads and the memory throughout, and `perf` adds its own cost. Without it, in turn and at a load of 55 to 63,
0.3.0 took 1.29 to 1.52 s and this design **0.72 to 0.76**, over six versions each. In the busiest runs they took 2.2 and 1.2. The goal was 0.7.
Over half of what is left is the kernel's, and a real card would take the delivery away.

## The problem

A segment passed through memory for its copy, for its parity, for its shards' checksums and for the cipher, and each pass found the caches cold:
a segment is 7 MiB, and a core's own cache 1. `put` added another copy.

Parity cannot be built as frames are written, because a shard's length follows from the segment's final length. So the work moved the other way.
A segment is a list of parts (`segment_builder`), and a frame of 32 KiB or more that does not shrink is a reference to the caller's memory, or to `put`'s copy.
Sealing reads each part once, 16 KiB at a time, for its checksum and its share of the parity. The frames' and the shards' checksums are combined from
the parts'. Parity is a sum, so a frame's header, which holds the checksum, is added after its body. The stored bytes are the same as before.

## Each change by itself

| Change | How it was timed | Before | After |
|---|---|---|---|
| One pass and no copy | A loop over 600 MiB with no network, three passes, load 170 | 0.41 to 0.42 | 0.28 to 0.29 |
| In a block of noise, look for repeats in every eighth frame only | The same loop, with the copy | 0.41 to 0.42 | 0.22 to 0.26 |
| Both | The same loop | 0.41 to 0.42 | 0.16 |
| The cipher fetches its input a page ahead, between steps of 1.5 KiB | Its share in `perf` | 0.27 | 0.15 |
| | A loop of its own, with steps of 1 or 2 KiB. With cached input it takes 0.10 | 0.19 to 0.20 | 0.12 to 0.13 |

With the old cipher and a load of 60, the first three rows moved the whole only from 2.15 to 2.00. A borrowing rank's resident memory grows by
17 MiB, most of it code, in place of 55.

Ways to make the pass, in one process, four times each, on an otherwise quiet core:

| Way | s for a GB | |
|---|---|---|
| By columns: 16 KiB of each shard, checksums first | 0.085 to 0.098 | Built first, in f4f642c. It must gather tiles that span parts |
| The same, with 128 KiB | 0.074 to 0.078 | Up to 0.156 beside five others |
| The same, parity first | 0.095 to 0.114 | |
| **In the segment's order, adding to the parity** | 0.077 to 0.100 | Kept: as fast, and less code |
| Parity by our own GFNI loop, with prefetching | 0.061 to 0.080 | Not worth a kernel of our own |

## What sending from borrowed memory costs

A commit can end while a silent node has half a shard. So a withdrawn call goes on from a copy (`outbox`), and the writer announces no outcome until the last
reference to the memory is gone. `test_borrowed.py` makes the memory unreadable at that moment, with a node paused.

A program that changes borrowed memory too early used to store a mixture. It still can, if the change comes before the segment is sealed. After that the
node rejects the shard, and the writer names the cause.

## The effort

`best` saves 7% of the mesh's bytes (1.59 against 1.48), for 0.68 s a GB against 0.25. The old rule chose it while over half of the segments' memory was
in use. That also happens when cores are short, and it never holds for a version's first two segments, which are all that a rank of 19 MB has.
Now waiting for the nodes earns half as much time for compressing, and the balance carries over to the next version. [A rule from measured rates](effort.md) has since replaced that.

8 ranks write 400 MB of the Rayleigh-Taylor boxes. The stalls are in seconds, without the first version.

| Rule | On 2 cores: stall | Ratio | Behind 5 Gbit/s: stall | Ratio |
|---|---|---|---|---|
| Always `fast` | 0.22 to 0.27 | 1.483 | 0.53, 0.54 | 1.483 |
| Always `best` | 0.43 to 0.58 | 1.591 | | |
| By the backlog | 0.26 to 0.31 | 1.499 | 0.49 to 0.51 | 1.548 |
| Waiting earns twice its time | 0.27 to 0.28 | 1.521 | | |
| **Waiting earns half its time** | 0.22 to 0.26 | 1.487 | 0.48 to 0.51 | 1.562 to 1.577 |

The price: a rank with idle cores whose links take 0.5 to 1.4 GB/s could afford `best` throughout, and gets it only in part (computed).
The encoder itself is unchanged. A rank on a real host needs 125 MB/s of it.

## The first version, and crowded hosts

250 ranks of 19 MB on 8 cores, with `put`, cost 7.5 s a GB in their first version, at a load of 108, against 10.7 before. Later versions of 125 ranks cost 1.8 to 2.0.
Of the 7.5, **4.8 is the kernel clearing fresh pages**, and about 1 is handshakes and OpenSSL's start. Threads and timers take under 0.3.
This virtual machine must get each fresh page from its host, so real hardware should pay far less.

`put` must copy into fresh memory once, and now does so only once. With `put_borrowed`, the first version of 8 ranks costs 0.68 to 0.83 s a GB, as later ones do;
with `put`, 1.2 to 1.3 against 0.85.

Without huge pages, 125 ranks' first version cost 4.3 and 4.8 s a GB in place of 7.5 and 6.6, and the second the same as with them. Small pages probably come from
memory that the guest has used lately. That would be this machine's quirk, so huge pages stay, but for the spare arenas, where one mostly held a single buffer.

A smaller first segment would start the links a few milliseconds sooner (computed), for 16 more shards from every rank in every version. It was not built.

## The switches

| Switch | Workload | Off | On |
|---|---|---|---|
| `put_borrowed` | 8 ranks, random bytes: CPU s for a GB; MiB of memory | 0.83 to 0.90; 61 to 63 | 0.72 to 0.77; 17 |
| `commit_async`, with `memory_bytes` at 256 MiB | 4 ranks of 150 MB of mesh behind 8 Gbit/s: seconds blocked, of a stall of 0.5 | 0.43 to 0.46 with 64 MiB | 0.09 to 0.10; 0.26 in the first version |
| `memory_bytes` lowered to 8 MiB | The same: the stall | 0.49 to 0.51 | 0.97 to 1.04 |
| `threads` at 4 | One rank, 256 MiB of text, at a load of 90: GB/s | 0.20 to 0.23 | 0.29 to 0.36 |
| | The same with a smooth field | 1.3 to 2.2 | 1.2 to 1.8 |

## Wrong guesses

- An earlier trial left out the copy, saw no gain above the noise at a load of 200, and concluded that neither it nor joining the checksums mattered.
  Each is small beside a slow cipher. Together with the samples they are a quarter of a second.
- That the codec's samples were free. The look for repeats reads a quarter of a frame's cache lines, and was cheap only because the copy had just read them.
- That prefetching the next tiles between steps of parity would hide the misses. Four runs gave 8% less to 15% more. It pays in the cipher, and not beside a checksum.
- That `std::ranges::copy` of constant bytes is `memcpy`. With this standard library it is a loop of 16-byte moves. The encoder gained nothing from replacing it.
