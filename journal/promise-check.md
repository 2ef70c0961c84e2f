# Checking the promises

## Problem

The tests and the checker were written alongside the code, so they could share its blind spots. This check started
from the other end: what the design, the README and `docs/` promise about data and answers, and what would notice if
each promise were broken. It changed no product code.

## What is promised, and what checks it

Read at commit 4b08fe7. Rules are those of `tools/faults/checker.py`. Names that start with `test_` are in
`tests/system`, shortened with `...`; names with a dot are GoogleTest cases. "Oracle" is the simulator's.

| Promise | Rule | Test |
|---|---|---|
| P1: acknowledged survives one node | `acknowledged_is_read_at_the_end` | `test_p1_a_committed_...`, `test_a_version_committed_without_one_node_...` |
| P1: acknowledged means synced | The same, only under real power cuts | `PowerCut.*`, `Catalog.AWriteOnThreeDisks...` |
| P1: persisted survives the whole buffer | None | `test_p1_a_persisted_...`, `test_the_archive_alone_...`, `test_what_a_flaky_archive_...` |
| P2: exact bytes, no mix | `exact_bytes` | `test_nothing_of_an_old_attempt_...`, `test_a_version_inherits_nothing` |
| P2: nothing open or aborted is seen | `nothing_unfinished_is_seen` | `test_p2_...` |
| P2: damage gives an error, not wrong bytes | None: no fault flips bits | `test_damaged_shards_...`, `test_damage_in_the_archive_...`, `test_torn_files_...` |
| P3: ID order; a follower skips none | `visible_in_order` | `test_p3_...`, `test_watch_follows_...` |
| P3: the newest never goes back | `newest_never_goes_back` | `test_a_deposed_coordinator_...` |
| P4: only persisted is evicted | `only_persisted_is_evicted`, and P1's | `test_p4_...`, `Room.PinnedShards...`, oracle |
| P4: a full buffer delays or refuses | P1's; the load never asks to be refused | `test_every_rank_is_told_...`, `test_a_version_that_can_never_fit_...` |
| P5: deadline and lease end a version | `every_call_ends` | `test_the_deadline_names_...`, `test_a_silent_rank_...`, `test_the_wait_for_room_pauses_...` |
| P5: an evicted version reads | `one_failure_costs_only_time` | `test_p5_an_evicted_...`, `test_a_reader_that_eviction_overtakes_...` |
| P6: a failure aborts nothing, fails no read | `one_failure_costs_only_time` | `test_a_failure_in_the_middle_...` |
| P6: old and empty disks | All, under `wipe` and `roll-back` | `test_the_case_in_which_plain_etcd_...`, `OldDisk.*`, `model/guard.pml` |
| Unreachable is never "not found" | `absence_is_true` | `test_without_a_quorum_...`, `test_an_unreachable_archive_...` |
| Never "aborted" about a commit | `one_outcome` | `test_a_writer_that_loses_contact_...`, `model/commit.pml` |
| A restart gives all ranks one version, and fences | `restart_agrees_and_fences` | `test_a_restart_that_races_...`, `test_taking_over_...` |
| A second job is refused by name | None: the load always takes over | `test_a_second_job_...`, `Protocol.ARivalWaits...` |
| A rank or key claimed twice aborts, by name | None | `test_a_second_process_...`, `test_two_ranks_writing_one_key_...` |
| Restart skips an unfit version | None: the load marks nothing | `test_restart_skips_...`, `test_a_fence_and_a_restarts_choice_...` |
| A loss is an error; `recover` keeps what it can prove; old handles fail | None | `test_recover.py`, oracle |
| An old cluster cannot damage the archive | None | `test_an_old_cluster_...` |
| A lying archive makes nothing persisted or absent | None: it only rejects uploads | `test_no_false_evidence_...`, `S3.*` |
| Repair and scrub run unasked | The harness waits for health | `test_blank_nodes_...`, `test_the_scrub_finds_...` |
| Types, shapes, attributes and key order survive | None | `Api.TypesShapes...`, `Api.KeysListInByteOrder` |
| A destructor never commits | None | `Api.ADestructorAborts...` |
| A newer format is refused | None | `Manifest.ANewerFormat...`, `LogFormat.ANewerFormat...`, `Restart.RefusesANewerFormat` |

The design also promises versions with a `base`, and pruning. Neither is built, and the README says so.

## What nothing checks

