# Cells, thin regions and their histories

## The problem

An analyst wants a few cells from many versions. A tester (a model) found 100 cells, or a plane, in 30 versions 9 to 14 times slower than h5py on cached files. Three
things were wrong: a cell brought its whole frame of about 170 kB, `history` took one cell, and it read 16 versions at a time.

Figures are from `bench/cells.py`: six nodes with disks in memory, TLS and a Python reader on one machine of 32 cores, whose load was 15 before and 40 to 60 after. Trust the bytes; the times
favour the old code.

## What a cell fetches

The aim was 32 kB, with no data stored over 2% larger and no longer stall.

| Option | A cell | Stored bytes | Encoding | |
|---|---|---|---|---|
| Frames of 256 KiB | 132 to 206 kB | | | |
| 64 KiB | 39 to 51 kB | Four solvers up to 0.8% more, smooth waves 2 to 4% | Up to 19% slower | Misses both |
| 32 KiB | 14 to 25 kB | Solvers 0.5 to 2.6%, waves 4.5 to 9% | Up to 34% slower | Full links make every byte stall |
| 32 KiB only where a trial loses under 2% | 25 kB, or as before | Up to 2% | Slower still | Not built |
| Cubes of 16³ in place of slabs of 4 × 32² | 22 kB | By the count of cells at an edge, 0.43 of the slabs' loss | | Not built: it changes the order of a box's bytes |
| **The node decodes, and sends the cells** | **0.5 to 18 kB** | The same | The same | Kept |

`codec_bench` prints the first three rows. Short frames also put eight times as many lengths into the index, which is built during the stall, and do nothing for data that is
already stored, or for a slice across the fastest axis.

A node decodes a narrow frame in about the time that TLS takes to send it. So the call that cuts small blocks out of shared frames gained strides, and now takes any want of under a third of
a frame. The node checks the frame, and a second checksum covers the cells on their way. After any failure the reader fetches the frame as before.

| One version | kB before | After | Reader's CPU, ms | After | Nodes' CPU, ms | After | Median, ms | After |
|---|---|---|---|---|---|---|---|---|
| Boxes of 32³: cells anywhere | 173 | 0.5 | 0.35 | 0.21 | 0.52 | 0.59 | 0.63 | 0.57 |
| Cells by Zipf's law | 99 | 3.0 | 0.20 | 0.15 | 0.25 | 0.37 | 0.50 | 0.33 |
| Cells in a row | 4.4 | 6.5 | 0.03 | 0.04 | 0.01 | 0.07 | 0.02 | 0.02 |
| A line along the slowest axis | 1,155 | 20 | 1.6 | 0.9 | 2.3 | 3.5 | 1.3 | 2.7 |
| A slice across the fastest | 10,361 | 482 | 10.7 | 3.9 | 16 | 27 | 7.4 | 6.9 |
| Boxes of 100 × 240 × 130: such a line | 35,027 | 5.3 | 29 | 5.0 | 44 | 54 | 28 | 13 |
| Such a slice | 31,278 | 355 | 29 | 5.5 | 39 | 55 | 37 | 14 |
| Floats in boxes of 300 × 500: cells anywhere | 82 | 18 | 0.30 | 0.24 | 0.46 | 0.49 | 0.64 | 0.60 |

**What it does not save.** The node still reads the whole frame from its disk or from the archive, and gets from its neighbour the end of one that straddles two shards. Nodes
spend more CPU time than before on the same reads. Only shorter frames would mend those, and the stall comes first.

Restarts cut no cells, as their ranks have far more cores than the nodes. Nor are wide frames cut: decoding one takes 1 to 5 ms, which readers could then take from a node during a
checkpoint. A cell of such data still fetches its frame.

A loop over neighbouring cells must not pay a round trip for each, so a frame that is wanted again while the cache could have kept it is fetched whole. At the second touch, chance alone would do that for one
read in sixteen among 512 frames. It takes the third, which costs such a loop two more round trips a frame.

## Many versions

