# Checking the promises on the quorum register

## Problem

The catalog was replaced, and the [last check](promise-check.md) had passed a release that could lose a commit. Its harness broke one node
at a time and waited for each to heal. That loss needs lagging members, a crash of all, an old disk and a chosen order of return.
So the harness had to grow before its results could mean anything here. This check changed no product code.

## The new promises, and what checks them

The older ones keep [their checks](promise-check.md#what-is-promised-and-what-checks-it).

| Promise | The harness had | It now has |
|---|---|---|
| No acknowledged write is lost to any crashes, pauses and partitions, with one bad disk | Single faults | `storm` and `outvote`, under the rules for P1 to P3 |
| A restart of all serves with one bad disk and another node dead | Restarts in turn | `crash-all` demands an answer before the dead member returns |
| Four nodes never need `recover` after such faults | Nothing | Each outage must heal by itself, and `one_bad_disk_needs_no_recovery` reads the status throughout |
| A damaged store counts as empty | Nothing | One bad disk in four has random bytes for its `records.db` |
| A stamp names one state | Nothing | `a_stamp_names_one_state` compares the stores at each kill in an outage, and at the end of every run |
| A running cluster mends a purged log, and no reader is told "not found" meanwhile | Nothing | `purge-log` |
| A purge of old packs spares recent versions; an upgrade keeps everything; a write is synced | Nothing | Only the runs on eight machines, below |

Under random faults, nothing checks wrong parity, segments' names, message sizes, S3 servers' quirks, full disks, `peek` or `begin_next`. They have fixed tests.
The checker also does not demand that keep-last counts only fit versions: it would pass a prune by the earlier rule.

**Why `outvote` stalls SQLite's writes.** A version cannot commit at once while two whole nodes are paused, so pauses alone leave little to lose.
With only two members' catalogs stalled, versions go on committing on exactly three disks. A planted election by any three members
lost versions at the first such fault (4889624, seed 11): `newest` went from 46 to 19.

## On one machine

32 busy cores. Every instance passed.

| Commit | Seeds | Nodes | Kinds | Faults | Acknowledged | Reads |
|---|---|---|---|---|---|---|
| ec2cc16 | 8000, 8001 | By seed | Usual | 60 | 2,247 | 22,169 |
| ec2cc16 | 8100 | 4 | `storm` | 3 | 102 | 1,666 |
| ee889a9 | 8110, 8111 | 4 | `storm` | 40 | 2,556 | 30,293 |
| ee889a9 | 8120 | 5 | `storm crash-all` | 25 | 1,665 | 17,228 |
| ee889a9 | 8101 | 5 | `crash-all purge-log` | 10 | 1,044 | 8,002 |
| 4889624 | 8130 | 5 | `outvote` | 20 | 1,389 | 19,284 |
| 4889624 | 8131 | 7 | `outvote storm crash-all` | 20 | 1,050 | 14,531 |
| 4889624 | 8140 | By seed | Changes, and faults during them | 20 | 1,311 | 10,933 |
| 4889624 | 8150 | 8 | Racks and disks | 12 | 368 | 3,922 |
| 09e6fa5 | 8200, 8201 | By seed | Usual | 80 | 2,392 | 28,186 |
| 09e6fa5 | 8210 | 4 | `storm crash-all outvote` | 24 | 1,264 | 20,237 |
| 09e6fa5 | 8220 | 6 | `storm crash-all outvote purge-log replace retire` | 24 | 2,099 | 19,779 |
| 9f539c7 | 8300 | By seed | Usual | 40 | 1,141 | 12,921 |
| 9f539c7 | 8310 | 5 | `storm crash-all outvote purge-log` | 18 | 1,285 | 11,417 |
| 9f539c7 | 8320 | 6 | `kill pause wipe roll-back storm crash-all`, with 12 MB versions | 15 | 647 | 5,839 |
| e97e4f9 | 8400 | 4 | `storm outvote` | 12 | 623 | 11,166 |
| a437645 | 8500 | By seed | Usual | 25 | 833 | 11,516 |
| a437645 | 8510 | 5 | `storm crash-all outvote purge-log` | 12 | 1,127 | 10,107 |
| a437645 | 8520 | 4 | `storm` | 12 | 485 | 7,705 |
| All | | | | 472 | 23,628 | 266,901 |

Of those faults, 102 were storms, 65 of them on four nodes; 59 were `outvote`, 44 `crash-all` and 13 `purge-log`.
911 stores had the stamp of an earlier one, and the same records. `plant --promises catalog` catches its bug; the other eight were not run again.

Seed 8101 failed twice before that, by mistakes in `purge-log`. It misread `cairn ls`. Then it took `verify` of an unpersisted
version for proof of the mend, and held the archive down while the gap remained. No rule was changed for it.

The storms never saw the false call for a recovery that fc593c2 mends.

## On eight machines

Six nodes of 2 cores and 384 MiB, with TLS; one machine for the object service, and one for the load. Odd nodes were refused direct I/O,
which a power cut would keep. It was one cluster throughout, and each row ran once. No row had a violation.

| Commit | Faults | Acknowledged | Reads |
|---|---|---|---|
| 0.2.0, then ee889a9 | All lose power under load, with nothing persisted. The new release starts, and all lose power again as it does. One disk is lost, and all start | 439 | 3,075 |
| ee889a9 | One at a time: 7 power cuts (one disk lost, one old), 5 partitions (2 one way) and 2 pauses. 10 hit the coordinator. Checked without `--outages` | 3,798 | 26,854 |
| 4889624 | 7 power cuts of all. See below | 2,455 | 18,894 |
| 4889624 | The 20,701 files of the earlier rows are purged under load. Then 4 power cuts of all, 4 of one node, and 7 partitions into halves | 1,086 | 9,397 |
| 09e6fa5 | 2 power cuts of all, one with a disk lost. Once settled, all machines lose power, every node's disk is lost, and `recover` runs | 422 | 3,580 |

- In the third row, one cut came with an empty disk and a dead member, and one with an old disk and a dead member. The rest served within 3 s.
  Before another, two members were cut off for 5 s; they and an old disk returned first, and did not serve. One took the archive too, and one had disks of 400 operations a second.
- Each load was settled and read from the archive alone. After `recover`, the 1,302 kept versions of the last two rows were read again. There was no census.
- Of 92 stores that were read before a start, 63 had the stamp of an earlier one, and the same records.
- **Control:** with the syncs of `records.db` doing nothing, one cut of all lost all of 239 acknowledged versions, and the checker said so.

## Findings

**A writer waited for ever after every disk was put back,** if the older catalog lacked its open version. The planted bug's run showed it, and
it was then staged on 4889624 and on 0.2.0. Since 0813236 the same steps give "outcome unknown" within a second.

**A recovery beside a living cluster loses what that cluster goes on acknowledging.** At e97e4f9, the five members of eight nodes were cut off from
the other three, and `cairn recover --yes` ran on those. It took 42 s. A writer on the members' side put a version every 0.3 s.

| The members | Their writer | After the cut healed |
|---|---|---|
| Reach the archive | Was acknowledged for 38 s of the recovery, and then told that the cluster had stopped | The last version was gone |
| Do not | Was acknowledged until the cut healed, 27 s after the recovery | All 103 were gone |

Both times the status was then healthy and named no loss. The manual allows this, since nodes that are down count as gone. But every disk was whole,
and `recover` did not say that the silent nodes might be serving.

Since 96c60d9, `recover` refuses. We staged both rows again at 6bd9576: it exited with 7 after 32 s and named the five nodes, and all 308
versions that the members acknowledged were there after the cut healed. With only the coordinator and one more member cut off from the three,
it found nothing to recover.

**A firewall that rejects packets defeated that refusal,** until [only the own host's refusals counted](quorum-register.md#a-recovery-beside-a-living-catalog). `recover` took a refused connection for a stopped node. With `reject` in place of `drop`
on the members' hosts, it made a new catalog beside the living one, as in the first row. The last acknowledged version was gone, and the status was healthy.

**After a purge of packs,** the status showed "the search for stray packs failed", for a purged version of a run with bases. It did so again after the recovery.

## Changes to existing tests

We read those from fb764b1 to a437645. These are less strict:

| Test | What it now allows | Judgement |
|---|---|---|
| `cairn-sim` | A divergence or lost write, once two bad disks, not both empty, have promised one ballot | It excuses nothing within the limit of one bad disk. But the excuse lasts for the rest of the seed, even if that ballot lost or a recovery followed, and it covers two old disks. The guard refused where an old and an empty disk now lose a write. `cairn-catalog-sim` has no such excuse |
| `cairn-catalog-sim`, `stay_quiet` | A ballot in the 2 s after the cluster has healed | A change of timing, for a heartbeat that the storm lost. The quiet period after it is as long as before |
| The oracle's `decided` | A commit on a segment of a pruned version | Meant for a deposed coordinator, but it does not ask whether this one is |
| `test_trouble_is_never_taken_for_absence` | `newest` from the archive alone may answer across a gap | It follows the new rule for purges. `test_purge.py` demands the error for a run with no version after the gap |
| `AnAppendLeavesNoGap`, and the flaky archive's `ignore_condition` | Both are gone | An append must now pass a purged entry, and such a server is refused, which a new test demands |
| `test_restart_is_one_version_for_all_ranks` | `restore restart` succeeds beside a live writer | A change that the changelog names |
| `prunes_take_what_they_should` | Unfit versions among the last N fit ones stay | It follows the new meaning of keep-last |
| The harness's lineage | Its first version is never marked unfit | A restart is now refused there, so the load no longer covers that |

The oracle's `open` to `open` demands exactly one more block of nonces, and forbids a change of that count in any other step. It does not
compare the record's other fields, which no step did before. The changes to `test_failover.py`, `test_administration.py`, `overview_test.cpp`,
`test_disks.py`, `test_newer_formats.py` and `ADeposedCoordinatorLeavesALaterTermsVersionAlone` keep every demand that still has a subject.
The oracle's `recovering` and the count of ports are stricter.

This check added two excuses to the checker. A history with an outage is checked as with `--outages`. Until a purged log is mended,
opens and listings of the archive alone are not judged, unless they say "not found"; the bytes that they read still are.

## The check repeated at c56dbfa

The drain, cold reads, the node's network threads and repair changed after the runs above, and so did `recover`, `next` and the catalog.
Versions of the default size reach little of that code, so most of these runs used larger ones. No history had a violation.

| Seed, on one machine | Nodes | Kinds | `--version-bytes` | Faults | Acknowledged | Reads |
|---|---|---|---|---|---|---|
| 9000 | By seed | Usual | 4 MB | 25 | 1,337 | 16,068 |
| 9010 | 6 | `kill wipe roll-back storm crash-all outvote purge-log` | 12 MB | 14 | 905 | 10,830 |
| 9021 | 8 | Racks and disks | 8 MB | 10 | 390 | 3,519 |
| 9030 | 4 | `storm crash-all outvote` | Default | 14 | 804 | 11,946 |
| All | | | | 63 | 3,436 | 42,363 |

Seed 9020 mixed racks with `replace-dead`, and the harness failed at its first fault. A successor gets the paths of the old node's disks,
which on one machine are the same folders, and the harness deleted them under it. So nothing checks a replacement among racks under random faults.

The eight machines ran the bundle, with TLS: six nodes of 2 cores and 640 MiB, the object service, and the load on 4 cores. The archive took
120 MB/s until about the load's end, and added 10 ms to each request. The buffer filled in each row. Odd nodes were refused direct I/O.
Each row had a new cluster and ran once. It ended with a read of every kept version from the archive alone, and a census.

| Faults | Median and largest version | Acknowledged | Reads |
|---|---|---|---|
| One at a time, but for two pauses that overlapped: 5 power cuts, 3 partitions (1 one way) and 3 pauses. 6 hit the coordinator, once with its disk lost. Checked without `--outages` | 26 MB, 327 MB | 479 | 7,566 |
| 4 power cuts of all: one with a disk lost and another node dead, and one as the archive was killed. A partition into halves, and a pause of all. Then all lose power and disks, and `recover` keeps all 122 unpruned versions, which are read again | 45 MB, 619 MB | 171 | 4,347 |
| With a `node_memory` of 32 MiB: 3 power cuts of all, one with an old disk; one of one node; two nodes cut off; a pause | 19 MB, 240 MB | 455 | 5,016 |

- In the second row, the archive also damaged 31 uploads, dropped 11 that it had acknowledged, lost 187 replies, cut 81 downloads short and failed 148 requests.
- 28 stores that were read before a start had the stamp of an earlier one, and the same records.
- In the third row, no node's resident memory passed 65 MiB after its last start.
- In the first 10 s of the first and third rows, before any fault, the status gave the drain 6 and 9 MiB/s with about 90 versions waiting.
  At the rows' ends it gave 54 to 81 MiB/s. We did not look for the cause.
- The archive's files were not on the disk that a power cut acts on, so its syncs were not tested. The planted bugs and the control were not run again.

We read the changes to existing tests from c1f3029 to c56dbfa, and some earlier ones:

| Test | Change | Judgement |
|---|---|---|
| `test_a_loss_beyond_parity_gives_errors_until_recover_marks_it` | Blocks the version's folder in the archive | As strict. Every demand stays, and the loss is now certain |
| `test_a_new_catalog_finds_the_shards_on_stand_ins` | One node is away for 4 s at the start | Stricter: it only adds a fault |
| The guard in `amrex_test.cpp` | Accepts 0 ranks | As strict. The default participant now has 0 where it had 1, and several ranks still abort |
| `ListsBeyondOneMessageSurviveAndReachAnEmptyMember` | Its largest record follows the limit, from 8 to 2 MiB | As strict at the new limit, and its list is still 12 MiB. By reading, a bundle of 64 records with the longest attributes and reasons is under 1 MiB |
| `s3_test.cpp`, `log_tasks_test.cpp`, the simulator's repair | Follow new interfaces | No demand changed |
| The checker's excuse for outages | | It hides errors and aborts, and no wrong answer among the checker's 58 bad histories. But one outage excuses them for the whole history, so single faults need runs of their own |
| The checker's excuse for a purged log | | Wider than it needs to be. Until the mend it also hides an aborted version that the archive shows |
