# A job that started afresh had the real run deleted, and two jobs took turns in one run

- **Found by** a tester (a model): `fresh-start-prunes-the-run`, `fresh-start-in-fortran`, `two-batch-jobs-interleave`, `two-batch-jobs-same-steps`.
- **Showed** as a rule that kept only the steps of the wrong job, or a restart point that jumped between two histories. All exited 0.
- **Cause:** IDs from `next` removed the guard of order, and nothing compared steps. Each `srun` has a new token, so nobody was fenced.
- **Fix:** the coordinator knows which version each job has saved or read, and compares steps. A save must continue the restart point.
- **Test:** `test_history.py`: `test_a_fresh_start_with_low_steps_is_stopped`, `test_of_two_jobs_in_turn_one_goes_on`. Also `tests/installed/fortran/history.f90`.
- **Cost:** a record's origin and the keys `starts/` are stored. A job that continues from its own files must give `--history trust`.
- **Design, and what was rejected:** [one-history.md](../one-history.md).
