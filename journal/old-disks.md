# Old disks, and recoveries that forget

## The problem

Six listed bugs had one cause: the store took "I know of nothing later" for "there is nothing later".

| Bug | What passed for proof |
|---|---|
| `old-disks-forget-a-commit` | The archive's log, which had not heard of a commit that was made in an outage |
| `doubted-disks-serve-a-deleted-runs-bytes` | An ID, which names one state only until its run is deleted |
| `old-disks-in-turn-take-the-last-copy` | Any shard on a disk, which a snapshot has too |
| `outage-forgets-a-fence`, `older-archive-lets-a-fenced-job-save` | An unknown token, taken for a new job |
| `outcome-denies-an-unheard-job` | An absent record |

Snapshots that are put back after an outage's commit equal a power cut before it, on the disks and in the archive alike. So something else must know.

## Where to remember

| Option | Verdict |
|---|---|
| Commits wait for the archive | Exact, but there are no checkpoints in an outage. Not built |
| A marker that an outage may have begun | Outages are unforeseen, so it is always set. Not built |
| The inode or birth time of a file | A block device's snapshot keeps them. Not built |
| A counter in the folder and in tmpfs, which the owner replaces after a reboot | A trial, which passed the three scripts. But every power cut and every upgrade then needed `recover --disks current` |
| **The catalog's own stamp in tmpfs, and after a reboot [the archive's counter](../docs/internals/ownership.md)** | Chosen |

The trial's counter says only whether a folder is as its node left it, and the coordinator counted such nodes as they reported. On paper that fails: a member that was absent from the election,
and alone had a write, is overwritten when it joins, and then vouches for the state that lacks it. So the vouching moved into the election, and its result into the state.

A stamp says more than a counter. A host whose disk is old or empty can still vouch for another's state, and a host that remembers a later one disproves it, so `--disks current` can be refused.
The folder needs no counter, as the stamp is one. Since the doubt is stored, it survives failovers and reboots, and no node needs to know whether its coordinator is trusted.
A witness takes no state that is in doubt. So the newer disks can still be put back, and are then vouched for with no operator.

The witness is written before and after each sync. With only the second, a kill of all nodes in mid-write would leave every disk ahead of its witness. That must count as no witness, since the disk may have served on another host.

## The leap

Old disks reuse ballots. A node that was silent with a later disk could return after the owner had accepted the loss, outrank the others, and undo what had been committed since.
So an election in doubt takes a ballot of at least the time in milliseconds. Only that case depends on a clock.

The seeded test showed that the leap is needed, by accident. The simulated host at first gave the date only from its second tick, and 3 of 1,500 seeds then had a term that was sure of records which lacked a write.
With the date from the start, 5,000 seeds passed: 22,275 sure terms, 10,318 unvouched and 4,305 older. Of these, 5,465 lacked an acknowledged write, and each of those was in doubt.

## After a reboot

The disks count as current if the archive's counter and log are level with them, and they did not serve without the archive. Data of 0.6.0 has no counter on either side, which is level, so an upgrade needs nobody.
It is as sound as 0.6.0 was for that one start. Snapshots of 0.6.0 that are put back later are behind the counter.

A restart without a reboot still waits for the archive, though the disks are vouched for. Serving at once was tempting, but another cluster may have been recovered from the archive meanwhile.
`was_served` stays only for that question, and no longer speaks for disks. Reads by ID go on in that wait, and stop only while the disks are in doubt, which keeps the promise that the first attempt at this bug broke.

`--without-archive` has always meant that the owner trusts the disks, so it counts as `--disks current`, and is refused where that is.

## What nothing can tell

Take snapshots at a moment T when the counter is level and no outage is noted. Let the archive hear nothing after T, while the cluster commits. Reboot the hosts and put the snapshots back.
Disks, memories and archive are now bit for bit those of a power cut at T. A cluster that asks here asks after every plain power cut. An outage is noted within 3 to 5 s, so T must lie before that.
`test_what_nothing_can_tell` keeps the case.

