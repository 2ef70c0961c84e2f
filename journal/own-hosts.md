# Beside SCR, on a job's own hosts

**Problem.** A job's buffer should stall for 0.65 of SCR's time with XOR, and lose half of it in the background. Every capped benchmark had its ranks on an uncapped hub, so only one direction of each link was ever full.

`bench/peers/own_hosts.sh` puts two ranks and a node on each of 16 capped hosts, and runs SCR 3.1.0 and Cairn in turn on 1 GB of the mesh, in memory. SCR has sets of 16, no flush and no TLS, and survives one host; Cairn has TLS and two parity shards.

**The roofline.** With XOR, as many bytes leave a host as it holds. Cairn sends 15/16 of 1.18 times the compressed bytes: 0.74 of SCR's with the fast codec, and 0.50 with the hard one.

## Before detours

One round, with links of 12.5 MB/s, where the raw bytes need 5.0 s. The machine had a load of 100.

| | Stall, s | Time that a rank loses |
|---|---|---|
| SCR with XOR | 6.2 | 6.2 |
| Cairn (0830dd1), a first version | **7.8** | 7.8 |
| The same, in the background | 8.2 | 1.0 |

So Cairn used half of its links. A node's window grew by half in each round while its senders were busy elsewhere, to 8 MB on a link that queues 1.5. It then lost packets and fell to under 1 MB, and every rank waited for that node.

## What was tried

Single jobs on links of 25 MB/s, at real-time priority on the busy machine. The stored bytes need 1.65 s, and 1.8 with spare slots.

| Trial | Later stalls, s | Restart |
|---|---|---|
| Before detours | 2.9, 3.5 | 2.4, 2.6 |
| CUBIC in place of BBR | 5.2 | 2.7 |
| The hosts' queues let marked packets pass | 3.1 | 2.5 |
| And a node's `go` passes its host's shards | 2.7 | 2.4 |
| A least window of 1 MB for each client | 2.9 | 2.7 |
| A least window of 3 MB for the link | 2.3 | 2.2 |
| Detours | 2.5 to 2.6 | 2.6 |
| **And a window grows only to 250 ms of its rate** | 2.35 to 2.5 | 2.5 |
| And it shrinks only while its link carries 85% of its best | 2.2 to 2.4 | 2.4, 2.5 |
| The same, but it does not grow meanwhile | 2.3 to 2.4 | 2.3 |
| In its place, never under 100 ms of its rate | 2.2 | 2.4 |
| In its place, a least window of 3 MB; of 6 | 2.1 to 2.2; 2.0 to 2.1 | 2.1; 2.2 |

The bold row was kept, and later [got a floor](idle-in-a-write.md). Large fixed windows gain up to 15% more, but would overrun a site's switch, where senders are never busy elsewhere. The rule of a full link gains 4 to 8%, which is near the noise, and was not tried on a site's links.
[Its patch](own-hosts.patch) has the switches. **Wrong guesses:** that BBR held the flows back, and that the delay of `go` in its own host's queue was the cause. `fq_codel`, which most real hosts have, could not be tried.

## With detours and the new effort

66fd2a1, in three rounds on the same links of 12.5 MB/s, at a load of 10 to 20. Each figure of Cairn's is a job's first version, with no warm-up.

| Seconds | SCR's stall | Cairn's | Over SCR's; the goal is 0.65 | Lost in the background; the goal is half of SCR's stall |
|---|---|---|---|---|
| Even ranks | 5.88, 5.86, 5.83 | 4.37, 4.17, 4.09 | **0.70 to 0.74** | 0.24, 0.25, 0.24 |
| Ranks up to 50% from the mean (`UNEVEN=50`) | 8.49, 8.41, 8.50 | 4.95, 4.64, 5.29 | 0.55 to 0.62 | 0.27, 0.29; the third was cut off |

Cairn's bytes need 2.8 s, so it still uses only two thirds of its links. The time lost is the blocked time and the library's CPU time, with no solver beside it.

## The release

SCR 3.1.0 was built from source on the busy machine, a Zen 5 with 32 cores, and could not be taken to the idle one. So the two ran in turn only there, at a load of 40 to 160.
b0acfd99 writes as the release, 3579e398, does. c3341096 has the source of 023d092c, whose [new effort](weak-hosts.md) was then taken out.

| Seconds | SCR's stall | Cairn's | Over SCR's | Cairn's ratio | Lost in the background |
|---|---|---|---|---|---|
| Busy, even ranks, b0acfd99 | 6.00, 6.06, 5.97 | 4.61, 4.88, 4.94 | 0.77 to 0.83 | 1.91 | 0.87, 0.52 |
| Busy, uneven, b0acfd99 | 8.64, 8.50, 8.36 | 5.97, 4.90, 4.96 | 0.58 to 0.69 | 1.92 | 0.59, 0.70 |
| Busy, even, c3341096 | 5.96, 5.83, 5.99 | 4.13, 4.04, 3.56 | **0.69, 0.69, 0.59** | 2.21 | 0.38, 0.60 |
| Idle, even, 023d092c | | 3.91, 3.81, 3.87 | 0.65 of the row above's | 2.21 | 0.21, 0.18, 0.17 |
| Idle, uneven, 023d092c | | 4.50, 4.44, 4.63 | 0.53 of the second row's | 2.21 | 0.20, 0.20, 0.20 |
| Idle but for other capped clusters, even, **3579e398** | | 3.91, 4.40, 4.58 | 0.73 of the first row's | 1.94 | 0.25, 0.29, 0.24 |
| The same, uneven | | 4.96, 4.98, 5.09 | 0.59 of the second row's | 1.94 | 0.29, 0.31 |

The busy machine's third run in the background was cut off each time, and c3341096 had no time for uneven ranks.
Run side by side and without SCR, f02645ef took 5.13 and 4.32 s with even ranks, and b0acfd99 5.56 and 4.43, both at a ratio of 1.9.

**With even ranks the release misses the goal of 0.65,** at 0.81 where the two ran in turn. The effort that was taken out reached 0.68. With uneven ranks it is met, at 0.58. The idle rows compare two machines, which may flatter Cairn.
SCR's stall stayed within 5.83 to 6.2 s at every load from 10 to 160, and the raw bytes alone need 5.0.
