# `rm` did not see a batch job that had only called `open`

- **Found** by reading, with [the rules for history](../history-rules.md).
- **Cause:** `open` was the one read that did not name its batch job.
- **Fix:** the question carries the job, and the coordinator notes it as for `peek`. That is one catalog write for each job and run, and no further message.
- **Test:** `test_a_program_need_only_have_opened_a_version` in test_rm_of_batch_jobs.py.
