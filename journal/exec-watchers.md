# Committing under `cairn exec` without the program's help

**Superseded** in release 0.7.0, which has no watchers and [commits only on proof](exec-proofs.md).

## The problem

Release 0.5.0 committed only inside a barrier or `MPI_Allreduce` of all ranks. Testers (models) found that GROMACS makes none on one rank or with PME ranks, and that many programs end with `MPI_Abort(comm, 0)` straight after their last checkpoint. Those checkpoints were neither in Cairn nor on disk.
The yardstick became: a killed program resumes as it would without Cairn, or from the checkpoint before, or is stopped at its first.

## Options

| Option | Why not |
|---|---|
| Keep ended checkpoints on disk too | The bytes have left the ranks by then, so every write would go there. That is the stall that Cairn removes |
| Make deletions wait for the commit | Ranks that write in turn would stall, or commit halves |
| Let `cairn exec` be the parent | It dies with the job, and lacks the ranks' lists |
| A thread that calls MPI | It needs `MPI_THREAD_MULTIPLE`, which changes how the program's own calls run |
| Threads that talk over TCP | Each rank would listen on a port, which needs addresses and authentication |
| **Threads that meet through the private folder** | Chosen. That folder is shared already |

Only the last was built. The others were rejected by reasoning.

## Polling

A first trial let each rank look every 200 ms once it had heard of a call, and gave every rank all ranks' messages. By arithmetic, 8,000 ranks would have made 40,000 looks a second. Now the gaps grow with the job: all ranks together make 200 looks a second when idle, and 2,000 in a roll call. Rank 0 gathers and answers.
The price is time. At 8,000 ranks a rank looks every 40 s, and a commit takes about ten rounds of 4 s more. That was computed, not measured. A program that meets sooner never holds a roll call.
Ranks first assemble without the job's lock, and take it only when all have come, so a call that fails never stalls the program.

## Silence proves nothing

A rank that wrote N files or gave a sign last time must have done so again, however long it takes. An idle rank still looks like a late one, so the watchers' commit is *provisional* until the program meets or begins its next checkpoint.
The trial stopped a program whose write or rename came late, though 0.5.0 had served it. Now the late rank marks the version unfit before its `open` returns. The next commit copies that version's files from the store, beneath the new writes. A base would have been cheaper, but an unfit mark passes to heirs, and the logs' keys would collide.
With that, the trial's wait of 60 s at a first checkpoint could go: a wrong guess costs one copy, and a long wait costs a checkpoint.

What is late, and what begins the next? An idle rank's file is late. So is a new kind of name with the last checkpoint's number, from a rank that gave no sign. A rank that gave the sign begins the next. All else waits for the next sign or meeting: if no rank that ended the last checkpoint has begun again, the files are its rest.
The meeting that confirms a version also looks at the folder again, and saves what 0.5.0 would have saved there, if that differs. The first two forms of these rules were wrong, and testers showed that within minutes: see [the bug](bugs/exec-watchers-misjudge.md).

## Prunes

The version before a provisional one must stay. A pin was the first idea, but the job would later take off a pin that the user had set meanwhile. So rank 0 holds that version with `peek`. That ends with the job, so if any rank had no part in the last checkpoint, a version that opens before its meeting also gets the attribute `cairn.unconfirmed`, which prunes honour. Attributes are fixed when a version opens, so some that a meeting commits have it too, and `--keep-last 1` then keeps two.
The first `peek` did nothing: under a launcher it needs `{0, 1}`, and the code swallowed every error. The test of a prune found that.

## Exits

`_exit` may come from a signal handler that has interrupted `malloc` or a hook. So the leaving thread only sets atomics and waits on a semaphore, and the watcher does the work. If the watcher is stuck, the wait ends.

## Costs and limits

- One more thread in each rank, and one more block in each version.
- An exit with status 0 and no `MPI_Finalize` takes about 1 s, or up to 10 s if something is unsaved.
- A kill between the end and the commit costs that checkpoint. If the writers change from one checkpoint to the next, only a meeting commits.
- A late file whose name differs only in digits from one that its rank has written shows only at the next sign or meeting. A kill before that leaves the half fit.
- A file that a C or Python program closes after an error, under its last name, looks whole if a meeting follows.

## The test

`test_exec_differential.py` runs one solver with 19 habits, with and without Cairn, kills it at seeded calls and compares. Three habits may be stopped. With ten seeds, all 163 cases passed.
GROMACS, killed and restarted on 1, 2 and 3 ranks (one for PME), ended with the same bytes as an unbroken run. CP2K went on from its last saved step.
