# The tests that the fixes of 0.6.0 changed

Five testers (models) who had not written the fixes judged each changed test, mostly by reading. Tests that changed after their reading are not covered.

## As strict, or stricter

| Area | Tests |
|---|---|
| The store and the log | Golden bytes, the simulator's checks of the log's order, fixtures and set-ups, `buffer_healthy` for the old `healthy`. No changed fault test demands the new `healthy`, and only some seeds now lose the log's head |
| Histories | `Lines`, `Ownership`, `Launcher`, golden bytes, and tests that gained an upgrade step or `--all`. Three old cases had rested on a bug |
| `cairn exec` | All. But the new `test_every_way_out_saves_what_has_ended` checks no exit status |
| Libraries | Borrowed memory, the end of a program, links. They no longer reach the two `changed_memory` guards, and the abort is tested only on 8,000 bytes |
| Access | Bad links, revocations after a recovery, a change of the secret |

## Weaker, and what became of each

| Test | How it was weaker | Outcome |
|---|---|---|
| The simulator's "an empty buffer is full" | One record with a false huge table turned the bound off | The old bound is back, with no exemption. A build claims a huge table only if its version takes no more room than three copies |
| The simulator's "a recovery drops" | A run's deletion excused it even if the log lacked the order | The log must have that very order, also in the check of each prefix |
| The successor of the known bug `survivors-never-start-on-a-backup` | It repeated `recover` until that passed, on 4 nodes and not 6 | Still looser. One try was enough on 4 and on 6 nodes, but the admission of folders has changed since that trial |
| `test_calls_on_a_file_system` | Its workload avoided the read-back | Both workloads run. The old one gets 8 more calls for each pack: evicting and pruning 300 packs took 5,615 calls with the read-back, and 3,125 without |
| `test_it_follows_through_a_failover_and_an_outage` | No version without a step | It has them again |
| `test_the_log_says_who_did_what` | It ran the host's `squeue` | Every test has a stand-in |
| `test_what_an_administrator_issued_ends_with_it` | Nothing showed that a reused name does not revoke too much | `test_revoking_spares_what_another_key_of_an_issued_name_issued` does |
| `LeavesOneRoundAfterTheLastFinish` | Three rounds for two | Kept: it is the cost of polling the holders |
| `ASlowLookHoldsOnlyWhileNodesGoOnAsking` | A turn may wait 100 ms, so shorter gaps in the lease pass | Kept: the old form demanded 10 s with no new answer, [which was the bug](last-good-copy.md) |
| The successor of the known bug `pause-delays-prunes-by-age` | One long pause in a unit test, for 40 short ones on real nodes | Still narrower |
| test_unmarked_ranks.py | The retry has `--attempt 1` | A plain retry is still untested there |

## What the stricter tests showed

- `test_the_last_folder_is_taken_by_a_recovery` also repeats `recover`, which can hide a refusal. Given one try before that change, it exited 7, as the node with the last folder was still waiting.
- On 6 nodes it was wrong to demand version 2 as on 4. Three lost disks took it, so that case can demand only the recovery, as the script did.
