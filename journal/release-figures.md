# The figures of release 0.5.0

[The manual](../docs/figures.md) has the medians and the commands, and [the goals](goals-0.5.md) have their verdicts. These are all runs. Each group of them had a fresh, otherwise idle
virtual machine with 32 AMD EPYC cores, whose host has other tenants. Commas part runs. No run read a wrong byte.

## Against earlier commits

`bench/job.sh` was copied into the old checkout, and the two commits ran in turn, each job on a new cluster.

**0.4.0 (f9f4f70) and 1878c16,** both with TLS:

| | | Stalls of each run, s | Restart, s | Cell p99, ms | Tiny, ms | Writers' CPU, s |
|---|---|---|---|---|---|---|
| Mesh, disk | 0.4.0 | 1.23 1.57 2.40, 1.56 1.38 2.73, 1.60 2.02 10.94 | 2.76, 0.95, 5.32 | 56, 62, 236 | 19.4, 15.5, 16.7 | 14.0, 11.9, 12.4 |
| | New | 1.24 1.02 1.12, 1.66 1.61 1.26, 1.71 1.81 1.74 | 0.83, 0.92, 1.02 | 14, 21, 26 | 10.9, 12.6, 13.3 | 16.1, 22.1, 20.1 |
| Random, disk | 0.4.0 | 2.49 4.58 16.68, 2.06 3.61 26.28, 2.18 3.86 8.00 | 1.47, 1.44, 1.38 | 344, 396, 99 | 19.8, 18.4, 15.0 | 11.2, 7.5, 8.2 |
| | New | 2.01 3.46 3.89, 2.15 2.15 2.40, 2.53 4.54 16.75 | 1.44, 1.39, 1.43 | 71, 22, 404 | 12.0, 11.6, 12.6 | 8.9, 8.7, 9.1 |
| Mesh, capped | 0.4.0 | 4.08 4.05, 4.08 4.04, 4.10 4.06 | 4.09, 4.22, 4.04 | 239, 188, 199 | 10.5, 10.0, 11.4 | 6.0, 6.2, 6.5 |
| | New | 3.88 3.39, 3.95 3.40, 3.96 3.42 | 3.31, 3.31, 3.42 | 153, 147, 177 | 8.1, 8.9, 8.6 | 9.9, 10.6, 10.0 |
| Random, capped | 0.4.0 | 6.09 6.42, 6.09 6.39, 6.09 6.41 | 6.37, 6.52, 6.35 | 266, 303, 188 | 9.1, 10.3, 10.8 | 4.5, 5.1, 5.1 |
| | New | 6.06 6.39, 6.09 6.40, 6.07 6.41 | 6.16, 6.54, 6.27 | 229, 163, 166 | 7.2, 8.2, 7.7 | 4.8, 5.5, 4.8 |

