# A second reading of the changed tests

A tester (a model) who wrote none of the changes judged them, by reading alone. No test and no proposed edit was run.

Not read: the bodies of added unit tests, the scripts of the known bugs, the release's checker, and most of `journal/bugs`. For E6 and most of E13, only the tests' names. `model/` did not change.

## Changed tests

### Weaker

| Test | How | Put back by |
|---|---|---|
| The runner, `test_known_bugs.py` | A script that fails for the wrong reason gets two more tries, and a later pass hides that failure. The limit fell from 900 s to 300 s, and a script that exceeds it is skipped | Run once, and add a bug's other words to `bugs.toml`. Set `LIMIT_S = 900` |
| `test_the_timeout_of_a_save_covers_its_base` | The limit of 20 s stays. But both cases accept exit 0, so neither need meet the timeout | For `list`, stage the save up to three times, with new IDs. Hold each to 20 s, and demand that one exits 6 |
| `test_borrowed.py` | It demands more of the product: the right bytes, not a refusal. But no test reaches the two `changed_memory` guards now | In `shard_sender_test.cpp`, change a sent byte. Then answer `corrupt` in one case, and force a new placement in another. Demand `invalid` |
| `test_what_cannot_drain_again_stays_...` | It demanded the bug, so it had to go. But its refusal to evict the lending base went too. No system test shows "only the buffer has" now | Add `cluster.run("evict", "r", 1, code=REFUSED)` after `wait_state` in `test_a_version_with_a_loss_is_looked_at_for_more` |
| `installed/exec.sh` | It allows every name that MPICH exports, not only its calls | Filter MPICH's names with `grep -E '^P?MPI_'` |
| `LogFormat.IsAsDocumented` | It writes format 4, and reads 1 and 2. Format 3, which 0.5.0 wrote, is left to the sample archives | Add the same line of `decode_log_entry` for `\3` |

### As strict, or stricter

| Test | Why |
|---|---|
| The simulator's "a sweep deletes a pack" | It allows more, and rightly. The log must have the version both as lost and as buried. Other checks allow a burial only while the run is being deleted, and no deletion of what a readable version needs |
| The simulator's office, scenario and campaign | The timers and the limit of 60 s grow only from 128 nodes, or with `--slow`. Old seeds have at most 67 nodes |
| The simulator's sweep, and `planted.py` | They follow the new field `base`. The planted bug still spares nothing |
| `nemesis.py` | Stricter from five nodes on: more wipes fall in one outage |
| `test_backup.py` | Stricter. Both tests give `recover` one try, and six nodes are back |
| `test_hidden_folders.py` | It demanded the bug. It now demands four starts, the fifth's wait, and that late mounts are found |
| `test_log_lag.py` | The prune must fail, not only warn. The same versions must be kept |
| `test_lost_entries.py` | The packs must still stay, and the prune must still succeed |
| `test_a_version_with_a_loss_is_looked_at_for_more` | A blocked folder keeps the loss. The second purge and the read are as before |
| `ARestartPointGoesOnlyForAPut` | The same demands, of an active run. The rule for finished runs changed on purpose, and has its own test |
| `AVersionThatIsMarkedFitMeanwhileIsNotAbandoned` | It demanded a false parent. Its old demands stay for an own ID |
| `ObjectsArePlainFilesAndLeaveNothingBehind` | It demanded the bug. `data/` must now exist and be empty |
| `Nfs.*` and the spy | The spy hears other threads only where a test asks |
| Golden bytes | New fields only. The entry of 0.5.0 must still load |
| `test_faults.py`, `Relay`, `MemoryArchive`, and the fixtures of clearances, drain lanes and standstills | New switches are off by default. No seed, limit or demand changed |
| Tests that take `PackedAttributes`, `Traffic` or a new signature | The same values and demands |
| `test_drain.py` | It counts only lookups of packs, with no slack. It also demands the second try's lookups |
| `test_wrong_disks.py` | The message no longer names the run. The halt and the version are still demanded |

## Older changes

