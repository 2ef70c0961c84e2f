# Tuning on one machine

`bench/local.py` measures every goal. Unless said otherwise, figures here are single runs of it on an idle
32-core EPYC virtual machine, with 16 nodes on one disk and versions of 2 GiB.
[The tables](figures-local.md) have the comparison with `baseline`.

## Memory: spares by size, or one arena

A writer rose to 90 MiB on a budget of 64. `Buffer` kept up to 64 MiB of freed buffers by size class, on top of
the budgets. The same 64 MiB was too little for an asynchronous commit, whose copies were faulted in again for
every version.

Telling the spare list each budget was considered and not built: sizes that never match would still be freed
and faulted in. Now large buffers take the lowest gap of an arena, so any freed bytes serve any size, and the
touched pages follow the peak of use with no limit to set. Huge pages make the first touch cheaper.

The guess was that this would be enough, but a writer still reached 65.6 MiB: small buffers nibble the gaps that
7 MiB segments leave. The share of the budget that is held back went from 8 to 12 and then to 16 MiB. It came out
of the queue of copies, which a synchronous put hardly needs. Writers of 32 MiB each now peak at 53 MiB.

## The asynchronous copy

With its memory reused, `put` still took 0.110 s against a memcpy's 0.039 s. It copies a MiB at a time, too little
for the C library to write around the caches. Copying 256 MiB on a busy machine, by CPU time, twice:

| Copy | GB/s |
|---|---|
| One memcpy | 6.4, 4.9 |
| A memcpy for each MiB | 6.3, 5.7 |
| Non-temporal stores | 10.2, 7.7 |
| **The same, prefetching 2 KiB ahead** | 10.0, 10.7 |

They are used only behind a long queue. In a short one the packer finds the copy in the cache. With 1 GiB, `put` now
takes 51 to 55 ms against a memcpy's 36 to 41.

## Cell reads behind writes

The store's 4 MiB of writes in flight had been chosen with one node on the disk. Sixteen queue 64 MiB, which at
the disk's rate is 22 ms, and the median cell read took 19 ms. The read's priority ends at the device.

A smaller fixed depth would slow a disk that needs depth, and so would backing off whenever readers are slow.
`Throttle` backs off only when readers are about and writes take three times their idle time, which shows that the
depth buys nothing. With 1 GiB the median is now 4 to 6 ms and the p99 27 to 38 ms, against `baseline`'s 12 to 16
and 56 to 112. Its cost to a stall with readers has not been measured.

The profile also showed `pread` during a pure write. It was the scrub: 32 MiB/s a node is 512 MiB/s on a shared
disk. It now gives way to checkpoints and restarts.

## Effort

The packer compressed harder whenever two segments were in flight. On 6 nodes, 13 fit in memory, and latency
alone keeps two in flight. The test is now that half of the memory for segments is taken. It needs no measure of
the CPU: a packer that cannot keep up lets the backlog shrink.

That left a lone `cairn put` of a program file at about 200 MB/s of CPU time, nearly all in zstd, beside an idle
disk. Storing such data raw would be quickest, but would make the drain 2.6 times longer. Instead a lone process
may share a block's frames among threads (`Crew`). Ranks keep one thread, as their other cores are taken.

## Reads

| Gap | Cause | Change |
|---|---|---|
| A shuffled `get_many` | It was planned 65,536 reads at a time, and each part fetched nearly every shared frame | One plan, at 32 bytes a read, looked up in key order |
| A loop of small gets | A fetch and a decode for each | The last 2 MiB of frames that were read in part are kept |
| `stream` | Nothing was fetched while the sink ran | Frames go to the sink one by one, behind the window of fetches |
| Listing a million keys, 0.94 s | About a thousand round trips for pages, one after another | A walk starts the next 8 pages |

## A slower persist

`cairn persist` straight after a `put` of 1 GiB took 1.1 s at e5e4f34, against `baseline`'s 0.55. The first guess was
that the faster `put` stores more bytes, but both store the same. The next were the drain's lull after a write, gathering
one pack at a time, and the first touch of huge pages. Each was switched off in turn, at 3159677 on an idle machine: three
new clusters of 6 nodes, with two versions each.

