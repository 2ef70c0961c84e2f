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

Every pair is slower, by 1 to 17%. One stall of the stream is over twice as long in each run, and its cause has not been looked for.

Not timed: the drain, the read before a restart point's eviction, `save --base`, `reuse`, borrowed memory, the mount, and reads into a device.

## Threads

A node has about three more. Two are the relay's own and the one that probes its peers. Four idle nodes had 358 and 361 before, and now have 372 to 378, counted as the test does.
The manual's figure came to 376, so `test_idle_nodes_under_a_low_limit_give_their_extra_threads_back` failed once under TSan. The manual and the test now allow three more for each node, or 388.
While one node still keeps its extra threads the count is over 400, so the test tells the two states apart as before.
