# The fault harness

## Problem

A test that knows the protocol shares its blind spots. The evidence for P1 to P6 had to come from what clients
see, and had to work on other machines too.

## Choices

- **A thin C++ client driven from Python.** Every rank is a real process that can be killed, and the scenarios are
  short Python. The system tests step ranks with the same client. Times are taken around the pipe, which only widens
  a call's interval, so the checker stays sound.
- **Rules for each promise, not a search for a linearisation.** A run's versions are totally ordered by ID, so each
  promise is a sort or a bisection, and a violation names one call.
- **Digests from the writer.** The checker needs no copy of the data generator.
- **Packets dropped in namespaces.** Pausing a node cannot make a deposed coordinator that clients still reach.

## The wrong guess: that a rate cap keeps data in the buffer

The first version capped the archive at 2 to 21 MB/s. In 360 faults only 52 commits of a rank waited for room, and a
planted bug that skipped repair passed 12 wipes: every version was in the archive before a second node was wiped. Now
the archive rejects uploads for six faults in ten. The next 320 faults had 1,112 waits for room, and found a real bug.

## Planted bugs

Each was a small edit to a copy of the source, run with `--seed 11`. `python3 -m tools.faults plant` repeats them.

| Promise | Edit | Faults | Caught by |
|---|---|---|---|
| P1 | `repair` counts a missing shard as held | 4 wipes | `acknowledged_is_read_at_the_end` (45), `absence_is_true` (537). Missed under the rate cap |
| P2 | Opening an aborted ID gives the newest version | 4 kills | `exact_bytes`, `nothing_unfinished_is_seen` |
| P3 | `decide` ignores lower open versions, and the invariant is removed | 3 kills | `visible_in_order` (9 times) |
| P4 | Nodes may evict committed versions, and room ignores them | 5 kills | `acknowledged_is_read_at_the_end` (75), `absence_is_true` (867) |
| P5 | The deadline never fires | 4 kills | `every_call_ends` (10) |
| P6 | The coordinator answers without confirming its term | 14 pauses and cuts | `newest_never_goes_back`, `absence_is_true` |

Half of the P4 edit, allowing eviction alone, passed 4 kills: the coordinator still held writers back before a node
was full.

## The first 1,000 faults

`run --instances 28 --faults 40 --seed 300`, with the folders on tmpfs, took 9 minutes on 32 busy cores: 1,102 faults,
10,367 acknowledged versions, 49,210 reads and no violation. Seeds 316 and 327, both with 4 nodes, failed because a
version still awaited repair after three minutes with the drain held, as in the third bug below.

## Real bugs found

| Bug | Seen | Test |
|---|---|---|
| A new coordinator admitted only the first rank of a new job; the others hung | 2 of 12 instances | `test_a_new_job_that_arrives_during_a_failover` |
| After a failover, a job's ranks restarted from different versions if theirs had been marked unfit | By a test | `test_a_fence_and_a_restarts_choice_outlive_the_coordinator` |
| Room was granted against the sum of the nodes, so one could fill and leave no room for repair | 4 of 14 instances | `test_a_buffer_that_filled_unevenly_keeps_room_for_repair` |

A rank that dies just before a failover may be unknown to the next coordinator, so only the deadline ends its version,
and each failover restarts that clock. Five times in 320 faults the other ranks waited 66 to 209 s on a 60 s deadline.

## Figures that the manual had

No run below lost an acknowledged version or gave a wrong byte.

### One machine

32 busy AMD EPYC cores.

| Kinds, from ec2cc16 to c56dbfa | Faults | Versions acknowledged | Reads |
|---|---|---|---|
| The usual | 230 | 7,950 | 90,860 |
| Mostly outages and purges, with at least 65 storms on four nodes | 263 | 17,045 | 200,030 |
| Changes, faults during them, racks and disks | 42 | 2,069 | 18,374 |

