# Busy is not dead

**Problem.** Four parts took silence for death: a rank its home's, the coordinator a node's, an index build a home's, and a catalog member the leader's. Each reaction adds load, and so causes the next silence.
On 256 real nodes one job of four ended. On 250 hosts that also ran 128 ranks each, 11 live nodes were called down in a first version, and the repair that followed made its commit take 10.9 s.
[Cheaper reactions](failover-under-load.md) and [longer timers](many-nodes.md#longer-silences) had only moved the size at which it collapses.

All times here are single runs on one machine at a load average of 50 to 280, so they are hints. The counts of terms hold.

## Options

| Option | Verdict |
|---|---|
| A lease of 60 s | No outcome in 75 s, with 11 terms |
| Patience in only some of the four places | Ranks alone: aborted after 3 terms. The coordinator and the index alone: no outcome, 4 terms |
| 30 s for any peer whose kernel acknowledges | [A trial](study-scale.md) saved four of four versions in one term. But a stopped process's kernel acknowledges too, so every pause would cost 30 s in place of one |
| A thread that only answers knocks, on new connections | Not built. A process that is held to 1 ms in 20 stands still as a whole, and the knocks of a home's ranks would be a load of their own. A new connection also says nothing of the old one, which may be losing its large packets |
| Patience by the silences that the waiting side has seen | Ranks had that, up to a quarter of the lease. It learns only from silences that it has survived, and a pause teaches it the same as a load |
| **The peer says how far it is behind, and gets eight times that while its kernel acknowledges** | A stopped process has said nothing, and costs what it did. A dead host's lag is void |

So the kernel's sign is needed, but is not enough. It only ever shortens the wait.

| Choice | Why |
|---|---|
| A lag is the lesser of a thread's lateness and its time on a core or in line for one | A pause and a hung disk make a thread late too. We checked that a control group's limit counts as waiting in line: 1.01 s of waiting for 0.05 s of running |
| It is in every header, in five spare bits | All four parts get it from their connections, and no message changes. A handshake has none, so other releases still get a clear refusal |
| The waiting node's own lag counts too | The word may be lying in its own socket |
| A kernel is deaf after two retransmissions in a row | `TCP_INFO` has that count, so we keep no timer. One lost packet must not cost a busy node its patience |
| Eight times, and a half-life of 5 s | Not tuned. They worked at the first try. A lag under 62 ms changes nothing |
| A rank asks other nodes on connections that it has, and a busy node declines while the home is up | Where all are busy, a move only adds a handshake and the rank's keys |
| Leases and deadlines stretch by the worst lag of any node | A rank's report may wait in any of them |

**The price.** A node that stops while it, or the one that waits, is short of CPU is found after eight lags, and not after the limit. A dead rank's version is aborted that much later too.

## Results

`bench/crowded_failover.py` kills the coordinator. The seconds run from there to the commit. The last simulated rank finishes 7 s into them.

| | 64,000 simulated ranks; 6 nodes of 0.07 cores | 800 processes with TLS; 5 nodes of 0.05 |
|---|---|---|
| 0.6.0 | No outcome in 73 and 76 s; 4 terms | None in 61 s, twice; 3 and 5 terms |
| The rule | 39; 1 term | 41 and 42; 1 term each |
| And the index is [kept across terms](index-hubs.md#an-index-outlasts-its-coordinator), under a profiler | 25; 1 term | None in 61 s; 1 term |
| Nobody is killed | 15 | 18 and 26 |

The goal was one term and twice the time. All runs had one term. The time was 1.7 for the simulated ranks, and 1.7 and 2.2 for the processes. The profiler took some of the nodes' small share, and that run ended at the job's limit.
What is left is work: a new coordinator reads every report again, and four nodes do that of five. The two scripts that had shown the collapse passed with one term each.

- **A new term served with no node.** The nodes' first batches took 6 s to arrive, and all six were called down. It now waits for three, as only a cold start did.
- **Heartbeats took most of a starved home,** at about 200 a second. Half were those of the processes' claims, which now beat once in a lease beside a writer. That was not timed by itself.
- **Opening the file of scheduling times** for each look took 3% of such a node. It stays open.

`bench/silent_nodes.py` times a commit of 24 ranks on 8 nodes, from the fault on. Each cell is for the coordinator, and for another node.

| Seconds | Before | After | After, with all nodes lagging on 0.2 cores |
|---|---|---|---|
| No fault | 0.19; 0.40 | 0.37; 0.55 | 3.2; 2.2 |
| Killed | 2.87; 0.29 | 0.28; 0.24 | 2.1; 2.2 |
| Stopped | 0.72; 1.26 | 0.76; 1.33 | 6.0; 4.2 |
| Cut off | 1.16; 1.01 | 0.88; 1.38 | 5.2; 2.8 |
| It hears nothing | 0.87; 0.76 | 2.45; 1.43 | 5.8; 3.3 |
| It is not heard | 0.75; 1.24 | 0.89; 1.66 | 3.5; 2.4 |

The 2.45 s did not come again. Three more runs with 12 ranks gave 0.63 to 0.80 s for a coordinator that hears nothing, against 0.66 to 0.72 before, and 0.62 to 0.83 for a stopped one, against 0.60 to 0.73.
A stopped other node cost 0.81 to 0.88, against 0.61 to 1.03.

## Smaller decisions

| Problem | Decision |
|---|---|
| A killed coordinator was waited out like a silent one | A member forgets it when its connection is reset, and stands. If only that connection broke, the others refuse the poll |
| A coordinator whose own thread hung stayed in office, as another thread sends the catalog's heartbeats | That one resigns for it after 5 s without progress |
| Under SYN cookies the kernel keeps no first packet, so control connections got the threads of bulk ones | Their mark is read from the packet that completes the handshake |
| Each new term starts the wait for a dead job's writers again, so a restart between failovers was refused | It fails as unavailable, which a program retries. Carrying the wait over would need a record for each run |

## When the coordinator's host loses power

Its ranks die with it, and only a lease can show that. Among 256 nodes the others were told after 14 s (computed): 2 for the election, and 12 for a home to give up its coordinator and for its ranks to move.
A home now does that after 4 s and not 8, since asking other nodes has become cheap, and a new term counts the predecessor's silence towards the lease. That makes 10 s and the election's round trips at every size (computed).
On 8 nodes it took 10.08 s, or 10.75 with lagging nodes, against 10.55 before. A longer outage earns no more credit, as ranks could find no home in it.

## A failover in an outage of the archive

It takes 3.5 s, since a new term must itself [see the archive fail for 3 s](one-holder.md). That is not needed in principle. We left it, and built neither of these.

| Option | Against it |
|---|---|
| The term inherits its predecessor's lease, through the rulings | The lease keeps two clusters from both acknowledging. It would be timed across hosts, and the heir would not know if a claim had just ended it |
| Every member looks at the archive while the coordinator reports an outage | It is the same proof on the heir's own clock, and is the one to build. It needs a second, waiting tenancy on each member, to save 3 s when two faults meet |
