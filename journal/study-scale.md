# 100,000 ranks on 1,000 nodes

This is a study of release 0.6.0 by a tester (a model), with throw-away patches that were never merged. Its names of patches, switches and
benchmarks are theirs. It is kept for its numbers and its rejected options.

**0.6.0 cannot get there, but needs no new architecture.** Three changes do most of it: *detours* for late shards, telling a *busy* peer from a dead one, and a *sparse* start. None changes a stored byte.
The 150 ms commit is unproven, and "any three deaths" is impossible with two parity shards.

Figures are from three to eight cores of a busy virtual machine, which at times lost half of their time to its host. The patch is a throw-away, and the test suite was not run on it.

## 1. Tails

A shard is bound to its node before anyone knows who is slow, and an offer cannot be withdrawn. So the slowest node sets the stall.

**Detours.** A stripe takes 13 of its group's 16 slots, as 11+2. The other three are its *spares*.
When half of its shards have been synced for 100 ms, or a put fails, the writer makes one offer to each spare, ahead of that node's line.
At a spare's `go`, the writer sends any shard that still waits. At the first node's `go`, it answers *pass*, with one byte. Nobody has to learn a speed.
Only a shard that has been under way for a second is sent twice.

| 32 nodes on links of 4 MB/s; 256 ranks, 500 MB. Three, drawn anew for each version, run at a quarter | Later stalls | Median, s | Worst |
|---|---|---|---|
| None slow: 0.6.0; with detours | 2; 2 | 5.5; 5.3 | 5.6; 5.3 |
| **0.6.0** | 6 | **23.5** | 30.4 |
| 11+2 alone | 1 | 22.2 | |
| The changes marked * alone | 1 | 20.4 | |
| Detours alone | 10 | 7.7 | 17.0 |
| The same, but at the end of the spare's line | 2 | 6.7 | 6.8 |
| Detours, and the index waits 5 s for a home * | 3 | 6.1 | 6.5 |
| And no verdicts of a slow node, and no hurry * | 26 | 6.1 | 60.7, 26.7, 14.6 |
| **And a stuck shard goes to a spare too** | 24 | **6.2** | 13.9, 10.6, 7.2 |
| 32 ranks of many segments: 0.6.0; with all but the last row | 2; 2 | 9.0; 5.9 | 9.6; 6.0 |
| 48 nodes on 1.5 MB/s, short of CPU: 0.6.0; detours alone | 3; 3 | 30.4; 14.3 | 35.3; 15.4 |

The healthy stall, scaled by the sum of the speeds, is 5.7 s. First versions take 7.4 to 10.2 s, against 18 to 23. The median commit falls from 0.32 s to 0.06.
Restarts take no longer and check their bytes. One job on 20 nodes also drained, and restarted from the archive.
**The outliers are not explained.** One log shows a slow link that was silent for 5 s, probably from lost packets. In the 13.9 and 14.6 s, the coordinator's link was slow.

A model of the queues alone extends that to 1,000 nodes and 100,000 ranks. It has no shares and no verdicts. Going ahead in line matters only there: 1.09 against 1.28.

| Stall over that of 14+2 at the sum of speeds; median of 3 to 5 seeds | 2% slow | 8% | 20% | Verdict |
|---|---|---|---|---|
| 14+2, one shard left out | 4.20 | 4.12 | 3.76 | Today |
| The same, with *pass* | 1.00 | 1.92 | 2.72 | Most stripes need repair |
| Hedged copies to two spares | 4.46 | 4.29 | 3.86 | The slow line never shortens |
| 12+4, all sent, any 14 settle | 4.56 | 4.64 | 4.34 | The same |
| 12+4, only the first 14 sent | 1.03 | 1.03 | 1.69 | A new format, and each skipped data shard costs 12 reads |
| Detours, two spares | 1.09 | 1.40 | 2.51 | Too few |
| **Detours, three spares** | 1.09 | 1.09 | 1.65 | 3.4% more bytes |
| Detours, four spares | 1.10 | 1.10 | 1.11 | 5% more; make it a setting |

