# Where the time goes

**The questions, written before the runs.** The new target is a node on each of the job's hosts. Nobody has run that on separate machines, and one machine has process IDs for a tenth of its ranks.

1. With 32,000 ranks on 250 hosts that each have a node, how far is the stall from what those machines need with no store?
2. Is the difference work, a tail, or waiting? Which hosts are last, and why?
3. What do this round's changes do to each of those?
4. Does `cairn job` start on such hosts, and what does it cost when three of their nodes die at the peak, the coordinator among them?

Sixteen machines rehearse the scripts, and give the yardstick for one host. Thirty-two, the fewest with more than one group, then show whether detours end the tail of hosts that lack CPU, which one machine cannot starve apart from its kernel.

## Method

Each host is a virtual machine with 4 cores, a node, and 128 ranks that hold 1 GB of the mesh. TLS is on, eight readers read cells, and one more machine takes the drain at 100 MB/s.
The hosts' traffic passes through a tunnel that uses their cores, and their processors differ by up to a factor of two. 250 hosts are a quarter of the target's, with all its 32,000 real ranks and a 500th of its bytes.
A cluster of 1,000 could have had only two cores on each.

`bench/host_watch.py` reads each host's counters ten times a second, `cairn bench` notes when each host's last rank passed each phase, and `bench/where.py` joins them.

There are two limits.

- **The floor** is the same hosts sending the raw bytes over plain TCP, with one write. It is measured, and has its own tail.
- **The CPU limit** is the CPU time that the step really took, spread evenly over all the time that was not stolen by other tenants. No link or disk was full, so only less work gets below it.

## Before this round's speed work: 0830dd1

| Seconds | Stall | Floor | CPU limit | A node has 97% of its bytes: half; 90%; the last | A host has sent 97% | Until all had begun | The commit |
|---|---|---|---|---|---|---|---|
| 16 hosts, the first version | 8.8 | 4.3 | 5.9 | 7.0; 8.0; 8.6 | | 3.9 | 0.07 |
| The second | 3.5 | | 2.2 | 2.6; 3.0; 3.5 | | 0.11 | 0.08 |
| The third | 3.5 | | 2.1 | 2.4; 2.8; 3.5 | | 0.22 | 0.08 |
| The fourth | 5.0 | | 2.3 | 2.8; 3.2; 4.9 | | 0.25 | 0.08 |
| A restart | 5.5 | 5.0 | 3.1 | 4.6; 5.0; 5.2 | | 1.6 | |
| **250 hosts,** the first version | **33.8** | 8.6 | 12.0 | 8.8; 13.4; 31.8 | 21.7; 23.2; 28.1 | 12.3 | 10.9 |
| The second | **16.5** | | 5.1 | 3.8; 5.8; 14.5 | 10.0; 12.3; 14.5 | 0.9 | 3.3 |
| The third | **9.6** | | 3.6 | 3.8; 5.3; 9.4 | 6.0; 6.5; 7.8 | 0.6 | 0.18 |
| The fourth | **12.3** | | 3.9 | 3.8; 5.3; 12.0 | 6.3; 6.8; 7.6 | 0.9 | 2.4 |
| A restart | About 9 | 6.8 | | | | | |

| The cores, until 90% of the hosts were done | Ranks | Node | Tunnel | Stolen | Idle: for the disk | For nodes or the coordinator | Done |
|---|---|---|---|---|---|---|---|
| 16 hosts, the first version | 42% | 10% | 12% | 10% | 1% | 22% | 3% |
| The third | 31% | 11% | 14% | 10% | 2% | 29% | 5% |
| A restart | 35% | 8% | 11% | 10% | 1% | 27% | 9% |
| 250 hosts, the first version | 24% | 9% | 8% | 11% | 1% | 43% | 4% |
| The third | 26% | 8% | 11% | 10% | 1% | 39% | 6% |

A cell during a checkpoint took 6 ms on 16 hosts, and 254 for the slowest 1%. No byte was wrong.
**We lost the ranks' own times and the cells of the large run,** by giving its machines back before we had checked what was fetched. Its rows come from 249 hosts' counters and the coordinator's log.

**The last hosts were slower machines.** The median host lost 4% of its CPU time to other tenants, a tenth lost 25% or more, and the last ones 45 to 63%. One of them was last in three versions of four, and still got 0.3 to 0.8 of the mean bytes.
So the tail is 40 to 60% of a later stall. Before it, the cores are idle for nearly half of the time, as each rank waits for the slowest of its stripe's nodes.

**The rest was our own coordination.**

