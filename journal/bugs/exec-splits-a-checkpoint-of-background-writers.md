# Under `cairn exec`, a meeting split a checkpoint that threads were writing

**Superseded** in release 0.7.0 where it guesses a checkpoint's end, or calls a bug open: `exec` now [commits only on proof](../exec-proofs.md).

- **Found by** a tester (a model).
- **Showed** as two fit halves, when one rank's thread was 0.5 s slower and an allreduce came between.
- **Cause:** a meeting was taken as word from the whole rank, though only one thread is in it.
- **Fix:** if every rank gave a sign last time, a meeting does not commit while a rank whose sign came from another thread has given none. `MPI_Finalize` still does.
- **Rejected:** waiting for any rank that is behind, as the watchers do. Ranks that take turns would never commit, or would mix two steps.
- **Test:** `test_a_meeting_waits_for_the_threads_that_write` in test_exec_rules.py.
- **Cost:** if such a rank [stops writing](exec-guesses-too-widely.md), the job is stopped at its next checkpoint.
- **Open:** a job's first checkpoint has no last time, and after one split not every rank has signed (`exec-saves-each-threads-file-alone`).
