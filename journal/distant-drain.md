# The drain to a distant archive

The archive gives a node 1.4 GB/s, with 100 ms for a request and 90 MB/s for a stream. The goals are 95% of that once under way, 0.6 s of fixed time, and 2.5 cores.

## The roofline

A pack of 37 MB takes 0.41 s to send and 0.1 s to be answered, so the rate needs 20 uploads that never wait for their bytes. One that holds a segment of 7 MiB
also waits for each, and 96 MiB hold only 13 of those. The fixed time is the requests in a row: 11 in 0.3.0. The CPU's floor is about 1.25 s a GB, for reading, two
ciphers and three passes through sockets.

## Each change by itself

`bench/distant_archive.py --nodes 16 --rate-mb 1400 --only drain`: 3 GB of random bytes, TLS between nodes, disks and archive in memory, on an idle machine of 32 cores.
So that one node meets the whole rate with segments of 7 MiB, the build gave the drain one share (`start_draining`). Each row takes one change back out of c321faa with
buffers of 256 KiB and no first `HEAD`. The ranges are of three runs in turn. "Middle" is from 20 to 80% of the bytes, and "over" is the time beyond the 2.14 s that they need.
CPU is that of all 16 nodes.

| | Middle | Over, s | CPU, s a GB | Peak, MiB |
|---|---|---|---|---|
| Before (4a19808) | 77% | 2.21 to 2.30 | 3.6 to 3.8 | 164 to 172 |
| **All changes** | **100%** | **0.99 to 1.12** | 3.4 to 3.6 | 126 to 130 |
| Whole segments in place of shards | 76 to 77% | 1.89 to 1.94 | 3.6 to 3.8 | 180 to 189 |
| A `HEAD` before each first upload | 100% | 1.23 to 1.27 | 3.4 | 133 |
| libcurl's buffers of 64 KiB | 100% | 0.99 to 1.00 | 3.5 to 3.6 | 121 to 124 |
| All changes, and HTTPS | 100% | 1.00 to 1.14 | 4.3 to 4.6 | 132 |

The log's entry went from eight round trips to five, which is 0.3 s by count; it was not timed alone. The rows above leave only about 0.1 s for it. The likely reason is that
starting with four uploads, and not with all that fit, costs the other 0.2 s.

**The rate is met. The fixed time and the CPU are not.** The second is 5 of the log's requests, the `PUT`, its `HEAD`, and about 0.3 s of starting and ending.
The CPU is 4.8 cores, or 6.2 with HTTPS. In a profile on a busy machine, 57% of it was on the shards' holders, and the upload's own `send` and `poll` were 12%. Switching and waking threads
were a quarter, the cipher a tenth. So it lies in the cost of each call between nodes. HTTPS adds 0.9, because libcurl uses OpenSSL's own cipher.

## Shards, not segments

| Design | Memory for 1.4 GB/s | Cost |
|---|---|---|
| Whole packs, with the CRC in a header (0.2.0) | Over 800 MB | It reached 12% |
| Packs of one segment | 400 MB | Four times the requests |
| A segment at a time, with the CRC in a trailer (0.3.0) | 150 MiB by count; a trial with 288 MiB gave 97% | The memory follows the segments' size |
| **A shard at a time** | 40 MiB | Frames cross shards, so they are checked in pieces (`FrameChecker`) |

Both of the last two are in `PackReader`, since a missing or damaged shard needs the whole segment anyway. So with a node down, a drain goes at the speed of the table's third row.
Shard by shard, each missing one would be rebuilt from 14 others that are also sent for their own sake.

Bytes leave only when their frame has passed. To send them at once and fail the upload would have been shorter, but would send a pack again for one bad shard.

## A slow archive

At 1 MB/s, four nodes opened 192 uploads. The sockets swallowed about 250 kB of each, nothing more was seen to move for 10 s, and all began again.

| 128 ranks, 1 MB/s | 0.3.0 | Now |
|---|---|---|
| 4 nodes, 40 MB | Not persisted after 110 s; 31 shares failed | 40.0 s; none |
| 16 nodes, 64 MB | | 64.3 s; none |

`TransferWindow` now counts the uploads as it does the fetches. Swallowed bytes must not count as progress, or each new upload would pay for the next.
The window alone cannot end the stall, since even one upload for each node is too many for some archive. So swallowed bytes also get the time that they need at 8 kB/s.
The stall would return below about 25 kB/s a node. The price is that a frozen archive fails an upload after 43 s, not 10.

A window that remembers its size between versions would save the start. It was not built: after the archive has slowed, it would open 64 uploads and stall once.

The first test of that allowance failed in the `HEAD`, because the upload had used up the patience. An acknowledged upload now renews it.

## Capped links

`bench/backlog.sh --bytes 500MB --versions 4 --period 5s` has 16 nodes with links of 25 MB/s, and an archive of 40 MB/s. 0.3.0 and 3717d29 ran at the same time, so this compares the releases, not only these changes.
The second row met a load of over 200, and shows little.

| | Median stall, s: 0.3.0 | Now | Worst lag, s: 0.3.0 | Now |
|---|---|---|---|---|
| One pair | 1.73 | 1.83 | 36.2 | 37.5 |
| Two more pairs | 7.9, 6.4 | 4.6, 5.0 | 47.3, 48.0 | 45.6, 46.6 |

Whether the first row's 3 to 6% are noise is not known. At loads of 160 to 345, the unchanged benchmark with four nodes and HTTPS reached only 76% in the drain and 45% in the restart.

## One way to upload

There were three: a CRC in a trailer, a CRC in a header, and a signed SHA-256. The second is gone. A server that takes no trailer gets what the log's entries get, at about 0.7 s a GB more.
One way for all is not to be had. A server that does not know trailers might store the framing, and one pass cannot put a checksum first. So trailers are used only after the server has
repeated the CRC of one.

A held version used to gather its first segments, and so took memory from the older one. Shards come in a millisecond, so it now simply waits.

## Left

- The log's five round trips are: the looks, the `PUT`, reading it back, the head beside the second listing, and the head's `HEAD`. To write the head beside the reading would save one, but
  a lost write would then leave a head ahead of the log. To make the looks during the uploads would save another, and needs a task of its own.
- The `HEAD` after a pack is what catches a server that acknowledges and does not store.
- `TCP_NOTSENT_LOWAT` of 2 MiB saved a tenth of the CPU in one busy run. It would hide eight times as many bytes from the test for a stall.
- Beside checkpoints the drain gets a sixteenth of the link. An open upload now waits for a shard, not a segment, so AWS's 20 s of idleness need a link 14 times slower than before. This was not staged.

## A wrong guess

The link's window for background work grows only with writers' round trips, so on an idle link it may allow one shard at a time. We let it grow to what the drain had pulled in the
last 8 ms. That gave 39, 87 and 75%, against 96, 102 and 84%, and was not committed. Loopback has no distance, so try it again on real links.
