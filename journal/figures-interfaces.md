# The cost of each interface

These are earlier runs, with their methods and the goals of their time. [The manual](../docs/figures.md) has the current figures.

The goal is that bulk writes and reads through any interface take at most 10% longer than through C++.
The languages' figures are from commit dc4ffa7, and those for files from fbed9e3, on otherwise idle 32-core AMD EPYC virtual machines.

## The languages

[A later benchmark](every-interface.md) has replaced this one.

```sh
make install wheel PREFIX=/var/tmp/cairn-prefix
python3 bench/interfaces/languages.py /var/tmp/cairn-prefix --rounds 4
```

One process with the default options writes to a new six-node cluster on the same machine, whose disks are in
memory so that they hide nothing. The languages take turns. Each round has new data, smooth doubles with noise in
their low bits, and every value that is read is checked. A write is timed from `begin` to the end of the commit,
and a read from opening the version.

| Case | What |
|---|---|
| `bulk_write`, `bulk_read` | 8 blocks of 64 MiB |
| `small_write` | 200,000 blocks of 256 bytes |
| `small_write_many` | The same through Python's `put_many`, against the loop in C++ |
| `small_read_many`, `small_read_each` | The same, in one call and in one call each |
| `small_read_queued` | The same, queued in a scattered order |
| `section_write`, `section_read` | 1,024 blocks of 32³ cells, each within a layer of ghost cells. C++ has no strided put, so it packs a copy |
| `box_write`, `box_read` | The same memory as the boxes of one array |

Each cell has the ratio of the medians to C++, then the median and range of 4 rounds in milliseconds.

| Case | C++ | C | Fortran | Python |
|---|---|---|---|---|
| bulk_write | 318 (296-336) | **0.94**: 298 (286-328) | **0.97**: 309 (293-341) | **1.02**: 323 (294-385) |
| bulk_read | 317 (304-351) | **1.01**: 319 (300-355) | **1.00**: 318 (296-329) | **0.99**: 315 (296-328) |
| small_write | 269 (243-270) | **1.09**: 292 (257-304) | **1.01**: 272 (262-288) | **1.51**: 405 (398-417) |
| small_write_many | | | | **0.96**: 259 (238-321) |
| small_read_many | 160 (153-195) | **1.05**: 168 (157-223) | **1.37**: 218 (197-247) | **1.51**: 241 (228-250) |
| section_write | 190 (180-196) | **1.01**: 193 (185-219) | **1.00**: 190 (186-204) | **0.99**: 188 (177-260) |
| section_read | 125 (119-172) | **0.99**: 124 (121-126) | **1.01**: 126 (124-145) | **1.10**: 138 (121-157) |
| box_write | 187 (178-203) | **1.02**: 191 (175-199) | **1.03**: 192 (189-208) | **1.09**: 204 (178-247) |
| box_read | 124 (121-131) | **1.01**: 125 (125-159) | **1.01**: 126 (125-130) | **1.05**: 131 (126-137) |

