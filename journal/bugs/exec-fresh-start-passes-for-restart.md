# Under `cairn exec`, a fresh start passed for a restart

- **Found by** a tester (a model): `exec-fresh-start-copies-old-checkpoint`, `exec-fresh-start-reads-only-a-guess`, `exec-later-job-saves-nothing`.
- **Showed** as step 100 of GROMACS displacing step 1000, with exit 0.
- **Cause:** any byte of any file, read at any time, counted.
- **Fix:** only a read of a file of the first `--match` counts, before that rank writes. A job that neither reads nor saves exits 4. Some users must reorder `--match`.
- **Test:** `test_exec_rules.py::test_a_fresh_start_is_no_restart`.
