# Advice: forecasting the wait for room

## The problem

A job that knows a checkpoint would wait ten minutes can compute instead. The coordinator knew the room exactly,
but nothing about time: it heard only that a portion of a drain had ended, which at the [example site](../docs/admin/sizing.md)'s size is once in 962 s.

## Measuring the drain

| Source of the rate | Against it |
|---|---|
| Versions drained, over the time they took | No forecast until the first version has drained, which is when the second needs one |
| Each node's count of finished uploads | Uploads that share a link end together, so it moves in steps of several packs |
| Bytes as they are sent | An archive that takes every upload and then rejects it would look fast |

Only the third was built, with a failed try taking its bytes back and sending them again not counting as progress.
Idle time is left out, so the rate is there when the next checkpoint asks. Against an object service limited to
40 MB/s it read 33.2 at the first question, 36.7 at the second and 38.4 to 39.8 from then on.

Room returns a whole version at a time, so the forecast is a staircase: it walks the unpersisted versions, then the
open ones, until enough is free.

## What the forecast found in the drain

`bench/advice.py` asks, writes, and compares. Most forecasts were within 0.3 s at once, but some were far too short:
0.34 s for a wait of 6.45 s. We first suspected the compression ratio. The versions' times showed otherwise: one
of 232 MiB was persisted only 0.1 s before the next, of 239 MiB, which needs 6 s of the link.

The next version began to drain when three quarters of the portions before it were done. Packs go to portions by a
hash, so one portion has more. It then shared the link with all of the next version's uploads, and both ended
together. The buffer's room came back a version late, and writers waited for it.

We could have taught the forecast this. We changed the drain instead: the next version also waits until the last
half second's rate is below half of the usual, or less than 250 ms of sending is left. Where each node's own link is
the limit, the rate falls as portions end, so they should overlap as before; only a unit test covers that case.

Both designs ran side by side on a very busy machine (load 100 to 170 on 32 cores). First, 60 versions of 40 to
200 MiB on 4, 6 and 9 nodes, with 600 MiB of buffer and 10 MB/s, on seeds not used before:

| The next version starts | Waits | Median error | Within 1 s | Off by over 3 s | Wrong on whether it waits | Waited in all |
|---|---|---|---|---|---|---|
| At three quarters | 28 | 0.59 s | 16 | 6 | 3 | 225 s |
| When the link has room, too | 26 | 0.50 s | 22 | 3 | 1 | 235 s |

Then `cairn bench`, 10 versions of 200 MiB from 8 ranks, with 800 MiB and 50 MB/s, three times:

| The next version starts | Median stall, s | Worst stall, s |
|---|---|---|
| At three quarters | 3.79, 4.30, 4.06 | 7.76, 5.40, 8.62 |
| When the link has room, too | 4.07, 4.02, 4.03 | 5.71, 5.40, 4.61 |

The archive's rate sets the total either way. What is gained is the worst stall, and the forecast. An earlier
comparison seemed to halve the total wait (80 s to 42 s), but its two halves ran at different times, and a busier
machine makes its data more slowly.

## What it still gets wrong

Of the three large errors, one was a run's first version, which is assumed not to compress: 20.4 s forecast, 7.3 s
waited. The other two were consecutive versions on 9 nodes (0 for 8.6 s, and 2.1 for 14.1 s). The old design missed
the same two at the same time. Repeated alone, that seed was within 0.41 s, so we suspect that the load had a node
counted as down, but did not confirm it. Near a step of the staircase, any small error costs a whole version's drain.

## The rules in full, as of 0.5.0

| It assumes | From |
|---|---|
| Compression and parity | The worst compression and the best striping of the run's last three versions of 1 MiB or more that have no base. With none, no compression |
| Open versions | They commit at the size that they have claimed so far |
| Other runs | They have [their shares](../docs/admin/sharing.md). A version past a quota does not fit |
| Persisted data | It can be evicted. Once the drain has stalled and the archive [shows nothing](../docs/admin/archive-faults.md#eviction), only free room counts, and the wait is unknown |
| The drain's rate | Its last 20 s of work. It is unknown for a moment after a failover, and after 10 s without progress |

Of 26 waits with a median of 8.4 s, 22 were forecast to within 1 s, and the worst was 13 s off (`bench/advice.py DIR
--versions 20 --archive-rate 10MB/s --capacity-mib 600` on 4, 6 and 9 nodes of one busy 32-core machine). Room comes
back a whole version at a time, so a small error in the size can cost one version's drain.
