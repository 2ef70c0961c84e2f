# Under `cairn exec`, making room for a checkpoint spoilt the one before

**Superseded** in release 0.7.0 where it guesses a checkpoint's end, or calls a bug open: `exec` now [commits only on proof](../exec-proofs.md).

- **Found by** a tester (a model), with a program that deletes its files, passes a barrier and writes them anew, and has no other barrier.
- **Showed** as a run in which every version was unfit, so that the next job began at step 0. If only the marker was deleted, the rest became a fit version.
- **Cause:** the meeting that confirms a watchers' commit took any missing file for the last word on that checkpoint. A version that a meeting had committed was not judged so.
- **Fix:** that meeting confirms a version that has lost its `--end` file, or all its files while no older checkpoint of their kind is left. `MPI_Finalize` judges as before, as no checkpoint can follow.
- **Wrong guess:** that it could confirm after any deletion. A tester (a model) showed that a rule then pruned the older checkpoint which the program had kept, and that a deleted lock stayed in every version. Both are now among the watchers' tests.
- **Rejected:** putting the verdict off for 5 s. The version would stay provisional, and the next checkpoint's files could count as late.
- **Test:** `test_making_room_leaves_the_restart_point_whole` in test_exec_watchers.py.
- **Built and undone:** any older file with bytes counted as a checkpoint, so that `chkA` could outlast `chkB`. A tester (a model) then matched a mesh too. Every version but the first turned unfit, and the next job went back to the first with exit 0: `test_a_mesh_is_no_older_checkpoint`.
- **Rejected:** counting only files under the first `--match`. One pattern may name both `chk.mesh` and `chk.state`, which make the calls of `chkA` and `chkB`.
- **Open, and the fix's cost** (`exec-restarts-from-a-withdrawn-checkpoint`): a checkpoint that is deleted as bad before a barrier stays fit if no older one of its kind is left. That barrier also lets a rule prune the older one. Up to it, such a program makes the calls of one that makes room.
- **Why the fix stays:** the cost is a wrong restart after a program has rejected its own checkpoint, which few do, and which only a watchers' commit ever noticed for such names. The bug cost every checkpoint of a program that deletes before it writes, which many do.
- **Open** (`exec-saves-the-rest-after-a-watchers-commit`): deleting the cells and keeping the header makes the calls of deleting a lock or a scratch file. The wrong guess above cured it.
