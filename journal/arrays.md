# Finding an array's boxes, and their overlaps

## The problem

An array may have hundreds of millions of boxes of any shapes. A reader must find those of a region without listing
them, and the index build must notice two that overlap, though they come from different ranks, fall into different key
ranges, or one is the base's. No process may hold them all. What we have to build on is one sorted map, built in ranges.

## Options

The first idea was to list each box in the dyadic cubes of its own size, in Morton order, and find overlaps in one sweep.
Before building anything we thought of two more ways to do it by keys alone. Each has one quantity that must stay small,
so `array_bench tree` counts that for six decompositions of about a million boxes. These three were counted, not built.

| Boxes | Dyadic cubes: most boxes in one | A grid for each rounded shape: grids to ask | Sweep by start: most boxes open | Tree: pages for a cell, mean |
|---|---|---|---|---|
| Cubes of 32 | 1 | 1 | 1 | 8.0 |
| Cubes of 25 | 27 | 1 | 20,496 | 8.3 |
| Pencils | 1,000,000 | 1 | 262,144 | 6.8 |
| Slabs | 1,000,000 | 1 | 524,288 | 5.1 |
| Sides of 16 to 128 | 64 | 64 | 64 | 9.1 |
| Random cuts | 8,254 | 8,741 | 23,118 | 43.2 |

- **Dyadic cubes** are perfect for aligned cubes, but put all pencils or slabs into one list, and those are what every
  FFT code has. Listing by the shortest side instead would give a slab a million million entries.
- **A grid for each shape** copes with those, but an ordinary AMR level costs 64 lookups a cell, and overlaps between
  grids need a second pass anyway.
- **A sweep** needs memory for the boxes that straddle its front, which for pencils is a quarter of them, and those at a
  range's end must reach later ranges.
- **A packed tree of bounds** over the boxes in Morton order of their starts assumes nothing about shapes. It has one
  entry a box, so replacing or erasing a box on a base is the same as for a block. We built this.

The tree's price is depth: 8 pages for a first cell among a million boxes, where a block's key takes 2 or 3. With the upper
pages cached, a random cell among 110,592 boxes took 0.41 to 0.50 ms. And it needs a second step in the build, which reads
pages back, though only for an array that is split between ranges or has more boxes than one node of height 2.

Nodes are stored among the boxes, not in a table after them. A range can then write them as it goes and hand on one link
an array. A table would have sent one link for every 32 boxes to a single node.

## What did not work

Ordering boxes by their middle cell rather than their start is the usual advice for such trees, and we expected it to
fix the random cuts. The mean went from 43.2 pages to 45.2, though the worst of 1,000 searches fell from 125 to 80; for the
others the mean moved by 0.3 at most. (The random boxes differ from run to run.) The trouble there is long thin boxes in
all directions, whose bounds are wide wherever they sort. We kept the start, which is simpler.

## Frames: planes or bricks

A large box is cut into frames of whole rows or planes, as a block is. Cutting it into bricks would make slices alike in
all directions. Putting a cube of 256 as boxes of 32, one frame each, shows what that would give:

| Frames touched by | One box | Bricks of 32 |
|---|---|---|
| A slice across the slowest dimension | 2 | 64 |
| Across the middle one | 256 | 64 |
| Across the fastest | 512 | 64 |
| Bulk read into one allocation (453 MB, ms) | 180 (boxes of 192, each read in place) | 196 |

Bricks win for two slices in three, at about 9% of bulk speed, since no frame is then decoded in place. Restarts come before
analysis in the design's order, mesh codes' boxes are brick-sized already, and a writer that wants bricks can put them, so
a box stays whole. For codes with one huge box a rank and much slicing, this is the decision to look at again.

Staging was the trap in "at most twice the frames". A block read of more than two frames stages its whole 8 MiB segment,
which for three frames is ten times too much. Regions first staged at half a segment: that fetched up to 100 frames for 64,
and could pass twice with the index. They now stage at three quarters; `docs/arrays.md` has the result.

## Small boxes

Reading 110,592 boxes of 4 KiB took 1.37 to 1.40 times as long as the same blocks (three runs, idle machine). In a profile the
largest cost that blocks do not have was testing each region against all 32 children of each node, then allocation. Sifting
regions through groups of children, and two allocations fewer a box, gave 1.16, 1.20 and 1.46: probably better, but
within the noise, and still short of blocks. Boxes of 256 KiB read in 1.01 to 1.10 times the blocks' time.

Reading into the other order costs 1.4 times for boxes of 32³, and 2.1 to 2.4 for 192³. A frame of the latter holds less than a
plane, so no two of its cells are neighbours in the target; only decoding several frames before copying could help.

## AMReX's nodal boxes

Neighbouring nodal boxes share faces, which an array forbids, and their copies need not agree. Giving each shared node one
owner makes the array readable by coordinates, but a restart would then differ from the run that went on. So each box's
upper faces are also kept with its ghost cells, in a second array with a row a box. The row's order is defined by plain
loops, not by AMReX's box subtraction, whose order a later AMReX may change.

## The check for overlaps, and its cost

1. Each range of the index checks the boxes below each node of height 2 or less as it builds that, in memory: at most
   about 32,000 boxes. No range starts between a box and its extents.
