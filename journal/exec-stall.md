# The stall of an unchanged program

The goal is 1.15 times the stall of the library's own calls. It was 1.1 to 1.75 on a busy machine.

A rank is a pipeline of three threads, so its stall is that of the slowest, plus the steps before the first byte and after the last. For 64 MiB with TLS, the library's calls take about 5 ms of the
program's thread, 35 of the packer's and 32 of the network's. So the packer's extra work counts in full, and the program's only where no core is spare.

| Extra, by `perf` | Thread | ms for 64 MiB, before | Change | After |
|---|---|---|---|---|
| The search for the grid of each untyped frame | Packer | 8.5 | Its rows and planes stand for up to 15 more frames, while three samples cost the same | 2.3 |
| The digest of each write | Program | 5 to 6.6 | ISA-L's CRC-64 for XXH3, a MiB at a time, just after its copy | 1.6 to 2.5 |
| Folding rows of 1 KiB | Program | 3.4 | In place | Under 1.4 |
| Copying small writes into the log's block | Program | 4 to 7 | None | |
| Checking the pages of a file in rows | Program, at the end | 3 to 4 | None. The last MiB are packed meanwhile | |
| A copy of the communicator at each open | All, at the start | Not measured alone | Gone for a file of all ranks | |

From `MPI_File_open` to the first write took 4 to 14 ms, with that copy. The census and the exchange of extents take under 1 ms.

With the search reused, the fast codec's ratios on files of AMReX and LAMMPS, and on a mix of those, changed by under 0.4%.

On an idle machine, three runs of `bench/exec.sh DIR stall` gave 1.02, 0.97 and 1.05 for blocks, 1.08, 0.99 and 1.06 for rows, and 1.10, 1.01 and 1.05 for `ofstream`.

## What failed

- The benchmark first showed 1.05 for every case. Its buffer had been made smaller, so all waited for an archive of 100 MB/s.
- Reusing the elements' width and alignment too saved another 0.8 ms, and took AMReX's ratio from 1.85 to 1.36. A text header before each box shifts the alignment, and a
  guess from a frame with two of them is equally poor for all that follow, so it stood.
- Samples without the planes let rows of 2 in planes of 30 stand for a mesh of 47.

## Where the links are the limit

With links of 25 MB/s, the library's typed blocks get the modelled codec and shrink 2.01 times. The same bytes as files shrank 1.69 to 1.84 times, and stalled 1.23 to 1.37 times as long
(one checkpoint each, at a load of 55, which takes the better narrow codec away too). So both goals were missed there.

The packer was made to guess a group of floats from the survey's grid. That is in the history, and was taken out again. At the best effort:

| File | Narrow | With guessed groups |
|---|---|---|
| The benchmark's | 1.84 | 2.00 |
| AMReX, boxes of 16 and of 64 | 1.40, 1.95 | 1.40, 1.95 |
| Athena++ | 4.06 | 3.84 |
| LAMMPS | 2.06 | 2.10 |

It took about three times the CPU, and would have met the goal only for made-up data. Real files need their boxes' bounds, which the program's calls give.

### Shapes from the calls' bounds

The log notes where a large call, or a run of equal ones, starts and ends. While the packer has time to model, it cuts the log there, guesses each stretch's shape, and packs it as a typed block, neighbours included.
The frames are then given to the log's blocks, so the format is the same. Otherwise pieces pass uncut. A guess takes 0.1 to 1 ms for 0.3 to 6 MB. The narrow codecs still make their own guess, and a wrong shape loses to them.

These calls were replayed into a cluster at the best effort, and read back. The search was tuned on the same data, so other programs may do worse.

