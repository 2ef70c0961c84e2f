# The spool

## The problem

The lab's links need 65 to 87 s for a checkpoint, and no tuning of the nodes changes that. `commit_async` was meant to hide it, but a put
copied the raw bytes, so with the default 64 MiB the solver was blocked for 96% of a blocking commit. *Lost* below is the time blocked plus the
CPU time of the library's threads, as if no core were spare.

## The roofline

A rank of a tenth of the lab's size has 500 MB and 55 MB/s. With the fast codec (ratio 1.48, 337 MB), the links need 7.4 s for a first version and 7.9 s for the
next, which meets the drain. No design avoids compressing once, 0.25 to 0.3 s, and then parity, TLS and TCP, 0.5 s. That is 0.10, and the spool in memory is at it.
A disk adds its writes and reads and two checksums. To go lower, the codec or the network stack must get cheaper; here the kernel's bridge and shaper
also run on the sender's time.

## The design, and what else was weighed

- **The spool lies before the packer,** and holds bodies of frames. Finished segments would be simpler to store, but their size and place depend on which nodes are
  up, which a put must not wait to learn. And a body can still be decoded for a better codec.
- **A put cannot know which commit follows.** Always using the fast codec would make a blocking commit 7% longer. So a Store goes by its last commits, and guesses
  "background" for the first if it has room. If that was wrong, the packer decodes what is spooled and compresses it again while the caller waits.
- **The newest batch goes to the disk,** and only when memory runs low. It can still be sent from memory while it is being written. So a put waits for the
  disk or the links, whichever is first, and slow writes are never worse than no disk.
- **A host's ranks share the limit by locks on byte ranges of the folder.** A file of counts would outlive a crash, and could be shared between users only if all could write it.
- **`begin` waits until the last version is sent, not for its outcome,** and only if that version is on the disk. One thread may act as several ranks, or finish versions out
  of order, and would then wait for itself. It waits after admission, or the other ranks' deadline would count it as absent.
- Copy on write was not built: a solver's next sweep touches every page, so it copies everything, later and dearer.

## Measurements

`bench/spool.sh` with two ranks, 16 nodes in memory, TLS, AMReX's Rayleigh-Taylor boxes, and the spool on a virtual disk, on an idle 32-core EPYC. Three runs of two versions,
with all ways side by side on clusters of their own. These are from before the modelled codec.

| Way | First version, s | Second, s |
|---|---|---|
| Blocking, before the spool | 6.98 to 6.99 | 7.25 to 7.37 |
| Blocking | 6.98 to 6.99 | 7.33 to 7.34 |
| Blocking, but guessed to be in the background | 7.01 to 7.02 | 7.26 to 7.35 |
| The links with the fast codec (the stall of the next two) | 7.43 to 7.47 | 7.82 to 7.92 |
| Lost, with memory (351 MiB used) | 0.80, 0.94, 1.73 | 0.78 to 0.86 |
| Lost, with 64 MiB and a disk | 1.03, 1.18, 1.45 | 1.03 to 1.06 |
| Blocked, with 64 MiB and no disk | 6.33 to 6.40 | 7.25 to 7.45 |

Each by itself: compressing in the put cuts the memory that hides a commit from the state's size to 0.69 of it. The disk cuts the time blocked at 64 MiB from 7.3 s to 0.4.
Compressing again keeps a wrong guess at 7.02 s, where the fast codec takes 7.44, for 0.7 s of CPU. The slow first versions were slow in their puts (1.15 and 0.75 s blocked), probably from
the first touch of memory and of disk blocks; that was not profiled. Handing bodies to the segment without a copy, direct I/O and `fallocate` were not measured alone.

**A wrong guess:** with no room left, a put waits for the links, and may as well use the better codec. The first rule did so only after a batch that had waited. But the packer takes seven
batches at once, so six in seven did not, and the second version in the last row is as slow as the fast codec. The choice now lasts until the disk has room again, which gave 6.87 s.

### With the modelled codec

Three more runs, with six clusters side by side. The host took 55, 28 and 3 s of CPU away from them, and the figures are in that order.

| Way | First version, s | Second, s |
|---|---|---|
| Blocking, without the spool's code (two clusters) | 5.37 | 5.45 to 5.53 |
| Blocking | 5.53, 5.42, 5.37 | 5.88, 5.68, 5.49 |
| Blocking, but guessed to be in the background | 5.66, 5.59, 5.51 | 5.87, 5.52, 5.69 |
| Blocking, `--effort fast` | 7.47, 7.47, 7.44 | 7.93, 7.94, 7.90 |
| Lost, with memory | 1.98, 1.06, 0.87 | 1.11, 0.93, 0.85 |
| Lost, with 64 MiB and a disk | 1.54, 1.47, 1.23 | 1.26, 1.24, 1.03 |

Two costs remain. A wrong guess makes a first blocking version 3% longer, as what is sent before `commit` is called has the fast codec. And with 64 MiB and no disk, a second version
blocks for 6.87 s where raw copies and the modelled codec take 4.9, since a put cannot model; it loses 7.4 s against about 8.5, as it needs 2.2 s less CPU.

