# Cairn and its peers

These are earlier runs, with their methods and the goals of their time. [The manual](../docs/figures.md) has the current figures.

One command runs Cairn and other checkpoint writers in turn, on the same bytes and the same disk:

```sh
bench/peers/run.sh /var/tmp --mesh rayleigh-taylor --gigabytes 12
```

It installs the Debian packages in `bench/peers/packages.txt`, takes ADIOS2 from conda-forge (`micromamba` must
be on the path), and builds in `build-peers/`. It needs memory for three versions and disk space for 2.2. Each
run's files and servers are removed before the next run starts. Ceph listens on loopback, with no
authentication. Cairn's traffic stays on loopback too, without TLS. A failed run or one wrong byte ends the comparison.

| Argument | Default | Meaning |
|---|---|---|
| `FOLDER` | | On the disk to measure |
| `--mesh DIR` | | A folder of `.npy` arrays, for the `mesh` workload |
| `--workloads NAME...` | all | `mesh`: the arrays, whole. `random`: random bytes in 4 MiB blocks. `small`: the same in 32 KiB blocks |
| `--only NAME...` | all | Writers from the table below |
| `--rounds N`, `--ranks N` | 3, 32 | |
| `--raw-rate GB/S` | fio's, measured first | Cairn's archive gets a tenth of it |
| `--gigabytes N` | 5 s at the raw rate | One version |

## What is compared

A run writes one version into an empty store, from equal ranks. Its figure is the **stall**: from the first
rank's start until the last rank knows that the version is on disk. Making the data, starting servers and
connecting are not timed. Afterwards every byte is read from the disk and checked, except fio's.

| Writer | Configuration | Survives | All or nothing | Checksums |
|---|---|---|---|---|
| `fio` 3.33, the limit | Direct I/O from huge pages, 16 allocated files, 4 writes of 4 MiB under way on each, a final sync | | | |
| `cairn` | `cairn up --nodes 16` and `cairn bench`, with the defaults: compression, and up to 14+2 parity | Any one node | Yes | Yes |
| `files` | An allocated file for each rank, written back as it is written, then fsync | No loss | No | No |
| `mirror` | The same, twice | One copy | No | No |
| `adios2` 2.12 | BP5, a data file for each rank, a variable for each block, no copy and no statistics. BP5 does not sync, so the driver does | No loss | A step, unless the host crashes | No |
| `hdf5` 1.10 | One file over MPI-IO, an aligned dataset for each rank, then fsync | No loss | No | No |
| `ceph` 16.2 | 16 BlueStore daemons on allocated files, ISA-L 14+2, objects of 7 MiB, 4 under way for each rank | Any two daemons | Each object | Yes |
| SCR 3.1 | A file for each rank as above, 16 failure groups in sets of 16, no flush; then fsync of data and parity | XOR: one node. Reed-Solomon: two | Yes | Off |

- Only Cairn and ADIOS2 store each block under its name. The others get a rank's blocks packed, with a list of
  keys at the end. That is their best case, and makes `small` the same work for them as `random`.
- Only Cairn compresses. conda-forge's ADIOS2 has no Blosc, and zstd without byte shuffling, which Ceph offers,
  gains about 1.14 on this mesh. An ADIOS2 with Blosc could do better on `mesh` than it does here.
- On one machine, Cairn and Ceph pay for TCP and for their servers' CPU out of the writers' cores. The mirror and
  SCR use no network, which they would need to protect anything.

## Figures

A virtual machine with 32 AMD EPYC cores, 125 GiB of memory, Linux 6.18, and ext4 on one virtual disk whose host
has other tenants. 32 ranks, three rounds, every run shown. The mesh is 36 boxes (23 MB) of an AMReX
Rayleigh-Taylor run, dealt out again and again. The disk's speed varied by a factor of 3 between runs, so
compare only within one table. Two copies of a version had to fit in 30 GB, so the faster writers take less
than 5 s.

**12 GB**, archive at 560 MB/s, commit c5a1c1a:

