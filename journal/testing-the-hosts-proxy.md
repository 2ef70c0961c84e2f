# Testing the host's proxy and withdrawals

A tester (a model) who had not written them read the changes of restart-at-scale.md, and staged each doubt. No rank got a wrong byte.

## Promises that did not hold

The first six rows each have a unit test that failed before the fix. The last was found by reading.

| Promise | What happened | Now |
|---|---|---|
| A dropped read is withdrawn | Never through a proxy. The channel guessed from a call's priority, and the proxy's call has none. So a node that did not answer kept its line there full for an hour | A call is withdrawn if its reply is a body |
| The same, for a rank that has gone | The proxy fetched all that it had asked for, and nodes read it | A connection's end withdraws its calls |
| A paused proxy costs 5 s | Each fetch that lacked one or two shards asked the same proxy for stand-ins, in its turn. Three took 20 s | 5 s for all |
| When the proxy ends, the others ask the nodes | One fetch after another, each from its start. The proxy is among the first to finish, so this is usual where ranks exit early | All at once, for what has not come |
| The kernel frees the name with its process | A forked child kept the name and the connections, so a proxy that had ended looked paused, to later jobs too | A child closes them |
| Only the same credential takes part | So it was. But another user could see the name, take it later and cost each rank those waits, or hold the proxy's descriptors and handshakes | Both ends check the user, which is also in the name |
| `memory_bytes` bounds data on its way | A proxy took 32 MiB, even with a budget of 8 | Half of the budget, so the default is as measured |

To give the proxy's call a priority would have been shorter, but would have paced its replies as if a link lay between.
A reader must also know that the proxy has failed before it sees the failed call, and a channel's hook comes after. So the proxy passes on a node's failures under codes that no connection gives.

One test counted connections, and a reader that waits 200 ms opens another to ask for the map. It now counts those that ask for shards.

## With real processes

32 ranks on one core read 8 MiB each from 16 nodes, with TLS, after those fixes. The machine was overloaded, so the figures are the ranks' CPU seconds. The other column is the same build with the proxy turned off.

| | With a proxy | Without |
|---|---|---|
| All is well | 0.61; 159 sockets | 0.70; 507 |
| `memory_bytes` of 8 MiB | 0.65 | |
| Each rank exits when it has read | 0.79; 345 sockets | |
| The proxy is killed; paused | 0.53; 1.38, in 8.6 s | |
| A node is paused | 0.87, 1.25 | 0.92, 1.38 |
| A node has just died | 0.96 | 0.82, a moment later |
| The version is evicted | 1.22 | 1.36 |
| **Each rank spins when it has read** | **2.9, 2.8, 2.8, 3.0** | 1.5, 2.0, 1.8, 1.3 |
| The same, with four ranks | 0.09, 0.07 | 0.08, 0.05 |

Ranks with process IDs of their own, as in containers that share a network, cannot prove themselves to each other, and ask the nodes at once.
Withdrawals of no call, of a number used twice, and across the reply leak neither memory nor places.

By reading only: another cluster has other keys, and a version's ID has 48 random bits. Another protocol version is refused in the handshake. A host with a core for each rank is never a crowd.

## Left

**A proxy gets one rank's share of its core.** Where dozens that have finished spin on it, as in an MPI that never yields, the restart takes 1.7 times as long as without one. A process may not raise its own priority, and nothing was tried.