2. The node that leads the build gets one link for each array of each range, and writes the `y` entries.
3. If an array has higher nodes, or parts in several ranges whose bounds meet, the nodes share out those parts. They walk
   two subtrees at a time in the stored index, and load only children whose bounds meet, through caches of fixed size.

From `array_bench tree`: a million boxes in three dimensions and 24 ranges, in memory, on one core of a busy AMD EPYC virtual
machine; one run, as of commit 513ac33. Pages are counted for a reader that has none yet, of 700 to 1,100 in all.

| Boxes | Build, µs a box | Step 3, µs a box | Pages to find a cell: mean | Most |
|---|---|---|---|---|
| Cubes of 32 | 0.82 | 0.17 | 8.0 | 11 |
| Cubes of 25 | 0.77 | 0.17 | 8.3 | 12 |
| Pencils | 0.67 | 0.09 | 6.8 | 9 |
| Slabs | 0.64 | 0.03 | 5.1 | 7 |
| Sides of 16 to 128, mixed (823,310 boxes) | 0.76 | 0.19 | 9.1 | 14 |
| Random cuts, with sides from 1 to a million | 3.07 | 6.56 | 43.2 | 125 |

## Rules that the user's manual leaves out

A box is stored in C or Fortran order, whichever its source is nearer, so nothing is transposed on the way in.
  It is compressed as a block of that shape is. Boxes of one array may differ in order.

If a read wants under a third of a frame, a node decodes it and sends only the cells. Whole frames come in a restart, from an archive alone, for
modelled data, and to a loop that keeps returning to them. From the
archive, a segment of which a read needs three quarters is fetched whole, and so is every segment in a restart.

In `history`, an open end is the bound in the last version that has the array. It exits 3 if no version has any of the cells.

`cairn read` works in pieces of 64 MiB. A history reads up to 128 versions at a time, and leaves out one that is pruned meanwhile.

## Figures that the guides had

From one 32-core AMD EPYC virtual machine that runs all six nodes and one client thread, as of commit a79cc03. Every cell is checked.

After `make all`, `bench/arrays/run.sh bulk` writes and reads a cube of doubles as boxes, and as blocks with `put` and `get_many`. Each
read has a new client. Milliseconds: the middle and range of three runs' medians, on an otherwise idle machine.

| | `--edge 384` (453 MB), boxes of 192³ | The same, 32³ | The same, 8³ | `--edge 64` (2 MB), 32³ |
|---|---|---|---|---|
| Write blocks | 275 (246–308) | 282 (276–289) | 761 (704–772) | 23 (23–29) |
| Write boxes | 271 (250–312) | 283 (262–310) | 816 (732–834) | 20 (20–24) |
| Write boxes with ghost cells | 262 (237–295) | 288 (250–368) | 800 (734–818) | 21 (20–25) |
| Read blocks | 196 (157–208) | 170 (162–173) | 285 (282–315) | 7.1 (7.0–8.6) |
| Read boxes | 180 (162–213) | 175 (167–187) | 379 (330–411) | 8.8 (8.8–11.1) |
| Read boxes with ghost cells | 199 (174–218) | 199 (181–214) | 488 (447–496) | 9.0 (8.6–11.3) |
| Read all as one region | 206 (184–245) | 196 (180–197) | 373 (341–382) | 9.2 (8.5–11.6) |
| Read into the other order | 425 (369–449) | 249 (236–251) | 449 (409–488) | 9.5 (9.4–12.0) |

So boxes of 256 KiB and more go about as fast as blocks. Boxes of 4 KiB read about a third slower, and a first read takes
about 2 ms more.

In the same runs, `run.sh cells --edge 384 --versions 100` read a random cell among 110,592 boxes in 0.41 to 0.50 ms
(p99 2.0 to 2.6 ms). A history of 100 versions took 97 to 111 ms, and a loop over as many 972 to 1,119 ms.

`run.sh frames --edge 256` reads regions of an evicted cube that does not compress. Each entry is the frames that the
region touches, then the archive's bytes read, index included, in frames:

| Region | One box of 256³ | Boxes of 64³ | Boxes of 32³ |
|---|---|---|---|
| A cell | 1, 1.00 | 1, 1.01 | 1, 1.01 |
| A line along the slowest dimension | 256, 256.0 | 32, 33.0 | 8, 8.0 |
| A slice across the slowest | 2, 2.00 | 16, 16.0 | 64, 64.0 |
| A slice across the middle one | 256, 256.0 | 128, 129.0 | 64, 66.0 |
| A slice across the fastest | 512, 512.0 | 128, 134.0 | 64, 64.0 |
| A cube of 85 | 170, 170.0 | 48, 50.0 | 64, 64.0 |

`bench/cells.py` reads from Python. Medians on a busy machine of 32 cores with six nodes:

| Read | Cairn | h5py on cached files |
|---|---|---|
| A random cell in boxes of 32³ doubles | 0.6 ms, and 0.5 kB received | |
| 100 cells in 30 versions of 128³ | 82 ms | 205 ms |
| A plane in those, by its direction | 29 to 66 ms | 32 to 52 ms |
| A cell in 1,000 evicted versions, with the archive 50 ms away | 1.1 s | |
