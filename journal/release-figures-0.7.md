# The figures of release 0.7.0

[The manual](../docs/figures.md) has the medians and the commands. These are all runs. The release is 3579e398. Every section but the first is of 023d092c, whose [new effort and long turns](weak-hosts.md) were then taken out. No run read a wrong byte.

Each series had a fresh, otherwise idle virtual machine with 32 cores of a Zen 3, whose host has other tenants. Before any run, 100 GB of `/dev/shm` were filled and emptied,
since [the first write to a page](busy-solver.md) of such a machine is dear, and would fall on whichever commit ran first. Earlier releases' figures were taken without that.

## The release

5ab8635 (0.6.0) and 3579e398 ran `bench/job.sh` in turn. *Withheld* is how long the machine's cores waited for the host during the two jobs of a row, which used about 350 s.

| | Disk: stalls, s | Restart | Cell p99, ms | Tiny, ms | Ratio | Capped: stalls | Restart | Cell p99 | Tiny | Ratio | Withheld, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.6.0 | 1.53 1.59 9.71 | 1.01 | 311 | 14.0 | 1.59 | 3.97 3.58 | 3.74 | 151 | 11.5 | 1.67 | 54 |
| Release | 1.37 1.37 1.35 | 1.04 | 22 | 14.0 | 1.76 | 3.20 3.16 | 2.90 | 123 | 11.7 | 2.14 | 29 |
| 0.6.0 | 1.43 1.43 1.64 | 1.13 | 21 | 13.7 | 1.65 | 4.00 3.43 | 3.56 | 179 | 10.9 | 1.71 | 31 |
| Release | 1.63 1.83 1.62 | 1.12 | 28 | 14.2 | 1.75 | 3.18 3.12 | 2.88 | 107 | 12.2 | 2.14 | 45 |
| 0.6.0 | 1.56 1.48 1.47 | 1.11 | 23 | 14.5 | 1.64 | 4.05 3.45 | 3.49 | 287 | 10.6 | 1.68 | 31 |
| Release | 1.53 1.50 1.54 | 1.13 | 22 | 14.3 | 1.73 | 3.16 3.13 | 2.88 | 105 | 12.2 | 2.15 | 45 |

Of the goal of 2.9 s on capped links, only the restart's is met. A tiny version is slower there in each pair. One disk shows no change.

| 6 GB of the mesh, with 174 s withheld | fio | Cairn | Files | Mirror | ADIOS2 | HDF5 | Ceph |
|---|---|---|---|---|---|---|---|
| Seconds | 1.69, 1.29, 1.98 | 2.25, 2.00, 2.21 | 1.92, 1.71, 2.17 | 10.30, 10.15, 10.91 | 2.07, 1.73, 2.33 | 3.62, 4.11, 4.05 | 3.87, 3.99, 4.16 |

That is 0.55 of Ceph's time, so **the goal of half is missed.**

