# The goals of release 0.5.0

A figure is the median of three runs on an idle machine, with TLS, unless its row says otherwise. [The manual](../docs/figures.md) has the whole commands, and [another page](release-figures.md) every run.
Scripts are in `bench/`. *Not reached* means that it was not run.

| Goal | Measured | Verdict | Command | Commit |
|---|---|---|---|---|
| **Losses and CI** | | | | |
| No known loss or wrong answer | `cairn rm` can delete a live run outside Slurm, and `cairn exec` misses rare MPI calls | Missed by [two](../README.md#known-issues) | `tests/known_bugs` | ad35408 |
| CI in 22 minutes | 28 | Missed by 6 minutes | `.ci/run` | b7564a7 |
| Quick CI in 6 minutes; no run fails by chance | See [the count](ci.md) | Some runs failed by chance | `.ci/run quick` | |
| **The background** | | | | |
| Lost, with memory: 0.10 of a blocking commit | 0.107; a first version 0.116, and once 0.24 | Missed by 7%; 16% | `spool.sh` | c9be10f |
| With 64 MiB and a disk: 0.15 | 0.123; a first version 0.137 | Met | `spool.sh` | c9be10f |
| A solver runs 1.5% longer, every core busy | 3.3%; 5.2% with a disk | Missed by 1.8 and 3.7 points | `solver.sh` | 13501b6 |
| The blocking stall is no longer than 0.4.0's | On capped links, 0.84 on the mesh and 1.00 on random bytes | Met | `job.sh` | 1878c16 |
| A real GPU as the source | Only a stand-in | Not reached | `tests/gpu/run.sh` | |
| **64 real nodes and 8,000 ranks** (two jobs) | | | | |
| Stall 0.85 of the floor; a first version within 15% of that | 1.0 to 1.3; 1.7 | Missed by 18% or more; by 72% | `site.sh`, `cairn bench` | bd3ddec |
| Restart 1.0 of the floor | 1.2 | Missed by 19% | The same | bd3ddec |
| Commit 60 ms, at worst 150 | 80; 130 | Missed by 20 ms; met | The same | bd3ddec |
| 4 KiB a rank in 0.2 s | 0.32 to 0.36 | Missed by 75% | The same | bd3ddec |
| A cell's p99 50 ms | 280 and 480 | Missed by 6 to 10 times | The same | bd3ddec |
| A second death: 1.5 of the healthy stall | 1.8 of the median one | Missed by 18% | The same | bd3ddec |
| The loop drains at 95%, with no wait for room | 78%, with waits of 7 s | Missed | The same | bd3ddec |
| 32,000 ranks on 256 nodes: 85% of a node's rate, commit under 150 ms | 28%, where the floor keeps 33%; 1,300 ms. [One job of four ended](many-ranks.md#256-nodes) | Missed by 3 and 9 times | The same | 652de1d |
| **One machine** | | | | |
| 0.5 ms of a rank's CPU for 4 KiB | 2.1 ms, on 256 ranks | Missed by 4 times | `commits.sh` | c9be10f |
| A cell's p99 10 ms | 21 | Missed by 2 times | `job.sh` | 1878c16 |
| Random bytes in memory: 1.25 of the floor | 1.6 | Missed by 28% | `ingest.py floor tls` | c9be10f |
| 8 KiB on 8 ranks in 6 ms | 7.3; 12 on a disk | Missed by 22%; 2 times | `commits.sh`, `job.sh` | c9be10f |
| 15 GB/s into and out of a node | 8.9 and 8.5 | Missed by 40 and 43% | `ingest.py fast-tls` | c9be10f |
| The coordinator's 0.2 s for 100,000 writers | Begin 0.28, finish 0.19, failover 0.20 | Missed by 40% at a begin | `commits.sh` | c9be10f |
| **Failures** (12 nodes on capped links) | | | | |
| One slow node, 1.2 times plus a second: the stall | | Not reached today; see [earlier runs](slow-nodes.md) | `sick_node.py` | |
| The same: restart from the buffer | Disk 1.08, link 1.21 | Met | `sick_node.py` | ad35408 |
| The same: restart from the archive | Link 1.18, and once 1.46 | Met in two runs of three | `sick_node.py` | ad35408 |
| The same: the drain | Cut from the archive 1.13; a slow link 12.1 s, against 11.7 | Met; missed by 4% | `sick_node.py --ranks 24` | ad35408 |
| Two sick nodes: 1.5 | Links 1.45 and hung disks 1.60, in one run; killed 2.26 | Met; missed by 7%; by 51% | `sick_node.py --sick 2` | ad35408 |
| Repair uses 75% of idle links | 65% | Missed by 10 points | `repair.sh` | ad35408 |
| A version's life takes a tenth of 0.4.0's requests on S3, and under 5 million calls on a file system | 0.73 million against 9.3; 4.9 million. Both are [computed](large-archives.md) from small runs | Met | | Before 62a913c |
| **The codec** | | | | |
| Ratios of 2.2, 1.33, 1.47 and 2.9 | 2.220, 1.328, 1.470, 2.910 | Met, Athena++ only when rounded | `codec_bench` | ad35408 |
| Stall 0.58 of the raw bytes' time, with 500 MB a rank | 0.575; 0.582 beside a drain | Met; missed by under 1% | `spool.sh` | c9be10f |
| The same with 62 MB on each of 32 ranks | A first version 0.79, the second 0.68 | Missed by 36%; 17% | `job.sh` | 1878c16 |
| 200 MB/s to encode and 300 to decode: doubles | 200 to 240 and 440 to 730; 150 and 320 at worst beside other work | Met on a free core | `codec_bench` | c9be10f |
| The same: float32 | 145 to 190 and 230 to 335, on a busy machine | Missed by up to 28% | `codec_bench` | [Before 62a913c](modelled-codec.md#what-float32-and-the-stall-still-lack) |
| **Unchanged programs** | | | | |
| Stall within 1.15 of the library's | Blocks 1.16, view 1.16, stream 1.27; earlier runs 1.01 to 1.14 | Missed by 1 to 10% in these short runs | `exec.sh DIR stall 1` | c9be10f |
| Compression within 10% | 4% | Met | The same | c9be10f |
| Five times as fast as a slow file system | 5.3 to 11.9 | Met | `exec.sh DIR slow` | Before 62a913c |
| A solver under 1% slower | 0, 0 and 1.1% | Met in two runs of three | `exec.sh DIR solver` | Before 62a913c |
| **Reads** | | | | |
| A loop within twice `get_many` | 1.1 to 1.5 | Met | `interfaces/reads.py` | 13501b6 |
| Evicted, within 1.5 | 1.4 to 1.6 | Missed by up to 8%, at two sizes of four | The same | 13501b6 |
| Queued gets within 3 times | 1.03 | Met | The same | 13501b6 |
| A rank's share: 8 bytes for one | 1.5 if adjacent; 48 if strided | Met; missed by 6 times | The same | 13501b6 |
| 2 million evicted keys listed in 2 s | 0.89 | Met | The same | 13501b6 |
| 2 million small blocks written in 3 times the time of large ones | 7.8 | Missed by 2.6 times | `commits.sh` | c9be10f |
| A cell fetches 32 KB | 0.4 kB to the reader; its node reads the whole frame | Met | `cells.py` | 13501b6 |
| A history of 1,000 evicted versions in 1.5 s | 0.96 | Met | The same | 13501b6 |
| Within twice h5py | 0.4 to 0.9 | Met | The same | 13501b6 |
| A small version persisted in 0.4 s | 0.83 | Missed by 2 times | The same | 13501b6 |
| **Machines, tools and sharing** | | | | |
| glibc 2.28, GCC, xarray, dask, yt, `export`, the new types | Their tests pass | Met | `.ci/run` | b7564a7 |
| A small job's stall within twice its own | 1.25 | Met | `two_users.py` | ad35408 |
| Steps, quotas, `du`, `log` and `rm` | They passed [a trial](testing-a-shared-site.md) | Met | `.ci/run` | b7564a7 |
| **The release** | | | | |
| Twice the speed of mirrored files | 5.2; 2.0 against twice one copy's time | Met | `peers/run.sh` | ec7448b |
| Twice that of Ceph | 1.69 | Missed by 16% | The same | ec7448b |
| Twice that of SCR | An old build without TLS: 3.2 and 4.6, on a busy machine | Not reached | | c5a1c1a |
| A manual of about 30,000 words | 36,900, counting the marks of tables | Missed by up to 23% | `wc -w` | 3336235 |
