# A job that had lost its run marked the restart point unfit

**Superseded** in release 0.7.0 where it guesses a checkpoint's end, or calls a bug open: `exec` now [commits only on proof](../exec-proofs.md).

- **Found by** a tester (a model), with `cairn exec --take-over` in the folder of a running job.
- **Showed** as "the program has deleted its newest checkpoint", and a restart from the one before.
- **Cause:** the new job removes the old one's stubs, and the old one took that for the program's deletion.
- **Fix:** a job first removes a file in the other's private folder. Each look at the stubs that could mark or save a version then checks that this file is still there, and otherwise stops the job.
- **Rejected:** fencing every mark. A late rank of the old job still knows that its version is half.
- **Test:** `test_stubs_that_the_next_job_removes_leave_their_version_fit` in test_exec_watchers.py.
- **Two regressions, mended:** a tester (a model) found that another user's file stopped the next job, and that deleting all empty files stopped a running one. The removal may now fail, and the file has bytes: `test_a_dead_jobs_tenancy_that_cannot_be_removed_stops_no_job` in test_exec_rules.py.
- **Limit:** so a take-over by another user in the same folder gives no such notice.
