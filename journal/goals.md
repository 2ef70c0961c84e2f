# The goals of release 0.7.0

Each row has the latest figure, and the entry that has its runs and method. Scripts are in `bench/`. *Idle* is three runs on an idle machine, in turn with an older build. *Busy* is a shared machine, where only capped links make a time worth reading.
The commits are those measured, or where a figure came from a working tree, the first that has its change.

| Goal | Measured | Verdict | Command | Commit |
|---|---|---|---|---|
| **Losses** | | | | |
| No known loss or wrong answer | The README has three cases. Parts of them have [no proof](late-changes-tested.md) that nothing can tell | Missed | `tests/system` | 3579e39 |
| `src/posix` at most 7,260 lines | 8,050 | Missed | | 3579e39 |
| `exec` within 1.2 of the library | 1.16 to 1.41; a first checkpoint through a view [1.3 to 2.3](every-interface.md), busy | Missed | `exec.sh`, `interfaces/ratios.py` | 805c227; 07a471e |
| **[The loop](full-archive.md)** | | | | |
| 0.99 of the archive's rate | 0.997, busy | Met | `capped_loop.sh` | 0c190bc |
| Beside readers, 1.15 | 1.11, once | Met | The same | 0c190bc |
| Two nodes down, 1.3 | 1.22 of 16 nodes; [1.6 to 1.8 of 8](evidence.md), whose floor is 1.4 | Missed for 8 | `DOWN=2 capped_loop.sh` | f2069de |
| 2,000 finished runs, 2 times | 5 to 8 times, idle | Missed | `capped_loop.sh` | c81ed2e |
| An archive 1.2 s away, 1.2 | 1.19; 1.5 with small packs | Missed for those | The same | 0c190bc |
| A cell's p99 50 ms; 15 with marks; 60 on real hosts | 105 to 123; [19 to 21](cell-reads.md); 380 to 650 | Missed | `job.sh`, `cairn bench` | 3579e39; c4ded52; 3579e39 |
| `auto` within 5% of the better effort | Met on capped links, and once where cores limit. Not on [250 hosts](where-the-time-goes.md) | Missed | `job.sh` | 1c8824e |
| Skipped drains never wait for room | [Once](skipping.md) | Met | `skipping.py` | 0c190bc |
| Flat over 100,000 versions | The coordinator has [49, 56 and 70 MB](creep.md) at 20, 50 and 100 thousand | Missed | `creep.py` | 2b49a8f |
| **Slow and dying nodes** | | | | |
| Three slow links: median 1.15; worst 1.5 | [1.13; once 9.6, else 1.5](idle-in-a-write.md), over 0.6.0's healthy stall; idle | Met; missed | `shifting_nodes.py` | 839ca81 |
| A restart beside them, 1.2 | [1.13, 1.14, 1.22](restarts-follow-the-sum.md), idle | Met in two of three | `hard_restarts.py` | c4ded52 |
| One death 1.1; two of 12, 1.8; three with parity 3, 2.0 | [1.06 to 1.13; 1.38 to 1.62; 1.61 to 1.71](three-deaths.md), busy | Nearly; met; met | `dying_nodes.py` | 6a7b309 |
| Two of 32, 1.3 | 1.10 to 1.25, and once 1.79, busy | Met in five of six | The same | 6a7b309 |
| An abort within 15 s | 10.3 | Met | The same | 0c190bc |
| A restart with three dead, 7.6 s | 4.6 to 5.0, busy | Met | `sick_node.py` | c4ded52 |
| **[250 hosts and 32,000 ranks](where-the-time-goes.md)** | | | | |
| Every job ends | Eight of eight | Met | `cairn job`, `cairn bench` | f02645e to 3579e39 |
| Later stalls 1.0 of the floor | 0.55 to 0.73; and in three jobs of f02645e 0.45 to 1.15 | Met in 11 of 12 | The same | 3579e39 |
| A first stall 1.2 of later ones | 1.4 to 3.0 of their job's median | Missed | The same | Both |
| A restart 1.0 of the floor | 1.07, 1.93; with three dead 1.27 | Missed | The same | 023d092 |
| Three deaths 1.3 | 1.17 and 1.18 of the next stall; 1.34 to 1.66 on one machine. One triple in 20 aborts the version | Not shown | The same, `dying_nodes.py` | 1c8824e, 023d092 |
| The coordinator's host loses power: told in 12 s; a restart 1.5 | At most 12.1 s; 1.05 for the median host. Once, with 2,000 ranks | Nearly; not shown for the last host | `host_loss.py` | 023d092 |
| **Scale** | | | | |
| 1,000 nodes serve in 30 s | [8 to 19](commit-at-scale.md), on 32 or 251 hosts | Met | `crowded_commit.py` | 1c8824e |
| Their commit of 100,000 ranks 150 ms; at worst 400 | 424 (319 to 677) with one late home on 32 hosts; up to 1,200 on 251 | Missed | The same | 1c8824e |
| A start's CPU grows as N log N | 11.9 s for 100 nodes, and 31.1 for 200 | Missed | `growth.py` | 1c8824e |
| An idle node: 24 threads, 0.3%, 30 wake-ups | 24, 0.25%, 35; small clusters 0.7% and 85 | Met but for wake-ups | The same | 0c190bc |
| A crowded failover in one term and twice the time | One term; 1.7 to 2.2, busy | Nearly | `crowded_failover.py` | 0c190bc |
| Common keys 1.3 | 1.04, once | Met | `cairn bench --common` | 0c190bc |
| **A job's own buffer** | | | | |
| Serving in 2 s; a host's death 15 s | 1.4; 9.4 | Met | `job_buffer.py` | 0c190bc |
| 0.65 of SCR's stall; half of its lost time | [0.81](own-hosts.md), and 0.58 with uneven ranks, busy; 0.08 to 0.15 | Missed for even ranks; met | `peers/own_hosts.sh` | b0acfd9 |
| A busy solver 2% longer | [11.5%](busy-solver.md), once, where the roofline is 3.4% | Missed | `solver_beside.sh` | 44fba4f |
| **[The cost of a byte](cost-of-a-byte.md)** | | | | |
| A node's CPU seconds for a GB: 0.45 in, 0.5 out | 0.92; 0.86, idle, where the roofline is 0.59 | Missed | `ingest.py` | 1c949f0 |
| The sender 1.4 of its roofline | 1.27, idle | Met | The same | 1c949f0 |
| 21 GB/s on 12 cores | 8.1, where the roofline is 12.3 | Missed | The same | 1c949f0 |
| Random bytes 1.25 of plain TCP | 2.1 | Missed | The same | 1c949f0 |
| 8 KiB on 8 ranks in 5 ms | [7.9 to 8.9](tiny-version.md), idle | Missed | `commits.sh` | 82ebcb3 |
| Small blocks 3 times large ones | [3.3 to 3.5](small-blocks.md), idle | Missed | The same | 6871097 |
| A bundle of 25 MB; 15 for a rank | [27; 23](old-systems.md) | Missed | `make bundle` | cadd049 |
| 0.9 of two links | [0.93 to 1.03](several-links.md), busy | Met | `links.py` | 6d92505 |
| A real GPU | [None could be had](device-memory.md) | Not run | `tests/gpu/run.sh` | |
| **The release** | | | | |
| 2.9 s on capped links: first; later; restart | [3.18; 3.13; 2.88](release-figures-0.7.md), idle; the limit is 2.72 | Met only for the restart | `job.sh` | 3579e39 |
| Half of Ceph's time on one disk | 0.55, idle | Missed | `peers/run.sh` | 3579e39 |
| The recorded check | [No wrong answer or silent loss](release-check-0.7.md), also on 64 hosts. One needless abort, beside two starved nodes | Run, with one open find | `tools/faults` | 023d092, 3579e39 |
| CI in 28 minutes | 42 | Missed | `.ci/run` | 023d092 |
| 110,000 lines; a manual of 34,000 words; a README of 1,000 | 121,500; 44,100; 915 | Missed; missed; met | | 3579e39 |
