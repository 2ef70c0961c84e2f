# Restarting from a distant archive

## The problem

With 100 ms a request and 90 MB/s a stream, `bench/distant_archive.py --only restart` gave 49 MB/s a node.
That is what eight streams carry. The bottlenecks, in the order met:

1. **Eight fetches a node.** They are now limited by bytes (`node/fetch_window`): a quarter of `node_memory`, and
   what arrived in the last half second, but at least eight streams if memory allows.
2. **The write before the reply.** The readers now get the bytes first. The fetch stays known until its copy is on
   disk, or a reader who came in between would fetch it again.
3. **The reader's 21 MiB.** One reader could not pass 200 MB/s. It now tells the owners to stage the ranges beyond
   its window, twice what it consumed in the last second. A node ignores the hint unless the segment fits
   beside everything in its queue, since bytes that find no room would be fetched twice.
4. **The first window went one read at a time.** Each read asked the buffer, and the archive only when its turn
   came. When the first finds the version evicted, the others are now sent to the owners at once.
5. **`cairn stage` kept four orders a node under way.** It keeps 128, and the nodes set the pace.

## Options

Only the chosen design was built. The others were ruled out by arithmetic.

| Option | Why not |
|---|---|
| More threads | The memory would follow the segments' size. And on a slow archive a cell read would share the link with all of them |
| A larger window in the reader | 1.4 GB/s needs 150 to 270 MB, and a client has 64 MiB |
| The node reads the rest of the pack | It does not know what the reader wants, and a pack's segments have different owners |

## Figures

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

## Wrong guesses

- That segments have 8 MiB. On four nodes they have about 1 MiB, hence 41 requests a pack. The first window began
  at 64 MiB, which would have been 64 streams on a slow archive.
- That the capped runs measured Cairn. Taking the latency away hardly changed them, and taking the cap away did.
  The object service passes its link from thread to thread, which is probably slow on a crowded machine.

## Left

- With segments of 7 MiB, the default window of 128 MiB carries about 0.73 GB/s by arithmetic, and 1.4 GB/s needs a
  `node_memory` of 1 GiB. Taking the memory only when the first byte comes would halve that.
- The parts of `MemoryPlan` now add up to more than the whole. The earlier eight fetches could take the
  same 128 MiB, but outside the plan and whatever the budget.
- Read-ahead sees one call. A program that reads a small block at a time gains nothing.
- Reading with no cluster is unchanged, and bound by the reader's window.
