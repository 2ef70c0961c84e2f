# Checking the promises

## Problem

The tests and the checker were written alongside the code, so they could share its blind spots. This check starts
from the other end: what the design, the README and `docs/` promise about data and answers, and what would notice if
each promise were broken. It has been made eight times, and changed no product code itself.

## What is promised, and what checks it

Read at commit a8f44bf, and again at 56fa8cb, 6692568, d4c707e and 3e83edd. Rules are those of [the checker](../tools/faults/README.md#the-checker). Names that start with `test_` are in
`tests/system`, shortened with `...`; names with a dot are GoogleTest cases. "Oracle" is the simulator's.

| Promise | Rule | Test |
|---|---|---|
| P1: acknowledged survives one node | `acknowledged_is_read_at_the_end` | `test_p1_a_committed_...`, `test_a_version_committed_without_one_node_...` |
| P1: acknowledged means synced | The same, only under real power cuts | `PowerCut.*`, `Catalog.AWriteOnThreeDisks...` |
| P1: persisted survives the whole buffer | `kept_is_read_from_the_archive`; a second final read after `recover` | `test_p1_a_persisted_...`, `test_the_archive_alone_...`, `test_what_a_flaky_archive_...` |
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
| Restart skips an unfit version, which stays readable | `newest_never_goes_back`, and P1's | `test_restart_skips_...`, `test_a_fence_and_a_restarts_choice_...` |
| A loss is an error; `recover` keeps what it can prove; old handles fail | None | `test_recover.py`, oracle |
| An old cluster cannot damage the archive | None | `test_an_old_cluster_...` |
| A lying archive makes nothing persisted or absent | None: it only rejects uploads | `test_no_false_evidence_...`, `S3.*` |
| Repair and scrub run unasked | The harness waits for health | `test_blank_nodes_...`, `test_the_scrub_finds_...` |
| Types, shapes, attributes and key order survive | None | `Api.TypesShapes...`, `Api.KeysListInByteOrder` |
| A destructor never commits | None | `Api.ADestructorAborts...` |
| A newer format is refused | None | `Manifest.ANewerFormat...`, `LogFormat.ANewerFormat...`, `Restart.RefusesANewerFormat` |
| Marks, step and base are kept | `labels_are_exact` | `test_a_sample_opens_whole_...` |
| What an earlier release stored still opens | None | `test_formats.py`, `GoldenBytes.*` |
| **Arrays:** any region has the cells that were put, and gaps are named | `exact_bytes` | `Arrays.AnyRegion...` |
| Boxes that overlap or differ in type abort, by name | None | `Arrays.BoxesThatClash...`, `Arrays.ManyBoxes...` |
| A cell's history has each kept version | `history_is_exact` | `Arrays.HistoryFollows...` |
| **Bases:** an heir has all but what it put or erased, even once the base is evicted or pruned | `exact_bytes`, `absence_is_true` | `Base.ARandomHistory...`, `Arrays.BoxesAreInherited...` |
| Inherited bytes are not stored again | None | `Base.InheritsReplaces...` |
| All ranks name one committed base; heirs are lost with it | None | `Base.MustBeCommitted...`, `test_the_heirs_of_a_lost_base_...` |
| **Pruning** keeps the last N, the multiples and the pinned; nothing else deletes | `prunes_keep_to_the_rule`, and P1's | `Base.ARuleKeeps...` |
| It spares the unpersisted, their bases, the newest fit and a restart's choice | Only if a read or a `begin` then fails | `Base.PruneSpares...`, `test_nothing_is_deleted_...`, oracle |
| It takes the rest, for good | `prunes_take_what_they_should`, `prunes_keep_to_the_rule` | `test_a_base_stays_...` |
| It frees the bytes, after a crash too, and only those | `archive_holds_just_what_is_needed`, `kept_is_read_from_the_archive` | `test_a_prune_is_finished_...`, oracle |
| A reader that it overtakes is told so | `absence_is_true` | `Base.AReaderThat...` |
| **Folders:** a restore on any ranks gives the saved names, modes, times, links and bytes | `exact_bytes` | `test_any_tree_comes_back`, `test_folders_of_...` |
| `--base` finds a change whatever the times say, and erases what vanished | `exact_bytes` | `test_on_a_base_only_changes_...` |
| Exit code 3 means that there is nothing | `absence_is_true` | `test_restart_is_one_version_...` |
| A changing folder aborts; a broken restore is marked; nothing outside changes | None | `test_a_change_between_...`, `test_a_killed_rank_...`, `test_no_link_leads_outside` |
| **The archive alone** shows the persisted versions, beside a running cluster too | `archive_shows_the_persisted`, `exact_bytes` | `test_it_follows_a_live_cluster_...`, `Alone.*` |
| It never writes, and never takes trouble for absence | None | `test_it_shows_what_was_persisted_...`, `test_trouble_is_never_...` |
| **Credentials** reach only their runs and access, and a revocation lasts | `credentials_hold` | `test_security.py`, `Scoped.*` |
| A valid one is never refused because a node failed | `one_failure_costs_only_time` | |
| Every port demands one; no downgrade from TLS; no secret in a log | None, but the load runs over TLS | `test_no_port_serves_a_stranger_...`, `test_http.py` |
| **Changes of the nodes** abort nothing, and old `client.toml` files work | All, under `add`, `retire`, `replace`, `restart-all` and `*-during-change` | `test_members.py` |
| A retired node may be wiped at once | P1's: the harness wipes it | `test_a_node_is_not_let_go_...` |
| Replacing needs no archive | The harness demands it, with uploads refused | `test_replacing_moves_...` |
| **Disks:** a node goes on without one, and its shards are rebuilt | All, under `lose-disk` | `test_a_lost_disk_...` |
| **Racks:** P1 and P6 hold for a whole one | All, under `*-rack` | `test_a_rack_can_be_lost_...` |
| **Advice** knows what can never fit | `advice_knows_what_fits` | `test_a_full_buffer_is_foreseen_...` |
| `watch` misses no kept version | `visible_in_order`, for the call under it | `test_it_follows_through_a_failover_...` |
| C, Fortran and Python give the same answers | None | `tests/installed/` |
| Replacing disks in turn, each after `cairn wait`, aborts nothing | `one_failure_costs_only_time`, if a version stays open that long | `test_a_wiped_node_is_not_whole_...`, `test_a_small_open_version_...`. Holds since e9d0ee3, and [now also if all nodes restart](open-losses.md): `test_an_open_version_is_still_awaited_...` |
| The library works at exit, under traps and under signals | None | `tests/installed/c/process.c` |
| Ranks that differ in an agreed fact abort | None | `tests/installed/c/versions.c`, `tests/python/test_runs.py` |
| A newer format in an archive, a folder or the catalog is refused | None | `test_newer_formats.py` |
| **Strays** under a pruned version are deleted, however late; nothing borrowed or unknown is | `archive_holds_just_what_is_needed`, `absence_is_true`, in long runs | `test_uploads_that_land_...`, `Sweeps.*`, oracle |
| A lost heir's base is spared until the loss is logged | None | `Sweeps.ABaseIsSpared...` |
| **The drain's** shares cover each pack | `kept_is_read_from_the_archive`, for versions of 16 MiB or more | `DrainShare.*`, the simulator |
| The oldest large version has the link, and the next is released in time | None | `Advising.TheNextVersionGathers...` |
| A writer that dies with its home and the coordinator is missed after a lease; a live one is not | `one_failure_costs_only_time`, for the live | `LostHome.*`, `test_a_writer_that_dies_with_its_home_...` |
| `buffered` means that every segment can be read without the archive | None | `test_three_of_many_nodes_...`, `test_a_version_is_buffered_while_...` |
| A node's reserve fits its real file system | None | `test_a_small_file_system_...` |
| A frozen client holds up no other, and a late one is not taken for frozen | None | `Fairness.*`, `Distances.*` |
| **The catalog** has no quota, and a lost seat makes no etcd panic | None | `Member.HasNoQuota...`, `Member.IsNotMadeToPanic...` |
| A retirement leaves the catalog able to restart | None | `Rules.ARemovedMembersNode...`, `model/guard.pml` |
| A wiped node is found, though its file lists only retired nodes | None | `test_a_wiped_node_is_found_...` |
| A retirement that waits for room says so | The harness demands it | `Overview.ARetirementNamesRoom...` |
| A power cut leaves no torn file in a restore that looks complete | None | `test_nothing_is_replaced_before_...`, `Syncer.*` |
| `cairn wait` waits for a version that was open while all nodes restarted, but not after a mere failover | None: no fault stops all nodes | `test_an_open_version_is_still_awaited_...`, `OpenLosses.*` |
| **Other runs' commits** stretch no deadline or wait for room; a rank that a write holds back is not blamed | None for the first: `every_call_ends` allows minutes. `one_failure_costs_only_time` for the second | `BusyCatalog.*` |
| **Nothing is placed by a map** older than its version | None | `Protocol.AnAdmissionBringsTheMap...`, oracle |
| **A client tries every node,** also those that its map shows as down | `one_failure_costs_only_time`, under changes | `NodeSearch.*`, `StaleMap.*`, the simulator |
| An old `client.toml` works while one of its nodes runs | The same, with a few retired | `test_members.py`. [Not with dozens that are silent](#an-old-file-with-many-silent-nodes) |
| **A claimant** is followed only once it serves | The harness waits for all nodes to serve | `Succession.*`, oracle |
| **The lull** lasts at most 1 s, and a trickle cannot renew it for ever | None | `Lulls.*` |
| A silent stranger gets 5 s, and a begun handshake 30 s, however it trickles | None | `BadClient.ABegunHandshake...`, `BadClient.ATrickle...` |
| A request that the archive forgot is sent again | None | `test_a_request_that_the_archive_forgot_...` |
| A failed search for strays shows in the status | None | `Sweeps.AFailedListing...`, `Sweeps.AFailureIsNotHidden...` |
| Fortran names an existing ID of 2^63 or more, and refuses it as a new ID or a bound | None | `tests/installed/fortran/languages.f90` |
| `cairn up` asks for a recovery when the coordinator has outlived its catalog | None | `test_up_asks_for_recovery_...` |
| **A rejected share** gives way to repair, for at most 60 s a try | The harness waits for health, with large versions | `FailedShare.*`; `bench/repair.sh` times it |
| The drain shows as stalled until an upload is confirmed | None | `Advising.AStalledDrain...` |
| Finished ranks of one process keep their leases, and all hear the outcome | `every_call_ends`, for a process with several open versions | `Api.WriteOn512Ranks...`, without faults; the simulator |
| **A quota** refuses no shard for which an eviction is making room | None | `Room.AWriteOutwaits...`, `Room.AWriteThatFailed...` |
| **Among five voters,** at most one member runs from a disk that has three | None | `Rules.TwoDisksOfThreeVoters...`. [Not in every case](#the-rule-on-disks-of-three-voters) |

## What nothing checks

- **The syncs of the directory archive.** Only the object service's power was cut.
- **Stand-ins under random faults on real processes.** The harness starts at most 8 nodes, and slots move only above 16.
  The simulator and one test in `test_edges.py` cover them.
- **Drains of several shares, and held uploads, in the usual campaign.** A version has a second share from 16 MiB or 16 ranks, and is
  held only above 4 MiB. The load's have 0.5 MB and at most 4 ranks. The simulator deals shares, but its uploads ignore a hold.
- **The search for strays in a short run.** The archive rejects uploads for the first six faults, and the census does not wait for a search.
- **A restore under a real power cut,** and racks under one after fce027d.
- **An archive connection that dies silently, under load.** The object service's faults all close the connection or answer. One test does it to a reader of the archive alone.
- **That a builder of an index range waits for the leader's map.** Only the wait itself has a test, not its call.
- **The pace of repair and the drain under a trickle.** `Lulls.*` tests the rule alone; only the sixth check ran it on nodes.
- **That a new client's question is answered in time** when many nodes of its file are silent. The simulator lets such a question go unanswered.
- **`buffered` under random faults.** The histories record it, but no rule reads it.
- **Damaged bytes and a lying archive under random faults.** Only fixed tests cause them.
- **The rules of retention and the credentials after `recover`,** which the manual says are forgotten.
- **What etcd does with two leaders in one election,** which [the rules still allow](#the-rule-on-disks-of-three-voters) after one old disk. The Spin model leaves that out, and the oracle does not look for it.
- **Rejected uploads in the simulator.** Its count of sent bytes never falls, so no share gives way there.
- **Many ranks in one process under faults, and a quota on real processes.** The seventh check ran both, and the eighth the quota.
- **Amazon's S3, NFS and Lustre,** and a disk that loses its own write cache.

## The recorded check at 65a005d4

A tester (a model) ran the independent checker on that commit's build, on one overloaded machine: six nodes, seed 31, 600 s of faults, long ones of 8 s.
Each row ran once, side by side. Neither lost a version or gave a wrong byte.

| Loads | Faults | Calls | Commits | Forks, restores, deletions checked | Violations |
|---|---|---|---|---|---|
| C++ | 73 | 40,890 | 707 | 86, 0, 0 | None |
| Also Python and the command | 65 | 47,304 | 1,327 | 92, 205, 421 | **Persisted out of order:** three listings of one event |

### A version that could be read was passed

A node was killed, and no other was down. Version 429 of a run was persisted 1 s later, and 428 only 2 s after that. Both had the base 425, and the survey had found
that 428 could spare another node. The promise lets a version pass only one that cannot be read, so the product is wrong, and the rule stays as it is.

The cause is from reading. `DrainPlan::unreadable` counts a version if any node is down, and a share of its drain that began while a later version waited has failed as unavailable.
The death of the node that ran the share may be enough for that. The function is the same at f79659a. One try to stage it, with a node down and an archive that failed
only the earlier version's uploads, kept the order. A unit test then did stage it. A version now gives way for such a failure only if two or more nodes are down, as it can be read without any one.
With several down, the coordinator still cannot tell a failed read from a failed upload, and the promise now says so. To pass such a version is safe: the log keeps its place.

## The eighth check

It ran at 3e83edd, after the fixes for the seventh's two findings. No run lost an acknowledged version or gave a wrong byte, also under real power cuts.
The stall under a quota is cured, and seed 6,006,498 passes. Three findings are open:

- [One new seed fails](#a-founding-on-nodes-that-retire): a recovery seats two nodes that then retire, and the catalog waits without asking for another.
- [Two leaders in one election remain possible](#the-rule-on-disks-of-three-voters), and the new rule can make a catalog wait although all nodes are alive.
- [Live nodes still count as down](#repair-on-capped-links) for a moment when the drain runs on capped links.

### A founding on nodes that retire

Of the simulator's seeds 7,000,000 to 7,049,999, one fails: "no progress: a new version does not commit". `cairn-sim --first 7035775 --trace` replays it at 3e83edd.

| Time, ms | Event |
|---|---|
| 8353 | The catalog halts, since another cluster was recovered from its archive. Nodes 0 and 1 are being replaced |
| 11131 | A recovery has founded incarnation 3 |
| 11284 | Node 3 follows the new term, but still shows the old halt. So the simulated operator recovers again |
| 11746 | Node 3 founds incarnation 4 on nodes 0 to 4. Every version is persisted by now |
| 11892 | Incarnation 3 has not heard of that, and retires nodes 0 and 1. They are switched off at 12053 |
| 12378 | Three of the five founders have disks, and four are needed. The only complaint is "the catalog is being founded" |
| 55284 | The operator recovers a third time, too late for the last of four tries to write |

There are two causes. `Relay::follow` keeps the old term's halt until the first ruling of the new one. And `plan_founding` seats nodes that are leaving, while `founding_failed`
takes a silent founder to have its seat, even one that has retired. The new rule has no part in it, as no disk in this seed has three voters.

The real `cairn recover` first asks the coordinator, and replaces nothing if that answers. The simulated one does not ask, so real nodes need closer timing to get here. We did not try it on them.

### The rule on disks of three voters

It stops the two leaders of seed 6,006,498. At 5545 ms only node 2 resumes; node 1 then leads in election 3, and node 3 loses its seat.

**One disk that is emptied or goes back does not make it wait.** A fifth voter is promoted only while three of four have current disks, so at most one disk lags at three voters, and one more can go back.
The other three and one of those two are the four that are needed. We called `resumers` on 4,384 such states, from a history of six rosters with all nodes answering. Each gave four or more resumers, and never two old disks.

But three views show gaps. They were made up and given to the real function; no run has reached them. The voters grew from 1, 2 and 3 to five, and nodes 2 and 3 have disks of three.

| View | Resumers | At d4c707e | So |
|---|---|---|---|
| Node 2's disk is the newer, but its etcd cannot start | 0, 1, 4 | Also 3 | **A new wait.** A resting disk takes the one place. If 0 and 1 have forgotten the last promotion, they are two of four, and nobody is elected |
| Node 3's disk is from an earlier three, without node 2. Node 2 has resumed, and is silent | 0, 1, 4, 3 | The same | Both old disks run, as only a node that answers takes the place |
| Nodes 0 and 4 are silent, and no other keeper has heard of the fifth voter | 1, 2, 3 | The same | Both old disks run, as the rule needs five known voters. Nodes 0 and 4 can resume later, if node 2 is then silent |

The first takes only one failed disk, if that is both old and damaged, and lasts until someone acts. With that member's data gone, node 3 resumes.
The manual says that at most one such member runs, which the other two rows contradict.

**A forgotten vote also gives two leaders,** one after the other. [The journal of the guard](catalog-guard.md#two-majorities-after-growing-twice) had that by reasoning only. We searched the traces of all 50,000 seeds
for an election that two nodes won. Leaving out 26 foundings that were begun again, there are two: 7,031,287 and 7,036,520. Each has three voters, one disk that went back, and a power cut.
Both pass. In the second, node 3 kept the first leader's entries 41 and 42 while the second leader wrote its own, and it was removed without having resumed.
The model replaces whole logs, so it cannot show what etcd would do with such a member.

### The quota again

The [seventh check's trial](#a-quota-with-slow-deletions) was repeated with a new library of the same kind, at a load average of 95. It was not run on the old build.

| A deletion takes | Versions of 8 MiB | Slowest `put` | Writes that met the quota | Empty files made |
|---|---|---|---|---|
| 150 ms | All 8 commit, and read back right | 1.5 s | 51 | 23 |
| 700 ms | The same | 5.7 s | 31 | 10 |

`Room.AWriteOutwaitsASlowEvictionUnderAQuota` keeps both its demands and gains one, so it is stricter. It allows one file beyond the four that were filled, in a second that has some 200 looks at the free space.
It passes; we did not undo the fix to see it fail. The write is no longer tried 32 times there, so that test no longer covers the rule that tries during a deletion do not count.

### Power cuts

One cluster ran the rows at 3e83edd in [the results below](#earlier-results), in that order, each once, and all passed. One generator ran `load` for 240 s with seed 7400, and
then for 100 s with 7410. The first was checked without `--outages`.

| Time | Fault |
|---|---|
| 21 s, 29 s | The coordinator loses power for 4 s, and the next one for 3 s |
| 50 s | The coordinator loses power and its disk, under an open `put`. `cairn wait` exits 6 and names that version, which then commits |
| 83 s | What the coordinator would get is lost for 9 s |
| 107 s | The coordinator is paused for 12 s |
| 138 s | The coordinator is isolated for 9 s, and loses power during that |
| 154 s | What another node sends is lost for 6 s |
| 168 s | The coordinator loses power and its disk, with over 1,000 versions unpersisted. They are repaired in 14 s |
| 195 s | The coordinator is cut off from the clients and the archive for 7 s |

- In the second load, all nodes lost power at 16, 41 and 65 s. The first cut took the coordinator's disk under an open `put`, and `cairn wait` again waited for it.
- The read after those cuts was judged with the other final reads discounted, and got all 3,502 kept versions.
- The census found their indexes and the two of the `put`s, and the packs of 233 pruned versions. The checker objects to those two, which no history has, and to nothing else.
- There was no `recover`, no change of the nodes, no rack, no old disk, and no wait for room.

### Repair on capped links

The same cluster then got links of 200 Mbit/s, and an archive that rejected uploads. Twice, `cairn bench` wrote 1.25 GiB in 10 s, and a node without a seat lost power and its disk. `cairn verify` passed after each.

| The disk is lost after | Repair | The rest of the drain | Live nodes that counted as down |
|---|---|---|---|
| 1 s | 44 s; 129 s in the sixth check | 25 s | One for 1.4 s, during the repair |
| 30 s | 61 s | 30 s | One for 0.5 s before any node had failed, one for 0.07 s during the repair, and one for 0.13 s just after uploads were taken |

So repair is faster, but the false failures are not cured. In the second run `cairn wait` also said three times that the catalog was not at full strength. No seat or coordinator changed.
Two of the four came with no repair running, so the drain alone can cause them. Its traffic probably delays a node's beats beyond 1 s; we did not measure that.

### On one machine

Each ran once, at load averages of 190 to 250. [Testing](fault-harness.md#one-machine) has the figures.

| Run | Outcome |
|---|---|
| Seeds 7000 to 7005, with 15 of the usual faults each | All pass |
| Seeds 7100 and 7101, with 15 wipes, roll-backs, restarts and additions each | Both pass |
| The simulator's seeds 7,000,000 to 7,049,999, and again with `--trace` | [One fails](#a-founding-on-nodes-that-retire), both times |

`plant`, the faults of racks, the faults during changes and large versions were not repeated.

## The seventh check

It ran at d4c707e, after the changes to `cairn up`, the drain, the beats of waiting ranks and the shard store under a quota. No run lost an acknowledged version
or gave a wrong byte. It had two findings, neither of which those changes caused. Since then, dec1487 has [cured the stall under a quota](#the-quota-again), and 3e83edd
[the failing seed, though not every case of two leaders](#the-rule-on-disks-of-three-voters). **It had no run on real machines,** as none could be started, so no power was cut.

### Two leaders in one election

Of the simulator's seeds 6,000,000 to 6,029,999, one fails: "the catalog needs a recovery after 1 lost disks". `cairn-sim --first 6006498 --trace` replays it at d4c707e.

| Time, ms | Event |
|---|---|
| 3251 | Node 0 has restarted and lost its seat. The voters are 1, 2 and 3 |
| 3860 | Node 2 is cut off. Nodes 0 and 4 are promoted without it, and neither roster settles |
| 4326 | Node 3's disk goes back to the three voters, and all lose power |
| 5048 | Nodes 0, 1 and 4 have resumed. Node 0 leads in election 2, and is cut off at 5514 |
| 5688 | Nodes 2 and 3 have resumed too. They are a majority of the three voters that their disks know, so **node 2 also leads in election 2** |
| 6012 | Node 2 is cut off. Node 0 returns and removes it, and by 7187 new records are guarded |
| 7219 | Node 2 is back, and its log has replaced the others'. The floor shows the loss, and the nodes ask for `cairn recover` |

The last step is the model's. Its `Raft::replicate` lets any leader of the same election replace a whole log, even a leader that the follower has removed. Real etcd has an error for a message from a removed member.
In a copy of the model whose followers ignore such a leader, the trace is the same until 7187, and all 30,000 seeds pass.

The two leaders, though, come from the real rules. `resumers` starts an older disk if it is needed and no *removed* member of its voters runs. Here none was removed: the voters only grew, twice.
`regrown_settles` keeps records from being guarded meanwhile, but does not prevent the election. Raft assumes one leader for each election, and compares logs only by index and election.
So real members might panic or diverge, and [the Spin model](model.md#limits-of-the-models) leaves that case out. We did not try it on real etcd. Mending the simulator alone would hide the question.

That copy found two leaders in 2 of the 30,000 seeds; the other had lost five disks. The catalog's code and its model have not changed since the sixth check.

### A quota with slow deletions

Four local nodes of 64 MiB got a preloaded library that fails writes beyond 12 MiB of shards with `EDQUOT`, and delays each deletion of a shard file. Up to eight versions of 8 MiB were put and persisted in turn,
so the fourth needs an eviction.

| A deletion takes | At d4c707e | With 873a260 undone |
|---|---|---|
| 10 ms | All commit, within 1.5 s each | The same |
| 50 ms | All commit, within 3.9 s | Within 3.1 s |
| 150 ms | **Version 4 is aborted** at its deadline, after 104 s, with 1,821 empty files | Version 5 still waited after 4 minutes, with 5,356 |
| 700 ms | **The same** after 84 s, with 10,316 | Version 4 still waited after 4 minutes, with 13,297 |
| 150 or 700 ms, but no time for an empty file | All commit, within 1.8 and 6.9 s | Not run |

Every 250 ms the watcher raises the ceiling again from the free space, which does not show the quota. The waiting puts are then tried again, each lane in a new file, and fail. That made about 24 empty files a second on a node.
One thread deletes files in order, so the next eviction waits behind all of them, and more are made meanwhile. The last row confirms that cause.

Nothing is lost, but where the next version was tried it was aborted too, and the message blames the rank: "no progress from rank 0". So 873a260 did not cause the stall, but cures only a slow eviction among quick deletions.
`Room.AWriteOutwaits...` cannot show this, since its gate opens for all deletions at once. Not raising the ceiling while bytes are leaving might cure it; we did not try.

Two earlier rounds ran at load averages of 300 to 700. The first had no delay, which passed, and 700 ms, which showed the stall: one `put` ran into its timeout of 100 s, and the next into the deadline.
The second had the table's first four rows. Its 10 and 50 ms passed in both builds, and at 700 ms versions 4 and 5 failed at d4c707e. The other three cases had not ended when it was stopped after 8 minutes.

### What else the changes could break

Each case ran once on loopback, unless it gives two figures.

| Suspicion | Trial | Outcome |
|---|---|---|
| Drain and repair wait for each other | The archive rejects a version of 32 MiB, and a wiped node returns with too little room. Then uploads are taken | Persisted 0.9 and 0.9 s later; with room, 0.4 s. A repair that finds no room ends its pass, and so holds nothing back |
| Waiting ranks lose their leases | 200 finished ranks in one process wait for another, while each of 5 nodes is paused in turn, or killed. Leases of 3 s, 10 s and 10 minutes | All commit in all six cases, within 0.8 s of the last rank's start |
| They miss their timeout | All nodes are paused, with a timeout of 5 s | All say "outcome unknown" after 5.5 s |
| Their death is missed | The process is stopped, or gets SIGINT | Aborted after 8.9 s, or 1.6 s |
| Ctrl-C is late | SIGINT to a `cairn put` that waits for another rank | It ends in 0.02 s. Python was not tried |
| `cairn up` times out | 0, 1 or 3 members of the catalog are wiped, but not the coordinator | Serving after 0.4 and 1.6 s; it asks for a recovery after 7.9 s |
| `STALLED` flaps or sticks | Uploads are rejected, then taken at 2 MB/s | Shown in 30 looks of 30, and gone after 0.7 s |
| A put under a quota never ends | Quick deletions; a version that cannot fit; a full buffer | Refused with exit code 5, or it waits for the drain and commits |

### The changed tests

| Change | As strict as before? |
|---|---|
| `test_room.py` waits for 7.33 MiB on the node, not 7.4 | Yes. That only sets the scene, at the coordinator's own limit. With a successor's reserve for open versions set to zero, it failed three runs of three; unchanged, it passed three |
| `quorum_test.cpp` counts only members that have the record | Yes, and right. The real test of a reply also reads the value, and the same refusal and floor are demanded |
| `advice_test.cpp` needs a confirmed upload to end a stall | Stricter. It gains a demand and keeps the tolerance, and it fails with the old rule |
| `rig.hpp` can fail drains and hold repairs | Yes. Both are off in the older tests |
| The simulated rank beats less when it only waits | Yes. It is the client's rule, and harder on leases. A simulated process has only one rank's few open versions |
| The simulated node counts every sent byte as confirmed | Yes, since it counts no others. So neither new rule of the drain runs there |
| `api_test.cpp` begins its 512 ranks from eight threads | The same assertions, and it now tests `begin` side by side. But no test bounds the time that 47f4cab cured. From one thread, 512 ranks took 1.6 s |

### Every run

Each ran once, and all passed. The first, second and fourth rows ran at load averages of 130 to 410.

| Seeds | Kinds | Faults | Aimed at the coordinator |
|---|---|---|---|
| 6000 to 6005 | 33 kills, 32 partitions, 25 changes, 23 pauses, 19 wipes, 18 roll-backs | 150 | 71 |
| 6100 to 6102 | 17 changes; 13 kills and pauses during one | 30 | 14 |
| 6200, 6201 | 18 faults of a rack, 6 lost disks | 24 | 13 |
| 6300 | Usual, with 12 MB versions | 20 | 8 |

All eight planted bugs were caught.

In place of power cuts, two runs on 8 nodes in network namespaces killed all nodes three times: twice while the archive rejected uploads, the first time with the coordinator's disk lost, and then
together with the archive. Both were read, settled, counted and checked with `--outages`, with no violation. They were small, at load averages up to 680: seed 6400 acknowledged 93 versions and had 505 reads,
and 6401, with 12 MB versions, 78 and 399. A kill keeps the page cache, so they say nothing about syncs.

The sixth check's slow repair was timed with `bench/repair.sh`, three runs at a time. [Testing](fault-harness.md#one-machine) has eight of the nine. The ninth was a control in which no share gives way.
With the disk lost after 30 s it took 88 s, beside runs of 42 and 51 s. The rest of the drain took 19 to 24 s, and `cairn verify` passed each time. Only the wiped node ever counted as down, but so it was
in the control. The false failures of the real machines are therefore not shown to be cured.

## The sixth check

It ran at 6692568, after the changes to open versions, deadlines, maps, the choice of nodes, succession, the lull and handshakes.
No run lost an acknowledged version or gave a wrong byte. It had two findings, which cost only time. One has since been fixed: [rejected uploads slowed repair](#a-trickle-after-a-large-version).
The other is now in the manual: [an old file with many silent nodes](#an-old-file-with-many-silent-nodes) can outlast the timeout.

### An old file with many silent nodes

[Operations](../docs/admin/operations.md#old-copies-of-the-configuration) said that an old `client.toml` works as long as one node that it lists is running.
But `Retry::silence` adds 0.5 s after every two tries, also for a node that has not been tried. So the default 60 s cover about 21 silent nodes.
On loopback, 20 new processes of each kind started at once, with ports that accept and never answer:

| The file's nodes | `cairn newest`: median, worst | `cairn put`: median, worst |
|---|---|---|
| 6 live, 6 silent | 0.2 s, 1.2 s | 0.3 s, 3.0 s |
| 1 live, 15 that had retired | 18.3 s, 32.6 s | 3.6 s, 10.6 s |
| 1 live, 63 silent | **15 of 20 exit 6** after 60 s | Not measured |

The answer is "unavailable", so no promise about data is broken, and a port that refuses costs no such wait. The manual now gives this limit.
Only the second row's nodes had really retired. The last row's file was made up, as was a first one for the second row (`newest`: 8.2 s, 32.6 s). Those two gave live nodes
wrong addresses, which a client prefers to the catalog's, so every `put` with them failed.

### The changed tests

| Change | As strict as before? |
|---|---|
| dcdfc3f: a simulated rank asks for its restart at its home, then by `NodeSearch` | Easier to pass, and right: see below |
| 836266c: a simulated rank picks its next home by `NodeSearch` | Stricter. Its own rule was better than the real client's, and hid a bug |
| The simulated office uses `heed`, and says whether it only claims | Yes. It replaces a copy of the old rule with the real function |
| Oracle: no node is followed before it serves; no segment is placed on a node that was leaving | Stricter. Both are new, and no demand or limit was removed |
| `languages.f90`: opening an ID of 2^63 or more must now succeed | The old test was right for the old manual; the promise changed with 2749750. The new one reads the bytes, and demands refusal for a new ID, `base`, `after`, `first`, `last` and a default integer of -1. One thing is looser: an `int64` of -1 that names a version is "not found", not "invalid" |
| `rig.hpp` can hold a write to the catalog; `Sweeps` can fail a listing | Yes. Both are off in the older tests |
| `test_http.py` and `from_afar.py` share `in_own_network` | Yes. The same three codes are demanded |
| All other files | They only gain cases. Nothing in `tools/` changed |

**The rank's question.** A real `Run::restart` is admitted through its home, then asks the session's contact. `Home` starts at that contact and moves it along, so in a new process
they are one node, and a failure goes on by `NodeSearch`. The model now does just that. The old one sent each try to a random node, even one that its map showed as retired, which no client does.

The change shifts every later random draw, so the two seeds' passing would prove nothing by itself. We applied it to a9c6499 for the last jobs only. Both seeds fail without it and pass with it,
and their traces are the same until after the faults have ended. The limit of four tries is unchanged.

The model is still kinder in one way: it asks again every 0.4 s, where a real client waits 0.5 s and more. That led to [the finding above](#an-old-file-with-many-silent-nodes).

### On one machine

Each ran once, and all passed.

| Seeds | Kinds | Faults | Aimed at the coordinator |
|---|---|---|---|
| 5000 to 5005 | 31 wipes, 29 kills, 29 partitions, 25 pauses, 22 changes, 14 roll-backs | 150 | 73 |
| 5100 to 5102 | 12 changes; 18 kills and pauses during one | 30 | 16 |
| 5200, 5201 | 17 faults of a rack, 7 lost disks | 24 | 11 |
| 5300 | Usual, with 12 MB versions | 20 | 8 |

All eight planted bugs still fitted the source, and were caught. The simulator passed seeds 5,000,000 to 5,029,999, and `fortran.sh` passed.

### On real machines

One cluster ran the rows at 6692568 in [the earlier results](#earlier-results), in that order, each once, and all passed. Two generators ran `load` for 300 s with seeds
5400 and 5401, and then for 75 s with 5410 and 5411. The first pair was checked without `--outages`.

| Time | Fault |
|---|---|
| 8 s | The coordinator loses power for 5 s |
| 21 s | Another node does, for 3 s |
| 32 s | What a node sends is lost for 6 s |
| 47 s | The coordinator loses power and its disk, under an open `put`. `cairn wait` exits 6 and names that version, which then commits |
| 106 s | What the coordinator would get is lost for 8 s |
| 140 s | The coordinator is paused for 12 s |
| 170 s | A node is replaced, with 2,200 versions unpersisted. The coordinator loses power meanwhile. `cairn retire` returns at 221 s, and that node is wiped 72 s later |
| 294 s | The coordinator is isolated for 9 s, and loses power during that |
| 312 s | A node is cut off from the clients and the archive for 7 s, during the final read |

- Under that load, a version with a deadline of 5 s and an absent rank was aborted after 5.1 s.
- At the first cut of all nodes, one lost its disk while all were down, under an open `put`. `cairn wait` exited 6 and said that it is not known whether a node lacks shards.
  The `put` then committed with the right bytes, and `cairn wait` returned. So 4001bca holds.
- The read after the three cuts was judged with the earlier final reads discounted, and got 7,808 versions. The last prune then left 7,372.
- The census found those 7,372 indexes and the two of the `put`s, and the packs of 454 pruned versions, as expected.
- There was no `recover`, no rack, no old disk, and no full buffer: no version of the load waited for room.

### A trickle after a large version

The links were capped so that a version of 1.25 GiB kept them busy for 10 s, and so earned the longest lull. The archive rejected uploads, to keep that version unpersisted.
Another `cairn bench` wrote 600 versions of 1 MiB, at most five a second, from before it until after its drain. A node lost its disk 1 s after the commit.

Repair and the drain both went on under the trickle, its 600 MiB read back right, and `cairn verify` found nothing wrong in any large version. But repair was slow, so two more runs looked for the cause:

| Run | The archive | Trickle | Repair | False failures |
|---|---|---|---|---|
| 1 | Rejects uploads | Yes | 94 s | A node down for 1.2 s; a live node's catalog member removed and added again; one repair failed on a silent node |
| 2 | Rejects uploads | No | 129 s: **`cairn wait --timeout 100s` exited 6,** and uploads were then taken | A node down for 1 s |
| 3 | Takes 100 kB/s | No | 41 s, at first with the new disk's link nearly full | Its logs were not read |

So the lull is not the cause, as the run without a trickle was slower. The drain is: it sends a rejected pack again and again, and the archive was sent 24 GB while it stored under 4 GB.
Those uploads share the links with repair. They probably cause the silences too, and each node that counts as down starts the survey again. An archive that rejects
every upload only after taking it is rare, but the buffer is then the only copy, and lacks a parity shard for longer.

The same crowding slowed the trickle to about one version a second during repair, with a worst stall of 3.0 s. During the drain it was nearly four a second.

Commit 61c30de has since made [such a share give way to repair](rejected-uploads.md).

## The fifth check

It repeated part of the fourth on the last code, with a new cluster. It found nothing new. The fix for seed 4402 held, but for
[a restart of all nodes](#what-is-left-open), which was not tried again, and which 4001bca has since fixed.

### The fix

Three of [the cases without load](#the-first-fix-was-not-enough) ran: a wiped coordinator, the same after a node was added, and a wiped node followed by a
failover. Each ran once on a development build of the fix, and once on the bundle at bb4718d, whose source is e9d0ee3's. All six times, the first
`cairn wait` after the loss exited 6, and the `put` exited 0.

The tests that e9d0ee3 changed are stricter. One gains a later `put`, which must not hide the loss, and the other is new. Their three cases pass at bb4718d.
Against the program at 9e6ba0d, two failed, and the new test had not ended when the run was stopped at 150 s. Neither test changes the coordinator
*after* a loss is known; only the third case above and the real machines did. The new test also trusts a fixed second for the report to be copied.

### Every run

Each ran once. These two were made with the fix, on a crowded machine, and not repeated for this check:

| Commit | Seeds | Kinds | Faults | Outcome |
|---|---|---|---|---|
| e9d0ee3 | 4400 to 4403 | Usual | 100 | Passed |
| e9d0ee3 | 4500, 4501 | `wipe roll-back replace-dead restart-all` | 50 | Passed |

The real machines ran the rows at bb4718d and 7b0cdec in [the earlier results](#earlier-results), in that order, and all passed.

- Two generators ran `load` for 250 s with seeds 4600 and 4601, and then for 45 s with 4610 and 4611. The first pair was checked without `--outages`.
- Twice the coordinator lost its disk under an open `put` of 40 MiB, and `cairn wait` timed out and named that version. The first time, the next coordinator's power was cut
  too, and it still did. Both versions then committed and read back right. Every other single fault came when the status was healthy.
- The first final read took 135 s. The archive's cap and rejections were lifted for its last 9 s, to save time.
- The bundle changed at the first cut of all nodes; the object service's, at its own cut. The read after the three cuts was also judged with the earlier final read
  discounted, and got 5,755 versions.
- The archive was down for about 5 s of `settle`, and no call of that took over 4.7 s. So no request met silence, and this says nothing about the keep-alive.
- There was no census, no `recover` and no change of the nodes.

## The fourth check

It ran the fix of the third check's finding, and had real machines. No run lost an acknowledged version or gave a wrong byte.

### The first fix was not enough

At 9e6ba0d, the third check's three steps no longer abort the version: the first `cairn wait` after a lost disk returns only when the `put` has ended.
Seed 4300 passed too. But seed 4402 failed in the old way. A version of 7 MB on five nodes waited 39 s for its commit while the archive was down:

| Time | Event |
|---|---|
| 1 s | A node is added. It holds nothing of the version |
| 3 s | The coordinator, node 0, is wiped |
| 23 s | The status has been healthy. The coordinator, now node 2, is wiped |
| 36 s | The status has been healthy. Node 1 dies and is replaced, and the version is aborted |

A new coordinator took its predecessor to have held shards only if *all* other nodes did. The added node defeated that guess, and so did each node that
it had missed. The cause was then shown without load, under an open `put` of 40 MiB on six nodes. Each case takes up to three turns, and stops if `cairn wait` does not return:

| Each turn | 9e6ba0d | f1675fe |
|---|---|---|
| Kill and wipe the coordinator | Waits | Not run |
| The same, after a node was added | **Returns; aborted** | Waits |
| Either of those with SIGTERM, so that it first hands on its role | Waits | Not run |
| Wipe another node, then restart the coordinator with its disk | **Returns; aborted** | Waits |
| Wipe another node, then `cairn down` and `cairn up` | Not run | **Returns; aborted** |

Commit e9d0ee3 replaced the guess with [copies of the reports](membership.md#an-open-version-and-lost-disks). On real machines, the loss of the coordinator's
disk then held up `cairn wait`, and still did after the next coordinator's power was cut.

### What is left open

Nothing: each of these has since been fixed.

- **A restart of all nodes forgot the loss,** since the copies are only in memory. That is the table's last row. It takes three lost disks and restarts of the whole
  cluster under one open version, and costs only that version. Commit 4001bca [fixed it](open-losses.md#a-restart-of-all-nodes).
- **A request to the archive that met silence was not sent again.** The archive's host lost power for 6 s. Two reads of the archive alone, which had begun just
  before, said "no answer in time" after their whole 90 s, while later ones worked. The answer is allowed, and `--outages` does not judge it. It has since been
  fixed with TCP keep-alive. In a network namespace, a server took a request and dropped its socket unheard: the old client stayed silent for 25 s, and the
  new one asked again after 9 s. Since a489ba7, `test_a_request_that_the_archive_forgot_...` does that.

One more wait was long, but within the manual. A rank aborted its version just as all nodes lost power, so the store never heard of it. The other rank was told
98 s after the next coordinator took office, with a deadline of 60 s. The deadline's clock stops during each write to the catalog, which probably explains it: the load never paused. That was so, and has since been [fixed](open-losses.md#a-busy-catalog-stretched-the-deadline).
`cairn wait` was held up meanwhile, as a node had lost unsynced shards of that version.

### The changed harness

Commit 9e6ba0d changed no rule, limit or draw. It changed how the harness waits for health.

| Change | As strict as before? |
|---|---|
| Uploads resume if only open versions await repair, and one waits for room | Looser, and needed: such a version cannot finish otherwise. Committed versions must still be repaired with the archive down, since the count of those that await repair must be the first problem and equal the open ones. Full health is still demanded afterwards |
| That drain comes before the next fault | A weaker load: the next wipe may meet fewer unpersisted versions. Nothing counts how often. The wait can also take its three minutes twice |
| A replacement and a lost disk accept the same state | Yes for committed versions, by the same count |
| `test_p2_an_open_version_...` no longer waits for health | It cannot. It still demands the abort, its message and the second attempt |

A loss that the status misses still fails a run, as seed 4402 shows. One that it reports falsely would not; `test_a_wiped_node_is_not_whole_...` covers a clean restart.
The planted bugs were not run again.

### Every run

Each ran once. A seed repeats the choices but not the timing, so the evidence for the fix is the table above, not the second pass of 4402.

| Commit | Seeds | Kinds | Faults | Outcome |
|---|---|---|---|---|
| 9e6ba0d | 4300, 4301 | Usual, with 12 MB versions | 40 | Passed |
| 9e6ba0d | 4400 to 4403 | Usual | 100 | **4402 failed**; fixed by e9d0ee3 |
| f1675fe | 4402 | Usual | 25 | Passed |
| f1675fe | 4500 to 4502 | Usual | 75 | Passed |

A rehearsal of the scripts at b9062d9, in a network namespace with one replacement, acknowledged 297 versions and passed.

The real machines ran one cluster through the first six rows in [the earlier results](#earlier-results), in that order, and all passed.

- The load ran until it was told to stop, through the same `Load` class as `load`. The fifth row had one generator, and the others two.
- The bundle changed at the recovery, so the full buffer and the isolated drains ran only at 9e6ba0d. The read after the recovery overlapped the fifth row's first lost disk.
- The fifth row's `settle` was killed by the sixth row's power cut, by a mistake in the schedule, and was run again. Both histories were checked.
- Each isolation lasted 28 s, and the version that was draining was pruned 15 s into it. Whether an upload landed late was not observed.
- The censuses found 11,739, 11,739 and 13,857 indexes, and the packs of 729, 729 and 845 pruned versions, all as expected.

## The third check

It came after the search for strays, the drain's shares and the last changes to the catalog's guard (78d39d1 to 56fa8cb). No run lost an
acknowledged version or gave a wrong byte. One promise of the manual is broken, and the check ended there. It had no run on real machines, as
none could be started.

### An open version is not repaired

[Operations](../docs/admin/operations.md) says that replacing nodes aborts no version, and that `cairn wait` returns when a replaced node's shards are
rebuilt. But `RepairPlan` covers only committed versions. An open one is first repaired in `decide`, once it is finished and indexed. Until
then it does not count against `healthy`, so its losses add up.

In seed 4300, a version waited 33 s for room while the archive was down. Four nodes lost their disks meanwhile, one at a time, each when the status
was healthy. The version was then aborted, against `one_failure_costs_only_time`. The same happens on purpose, with no load:

1. On six local nodes, `cairn put` reads 40 MiB from a pipe that stays open.
2. For nodes 1, 2 and 3 in turn: `cairn wait`, stop the node, delete its folder, `cairn up`, `cairn wait`.
3. Close the pipe. The status was healthy, but `put` exits 4. With two nodes it exits 0.

The message is wrong too. It says that the version "lost more shards than its parity covers before it was persisted; `cairn recover` accepts
the loss", though nothing was committed and nothing needs recovery. The [reasons for an abort](../docs/reference/promises.md#the-life-of-a-version) name
only nodes that *stay* down. Neither `decision.cpp` nor `repair_plan.cpp` changed in these commits.
**Fixed** by fba3bda, 9e6ba0d and e9d0ee3, and [its last case](open-losses.md#a-restart-of-all-nodes) later.

### The changed tests

| Change | As strict as before? |
|---|---|
| `planted.py`: the sweep's bug also turns the search off | Yes for the rule. But a fault in the first sweep alone can now be mended before the census, so the harness may miss it |
| Oracle: late uploads, lost versions' packs, what a sweep deletes and spares | Stricter. Late uploads were excused |
| Oracle: flawed versions may abort under one failure | Stricter. Only an abort that names a planted flaw is excused; such a version must not commit, and each rank must be told |
| Simulated keeper: a guard covers its write, not the empty entries after it | Looser, and right: the real guard compares only `head`. `SimulatedCatalog.AGuardCovers...` shows that a lost write still fails |
| Simulated Raft: members of two catalogs cannot talk | One fault fewer, and right: `Member.BothPortsAdmit...` shows that real etcd refuses another catalog's certificate |
| Scenario: the operator passes over a node that is off; the last checks wait for paused nodes and late uploads | Yes. The limits are unchanged, and no node may be left counted as down |
| Advice is judged by the catalog's members, not the file's | Yes. The bound falls only by nodes that really retired |
| `model/`: retired nodes do not return from a power cut | Stricter, with a control that must fail |
| `tests/unit/catalog` | Yes. A crowded member must now stop first, and the case of a troubled spare moved to a new test |
| `test_newer_formats.py` writes 300 KiB instead of 100 bytes | Yes. It needs a shard on node 0, and asserts the same |
| The other system tests | Stricter. They only gain assertions and cases |
| `DrainMeter` lost its case for the end of a version | That rule left the function. `Advising.TheNextVersionGathers...` covers the start of the next |
| The fake disk keeps a page that is written again after a failed sync | Looser, and right. A new test shows that the other pages are still lost |

All eight planted bugs were caught at fbed9e3. Two more were tried on the new code, and are not in `planted.py`:

| Bug | Missed by | Caught by |
|---|---|---|
| The search forgets what kept versions borrow | 8 faults, seed 11: uploads worked for only the last 7 s, with two failovers | 25 faults, seed 4000 |
| A drain's second share uploads nothing | 3 faults, seed 11: no version had two shares | The same with 12 MB versions, in 3 of 194 |

### Every run

Each ran once. A seed repeats the choices but not the timing, so the first two rows alone prove no fix.

| Commit | Seeds | Kinds | Faults | Outcome |
|---|---|---|---|---|
| fbed9e3 | 3600 | Usual | 25 | Passed |
| fbed9e3 | 3902 | Usual | 25 | Passed |
| fbed9e3 | 4000, 4001 | Usual | 50 | Passed |
| fbed9e3 | 4100 to 4102 | Changes, and during them | 30 | Passed |
| fbed9e3 | 4200, 4201 | Racks and disks | 24 | Passed |
| 56fa8cb | 4002 | Usual | 40 | Passed |
| 56fa8cb | 4300, 4301 | Usual, with 12 MB versions | 40 | **4300 failed**, on the open version |

One more run, at 56fa8cb, was scripted with the harness's parts: a full buffer with larger versions, prunes past an isolated node, kills of all
nodes, and a recovery. It passed, with 1,977 versions acknowledged and the 1,714 that were kept read again. Whether an upload landed late in it was not observed.

## The second check

It came after bases, pruning, arrays, folders, credentials and changes of the nodes. No run lost a version or gave a wrong byte.

### The checks themselves

The rules for bases and pruning (6c07c30) left every older rule as strict as it was for a run that is neither pruned nor marked. For
the others, they were too loose:

| The checker passed | Now |
|---|---|
| A version that vanished, if a prune could have taken it: four in five of that run | The store must say that it pruned it. The final read asks for every ID |
| A prune that counted finished but uncommitted attempts among the last N | Only commits count |
| A fenced job's commit, if it was marked unfit afterwards | The mark must come before the restart |
| A prune that took nothing, or freed nothing | Two new rules, and a census of the archive |
| A mark, step or base that was forgotten | `labels_are_exact` |

The census needs no name from the store. The history says which rank of which version wrote each block that a kept version holds, and so
which packs must remain of the pruned. It is compared exactly.

Two other tests had been relaxed:

- **Golden bytes** (579393a) must now keep their meaning, not be reproduced. That is right for structs that grow, and still catches a moved
  or removed field. But no sample set the new fields, so swapping two would have passed; one does now. Nothing runs an old decoder on
  new bytes.
- **A replacement** (3e777de) may wait for the archive if an open version waits for room. The manual says so, so the old demand was wrong. But
  status names that wait first, which excused unfinished repair as well. The harness now demands that repair has ended.

All eight planted bugs were caught at 3cfc1f8. One edit no longer fitted, and one bug is new, for the census.

### Findings

| Found at | Finding | Since |
|---|---|---|
| a8f44bf, seed 3003 | etcd panicked on a node that was retiring | 0574013 stops the member first. ffd39e0 does so for one in a crowded rack too |
| 862051f, seeds 3300 and 3301 | A nearly full node lost a disk while the archive was down. Repair had no room, `cairn wait` never returned, and nothing said why | A true limit. Status names it (22304be), and the manual and the harness then restart the node without waiting |
| d138eb1, nine machines | Commits on a base stalled for 14 to 60 s after faults, while others went on. Their bases were surveyed behind up to 2,000 other versions | fce027d surveys them first. In the second run, with up to 1,415, the worst was 6.7 s |
| 8c78f94, seed 3602 | `retire` was refused in a full buffer whose drain worked | Fixed by 22304be |
| 8c78f94, seed 3600 | The packs of one pruned version stayed in the archive | See below. Fixed by [54c09ae](bases-and-pruning.md) |
| fce027d, seed 3902 | A replacement in a full buffer waited for a version "to commit" that was behind one waiting for room. Status did not say so, the harness kept the archive down, and a save timed out | The wait is in the manual; the message was at fault. Fixed by fbff219 |

**The leak.** A node was isolated while it drained. Two versions with just those ranks' packs were persisted by the others and pruned within 2 s
of its return, so the guess was an upload that landed after the sweep. That run's archive was gone, but the mechanism was then shown on
purpose: drop one node's large packets to the archive, kill it, persist, prune, and let the packets through. Two packs appeared, and
stayed. Delaying the requests inside the object service had not shown it. The sender is dead, so no check in the drain can help; it takes a second
sweep, later. It cost only space, and the cluster now [searches for such packs](bases-and-pruning.md#stray-packs).

Three failures were the new load's own. A retention rule pruned behind the final read, where no call could say so. Seed 3701 retired every node
that the credentials' files listed, after which they are not promised to work. With the files kept fresh, it did the same to the process with the
revoked credential, which no node tells of new ones. The load was mended each time, and no rule.

### Every run

Each ran once, unless it is listed again. [Testing](fault-harness.md#figures-that-the-manual-had) has the method.

| Commit | Seeds | Kinds | Faults | Outcome |
|---|---|---|---|---|
| a8f44bf | 3000 to 3003 | Usual, with the older load | 100 | The panic |
| 862051f | 3100 to 3102 | Usual | 75 | Passed |
| 862051f | 3200, 3201 | During changes | 20 | Passed |
| 862051f | 3300, 3301 | Racks and disks | 11 | Both stopped at a lost disk |
| 862051f | 3310, 3311 | Racks | 20 | Passed |
| c1d85b2 | 3400, 3401 | Replacements | 16 | Passed |
| c1d85b2 | 3500 | Four kinds, with 12 MB versions | 12 | Passed |
| 8c78f94 | 3600 to 3603 | Usual | 76 | The leak, and the refused `retire` |
| dc4ffa7 | 3602 | Usual | 25 | Passed |
| a33e0d1 | 3300, 3301 | Racks and disks | 24 | Passed |
| a33e0d1 | 3700, 3701 | Changes, and during them | 20 | The credentials' files |
| 85a0092 | 3700, 3701 | The same | 20 | The revoked credential's process |
| 85a0092 | 3800 to 3802 | Usual | 75 | Passed |
| fce027d | 3700, 3701 | Changes, and during them | 20 | Passed |
| fce027d | 3900 to 3902 | Usual | 64 | The retirement's message |
| fce027d | 3320 | Racks and disks | 12 | Passed |

The second run on real machines, at fce027d, had no violation. It acknowledged 2,886 versions under 15 single faults, 1,152 under three power cuts of all
nodes, and 753 under faults of racks; the 3,576 that were kept were read again after `recover`. The first was at d138eb1:

| Faults | Acknowledged | Outcome |
|---|---|---|
| 8 power cuts, 8 partitions and 3 pauses, of one node each; 4 hit the coordinator. A node is added, and retired | 5,041 | No violation; the stalls |
| 3 power cuts of all nodes, one during a replacement. Then the retired node and another lose their disks | 2,391 | No violation, even without `--outages` |
| The archive loses power too, all node folders are deleted, and `recover` | 6,738 kept, none lost | The census was unchanged. **The read was cut short** at 120 s, with the archive still capped; what it got was right |
| 4 power cuts and 2 partitions of a whole rack | 1,233 | No violation |

## The first check

It was made at 4b08fe7, before bases and pruning.

The checker passed four wrong histories that were made for it:

| Wrong history | Why it passed |
|---|---|
| A second final read finds no version at all | The final reads of all files are pooled, so the first one covers for it |
| A listing calls an acknowledged version `lost` | No rule looks for what a listing lacks |
| A persisted version is later only `committed` | Only evicted versions are followed |
| `wait_next` finds nothing, though a higher ID had been seen | Empty answers are skipped |

So each later read below was judged with the earlier final reads discounted, and a separate script looked for the
other three in every history. It found none. Its rules have since joined the checker, which now fails all four.

### On eight machines

This is every run, in order. The last acknowledged 4,656 versions.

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
keeps pace under a light, steady load; [the sixth check](#a-trickle-after-a-large-version) measured it.

Every node that leaves or returns starts the survey of all unpersisted versions again, at 200 to 300 a second. With
2,600 of them and a fault every 7 s, it seldom finished: only 15 of the 40 faults met a fully repaired cluster.

### Whether a power cut can show a missing sync

These machines' power cuts keep direct writes, and nodes write shards that way. So two more cuts ran with a preloaded
library that refuses `O_DIRECT`. With its syncs, the store lost nothing. With `fdatasync` doing nothing, it at first
lost nothing either: the `posix_fadvise` that follows a sync starts the write-back by itself. With both doing nothing,
228 of 251 versions were lost, and `acknowledged_is_read_at_the_end` named each. The cuts thus show a sync that is
missing, though hardly one that is a few milliseconds late. `PowerCut.*` covers that on a simulated disk.

### On one machine

| Commit | Seeds | Faults | Outcome |
|---|---|---|---|
| ad24acf | 1000 to 1027 | 1,120 | No violation; all 28 healed |
| 887ca9d | 1028 to 1041 | 350 | No violation; all 14 healed |

Each ran once. The first had 263 kills, 237 pauses, 284 partitions, 165 wipes and 171 roll-backs; 568 were aimed at the
coordinator. The two commits' source differs only in the fix above.

## Earlier results

The manual had these after the eighth check. [The next](promise-check-register.md) was made on a new catalog.

| `run` with | Commit | Faults | Versions acknowledged | Reads |
|---|---|---|---|---|
| `--instances 6 --faults 15 --seed 7000` | 3e83edd | 90 | 3,086 | 18,903 |
| `--instances 2 --faults 15 --seed 7100 --kinds wipe roll-back restart-all add` | 3e83edd | 30 | 1,339 | 10,547 |
| `--instances 3 --faults 10 --seed 6100`, with changes and faults during them | d4c707e | 30 | 1,166 | 6,201 |
| `--instances 2 --faults 12 --seed 6200`, with the faults of racks and disks | d4c707e | 24 | 653 | 7,743 |
| `--faults 20 --seed 6300 --version-bytes 12000000` | d4c707e | 20 | 855 | 4,237 |

At d4c707e, `plant` catches all eight bugs.

Eight virtual machines of 2 AMD EPYC cores ran a node each from the bundle, with 384 MiB and the default settings, so with TLS. One more
ran the object service, and one or two ran the load with `--timeout 90`. Histories were checked with `--skew 0.05`, and with `--outages` if all
nodes were cut. A cut kills the processes and drops unsynced writes. It keeps direct writes, so the odd-numbered nodes were refused direct I/O.

| Faults | Commit | Versions acknowledged | Reads | Violations |
|---|---|---|---|---|
| 5 power cuts, 2 of them with the disk lost; 4 partitions, 2 of them one way; a pause. 9 hit the coordinator | 3e83edd | 3,032 | 14,410 | 0 |
| All lose power twice while the archive rejects uploads, the first time with a disk lost; then once more, together with the archive | 3e83edd | 1,066 | 5,585 | 0 |
| Both loads are read again, and settled | 3e83edd | The 3,502 that were kept | All, also from the archive alone | 0 |
| With 192 MiB a node: 3 power cuts, 2 of them of the coordinator, and 2 partitions while `cairn bench` fills the buffer. Then twice, a node is isolated during a drain until that version is pruned | 9e6ba0d | 3,783 | 28,215 | 0 |
| Once that cluster is settled, the archive loses power; all node folders are deleted; `cairn recover` | f1675fe | The 11,720 that were kept | All, again | 0 |
| With 4 racks and two disks a node: 2 power cuts and a one-way partition of a whole rack | fce027d | 753 | 5,465 | 0 |

- For most of the first row, the archive took 8 MB/s. It rejected uploads for over half of the time, which includes both lost disks. The longest wait for a commit was 4.8 s.
- In each of the first two rows, a disk was lost under an open version of 40 MiB. `cairn wait` did not return until that had committed, and its bytes were right.
- The census after the third row was exact, with those two versions added.
- As a control, an earlier build whose shards were never synced lost 228 of 251 versions to a cut of all nodes.

The manual had these before the eighth check. On one machine at d4c707e, `run --instances 6 --faults 25 --seed 6000` had 150 faults, 4,249 acknowledged versions and 22,212 reads, and passed. The simulator:

| Seeds | Commit | Simulated seconds | Faults | Commits | Terms | Disks rolled back | Recoveries | Retirements | Seeds that failed |
|---|---|---|---|---|---|---|---|---|---|
| 6,000,000 to 6,029,999 | d4c707e | 406,149 | 249,170 | 596,895 | 74,391 | 7,770 | 6,148 | 29,573 | 1: after an old disk and a power cut, the catalog had two leaders. The model of Raft let the removed one erase confirmed records |

On eight machines, with a spare and two generators:

| Faults | Commit | Versions acknowledged | Reads | Violations |
|---|---|---|---|---|
| 5 power cuts, 1 of them with the disk lost and 1 during a replacement; 4 partitions, 2 of them one way; a pause. 6 hit the coordinator | 6692568 | 7,212 | 33,046 | 0 |
| All lose power twice while the archive rejects uploads, the first time with a disk lost; then once more, together with the archive | 6692568 | 1,511 | 7,314 | 0 |
| Both loads are read again, and settled | 6692568 | The 7,372 that were kept | All, also from the archive alone | 0 |

For most of the first row, the archive took 8 MB/s, and rejected uploads for 18 s in every 40. The longest wait for a commit was 7.0 s.

The manual had these before the seventh check, at 6692568. On one machine, where no instance failed and `plant` caught all eight bugs:

| `run` with | Faults | Versions acknowledged | Reads |
|---|---|---|---|
| `--instances 6 --faults 25 --seed 5000` | 150 | 7,007 | 63,802 |
| `--instances 3 --faults 10 --seed 5100`, with changes and faults during them | 30 | 1,867 | 11,883 |
| `--instances 2 --faults 12 --seed 5200`, with the faults of racks and disks | 24 | 658 | 6,252 |
| `--faults 20 --seed 5300 --version-bytes 12000000` | 20 | 637 | 9,980 |

On eight machines with links of 200 Mbit/s, after `cairn bench --ranks 8 --bytes 1280MiB` had written one version in 10 s and a node had lost its disk:

| The archive | Other writes | Until it is repaired |
|---|---|---|
| Takes 100 kB/s | None | 41 s |
| Rejects every upload | None | 129 s |
| Rejects every upload | Versions of 1 MiB, one after another | 94 s. Once uploads were taken, the drain took 45 s under those writes |

It had these before the sixth check. On one machine:

| `run` with | Commit | Faults | Versions acknowledged | Reads | Instances that failed |
|---|---|---|---|---|---|
| `--faults 25`, seeds 4402 and 4500 to 4502 | f1675fe | 100 | 6,431 | 54,763 | 0 |
| `--instances 4 --faults 25 --seed 4400` | e9d0ee3 | 100 | 4,348 | 41,680 | 0 |
| `--instances 2 --faults 25 --seed 4500 --kinds wipe roll-back replace-dead restart-all` | e9d0ee3 | 50 | 3,237 | 36,464 | 0 |
| `--instances 4 --faults 25 --seed 4400` | 9e6ba0d | 100 | 4,024 | 45,099 | 1: seed 4402 aborted an open version, which e9d0ee3 mends |
| `--instances 2 --faults 20 --seed 4300 --version-bytes 12000000` | 9e6ba0d | 40 | 2,467 | 23,720 | 0 |
| `--faults 10`, seeds 4100 to 4102, with changes and faults during them | fbed9e3 | 30 | 2,527 | 19,983 | 0 |
| `--faults 12`, seeds 4200 and 4201, with the faults of racks and disks | fbed9e3 | 24 | 1,054 | 8,634 | 0 |

`plant` caught all eight bugs at fbed9e3.

On eight machines, set up as [testing](fault-harness.md#eight-machines-with-power-cuts) says, but with 192 MiB a node:

| Faults | Commit | Versions acknowledged | Reads | Violations |
|---|---|---|---|---|
| 6 power cuts, 2 of them with the disk lost; 3 partitions, 2 of them one way; a pause; a replacement. 4 hit the coordinator | 9e6ba0d | 6,435 | 39,463 | 0 |
| 3 power cuts, 2 of them of the coordinator, and 2 partitions while `cairn bench` fills the buffer. Then twice, a node is isolated during a drain until that version is pruned | 9e6ba0d | 3,783 | 28,215 | 0 |
| All lose power three times: while the archive rejects uploads, while it drains, and together with it | 9e6ba0d | 3,506 | 22,038 | 0 |
| Once all that is settled, the archive loses power too; all node folders are deleted; `cairn recover` | f1675fe | The 11,720 that were kept | All, again | 0 |
| 3 power cuts, 1 of them with the disk lost; a one-way partition; a pause. 3 hit the coordinator | f1675fe | 1,490 | 8,776 | 0 |
| All lose power, with none of these versions persisted | f1675fe | 989 | 6,172 | 0 |
| A new cluster, without a spare: 6 power cuts, 2 of them with the disk lost; 3 partitions, 2 of them one way; a pause. 8 hit the coordinator | bb4718d | 6,192 | 39,507 | 0 |
| All its nodes lose power, and twice more under load, with none of these versions persisted. The earlier ones are read again | 7b0cdec | 1,011 | 13,239 | 0 |
| While all that is settled, the archive loses power | 7b0cdec | The 6,054 that were kept | All, from the archive alone | 0 |
| With 4 racks, two disks and 384 MiB a node: 2 power cuts and a one-way partition of a whole rack | fce027d | 753 | 5,465 | 0 |

- For most of the first row, and of that at bb4718d, the archive took 8 MB/s, and rejected uploads for 18 s in every 40. In the first, the longest wait for a commit was 5.8 s.
- Each disk was lost under an open version of 40 MiB. `cairn wait` did not return until that had committed, and its bytes were right.
- `cairn bench` wrote 16 versions of 128 MiB against an archive of 20 MB/s. Its worst stall was 17.9 s, and none of 2.1 GiB was wrong.
- The census, with the versions from outside the load added, was exact before the recovery, after it, and at the end. The new cluster had none.