- **The marks `pinned` and `fit`, and `newest --fit`,** have no system test. Tried once from the command line, they
  worked, and `pinned` survived the loss of the whole buffer.
- **The syncs of the directory archive and the object service.** No test cuts their power. The object service's
  was cut once, below.
- **Stand-ins under random faults on real processes.** The harness has at most 8 nodes, and slots move only above 16.
  The simulator and one test in `test_edges.py` cover them.
- **Large versions under random faults.** The load's ranks write under 8 MiB, so each has one or two segments.
- **Amazon's S3, NFS and Lustre,** and a disk that loses its own write cache.

The checker passed four wrong histories that were made for it:

| Wrong history | Why it passed |
|---|---|
| A second final read finds no version at all | The final reads of all files are pooled, so the first one covers for it |
| A listing calls an acknowledged version `lost` | No rule looks for what a listing lacks |
| A persisted version is later only `committed` | Only evicted versions are followed |
| `wait_next` finds nothing, though a higher ID had been seen | Empty answers are skipped |

So each later read below was judged with the earlier final reads discounted, and a separate script looked for the
other three in every history. It found none. Its rules have since joined the checker, which now fails all four.

## On eight machines

The figures and the method are in [testing](../docs/testing.md#results). This is every run, in order.

| Commit | Faults | Outcome |
|---|---|---|
| da75656 | 13 of a planned 42, one every 10 s | **1 of 2,875 acknowledged versions lost.** Stopped |
| da75656, shard files not synced | Power cut of all nodes | Passed: a faulty control |
| The same, control corrected | Power cut of all nodes | 228 of 251 lost, and caught |
| ad24acf | Three power cuts of all nodes; then the archive's too, with every folder deleted | No violation |
| 887ca9d | 40 single faults | No violation |

### The loss

The schedule was fixed, on the wrong guess that 7 s would be enough to heal. Times are from its start.

| Time | Event |
|---|---|
| 65 s | Node 5 is paused. Version 290 of one run commits meanwhile, as it may on k+1 shards |
| 77 s | Node 0 returns with a disk from 8 s |
| 78 to 84 s | The versions that await repair fall from 1,580 to 1,572, on nearly idle links |
| 127 s | Node 1 returns empty, while over 2,000 await repair. Version 290 is lost |
| 128 to 134 s | The buffer is full and the writers stop. The count falls by 200 a second |

By these times it lacked the shards of three nodes, which is beyond P1. Reads said so, none gave wrong bytes, and
`cairn recover` marked that version and kept the other 2,896. But it lacked them only because repair stood still for
50 s. Each write, however small, kept background work to a fifteenth of the writers' bytes for the next 250 ms, and
these writers sent a steady 1 MB/s a node. The harness on one machine passed 1,120 faults with this bug. Probably its
16 MiB nodes fill so soon that the writers stop and repair goes on.

Commit 887ca9d [changed that rule](link-scheduling.md). Under the same load and seed, a roll-back left 1,262 versions
awaiting repair, and 10 s later none. The second schedule also differs: it waits for repair before each wipe and
roll-back. So the evidence for the fix is that rate, not the absence of a loss. No system test demands that repair
keeps pace under a light, steady load.

Every node that leaves or returns starts the survey of all unpersisted versions again, at 200 to 300 a second. With
2,600 of them and a fault every 7 s, it seldom finished: only 15 of the 40 faults met a fully repaired cluster.

### Whether a power cut can show a missing sync

These machines' power cuts keep direct writes, and nodes write shards that way. So two more cuts ran with a preloaded
library that refuses `O_DIRECT`. With its syncs, the store lost nothing. With `fdatasync` doing nothing, it at first
lost nothing either: the `posix_fadvise` that follows a sync starts the write-back by itself. With both doing nothing,
228 of 251 versions were lost, and `acknowledged_is_read_at_the_end` named each. The cuts thus show a sync that is
missing, though hardly one that is a few milliseconds late. `PowerCut.*` covers that on a simulated disk.

## On one machine

| Commit | Seeds | Faults | Outcome |
|---|---|---|---|
| ad24acf | 1000 to 1027 | 1,120 | No violation; all 28 healed |
| 887ca9d | 1028 to 1041 | 350 | No violation; all 14 healed |

Each ran once. The first had 263 kills, 237 pauses, 284 partitions, 165 wipes and 171 roll-backs; 568 were aimed at the
coordinator. The two commits' source differs only in the fix above.