## What a tester (a model) found

- **A commit's handle kept the put's encoders and buffers,** outside `memory_bytes`. A program that kept 200 handles, with 4 threads, grew by 3 MiB for each, to 638 MiB.
  They are now freed when the commit is called, and it stays at 36 MiB.
- **No other bytes** came from 36 random Stores (8 to 64 MiB, 1 to 4 threads, each effort, one or two writing threads). They mixed copies, streams, boxes with gaps and borrowed memory with aborts and
  both commits, and overwrote the memory after each put. Exit and fork with a version on the disk, dropped handles, one thread as three ranks, and `ulimit -f` all saved the right bytes.
- **A wrong guess on fast links:** with 512 MiB, 8 threads and nodes on the same busy host, a first blocking version took 0.22 to 0.45 s, and the second 0.24 to 0.41 (medians 0.35 and 0.32).
  The packer decodes one frame at a time, which looked like the cause. Decoding on all threads gave 0.23 to 0.36 s (median 0.33), which is within the noise, so it was not kept.
- From reading alone: a disk that reads more slowly than the links does delay a commit, since what is on it must come back. And a fork between the opening of the file and its
  registration leaves it open in a child that never calls `exec`.

## A job's first version

Two later runs on a busy machine lost 1.39 and 1.19 s in memory, and then 0.65 twice. With a disk they lost 0.97 and 0.85, and then 0.88 and 0.73. A profile put the first version's excess in the kernel's clearing of
huge pages. With no Cairn, touching 340 MiB took 0.70 to 0.85 s there, and 0.01 to 0.02 if the guest had just freed as much. So it is the virtual machine's host that is slow. Touching the memory at `connect` would only move that
time out of the measurement.

**A wrong guess:** that the codec waits for memory. It takes 0.23 s a GB from memory and 0.17 from the cache. Copying tile by tile with a prefetch 8 KiB ahead gave 0.20 to 0.21, and 24 KiB ahead 0.23 to 0.25.
That is 0.002 of a blocking commit, and was not kept. Two thirds of what is lost is now the background, where `sendmsg`, `epoll_wait` and AES lead.

## A real solver

`bench/solver.sh` binds each rank of the p4est solver to a core. Its own state is tiny, so each also saves 40 MB of mesh data.

With 16 ranks, on a host that withheld much CPU time, three runs took 45, 33 and 22% longer with blocking commits, 48, 27 and 17% with memory, and 38, 44 and 14% with a disk. Periods with no checkpoint varied
from 2.0 to 4.3 s. But the solver made far fewer cycles while the background sent. The likely cause is that the ranks wait for each other every few milliseconds, and each is interrupted at other moments.
A twentieth of each core then stops 16 ranks for up to half of the time (computed).

With 6 ranks, medians of three periods that vary by about 0.1 s, which is 1.5% of the interval:

| | Blocking | Memory | Disk | `MPI_Allreduce`, p90 in µs: alone, memory, disk |
|---|---|---|---|---|
| Threads on the rank's core | 11.1% | 1.3% | 2.3% | 18, 62, 131 |
| All on one spare core (`CAIRN_CPUS`) | 12.5% | 1.0% | 2.1% | 14, 16, 15 |

Two cures for hosts with no spare CPU were not built. An idle priority would starve the background, as MPI spins. Letting all ranks send in the same slices of the clock would leave a node's link idle while it waits
for the writer whose turn it is.

**The benchmark's own mistake:** short periods met the last one's drain on the capped links. `begin` then took up to 0.39 s, and the background seemed to add 5 to 9%. That may also be in the figures for 16 ranks.

The mended benchmark then ran once with 16 ranks, on a machine of its own whose host still withheld CPU time:

| | Blocking | Memory | Disk | `MPI_Allreduce`, median in µs: alone, memory, disk |
|---|---|---|---|---|
| Threads on the rank's core. Periods with no checkpoint took 1.0 to 2.0 s, so this row is noise | 11.9% | -6.9% | 4.0% | 10, 78, 151 |
| Two spare cores | 10.5% | 0.7% | 4.3% | 9, 13, 14 |

### Every core busy, on an idle machine

Three runs of seven periods with 16 ranks, while the host withheld 5 to 25% of the CPU time: memory added 4.7, 4.9 and 4.0%, and a spool in a file system in memory 5.7, 9.7 and 6.4%.
With two spare cores for all, memory added 10.5, 1.9 and 1.5%. The spool then added 17, 5.9 and 7.6%, as its puts wait for threads that share those two cores.

**Common slices of the clock were then tried,** and are in the history. While a commit is in the background, the network's thread, the packer and the spool start work only in the first part of each period of the
real-time clock. If ranks lose time because they are stopped at different moments, that should bring the cost down to the CPU time. These are six runs of five periods, with 12 ranks, a real disk, and a host that withheld nothing.

