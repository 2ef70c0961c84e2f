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
