# A first job under `cairn exec` that saved nothing left the real files changed

- **Found by** a tester (a model): `exec-leaves-real-checkpoint-renamed`, `exec-first-job-leaves-newer-side-file`.
- **Showed** as a fresh start that deleted the only checkpoint, which the first job had rotated to `chk.old`, or as an old checkpoint beside a newer clock.
- **Cause:** until the first commit, the real files are the restart point. But only deletions and the end's note were undone.
- **Fix:** such a job notes each deletion and rename, and keeps what a rename replaces. Its end, or the next job, undoes them in reverse order. It also copies all `--also` files, which go back as at a restart if it had begun a checkpoint.
- **Rejected:** noting a rename before the call. If that failed, the undoing would swap two real files. A kill between the call and the note still leaves it done.
- **Test:** `test_a_first_job_that_saves_nothing_is_undone` in test_exec_rules.py.
- **A regression, mended:** if the user went on without Cairn in between, that work's side files went back too (`exec-undoes-work-done-since-a-killed-first-job`). Now a new real file that matches calls the undoing off: `test_work_without_cairn_since_a_first_job_stays`. An edit by hand still goes back, with a message and a copy.
