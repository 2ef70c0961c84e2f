# A job's first version

## The problem

On real hosts with 64 ranks on 2 cores, a rank's first version of 8 MB cost 66 ms of CPU, and later ones 20. Its stall was 1.5 times theirs, where the goal is 1.15.
With the spool in memory, a solver lost 0.16 to 0.18 of a blocking commit in its first version, where the goal is 0.10. **Neither goal was met,** and no trial here was worth keeping, until [the last section](#warming-up).

Here 16 or 32 ranks with 8 MB of the Rayleigh-Taylor boxes shared 2 cores, and wrote to 16 nodes in memory, with TLS and uncapped links. The Zen 5 virtual machine had a load of 140 to 330,
so pages are counted exactly, and times are rough. Nothing here ran on real hosts.

## What a rank touches

One profile and one trace of page faults, while a first version cost about 42 ms and a later one 9:

| Owner | Fresh memory, MiB | ms |
|---|---|---|
| The arena's huge pages: copies, frames and parity | 8 or 10 | 19 |
| The network thread's heap, with OpenSSL's tables, TLS's batch and libipsec-mb's table | 1.1 | 0.8 |
| The codec's workspace and zstd | 0.6 | 0.4 |
| Mapping libipsec-mb's code, most of it as the library starts | 87 faults | 0.4 |
| Stacks | A few pages | |
| OpenSSL's own code on the network's thread: its start and the handshakes | | 7 |

So only the arena and the handshakes matter. A huge page took about 4 ms, presumably since this machine [must get it from its host](one-machine.md#huge-pages-in-a-virtual-machine).

**The roofline.** A rank keeps its one segment until the nodes have it: 5.1 MiB of frames and 0.7 of parity. With the codec's scratch and one copy, that is over 6 MiB, and so four huge pages.
In the handshakes, no call of ours beside OpenSSL's own had as much as 1 ms. Only fewer connections would cut them, as by [an agent for each host](many-ranks.md#how-to-start-ranks-in-turn).

## Options

| Option | A rank's huge pages, MiB | First version, ms | Later ones, ms |
|---|---|---|---|
| **Copies run up to 8 MiB ahead of the packer,** as before | 9.4, 9.7 | 36 (20 to 49) | 9.2 (7.4 to 10.8) |
| 2 MiB ahead, until the first segment is sealed, in a job whose ranks take turns | 8.3, 8.2 | 34 (22 to 53) | 9.5 (7.6 to 13.0) |
| The same, copying through the caches (three runs) | | 26, 20, 30, beside 26, 22, 37 | 8.3, 8.9, 11.2, beside 9.3, 7.6, 10.6 |

The pages are means of 32 ranks, with uneven and even shares. The times are means of 16 runs in turn, 15 of which had later versions.

The short queue reaches the roofline's count of pages, which should save about 2.5 ms. Both differences in time are within the noise, as in an [earlier trial](many-ranks.md#what-did-not-help-and-what-is-left).
But the gain comes once, and the put's further waits for the packer come in every version, so a job of ten versions would probably lose. Its code is in the history.

| Other option | Verdict |
|---|---|
| No huge pages, with the short queue | 31, 31, 42, 32 ms against 41, 48, 43, 40, and later versions the same. Not kept: on a machine that keeps its memory, small pages [were the slower](one-machine.md#huge-pages-in-a-virtual-machine) |
| Compress in the put, with no copy | Not built. It still needs four huge pages, and gives up the modelled codec |
| Call libipsec-mb's cipher without its table | Not built. It would save about 0.5 ms, but the library's header does not declare those functions |
| Keep a context for our HMACs | Not built. All of them take 0.2 ms |
| Touch the pages, or connect, in `connect` | That only moves the time out of the measurement. But see below |

**Wrong guesses:** that codec contexts, stacks or barely used huge pages were a large part. The first two are under 1 MiB, and the roofline itself reaches into the fourth huge page.

## The spool in memory

It was not changed or measured again. A rank of 500 MB [uses 351 MiB](spool.md#measurements) for 321 MiB of frames, so under a tenth of its fresh pages could go, and with them under 0.01 of the 0.16 to 0.18 (computed).
With 64 MiB and a disk, which touch a fifth as much, a first version loses 0.11 to 0.13.

## Warming up

We had rejected connecting ahead, as it saves no work. [On 250 hosts](where-the-time-goes.md) that proved too narrow a view: 600,000 handshakes at one moment made live nodes look dead, and the first stall was three times a later one.
The same work, spread over the minutes in which a job computes, harms nothing. Where the solver fills every core it still pays the CPU time, once.

A rank cannot know its group before it knows its rank and job, so the warm-up starts at `restart`, which the manual's programs all call. It then opens one connection or maps one huge page every 150 ms.
A version that begins ends it. It maps 10 MiB and not the whole budget, as 128 small ranks would then hold 8 GB that they never use.

128 ranks of 8 MB shared four cores of a machine at a load of 110 to 130, and wrote to 16 nodes with TLS. Three rounds, in turn, of `cairn bench`:

| The writers | First stall, s | Later ones | CPU in the first, s | In later ones |
|---|---|---|---|---|
| Begin at once, as the benchmark's always did | 3.3, 2.2, 2.0 | 0.64 to 0.76 | 6.6, 4.5, 4.4 | 1.2 to 1.4 |
| Meet, and then begin at once (`--compute 0s`) | 1.6, 1.7, 2.0 | 0.56 to 0.78 | 3.2, 3.6, 4.3 | 1.2 to 1.4 |
| **Meet, and compute for 6 s** | 0.91, 0.75, 1.36 | 0.62 to 0.96 | 1.6, 1.4, 1.7 | 1.1 to 1.3 |

So a third of the first version's extra cost was the benchmark's own: a real program pays for OpenSSL's start and its home at `restart`. The warm-up moves nearly all the rest.
**A wrong guess:** that a rank could tell when the restart's reads were over, by the bytes that it received. Ranks that wait for their turn receive none, and neither do those that are done.
On 32 real hosts they made 2,500 connections a host in the middle of the restart, which took 10.4 s in place of 7.1. So a job with a version to read now simply waits for 30 s.

A job that never calls `restart`, or a command such as `cairn save`, gains nothing.
