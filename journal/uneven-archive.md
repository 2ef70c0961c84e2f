# An archive of unequal servers, behind a proxy

## The problem

The lab's loop [failed on 64 real nodes](many-ranks.md#on-real-machines-again), with twelve services behind `bench/archive_router.py` and packs of 1.35 MB. The machines' counters gave three causes.

| Seen | Cause |
|---|---|
| Bursts of 4 to 6 GB/s between nodes. Between them the nodes took in 46 MB/s, and yet sent the archive 1,000 | The router's sockets swallowed each pack whole. That counted as progress, so each upload started the next, up to 64 a node. Then nothing seemed to move, and the window fell to 4 |
| Nine sound nodes had a "slow way to the archive" | A node between two bursts was compared with peers in one. And uploads collect at the slowest server, where they stay longest |
| The third version took 27 s | Its recalled shares queued behind the fourth version's packs |

We had guessed that the bursts were trials' filler, and that packs went twice. But the archive had taken 42 GB by then, which is four versions.

`bench/loop.py --nodes 8 --ranks 600 --bytes 810000000 --rate-mb 100 --versions 6 --period 0.6 --speeds 1 1.5 2 2` shows all three on one machine. Its share follows the machine's load, so only the counts compare well.

| | Load at the end | Share | Longest lag, s | Most uploads | Verdicts |
|---|---|---|---|---|---|
| Before | 69; 175 | 0.95; 0.86 | 19.7; 24.8 | Not counted; 411 | 2; 6 |
| The new window and order, and the peers' worst half second | 13 | 0.97 | 15.8 | 113 | 0 |
| In its place, their slowest transfer's mean rate | 151 | 0.88 | 19.6 | 110 | 3 |
| And a swallowed one has no rate | 107; 107 | 0.94; 0.94 | 18.4; 17.8 | 96; 112 | 0; 0 |

## The window and the order

The first 8 MiB of an upload now count only when it ends, and then at its rate, for as long as they took. A run's older packs were to start first, but in all these runs their order was [random](late-nodes-checked.md). The two were not timed apart.

| On an idle machine | Before | After |
|---|---|---|
| 16 nodes, packs of 10 MB, one service: the share | 0.976 | 0.976 |
| 4 nodes, 2 GB at 1.4 GB/s: seconds over the bytes' need | 1.06, 1.07 | 1.05, 1.07 |
| 16 nodes with ten packs each, and one of six services at a third of the speed: the share, and the longest lag | 0.986, 20 s | 0.960, 27 s |

The last row is one run each, with other names for the packs, and may be chance. By calculation, streams of a few MB/s now need some seconds to multiply.

## The verdict

`tests/unit/node/uneven_archive_test.cpp` simulates 64 nodes and twelve servers, one of them 1, 2, 4 or 10 times slower, with packs of 1 to 64 MiB. These are the sound nodes that were ever judged slow in 150 s, of 5,120 in five seeds.

| A suspect is also compared with | Endless shares | Of 256 MiB | Both, behind a proxy of 4 MiB |
|---|---|---|---|
| Nothing | 1,646 | 728 | |
| The peers' worst half second | 763 | 196 | |
| Its own rate with eight more uploads | 217 | 261 | |
| Both | 138 | 114 | |
| Half of the median peer's slowest transfer | 1 | 113 | |
| Of the lower quartile's | 0 | 28 | |
| The same, once the model hid each upload's first 256 KiB as the gauge does | 239 | 115 | 326, 63 |
| With an allowance for those, and without a transfer's first half second | 0 | 4 | 21, 40 |
| **And one that has been wholly sent for a second has no rate** | 0 | 4 | 0, 10 |

The second row passed on real processes, and only the simulation showed it wrong: while uploads collect, a node can have all four at the slow server when the median node has two. It also missed a truly slow way.
What is left are shares of four packs. A way of 0.4 MB/s still costs a drain 1.2 times. But where a quarter of the nodes wait a second for an answer or a sync, a way that trickles is no longer found.

## Not built

- **Nodes that finish early could take over unstarted packs.** None of the three causes was a late share. Nor would it help `bench/sick_node.py --ranks 24`, where each node has two packs and both have begun.
  A slow link still costs that 1.39 times: all wait 1.7 s for the verdict, and two nodes then send a third pack. With 96 ranks it took 10.2 and 11.8 s, against 10.7 in one healthy run; but other faults gave 8.3 to 11.4, so that is noisy.
- **A trial with an upload that is never finished.** A directory would swallow it, and it is a new kind of request to the user's archive.

## On real machines

**The questions, written before the run.** One machine shows the false verdicts, the overtaking and the bursts, with 8 nodes and 600 ranks. It has too few process IDs for 64 nodes with over 64 packs each,
and it never showed the seconds of an idle archive.

1. With 64 nodes and 8,000 packs, are those seconds gone, and does the drain run at 95% of the rate with no verdict?
2. Were they the drain's fault, or that of the router's shared cap?

**The run** had 64 nodes, 32 writers' hosts and twelve services, all of 2 cores and of unequal speed. 8,000 ranks wrote 10.8 GB of random bytes, with TLS, readers and retention. Each service had 80 MB/s and 100 ms, so a version needs 11.3 s.

| | A version persisted every | Share | Waits for room, s | Verdicts |
|---|---|---|---|---|
| 6 versions, every 8 s | 13.2 to 14.1 s; the last, with no checkpoint beside it, 11.5 | 0.83; 0.98 | 10 to 17 from the third | 0 |
| 20 versions, every 14 s | 13.9 s on average | 0.81 | Median 4.2, worst 13.5 | 0 |

**So the loop keeps up, and the goal is missed.** The drain's bursts and the idle seconds are gone, and a change of versions costs about half a second. Most of the rest is the 2 s in which a checkpoint takes the nodes' links and cores,
and the repair after it. The archive then gets a quarter to two thirds of its rate.

The waits began with the first stall of 12.7 s on these few hosts, which put the first two commits 4 s apart. A period of 14 s has no slack to win that back. A version also needs 2 to 3 s from its last share to its entry in the log.
Twice in 20, a version was persisted 8 s late, and only 5 s before the next, while the archive stayed busy. No share failed, and the cause was not found.

The second question is open. In the failed run, the machine that kept the cap was 85% busy in those seconds, each time just after a burst, and every new upload opened a connection to it. So the router has lost that cap, and each service has a part.
The old drain was to run against that too, but one of its writers died of signal 11 in the first checkpoint.
