# Hundreds of nodes

**Problem.** Cairn had never run on more than 64 nodes, and was to take 32,000 ranks on 256. A restart's meeting already took 2 s with 8,000.

Local figures are single runs on ten cores of a machine at a load of 45 to 100, with TLS and disks in memory. Two of the cores were the coordinator's.
Times mean little there, so we counted its CPU time and its packets.

## The coordinator's node is what grows

We read the counters of [the run on 64 real nodes](many-ranks.md#on-real-machines-again) again.

- In an idle cluster, the coordinator's machine used 0.4 of its two cores, and another node's under 0.1. In proportion, 256 nodes would take 1.6.
- It was the last to take its shards. Six seconds into the first version it had 5.4% of its capacity, and the median node was done with 11.
  [Shares](shares.md) relieve it only after they have seen that.

| Local nodes, before | 32 | 64 | 128 |
|---|---|---|---|
| Idle: the coordinator's cores | 0.09 | 0.14 | 0.21 |
| Another node's | 0.02 | 0.02 | 0.02 |
| Three commits of 125 simulated ranks a node: the coordinator's CPU, s | 0.84 | 2.2 | 7.7 |
| Another node's | 0.26 | 0.40 | 0.77 |
| Its descriptors, and its most memory in MB | 142; 44 | 205; 47 | 350; 51 |

Two thirds of the coordinator's time were in the kernel, mostly for wake-ups. No function of ours had 2%. So the count of packets is the cost.

## Changes

| Change | Price |
|---|---|
| With 32 nodes or more for each of its cores, the coordinator's node takes no wide stripes | Its nearest neighbours take up to 7% more (computed). Nodes with many cores would only lose, hence the rule by cores |
| From 128 nodes on, they beat every 200 ms | A node is down after 0.8 s of lateness, not 0.9 |
| From 64 on, a home with eight parties sends their news once in a quarter of a millisecond for each node. Its last finish goes at once | A begin, a claim, a death or a request for room waits up to 75 ms among 256 |
| A map that differs only in hints waits for each node's next ruling | Hints are up to a beat later |
| The coordinator's steps are 1 ms apart for each 64 nodes | Up to 4 ms for each step of a commit among 256 |
| A node passes a large meeting's requests on together, and the answers leave node by node | Up to 64 ms in each of two rounds |
| Those answers carry no map for mere hints | A rank has its node's map in place of the coordinator's |
| A large job's rank keeps its group for its first pack | Such jobs with under 32 MiB a rank no longer even out the nodes' fill |
| Nodes without a seat stand in the order of their numbers | Node 255 needs 13 s to find out by itself why there is no catalog |

| The coordinator of 128 nodes | CPU before, s | After | Packets in and out before | After | Changes at work |
|---|---|---|---|---|---|
| Idle for 4 s | 0.90 | 0.53 | 15,100 | 10,000 | Beats, steps |
| 8,000 ranks arrive, wait 8 s and meet | 3.3 | 2.2 | 58,300 | 33,800 | And gathered requests |
| The same, less that time's idle cost | 0.9 | 0.8 | 18,200 | 7,000 | |
| Three commits of 16,000 | 6.3 | 3.0 | 191,900 | 57,000 | Beats, steps, gathered news, hints |
| The same, less the idle cost | 3.3 | 1.4 | 140,400 | 27,600 | |

The changes were not measured further apart. Later begins took 0.5 to 0.6 s in place of 1.0 to 1.1, and their commits 69 and 74 ms in place of 44 and 57, at a higher load.
**The meeting was no quicker here:** 1.9 s before, and 2.0 after. It did not include the ranks' claims. Whether fewer packets shorten it on real machines is open.

The rules for placing were not timed. Among 64 local nodes, 640 real ranks wrote 2 GB and restarted with no wrong byte, and the coordinator's node held 24 KiB.
By the real nodes' received bytes, 5 to 30% of second segments would have changed groups from the second version on, each for up to 16 handshakes. That ignores the drain.

A new message for a batch of meeting requests was not built. A connection already writes what is queued at one time together, so it was enough to queue them so.

## 256 nodes on one machine

Idle, they need 5.5 cores, and 74 threads each. A trial build whose pools start no thread until they need one had 30.

- **With TLS they never settled** in four minutes. A blank node asks all others, and so does each that stands for election. A second after the leader falls silent, all stood at once.
  Each came to hold 1,400 descriptors. That led to the last change above.
- **Without TLS, and with that change,** they started in 26 s and seven terms, and committed 2 GB from 256 ranks. The commit took 125 ms.
  The drain then overloaded the cores, nodes were counted as down, and the machine ran out of process IDs. So no drain or restart has been seen at this size.

## Longer silences

On [256 real nodes](many-ranks.md#256-nodes), one late coordinator started a series of failovers that ended only with the job. Each successor's cores were full at once, it took in up to 200 MB/s, and one held 9,000 connections.
We infer that ranks whose homes had been out of touch for 2 s all moved to the few nodes that were in touch, with their handshakes and keys. That was not traced.

| Option | Result |
|---|---|
| Four cores for the catalog's seats | No failover in 37 s. It is no fix, as a site cannot know how many are enough |
| **Silences may last once for each 64 nodes, up to four times** | No failover and no false death in five versions. Among 256 nodes, a dead one is found after 4 s in place of one |
| Limit the ranks that a home takes in at once | Not built. It is what a real failover at this size probably needs, and none was tried |

A tester (a model) read the change and found nothing unsafe. These keep their short limits: the doubt after a restart in `open_losses.cpp`, the first value of `Follower::granted`, `missed_nodes`, and the least timeout in `home.cpp`.
With the factor forced to four at every size, 5 of the catalog simulator's 300 seeds failed, and 21 of the other's. All said "no progress", probably as their limits assume the short timers. [Five were a real fault](bugs/large-cluster-elects-nobody.md).

## Faults

A tester (a model) forced the first six rules on for small clusters. 3,400 seeds of the simulator, one run of the fault harness and 96 system tests passed. That did not reach the kept groups.
On 64 real nodes, a job outlived the death of a node and then of the coordinator.

## Left

- Most of these rules begin at 64 nodes, which is more than the simulators and the fault tests have. Unit tests cover the gathered news, the maps, the relief and the placing.
- The catalog's leader still calls every node three times a second. A longer period would need a longer wait before they stand.
- A new cluster's start, and a large job's first version, connect every node with every other.
- Each round of the index waits for the slowest of all homes.
