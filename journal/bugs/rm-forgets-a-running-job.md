# `rm` deleted the run of a job that later ones had hidden

- **Found by** a developer (a model), who tried the suspicion that [a mere `open`](rm-misses-a-job-that-only-opens.md) counts as a job.
- **How it showed.** A running Slurm job had restored an older version, and `rm` was refused. After 16 other jobs had run `verify`, `rm` deleted the run. It also did so after 16 jobs had saved a result, or once a job that had opened the restart point got a block of an old version.
- **Cause.** `deeds_of_batch_jobs` guessed which jobs still matter: 16 savers, 16 readers, and none that had only got an old block.
- **Fix.** The guesses are gone. It names every batch job that the run's list of reads has, and the last 1,000 savers.
- **Test.** `test_the_job_need_not_be_a_recent_one` in tests/system/test_rm_of_batch_jobs.py.
- **Cost.** One `squeue` for each such job, so up to about 3,000. A job of another scheduler that has only got an old block now needs `--job-ended` too.
- **A second case,** which that cost makes likelier: a job that restored while `rm` asked about the others was missed. `rm` now fetches the list until it has no new job: `test_the_job_may_start_while_slurm_is_asked`. The round trip of the order itself is left.
