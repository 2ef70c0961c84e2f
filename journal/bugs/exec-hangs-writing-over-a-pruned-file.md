# Under `cairn exec`, ranks disagreed on whether a pruned file was there

**Superseded** in release 0.7.0 where it guesses a checkpoint's end, or calls a bug open: `exec` now [commits only on proof](../exec-proofs.md).

- **Found by** a tester (a model), with two names in turn and `--keep-last 1`.
- **Showed** as a hang in `MPI_File_open` under Open MPI, and as ENOENT in all ranks but the first under MPICH.
- **Cause:** a pruned file is absent for an open without `O_CREAT`. Both libraries give that flag only in rank 0, whose open left no trace.
- **Fix:** such an open sets a mark, pruned or not, and other writers then find the file until the next commit.
- **Rejected:** truncating in that open. Where all ranks give `O_CREAT`, one could empty what another has written.
- **Test:** `test_all_ranks_find_such_a_file_once_one_has_created_it` in test_exec_watchers.py.
- **Limit:** by the code, a prune can still come between two ranks' opens of an older checkpoint that neither creates.
