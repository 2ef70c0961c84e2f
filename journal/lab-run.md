# 8,000 writers on 64 nodes

We expected the coordinator or the index to break first. Neither did: the first run committed every version. What cost time
was packets. A rank has 1 MB, so a shard is 48 KB, and a version is 128,000 calls on as many connections, through tunnels
that pay for each packet. The stored bytes need 3.87 s.

| Change | Stalls, s |
|---|---|
| As tuned on 16 nodes and 32 ranks | 7.70, 6.70, 6.48 |
| Small shards may overshoot the window together; the drain waits 250 ms after the last shard; fewer pulses | 6.58, 7.39, 6.21, 9.64 |
| A writer keeps its group; a long line is shuffled | 6.65, 5.73, 5.87, 5.94, 6.05 |

The last two rows had a small buffer and a second load beside them, and the first did not. Each row is one run, and
changes were made in pairs, so we cannot say what each one bought.

- **The window was four shards wide.** Writers that are short of CPU answer a grant late, which looks like a queue, so the
  window sat at its floor. One 512 KiB shard may overshoot it anyway; now ten small ones may.
- **We had seeded a writer's group with the transaction,** to spread single-rank jobs. That gave every writer 16 new
  connections for each version and left the old ones open: 4,200 on a node after two versions, on the way to all-to-all. It is
  now seeded with the job.
- **Traces showed dips of 150 ms.** Our guess is that a host's 250 writers ask together and so stand together in the line,
  and a hiccup on that host holds every turn. The one trace taken after shuffling had a single dip, at its start.
- **Small versions starved the archive.** The checker's load committed hundreds while a large version drained. They waited
  behind it, then went four at a time with the link nearly idle, and the lag grew from 37 to 46 s. They now have their own lane.

## Still missed

The commit takes 0.3 to 0.7 s, against 0.09 s with 2,000 ranks on 16 nodes and 5 ms of CPU in the index. It is a chain of about a
dozen round trips, three of them to all 64 homes, each as slow as its slowest link, and it ends by waking 250 processes on each
host. We have not timed the links of that chain. Sending keys to their range's builder as each rank finishes, with ranges taken
from the version before, would take the sampling and the fetch out of it.

Packs went to portions by hash. With 64 packs on 16 nodes some got one and some eight, so the next version started while
the first had far to go, and both finished late. Waiting for three quarters of the portions in place of any one took the third
version's stall only from 49 to 45 s. [Equal shares and a held start](drain-order.md) took it to 20 s in a model of these hosts.

## Slower with credentials and fairness

After TLS, credentials, fairness between clients and changeable membership went in, 16 nodes with 32 ranks were within 1% of
before. We expected the same of 8,000 ranks. They stalled for 9.8, 10.1, 10.0 and 6.4 s with TLS off, where the release before took
7.2, 5.6 and 5.1 s on the same machines. With TLS on it was 10.5, 6.4 and 7.3 s. That TLS beat no TLS shows how noisy single runs are,
but no new version was as fast as the old release's second or third.

The commit was no slower (0.3 to 0.5 s), and nobody waited for room, so the time is in the sending. The writers' CPU rose by
about half. We suspected the new rules against frozen writers: here 250 ranks share 8 cores and use their turns late. Other
machines, three versions 12 s apart, TLS off, in this order:

| Build | Stalls, s |
|---|---|
| A wasted turn counts only if no other body arrived in the last 100 ms | 6.6, 9.2, 10.3 |
| 8c78f94 | 7.9, 10.3, 6.7 |
| 0.1.0 | 7.1, 5.9, 5.4 |
| A wasted turn never counts (`Lapses::note` does nothing) | 7.3, 5.6, 5.2; again 7.4, 5.7, 5.3 |

So the whole loss is in the answer to a wasted turn, and none is in credentials or placement. Neither trial build was kept: the first
gains nothing, and the last gives up the protection. We still believed that the turns were wasted by writers short of CPU.
[Most were wasted by the node itself](window-distance.md).

## Against earlier commits

Each build ran in turn on a new cluster of the same hosts. On 16 nodes, with two mesh versions in a row:

| | Stalls, s | Restart, s |
|---|---|---|
| `baseline` | 12.4, 16.4; 10.7, 13.1; 12.7, 14.4 | 13.1; 10.5; 9.5 |
| 0.1.0 | 4.14, 4.08; 4.24, 4.15; 4.14, 4.27 | 3.94; 4.04; 4.19 |
| 8c78f94, TLS off | 4.18, 4.16; not recorded; 4.26, 4.21 | 3.83; not recorded; 4.18 |
| 8c78f94, TLS on | 4.61, 4.50; 4.12, 4.08; 4.48, 4.54 | 4.15; 4.10; 4.16 |

On 64 nodes with 8,000 ranks, three versions 12 s apart:

| | Stalls, s | Median, s |
|---|---|---|
| 435d993, TLS off | 5.90, 5.09, 4.92; 4.69, 5.06, 4.95; 5.82, 5.11, 5.10 | 5.09 |
| 0.1.0 | 6.32, 5.13, 5.24; 6.21, 5.32, 5.25; 6.58, 5.50, 5.06 | 5.32 |
| 435d993, TLS on | 6.02, 5.13, 5.05 | 5.13 |

With TLS and 37 s between versions, 435d993 stalled for 6.08, 4.78 and 4.70 s, of which the commits took 1.29, 0.18 and 0.13.