| Workload | Writer | Stall in each round, s | Median | GB/s | Over fio | Over Cairn |
|---|---|---|---|---|---|---|
| mesh | fio | 2.19, 2.83, 3.49 | 2.83 | 4.24 | 1.00 | 0.77 |
| mesh | **cairn** | 3.54, 3.69, 3.97 | 3.69 | 3.25 | 1.30 | 1.00 |
| mesh | files | 3.46, 3.28, 3.66 | 3.46 | 3.47 | 1.22 | 0.94 |
| mesh | mirror | 21.98, 21.03, 24.65 | 21.98 | 0.55 | 7.77 | 5.96 |
| mesh | adios2 | 2.68, 3.31, 3.92 | 3.31 | 3.63 | 1.17 | 0.90 |
| mesh | hdf5 | 6.17, 6.62, 7.70 | 6.62 | 1.81 | 2.34 | 1.79 |
| mesh | ceph | 6.20, 7.40, 7.37 | 7.37 | 1.63 | 2.60 | 2.00 |
| random | fio | 2.07, 3.04, 3.64 | 3.04 | 3.95 | 1.00 | 0.50 |
| random | **cairn** | 5.19, 6.09, 6.54 | 6.09 | 1.97 | 2.00 | 1.00 |
| small | **cairn** | 5.54, 6.90, 7.70 | 6.90 | 1.74 | | 1.00 |

**15 GB**, archive at 575 MB/s, commit 0289fdb, on another such machine:

| Workload | Writer | Stall in each round, s | Median | GB/s | Over fio | Over Cairn |
|---|---|---|---|---|---|---|
| random | fio | 6.79, 6.12, 5.50 | 6.12 | 2.45 | 1.00 | 0.47 |
| random | **cairn** | 12.63, 12.98, 13.25 | 12.98 | 1.16 | 2.12 | 1.00 |
| random | files | 4.34, 7.20, 6.60 | 6.60 | 2.27 | 1.08 | 0.51 |
| random | mirror | 33.62, 18.73, 24.02 | 24.02 | 0.62 | 3.92 | 1.85 |
| random | adios2 | 6.17, 7.62, 7.84 | 7.62 | 1.97 | 1.25 | 0.59 |
| random | hdf5 | 9.46, 10.77, 11.99 | 10.77 | 1.39 | 1.76 | 0.83 |
| random | ceph | 14.12, 14.70, 13.84 | 14.12 | 1.06 | 2.31 | 1.09 |
| small | fio | 5.00, 6.18, 7.61 | 6.18 | 2.43 | 1.00 | 0.50 |
| small | **cairn** | 12.27, 13.13, 10.55 | 12.27 | 1.22 | 1.99 | 1.00 |
| small | adios2 | 7.66, 7.52, 10.11 | 7.66 | 1.96 | 1.24 | 0.62 |

**8 GB**, archive at 252 MB/s, commit c5a1c1a. SCR is not packaged, so the command does not run it. These rounds
shared their machine with other work (load average 64 to 234), which may hurt SCR's collectives more than Cairn:

| Workload | Writer | Stall in each round, s | Median | GB/s | Over fio | Over Cairn |
|---|---|---|---|---|---|---|
| mesh | fio | 3.14, 4.43, 3.39 | 3.39 | 2.36 | 1.00 | 0.91 |
| mesh | **cairn** | 3.73, 5.73, 3.68 | 3.73 | 2.14 | 1.10 | 1.00 |
| mesh | SCR XOR | 7.30, 11.88, 12.68 | 11.88 | 0.67 | 3.50 | 3.18 |
| mesh | SCR Reed-Solomon | 17.20, 14.37, 20.36 | 17.20 | 0.46 | 5.07 | 4.61 |

## Goals

| Workload | Goal | Measured | Result |
|---|---|---|---|
| Mesh | At most 0.83 of the limit | 1.30 | **Missed** by 57% |
| Mesh | 2 times faster than mirrored files | 5.96; 1.88 against twice one copy's time | Met only because this disk slows under 24 GB; otherwise **missed** by 6% |
| Mesh | 2 times faster than Ceph | 1.997; by round 1.75, 2.01, 1.86 | **Missed** narrowly |
| Mesh | 2 times faster than SCR Reed-Solomon | 4.6; by round at least 2.5 | Met, on a busy machine |
| Mesh | 1.5 times faster than SCR XOR | 3.2; by round at least 1.96 | Met, on a busy machine |
| Random | At most 1.25 times the limit | 2.00 | **Missed** by 60% |
| 32 KiB blocks | Within 10% of large blocks | 13% slower at 12 GB; 5% faster at 15 GB | **Missed** by 3 points at 12 GB |
| 32 KiB blocks | 2 times faster than ADIOS2 | 0.62 | **Missed**: ADIOS2, with no parity, is 1.6 times faster |

[The journal](peers.md) says how the configurations were chosen.