| No. | Test | Verdict |
|---|---|---|
| E1 | The release's checker | Weaker. Later testers report purges while nodes run, power cuts and clock jumps, before the last fixes. Put back by one run on the final code with those, racks and full disks. Its excuses were not read |
| E2 | `crash-all` lets uploads pass | Weaker: put back by calling `record_blank_folders` only if fewer than four members lack the file `unrecorded`. With four, two witnesses outlast the crash |
| E3 | `repaired()` | Weaker: any full node excuses any open version. Put back by demanding that each node named in "node N lacks shards of an open version" is itself over 75% |
| E4 | The third wipe | Restored from five nodes on. On four, the third rightly waits |
| E5 | `stop_in_turn` | As strict as `repaired()`, because uploads pass only in its case. The edit of E3 covers it |
| E6 | Late and retried ranks | As strict by the names, because ranks now meet, so none is late. Refused, killed, replaced and overtaken ranks each have a test, as do mixed tries |
| E7 | `bad_links.py` | Weaker: `verify` may fail many times, and it starts repairs, so it can mend what it should report. Put back by waiting until `problems` is empty and all nodes are reachable, and then one `verify`. The case `pages` must now save in every staging |
| E8 | `test_api.py` | As strict, because no demand changed, and `test_room_ahead.py` covers the default |
| E9 | `test_borrowed.py` | As strict, because the held catalog makes sure that the change meets the sending. The right bytes are now demanded. For the guards, see above |
| E10 | Commits in an outage | As strict, because the old tests demanded eviction unseen, which lost data. The wait for room and the node's stop moved to `test_room_ahead.py` |
| E11 | Racks in the simulator | Restored. Each commit must survive the loss of any node, and of any rack where racks suffice |
| E12 | Three disks in turn | Restored, by `test_an_open_version_outlives_three_disks_in_turn` |
| E13 | Discarded versions, fences and late mounts | Restored for the last two. The first is as strict, because a refused backup revives nothing |
| E14 | `tsan.supp` | As strict, because it names only two functions that free an exception, whose counts TSan cannot see. A real race inside them would be hidden |
| E15 | Versions that may be abandoned | As strict, because only a version that may be unfit and has a successor is excused. One that surely is abandoned must be left out |
| E16 | "Published before its data" | As strict, because the log must already have the version as pruned |
| E17 | `test_hung_disks.py` | As strict, because the node must now also stop counting as slow, and must still take shards |
| E18 | Three waits for health | As strict, because they only set the scene, and no demand changed |
| E19 | `test_wrong_archive.py` | As strict, because a wrong node must still fail a drain, and the wrong archive must get no pack |
| E20 | Slurm's IDs, and restores of two ranks | As strict, because both restores are still there, after the lists. `test_ranks.py` has four ranks and then two. Ranks that meet cannot go in turn |
| E21 | Simulated ranks keep their contact | As strict, because no demand changed, and half of the tries still wait |
| E22 | A recovered run with no owner | As strict, because a refusal still passes only if every version was unfit |
| E23 | `test_edges.py` | As strict, because version 2 must still be unpersisted, and loses all its shards as before |
| E24 | 5 s for 200 ms | As strict, because the missing rank never comes, and the message is the same |
| E25 | One shared cluster for each file | As strict, because no test relied on another file's leftovers. The cluster does age less. CI's load was not judged |
| E26 | Five small changes | As strict, because they set the scene. The lines of `again` have checks of their own |
| E27 | Twelve deleted scripts | Weaker. Five are back, and four went as fixed. Put back by restoring `save-misses-unflushed-writes`, `upgrade-gives-up-a-rewritten-commit` and `twin-answers-an-old-file` from before 5ded4636, with lines in `bugs.toml` and the README. The twin must now copy the cluster's name. `caveats.md` still calls the first two open |

## What was done

The line for format 3 is back. The reader also named added tests that could fail by chance or pass for the wrong reason, and most of those were mended.

The other "weaker" rows were put back later:

| Row | What was done |
|---|---|
| The save's timeout | Both cases are staged up to six times, and one save must exit 6 |
| The guards of changed memory | Two tests in `shard_sender_test.cpp` |
| The refusal to evict a lending base, and MPICH's names | As proposed |
| E1 | A tester (a model) recorded 279,795 events, 17,094 commits and 371 faults, with 562 purges while nodes ran, 15 power cuts under a directory archive, 20 full disks, racks, quotas and versions of up to 4.5 GB. Nothing was lost or wrong. It took five kinds of alarm for no bugs, and did not fully trace two. That was before the last fixes, and without `exec` or jumps of the clock |
| E2 | As proposed |
| E3 | As proposed, for nodes that serve. A retired node's shards go to others, so any full node still excuses those |
| E27 | `save-misses-unflushed-writes` is back, and the twin as `twin-answers-with-a-copied-name`. The upgrade's script passes |
| The runner of known bugs | Not changed. Its scripts show bugs that are open, so a retry can hide only that one has changed its words. It can pass no fix |


Another reader (a model) judged the changes since. It found three less strict, which were put back later (see below): `moves_by_child` has no bound of time, `test_a_commit_that_is_known_to_be_gone_did_begin` does not ask about invented attempts, and the simulator's limit follows `silence_among`.

Two failures came from a whole run of CI:

