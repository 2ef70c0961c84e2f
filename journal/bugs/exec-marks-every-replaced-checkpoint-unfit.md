# Under `cairn exec`, making room for a checkpoint spoilt the one before

- **Found by** a tester (a model), with a program that deletes its files, passes a barrier and writes them anew, and has no other barrier.
- **Showed** as a run in which every version was unfit, so that the next job began at step 0. If only the marker was deleted, the rest became a fit version.
- **Cause:** the meeting that confirms a watchers' commit took any missing file for the last word on that checkpoint. A version that a meeting had committed was not judged so.
- **Fix:** that meeting now confirms a version that has lost files, and [one rule](exec-revives-a-deleted-checkpoint.md) judges deletions for both. Only a lost file with a temporary name still has it saved again. `MPI_Finalize` judges as before, as no checkpoint can follow.
- **Rejected:** putting the verdict off for 5 s. The version would stay provisional, and the next checkpoint's files could count as late.
- **Test:** `test_making_room_leaves_the_restart_point_whole` in test_exec_watchers.py.
- **Cost:** a checkpoint that is deleted as bad before a barrier stays fit if no older one is left, or if a child process deletes it.