| | Before | Now | As typed blocks |
|---|---|---|---|
| A checkpoint of AMReX's Rayleigh-Taylor, step 40 | 1.958 | 2.453 | 2.514 |
| Its step 0, which is nearly constant | 23.91 | 23.89 | 39.69 |
| Athena++'s blast, step 120 | 5.225 | 5.289 | 5.295 |
| LAMMPS, 42,592 atoms | 2.050 | 2.119 | 2.119 |
| Rayleigh-Taylor's boxes, each behind a header | 1.495 | 2.219 | 2.219 |
| The same, a call for each variable | 1.581 | 2.184 | 2.219 |
| The same, with a cell's variables together | 1.419 | 2.064 | 2.118 |
| The same in float32 | 2.227 | 3.354 | 3.358 |
| Athena++'s turbulence; Dedalus | 1.269; 1.315 | 1.331; 1.470 | 1.331; 1.470 |
| Meep, with record marks around each variable | 1.293 | 2.948 | 2.973 |
| Rayleigh-Taylor's boxes, all in calls of 8 KiB | 1.581 | 1.597 | 2.219 |
| A text table; a program's code, in calls of 100 to 300 kB | 2.734; 2.290 | 2.741; 2.260 | |

AMReX itself, under a `cairn exec` that was built with the best effort, gave 2.45, and the same files as without Cairn. At a load of 200 the default gave 1.72, since a crowded writer does not model.

On an idle machine with links of 25 MB/s, the default effort then gave the benchmark's files 1.94 to 1.97, against 2.02. In three runs, blocks stalled 1.09, 1.07 and 1.07 times as long as the library's calls,
rows 1.14, 1.07 and 1.03, and the stream 1.07, 1.03 and 1.03. With no cap all lay from 1.01 to 1.11, where they had lain from 0.97 to 1.10 before the guess.

What failed:

- The cheapest distance is not the row. In smooth data any short one is cheap, so a row must be cheaper than half of itself. Then diagonals won (35 for 36), until a jump at each row's start counted.
- Three planes could look better than one. In Meep's first variable, that cost 15%. A multiple must now win by a margin.
- A mark between two variables parted them, and equal arrays of 110 kB fell from 2.40 to 1.46. Such a mark is now stored out of turn, which gives 30.

## Against a slow file system

`bench/exec.sh DIR slow` caps a bindfs mount at a tenth of the rate at which the library's calls save. At a load of 45, that was 253 MB/s, and files took 7.3 times as long as `cairn exec`
in blocks, 6.4 in rows and 12.4 by `ofstream`.

## Between checkpoints

A meeting takes a small allreduce of 4 ranks from 2.1 to 4.5 µs. At a load of 20, LAMMPS took 1.61 s (1.55 to 1.86 in 6 runs) under `cairn exec`, and 1.54 (1.50 to 1.89) without.
That is too noisy to show the goal of 1%, or its miss.

## Figures that the guides had

`bench/exec.sh` compares the stall and the compression with those of the library's own calls and of a slow file system, and times a solver between checkpoints.
These are three runs on one virtual machine of 32 EPYC cores, with six nodes, disks in memory and TLS.

| | Each run's median |
|---|---|
| The stall over that of the library's own calls: large blocks through MPI-IO | 1.07, 1.08, 1.08 |
| Rows through a file view | 1.01, 1.09, 1.11 |
| A stream | 1.04, 1.09, 1.08 |
| All three with links of 25 MB/s, where they shrink 1.94 to 1.97 times and typed blocks 2.02 | 1.03 to 1.14 |
| The stall on a file system of 180 to 200 MB/s, over that with `cairn exec` | 5.3 to 11.9 |
| LAMMPS between checkpoints, over the same without Cairn | 1.000, 1.000, 1.011 |
| A small `MPI_Allreduce` | 5.8 to 6.4 µs, in place of 2.6 to 3.0 |

Where the links are the limit, the writer takes each large write for an array of floats and guesses its shape, so files get the modelled codec too.
Checkpoints of AMReX, Athena++ and LAMMPS then shrink to within 3% of the same arrays as typed blocks. Lone arrays under 96 KiB, and boxes that a program's own buffer
runs together, gain little or nothing. Fields that are nearly constant can take two thirds more room than typed ones.