| Part | What detours do to it |
|---|---|
| Index | Nothing. Recording them would revise most ranks' keys, and void the early index |
| Readers | Ask the slot's holders, then the spares. A tenth of the shards need that. Old readers would not, so raise the protocol's version |
| Commit | A holding names the slots really used. The check is unchanged |
| Repair | A shard on a spare is in place. To do: read it there directly, and move it when that slot changes hands |
| Room | Grants are unchanged. Fast nodes fill up to a fifth above the mean. The `z` table becomes an estimate |
| Racks | To do: a spare must lie in an unused rack, or in that of the shard which it takes |

Reliefs and hurried leaving-out can then go for clusters of 16 nodes or more. Verdicts of a slow link should stop steering writers.

**Deaths.** Detours do not make them cheaper, as the cost is the repair of settled stripes that lost two shards. That shrinks with size: three dead nodes leave half of the groups so among 32 nodes, and 0.07% among 1,000.
But all three share a group in 59% of cases among 64 nodes, 5% among 256 and 0.34% among 1,000, and settled stripes are then lost. Restate the goal as *three at random*.

| Killed 2 s into a stall of 5.3 to 5.5 s, among 32 nodes; single runs | 0.6.0 | Detours |
|---|---|---|
| One node | 5.9 | 5.9 |
| The coordinator | 5.3 | 5.5 |
| Two nodes. The patch repairs detoured stripes by the slow path | 8.3 | 11.2 |
| Three, after 4 s | Not run | No outcome in a job of 45 s |

## 2. What grows

Nodes had TLS and 100 simulated ranks each, with 25 keys a rank. To fit, they started fewer threads, and their clock ran up to six times as slowly. So counts and CPU times hold, and latencies are only hints.
Each is one run. 1,000 nodes, and commits on 512, needed more threads than the machine could spare.

| Nodes | 64 | 128 | 256 | 512 | Law; extrapolated to 1,000 |
|---|---|---|---|---|---|
| Start: connections made | 13,000 | 41,000 | 322,000 | | N² or worse |
| Its CPU seconds | 18 | 62 | 589 | | N² to N³: 9 to 35 s a node |
| **With a sparse start** | | | 30 | 113 | N²: 0.4 s a node |
| At rest: a node's cores | 0.02 | 0.02 | 0.03 | 0.03 | Flat |
| The coordinator's | 0.13 | 0.16 | 0.32 | 0.48 | N: about one |
| Probes' handshakes a second, in all | 64 | 128 | 258 | 515 | One a node |
| First commit: connections made | 3,800 | 16,400 | 63,100 | | N²: a million |
| A node's descriptors; its MiB | 214; 15 | 321; 21 | 574; 40 | | 2N |
| The index's calls: ranges × homes | 1,280 | 5,120 | 20,736 | | N√keys: 197,000 |
| Commit with a late index, ms | 185 | 171 | 338 | | |
| With an early one | 47 | 44 | 66 | | |
| Failover at rest, s | 0.7 | 1.2 | 2.3 | 2.9 | Mostly timers |
| The map; its news, kB | 4.4; 0.7 | | 20; 2.8 | | 83; 11 (measured) |

A node has 78 to 82 threads, or 26 to 35 with lazy pools and without six watchers.
In `scale_bench protocol`, which has no sockets, the target takes 20 to 41% of the coordinator's thread. Its longest step is 45 ms at the finish, and 145 at a failover.

- **The start grows fastest,** and a node on each host would pay it in every job. Each new node asks all others twice, for the census of blank folders and for mounts, and answers grow with N. The trial asks only the first five. The real rule must keep the guards against late mounts.
- **The commit** can stay under 150 ms only if the early index succeeds. It has one try, which fails when any home is silent for 500 ms. Let it wait, and try again.
- **No agent for each host.** A node's connections follow ranks *per node*: 1,730 at the target, against 2,157 today. Tickets already shorten TLS handshakes. An agent would add a way to lose 100 ranks, and remove none of the N² terms. Large ranks change groups and keep old connections; that was not measured.

## 3. Failover

