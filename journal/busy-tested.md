# What a tester (a model) tried on busy and dead peers

It tested [the rule](../docs/internals/membership.md) on seven nodes in network namespaces, with two and with three parity shards, on a machine at a load of 160. Six ranks wrote 9,000 keys a version.
One node, seven times in ten the coordinator, was struck either before the ranks finished, or after five of them had. The fault lasted until the version had been read back.

| Faults, six times each | Longest wait for the commit, s |
|---|---|
| Killed | 0.1 |
| Stopped; stopped and woken in turn | 0.8; 0.7 |
| Cut off; deaf; mute | 0.8; 0.9; 0.8 |
| Cut from the clients; from the other nodes | 0.7; 3.7 |
| Its disk hangs; its catalog's writes wait | 1.1; 0.0 |

All 60 versions committed at their first try, every key read back right, and no node crashed. Three changed expectations in the unit tests and the simulator follow the new limit for a home.

Not tried: a peer that dies while it has a large lag, two faults at once, a coordinator whose own thread hangs, and clusters large enough for hubs or for longer limits.