Nine clusters of `bench/spool.sh` ran side by side with two of [a job's own hosts](own-hosts.md#the-release), which may have slowed them. A time limit cut off the third runs in the background, and left no time for the failures.

| A first and a second version, s | Stall | Blocked | Lost |
|---|---|---|---|
| Blocking | 5.69 5.75, 5.56 6.03, 5.62 5.82 | | |
| Memory | 8.03 8.83, 7.94 8.78 | 0.44 0.38, 0.42 0.67 | 1.13 1.00, 1.11 1.33 |
| Disk | 8.33 9.02, 7.96 8.68 | 0.44 0.48, 0.48 0.78 | 1.27 1.27, 1.32 1.60 |

Those stalls are about a tenth longer than [0.5.0's](release-figures.md#the-background), also in 023d092c's runs below. The cause was not traced.

## Against 0.6.0

5ab8635 and 023d092c ran `bench/job.sh` in turn, each job on a new cluster. *Withheld* is how long the machine's cores waited for the host during the two jobs of a row.

**The first series** had a crowded host, which withheld nearly as much CPU time as the jobs used, and more from 0.6.0.

| | Disk: stalls, s | Restart | Cell p99, ms | Tiny, ms | Ratio | Capped: stalls | Restart | Cell p99 | Tiny | Ratio | Withheld, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.6.0 | 1.69 1.89 2.28 | 1.11 | 50 | 13.9 | 1.52 | 4.07 3.82 | 3.79 | 124 | 11.5 | 1.62 | 238 |
| 023d092c | 1.60 1.66 1.45 | 1.33 | 37 | 37.6 | 1.79 | 3.15 3.21 | 3.07 | 184 | 32.9 | 2.20 | 231 |
| 0.6.0 | 2.54 2.19 2.61 | 1.78 | 55 | 64.0 | 1.49 | 4.26 4.26 | 4.24 | 148 | 13.9 | 1.51 | 468 |
| 023d092c | 1.71 2.04 1.94 | 1.36 | 48 | 53.2 | 1.92 | 3.05 3.10 | 2.86 | 130 | 10.3 | 2.22 | 220 |
| 0.6.0 | 1.92 1.81 9.70 | 1.17 | 486 | 46.7 | 1.50 | 4.25 3.97 | 3.81 | 143 | 22.0 | 1.56 | 287 |
| 023d092c | 2.09 1.81 1.92 | 1.63 | 34 | 55.9 | 1.92 | 3.14 3.21 | 3.07 | 239 | 26.6 | 2.18 | 271 |
| 0.6.0 | 1.89 1.86 3.88 | 5.21 | 63 | 14.3 | 1.52 | 4.02 3.61 | 3.79 | 122 | 9.6 | 1.66 | 174 |
| 023d092c | 1.33 1.54 1.51 | 1.01 | 20 | 20.0 | 1.88 | 3.11 3.19 | 2.97 | 114 | 23.4 | 2.18 | 143 |
| 0.6.0 | 2.26 2.17 4.98 | 3.07 | 93 | 55.4 | 1.49 | 4.15 3.93 | 3.81 | 159 | 12.4 | 1.58 | 229 |
| 023d092c | 1.39 1.53 1.45 | 0.94 | 21 | 13.8 | 1.87 | 2.98 3.12 | 2.89 | 102 | 8.5 | 2.22 | 18 |

**The second series** ran because of that, and its host withheld under 2 s from each row.

| | Disk: stalls, s | Restart | Cell p99, ms | Tiny, ms | Ratio | Capped: stalls | Restart | Cell p99 | Tiny | Ratio |
|---|---|---|---|---|---|---|---|---|---|---|
| 0.6.0 | 1.09 1.11 3.87 | 3.93 | 72 | 12.3 | 1.71 | 3.92 3.29 | 3.24 | 318 | 10.7 | 1.76 |
| 023d092c | 1.27 1.42 1.46 | 1.06 | 18 | 13.2 | 1.98 | 3.01 3.12 | 2.90 | 128 | 10.6 | 2.22 |
| 0.6.0 | 1.21 1.30 1.13 | 0.93 | 15 | 11.9 | 1.70 | 3.88 3.33 | 3.41 | 160 | 10.0 | 1.75 |
| 023d092c | 1.16 1.34 1.33 | 0.90 | 20 | 12.5 | 1.91 | 3.05 3.09 | 2.98 | 113 | 9.9 | 2.22 |
| 0.6.0 | 1.14 1.23 1.22 | 0.94 | 16 | 12.2 | 1.68 | 3.93 3.28 | 3.38 | 195 | 9.7 | 1.74 |
| 023d092c | 1.24 1.36 1.36 | 0.85 | 16 | 12.6 | 1.89 | 3.00 3.13 | 2.92 | 100 | 10.1 | 2.22 |
| 0.6.0 | 1.18 1.30 1.23 | 0.84 | 15 | 12.6 | 1.74 | 3.99 3.37 | 3.25 | 219 | 10.2 | 1.71 |
| 023d092c | 1.17 1.35 1.17 | 0.81 | 17 | 12.5 | 1.93 | 3.01 3.12 | 2.96 | 126 | 10.1 | 2.22 |
| 0.6.0 | 1.33 1.24 1.15 | 0.92 | 16 | 12.5 | 1.73 | 3.91 3.32 | 3.25 | 180 | 9.6 | 1.74 |
| 023d092c | 1.20 1.27 1.36 | 0.93 | 17 | 12.9 | 1.98 | 3.01 3.08 | 2.82 | 91 | 9.7 | 2.22 |

So beside the release's, that effort gained about 5% in a first capped stall, and lost about 10% in later ones on the disk.

**The first working version,** 23e1782, has no TLS and cannot run the capped script. On the disk, in turn:

| | Stalls of each run, s | Restart | Cell p99, ms | Tiny, ms | Writers' CPU, s |
|---|---|---|---|---|---|
| 23e1782 | 1.38 1.98 8.72, 1.27 2.17 6.56, 1.28 1.94 5.25 | 1.74, 1.79, 1.74 | 532, 409, 437 | 21.5, 23.3, 20.5 | 11.4, 11.7, 11.5 |
| 023d092c | 1.20 1.29 1.25, 1.23 1.33 1.37, 1.18 1.45 1.54 | 0.87, 0.88, 0.93 | 17, 18, 19 | 12.6, 14.3, 14.2 | 24.4, 23.7, 24.0 |

## Peers

On the machine of the first series. Its host withheld 70 s from the mesh's rounds, which used 1,396, and 1 s from the others.

| 6 GB, s | Mesh | Random | Random in 32 KiB blocks |
|---|---|---|---|
| fio | 1.48, 1.80, 1.81 | | |
| Cairn | 1.82, 2.14, 2.03 | 2.65, 3.03, 3.24 | 3.10, 3.09, 3.14 |
| Files | 1.98, 1.98, 1.95 | | |
| Mirror | 9.72, 9.97, 9.92 | | |
| ADIOS2 | 1.93, 2.15, 1.89 | 2.03, 2.17, 2.28 | 2.37, 2.38, 2.48 |
| HDF5 | 3.32, 3.10, 4.20 | | |
| Ceph | 4.09, 3.89, 4.45 | | |

Cairn took 0.44, 0.55 and 0.46 of Ceph's time, and the medians give 0.50, which is the goal. **Cairn took no less time than before, and Ceph took more.** [0.5.0](release-figures.md#peers) took 1.88 s where Ceph took 3.17, on a machine where fio took 1.41.
Over fio, Cairn went from 1.33 to 1.13 and Ceph stayed at 2.3, but fio's own runs differ by a fifth or more. A rehearsal with 1 GB at 44fba4f1 gave 0.35 s and Ceph 0.58, or 0.60.

[SCR's runs](own-hosts.md#the-release) have their own page.

## Failures

Seven clusters ran side by side. `shifting_nodes.py` had `--versions 3`, and `--slower 0` for the healthy row.

| Healthy and sick, s | Runs |
|---|---|
| Stall, one node dies | 5.84 6.13, 5.76 6.21, 5.70 6.22 |
| Two die (`sick_node.py`) | 4.5 6.7, 4.3 6.4, 4.4 7.0 |
| Three die, with parity 3 | 6.55 10.32, 6.60 10.29, 6.54 10.45 |
| Restart, a slow link | 3.7 3.9, 3.6 4.0, 3.5 4.0 |
| Drain, a slow link | 8.3 12.8, 8.5 11.7, 8.5 12.2 |
| Three stalls on 32 healthy links | 5.62 5.31 5.31, 5.32 5.32 5.33, 5.46 5.23 5.30 |
| With three of them slow | 5.85 6.65 5.99, 6.13 6.14 6.10, 6.05 6.02 6.00 |

## The rest

The host withheld 143 s from the third run of the first seven rows, where a time limit ended three ways of the spool, and 44 s from the first run of the last five, which had only two.

| | Runs |
|---|---|
| `spool.sh`, two stalls: blocking; with the fast codec, s | 5.48 5.87, 5.61 5.85, 5.69 5.91; 8.00 8.73, 8.13 8.70 |
| Lost with memory; with a disk | 0.89 0.77, 0.84 0.94; 0.96 0.95, 0.93 1.05 |
| 8 KiB on 8 ranks; 4 KiB on each of 256, ms | 8.9, 9.1, 21.6; 64, 57, 56 |
| 128 MB in large blocks; in 2 million, ms | 59, 56, 53; 188, 194, 196 |
| The commit of 8,000 simulated ranks, ms | 43, 37, 52 |
| Fast encoding, MB/s: Athena++; Dedalus; AMReX; Meep | 2487, 2442, 2499; 2423, 2449, 1284; 2291, 1680, 1746; 1611, 1128, 1226 |
| Modelled | 259, 253, 252; 339, 344, 299; 308, 253, 188; 293, 202, 202 |
| One node in; out, GB/s | 4.04, 8.98; 4.72, 8.06 |
| `get_many` of 64 MiB in blocks of 256 B; 32 KiB; 8 MiB, s | 0.20, 0.22; 0.054, 0.057; 0.061, 0.065 |
| A loop of `get` | 0.33, 0.34; 0.067, 0.067; 0.066, 0.068 |
| Evicted, `get_many` after `restart` | 0.56, 0.58; 0.43, 0.42; 0.32, 0.32 |
| `exec` over the library: blocks; view; stream | 1.33, 1.07; 1.34, 1.04; 1.41, 1.08 |

[The busy solver](busy-solver.md) ran once more, while the host withheld 88 s. Its periods took 9.35, 13.75 and 13.29 s with no checkpoint, 14.06, 11.56 and 10.51 with `commit`, and 14.35, 14.02 and 13.76 with `commit_async`. That is noise, and is not used.
