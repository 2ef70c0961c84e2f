# The recorded check of release 0.7.0

A tester (a model) who wrote none of the product's code recorded what clients sent and got back at 023d092c, with new seeds. The writer's choice of effort was then taken back, and [a shorter check](#at-the-final-commit) ran at the final commit, 3579e398.
The harness and its rules are [`tools/faults`](../tools/faults/README.md). This check added its chains of jobs, rivals, power cuts, starved nodes, third parity and counts of shards.

**No answer was wrong, and no loss was silent. One open version was aborted without cause,** beside two starved nodes.
That was among 114 faults at 3579e398. At 023d092c there was no violation in 272 faults, about 20,000 acknowledged versions and 104,000 reads.
Committed versions were lost only with a whole buffer, and only after a successor was told to accept that.

## The promises, and what checks each

P1 to P5 are the brief's five. All are in [the manual](../docs/reference/promises.md) or [the page on jobs](../docs/reference/job.md). Each rule has a wrong history that it must catch, in `test_checker.py` or `test_holder_checker.py`.

| Promise | Rules |
|---|---|
| P1. A commit survives one node, or two with parity 3. A persisted version survives the buffer | `acknowledged_is_read_at_the_end`, `saved_stays_saved`, `archive_shows_the_persisted`, `kept_is_read_from_the_archive`, `persisted_outlives_holders` |
| P2. A read gives that version's bytes, and nothing unfinished | `exact_bytes`, `labels_are_exact`, `history_is_exact`, `nothing_unfinished_is_seen`, `reads_are_exact` |
| P3. Order, one commit to an ID, and a newest that never goes back | `visible_in_order`, `one_outcome`, `newest_never_goes_back`, `lost_stays_lost` |
| P4. Only the persisted is evicted, and only a drain rule drops a version | `only_persisted_is_evicted`, `prunes_keep_to_the_rule`, `advice_knows_what_fits` |
| P5. A missing rank hangs nobody, and evicted versions are read | `every_call_ends`, `one_failure_costs_only_time` |
| P6. One failure costs only time, busy is not dead, and a bad disk catches up | `one_failure_costs_only_time`, `a_stamp_names_one_state`, `one_bad_disk_needs_no_recovery` |
| "Not found" is sure, and "aborted" is never said of a commit | `absence_is_true`, `one_outcome` |
| All ranks restart from the restart point, and old jobs are fenced | `restart_agrees_and_fences`, `a_fresh_job_is_stopped`, `a_restart_gets_the_newest` |
| A killed job's loss is never silent, and the next names it | `no_loss_is_silent`, `a_job_names_its_losses` |
| A job that exits with its command's code has persisted everything. It outlives a host, and its pins last | `persisted_outlives_holders`, `a_job_within_parity_ends_cleanly`, `a_jobs_pins_last` |
| One holder to an archive, and a live or paused one is not replaced unasked | `one_holder_answers`, `a_live_holder_is_not_replaced` |
| Prunes take just what they should, and credentials hold | `prunes_take_what_they_should`, `archive_holds_just_what_is_needed`, `deleted_stays_deleted`, `credentials_hold` |

## At the final commit

These ran on one machine, once each, with the kinds of the like runs below.

| Seed | Run | Faults | Commits | Reads | States reached | Verdict |
|---|---|---|---|---|---|---|
| 73001 | As 71002 | 20 | 1,606 | 12,216 | 287 shards on spares, 105 skipped versions | Passed |
| 73002 | As 71001, parity 3 | 20 | 1,442 | 12,144 | 451 shards on spares, 38 disks cut | Passed |
| 73003 | As 71003 | 20 | 759 | 9,267 | 19 disks cut, 4 starvations of over a second | **One version aborted** |
| 73004 | The usual kinds | 20 | 338 | 9,914 | 19 skipped versions | Passed |
| 73011 | `chain` | 19 | 1,068 | 933 | 13 holders, 7 pairs at once, 40 accepted losses | Passed |
| 73012 | `rivals`, parity 3 | 13 | 1,641 | 1,222 | 10 holders, 6 pairs at once, 22 accepted losses | Passed |
| 73013 | `chain --directory` | 2 of 11 | 234 | 27 | 1 power cut of the archive | **The harness failed** |

**The abort.** The coordinator and one more of five nodes were starved for 16 s, just as three ranks finished a version. Another node was elected after 3 s. It aborted the version 10.5 s later, as "rank 1 died or lost contact while the coordinator changed".
That rank was alive, and heard of the abort only when the starvation ended. So it had probably stayed with a busy home, which it may await for 30 s, while the new coordinator knew of no lag and gave it the plain lease.
All three ranks were told the truth, and nothing committed was lost. But [Membership](../docs/internals/membership.md) says that no version is aborted because its reports wait in a busy node.
It was seen once in 29 starvations on the two commits. It has not been reduced to a test, and is not fixed.

**The harness's failure.** `umount` found the archive's disk busy after a kill, probably because a killed process had not yet closed its files. The record up to there has no violation. The harness is not mended.

## On one machine

This and the next section are of 023d092c. The machine was busy with the whole test suite. A power cut is the shutdown of an ext4 file system on a loop device. Each run was made once, and none had a violation.

These are `python3 -m tools.faults run --timeout 240`, with the kinds that are listed.

| Seed | Nodes | Parity | Faults | Commits | Reads | Skipped | Shards on spares |
|---|---|---|---|---|---|---|---|
| 71001 | 9 | 3 | 6 `power-cut-all`, 3 `power-cut-some`, 2 `power-cut`, 3 `starve`, 3 `wipe-after-detours`, 2 `wipe-two`, 1 `kill-two` | 894 | 12,644 | 150 | 585 of 16,361 |
| 71002 | 10 | 2 | 4 `slow-disk`, 2 `hung-disk`, 3 `crawling-link`, 1 `slow-link`, 2 `cut-from-archive`, 3 `pause`, 2 `kill-two`, 2 `wipe`, 1 `wipe-after-detours` | 1,056 | 12,692 | 95 | 924 of 23,097 |
| 71003 | 5 | 2 | 1 `power-cut-all`, 4 `power-cut-some`, 3 `power-cut`, 5 `starve`, 6 `starve-half`, 3 `roll-back`, 2 `wipe` | 547 | 7,430 | 35 | |
| 71004 | 5 at first | 2 | 9 `pause`, 6 `kill`, 5 `wipe`, 3 `isolate`, 2 `mute`, 2 `roll-back`, 1 each of `add`, `retire` and `replace-dead` | 1,040 | 10,328 | 56 | |
| 71005 | 4 | 2 | 4 `outvote`, 3 each of `storm`, `crash-all`, `rot` and `purge-log` | 640 | 7,431 | 42 | |
| 71006 | 10 | 3 | 5 `starve`, 4 `starve-half`, 3 `hung-disk`, 2 `isolate`, 2 `wipe-two` | 331 | 6,623 | 35 | 53 of 6,908 |
| 71007 | 8 in racks | 2 | 5 `wipe-rack`, 4 `lose-disk`, 2 `kill-rack`, 1 `isolate-rack` | 350 | 6,325 | 18 | |
| All | | | 138 | 4,858 | 63,473 | 431 | 1,562 |

The states were really reached:

- All 90 disks that lost their power dropped a write that was not synced. Twice, after a cut in an outage of the archive, the status asked for `recover --disks current`, as the manual says.
- In 20 of 23 starvations, a thread of the node waited over a second in all for a core.
- The headers on disk show 23,269 shards with three parity shards, and 111 of segments that were placed anew. A shard on a spare may also be a repair's.
- There were 618 aborted versions, 1,078 restarts and 5,614 waits for room.

| | `chain` | `rivals` |
|---|---|---|
| Seeds, the last with `--directory` | 71011, 71015, 71013 | 71012, 71016, 71014 |
| Ends and troubles | 68 | 49 |
| Killed whole | 13, and 5 while closing | 13, and 6 that started again |
| Other ends | 6 clean, 7 by SIGTERM, 3 with only `cairn job` killed, 5 that lost hosts within parity and 4 beyond | |
| Successors came while it was healthy, paused, cut from the archive, isolated | 9, 12, 2, 2 | 11, 11, 6, 2 |
| Holders that served, and those with parity 3 | 48, 14 | 26, 0 |
| Successors refused, killed as they started, and pairs at once | 49, 15, 30 | 40, 12, 23 |
| Power cuts of the archive, each of which dropped a write | 3 | 4 |
| Commits, reads, skipped versions | 4,844, 3,986, 328 | 4,862, 3,317, 296 |
| Versions lost with a buffer, each after an accepted loss | 226 | 250 |
| Questions to a replaced holder, and those that it answered | 1,461, 0 | 3,813, 0 |

The jobs that went on named 196 lost versions. The rule demands a name only in the run without rules, and not for a job's last 10 s.

## On 64 hosts

The question, written before the run: one machine cannot hold 64 nodes with their own kernels, disks and links. Do the promises hold among 64 real hosts, with both parities, when hosts lose their power one at a time and all at once, and when the network parts them? And does a chain of jobs on those hosts name what a power cut took?

There were 64 virtual machines of 2 cores with a node each, one for the object service, and two that ran `tools.faults load` for 350 s, with the seeds 72065 and 72066. That took about 35 core-hours.
The check allowed clocks to differ by 0.1 s. It excused failed calls only from the split until the cluster had healed from the first cut of all, and from the second cut of all until it had healed.

| Parity | Faults, in order |
|---|---|
| 2 | A link of 1 Mbit/s; a disk of 10 operations a second; a starved coordinator. Then, with the archive rejecting uploads: power cuts of the coordinator, of a catalog member that came back blank, and of another node; a member, a node one way, and the coordinator cut off; a split into halves; a power cut of all, with 1,894 versions unpersisted |
| 3 | With the archive rejecting again: a slow link; two hosts that lost their power and their disks together; the coordinator and another together. Then a power cut of all with a slow archive and about 1,700 versions unpersisted, and one of the coordinator, which came back blank |

**There was no violation** in these 16 faults: 5,493 commits, 705 aborts, 1,141 restarts, 33,751 reads and 534 skipped versions. The final reads and the archive's census were exact.
The first cut of all needed `recover --disks current`, and the second needed nobody. Each time all versions were repaired within 50 s. After the first three faults, 24 of 8,448 shards lay on spares, so detours were few there.

Four jobs then ran on the 64 hosts with `--leader`, each host a rank that saved 1 MB. A small script compared the bytes, and the tester read the logs.

| Job | What happened |
|---|---|
| 1 | It saved 1 and 2, and all hosts exited 0 |
| 2, with parity 3 and a slow archive | It restarted from 2 and saved 3 to 12. Then all hosts lost their power |
| 3 | The leader exited 7, and named 6 to 12 as lost. No host ran the command |
| 4, with `--accept-loss` | It named the same, restarted from 5, and saved 6 and 7. Every rank then read 1 to 7 exactly from the archive |

## Planted bugs

All 11 were caught by the expected rule, on commits shortly before 023d092c. Their edits still fit that commit.

- The bug against P1 was **missed** at first. Since repair changed, its edit only stopped repair, so the run failed for want of progress and lost nothing. A second edit did the same. The third has every node claim every shard.
- Two are new: a job that keeps quiet about a loss, and one that does not ask whether the last one lives.
- The bugs against P3 and the election wreck the cluster, so that each call waits out its timeout. Those runs were stopped after 12 minutes or more, and their records judged as they were.

## Before the last fixes

Other seeds gave 224 faults of nodes, 144 ends and troubles of jobs and 63 of sites. Four runs failed, and the tester traced each to the harness.

| Report | Cause | Change |
|---|---|---|
| A save timed out after 90 s | It waited for room, while the harness rejected uploads through six slow faults | `--timeout`. The runs above give 240 s, so a stall shorter than that passes |
| A silent loss | The commit was before the recovery, but was first seen after it | The rule dates a commit by its finish |
| A job did not end | Writers outside its command outran the slow archive | The archive gets its speed back after 10 s |
| An open version was not repaired in 180 s | Its node was full, in an outage of the archive, and the harness did not count it as full. Staged copies that `wipe-two` had left are the likely cause | That deletes them too, and it has not recurred |

Three things that were seen break no promise:

- A site that had been isolated and replaced answered questions and a `restart` for half a second after its link returned, before it saw the archive. `one_holder_answers` excuses 10 s of that, and no run above needed it.
- A rank's `abort` while all nodes were off never arrived. The other rank learnt of it from the deadline of 60 s, which took 188 s among further faults.
- One rank of a `restore --archive` waited out its `--deadline` alone, probably because the version was persisted just as the ranks looked for it.

## Not covered

- Large data, and more than 64 ranks. Real disks, Lustre and AWS.
- Recoveries that keep part of a buffer, disks that are all put back, copies of an archive, clones and jumps of clocks. They have system tests, but no record under load.
- At the final commit: 64 hosts, racks, and the outages `storm`, `crash-all` and `outvote`.
- On either commit: `replace`, faults during a change, and some kinds of slow or cut link. On 64 hosts: rivals, and changes of members.
- `cairn job` with a real scheduler, `--retries`, `--signal` or a time limit. On one machine, all hosts of a holder shared one address.
- `exec`, the mount, quotas, upgrades, C, Fortran and Python.
- The known issues. These loads mostly avoid them, and a clean run says nothing about them.
