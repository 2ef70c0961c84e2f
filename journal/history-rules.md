# Seven rules for a run's history

Release 0.7.0 has replaced rules 1 and 2, and all that is said here of reads and guesses, by [one that never chooses](never-choose-a-parent.md).

## The problem

[A version's parent](parents.md) was guessed from its step, its base, its token and its job's reads, by one function, while another judged the save from
slightly different facts. Restarts and prunes trusted the guess. Two rounds had patched it case by case, and testers (models) still found 33 bugs in 0.5.0,
six of them losses. One of them proposed these rules, with a trial patch and a random test that 0.5.0 failed in 38 seeds of 40.

## The rules

| | Rule | Where |
|---|---|---|
| 1 | A save continues what its job last saved or wholly read. A read is known by its transaction | `state_of`, `note_start` |
| 2 | One class checks every save and chooses its parent. Only a step under the store's ID needs proof; any other save is refused on evidence | `Placing` |
| 3 | Only `branch` and `rewind` abandon a fit version, and `--keep-last N` leaves N fit ones | `settle_parent`, `kept_by` |
| 4 | A claim names its kind, and comes after all checks | `Purpose`, `Admission::take` |
| 5 | A restore resolves its version once, and holds it | `open_held` |
| 6 | For `rm`, no answer is no proof | `is_queued` |
| 7 | A `rewind`'s copy stands for its original | `original_of` |

## Which read counts

A job's own save outdates all that it read before. Of its reads since:

- An `open` through the saving `Store` comes first, then a `restore` or `restart`, then restores into other folders, and then the last `get` and the highest.
- A read of a higher step than the save's counts only if it was a restore, and no other fits. A lower step comes before an equal one.
- A look at an earlier version of the line does not count if the job has had the restart point and the step rises. A `get` also yields to the job's own save, unless the step points to it too.
- A note, which is a save with no step on a base, outdates no read for a branch whose step falls.
- If ranks have opened different versions, the lowest rank's counts.

With `branch`, a base that is inherited and has the same step comes before all of these. Without `branch`, a read only decides which unfit versions stay on the line.

The first build stopped there, and a tester (a model) lost a good step in five new ways within half an hour: [any order of reads is wrong for some script](bugs/branch-after-several-reads.md).
So a branch also stores its other possible sources, and `--keep-last` keeps what it would under each.

## Options

Only the trial patch and the chosen design were built. The rest was judged on cases, and nothing was timed.

| Question | Options | Chosen, and why |
|---|---|---|
| A job restores an old version, and saves that folder under its own ID | Abandon, as 0.5.0 and the trial did; continue the newest, as 0.4.0 did; refuse | Refuse. A sweep of cases and a return from a blow-up look the same. Abandoning loses the sweep's cases, and continuing lets `--keep-last 2` keep the blow-up. `trust` gives the one, and `branch` the other |
| Which restore counts | The job's last, as in the trial; the last into each folder | Each folder. In the trial, a second restore for a plot hid the first. A job keeps at most 64 entries, so that it pushes out no other job's |
| How ranks with folders of their own agree on the folder | The last rank's path, as in the trial; every rank's; the path without its digits; without its rank and host | Without rank and host: with no digits, `chk100` passed for `chk300`. A shared folder is known by its inode too. Only the first rank to come is judged, so one path matched by chance, and all paths would not fit a list that is written whole |
| When such a restore is whole | A third meeting; a bit for each rank in the meeting's record | The bits. A meeting needs a deadline, and a slow disk would then fail a good restore. It costs a small catalog write for each rank. Ranks that share a folder need none |
| A rank that objects to a save | Fence only at the commit; meet before the claim | Meet. A deferred fence breaks the promise that each change of owner fences, and the simulator rejects it. It costs one meeting for each `save --per host` or `rank` under a new token, as is every `srun`, and no rank sends before the slowest has scanned |
| A job that holds the original of a copy | Refuse it, as in the trial; let it go on | It goes on: `restore` and then `rewind` is as right as the other order |

## What stays a guess

| Case | Tried | What is left, and why |
|---|---|---|
| A fresh start without steps, or with its own ID and a step as high | Refusing every job that has read nothing stops a loop of plain `put`s at its second. Refusing only batch jobs stops an array that deposits results. Now a batch job is refused if the restart point's job had itself restarted | A run's second job, and scripts outside a batch job. Their requests equal a depositor's: `fresh-start-in-a-run-without-steps` |
| A job that has had the restart point restores an older version, and saves a higher step from another folder | The folder of each restore is now known | Its requests equal those of a script that plots an old version. It continues the newest, which abandons nothing |
| A script always says `branch`, and restores for a plot | That is now a look, if the job restarted into the folder that it saves | A run's first job has not. Its requests equal those of a script that goes back through an input folder, and it did ask to branch |
| A job counts its steps anew with `branch`, and no restore | Continuing its last save | That would end the documented way to start afresh. Rule 3 keeps N versions |
| `trust` lets a fresh start with a higher step pass | Nothing | It is the user's word about what the store cannot see |

A run's first `retain` rule still applies to its old versions at once. That is the user's order, and a program sets its rule at each start, where nobody could be asked.

## The model test

`tests/system/test_history_model.py` plays 40 random moves of two batch jobs on a real cluster: saves by one or two ranks, in one folder or their own, under the
store's IDs or their own, programs that restart or open, restores, take-overs, failed `get`s, rewinds, marks, prunes and requeues. A model of 20 lines predicts
exit codes, parents, the line and the restored bytes. It has no faults. The suite runs 6 seeds, all of which 0.5.0 fails. An earlier build of this release passed 90.