`history_many` returns one dense block of values, which Python takes without a copy. A list of samples would have cost an object for each cell. A block has one type, so a change of type is refused.

| 30 versions of 128³ doubles, median ms | Cairn | h5py, chunks of 32³ |
|---|---|---|
| One cell | 13 | 10 |
| 100 cells | 82 | 205 |
| A plane across the slowest, middle and fastest axis | 29, 39, 66 | 44, 32, 52 |
| The same, when a slip in counting a reply's bytes made every cut fall back on whole frames | 77, 85, 105 | 34, 50, 79 |

Cairn gets there on several cores: those rows take 3 to 7 times h5py's CPU time, most of it on the nodes. The slip gave right answers, so a test now counts bytes.

A cell in 1,000 evicted versions, 50 ms away, took 13.4 s and brought 159 MB to the reader. Each version needs its index and then its frame, so with 128 at once the floor is 8 × 2 × 50 ms = 0.8 s. It now takes
1.07 s and brings 0.85 MB. The changes were not timed apart: 128 versions at once, sharing one reader's memory; 128 loads of pages and 64 small fetches on a node, in place of 32 and 16; and fewer pages in a small index.
Threads were chosen over a pipeline of callbacks, as each version then takes the one path that knows every failure.

## A small version's way to the archive

The aim was 0.4 s at 100 ms, for 6 MB on 8 ranks. **It is missed: 0.83 s, from 1.33.**

| Round trip | Why it cannot start sooner |
|---|---|
| 1. `PUT` the packs | |
| 2. `HEAD` each | A server may acknowledge and not store |
| 3. The logging node looks for the packs, and at the log's end | Another node's archive may be another place |
| 4. Create the entry | It promises that the packs are there |
| 5. Read it back | The position may have been taken |
| 6. `PUT` the head; list the incarnations | A head must not be ahead of the log |
| 7. `HEAD` the head; `PUT` the record's copy | A superseded cluster must leave no copy |
| 8. `HEAD` the copy | |

Nine packs on one node went four at a time, in up to six round trips. Dealing three ranks to a node saves up to four. Writing the copy beside the head saves one. Every eighth entry
renames the head, and takes 1.03 s.

Packs, entry and copies must be written in that order, and each is read back, so the floor is six round trips. Steps 2 and 3 could overlap, and the listing could go beside step 5. The first needs a task that reports twice,
and the second must know which of several tries wrote the entry. Neither was built. Under four round trips, a version would count as persisted before its entry had been seen, or with
one object as its only record.

## What an independent test found

A tester (a model) compared 10,000 random slices, histories, loops of gets, queues and xarray selections with NumPy: seven types, three versions on bases, three threads. It did so with a node paused, killed, or damaged while
the archive was out; during an eviction and a prune; and from the archive alone. No value was wrong. A history fails in an outage or without a pack, and leaves out no version. It is right with as few as two threads to spare.

| The archive after a crash | The archive alone, and `recover` |
|---|---|
| An entry and its copy, but the head before them | Have the version |
| The same, and the entry lost too | Report a gap; `recover` keeps the version as unfit |
| A quarter of all writes lost, then every node killed | Have the newest version that was acknowledged, or a later one |

**Slices cost a writer more than before.** `bench/cells.py --only stall` writes 50 MB on 8 ranks beside eight threads that read slices across the fastest axis without a pause. These are the medians of three rounds, on a machine
whose load was five times its cores:

| Readers | Slices a second | Stall, ms |
|---|---|---|
| None | | 46, 50, 50 |
| Whole frames | 127 to 149 | 54, 67, 44 |
| The nodes cut | 286 to 354 | 100, 79, 64 |

A reader's own decoding used to hold it back. It now gets over twice as many slices, and each takes more of a node's time. A lower priority for the cutting threads was not tried: they hold a share of the memory for reads, so a starved one would delay others.

Once nodes cut, a reader's bytes no longer showed how many frames a slice touched, so the two tests of that read as a restart does.
