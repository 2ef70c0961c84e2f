# Keeping the archive full

## The problem

With a buffer of two versions and an archive that is behind, a cycle lasts a version's stored bytes over the archive's rate. Whatever the drain wastes, the job waits. [A study](study-data-path.md#1-the-loop)
found that 0.6.0 used 0.93 of the rate with large packs and 0.86 with small ones, and a tester (a model) saw cycles two to six times as long beside readers, dead nodes or a distant archive.

Figures are from `bench/capped_loop.sh`: 8 nodes with links of 100 MB/s and TLS, 1.2 GB of random bytes, and an archive of 107 MB/s that is 100 ms away. A version needs 11.2 s.
They were taken on a 32-core machine under a load of 90 to 190, at real-time priority (`chrt --rr 1`). Without that priority, the same build used 0.986, and 0.958 with seven clusters at once on an idle machine.
Each figure is one run of three or four full cycles. "Old" is 0830dd1e. Small packs, of about 1 MB as on real machines, came from a local switch that ended a pack after each segment, and `--client-memory 32MiB`.

| | Old | Now | Goal |
|---|---|---|---|
| Large packs: the rate used; a cycle, s | 0.913; 12.3 | 0.997, 0.999, 0.999; 11.2 to 11.3 | 0.99 |
| Small packs | 0.86 in the study | 0.990, 0.998, 0.998 | 0.99 |
| The worst stall over the median, from the fourth version on | 1.02 | 1.00 to 1.04; with small packs 1.05 to 1.12 | 1.15 |
| The third, which waits for the first drain, s | 14.3 | 13.2 to 13.5; with small packs 15.0 to 16.5 | |
| A cycle over 11.2 s, beside 8 readers of whole versions | 6 by the tester | 1.11 | 1.15 |
| Beside 64 readers of cells | 2 by the tester | 1.11 | 1.15 |
| With an archive 1.2 s away | 1.29; 2.4 to 3 by the tester | 1.15, 1.19; **with small packs 1.5** | 1.2 |
| Two of 16 nodes down (`BYTES=600000000`, over 5.6 s) | 1.15 | 1.22, 1.22 | 1.3 |
| Two of 8 down | | **2.7**, without the priority | 1.3 |
| 2,000 finished runs hold the room: the first two stalls, s | 1.73 and 2.19 | **0.83 and 0.35; 0.92 and 0.31** | Twice 0.07 |

## The link

Beside a checkpoint the drain got a sixteenth of a link, and nothing in the lull after it. The trial favoured all background work on the receiving link for 2 s at a time. That also favoured repair, and left the holders' links and disks alone.
An overdue drain is now a priority of its own, which travels with each read. It has a window to itself, so it takes at most half of a full link and cannot starve writers when the archive is fast.
A write beside it takes 2.6 s in place of 2.25. So it applies only while the node is a third full of unpersisted data. By itself it gave 0.949, without the priority.

## The change of versions

The next version was held until three quarters of the shares were *done*, which is two round trips after their last byte: 0.2 s of idleness, or 2.4 s with the distant archive. It is now released by the bytes that are left.

| Released with so much left | Large packs: the rate used; later stalls, s | Small packs |
|---|---|---|
| **0.2 s** | 0.999; 10.7 to 11.7 | 0.977, 0.991; 9.2 to 13.6 |
| 0.4 s | 0.998; 10.7 to 11.7 | 0.949; 10.3 to 11.9 |
| 0.6 s, with a node's first uploads 0.3 s apart | 0.998; 10.6 to 11.7 | |
| 0.2 s, and at least 8 uploads a node | | 0.962, 0.989; 9.8 to 13.8 |
| 0.2 s, and at least 16 | | 0.999; 11.0 to 11.4 |

My wrong guess was that small packs needed an earlier start, or a window that outlasts the change. The fault lay before that. A node's window follows its own rate, and the archive shares its rate among uploads, so whoever is ahead gets further ahead.
The last node then ends seconds after the rest, with too few uploads to fill the link, and is crowded out once the next version starts. Sixteen uploads cured it only because no window grew beyond that.

A fixed 16 would stall a very slow archive. So the coordinator tells each node its part of the measured rate, and the window is at least a second of that, or four round trips. It does so only during a backlog, when the measure is fresh.
A first version has no measure, which is why the third stall is still long with small packs.

The window also took any delay over 0.5 s for a low rate, so by count small packs to a distant archive fell to four uploads. It now allows for the time of the `HEAD` that confirms each upload.

## Readers

The stand-in caps both directions together, and shares the rate among requests. In a smaller loop (300 MB, 54 MB/s), eight readers left the drain 0.30 of it, and 64 readers of cells 0.55.
One stall there was 96 s. Nothing was uploaded for a minute of it, which fits this reading of the code: the readers' versions were restart points of finished runs, their copies may take the room ahead, and to evict one copy read its whole version back.

| Option | Verdict |
|---|---|
| Fewer streams for readers | One a node is still a fifth of the rate, and a cell's 100 ms of waiting would count as use |
| Each node earns reads by its own uploads | A node with no share, or that has ended it, would not limit its readers at all |
| **The coordinator names a rate, an eighth of the drain's** | Chosen. Cells and segments have a line each, so a light reader never waits |

Such readers' copies now leave the room ahead alone, and a read-back skips the segments of which no node has anything. Copies from before the job still cost it once: the second stall was 6.3 and 6.8 s in place of 2.6.

**The cost is the readers'.** The eight get 9 MB/s together, and wait 6.7 s for a block of 8 MiB. The 64 read 64 cells a second, in 0.15 s at the median and 6.6 s at worst.
On an archive whose reads and writes do not compete, that limit gains nothing. Nothing here can tell the two kinds apart.

## Restart points that must go

If two versions do not fit, the newer needs the room of the older, which is still the restart point and is first read back. On a shared cap that is a second drain, whenever it is done. So starting it sooner cannot help there.

With two of 16 nodes down, two versions just fit. Stripes that leave spares made them not fit, and the cycle was 12.7 s. Stripes now have the full width if the run's last version takes 50 to 58% of the limit.
What remains is that the next version cannot commit until the log has the one before, so the archive idles for 1.2 s.

With two of 8 down, about two fifths of the older version must go, and all of it was read. [Only that part is read now](evidence.md#reading-only-what-must-go). These were the first thoughts on it:

- A bound on the offsets to read fails, by argument, if a host's ranks take turns: the first files then hold some ranks' whole streams.
- A node that compares only its own shards is unsafe. A mend cannot join the shards that are left with ranges of a rotten pack.
- What should work is that a node names the segments of its next files, and one table keeps which have been read and when. That changes the guard of last copies in the store, the node and the coordinator at once.

## Finished runs

A node asked about 16 to 62 versions at a time, and a check counted 8 MiB of memory for each pack, so two were read at once. The question now grows with what has just been evicted, up to 1,024, and a pack counts its longest segment.
The two were not timed apart. Without the priority, the old first stall was 32 s under a load of 150.

The stall still holds a look and a read for each run. To take those off its path, either a read would have to count for hours, or recent restart points would have to go before any writer needs their room. Each gives up a guard, so neither was done.

## What stands in the way

- **A distant archive.** From a version's last byte to the next one's first, the buffer's room waits for about ten round trips in a row: the upload's two, the log's five, the look and the start. Two versions hide one drain's time of that, and no more.
  The next uploads also start a round trip late, since the coordinator does not know that distance.
- **Small packs there** begin and end in waves, and the first version's window takes 8 s to grow.
