# Upgrading from etcd

## The problem

Clusters of 0.1.0 and 0.2.0 keep in etcd what the archive lacks: unpersisted and aborted versions, fences, rules, credentials and members. `cairn recover` would
lose most of that. An old cluster may have been killed, may have a dead node and a bad disk, and its members may have diverged in silence, which is why etcd goes.

## Getting the records out

| Option | Result |
|---|---|
| Keep the old keepers, start the old catalog once more, and copy from it | 3,000 lines and the etcd package stay. It does not start with a dead node and a bad disk, and it can diverge again while it starts. Not built |
| Run etcd on a copy of each member, with `--force-new-cluster` | It needs the program and a second copy of the data. It drops the log beyond the stored commit index, and on a learner it panics ("removed all voters") |
| **Read the files** | 465 lines, for bbolt, the log and one form of transaction |

The second option looked the safest, and is wrong. etcd does not sync its commit index. In the two samples that were killed just after a `put`, 7 of the 10 voters
have that acknowledged commit only beyond their stored index; another try had it so on all five. Only the log's end has it, so an import replays the whole log, and the
election picks the log that Raft would have. For that the stamp is the log's last term and index, and then the node's number, as no two states may share a stamp.

That way of running etcd 3.4.23 did serve as the oracle, against our reader limited to the commit index:

| Data | Result |
|---|---|
| The samples' 19 members | The same keys and values |
| 60 members from 12 kills of a 0.2.0 cluster under load with one member paused, with snapshots and up to four files in the log's folder | The same |
| 25 learners killed within 3 ms of a leader's snapshot | The same (empty) where etcd starts. Where it panics, ours has as many keys as a voter, also when the snapshot's database had not yet been renamed |

The old releases also accepted etcd 3.5. We know of no difference in these files, but neither Debian 12 nor conda-forge had a build to try.

## Diverged members

An old coordinator loaded its records from any one member. So what one member alone shows may have been acknowledged, and a majority vote would lose it.
`tests/upgrade/write_old.py diverged` makes exactly that with an unchanged 0.2.0.

| Option | Result |
|---|---|
| Refuse, and ask for `cairn recover` | It loses fences, rules and credentials, for a fault that was ours |
| Take the latest log | The logs end at the same term and index |
| Take the majority | It loses the version |
| **Join them, each record only moving forward** | A member that merely lags adds nothing, so one rule serves both cases. It can be repeated after a crash, with any members |

Equal digests are not fetched, so the usual upgrade sends no record. A member whose log ends in an earlier Raft term gives only its committed part:
its end may hold a takeover that never happened, and joining that would fence a job that is still the owner.

Wrong guesses:

- That a diverged member differs in one write. If the entry that it lacks is a claim, every later condition fails on it, and it has a full log and old records. It can still win
  the election. So the join starts from the member with the latest write, not from the winner, and terms jump to 2³¹, since the winner's term may be far behind. This is reasoned,
  and has unit tests only: no sample has such a member.
- That an old head's term and sequence could order the members. A deposed leader's unacknowledged claim would beat acknowledged writes.
- That the election's "wait for every reachable node" would bring all members to the comparison. A node that is still importing is not yet reachable. The comparison waits 15 s for each old voter.

If the one member with a commit is dead, the notes that every node keeps for `recover` still have it. Its other records are lost with it. Comparing it
when it returns would be too late, since a version that is open after the upgrade is aborted and its shards are deleted.

The old floor is not carried over. It guarded against two or more old disks. Commits that such a catalog lacks come back from the notes, and a catalog that is behind the archive halts.

## A line in two runs

A displaced commit moves to a run of its own, and its base stays. A tester (a model) found the code that took a line to lie in one run. A prune took the base of a moved commit that was not yet persisted,
which a recovery then gives up. A loss, an unfit mark and an eviction's look reached the first moved heir, but not its heirs. Each now looks for a version's heirs in that version's run.
No stored sample has a displaced commit with a base, so the prune and the loss have unit tests only.

## Crashes

A node imports, and then marks its `memory` file with a format that the old releases refuse. Before the mark the imported state has never been used, so it is simply imported again,
even if the old release ran in between. After the mark the old files are never imported, so a lost store counts as empty, and not as one from before the upgrade.
The imported records hold a key `upgrade`, which the comparison's last write deletes.

## Runs

72 clusters of 0.1.0 and 0.2.0, of 4 to 7 nodes, were under load when they were killed, stopped at once or in turn, or left running. Some had a member that was restarting, or an old or empty disk.
Each then got up to three kills of `cairn up` and of two or all nodes, 0.05 to 1 s into the upgrade. In 70, all 2,057 acknowledged versions and their marks were there, no divergence was reported, and the old release refused the folder.
`cairn bench` passed on the eight where it ran.

The other two failed for a reason that has nothing to do with the upgrade. `cairn up` was killed between starting a node and writing its `.pid` file, and the next `up` found that node's folder locked. Both served once that process was ended.

A catalog of 820 MB in 200,000 records, on four nodes of one busy machine, with one member different, served 73 s after `cairn up`. The comparison took 27 s of that. Each node's memory peaked at 3.3 GB, and the coordinator's at 7.4 GB.

| Planted fault | Caught by |
|---|---|
| The log is replayed only to the commit index | `test_one_bad_disk_and_a_dead_node`. At first nothing caught it: the comparison took the commit from etcd's leader, so that is now the dead node |
| Neither other members nor notes are joined | All three cases of the diverged sample |
| The folder is not marked | `test_up_upgrades_a_killed_cluster` |

## The rules in full, as of 0.5.0

A member that does not answer delays the first start by 15 s, or [longer](../docs/admin/upgrade.md#if-the-old-members-had-diverged) if a version was open.

1. Each node reads its own member's database and log, and stores the records as a state of the [catalog](../docs/internals/catalog.md). A later log gets a
   later state, so the ordinary election picks the latest. Terms go on from 2³¹ within the incarnation.
2. The first coordinator compares all old members that answer, before it serves.

After one disk went back in time, etcd's members could hold different records without an alarm. The coordinator then merges them:

| Record | Result |
|---|---|
| A version that any member, or any node's note, has as committed | Kept. If its ID was written again, it moves with its heirs to a run `RUN.diverged-TXN`, under the same ID. It is `lost` if its base is gone |
| Marks and rules | The highest revision |
| Fences, credentials, revocations, added and retired nodes | All that any member has |
| The rest | As on most of the members that have the latest write |

A member that alone differs from two with the same latest write may be damaged. Only its commits, fences and revocations count.

The coordinator logs errors, and writes `catalog/diverged.txt` in its folder. That file names each version that it kept or had to give up.
`cairn status` and `cairn up` point to it until you delete it. Run `cairn verify` on the versions that were kept.
One that another member had aborted may have lost its shards. Status then says so, and `cairn recover --yes` gives it up.

A member that is dead during the upgrade is never compared. The other nodes' notes stand in for its commits, but not for its other records.
If a version was open and may have outlived a coordinator, that member alone may have its commit. The upgrade then waits for it, and `cairn status` says so.
`cairn recover --yes --stopped NODE` goes on without it. If it returns with the only note of a commit, the catalog [halts](../docs/reference/promises.md#when-every-disk-is-put-back).
