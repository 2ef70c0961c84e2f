# Under `cairn exec`, making room for a checkpoint spoilt the one before

- **Found by** a tester (a model), with a program that deletes its files, passes a barrier and writes them anew, and has no other barrier.
- **Showed** as a run in which every version was unfit, so that the next job began at step 0. If only the marker was deleted, the rest became a fit version.
- **Cause:** the meeting that confirms a watchers' commit took any missing file for the last word on that checkpoint. A version that a meeting had committed was not judged so.
- **Fix:** that meeting confirms a version that has lost its `--end` file, or all its files while no older file with bytes is left. `MPI_Finalize` judges as before, as no checkpoint can follow.
- **Wrong guess:** that it could confirm after any deletion. A tester (a model) showed that a rule then pruned the older checkpoint which the program had kept, and that a deleted lock stayed in every version. Both are now among the watchers' tests.
- **Rejected:** putting the verdict off for 5 s. The version would stay provisional, and the next checkpoint's files could count as late.
- **Test:** `test_making_room_leaves_the_restart_point_whole` in test_exec_watchers.py.
- **Cost:** a checkpoint that is deleted as bad before a barrier stays fit if no older one is left.
- **Open** (`exec-saves-the-rest-after-a-watchers-commit`): deleting the cells and keeping the header makes the calls of deleting a lock or a scratch file. The wrong guess above cured it.