`bench/repair.sh` gives each node a link of 200 Mbit/s in a network namespace. It writes one version, and a node then loses its disk.
These are three runs of `TLS=on NODES=N BYTES=B bench/repair.sh DIR outage=1` on 32 lightly loaded EPYC cores, as of commit 27b1497.

| Nodes | Version | Until it is repaired | The version's size in that time, of the surviving links |
|---|---|---|---|
| 8 | 1,280 MiB | 10.4 to 10.7 s | 71 to 73% |
| 16 | 2,560 MiB | 10.2 to 10.6 s | 67 to 70% |

Beside an archive that rejects uploads, repair on 8 nodes took 17 to 23 s in three runs of 0.4.0 on busy cores. No live node counted as down.

Under a disk quota, a `put` of 8 MiB that needs an eviction takes up to 1.5 s if every deletion takes 150 ms, and 5.7 s at 700 ms, as of commit 81fc75b.

### Eight machines, with power cuts

Six virtual machines of 2 cores ran a node each, with 384 MiB and the default settings, so with TLS. One more
ran the object service, and one the load with `--timeout 90`. Histories were checked with `--skew 0.05`, and with `--outages` if all
nodes were cut. A cut kills the processes and drops unsynced writes. It keeps direct writes, so the odd-numbered nodes were refused direct I/O.

| Faults | Commit | Versions acknowledged | Reads | Violations |
|---|---|---|---|---|
| A cluster of 0.2.0 loses power, and again as it starts to upgrade; a disk is lost | ee889a9 | 439 | 3,075 | 0 |
| 7 power cuts, with one lost and one old disk; 5 partitions, 2 of them one way; 2 pauses. 10 hit the coordinator | ee889a9 | 3,798 | 26,854 | 0 |
| All lose power 7 times: 3 times with an old or empty disk, 2 of those with a dead member too; once with the archive | 4889624 | 2,455 | 18,894 | 0 |
| The archive's old files are purged; 8 power cuts, 4 of them of all nodes; 7 partitions into halves | 4889624 | 1,086 | 9,397 | 0 |
| All lose power twice. Once that is settled, the archive loses power too, all disks are lost, and `cairn recover` runs | 09e6fa5 | 422 | 3,580 | 0 |
| With 640 MiB a node and versions of up to 619 MB: 13 power cuts, 7 of them of all nodes, with two lost disks and an old one; 5 partitions; 5 pauses; a failing archive; a recovery | c56dbfa | 1,105 | 16,929 | 0 |

As a control, nodes that never synced their catalog lost all of 239 versions to one cut.

On eight nodes, with each link capped at 200 Mbit/s and an archive that rejects uploads, `cairn bench --ranks 8 --bytes 1280MiB` wrote one version in 10 s. A node then lost its disk.
Each case ran once, at 3e83edd, before release 0.4.0.

| The disk is lost after | Until it is repaired | Live nodes that counted as down |
|---|---|---|
| 1 s | 44 s | 1, for 1.4 s |
| 30 s | 61 s | 3, for up to 0.5 s |

These machines' traffic goes through tunnels on their own cores, and their speeds vary by up to a factor of 2.

### Changing the nodes of an installed cluster

Six virtual machines of 2 cores were installed from the bundle as [Installing](../docs/admin/install.md) says, without root and with TLS. Two more
ran `load` and `cairn bench` throughout, under scoped credentials, and the archive was capped for most of the time. Histories were
checked with `--skew 0.05`. Only what the load dooms was aborted. [The journal](administrator-trial.md) has the steps.

| Changes | Commit | Versions acknowledged | Reads | Violations | `bench` stall: median, worst |
|---|---|---|---|---|---|
| The coordinator's machine is destroyed and replaced; one is added; all 7 restart in turn; a live one retires; another is destroyed and returns empty | a7d38d4 | 7,859 | 44,079 | 0 | 0.35 s, 1.01 s for 96 MiB |
| The first three of those | 1936398 with 295016b | 3,436 | 19,148 | 0 | 0.17 s, 0.89 s for 32 MiB |
