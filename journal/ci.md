# A faster and steadier CI

**The problem.** At 0.4.0, CI took 35 to 42 minutes on 32 cores, and about half of its runs failed by chance. It was short of CPU:
48 test workers ran beside 48 compilers and 32 of clang-tidy, so starved processes missed their timers. The goals were 22 minutes,
6 for a quick run, and no failure by chance. No test's limits, workload or seed changed.

The parts were measured on 32 EPYC cores at a load of 25 to 85, so in core-seconds. Figures for 0.4.0 are from an earlier survey.

## Each step by itself

| Step | Before | After |
|---|---|---|
| Up to ten files of a folder compile as one unit | Release build: 4,200 core-s | 1,400. The longest unit takes 47 s |
| clang-tidy on those units | About 19,000 core-s, from a sample. Three files of `commit/prune`: 95 | 7,200, with 5 of 172 units skipped. Those three: 43 |
| It skips a unit that has passed | 51 s for one unit | 0.5 s |
| The `shared` cluster lasts for one file | 920 threads a worker | 450, as the mean of 12 looks |
| `archive_test` in 8 shards and `net_test` in 4 | CTest: 188 s | 54 s on 8 jobs. It now also runs beside the system tests |
| The longest system tests go first | The last 200 s of 826 ran nearly alone | Not measured by itself |
| Tests wait for the builds, and have 28 workers | 128 busy processes | Not measured by itself |
| A session for each worker and each program of unit tests | Beside six busy loops a core, 0.1 s of work took 0.81 s | 0.18 s, in the survey |
| A death fails its test | 360 s, and no cause | 0.25 s, with the signal |

The release build's 1,219 system tests take 6,550 s of a worker and 3,540 core-s, of which half is in the kernel. In a sample of 47,
ASan took 2.4 times the CPU and 1.2 times as long, and TSan 3.4 and 1.35, while it was reporting a race. So 8, 10 and 10 workers should end together,
after about 900 s. With the builds that is about 43,000 core-s, which 32 cores cannot do in under 22 minutes. It is 36,000 if clang-tidy skips all.

## Units

About 30 private names clashed. A whole folder as one unit would make a one-file edit cost two minutes in `tests/unit/commit`, so a unit has at most ten files.
Precompiled headers had gained only 19%. CMake's own unity builds include by absolute path, which stops a compiler cache from serving two checkouts.

A file that lacks an include can now lean on its neighbour, and CI does not notice. Every supported build compiles the same units, so that harms no user: the
file fails for whoever shifts the units, with a plain error. The public headers are still compiled alone, by the examples and the installation's tests.
`-DCAIRN_UNIT_FILES=1` shows such files. A check of each file alone would cost most of what the units save.

## clang-tidy

The plan was to run it on the units as the build has them, under a name that makes its analyzer read included files. But other checks also read only the main file.
Four findings were planted in the last file of a unit:

| The unit | Null dereference | `0` for `nullptr` | Unused constant | Unused `using` |
|---|---|---|---|---|
| Includes its files | Missed, under a plain name | Found | Missed | Missed |
| Has their text joined | Found | Found | Found | Found |

So `scripts/tidy.py` joins them. The analyzer now follows calls into a unit's other files, which gave one false alarm. It does not start again from a function that it has
already followed a call into, so it may try fewer of that function's inputs. An unused `using` is missed if a later file of the unit uses that name.

A unit's key is its text with all includes, comments and macros, and the flags, the settings, the version and the script. A change to a header of `base` checks nearly all again.

## Workers

Each has namespaces of its own, so no test can signal another worker's process or take its port. The worker adopts what `cairn up` leaves, and so learns how it ends.
Python's audit hook tells which signals the test itself sent. The fault harness's own instances are not watched in this way.

