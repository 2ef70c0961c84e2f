# A commit's steps in a row, and the coordinator's work for each rank

**Problem.** A version of 8 KiB took 17 to 72 ms, and the commit of 8,000 ranks on 64 nodes 0.4 to 0.6 s. Neither is bound by
bytes. All times here are from a machine with a load average of 25 to 60.

## The extra 40 ms

The guess was a timer or a delayed acknowledgement, and at first it did not reproduce at all. Those nodes had inherited a
descriptor with a high number, and so a table of 256. Started with a table of 64, they showed it: 47, 40, 60 and 41 ms among versions of
about 27, while their tables grew. The kernel doubles the table as it fills, and in a process with threads each doubling took
16 to 36 ms in a separate trial. Each of 16 nodes passes 64 and 128 in a different version. A node now widens its table to 65,536 before
it starts a thread. A rank that passes 64 descriptors still pays once.

## Steps

`bench/steps.py` delays every packet, and then every sync, on 8 nodes. These count from the last rank's finish, and include
the time of the work itself, at 100 ms a step. Each is one run.

| Ranks, keys | Round trips before | After | Syncs before | After |
|---|---|---|---|---|
| 8, 128 | 7.6 | 5.1 | 2.4 | 2.3 |
| 8, 8,000 | 7.3 | 7.1 to 7.4 | 2.9 | 2.3 to 2.6 |
| 32, 40,000 | 15.6 | 9.6 | 5.0 | 4.0 |
| The same, in a cluster's first commit | 25.1 | 11.6 | 5.3 | 4.0 |

What each change saves is counted from the code. They were measured only together.

| Change | Saves |
|---|---|
| A receipt of up to 4 KiB, and 256 KiB for all ranks, carries its keys to the coordinator | 2 round trips |
| A merged list of up to 64 KiB comes in the reply to its merge | 1 round trip, which the second row does not show |
| A range tells the leader its links before its pages are stored, so the root is stored beside them | 1 round trip and a sync |
| A new file and its folder are synced side by side | A sync for shards, and one where the index starts a file |
| A node keeps one group for its pages, and connects to all nodes while a large version is written | Handshakes. A random group had needed new ones in later commits too |

Each home answers a call of every range. So there are at most as many ranges as the square root of a 64th of the entries, where
those calls take as long as a range. The 64 is an estimate.

That left a tiny version 8 round trips, where 4 would do; [the early index](early-index.md) took two more. Two changes were not built. A root in the commit record changes
every reader and the archive's format, for a round trip and a sync. Opening the next version ahead saves as much, but
a reserved transaction would have to be known to recovery and to the order of IDs.

## The coordinator

CPU seconds for 100,000 writers on 512 nodes, from `scale_bench protocol`, which counts decoding too. The first three rows ran under a profiler.

| | Begin | Failover | Finish |
|---|---|---|---|
| Before | 0.99 | 0.69 | 0.55 |
| Parties fetched ahead, verdicts encoded once, a crowd admitted once in a tick | 0.50 | 0.38 | 0.37 |
| The choice of nodes kept from step to step; flat sets of ranks | 0.32 | 0.38 | 0.32 |
| Fewer copies in encoding; reports read in slices | 0.31 | 0.32 | 0.34 |

A later run on an otherwise idle virtual machine gave 0.39, 0.51 and 0.35. The goal of 0.2 is missed. A second of mere writing takes 0.15, and the rest is spread over allocation, page faults and encoding. The
next step would be one verdict for each home, and reports that say only what has changed. Admitting by ticks costs a version of 16,384
ranks or more up to 25 ms.

Homes wait 2 s for a word, so the longest step seemed to be what matters. For a while a new coordinator read 32,768 reports in a step, and
decided and answered nothing until it had read all. With 400,000 writers the longest step of a failover took 0.27 s, and that of the commit 0.47 s.

## What a tester found

A tester (a model) read these changes and staged its doubts.

**The slices made a failover worse, and were taken back.** In `scale_bench protocol` the coordinator's CPU time does not slow the clock, so no
reports pile up during a step. In a trial that was not kept, each step took eight times its CPU time on the clock, without decoding. So
100,000 writers on 128 nodes stood for 800,000 on 1,024, and a slice had 4,096 reports. The load average was about 200. Each row is four runs.

| | Longest step after the failover | Then |
|---|---|---|
| Slices | 3.9, 4.3, 5.8 and 7.3 s | That step outlasted the phase |
| All in one step | 0.7, 0.9, 1.0 and 1.3 s | Homes were unserved for at most 1.5 to 1.9 s, with no time for the election |

Room is shared only after the last slice. Until then a readmitted rank has no slack, so it soon waits for room, and its home passes on its every
beat. In one run, three steps in a row took in 88,000, 246,000 and 704,000 reports. Slices would need a rank to keep its old allowance meanwhile, and a
bound on what a step takes in. Their test counted verdicts and no time. So `coordinator-is-busy-too-long` stays a known bug.
Its script is now at its limit of 2 s: at a load average of 60, three runs of its bench came to 1.7, 2.0 and 2.2 s.

| Doubt | Result |
|---|---|
| Carried keys are bounded only when compressed | A bug: 1,050 ranks with two repetitive keys of 8 KB each made a range's order of 17 MB, and the version was aborted. Now they are carried only up to 4 MiB in all, uncompressed |
| A crowd's reports wait for the tick | A bug: a late dismissal made a home forget a rank whose death was waiting, so the coordinator counted it as alive. A death no longer waits |
| One rank's keys are carried, and another's are not | Repeated keys and overlapping boxes are refused, with one range and with two |
| A root over pages that are not durable, or of another try | Read only. Every range's reply is awaited, and early links are matched by a nonce that no other try has |
| Stale or doubled keys after a move, a failover or a segment placed anew | Read only. A rank's keys are sorted after its last move of a segment, and are either carried or in a source |
| A failed sync of a folder | Read only. Either sync's error fails the puts, and `DiskFailure` tests it |
| Malformed carried keys | Read only. The coordinator does not parse them, and the build fails with an error |
| A stale choice of nodes | Read only. Each of its inputs raises `shape()` |