The collapse is one mistake in four places: silence is taken for death, and the reaction adds load. The rule should be that **a peer whose kernel still acknowledges our bytes is busy, and is awaited for 30 s.**
A reset means death at once, and missing acknowledgements mean it after today's timers. Overload then raises no false alarm. The price is that a hung process holds its ranks for 30 s.

| Who | While the other is only busy |
|---|---|
| A rank | Stays at its home, with its keys |
| The coordinator | Keeps the node up, so no lease of its ranks ends |
| An index build | Waits for the home |
| A catalog member | Does not stand against the leader |

| The coordinator is killed | 64,000 simulated ranks; 6 nodes of 0.07 cores | 800 processes with TLS; 5 nodes of 0.05 |
|---|---|---|
| **0.6.0** | No outcome in 73 and 76 s; 4 terms each | None in 61 s, twice; 3 and 5 terms |
| With a lease of 60 s | None in 75 s; 11 terms | |
| The first rule alone | Aborted; 3 terms | |
| The second and third alone | None in 79 s; 4 terms | |
| The first three | Saved after 50 s; 1 term | |
| **All four** | Saved after 49 and 36 s; 1 term each | Saved after 27 and 25 s; 1 term each |
| 0.6.0, and nobody is killed | Saved after 11 s | |

The trial took an open or accepted connection for an acknowledgement, so a dead host was not tried. Neither was admission control.
No trial with the first three collapsed, but a failover is not yet cheap: the new coordinator builds the index again. Next, keep a finished early index across terms, and stand for election at a reset.

## 4. A node on each compute host

This section is reasoning only. **Keeping bytes local cannot spare the network.** To survive a host's loss, as much as its compressed data must leave it.

| For one stored byte | Network | Disks | |
|---|---|---|---|
| 14+2; with detours | 1.14; 1.18 | The same | |
| **11+2, one slot on the own host** | 1.09 | 1.18 | Only a choice of group |
| Local data, one parity across hosts | At least 1.0 | About 1.07 | A new format; ranks wait for each other |
| A local copy beside 11+2 | 1.18 | 2.18 | Helps only a restart on the same hosts |

A slow host also sends its own ranks' bytes slowly, which no placement mends. There the spool is the answer to tails. Make the local node the ranks' home, so that their leases never cross the network.
A host's death ends the job anyway, and the drain must end before the allocation does.

## Order of work

1. Busy is not dead, with the index's patience. It is the smallest change.
2. *Pass* on the wire, then detours, then their repair and racks.
3. Remove what detours replace.
4. The sparse start, and lazy threads.
5. Measure on many machines. Only if the index is then still late, merge keys in two levels.

## Commands

As root, with `benchmarks.patch` and `trial.patch`. Without the switches, each shows today's behaviour. `runs.txt` has the runs.

```sh
TRIAL_SPARES=3 TRIAL_DETOURS=100 TRIAL_AHEAD=1 TRIAL_AGAIN=1000 TRIAL_PATIENT=5 TRIAL_QUIET=1 bench/shifting_nodes.py
TRIAL_STAY=30 TRIAL_BUSY=30 TRIAL_PATIENT=30 TRIAL_KNOCK=10 bench/crowded_failover.py   # or --processes --ranks 800 --share 0.05
TRIAL_LEAN=2 bench/growth.py --nodes 256 --slow-clock 4      # then with TRIAL_LEAN=1 TRIAL_SPARSE=1
c++ -O2 -std=c++20 tail_model.cpp -o tail_model && ./tail_model 1000 100000 1 8
```

## For many machines

| Question | Smallest cluster |
|---|---|
| Do detours end the tail of nodes that lack CPU, whose windows of 50 MB are already bound? What do the spares' offers cost? | 32 nodes and 62 hosts of 2 cores, with 3 weak nodes |
| Do kernels still acknowledge under overload? How soon is a power cut found? | The same |
| Is the commit under 150 ms, and do three deaths cost under 1.2? | 128 machines of 8 cores with eight nodes each, and 100,000 simulated ranks; real ranks for the deaths |