- Slurm resolves no name on a host whose only address is 127.0.0.1, so each worker has a second one.
- Open MPI names files after process IDs, which are now the same in all workers. Each has its own `/dev/shm` and `TMPDIR`.
- A handler of SIGCHLD was the first design. That signal can go to another thread, so a timer is used.
- xdist once ran a worker outside its main thread, where no handler can be set. By its source, only `-v` allows that, and it is now prevented. 48 tries did not repeat it.
- The object service and the nodes exit 0 on SIGTERM, so such an exit counts as a death too. A stray SIGTERM would explain the service that once vanished without a trace.

## Why not 22 minutes

A whole run needed 46,600 core-seconds at f79659a, with half of clang-tidy's units skipped, which is 24.3 minutes of 32 cores. The system tests are 28,700 of that, and the five builds 8,100.
A profile of 24 tests under each sanitizer is flat: page faults take 20 to 27%, system calls 24 to 28%, Python 12 to 17%, and no function of ours over 3%. So only fewer tests, or fewer builds, would reach the goal.

## Tried and left: pool threads on demand

An idle node then has 36 threads, not 70, and 40 to 53 after one version. But three of the six tests of thread limits fail: a node whose spare threads others have taken can neither commit nor fail over.
Pools wait for each other, so [letting a job wait for a thread](bugs/thread-limit-kills-nodes.md) can deadlock. The idle threads are the reserve, and they stay.

## Tests that a pause can still fail

Four tests [assume that no node is silent for half a second](bugs/tests-take-one-look-at-status.md) during one step. They now wait for a healthy cluster just before it.
No wait can rule out a pause within the step, and allowing for one would excuse the bugs that they look for. They rely on the lower load.

## Failures and their causes

