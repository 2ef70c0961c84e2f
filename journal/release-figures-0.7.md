# The figures of release 0.7.0

[The manual](../docs/figures.md) has the medians and the commands. These are all runs, of 023d092c unless another commit is named. No run read a wrong byte.

Each series had a fresh, otherwise idle virtual machine with 32 cores of a Zen 3, whose host has other tenants. Before any run, 100 GB of `/dev/shm` were filled and emptied,
since [the first write to a page](busy-solver.md) of such a machine is dear, and would fall on whichever commit ran first. Earlier releases' figures were taken without that.

## Against 0.6.0

5ab8635 and 023d092c ran `bench/job.sh` in turn, each job on a new cluster. *Withheld* is how long the machine's cores waited for the host during the two jobs of a row.

**The first series** had a crowded host, which withheld nearly as much CPU time as the jobs used, and more from 0.6.0.

| | Disk: stalls, s | Restart | Cell p99, ms | Tiny, ms | Ratio | Capped: stalls | Restart | Cell p99 | Tiny | Ratio | Withheld, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.6.0 | 1.69 1.89 2.28 | 1.11 | 50 | 13.9 | 1.52 | 4.07 3.82 | 3.79 | 124 | 11.5 | 1.62 | 238 |
| 0.7.0 | 1.60 1.66 1.45 | 1.33 | 37 | 37.6 | 1.79 | 3.15 3.21 | 3.07 | 184 | 32.9 | 2.20 | 231 |
| 0.6.0 | 2.54 2.19 2.61 | 1.78 | 55 | 64.0 | 1.49 | 4.26 4.26 | 4.24 | 148 | 13.9 | 1.51 | 468 |
| 0.7.0 | 1.71 2.04 1.94 | 1.36 | 48 | 53.2 | 1.92 | 3.05 3.10 | 2.86 | 130 | 10.3 | 2.22 | 220 |
| 0.6.0 | 1.92 1.81 9.70 | 1.17 | 486 | 46.7 | 1.50 | 4.25 3.97 | 3.81 | 143 | 22.0 | 1.56 | 287 |
| 0.7.0 | 2.09 1.81 1.92 | 1.63 | 34 | 55.9 | 1.92 | 3.14 3.21 | 3.07 | 239 | 26.6 | 2.18 | 271 |
| 0.6.0 | 1.89 1.86 3.88 | 5.21 | 63 | 14.3 | 1.52 | 4.02 3.61 | 3.79 | 122 | 9.6 | 1.66 | 174 |
| 0.7.0 | 1.33 1.54 1.51 | 1.01 | 20 | 20.0 | 1.88 | 3.11 3.19 | 2.97 | 114 | 23.4 | 2.18 | 143 |
| 0.6.0 | 2.26 2.17 4.98 | 3.07 | 93 | 55.4 | 1.49 | 4.15 3.93 | 3.81 | 159 | 12.4 | 1.58 | 229 |
| 0.7.0 | 1.39 1.53 1.45 | 0.94 | 21 | 13.8 | 1.87 | 2.98 3.12 | 2.89 | 102 | 8.5 | 2.22 | 18 |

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
