# A solver that has every core

**The goal** is that a solver with a rank on every core, and its nodes beside it, runs 2% longer for saving in the background. It is missed: the solver runs 11% longer, and [the roofline](#what-the-time-is) of this machine is 3.4%.

**A first estimate.** A rank saves 4 GB every 300 s, so 2% of its core is 1.5 s for a GB. With a ratio of 1.48, the fast codec takes about 0.5 s. Sending and storing the shards took 1.3 s in [0.6.0](study-data-path.md), and the drain passes the bytes through a node twice more, for over 1 s.
That was about 4% if it spread evenly over the cores. Halving a byte's cost could at best reach the goal, with nothing left for ranks that wait for the one that was interrupted.

`bench/solver_beside.sh` binds 32 ranks of the p4est example to 32 cores, and a node to each four. The drain goes to a directory beside the nodes' folders.

## A period of 2 s

To fit a short run, a rank saved 26 MB every 2.2 s, into memory.

| One run on an idle machine, three periods each | Periods, s | Longer by | Blocked, s |
|---|---|---|---|
| No checkpoint | 2.25, 2.21, 2.20 | | |
| `commit` | 2.55, 2.55, 2.74 | 15% | 0.16 |
| `commit_async` | 2.70, 2.44, 2.84 | **23%** | 0.15 |

The nodes took 7.7 s of CPU for each GB of the mesh, with their idle time, the example's own arrays and the first touch of the archive's memory. Two more runs met their time limit while the host withheld CPU time.

**That period is too short to judge by.** Compressing 26 MB takes about 15 ms, so most of the 0.15 s blocked does not grow with the bytes. It is probably `begin_next`, whose [dozens of wake-ups](tiny-version.md) each wait for a core that a rank spins on, and the example's own copy of its forest.
In 300 s it would be nothing. But the other 0.2 to 0.35 s come after the call returns, and are about the nodes' CPU time spread over all cores, which is 9%.

## Periods of 12 and 15 s

A rank saves 160 or 200 MB, which keeps the target's 13 MB for each second. Five minutes would need 128 GB for one version. Each row is one job on an idle machine with 32 virtual cores of a Zen 3,
at f02645ef or, in the last two rows, 44fba4f1. All but the second ran under `perf record -a -g`.

| Buffer and archive | Periods with no checkpoint, s | With `commit` | With `commit_async` | Longer by | Blocked, s | The nodes' CPU, s for a GB |
|---|---|---|---|---|---|---|
| In memory that is new | 18.20 | 20.66 | 21.35 | 17% | 1.65 | 11.9 |
| The same machine again | 15.04, 13.81, 13.53 | 16.27, 18.40, 16.29 | 15.94, 16.41, 16.25 | 18% | 1.56 | 7.7 |
| **In memory that was written before** | 13.50, 13.24, 13.23 | 14.87, 14.78, 14.83 | 14.76, 14.89, 14.76 | **11.5%** | 0.78 | 5.9 |
| On the one disk | 13.37, 13.23, 13.40 | 16.17, 17.92, 16.13 | 16.89, 15.61, 16.73 | 25% | 0.25 | 5.1 |

**The guess that the period was too short was mostly wrong.** The cost grows with the bytes.

**About a third of it seems to have been the virtual machine's.** In the first row, the kernel's copy into a file in memory had 39% of the samples of the nodes and of the ranks' network threads, as its host supplied each page at the first write.
After 100 GB of `/dev/shm` had been filled and emptied, it had 4%. A real host has no such cost. The last two rows are on another machine than the first two.

## What the time is

In the bold row, 1.52 s more on 32 cores are 9.5 s of CPU for a GB, and 7.7 of them can be counted. So ranks that wait for an interrupted one add a fifth at most. The links have no cap, so the commit has ended almost when the last `put` returns, and the background gains nothing over `commit`.

| CPU seconds for a GB of the mesh | Measured | Roofline |
|---|---|---|
| A rank copies and compresses | 0.66 | 0.66, as it is |
| It computes parity and sends | 1.09 | 0.62 |
| The nodes take the shards in, drain and evict them | 5.94 | 0.47 to take in, and 0.79 to pass the stored bytes to the node that uploads them |
| In all; the goal allows 1.5 | 7.7, or 9% | 2.5, or **3.4%** |

The roofline has [this kind of machine's costs](cost-of-a-byte.md) for TCP, the cipher and one checksum, a ratio of 1.48, and the 18% of parity of 16 nodes. It leaves out the writing of the archive. With no drain at all it is 2.3%.
A Zen 5 does the same work in half the time, so there the goal would need a store that is at its roofline.

The nodes are at 4.7 times theirs. Eight nodes store more parity, and both the shards and the packs go into files in memory, which costs `head` 0.75 s a GB there. Those writes account for about 1.2 s.
The profile shows no one waste in the rest:

| Of the samples of the nodes and of the ranks' network threads | |
|---|---|
| The kernel's unlocking and switching, where a timer's samples land while interrupts are off, as in a wake-up | 25% |
| Its copies to and from sockets and files | 16% |
| `malloc` and `free` | 4% |
| Page faults; `munmap` | 3%; 3% |
| Idle nodes (computed from [0.7% each](idle-nodes.md)) | 3% |

Nothing was changed. Keeping buffers mapped could gain half a point of the eleven. A lower priority only moves the work, as MPI's ranks spin and [would starve it](spool.md#a-real-solver).

**On the disk** a third of the solver's cycles ran beside an open commit, and the 99th percentile of `MPI_Allreduce` was 3 ms in place of 0.3. There the counted CPU time is only a third of the loss.
The rest is probably ranks that wait for each other, or the host's own work for the virtual disk. That was not traced, and that one disk takes 8 GB in each period, which [slows it](peers.md#the-disk-has-no-one-speed).

What would help is fewer bytes through the nodes: [a drain rule](skipping.md) that skips versions, or `--buffer-hosts` with hosts that have no ranks. Neither was timed beside a solver.
Spare cores for the library, with the nodes elsewhere, are [the known way](spool.md) to 1 to 3%.