- The simulator's seed 75 "commits past its quota". Its check still counted lost and unfit versions, which quotas now leave out on purpose. It now leaves them out too, even where no rule keeps them, so it is looser than the product. No second reader has seen that.
- `test_in_an_outage_two_older_folders_stand_in_for_the_archive` failed in one of three builds: node 1 still waited 180 s after the outage. See [the likely cause](bugs/late-table-of-mounts.md).

## The simulator's quota check

A reader (a model) who had not written it judged the check that was loosened for seed 75 of `--slow`.

- **The product was right.** The commit there passes the quota only by unfit versions among the rule's last, which the manual does not count.
- **The new check was weaker than the manual.** It left out every unfit version, with no rule, outside the rule's last, and without bound. It also counted abandoned ones, so a correct product could have failed it.
- **It is replaced** by `Oracle::check_quota`, which follows the manual's sentence. The simulator has no readers that a rule spares, and its archive loses nothing, so those cases are only in unit tests.
  4,600 seeds passed it, but only 10 of their 2,305 commits under a quota needed the exception. So unit tests now cover its edges.

| Change to the product | The loosened check, in 200 seeds | The present one | `ArchiveQuota.*` |
|---|---|---|---|
| No archive quota | Fails | Fails | Fail |
| Unfit versions do not count in a run with no rule | Passes | Fails | Pass |
| What does not count is taken off twice | Passes | Passes | Fail |
| A pinned unfit version does not count | Passes | Passes | Fail |
| Nor does an unfit one outside the last | Passes | Passes | Fail |
| No bound on what does not count | Passes | Passes | Fail |

The reading found [one bug](bugs/deleted-version-is-still-excused.md), and one exception that the manual lacked: the version that a rule spares [after a possible fresh start](bugs/fresh-start-without-steps-prunes-the-run.md).

The simulator's limit of silence is now `node_silence * least_silence_factor`, and no longer asks the product's `silence_among`.

## That reader's edits, and tests that might fail by chance

Each of these then passed ten runs on a loaded machine, without sanitizers.

| Test | What was done |
|---|---|
| `moves_by_child` | The job must stop within 30 s. A slow look at a barrier puts off the next by 1,000 times its length, but the watchers look after 10 s and 20 s of quiet regardless. The old 1 s stays in `folder_moved_by_a_child` |
| `test_a_commit_that_is_known_to_be_gone_did_begin` and its neighbour | They ask about attempts that never began |
| E7 | The first verdict of `verify` counts. Only exit 6 is tried again |
| `test_the_timeout_of_a_save_covers_its_base` | Each try has a new cluster. That edit alone failed: `index` did without its base in 6 tries of 6, so it had passed only through what earlier tries left. The likely cause is that fetches which share 10 kB/s take over 2 s for the 4 KiB that count as an answer. With three times the rate and the files, the base takes as long. At 20 to 50 kB/s, 10 first tries of 10 met the timeout, at a load of 300. Six stalls in a row can still fail it |
| `test_rm_of_batch_jobs.py` | Every `rm` is tried again on exit 6 only, which a stall of 10 s in `squeue` gives |
| `test_nor_does_one_among_many_that_stay` | The suspicion was wrong: `prune` returns only after it has pruned, so no wait was added. But `evict` passes over a node that counts as down, whose copy could be drained again. The test now evicts until no node has a file of the version |
| `test_nodes_that_restart_in_turn_...` | Unchanged. A kill keeps staged copies, so the suspicion was wrong for it, [though right for a lost disk](bugs/stage-is-full-beside-new-disks.md). But it passed 6 runs of 6 with the old bug put back, as its restarts seem to fall in the first pass. `test_nor_do_nodes_that_go_between_its_passes` pauses `stage` for each, and failed 8 runs of 9 with that bug |

## The changes since 83949c72

Another reader (a model), who wrote none of them, judged these.

