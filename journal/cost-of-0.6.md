# What the fixes of 0.6.0 cost

03f4f55 (0.5.0) and 6b899c5 ran in turn, three times each, on an idle machine with 32 cores of an AMD EPYC. Every run is here.

`LINK=25000000 BYTES=2GB VERSIONS=2 READ_RATE=20 bench/job.sh /dev/shm/new MESH`:

| | 0.5.0 | With the fixes |
|---|---|---|
| First stall, s | 4.03, 3.94, 3.89 | 3.90, 4.00, 4.26 |
| Second stall, s | 3.35, 3.35, 3.31 | 3.34, 3.41, 3.35 |
| Restart, s | 3.40, 3.36, 3.22 | 3.32, 3.42, 3.41 |
| A tiny version, ms | 8.1, 9.1, 10.9 | 8.4, 10.6, 9.1 |

So [the poll before each commit](fresh-evidence.md) does not show on 16 nodes of one machine.

The same again, after the fixes to failovers, the drain, the archive's calls and placement:

| | 0.5.0 | With the fixes |
|---|---|---|
| First stall, s | 4.11, 3.85, 3.83 | 3.87, 3.83, 3.99 |
| Second stall, s | 3.44, 3.27, 3.24 | 3.25, 3.34, 3.27 |
| Restart, s | 3.79, 3.34, 3.48 | 3.26, 3.46, 3.48 |
| A tiny version, ms | 8.0, 8.1, 8.4 | **10.2, 9.3, 10.4** |

A tiny version is 1 to 2 ms slower in every pair. The cause has not been looked for.

`bench/exec.sh /var/tmp/new stall 1`, as each run's median of five stalls in seconds:

| | 0.5.0 | With the fixes |
|---|---|---|
| The library | 0.104, 0.147, 0.130 | 0.122, 0.148, 0.143 |
| `exec`, blocks | 0.150, 0.143, 0.156 | 0.154, 0.159, 0.164 |
| `exec`, a view | 0.136, 0.146, 0.180 | 0.146, 0.161, 0.181 |
| `exec`, a stream | 0.143, 0.155, 0.172 | 0.157, 0.174, 0.177 |
| The stream's longest | 0.172, 0.202, 0.213 | **0.404, 0.411, 0.489** |

