# Under `cairn exec`, a failure did not count once the close had committed

**Superseded** in release 0.7.0 where it guesses a checkpoint's end, or calls a bug open: `exec` now [commits only on proof](../exec-proofs.md).

- **Found by** a tester (a model): `exec-python-error-commits-half-a-file`.
- **Showed** with h5py. An exception in a `with` block closed half a file, the job exited 1, and the half was the fit restart point.
- **Cause:** only a commit that an exit waited for looked at the status. `MPI_File_close` and `MPI_Finalize` commit before that is known.
- **Fix:** such a commit notes that it is smaller than the last. Each rank that then fails marks it unfit, as the launcher may kill the others. After `MPI_Finalize` it connects again for that, so a job that succeeds ends as before.
- **Rejected:** marking after any `MPI_Abort`, as a waiting commit does. A job that writes one whole checkpoint and aborts would never advance. Also marking after a barrier or over 2 s later: a compressed checkpoint is often smaller than the last, and a later crash says nothing of it.
- **Test:** `test_a_failure_counts_though_the_close_has_committed` in test_exec_watchers.py.
- **Cost:** a whole checkpoint that is smaller than the last, and that a failure follows at once, turns unfit. The message says how to undo that.
- **Limits:** a run's first checkpoint, or a half that is no smaller, looks whole. A rule that keeps one version can prune the one before in the moment before the mark.