Bulk writes and reads meet the goal in every language. So do sections and boxes here, but
[an earlier run](c-and-fortran.md#on-an-idle-machine) had ratios of up to 1.23 for sections, and 1.26 for
Fortran's small writes. Blocks of 256 bytes miss it: each read costs about 0.3 µs more from Fortran, and each read or
single `put` 0.4 to 1.1 µs more from Python.

On a busy machine, in one round, `small_read_each` took 1.0 to 1.2 times each language's `small_read_many`, and `small_read_queued` 1.2 to 1.6.

## Orders of reading

```sh
make all && python3 bench/interfaces/reads.py
```

Four ranks write, and one process reads, with TLS and six nodes whose disks are in memory. The archive is 100 ms away. The first table has medians of three runs on an idle machine. The rest is of one run on a busy one.

| 64 MiB in the writers' order | 256 B | 4 KiB | 32 KiB | 1 MiB | 8 MiB |
|---|---|---|---|---|---|
| `get_many`, µs a block | 1.1 | 5.1 | 33 | 1,030 | 7,900 |
| A loop | 1.3 | 7.5 | 40 | 1,150 | 9,300 |
| Evicted: `get_many` after `restart`, s | 0.65 | | 0.43 | 0.32 | 0.32 |
| Evicted: a loop after `open` | 0.89 | | 0.64 | 0.51 | 0.44 |

| Blocks of 12,000 B, µs | `get_many` | A loop | Its p50 | p99 | Worst |
|---|---|---|---|---|---|
| Backwards | 14 | 22 | 1 | 70 | 12,000 |
| Every sixth | 53 | 64 | 2 | 1,500 | 15,000 |
| By key, written shuffled | 16 | 34 | 1 | 5 | 13,000 |
| Random | | 420 | 380 | 1,000 | 4,800 |
| Skewed | | 430 | 410 | 950 | 8,700 |

A 2,000th of the keys of 256 B blocks brings 1.5 bytes for one. Every 2,000th key brings 48, nearly all of it index. The nodes' disks read whole frames in both cases.
Listing 2 million evicted keys takes 0.9 s. An evicted loop that is not in the writers' order takes up to 1.6 s more than `get_many` to find its pattern.

## Save and restore

```sh
make all && bench/interfaces/files.py --rounds 1    # three times
```

One process and a six-node cluster share the machine and one ext4 disk, with the source in the page cache.
The contenders take turns on new data, and every restored tree is compared. The commands are timed as whole processes,
and the library from connecting, with the same threads. The *floor* only creates the files from memory and syncs them. A run takes
4 minutes. Seconds: the median and range of 3 runs, each on a new cluster.

| | One random file, 1 GiB | Eight files of smooth doubles, 1 GiB | One file, 4 KiB |
|---|---|---|---|
| `save` | 0.98 (0.97 to 1.08) | 0.82 (0.79 to 0.84) | 0.22 (0.20 to 0.25) |
| `put`, from memory | 1.16 (1.12 to 1.23) | 0.78 (0.76 to 1.04) | 0.023 |
| `save --base`, nothing changed | 0.17 (0.17 to 0.22) | 0.18 (0.17 to 0.19) | 0.046 (0.046 to 0.049) |
| `restore`, which syncs | 0.66 (0.60 to 0.75) | 0.57 (0.55 to 0.57) | 0.029 (0.025 to 0.029) |
| `stream`, into files, with no sync | 0.66 (0.60 to 0.83) | 0.87 (0.80 to 0.93) | 0.009 (0.008 to 0.011) |
| `get_many`, into memory | 0.49 (0.45 to 0.50) | 0.43 (0.41 to 0.43) | 0.009 (0.008 to 0.010) |
| The floor | 0.38 (0.35 to 0.40) | 0.32 (0.28 to 0.35) | 0.001 |

`save` of large files meets the goal, at 0.84 and 1.06 of a put. `restore` meets it against the library writing the same
files, at 1.00 and 0.65, and misses it against a read into memory, at 1.34 and 1.31. The tiny `save` is the first write after the large cases;
in later rounds of one run it took about 0.045 s at dc4ffa7.

For 100,000 small files the goal is 5 times the speed of `cp -r` with `sync`.

| | `cp -r` and `sync` | `save` | `restore` | The floor |
|---|---|---|---|---|
| 4 KiB each, random, 1,000 a folder | 5.06 (4.60 to 5.07) | **5.9 times**: 0.86 (0.85 to 1.07) | **4.0 times**: 1.26 (1.25 to 1.46) | 4.8 times: 1.06 (1.00 to 1.19) |
| Skewed sizes, smooth doubles, 50 a folder | 4.39 (4.37 to 5.50) | **5.4 times**: 0.82 (0.79 to 2.38) | **2.6 times**: 1.69 (1.64 to 2.48) | 4.0 times: 1.11 (1.00 to 1.17) |

`save` meets it, but for one run during which the host was short of cores. `restore` misses it, and so does the floor: like `cp`, both must
create every file and wait for the disk.