Every pair is slower, by 1 to 17%. One stall of the stream is over twice as long in each run; [see below](#the-long-stall).

## With the leads' fixes

03f4f55 and 83949c7, in turn as before.

| | 0.5.0 | With the fixes |
|---|---|---|
| `bench/sick_node.py --steps drain --ranks 24`, s | 9.2, 9.1, 8.6 | 9.6, 8.5, 8.9 |
| `bench/sick_node.py --steps stall --faults killed --sick 2`, s | 9.0, 9.3, 8.7 | 9.1, 8.8, 9.1 |
| `bench/job.sh` on one disk: first stall, s | 1.42, 1.72, 1.38 | 1.24, 1.31, 1.71 |
| Later stalls | 1.50 and 1.80; 1.57 and 2.32; 1.29 and 1.43 | 1.24 and 1.20; 1.43 and 1.29; 1.59 and 1.64 |
| Restart | 1.05, 1.05, 0.88 | 0.86, 0.96, 0.95 |
| A cell's p99, ms | 40, 42, 26 | 15, 23, 30 |
| `bench/commits.sh`: 8 KiB on 8 ranks, ms | 7.6, 9.1, 8.3 | 8.9, 8.7, 9.3 |
| 4 KiB on each of 256 | 52, 59, 55 | 56, 61, 56 |
| 128 MB in large blocks | 55, 69, 57 | 67, 62, 68 |
| 128 MB in 2 million | 415, 409, 492 | 429, 463, 406 |
| The commit of 8,000 simulated ranks | 49, 58, 52 | 55, 54, 50 |
| The coordinator's CPU at a begin, s | 0.26, 0.27, 0.25 | 0.28, 0.24, 0.28 |
| At a finish | 0.29, 0.32, 0.27 | 0.27, 0.23, 0.26 |
| At a failover | 0.24, 0.27, 0.24 | 0.28, 0.26, 0.27 |

The host took CPU from some runs of both sides, so only differences that show in every pair count. The commit itself is such a one: 3.5, 4.3 and 3.9 ms became 4.4, 4.4 and 4.7 for the tiny version,
and 3.2, 3.6 and 4.5 became 5.6, 5.1 and 4.9 for 128 MB. That fits the one more round trip of the poll, but was not traced.

## The long stall

The first guess was something in `exec`'s streams. But with every stall printed, the long one was a job's second checkpoint, and the library and the view had such stalls too.
The benchmark's buffer is 1 GiB, and its four runs each keep a restart point of 256 MiB. So one job's checkpoint evicts another's restart point, and that is now [read back first](last-good-copy.md).
With a buffer of 6 GiB, the long stall is gone. The read itself was not traced.

| `bench/exec.sh`, s | 0.5.0 | With the fixes |
|---|---|---|
| 1 GiB: the library, median of ten | 0.123, 0.155, 0.150 | 0.151, 0.149, 0.151 |
| Blocks | 0.142, 0.174, 0.172 | 0.169, 0.177, 0.165 |
| A view | 0.144, 0.179, 0.158 | 0.174, 0.177, 0.179 |
| A stream | 0.145, 0.171, 0.178 | 0.179, 0.173, 0.182 |
| The longest of all | 0.187, 0.248, 0.256 | **0.481, 0.459, 0.463** |
| 6 GiB: the library, median of five | 0.098, 0.121, 0.120 | 0.104, 0.114, 0.141 |
| Blocks | 0.103, 0.122, 0.122 | 0.111, 0.133, 0.153 |
| A view | 0.104, 0.131, 0.118 | 0.114, 0.138, 0.150 |
| A stream | 0.102, 0.126, 0.126 | 0.110, 0.122, 0.143 |
| The longest of all | 0.114, 0.137, 0.139 | 0.124, 0.145, 0.168 |

## A buffer that is always full

`CAPACITY=60MiB bench/backlog.sh /dev/shm/new --data random`, with its job cut to five versions of 322 MB, 2 s apart. The later ones wait for the drain and an eviction. 03f4f55 and 35d28d4, in turn:

| Stall, s | 0.5.0 | With the fixes |
|---|---|---|
| Third version | 6.00, 6.01, 5.91 | 6.03, 5.97, 6.14 |
| Fourth | 8.13, 8.04, 8.39 | 7.98, 8.05, 7.84 |
| Fifth | 8.31, 8.03, 7.83 | 8.03, 8.03, 8.07 |

So the steady loop pays nothing for the look before each eviction. The spool was to be timed in the same runs, but they reached their time limit first, on both sides.

## The release

03f4f55 and 18e06e1, in turn, with the first two commands of this page and the drain's. Only Python's queue has changed since. The host took CPU from four of the six runs, 12 to 23 s each.

| | 0.5.0 | 0.6.0 |
|---|---|---|
| First stall, s | 4.15, 3.95, 4.03 | **4.82**, 4.14, 3.96 |
| Second stall, s | 3.49, 3.48, 3.55 | 3.55, **3.74**, 3.50 |
| Restart, s | 3.52, 3.32, 3.81 | 3.48, 3.70, 3.38 |
| A cell's p99, ms | 169, 149, 181 | 172, 131, 181 |
| A tiny version, ms | 10.2, 7.5, 10.8 | 11.4, 10.4, 8.9 |
| The library beside `exec`, s | 0.124, 0.151, 0.132 | 0.146, 0.158, 0.128 |
| `exec`, blocks | 0.161, 0.175, 0.160 | 0.146, 0.193, 0.149 |
| `exec`, a view | 0.179, 0.184, 0.161 | 0.147, 0.204, 0.164 |
| `exec`, a stream | 0.185, 0.182, 0.143 | 0.147, 0.191, 0.158 |
| The stream's longest | 0.193, 0.232, 0.163 | **0.452, 0.530, 0.456** |
| The drain, s | 9.3, 8.9, 8.8 | 8.4, 8.9, 9.3 |

The main job's stalls are longer in two pairs and shorter in the third, in which the host left 0.6.0 alone. That is too noisy to show a cost of a few percent, or to rule one out.

## Waits

A tester (a model) saw `cairn wait` take 7 s more after a new disk in an outage, as restart points are now rebuilt then. With a pack that returns errors it took 46 s, and 85 s with one that hangs, where it had taken 0.3 s. The machine was busy.

Not timed: `save --base`, `reuse`, borrowed memory, the spool, the mount, and reads into a device.

## Threads

A node has about three more. Two are the relay's own and the one that probes its peers. Four idle nodes had 358 and 361 before, and now have 372 to 378, counted as the test does.
The manual's figure came to 376, so `test_idle_nodes_under_a_low_limit_give_their_extra_threads_back` failed once under TSan. The manual and the test now allow three more for each node, or 388.
While one node still keeps its extra threads the count is over 400, so the test tells the two states apart as before.
