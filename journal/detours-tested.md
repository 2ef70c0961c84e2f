# Testing detours

A tester (a model) who had not written [detours](detours.md) ran them on one heavily loaded machine, while fixes were still landing. It found no loss and no wrong answer.

## Recorded runs

[The fault harness](../tools/faults/README.md) checked its histories against all promises, with versions of 3 to 6 MB, so that shards were large enough to have spares.

| Nodes | Faults | Drawn from | Commits | Reads | Violations |
|---|---|---|---|---|---|
| 12 | 14 | Kills, pauses, wipes, slow and hung disks, slow links, cuts from clients, retirements, replacements | 497 | 3,172 | 0 |
| 8 in 4 racks | 16 | Racks killed, cut off or wiped, lost disks, slow links, pauses, replacements | 659 | 6,494 | 0 |
| 9 | 16 | Cuts each way, old disks, rot, hung disks, failures during a change | 809 | 5,991 | 0 |
| 6 | 10 | The usual kinds | 495 | 8,942 | 0 |

`test_detour_faults.py` writes beside one or two nodes that pause or die, on 9 to 20 nodes with two or three parity shards and no drain. Just after each commit it wipes as many as the margin allows.
It then replaces, retires or empties nodes, and reads everything without as many as there are parity shards. At the end an eviction must leave no shard. 32 seeds passed, and 12 of them again after the last fix.
Neither counts the detours that took place, and no bug was planted in them.

## Versions that nearly fill the buffer

One version of 80 to 96% of the room was written with no drain, on 4 to 20 nodes, beside nodes that paused.

| Case | What happened | Now |
|---|---|---|
| 8 nodes, two of which pause | Aborted as one that "can never fit", though it committed with no pause, and before detours | Narrow stripes and repeats had counted as its own size, and no longer do. `advise` promises less than before |
| 20 nodes with three parity shards, and only the machine's load | The same once, though `advise` said that it fits | Passes |
| 20 nodes, 1 to 4 ranks, 96%, also with no fault | Some nodes fill up first, and it is aborted after 10 s. So it was before detours | [Fixed](three-deaths.md#room) |
| 12 nodes with three parity shards, one rank, 90% of the advice, two nodes pause once for 1.5 s | Aborted, as some nodes are full of its own shards | [Fixed](three-deaths.md#room) |

After the fix, 22 of 24 new cases committed. The other two are the last two rows.

## The tests that changed

The deleted ones tested reliefs, which are gone. `Thrift`'s case of a full buffer is stricter than the one that it replaces, but has one faulty node and two parity shards, and so misses the last row.
The test that a slow node is spared now does so at 250 MiB in place of 400, which follows the new bound. `placement_test.cpp` and the window's tests were not read.

## Not tried

Separate hosts, over 20 nodes, many ranks, nodes starved of CPU, power cuts, racks with over two nodes, and any timing.
