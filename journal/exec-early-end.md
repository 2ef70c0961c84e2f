# An `--end` that comes too early

## The problem

With an early `--end` and a barrier after it, half a checkpoint commits. [The first checkpoint's test](exec-proofs.md#the-first-checkpoint-tests-the-flags) caught that only if the rest had a new kind of name, and `--writers any` turned it off.
So `chk.100.0`, a barrier, `chk.100.1` passed in silence. If the rest gives no sign, the half is the restart point for as long as the program computes.

## No rule can do without names or clocks

`chk.100.density` and `chk.100.energy` must be stopped, as 0.6.0 did. Two quick checkpoints, `chk.100` and `chk.101`, must pass. With a barrier after each and no pause, their calls differ only in the names.
Likewise two files of one kind are two checkpoints if an hour lies between, and a program need make no call while it computes. So the aim became one question, and not the end of guessing. A wrong guess here stops a job, and never makes a version.

| Option | Verdict, by reasoning |
|---|---|
| Stop every step straight after the first commit, whatever its name | Exact and short. But each program with two quick checkpoints would need a new flag |
| Only the rhythm: a program must pause at its commits, or never | It needs no names, but loses the halves that 0.6.0 caught in programs that end soon |
| Hold the second checkpoint to the first, however long after | Refinement adds files, and a slow file system makes pauses. Good versions of long jobs would turn unfit |
| Tell at the restart, from which versions the program reads | A mesh that is written once looks the same |
| **What follows straight after the first commit must repeat the first checkpoint** | Chosen |

## The rule

A rest with no sign joins the next checkpoint, which then has more files than the first, and a pause before its sign. Neither needs a name, so `--writers any` excuses neither.
They replaced two cases: a name with the sign's digits, and a new kind that is followed by the first one. To write a file of the first checkpoint anew shows that the next has begun.

If each part gives a sign, the commits come in bursts. One burst is what an initial checkpoint and a quick first step give too, so it takes two of equal length.
The job then stops in a pause, when its last version and the older files that this names are whole. So nothing turns unfit.
A burst allows one barrier between its commits. With more, a small program whose checkpoints are about 1 s apart would have bursts by chance.

Two wrong guesses stopped correct programs in the tests. One counted the files of a second checkpoint that began by rewriting the first. The other stopped a new kind of name at the next barrier, even in a rank that had been idle.

## What was run

`test_exec_early_end.py` draws programs of two or three parts on one or two ranks. They vary in names, renames, barriers, how they compute, and which early `--end` they get.
Of 60, all were stopped with the advice to name the last step, and with no half as the restart point. Before, 12 were. With the last part as `--end`, 20 of 20 saved whole checkpoints.
The 300 programs of [the earlier comparison](exec-real-programs.md) were not kept, so its 19 halves were not replayed. These are drawn from their description.

A tester (a model) ran 25 jobs of LAMMPS, of which three left halves fit. They wrote two files in each turn of a loop that never paused, with several barriers between.
More files now count after any number of barriers if the first has a new kind of name. With names of one kind they look like refinement, and the job only exits 4 at its end.

## A prune under `--self-contained`

A tester (a model) saw by reading that a prune then takes the other half. Five drawn programs with parts of one kind all lost their last whole checkpoint to `prune --keep-last 1`, even those that were stopped for their bursts. Now none does.

| Option | Verdict, by reasoning |
|---|---|
| Believe the flag only once a restart has worked | Exact, but a run's first job could prune nothing |
| Always spare the version before | A drain rule and `--keep-every` would cost twice as much, for every correct program |
| **Spare it until the job's versions repeat its first, and spare all while they come in a burst** | Chosen |

A rest with no sign joins the next version, which then has other kinds or numbers of files than the first. Two such versions in a row hold a whole checkpoint. What a version needs is fixed as it opens, so a job's first two always spare the one before.
The price is one more version for programs whose files vary, and `--writers any` for those that checkpoint at every barrier with no pause. The job names that flag.

The first form would have made a drain rule skip nothing of such a program, as each version kept the one before, and a hurried job persist two versions for one. We saw that only later, by reading. So these lists are marked: skipping heeds only the newest version's, and a hurry none. Under a drain rule, the archive may thus have only halves until the job ends.

A tester (a model) found one more: a program whose fourth checkpoint is the first to have a rest, pruned to one version. Only always sparing the one before would keep a whole one, at the price above. It stays, and `--keep-last 2` avoids it. This is a choice, and no proof.

Parts that each give a sign, two barriers or 2 s apart, stay. Their calls are those of whole checkpoints, whose user has asked for just that prune. With m parts it takes up to 2m - 1 versions to hold a whole one, and nothing bounds m.

## What is left

Each of these versions is the folder as a kill at its commit would have left it.

| The rest | Its twin, which must pass |
|---|---|
| Comes after 2 s and has no new kind of name | The next checkpoint, whose ranks wait for each other. The job still exits 4 at its end, as the last rest is unsaved |
| Has its own sign, after two barriers or 2 s | Checkpoints at uneven intervals |
| Has its own sign and the same kind of name, in a job that never pauses or has one checkpoint | Quick checkpoints |
| Is a rename that only changes digits, after a barrier | A rotation |

With a sign for each part, a half is the restart point only until the next part commits, as it would be on disk.
`src/posix` did not shrink. The rest of it is the hooks, stubs and returned files, where we found nothing to delete but features. A later search for runs of four like lines found seven pairs, of which none is the same logic, and a count of each name's uses found no dead function.