| In a run of the release build's system tests | Cause | Cure |
|---|---|---|
| `test_the_coordinators_role_goes_to_a_node_that_has_had_its_restart` | [A race in the node's log](bugs/hand-over-is-logged-as-a-stop.md) | Fixed in the node |
| `test_a_change_during_the_commit_is_named_and_saves_nothing` | Inferred from the logs, and not repeated in 40 runs: a node took its shard just after SIGSTOP. Under load the signal takes up to 4.5 ms | `paused` waits until every thread has stopped |
| The same, later | Its look at the status waited for the paused nodes. Meanwhile the segment was placed anew and committed, before the change. Staged with changes after 0.1 to 2 s, 10 commits were refused and 2 saved the right bytes | The catalog has no majority until the change, and the test looks at the nodes' files |

## Whole runs

| Commit | Command | Minutes | Core-seconds | Verdict | Cause of each failure |
|---|---|---|---|---|---|
| 28e45a4 | `.ci/run`, beside other builds and tests at a load of 60 to 380 | 36 | 43,500 | Failed | One by chance, of 4,029 system tests: see below. Five always: a module's name in mypy, findings of clang-tidy, two unit tests that expected the log's format 2, a flag in an example of `exec --help`, and Open MPI's own use of zlib in `exec.sh` |
| 2b07440 | `.ci/run`, beside the recorded check and small builds | Stopped after 20, with about three quarters of the system tests done | | Failed | One by chance: the timer that looks for deaths met a half-made `Cluster`, which then failed all of that worker's tests under ASan. Two always: clang-tidy had no flags for a new file, and `modelled_samples` failed in every other depth of folder, as libstdc++ grows a path with an inexact product |
| 3d70751 | `.ci/run`, for 17 minutes beside the recorded check | 25 | | Failed | One by chance, a race in the product: `test_in_an_outage_writers_are_refused…` got exit 6 for 5. Shards that had waited 8 s for room were dropped just before the verdict came, and the sender took those 8 s for silence. It now waits anew |
| 85ce34c | `.ci/run`, beside other builds and tests at a load of up to 320 | 39 | | Failed | Eight tests, and a unit test's rig that read past its end. Two tests were outdated, by the repair of open versions and by overtaking. Five met the new handling of slow nodes or placing anew; their causes are in those entries. `test_a_command_that_one_rank_starts…` needs a writer to be admitted within 200 ms, and under TSan one was not; it is unchanged. The release build's `commit_test` spun for 53 minutes, probably from that rig. CTest now ends a program after 20 |
| 16605ac | `.ci/run` on an idle machine | 24 | | Passed | |
| f79659a | `.ci/run`, beside the recorded check | 27 | 46,600 | Passed | |
| f79659a | `.ci/run` on an idle machine | 26 | | Failed | One by chance: TSan reported a race in `store_test`. See below |
| e893741 | `.ci/run`, beside other builds and tests at a load of up to 490 | 47 | | Failed | Three always: a long line, three findings of clang-tidy, and two new classes that the list of exports lacked. Three by chance, of 4,409 system tests and the unit tests. Room was kept for small runs that could not take it, so a version that fitted waited for a held drain; that is fixed in the product. A test recorded its node again after stopping it, which then counted as a death. And ASan missed a pointer of a test's network thread that ran on at the exit; that is inferred, and the thread now ends first |
| 65a005d | `.ci/run`, beside two recorded checks and other builds at a load of up to 340 | 35 | | Failed | None by chance. Two always: a header's format, and records with an array in a field, which zarr 3 cannot hold |
| b7564a7 | `.ci/run` | 28 | | Failed | One by chance, in the harness. `crash-all` emptied a disk and kept another node down, while rejected uploads had kept the archive from noting an earlier empty disk. The third such node [waits, as it should](blank-folders.md), and with it the catalog's majority. Which nodes are hit depends on who is the coordinator. The harness now lets the archive take note first |
| 62a913c | `.ci/run` on an idle machine | 26 | | Passed | |
| e7f5d30 | `.ci/run`, beside other builds and tests at a load of up to 440 | 39 | | Failed | None by chance. Three always: a link to a page that was yet to come, a finding of clang-tidy, and a step that was added in the middle of a Python test |
| 652de1d | `.ci/run`, beside the recorded check and small builds | 30 | 53,100 | Failed | One by chance, **and still open.** `test_a_version_is_saved_beside_a_bad_link[pages]` saved and verified its version, but no node logged "could not store it". Perhaps the range went to another builder than the one whose links were bad. The logs were gone |

**The race that was none.** A file and its folder are synced side by side. Both syncs failed, and one thread left a copy of its error for the other. Copies of a `std::runtime_error` share their
message, and libstdc++ counts the owners in code that is built without TSan. So it saw one thread read the text and the other delete it, with no order between them. Ten lines repeat that every time, and
so does any exception that passes through a `std::future` whose promise outlives the `catch`. We have a dozen such futures, so moving this one error, as we now do, leaves the kind.
Wrapping the destructors to tell TSan of the count needs a lock, whose order would hide real races. So `tests/tsan.supp` names the two functions that free an exception. A planted race in a `catch` is still reported,
and ASan still sees an exception that is used after its end.

`test_a_command_that_one_rank_starts…` checks the message of a command that times out while it waits for a rank. Its timeout of 200 ms could come before the store had answered at all, and then rightly gave another message. It is now 5 s.

`Base.InheritsReplacesAndErasesWithoutStoringAgain` found its version not buffered, under TSan. The runs of earlier tests on that file's cluster count as active for an hour, and
their 560 MiB asked for more room ahead than it has. So a base left the buffer as soon as it was persisted, and a slow test saw that. The cause is inferred from those sizes, as the nodes' logs were gone.
That cluster now makes no room ahead, as at 0.4.0. A tester (a model) judged the test as strict.

## Failures by chance before 0.7.0

CI failed two system tests under TSan, and the output of one was lost. Neither needed TSan. Repeats on a machine at a load of 50 to 400 found the causes, and two bugs of the product.

**Three nodes need not share a segment.** From eight nodes on, each stripe leaves out a node at random, as [its spare](detours.md). Tests from before that killed three given nodes and awaited a loss.
If every segment had left out one of the three, the version was rightly repaired, and the wait never ended. The lost output's test hung so in 3 of 40 runs of the release build, and the nodes' files showed why.
The others were found by reading every test with eight nodes or more. Each runs in three builds, so together they would have failed about one run of CI in three (computed).

**A wrong mount that went could halt a cluster.** `test_packs_that_went_to_another_archive_are_drained_again` failed once in a whole run under TSan, with "another cluster has been recovered from this archive".
The publisher saw a stranger's entry, and then asked whose log it was. If the right archive was back by then, or none was there, the two answers together meant a successor. The sign of a successor must now still show after that question.
A unit test changes the archive before each read in turn, and failed before. The opposite change, to a stranger's archive in the middle of an append, is not covered.

**A path tripped a floating-point trap.** `HostModes.NoCallTripsATrap` died of SIGFPE in 60 of 60 runs under pytest, and in none of 1,500 starts outside it, so it was first taken for a race.
The look for notes of restores joins paths on the caller's thread, and libstdc++ grows a path by an inexact product. The length of the state folder's name decided. That look now sets the host's modes aside.

| Test | Change | Why it is as strict | Before | After |
|---|---|---|---|---|
| `test_a_job_goes_on_saving_while_its_last_version_cannot_be_read` | It saves version 1 in new runs until the other five nodes hold fewer bytes than its data | The same nodes are wiped and the same is demanded. The version is now sure to be unreadable | 3 of 40 hung | 0 of 40, and 0 of 6 under TSan |
| `test_a_version_that_has_lost_too_many_shards_ends…` | `three_sharing` picks the victims from four nodes | Three still die, and one may now be a member of the catalog | 3 of 60 hung | 0 of 80 |
| The four cases that call `overtake` | The same | Only the choice among the four nodes without a seat changed | 0.4% each, computed | 0 of 20 |
| `test_status_claims_no_rack_while_a_version_from_before…` | The rack of three is made of such nodes | The racks have the same sizes | 0.1%, computed | 0 of 5 |
| `test_a_new_catalog_finds_the_shards_on_stand_ins` | The fullest of its three victims dies first | They are the same three | 0.1%, computed | 0 of 5 |
| `test_a_lost_disk_costs_only_its_shards`; deletions in `purges.py`, `test_partial_outage.py`, `test_eviction_looks.py`, `test_log_lag.py`, `test_restore_interrupted.py` and the harness's `lose-disk` | `remove_in_use` deletes until the folder is gone | The folder must exist first and be gone after, and the nodes run throughout | Once in CI | 0 of 20 for the first |
| Every `Path.glob` | A folder that goes while it is listed counts as empty, as from Python 3.12 on | A listing a moment later gives the same | By reading | |
| Sums of shards' sizes in three files, `purge` and `ports_reached` | They pass over a file that has just gone | The same | By reading | |

Then 34 cases that are new or have spares passed 20 runs each of the release build.

**Still open:** `test_in_an_outage_writers_are_refused…[--timeout=6s]` once got exit 6 for 5 at a load of 280, and then passed ten times. The coordinator logged no abort, and a wait for room only 7.2 s after the version opened. The cause was not found.

### A crowd on starved nodes

`test_a_crowd_that_waits_gets_its_verdicts…` starved no node, unlike the script that it replaced. Control groups need root, so the six nodes now share one core with busy loops. The control is a build that measures no [lag](busy-is-not-dead.md).

| Ranks | Busy loops | The control | The product |
|---|---|---|---|
| 24,000 | 12 | Passes twice | 26 and 34 s |
| 60,000 | 12 | Not run | Two runs did not end in 150 s together |
| 16,000 | 40 | No outcome in 200 s | 34 to 82 s, too near the ranks' two minutes |
| **6,000** | **45** | No outcome in 180 s | 18 to 49 s, and one term in 40 of 40 runs |

Under a sanitizer the nodes are still not starved. Nor are those of the test with 48 real ranks: the old script had 800, which CI's process IDs do not allow. With 48 and 60 loops the product passed three of three and the control failed twice,
but the kill came after the commit, in the restart, so that was not kept.

No wait was cut. Each long sleep outlasts a timer of the product, and the time is [the tests' CPU](ci-schedule.md#a-whole-run).