The disk [has no one speed](peers.md#the-disk-has-no-one-speed), and slowed under both commits, so its third stalls say little about either.

The mesh ran again with the final code (652de1d), in turn with 0.4.0:

| | | Stalls of each run, s | Restart, s |
|---|---|---|---|
| Disk | 0.4.0 | 1.22 1.40 1.31, 1.41 1.58 1.42, 1.63 1.78 1.81 | 0.95, 1.11, 1.11 |
| | Final | 1.24 1.21 1.21, 1.52 1.43 1.29, 1.62 1.39 1.32 | 0.93, 1.09, 0.99 |
| Capped | 0.4.0 | 4.14 4.05, 4.08 4.05, 4.06 4.05 | 4.41, 4.09, 4.22 |
| | Final | 3.86 3.29, 3.98 3.35, 3.95 3.37 | 3.62, 3.53, 3.61 |

On the disk, a cell's median got slower: 4.6 ms against 3.6.

**The first working version (23e1782), which has no TLS, and the final code (652de1d),** on the mesh and the disk:

| | Stalls of each run, s | Restart, s | Cell p99, ms | Tiny, ms | Writers' CPU, s |
|---|---|---|---|---|---|
| First | 1.17 1.91 4.47, 1.35 1.86 4.81, 1.56 1.87 5.22 | 1.26, 1.86, 1.42 | 289, 375, 335 | 21.6, 21.3, 24.5 | 12.0, 11.2, 11.2 |
| Final | 1.28 1.26 1.14, 1.39 1.26 1.31, 1.50 1.26 1.19 | 0.89, 0.89, 0.86 | 17, 22, 18 | 10.3, 12.7, 10.8 | 19.1, 20.8, 20.2 |

A first stall is no shorter, and the writers use 1.8 times the CPU. The script for capped links needs a command that 23e1782 lacks; it was last timed on [such links](figures-machines.md#16-nodes-32-ranks) beside 6692568.

## The default effort leaves a gain unused

On the capped mesh the default reached a ratio of only 1.71 to 1.74. At c9be10f, `--effort best` reached 2.22, stalled for 2.89 3.01, 2.86 3.09, 2.87 2.99 s, and restarted in 3.02, 3.06, 2.85.
So the default's first stall is 38% longer than it need be, and its second 13%. Two ranks with 500 MB each do reach 2.16 by default.

We did not trace the cause. A rank's 62 MB nearly fit its memory, so it has compressed most of them before it first waits for a link. And 32 ranks that start at once beside 16 nodes crowd the cores, which
[switches to the fast codec](modelled-codec.md#a-second-pass). That rule also protects hosts with 64 ranks on two cores, where we could not have tried a change, so it stays.

## Peers

The comparison no longer configured: since the unity builds, a subproject's generated files were sought in the wrong folder. It had also run Cairn without TLS. At ec7448b, with TLS, in seconds:

| 6 GB | Mesh | Random | Random in 32 KiB blocks |
|---|---|---|---|
| fio | 1.02, 1.41, 1.72 | | |
| Cairn | 1.78, 1.88, 2.08 | 2.25, 2.63, 2.56 | 2.66, 2.62, 2.79 |
| Files | 1.88, 1.58, 1.92 | | |
| Mirror | 11.98, 9.37, 9.73 | | |
| ADIOS2 | 1.32, 1.95, 1.91 | 1.53, 1.72, 1.95 | 1.70, 2.01, 2.02 |
| HDF5 | 3.07, 3.06, 3.83 | | |
| Ceph | 3.17, 2.99, 3.35 | | |

Ceph takes 1.78, 1.59, 1.61 times as long as Cairn, where the goal is 2. That would need 1.6 s. We guessed that the writers spend too much on compression, which was wrong:
at 13501b6, the default took 1.66, 1.99, 2.22 s and `--effort fast` 1.77, 2.01, 2.21. The writers' 18 s of CPU are under a third of the machine's, and the commit takes 10 ms.
At a ratio of 1.54, the bytes with parity need 1.05 s at fio's median rate. The nodes' part was not profiled again; [an earlier profile](node-ingest.md) has it.

SCR is in neither Debian nor conda-forge, and was not run again. [Its last figures](figures-peers.md#figures) are from a busy machine, beside an old Cairn without TLS.

## The background

At c9be10f, the four ways ran side by side, each on its own cluster. Each run has a first and a second version.

| Seconds | Blocked | Lost |
|---|---|---|
| Fast codec | 7.49 7.86, 7.43 7.88, 7.43 7.85 | |
| Default | 5.22 5.28, 5.26 5.29, 5.23 5.50 | |
| Memory | 1.18 0.45, 0.29 0.31, 0.35 0.33 | 1.78 0.96, 0.79 0.80, 0.86 0.84 |
| Disk | 0.39 0.35, 0.38 0.34, 0.39 0.35 | 1.07 0.97, 0.98 0.94, 1.02 0.97 |
| Local files, on the peers' machine | 0.30 0.23, 0.42 0.38, 0.38 0.38 | |

The solver ran at 13501b6. In its first run, periods with no checkpoint varied by 7% of the interval, so that run is mostly noise.

| Added, % | Blocking | Memory | Disk |
|---|---|---|---|
| Own cores | 12.7, 10.4, 10.4 | 5.2, 3.3, 3.0 | 4.8, 6.0, 5.2 |
| Two spare cores | 11.4, 10.1, 10.4 | 4.3, 0.3, 0.8 | 4.8, 3.1, 3.1 |

## The rest

| At c9be10f | Runs |
|---|---|
| 8 KiB on 8 ranks; 4 KiB on each of 256, ms | 7.3, 7.6, 7.2; 44.7, 47.9, 45.0 |
| 128 MB in large blocks; in 2 million, ms | 65, 56, 56; 448, 450, 434 |
| The commit of 8,000, ms | 46, 51, 44 |
| The coordinator's begin; finish; failover, s | 0.27, 0.29, 0.28; 0.18, 0.23, 0.19; 0.20, 0.23, 0.20 |
| One node in; out, GB/s. Before 0.4.0 they were 9.7 and 9.1, on another machine | 9.10, 8.51, 8.94; 8.54, 7.97, 8.54 |
| Random bytes in memory; their floor, s | 0.32, 0.35, 0.35; 0.20, 0.21, 0.22 |
| `cairn exec` over the library, one round each: blocks; view; stream | 1.13, 1.20, 1.16; 1.16, 1.11, 1.20; 1.30, 1.04, 1.27 |
| One box of each solver, modelled, MB/s | 200 to 240 to encode, 443 to 726 to decode |

[Earlier runs](exec-stall.md) of `cairn exec` gave 0.97 to 1.10. These stalls are 0.13 s long, and the library's own varied by a fifth, so we do not know whether it has become slower.

| At 13501b6 | Runs |
|---|---|
| A loop over `get_many`, the worst of five sizes | 1.44, 1.33, 1.50 |
| Evicted: 256 B; 32 KiB; 1 MiB; 8 MiB | 1.46, 1.28, 1.64; 1.52, 1.53, 1.52; 1.61, 1.53, 1.66; 1.28, 1.39, 1.45 |
| Queued gets over `get_many`; a random `get`, µs | 1.00, 1.03, 1.18; 535, 515, 622 |
| Listing evicted keys; an evicted history, s | 0.88, 0.93, 0.89; 0.96, 0.99, 0.95 |
| Over h5py: 100 cells; the worst plane | 0.38, 0.46, 0.36; 0.87, 0.87, 1.01 |
| A small version until persisted, s | 0.83 each time, and 1.04 at worst |

At ad35408, up to seven clusters ran side by side, with a limit of 58 s. That was too short for the repair's final `verify`, for the stall beside one sick node, and twice for the stall beside two.

| Healthy and sick, s | Runs |
|---|---|
| Stall, two nodes killed | 4.1 9.3, 4.0 8.7, 4.0 9.3 |
| Stall, two hung disks; two slow links | 4.0 6.4; 4.0 5.9 |
| Restart, slow disk; slow link | 3.6 3.8, 3.6 3.9, 3.6 3.8; 3.6 4.3, 3.6 3.9, 3.6 4.6 |
| Restart from the archive, slow link | 11.2 12.7, 11.1 13.2, 11.3 16.5 |
| Drain, cut from the archive | 8.7 9.8, 8.8 10.0, 9.3 9.7 |
| Drain, slow link | 9.2 12.1, 8.5 12.8, 8.9 11.5 |
| A small job alone and beside a large one, ms | 44 55, 43 55, 48 58 |
| Repair, % of the links | 70, 65, 65 |
| The loop's share of the archive: 8 nodes, 5 versions of 300 MB, 50 MB/s. Nobody waited for room | 0.969 each time |
| Modelled encoding beside those, MB/s: Athena++; Dedalus; AMReX; Meep | 151, 203, 201; 148, 149, 175; 227, 230, 224; 224, 238, 213 |