| Build | Median, s | Range |
|---|---|---|
| `baseline` | 0.44 | 0.37 to 0.78 |
| Unchanged | 0.55 | 0.37 to 0.71 |
| No lull | 0.50 | 0.43 to 0.60 |
| Packs gathered side by side | 0.63 | 0.50 to 0.78 |
| No huge pages | 0.61 | 0.49 to 0.81 |
| **No limit on the drain's reads in flight** | 0.37 | 0.32 to 0.38 |

So it is the link's window. It starts at 192 KiB, under one shard, and only writers' turns give it the delays by which it
grows; presumably a lone writer leaves it small. The rest of the 1.1 s had gone by then, probably with the fixed
[lull of 250 ms](link-scheduling.md#what-failed).

The limit stays, as it keeps the drain from queueing ahead of everything else on a slow link. Letting the drain's own reads
grow the window would need a measure of their delay without the other node's disk, and was not built.

## Left alone

A node's CPU time is spread thin: 16% copying from sockets, 7% checksums, and 28% in the kernel's switching and
waking of threads. A shard passes a network thread, a writing thread, a syncing thread and the network thread
again, and takes a turn on the link first. Larger shards would spread that cost, but a segment's 8 MiB allow only
585 KiB at k = 14.

A command starts in about 17 ms, nine tenths of it in the loader and the kernel, for 40 shared libraries.

## An earlier comparison with `baseline`

The same command as in [the tables](figures-local.md#against-baseline), when a memcpy was slower.

| Figure | `baseline` | fba3bda |
|---|---|---|
| Stall, random bytes, s | 0.62, 0.75, 0.83 | 0.52, 0.61, 0.66 |
| Client memory, MiB | 77, 81, 78 | 55, 55, 55 |
| Client CPU, s/GB | 3.5, 3.6, 3.6 | 2.8, 2.9, 2.8 |
| Node CPU, s/GB | 2.5, 2.7, 2.7 | 2.4, 2.6, 2.4 |
| Blocked, ms (memcpy: 37 to 53) | 118, 113, 119 | 53, 56, 53 |
| A tiny version, ms | 22, 21, 24 | 27, 26, 30: worse |
| Cell read p50, ms | 15.3, 14.9, 16.0 | 4.7, 5.4, 3.7 |
| Cell read p99, ms | 80, 91, 93 | 32, 36, 37 |
| Restart from the buffer, s | 0.43, 0.47, 0.44 | 0.39, 0.38, 0.36 |
| `cairn put` of 1 GiB, s | 4.14, 4.42, 4.59 | 1.20, 1.22, 1.17 |
| `cairn persist` straight after it, s | 0.56, 0.57, 0.49 | 0.62, 0.61, 0.59: worse |
| `cairn get` of 1 GiB, s | 1.54, 1.59, 1.45 | 0.52, 0.54, 0.53 |

## Huge pages in a virtual machine

At 6692568 a first `commit_async` blocked for 41, 216 and 220 ms, and in four later runs for about 350, where `baseline` kept to 125. Nothing on that path had changed since it took
about 100. A program that only maps 1 GiB and fills it gave this, three times each:

| Pages | First touch, s | Second, s |
|---|---|---|
| Huge | 2.93 to 3.04 | 0.03 |
| Small | 0.49 to 0.53 | 0.03 to 0.04 |

This guest reports free blocks of 2 MiB to its host, so presumably a new huge page has to come back from there, while small ones are found among the scraps. We had written
that huge pages make the first touch cheaper, and here that is false. The arena keeps them: the cost is paid once for each page of a client's budget, and we expect the opposite
on a lab's own hardware, though we have none to measure.

A later test bore that out. It ran on a new machine of the same kind, which does not give memory back to its host: `bench/local.py --bytes 1073741824 async random`, five times, in turn
with `baseline`. The same programs also ran with huge pages switched off for the process.

| 61c30de | Blocked, ms | The first version, ms | Stall of `async`, s | Stall of `random`, s |
|---|---|---|---|---|
| Huge pages | 95, 47, 47, 50, 49 | 368, 74, 71, 103, 98 | 0.46 to 0.53 | 0.65 to 0.82 |
| Small pages | 49, 52, 53, 48, 52 | 129, 137, 143, 157, 130 | 0.54 to 0.58 | 0.66 to 0.80 |

Only the first run paid for memory that the machine had never had. After it, huge pages took a quarter to a half off the first version's time.
