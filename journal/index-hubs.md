# The commit among a thousand nodes

**Problem.** 32,000 ranks on 256 real nodes committed in 1.3 s, and the goal is 150 ms for 100,000 on 1,000. Every range of the index called every home: 20,736 calls among 256 nodes, and 197,000 among 1,000 (extrapolated).
A first commit connected each pair of nodes. On 250 real hosts, one that had lost 60% of its CPU made 49 ranges start again, and the merge took 5.9 s. The [early index](early-index.md) had one try, which any silence of 0.5 s ended.

## Hubs

Above 64 homes, the nodes are cut by their numbers into 32 neighbourhoods. In each, a *hub* fetches the others' lists once and merges them. The hubs then build the ranges, up to four each, from each other's lists.

| For 2.5 million keys on 1,000 homes (computed) | Calls | Connections | A weak home |
|---|---|---|---|
| Every range calls every home | 197,000 | 1,000,000 opened ahead | Answers 197 calls, and may build a range |
| Hubs gather, and any node builds | 7,300 | 7,300 | Answers one, and may build a range |
| **Hubs gather and build** | 5,100 | 2,000 | Answers one |

A hub is its neighbourhood's first node, so that it can connect ahead and keeps its connections. One that [lags](busy-is-not-dead.md) twice as much as a neighbour gives way.
There are more hubs for a larger index, where the merging outweighs the connections: 110 for 30 million keys. With fewer than two homes for each, as for a billion keys on 64 nodes, nothing is gathered.

**We had blamed the index for all those connections, and were wrong.** With hubs, a first commit on 250 nodes still made 62,368. At its first drain, every node asked every other whether it had the same archive's url.
Asking only a node's neighbours would let a large minority confirm itself. So the coordinator's node now takes that vote for all, and a node that it does not confirm still asks everybody.
On 72 nodes, a first commit and its drain then made 1,900 connections. On 100, they had made 10,400.

## An index outlasts its coordinator

An index is right for as long as the ranks have the same keys. A rank's process has one list, and at most one revision, so a sum of hashes of those two facts names the keys. That replaces the rules which dropped a finished build when a rank revised its keys or lost its home.

The result goes to the three nodes that keep the version's other soft state, 100 ms later so that a prompt commit's verdicts do not wait behind it. A new coordinator uses it if the sum matches and its shards still have their margin.
Without that, the index took 13 s of a starved failover's 39. A build that fails for a silence is tried up to three times, since the pages of each stay in the buffer.

## Results

`bench/crowded_commit.py --nodes 250 --ranks 32000`, once, on an idle machine of 32 cores that ran all nodes and ranks, with TLS. That was before the vote on the url was changed.

| Commit | ms |
|---|---|
| With an early index | 49, 62, 75, 57 |
| With a late one | 278, 209, 241 |
| The cluster's first, with a late one | 917 |

A late index took 50 to 83 ms to gather the keys, 61 to 90 to merge the ranges and 2 to 13 to store the root. A trace of the commit of 57 ms:

| From the last rank's finish, ms | |
|---|---|
| 3 | The coordinator has heard it, and polls 250 nodes |
| 15 | The answers that it needs are in |
| 30 | It has decided, and put together 32,000 verdicts |
| 31 | The catalog has the record |
| 37 | The verdicts are with the network's thread |
| 57 | The last rank has its own |

The coordinator's steps are 1 ms apart during a commit, where they had been 15 among 1,000 nodes. That was not timed by itself.

**100,000 ranks on 1,000 nodes were timed only [later](commit-at-scale.md),** which also moved the ranges off the hubs. The one try was killed in its first commit, probably for the memory of a million connections, and was not repeated after the vote was changed.
The poll grows with the nodes, and the verdicts with the ranks, which gives about 190 ms (extrapolated). One thread sends and receives for all the nodes' sessions, and one walks the ranks, so those two come next.
The simulated ranks have no shards, so the check of 1,000 groups' holders is not in these figures either.

## Checked

On 72 nodes, 240 real ranks wrote a version, and 96,000 keys on that as a base, through 32 hubs. Both read back whole, and a key that two ranks wrote aborted a third with their numbers.
