# A failover never ended under many ranks

- **Found by** a tester (a model): P6, LM6, `takeover-of-a-crowd-never-ends`, `failover-drowns-in-handshakes`.
- **How it showed.** Nodes that were short of CPU carried a large job, but when the coordinator died no successor stayed in office, and the ranks got no outcome.
- **Cause.** Four loops fed each other.
  1. A rank whose home had no coordinator moved to any node that shook hands, every 0.6 s, with its reports and keys. A question went to another node with every try.
  2. The catalog's calls waited on the same threads as those handshakes.
  3. A home walked all its ranks for each report, and twice every 25 ms.
  4. A lease ran out while its rank only stood in line behind others.
- **Fix.** See [the decision](../failover-under-load.md).
- **Test.** `Election.*`, `Calls.AControlCallPassesTheThreadsOfAllClients`, `CrowdedHome.*`, and the first three of `OneFault.*`.

**It came back.** `takeover-of-a-crowd-never-ends` had passed its one run after the fix. Run again on an idle machine, the failover ended after one term, but the version was aborted.

The logs of three more runs showed [one cause, which is fixed](former-home-ends-a-lease.md), and a loop that is left. With 0.22 cores for each node, the index must be built again after the failover.
The build makes a home silent for seconds, so it counts as down, and its 21,000 ranks seem to move with their keys. The build then fails, as "the merged keys are no longer at their home", and the next one overloads another node.
One run had seven failed builds in 110 s. In another, a rank lost its lease 5 s after a node was counted as down. The cure was to [await a node that is only busy](../busy-is-not-dead.md), and to keep the index across terms. `BusyNodes.*` and `EarlyIndex.*` test those.
