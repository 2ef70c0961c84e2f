# A take-over did not stop the old job

- **Found by:** a tester (a model): `take-over-does-not-stop-a-batch-script`, `take-over-never-beats-a-fast-job`.
- **How it showed:** The old batch job's next `srun` took the run back. Beside a job that committed ten times a second, a take-over into a large folder never came about.
- **Cause:** Only the token was fenced, and each launch has its own. The folder was checked anew for each restart point.
- **Fix:** The run remembers the last 16 batch jobs that it was taken from. The folder is checked again only for a version with other names.
- **Test:** `test_a_take_over_shuts_out_the_old_batch_job` and `test_a_take_over_checks_its_folder_once` in tests/system/test_reads_and_claims.py.
- **Left:** A job that commits new names faster than the folder is checked must still be stopped, or its version named by ID, as the message says.
- **Second cases,** by a tester (a model) of the fix: a job in its first leg has restored, but owns nothing yet. It is shut out too: `test_a_take_over_shuts_out_a_job_in_its_first_leg`.
