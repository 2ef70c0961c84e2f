# A failover under load

[A failover under many ranks never ended](bugs/failover-never-ends-in-a-crowd.md): each retry added to the load that had caused it. [Longer silences](many-nodes.md#longer-silences) had only made the first false alarm rarer.

| Option | Verdict |
|---|---|
| Longer timers | No. They move the size at which it collapses |
| **A rank asks a node whether it is in touch, and moves only then** | While there is no coordinator nobody moves, so no report or key is sent twice. A rank whose connection has broken takes any node |
| A home tells its ranks to stay, if its peers have no coordinator either | It would spare the rank's handshake, but a rack that is cut off would keep its ranks |
| **The pause before the next node doubles with the connections that the rank holds** | From 0.6 s to a quarter of the lease, partly at random. A refused connection does not count, so dead processes are passed at once. A recent home's connection is used again |
| **A question stays longer at each node that answers** | About 8 nodes in the first 2 s, where it went round nearly 30 |
| **One thread for the catalog's calls, the nodes' sessions and `accept`** | Chosen by the mark of the first packet, as for express calls. A network that clears the mark gives them the shared threads, as before |
| A lower limit on handshakes under way | Not built. Their memory is bounded already, and with that thread they delay only other clients |
| **Counts of ranks by stage, and one sweep of the timers at a bounded rate** | A queue of due times would have to be updated by every heartbeat. With 21,000 ranks, a home's timers are now up to 0.33 s late |
| **No orphan's lease ends while others are still coming back** | For 30 s more at most, so that a node which comes and goes cannot keep a dead rank alive |
| **Network threads leave a home's events to its own thread, 256 reports at a time** | They had shared one lock, and reports kept the heartbeats from it |
| **In one process, all ranks but one beat more seldom as their answers come later** | Any beat renews all their leases |

## Trials

The machine was at first too busy to set up 128,000 ranks, even with the old code. So the script ran with fewer ranks, and as much less CPU for each node. Each result is one run.

| Code | 32,000 ranks, 0.075 cores | 64,000 ranks, 0.15 cores |
|---|---|---|
| Before | No outcome in 110 s, 5 terms | Not run |
| Without the last two rows | Aborted, 8 terms | Not run |
| With them | Aborted, 6 terms | Aborted, 1 term |
| And an unanswered report is sent again after 2 s, and a rank that its old home calls gone waits in line too | Aborted, 4 terms | Saved, 1 term |

We had first let an unanswered report wait for a whole lease. But a connection drops notices beyond 4 MiB, and that probably let the old home give up such a rank before the new one had heard of it.
With 0.075 cores the failover now ends, but the version is still lost. The benchmark moves a sixth of all ranks to one home at once, which real ranks do not.
The script itself, with 128,000 ranks and 0.3 cores, then passed with one new term.

**Open until [busy peers were awaited](busy-is-not-dead.md):** the script with 800 processes and TLS saved its version in 28 and 29 s, but once aborted it for a rank that "lost contact", after four new terms.
