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
