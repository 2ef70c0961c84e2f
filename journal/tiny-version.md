# A tiny version

**Problem.** 8 KiB on 8 ranks stall for 9 ms on 16 nodes in memory. The goal is 5, and it is missed.

## The count

| In a row | Counted by | Now | The least with today's promises |
|---|---|---|---|
| Round trips | `bench/steps.py --shape 8 128`, one run | 12.4, and 4.1 of them after the last finish | 9: three to be admitted, two for the index, one for [fresh evidence](fresh-evidence.md), and three to commit |
| Syncs | The same | 4.3, and 1.1 | 3: the open record, the shards beside the pages, and the commit |
| Wake-ups of a thread | `perf record -e sched:sched_waking`, followed back from the last rank's end | About 55 at 0c190bc, pieced together from parts of two versions | 18, one for each message |
| Timers | The same | None | |

No round trip is free to go. The transaction's number must be durable before a shard bears it, the root must be stored before the record names it, and the holders must answer after the ranks have finished.
We did not find what the measured counts have beyond the least. The catalog writes one batch at a time, so a write that meets another waits for it.

**The roofline.** A wake-up and its work took 60 to 150 µs in the trace, and a `sendmsg` on loopback does the receiver's part too. So 18 of them need 2 to 3 ms, and 55 the 8 to 9 that we see.
The goal allows about 30.

| The other wake-ups | How many | To end them |
|---|---|---|
| A message is posted to the sleeping loop that owns its socket | About 14 | Let any thread write. The outbox and the TLS state would need a lock, on the path of every shard |
| A network thread hands a message to a home's or the coordinator's own thread | About 14 | Step those state machines on the network's threads. A long step would then hold up heartbeats, and their lag is how busy nodes are told from dead ones |
| The coordinator hands a write to a thread that waits for the catalog | 4, and 2 in each query | **Done:** the catalog calls back, and that thread is gone |
| The store's write and sync, a replica's disk, the index's task, and the rank's own thread | The rest | These wait for disks |

## Results

Three runs in turn on an idle machine, each the median of 60 versions.

| ms | Stall | With a loop of idle priority on every core |
|---|---|---|
| 0c190bc | 9.2, 8.8, 8.9 | 11.0, 11.0, 11.2 |
| With the callback | 8.9, 8.7, 7.9 | 11.1, 10.6, 10.2 |

The gain is about the 4 in 55 that the count predicts, and hardly beyond the noise. The disk was not timed again.

**A wrong guess.** We took the wake-ups' cost for that of halted virtual CPUs, which the loops keep awake. They made it worse, so polling before a sleep is unlikely to pay either.

What stands in the way is the first two rows. Both trade the main job's behaviour under load for 4 ms of a version that has no data, so neither was built.
