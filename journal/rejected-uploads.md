# A rejected upload gives way to repair

## The problem

[The sixth check](promise-check.md#a-trickle-after-a-large-version) wiped a node while the archive took every upload and then rejected it. On links of 200 Mbit/s,
repair took 94 and 129 s, against 41 s with an archive that was only slow. Each share gathered its packs, sent them for 10 s, failed, and began again 250 ms later
on another node. Nothing schedules uploads, so they filled the links that repair needed, just when the buffer had the only copy.

## Options

| Option | Why not |
|---|---|
| `Effort` pauses in proportion to a failed upload | Not built. One stray error from a slow archive would then use up the 10 s, and the share is gathered again anyway |
| A node sends one pack at a time after a rejection | Not built. It still gathers and sends for about half of the time, on every link |
| A share that keeps failing waits longer each time | Not built. After any outage, the drain would resume late while checkpoints wait for room |
| A share that has failed twice waits for repair | Not built. Two failures take about 50 s on these links, which is longer than the repair |
| A share waits for repair if uploads have been wasted | Built |

We had thought that the coordinator could not tell the archive's failure from a node's, and would need a new field in the task's result. It already could. A node takes the bytes
of a failed upload back from its count, and `DrainMeter` keeps the sum that is yet to be made up. A dead node or a refused connection adds nothing to it.

Repair can itself wait for the drain, when a node lacks room. So only a version's first pass since it became due holds the drain back, and for at most 60 s a try.
Small versions do not wait. A try that is under way is not cancelled, since it may be the one that succeeds.

## Numbers

`bench/repair.sh`: 8 nodes in network namespaces with links of 25 MB/s, and one version of 1.25 GiB. Three runs of each build ran at once, beside builds and then test suites.
The last two rows met a load average above 250, so they show only that nothing got worse. `cairn verify` passed after each.

| The archive | The disk is lost after | Repair at 9f94de6, s | At 61c30de, s | The rest of the drain, s |
|---|---|---|---|---|
| Rejects uploads | 30 s | 83, 129, 135 | 26, 30, 30 | 23 to 40, and 21 to 22 |
| Rejects uploads | 1 s | 41, 51, 63 | 36, 38, 40 | 18 to 22, and 19 to 20 |
| Takes 100 kB/s | 1 s | 50, 58, 59 | 40, 45, 50 | 22 to 38, and 20 to 27 |
| Takes 20 MB/s | 1 s | 33, 41, 43 | 33, 34, 36 | 19 to 32, and 17 to 23 |

An earlier trio, on a quieter machine, gave 53 and 39 s for the second row, and 24 s for the third at 61c30de. The second row gains less because each share's first try,
of about 25 s, still runs beside the repair. In the last row, one run of each build counted one node as down besides the wiped one.