| Test | Verdict |
|---|---|
| `Oracle::check_quota` | Stricter than the loosened check. It leaves out an unreadable version without bound, as the product does, though the manual names a bound. The simulator's archive loses nothing, so that does not matter there. Read, not run |
| The simulator's limit of silence | As strict, and stricter from 128 nodes on |
| `test_the_timeout_of_a_save_covers_its_base` | As strict: the base still takes 30 s, the limit is still 20 s, and one save must exit 6. It cannot tell which step used up the timeout |
| `test_rm_of_batch_jobs.py` | As strict for wrong deletions, as any verdict but exit 6 counts at once. It would miss an `rm` that gives up only now and then |
| `test_nor_does_one_among_many_that_stay` | As strict. Only its set-up changed |
| `bad_links.py`, `moves_by_child`, `test_recovery_notes.py` | Stricter |
| The split of `test_lost_packs.py` | All 49 functions and classes have the same syntax trees |
| `needs_no_stall` | A fault that always shows still fails. One that shows now and then is tried three times if its job took 2 s, so that is weaker. The watchers' 2 s leave no better way |
| `after_two_checkpoints` | The same demands. Only the first checkpoint's sign changed |
| `test_commands_take_a_step`, `ABaseThatOnlySparesBytesIsNoParent` | The rules changed on purpose. Each demands the new refusal, and then its old result |
| Four deleted scripts of known bugs, and two that were narrowed | All six pass in their old form |
| Eight scripts of `exec` that can now say "cannot judge" | Each still shows its bug |
| For `borrowed-commit-outlives-memory`: `test_a_commit_whose_handles_are_gone_reads_no_more` | Stricter, as nothing may commit |
| For `revoked-job-keeps-its-run`: the tests of a revoked and an expired job | They catch a hold that never ends, but are looser in time: 180 s for the abort and 60 s for the run, where the script has 45 s for both. Only the expired job keeps trying before the abort. Not tightened, as a stall could then fail them |

To look for failures by chance, the new system tests ran while one node after another was paused for 1.5 to 5 s, three to five times each. Most new cases of `exec` also ran with a rank that slept 3 s before its writes and barriers.
The builds had no sanitizers. Tests of `exec` whose bodies did not change were not paused.

That found one weakness. `cairn recover` exits 6 on purpose if the node that does the work is silent for 2 s, and says to run it again. That failed `test_so_may_one_that_the_archive_had_not_heard_of` in 3 runs of 5, and could fail any test that recovers.
`Cluster.run` now runs it again, for that message only, and only where the test demands exit 0. Four tries were too few in 1 run of 24, so it tries for 180 s. No second reader has seen this edit.

Later commits, up to ddbc4ccd:

| Test | Verdict |
|---|---|
| `test_another_threads_failed_wait_does_not_end_a_block_in_silence` | Weaker: it went when its fix was narrowed, and its case fails again. If a thread outside any block meets a failed wait, the only open block ends with no error and unfilled arrays. That was shown on the class alone, with a read that fails |
| `test_a_meeting_waits_for_no_thread_that_is_not_there`, and the marker of an `.h5` file | They went with their fixes. The README lists both bugs again, and the first has its old script back |
| `test_making_room_leaves_the_restart_point_whole` | Narrower, as it now ends with a marker. The other case is open, as `exec-saves-the-rest-after-a-watchers-commit` |
| `ARewindAbandonsARestoreIntoAnyFolder` | Narrower with its rule: the abandoned restore must now be the job's last |

The 40 cases that moved to `test_eviction_looks.py`, `test_draining_again.py` and `test_archive_files.py` then ran once each with paused nodes, and two failed. Both were left as they are, as the fault is the product's, so they can fail by chance.

- `test_a_far_heir_is_looked_at_before_its_pruned_base_is_evicted`: its large put was aborted with "full of its own shards", the words of the open `short-pause-aborts-a-version-that-fits`.
- `test_looks_at_a_slow_archive_run_side_by_side`: its put of 100 MiB was aborted as one that "can never fit", though it fits with no pause. The cause was not traced.

The reader's own edit, which repeats a `recover` that a stall has interrupted, was read by another developer. It repeats only for exit 6 with that one message, checks each try for a sanitizer's report, and ends with the same demand.
That developer also read `withdraws_its_second`, which is weaker again since a fix was undone. Its harder case is the open bug `exec-restarts-from-a-withdrawn-checkpoint`.
So were the unit tests of a quota's loans to `save --base`, which follow the undoing of that fix, and a new test of `verify`'s time limit. That asserted nothing if the limit came before the damage, and now tries a longer one.

## Four tests changed between 0830dd1 and 0c190bc0

A tester (a model) read them, and changed none.

- **`wire_fuzz`** is stricter: a paced message has a body exactly unless it passed. Only the sender's lag is no longer compared.
- **`test_recover`** pauses the old cluster only for the recovery, and still checks what it does afterwards.
- **`test_formats`** vouches for the disks of a sample that stopped in an outage. It does not check that the cluster would have waited.
- **`test_borrowed`** moved two tests from nine nodes to seven. On nine, 0c190bc0 failed 3 of 150 runs, each time as the test waited for the coordinator to get a shard. In the one such run that was allowed to go on, the version committed with the right bytes once the others resumed.
  So the test's wait hung, and the store did not. That the coordinator held the stripe's spare slot is still inferred. On seven nodes 40 runs of 40 passed. But with no spare there, these two no longer send changed memory on a detour.
