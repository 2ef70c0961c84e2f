# Committing an unchanged program's checkpoint in the background

A site's spool did nothing for `cairn exec`, which waited for each commit. The doubt was that such a program has not asked for a background commit, and takes its checkpoint
to be saved when its last call returns. So each thing that it may do on that belief needed an answer.

| It may | Harm | Answer |
|---|---|---|
| Delete the checkpoint before | None. It deletes stubs, and no rule prunes the newest committed version | Nothing to do, but see below |
| Write the next | Two on the spool, and a failure that nobody sees | Its `begin` waits, and fails if the last did |
| Read it back | The version is not there yet | The read waits |
| End, often by `MPI_Abort` or `exit` in one rank, after a last checkpoint | The launcher kills the other ranks while they send | Every way out waits. The commit is of all ranks, so one rank's wait covers the others |
| Be refused soon after | Likewise | The refusal waits. So does the mark of unfit, which needs a committed version |
| Sync it | It has asked for durability in so many words | That commit blocks |
| Change a file of `--also` | Rank 0 may not have copied it yet. The blocking commit had been a barrier too | A barrier follows `commit_async` |
| Crash, or be killed | The last checkpoint is lost, whole | None. It is the trade of any spool, and the version was never shown as saved |

| Option | Against it |
|---|---|
| Always wait | The programs that cannot be changed would be the only ones that cannot gain |
| A flag | The site has already chosen, and `CAIRN_SPOOL=off` is there for a job that disagrees |
| Always in the background | Without a spool only the last 64 MiB could wait, so the risk buys almost nothing |
| Go on after a failed commit, as the examples do | The program may read that checkpoint or have told others of it, and cannot be told |
| **With a spool, unless the program syncs; a failure stops the job** | Chosen |

The ranks agree on the choice in the meeting's allreduce, as only some may have a spool or have synced. The wait in `MPI_Abort` and `_exit` takes no lock on the job: another
thread may hold that in a meeting which will never end.

## An independent check

A tester (a model) held the commit, and had the program go on and die.

| The program | Was left with | Now |
|---|---|---|
| Starts from a checkpoint of real files, writes its first under Cairn, and deletes the real one | **Nothing** | A job's first commit blocks if real files matched. A wait in `unlink` would miss a child's `rm` |
| Opens a new file again with `O_SYNC`, writes with `RWF_SYNC`, or syncs in a rank that wrote nothing | The checkpoint before | A sync goes by the file, not by what the rank has changed |

A first open with `O_SYNC` and `_Exit` did wait, and `exit(0)` after a failed commit did fail the job. `sync`, `syncfs`, `aio_fsync` and `execve` are not hooked, so they do not wait.

## Rules that the user's manual leaves out

| The program | Then |
|---|---|
| Begins the next checkpoint, or reads the last | It waits for the commit |
| Calls `MPI_Finalize`, `MPI_Abort`, `exit`, `_exit` or `quick_exit`, or is refused | It waits for the commit |
| Uses `fsync`, `O_SYNC` or `MPI_File_sync` on a checkpoint's file | It waits for that checkpoint's commit |
| Deletes an older checkpoint | Only its stubs go. The version stays until it is pruned |
| Starts beside real files that match | It waits for its first commit, as it may then delete those |
| Crashes or is killed before the commit | **The restart gets the checkpoint before,** though the program may have said that it wrote this one |

A commit that fails stops the job at the next meeting or wait.