- In the first version each host made 2,400 connections, and a rank took 58 ms more of CPU than later (on 16 hosts). Eleven live nodes were called down, and their shards were repaired: half as many bytes again. That repair also slowed the second version.
- One weak home made 49 ranges of indexes be built again, and 55 shares of repair fail. That is most of the long commits.

So the order of work is: write around slow nodes, never take a busy node for a dead one, and connect before the first checkpoint. Less work for each byte comes after those.

## On 32 hosts, as detours came

These machines were worse: four or five lost 40 to 60% of their CPU time. The builds ran in this order on the same ones, one job each. Their floor was not measured.

| Seconds | First stall | Later ones | Their CPU limit | Cores idle for nodes | Restart |
|---|---|---|---|---|---|
| 0830dd1 | 19.7 | 12.5, 15.3, 9.2, 8.3 | 3.4 to 4.9 | 41 to 44% | 7.1 |
| The same, and three more hosts lose 75% | 19.8 | 9.0, 8.3, 9.2, 12.5 | | | |
| Detours, busy peers and the warm-up (19d70be) | 17.1 | 11.0, 13.2, 11.9, 6.5 | 3.1 to 4.4 | 39 to 50% | 10.9 |
| The same, and three more lose 75% | 16.4 | 21.5, 12.4, 9.5, 15.6 | | | |
| A node asks only for what it can soon store (81aa76b), and the new `auto` effort | 10.8 | 6.4, 6.3, 6.1, 5.7 | 3.9 to 4.7 | 6 to 9% | 9.8 |
| The same with `--effort fast`, and no warm-up | 11.3 | 5.5, 5.2, 6.4, 6.1 | 2.9 to 3.2 | 28 to 40% | 10.4 |

