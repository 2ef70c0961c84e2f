# A job that was run again could not delete its own run

- **Found by** a tester (a model): `lsf-rerun-cannot-delete-its-own-run`.
- **How it showed.** The `rm RUN --all --yes` of an LSF job's rerun exited 7, as its own first start "may still run".
- **Cause.** A regression: `LSB_RESTART` had become [part of a job's name](batch-job-was-misnamed.md), and `rm` knew its own job by the whole name. A second attempt under AWS Batch had the same fault.
- **Fix.** `rm` leaves out what only tells starts apart, as it does for Slurm and PBS.
- **Test.** `test_a_rerun_may_delete_its_own_run`. It sets the schedulers' variables; no real LSF or AWS Batch was at hand.