## Shards

An earlier attempt counted every start as an emptied disk, and [stopped restarts in turn](bugs/old-disks-in-turn-take-the-last-copy.md). Now a count rises on each disk and then in tmpfs,
at each noted commit and at each heartbeat that finds other shards. Only a start that finds a count wrong or gone is emptied. That replaces the guess from a disk with no shards.

The time of the emptying is in the witness too. Otherwise a second restart, together with a failover, would forget a check that had not ended.
The price is one read-back of each restart point after any host's reboot, and after the upgrade.

## Forgetful recoveries

Fencing every known job missed the jobs that only the lost records knew. The store cannot name those, but it knows what each of them has not done: read the run since. So it voids all sources, and refuses a save that has none.
Neither `--from` nor `--history trust` ends that, since a fenced script may give them always.

- The simulator found a job that was refused for ever, in a run whose versions were all unfit. It had restarted, and there was nothing to read. So the refusal needs a restart point.
- A job's buffer is exempt. Its secret is new, so no earlier job can reach it.
- `outcome` guessed from the incarnations of a job's other versions whether it could have been forgotten. A token may be used on both sides of a recovery, so that guess is gone.
  After `--disks older` it does not vouch for an abort either, as a version that is open on the old disks may have committed.

## The files

Names end in 16 random digits, so that no other user can take one first. A file counts only if it is the user's own, regular, singly linked and not writable by others.
They are keyed by folder, so a new cluster in the same place reuses them. A starting node deletes those whose folder is gone. It waits ten minutes for that, because a folder is also gone while a snapshot takes its place.

The two writes of the witness take 6.5 µs, beside 950 to 1,180 µs for the catalog's write that they frame (medians of 2,000, three runs, on a loaded machine). The count of the shards rises on a background thread.

## Phases

`serving_`, `admitting_`, `uncompared` and `halted()` became `Phase`, with four assertions in `Coordinator::step`. `admitting_` had been a latch, so a cluster whose halt was lifted went on admitting while it waited for the archive.

## What a tester (a model) found

All with real nodes, on a loaded machine. A power cut was a kill of all nodes with their witnesses deleted, so no unsynced write was lost.

| Tried | Outcome |
|---|---|
| 294 power cuts at random moments, at once or staggered, with all or some hosts rebooting, under a writer and a reader | No operator. None of 1,760 acknowledged versions was missing, and none of 2,774 answers was old |
| 30 random rounds of snapshots of some or all folders, outages, failovers and reboots, on 4 to 6 nodes | One drew the case that nothing can tell. In the rest, no old answer before the owner had accepted a loss. Three old disks of six lost unpersisted shards, with an error |
| `down` and `up`, with and without a reboot or an outage; the upgrade from 0.6.0, and its snapshots afterwards; a folder that is moved or copied | As documented |
| A `/dev/shm` that is full, read-only, no tmpfs, or has others' files of those names | It serves. No file piles up |
| An open version of two ranks, and `outcome`, through each kind of start and recovery; a fenced job with every flag | As documented |

**Three power cuts in a row asked the owner.** Random moments never showed it, but a cut just as the cluster began to serve did, at 2 of 14 starts.
Each term stored a count and died before its raise, and a catalog three ahead passes for one with an older copy of the archive. A larger allowance would only move the case, so a catalog that is two ahead now lets the archive catch up. Then 80 of 80 such starts needed nobody.

**`--disks older` did nothing unless the cluster had asked,** and exited 0. In the case that nothing can tell, the owner is the only one who knows. `outcome` then denied a lost commit, and a fenced job saved. The owner is now always believed.

**The first proof holds, but its window was understated.** An idle cluster's count stands still, so T lasts until its next change. Snapshots from 20 s before an outage went unnoticed.
Counting in idle times would close that, but [full disks would end every term](one-holder.md). A host that stayed up also goes unheard if its node starts after the others' election. The manual now promises neither.

Not tried: a real reboot, containers, several data disks for each node, and library jobs after `--disks older`.
