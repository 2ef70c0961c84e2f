# An idle node holds few threads, and sleeps

A node of 0.6.0 had 78 to 93 threads at rest, so a machine with 32,768 process IDs held 400 nodes at most. It used 2% of a core and woke 350 to 450 times a second, beside a solver that wants every core.
Some 50 pools each kept a thread for good, [so that a host's limit could not stop them](bugs/thread-limit-kills-nodes.md), and 14 duties had one each.

## Threads

| Option | Verdict |
|---|---|
| A pool starts its first thread when it needs one | The trial: 26 to 35 threads, without six watchers. A node whose host has run out can then do nothing, which was a bug before |
| The same, with four stand-ins for that case | Not built. Pools wait for each other, four deep in a drain, and the stand-ins would add to the count without ever working |
| **All pools borrow from one stock, which keeps eight** | Chosen. The reserve is also what does the work at rest |

A pool borrows a thread for as long as it has jobs, so the stock grows with what runs at once, and a hung disk or archive holds only the threads that it has.
If no thread can start, a pool that has none waits for the next that is free. Further threads of a pool never take the last four idle ones.
The thread that came back last is lent first, and the others end after 5 s. With a condition variable, a trickle of jobs would have kept them all awake in turn.

That is weaker than a thread for each pool in one case: other processes have taken all of the host's threads, *and* eight jobs hang. Commits then wait until either ends.
Under `ulimit -v` the node's own data can take the room for stacks at any time, so there each pool still keeps one. So do a client's pools, which must end their threads when a store closes.

The watchers share the main thread's timer of 250 ms. A cheap test on that thread says whether one is wanted, and its work runs on a borrowed thread.
Two guards turned out to depend on the old timers, and system tests caught both:

- A node noted which others had served every 100 ms. Three that were wiped 110 ms after their first start were never noted, and passed as new. It now notes each map as it comes.
- A look at the archive that found no coordinator still counted as a look for a second. The first now came sooner, and so a node with a wrong prefix called packs damaged in 5 of 12 runs. Such a look no longer counts.

## Wake-ups

Sharing threads saved none: 386 a second among 16 nodes. Most came from the catalog, which polled its own replica over TCP every 20 ms.

| Duty | Before | Now |
|---|---|---|
| The catalog's tick | 50 a second, each with a call to itself | No network. With no seat, one a second while the catalog is sound |
| The relay's tick | 40 | With no writers, one for each heartbeat |
| The search for a coordinator | 20 | When its silence could be too long |
| Watchers | About 45 | 4 for the timer, and 4 for covered folders |

These were changed together, so only their sum is measured, with `bench/growth.py`. It gives the median node. The last two rows are from an idle machine, and the others from a busy one.

| Nodes | Threads | Of a core | Wake-ups a second |
|---|---|---|---|
| 64, before | 78 | 2.2% | 452 |
| 16 | 24 | 0.73% | 85 |
| 64 | 24 | 0.66% | 90 |
| 192 | 24 | 0.36% | 42 |
| 500 | 24 | 0.22% | 35 |
| 1,000 | 24 | 0.25% | 35 |

**The goal of 30 wake-ups is missed, and 0.3% holds only for the two largest.** By count, a heartbeat costs five wake-ups: two in the relay, two in the network's thread, and that one's tick after a read.
Small clusters send ten a second, which is what finds a dead node in one. Twelve more watch the disks and mounts, and a longer period would widen the window of those guards. A node with a seat still ticks every 20 ms.

The 24 are for two network threads. A node that has its host to itself has one for each core up to 16, and one more for every four. Those do not end, since connections are bound to them.
