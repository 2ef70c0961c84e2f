# `rm` deleted the run of a batch job that had not ended

- **Found by:** a tester (a model): `rm-misses-a-job-that-squeue-filters-out`, `rm-takes-a-failed-squeue-for-no-job`, `rm-misses-a-batch-script`.
- **How it showed:** `rm RUN --yes` exited 0 while the job was being requeued, was stopped, was outside `SQUEUE_PARTITION`, or Slurm's controller was down. Under other schedulers it always did.
- **Cause:** It looked for proof that the last saver lives, and deleted without one.
- **Fix:** It needs proof that the jobs have ended, or `--job-ended`. That goes for the owner, the last 16 batch jobs that saved, and those that have read since, because a note put at a prompt hid the job before it. A job of another cluster, one that `PrivateData` hides, and one listed under another user name prove nothing either. `--yes` for a whole run needs `--all`, as an empty variable would otherwise name the run.
- **Test:** tests/system/test_rm_of_batch_jobs.py, with stand-ins; test_three_users.py has a real Slurm. `PrivateData` has no test.
- **Rejected:** Asking `qstat` and `bjobs`. Neither could be tried here, and a misread answer deletes a run. Letting `--job-ended` overrule a job that Slurm lists: a script that always gives the flag would have no guard.
- **Second cases,** by a tester (a model) of the fix: a note also hid a job that had only restored, and `peek` left no trace, so the last 16 readers count too. A job of PBS could not delete its own run. A program that only calls `open` is still unseen.