| | Added, % | Mean | Blocked, and background CPU, ms | `MPI_Allreduce`, p90 in µs |
|---|---|---|---|---|
| No checkpoint | | | | 11 to 14 |
| Blocking | 9.7 to 16.4 | 12.3 | 640, 68 | 12 to 15 |
| Memory | 2.2 to 6.1 | 4.1 | 51, 40 | 94 to 199 |
| The same, awake for 1 ms in 10 | 2.4 to 4.6 | 3.7 | 51, 42 | 68 to 93 |
| 1 ms in 20 | 2.1 to 4.9 | 3.8 | 51, 42 | 51 to 77 |
| 3 ms in 40 | 1.8 to 5.9 | 4.2 | 52, 40 | 45 to 79 |
| 16 MiB and the disk | 3.8 to 10.0 | 7.3 | 126, 72 | 217 to 504 |

Slices halve a collective's tail, but the run's length shows no gain, in a noise of about one point. They delay the commit, and need the hosts' clocks to agree, so they were taken out.
Three of the runs allowed three more levels of refinement, which changed neither the length of a cycle nor the result.

The CPU time alone is 1.4% of the interval in memory, and 3.1% with the disk. But even a blocking commit adds 2.3 points more than it blocks, with nothing of the library running beside the solver. The drain then runs on
the same machine, whose 32 CPUs are probably twin threads of 16 cores, and on a site it would not. Less that, memory would add about 1.8% and the disk 5%. That is inferred, and not measured.

### Where that CPU goes

One rank saved 40 MB on one CPU, over 16 capped links, at a load of about 100. These are medians of five versions after the first.

| | Its puts, ms of CPU | Background, ms | Sleeps | Page faults |
|---|---|---|---|---|
| Memory | 12 | 23 | 214 | 460 |
| 16 MiB and the disk | 14 | 42 | 452 | 9 |

The network's thread has about 85% of the background's samples in both, and the calls to the disk have 2.5% of all. So the disk's row is dear because of its 16 MiB, which make shards a quarter as large, and so four times as many messages.
The default memory has whole shards. The time blocked with a disk is probably the disk's: 12 ranks write about 200 MB to one.

The page faults were from clearing a codec's workspace for each version's new thread. One is now handed on, which leaves about 10. That is about 1 ms (computed).

By the profile, compressing takes 10 ms, checksums and parity 3, AES 3, and `sendmsg` 7, with the bridge and the shaper. That floor is 23 of the 35 ms, or 0.4% of an interval of 6.4 s, against 0.55% now.
So no cut of CPU can take 4% to 1.5%. What is left to cut is the waking of the network's thread, about three times for each shard.

## The blocking stall, against 0.4.0

0.4.0 and 94efb6e, which has the spool and the modelled codec, ran `cairn bench` in turn on 32 EPYC cores: 16 nodes in memory, uncapped links, TLS, no wrong byte.
The host withheld 240 to 420 s of CPU from each run, so only large differences count. Median stalls of three runs, in seconds:

| | 0.4.0 | 94efb6e |
|---|---|---|
| 4 GB of random bytes, 32 ranks | 3.19, 1.53, 1.24 | 1.33, 1.23, 1.19 |
| 2 GB of mesh, 4 ranks | 1.05, 0.78, 0.69 | 0.68, 0.77, 0.88 |
| 2 GB of mesh, 32 ranks, a full buffer | 0.69, 0.63, 0.65 | 0.56, 0.53, 0.59 |
| A cell read during that, p99 | 0.090, 0.056, 0.065 | 0.099, 0.058, 0.062 |

The ratio stayed at 1.48, so with links that keep up, the writers did not choose the modelled codec. The third row's gain is [room ahead](nothing-unseen.md).

## Rules that the user's manual leaves out

A put cannot know which commit will follow. A `Store` with a spool or with more than the default memory spools its first version, and any `Store` spools once it has used
`commit_async`. It stops after a first blocking commit, or later after two in a row. Of the commands that save, only `cairn exec` spools.

A rank has at most one version of a run on the disk, so `begin` waits until that is sent. While the program has a version open that it has not committed,
`begin` never waits, and the new version goes without the disk if need be.

## Figures that the guides had

*Lost* is the time blocked plus the background's CPU time, as if no core were spare. Here it is a share of the 7.4 to 7.9 s that the links need with the fast codec, for ranks with 500 MB of
mesh data and 55 MB/s each (`bench/spool.sh`, two runs on a busy virtual 32-core EPYC). A first version also pays for the first touch of its memory, which is dear on that machine.

| Room | A job's first version | The next |
|---|---|---|
| Memory for the compressed state | 0.16 to 0.18 | 0.08 |
| 64 MiB and a disk | 0.11 to 0.13 | 0.09 to 0.11 |

`bench/solver.sh` gives each rank of the p4est example 40 MB more to save, and one core. With 12 ranks and the nodes on one idle machine, where blocking commits added 12% to the run, those in memory
added 4% (2 to 6 in six runs) and those on the disk 7% (4 to 10). While the background sent, the 90th percentile of `MPI_Allreduce` rose from 13 µs to about 130 and 300.
With 16 ranks and two spare cores in `CAIRN_CPUS`, memory added 1.5 and 1.9%, and 10% in a run whose host withheld much CPU time.
