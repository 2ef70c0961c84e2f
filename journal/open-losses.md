# Open versions: forgotten losses and a stretched deadline

Both were left open by [the check of the promises](promise-check.md#what-is-left-open).

## A restart of all nodes

An open version is not repaired until it is next to commit, so [`cairn wait` waits for one that has lost shards](membership.md#an-open-version-and-lost-disks).
The loss shows against the most bytes that the node has reported, which the coordinator and three other nodes keep in memory. After a restart of all
nodes, `cairn wait` returned, and three such rounds aborted the version.

We first took this for one case, a known loss that is forgotten. There is a second: the disk is lost while all nodes are down, so nobody ever sees the loss.

| Option | Verdict |
|---|---|
| Mark a known loss in the open record | It misses the second case, and adds a stored field |
| Write each node's bytes to the open record, or to the keepers' disks | Up to ten synced writes a second during every checkpoint. In the catalog, each holds back all rulings |
| Have writers report what each node took | Exact, as a version outlives a coordinator only with all its writers. But each report grows with the number of nodes |
| **Doubt a version of which no node has a copy** | Chosen. It stores nothing and covers both cases |

A coordinator knows a version's bytes if it opened the version, or if a node brings a copy. Otherwise the version counts as awaiting repair until it ends.
Such a coordinator hands out no copy of the bytes, so the doubt passes to its successors without a mark.

The price is a wait that may be needless: after a restart of all nodes that lost nothing, or if a coordinator dies between writing the open record and
sending the first copy. That wait ends with the commit, or after a lease if the writers are gone. A rolling restart does not cause it.

Reading the code for this showed two smaller gaps:

- A node that had kept the copy for a while, in place of one that was down, kept it unchanged afterwards. A successor would have believed it. Every node that has a copy is now kept up to date.
  One that is cut off still falls behind, which matters only if the coordinator and all other keepers then restart together.
- If a wiped node reported before the copy came, its loss showed only with its next heartbeat. It now shows with the copy.

`test_an_open_version_is_still_awaited_after_all_nodes_restart` has both cases. At f33a332 each fails, as `cairn wait` exits 0, and with the fix each passes.

The admitted ranks and the bytes now travel as one `OpenCopy`. That changes two messages of protocol 2, which is new in 0.2.0.

## A busy catalog stretched the deadline

A rank was told of a deadline of 60 s after 98 s. Every open version's clock stopped while any write to the catalog was under way, on the reasoning
that writes are rare and hold back all rulings. With other runs committing, one is nearly always under way.

On six local nodes of a crowded machine, a version with a deadline of 2 s got one of its two ranks, while other runs committed empty versions in a loop. Each ran once.

| Other runs | Aborted after, at f33a332 | With the fix |
|---|---|---|
| 0 | 2.2 s | 2.1 s |
| 2 | 11.9 s, at 50 commits a second | 2.3 s, at 35 |
| 12 | Not within 40 s, at 176 | 2.3 s, at 120 |

The same pause stretched the limit on the wait for room, and kept a version open whose writers had died in a failover.

| Option | Verdict |
|---|---|
| Never stop the clock | A rank that waits for its admission or its room behind a write would be blamed |
| Stop it while any verdict to the version's ranks is held | Slack changes as other versions open and end, so a stalled rank gets verdicts without end |
| Stop it only once a write is slow | A deadline may be shorter than any such limit |
| **Stop it while an admission or a grant of room is held, and once a write has taken 0.5 s** | Chosen |

The second half is for ranks that wait on the store in a way that their version cannot see, as for a query or an earlier commit. Behind faster
writes such a wait counts, as the build of that earlier version's index always has. Each write lets the clock run for up to 0.5 s, so even a catalog that is
always slow stretches a deadline only in proportion.

A finished version that cannot commit still has its clock stopped by every write. It waits for tasks, which the store does hold back.

Three `BusyCatalog.*` tests fail at f33a332. The other three guard the pause, and each fails if its half of the rule is taken out.

Open versions have since gained a repair of their own; see [placing anew](placing-anew.md).