**Detours alone gained nothing.** The weakest node took only 0.14 to 0.43 of the mean bytes, yet every host waited for it: it had asked for seconds' worth of shards, which could then no longer go elsewhere. The next row's limit ended that.
The slower restarts were [a fault of the warm-up](first-version.md#warming-up), since mended.

## After the round's first changes: 481d2c5

On another set of 250 hosts, under `cairn job --leader`, which served 3.7 s after its first launch. The ranks met, and computed for 8 s. 0830dd1 followed on the same machines, as a site's cluster and with no meeting.
The drain had 40 MB/s. This set was slower than the first: **its floor took 17.3 s to write and 20.4 to read,** in one run. Each build ran one job, so the figures are not a range.

| Seconds: half of the hosts; 90%; the last | Stall | CPU limit | All its ranks have begun | Its node has 97% | Its ranks have finished | The commit |
|---|---|---|---|---|---|---|
| 0830dd1, the first version | 36.3 | 14.4 | 7.5; 9.0; 14.3 | 11.5; 16.2; 34.2 | 19.4; 23.8; 29.8 | 6.4 |
| The second | 25.7 | 7.3 | 2.1; 2.4; 4.4 | 5.2; 7.3; 25.7 | 13.2; 15.8; 24.5 | 1.2 |
| The third | 24.8 | 8.7 | 0.9; 1.0; 1.6 | 4.9; 7.9; 24.8 | 9.3; 11.8; 21.7 | 3.0 |
| **481d2c5,** the first version | **26.3** | 7.3 | 0.3; 0.6; 1.8 | 7.7; 9.7; 25.3 | 15.3; 16.0; 25.6 | 0.73 |
| The second | **11.1** | 6.0 | 0.3; 0.4; 0.7 | 6.7; 6.8; 11.1 | 6.2; 7.1; 9.6 | 1.5 |
| The third | **10.4** | 5.2 | 0.4; 0.4; 0.7 | 5.7; 5.8; 8.3 | 5.5; 6.1; 9.6 | 0.77 |
| The fourth | **9.1** | 5.3 | 0.2; 0.2; 0.5 | 5.6; 5.7; 8.1 | 5.6; 6.6; 8.4 | 0.70 |
| Its restart | **11.8** | 6.2 | 2.1; 2.1; 2.9 | 10.8; 11.3; 11.6 | 10.5; 10.9; 11.8 | |

| The cores, until 90% of the hosts had finished | Ranks | Node | Tunnel | Stolen | Idle: for the disk | For the coordinator | For nodes | Finished |
|---|---|---|---|---|---|---|---|---|
| 0830dd1, the third version | 22% | 9% | 11% | 8% | 1% | 1% | 35% | 12% |
| 481d2c5, the first | 20% | 6% | 10% | 7% | 1% | 1% | 51% | 4% |
| The third | 54% | 7% | 11% | 11% | 0% | 3% | 5% | 9% |
| Its restart | 35% | 8% | 9% | 7% | 0% | 16% | 21% | 4% |

A cell during a checkpoint took 11 ms, and 235 for the slowest 1%. No byte was wrong, no node was called down, and there was no failover.

**Later stalls are 0.5 to 0.65 of the floor, and 1.7 to 2.0 times the CPU limit.** They changed in kind: the hosts now compute. `auto` chose the hard codec, for the drain as we thought, but [more likely for the links](idle-in-a-write.md), and sent 550 MB a host in place of 810.
That codec raises the CPU limit too, and also made 2.3 million index entries in place of 0.5. The run cannot say how much of the gain is the codec's.

| Last in | Host | Why |
|---|---|---|
| The first version | One that lost 53% of its CPU. A node that lost 57% stored its last bytes as late | A slower machine. But half of all hosts waited until 15 s, though the median node was done at 7.7 |
| The second, and the restart | The benchmark's leader, with 1.5 times the mean CPU time | More work, or a slower processor |
| The third | The same as in the first, losing 43%. Its node took 0.13 of the mean bytes | A slower machine compresses its own ranks' bytes late |
| The fourth | One with cores 55% busy, 8% stolen and the mean work | Not explained |

**Two more jobs did not end,** both with `--effort fast`.

- One stalled for 17.0 s at first. In its second version a weak host lost the benchmark's own connection, which ended the job. That version was then 16 s old, and its index had failed three times on one silent node.
- In the other, the nodes of three hosts were killed 22 to 24 s into a first version, the coordinator among them. A new one served within half a second. But repair found too few shards, and the ranks had no verdict when the job's 140 s were over.
  A rehearsal on 16 hosts hung likewise. [The rule that aborts such a version](dying-nodes.md) came after this build, and has not run on real machines. We suspected shards that had been left out, but [all three nodes lay in one group](three-deaths.md), as 5% of triples do.

## After the second changes

**The questions, written before the run,** again for 250 hosts:

1. Do the gains that 32 hosts showed hold when each rank has eight times the nodes, above all in a first version? 0c190bc runs on the same machines.
2. How long is the commit of 32,000 real ranks, and of 100,000 simulated ones on four nodes a host?
3. Does every job end, also when the coordinator and two nodes drawn by lot die at the peak?

The build was 1c8824e, under `cairn job`, which served 3.2 s after its first launch. This third set of hosts was the worst: in most versions, some host lost 60 to 69% of its CPU time.
**Its floor took 16.5 s to write and 13.3 to read,** in one run. The rows are in the order in which they ran.

| Seconds | First stall | Later ones | Restart | |
|---|---|---|---|---|
| Default effort | 27.5 | 10.9, 30.3, 11.5 | | Our limit of 130 s ended it after its last commit, so it left no timelines |
| `--effort best`, on that buffer | 18.0 | 10.7, 8.8 | 12.6 | |
| Default effort; three nodes are killed in version 2 | 19.9 | **14.3,** 12.2 | 16.2 | It ended, and read all back rightly with those three dead |
| 0c190bc, on a new buffer | 40.6 | | | It lost the benchmark's own connection in its second version |
| Default effort, on a new buffer | 25.4 | 21.1, 17.6, 8.4 | 14.5 | The tables below |

| Seconds: half of the hosts; 90%; the last | Stall | CPU limit | Its ranks have finished | The last host's cores: busy; stolen | From then to the last verdict |
|---|---|---|---|---|---|
| The first version | 25.4 | 6.6 | 11.1; 11.6; 24.3 | 27%; 66% | 1.02 |
| The second | 21.1 | 6.3 | 5.5; 6.1; 20.2 | 27%; 66% | 0.88 |
| The third | 17.6 | 4.8 | 5.1; 5.9; 17.3 | 25%; 69% | 0.30 |
| The fourth | 8.4 | 4.1 | 4.8; 5.3; 8.0 | 39%; 56% | 0.43 |
| The restart, whose meeting took 2.4 | 14.5 | 5.7 | 9.5; 10.8; 14.5 | 26%; 64% | |
| With `best`, the first version | 18.0 | 5.9 | 5.3; 6.0; 17.4 | 31%; 62% | 0.54 |

| The cores, until 90% of the hosts had finished | Ranks | Node | Tunnel | Stolen | Idle: for the disk | For the coordinator | For nodes | Finished |
|---|---|---|---|---|---|---|---|---|
| The first version | 21% | 6% | 11% | 16% | 1% | 0% | 40% | 4% |
| The third | 38% | 7% | 10% | 15% | 1% | 2% | 18% | 10% |
| The restart | 29% | 8% | 8% | 14% | 0% | 15% | 17% | 10% |
| With `best`, the first version | 49% | 7% | 11% | 14% | 0% | 2% | 7% | 9% |

A cell during a checkpoint took 11 ms, and 384 for the slowest 1%. No byte was wrong.

**The stall did not improve, though the bulk did.** Nine tenths of the hosts now finish a later version in 5.3 to 6.1 s, where the second set took 6.1 to 7.1. The other 2.7 to 14 s are one to three hosts.
Their nodes took 3 to 12% of the mean bytes, so detours have done what they can. Their cores had 5 to 7% of idle time, and went to their own 128 ranks: they needed about the mean CPU time, and got a third of the rate.
The one version of the old build says little, as the weakest host differs from minute to minute.

- The default's later stalls are 0.5 to 1.8 of the floor, with a median of 0.9, and 2.1 to 3.6 times the CPU limit where we have it. The floor's own figure is one draw of the same tail.
- The coordinator's part of a commit was 23 to 450 ms, with a median of 70. The rest is the way from and to weak hosts.
- The three deaths cost 1.17 of the next stall, which is well within that tail's noise. The lot fell on no three of one group.
- In the 30 s stall, and in four others, a weak host was silent for long enough to be called down.
- A first version uses the fast codec, whose bytes leave the cores 40% idle behind the tunnel. Nine tenths of the hosts took 7.5 and 11.6 s with it, and 6.0 with `best`, so `auto` seems to choose wrongly here.

With four nodes on each host, 1,000 served after 16 s. The commit of 100,000 simulated ranks took 382, 520 and 1,203 ms with one late home, and 748 to 1,195 if all finished together. Our time limit cut off the case of late shards.

## The release

**The questions, written before the run,** once more for 250 hosts:

1. Do [the new effort and turns](weak-hosts.md) shorten the tail of weak hosts, and do [joint requests](restart-meeting.md) shorten the restart? f02645e runs on the same machines.
2. Does every job end, also with three deaths?
3. What does a job see when the coordinator's host loses power?

On this fourth set, **the floor took 16.3 s to write and 10.7 to read,** in one run. Each row is one job on a new buffer, in the order in which they ran.
*Long turns* is 023d092c, with the new effort. *Before* is f02645e. The last row is 023d092c without that one change, and so the code of the release.

| Seconds | First stall | Later ones | 90% of the hosts had finished those | Restart; 90% of it; its meeting | A cell's median; p99, ms |
|---|---|---|---|---|---|
| Long turns | 21.7 | 12.8, 33.1, 10.0 | 5.2 to 6.3 | 11.4; 9.6; 0.8 | 14; 397 |
| Before | 20.3 | 18.8, 11.3, 14.2 | 5.0 to 5.8 | 22.5; 15.9; 2.7 | 15; 376 |
| Long turns; the coordinator and two more are killed in version 2 | 38.9 | **28.8,** 24.5, 14.7 | 5.9 to 7.2 | 13.5; 8.2; 1.0 | 14; 477 |
| Before | 18.0 | 9.2, 7.3, 9.5 | 5.5 to 5.6 | 13.0; 11.1; 2.1 | 22; 653 |
| Long turns | 18.1 | 14.5, 36.6, 28.4 | 5.7 to 6.9 | 20.6; 10.1; 1.3 | 12; 409 |
| Before | 22.0 | 8.0, 9.1, 12.3 | 4.8 to 5.4 | 19.0; 14.5; 3.4 | 16; 516 |
| Long turns, with stolen time not counted | 33.0 | 10.9, 22.0, 15.8 | 5.2 to 6.0 | | 17; 570 |
| **The release** | 32.3 | **9.0, 10.7, 11.9** | 5.2 to 5.8 | | 21; 591 |

All eight jobs ended. No byte was wrong in the restarts and cells, which are all that these jobs read. A commit took 0.25 to 1.0 s without long turns, and up to 1.5 with them.

**Long turns made the tail worse, and were taken out.** Without deaths, their nine later stalls have a median of 15.8 s, and the twelve without them 10.1, which is 0.62 of the floor. Each job with them had a higher mean than each without.
First stalls gained nothing, though nine tenths of the hosts finished sooner: after 6.1 to 8.5 s in place of 9.2 to 13.9.

- We first took it for the hosts' luck. Among hosts with like stolen time, the new rule's median was the better one: 8.0 s against 9.9, at 55 to 60%. But hosts with over 55% were five times as common under it. So stolen time seems to depend on what a host does, and is no fair yardstick.
- We then blamed the fast codec, whose bytes cost a weak host more in the tunnel than it saves. The job that did not count stolen time compressed hard on most weak hosts, and was still slow. The cause is not known.

**The restart gained.** Its meeting takes 0.8 to 1.3 s in place of 2.1 to 3.4, and a host makes 548 connections in place of 941. Nine tenths of the hosts are done after 8.2 to 10.1 s in place of 11.1 to 15.9. The last are weak ones again, so the whole is 1.1 to 1.9 of the floor.
Those restarts read versions that long turns had written; the code that reads is the release's.

**The coordinator's host** was cut off, and then lost its power, 1.7 s into a version. That was `bench/host_loss.py` with 023d092c, and 1 GB a host from only 2,000 ranks, each a process of `cairn save`.
All 1,992 others were told within 12.1 s of the start of the cut, which itself took 2.5 s to reach all hosts. The lease is 10 s.
The median host's restart then took 28.6 s, and 27.2 when healthy. Our script ended the job before the slowest tenth had finished.
Those restarts are slow probably because each rank of `cairn restore` [reads every rank's list](../docs/known-issues.md#reading-and-staging). With 768 ranks on 16 cores, one took 22 to 42 s.

In three jobs, `cairn job` took a live host for dead after 8 s of silence. With `--retries`, it would have started the command again.

## On one idle machine

Three runs each of `bench/job.sh`, in turn, on 32 cores with the mesh. The capped links had `LINK=25000000 BYTES=2GB READ_RATE=20`.

| | First stall, s | Later ones | Restart | A cell's p99, ms | Ratio | The ranks' CPU, s | A tiny version, ms |
|---|---|---|---|---|---|---|---|
| Capped links: 0830dd1 | 3.81 to 4.10 | 3.22 to 3.62 | 3.23 to 3.59 | 152 to 200 | 1.8 | 13 to 14 | 9.0 to 9.9 |
| d6ed7b6 | 3.12 to 3.16 | 3.09 to 3.17 | 2.86 to 2.93 | **175 to 306** | 2.17 | 17 | 9.2 to 10.0 |
| One disk: 0830dd1 | 1.19 to 1.25 | 1.16 to 1.71 | 0.84 to 0.97 | 18 to 36 | 1.7 to 1.8 | 19 to 23 | 12.5 to 12.7 |
| d6ed7b6 | 1.13 to 1.22 | 1.12 to 1.24 | 0.78 to 0.92 | 16 to 19 | 1.8 | 21 to 22 | **12.4 to 15.3** |

On capped links the stored bytes and their parity need 2.72 s, so the stall is 1.15 of its limit. The cells' tail is no better, and a tiny version on disk may be slower. That build still had readers fetch [spanning frames](cell-reads.md#on-capped-links) themselves.

`bench/shifting_nodes.py --versions 5` slows three of 32 links to a quarter, others in each version. 0.6.0 took 23.5 s, 30.4 at worst, and 5.4 with none slow. With d6ed7b6 and three seeds, **the median of twelve later stalls was 6.7 s, and the worst 10.0.**
That is 1.23 and 1.85 of 0.6.0's healthy stall. The three stalls over 9 s had no cause traced. The restarts, with no slow link, took 5.5, 6.2 and 11.7 s; nor is the last explained.

## What stands in the way

| Gap | Measured | Next |
|---|---|---|
| A weak host's own ranks | A third to three quarters of a stall on 250 hosts, with its cores full | Only less work there helps, and the codec is [a twentieth of it](weak-hosts.md#a-weak-hosts-roofline). Most is messages, so fewer and larger shards, as from one agent for each host |
| A first version | 90% of the hosts end after 9 to 14 s, and after 6 with `best` | `auto` must see slow links behind crowded ranks. [One way](weak-hosts.md) did, and lengthened the tail |
| A restart | 90% of the hosts need twice its CPU limit, with a quarter of their cores idle for nodes | Not traced |
| The commit | 0.3 to 1.0 s for real ranks, and 0.4 to 1.2 for 100,000 simulated ones | [Its phases](commit-at-scale.md) |
| A cell's p99 | 380 to 650 ms | [A small TCP window](cell-reads.md) cuts it to a third on one machine, and needs a rule for its size |
| The work itself | Ranks use 38 to 49% of the cores | [The cost of a byte](cost-of-a-byte.md) |
