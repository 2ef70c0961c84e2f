# Restarting from a distant archive

## The roofline

The archive gives a node 1.4 GB/s, with 100 ms for a request and 90 MB/s for a stream. A segment of 7 MiB waits 100 ms and then comes in 80, so 35 must be asked for at once, of which 16 are arriving.
That is 245 MiB if a request holds its memory from the start, and 112 MiB and the disk's queue if it takes it at the first byte. The fixed time is the index's pages, the first request and the last segment: about 0.5 s.

## Each change by itself

`bench/distant_archive.py --nodes 16 --rate-mb 1400 --only restart`: 3 GB, 12 readers, TLS between nodes, everything in memory, on an idle machine of 32 cores. The build made one node the owner of every
segment (`owner_of`). The last three rows each change one thing in c321faa with libcurl's buffers at 256 KiB. The ranges are of three runs in turn. "Middle" is from 20 to 80% of the bytes, and "over" is the time
beyond the 2.14 s that they need. Every run fetched 1.00 times the stored bytes.

| | Middle | Over, s | Nodes' CPU, s a GB |
|---|---|---|---|
| 128 MiB for fetches, as in 0.3.0; one run on a busy machine | 46% | 3.35 | 2.9 |
| 288 MiB, from a default `node_memory` of 1 GiB (4a19808) | 101 to 102% | 1.21 to 1.28 | 1.8 to 2.0 |
| **All changes** | **100 to 101%** | **0.53 to 0.59** | 1.9 to 2.1 |
| A node drops hints beyond 73 queued, as it did with 128 MiB, not 4,096 | 87 to 90% | 0.92 to 0.95 | 1.8 to 2.1 |
| A reader hints only what its consumption has earned, not 64 MiB more | 100 to 101% | 0.57 to 0.82 | 1.8 to 2.0 |
| HTTPS | 95 to 97% | 0.67 to 0.71 | 2.8 |

So the memory gave the rate, and the rest gave the fixed time. The CPU is 2.7 cores, or 3.9 with HTTPS, against a goal of 2.5.

- **The last ranks trailed** because a node dropped hints once its queue was long. The first readers got theirs in, and the others were left with their own 21 MiB. A queued hint costs no memory, so the limit is now a count.
  The queue serves the readers in turn.
- Three changes were not timed alone. The first read no longer goes to the archive by itself before the others follow (0.18 s by count). The window grows as bytes arrive, not as fetches end, by the rule of
  [the drain's](distant-drain.md#a-slow-archive). And a fetch takes its memory at its first byte, with room for the staged copy's header, which should let half the memory do.
- We expected the copy that this saves to show in the CPU time. It does not.
- Each HTTPS connection parsed all 144 authorities, since libcurl keeps them in the multi handle. One handle for all would need a thread that drives every request. So libcurl is given one parsed store (`authorities`).

## The first steps, in 0.3.0

With 100 ms a request and 90 MB/s a stream, `bench/distant_archive.py --only restart` gave 49 MB/s a node.
That is what eight streams carry. The bottlenecks, in the order met:

1. **Eight fetches a node.** They are now limited by bytes (now `node/transfer_window`): a quarter of `node_memory`, and
   what arrived in the last half second, but at least eight streams if memory allows.
2. **The write before the reply.** The readers now get the bytes first. The fetch stays known until its copy is on
   disk, or a reader who came in between would fetch it again.
3. **The reader's 21 MiB.** One reader could not pass 200 MB/s. It now tells the owners to stage the ranges beyond
   its window, twice what it consumed in the last second. A node ignores the hint unless the segment fits
   beside everything in its queue, since bytes that find no room would be fetched twice.
4. **The first window went one read at a time.** Each read asked the buffer, and the archive only when its turn
   came. When the first finds the version evicted, the others are now sent to the owners at once.
5. **`cairn stage` kept four orders a node under way.** It keeps 128, and the nodes set the pace.

### Options

Only the chosen design was built. The others were ruled out by arithmetic.

| Option | Why not |
|---|---|
| More threads | The memory would follow the segments' size. And on a slow archive a cell read would share the link with all of them |
| A larger window in the reader | 1.4 GB/s needs 150 to 270 MB, and a client has 64 MiB |
| The node reads the rest of the pack | It does not know what the reader wants, and a pack's segments have different owners |

### Figures

Four nodes with TLS and the default memory, disks in memory, 12 readers, 3 GB. Other work kept the load at 120 to 280 on
32 cores, so the new figures are bound by the processor. "Before" is e9cc77b. Every run fetched 1.00 times the stored bytes.

| Seconds | Before | After |
|---|---|---|
| The archive capped at 2.8 GB/s | 15.4 | 5.0 |
| The same with no latency and no cap on streams | | 4.7 |
| Capped at 2.8 GB/s, at a load of 40 | | 2.3 (47% of the rate, with the start-up) |
| Only the streams capped | 15.3, 15.5 | 2.9, 3.4, 3.3; at a load of 40, 2.1 |
| The same, one reader and 1 GB | 9.7 | 2.4 |
| 400 MB at 60 MB/s, no latency | 99% of the rate | 99% |

A node's peak memory rose from about 140 MiB to between 244 and 302. The goal, 90% of 1.4 GB/s a node, is not shown.

### Wrong guesses

- That segments have 8 MiB. On four nodes they have about 1 MiB, hence 41 requests a pack. The first window began
  at 64 MiB, which would have been 64 streams on a slow archive.
- That the capped runs measured Cairn. Taking the latency away hardly changed them, and taking the cap away did.
  The object service passes its link from thread to thread, which is probably slow on a crowded machine.

## Left

- Read-ahead sees one call. A program that reads a small block at a time gains nothing.
- Reading with no cluster is unchanged, and bound by the reader's window.

## The rules in full, as of 0.5.0

A segment's ID is also its place in the archive, so an evicted frame is one ranged request. Each segment
has an owner node, which makes that request once for all who wait, and only for bytes that it lacks. For a restart or a large read it fetches
the whole segment and keeps a staged copy, if unpersisted data leaves room. A node that is asked for the same
bytes many times sends the readers to their own contact nodes' caches.

A node that alone cannot use the archive refuses such work at once (`archive_watch`). A node replies before it writes the copy. It runs from 8 to 256 fetches by the rule of the drain's uploads (`transfer_window`). A fetch takes
its memory when its first byte comes. A reader's own memory cannot cover a distant archive's delay, so during a
large read it has the owners stage the segments that it will want next. They do so only if there is room. In a long pack, one node owns a *span* of 128 MiB, and
segments that wait in its queue share a request (`span_queue`). An owner that falls silent keeps its staging until the map or a broken connection says that it has gone.
