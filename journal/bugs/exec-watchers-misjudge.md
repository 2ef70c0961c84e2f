# The watchers of `cairn exec` took the wrong files for one checkpoint

**Superseded** in release 0.7.0 where it guesses a checkpoint's end, or calls a bug open: `exec` now [commits only on proof](../exec-proofs.md).

- **Found by** a tester (a model): `exec-commits-between-a-slow-ranks-files`, `exec-splits-checkpoint-at-a-slow-rank`, `exec-abort-commits-file-that-unwinding-closed`, `exec-takes-next-checkpoint-for-a-late-file`, `exec-commits-rotation-as-restart-point`, `exec-saves-old-checkpoint-with-later-side-file`. All came with the watchers, and were in no release.
- **Showed** as fit halves, as two checkpoints in one version, and as a checkpoint with the next step's side file.
- **Cause:** a rank counted as done once it had any bytes, and on another rank count its habits were forgotten. Any end file began the next checkpoint. Any rename or side file renewed the last. A failing exit committed whatever was closed.
- **Fix:** a rank owes the files and the sign that every rank gave. A second sign from the same rank shows a new checkpoint, and takes the mark off. A rename away from the main name renews nothing, nor does a side file that was written in time. A close during C++ unwinding is no sign, and a failing exit saves no closed file that has shrunk.
- **Test:** `test_exec_watchers.py`, `test_exec.py::test_a_file_that_an_exception_closes_ends_nothing`.
- **Wrong guess:** that a version is harmless if the folder once looked like it. It is not, as `--restart` and retention trust the newest version where the program would have looked further.

A second tester then found twenty more ways, most of them in programs that 0.5.0 had served.

| It showed as | Cause | Fix |
|---|---|---|
| Two fit parts of one checkpoint, and a prune of all whole ones | A known kind of name began the next checkpoint on any rank | Only on a rank that gave the sign. Else the next sign or meeting decides |
| A torn or stale side file, a name that `mv` had changed, a checkpoint that the program had deleted | Only hooked calls could renew a version | The confirming meeting surveys the folder again |
| A fit half after a failure, or after a late rank's first file | Failing and late ranks counted as done | They owe a sign |
| A prune for a half, after a kill | The hold died with the job | The attribute goes on if any rank was idle |
| A run with only an unfit version | The late write was killed, or `chk.b` was taken for late | The next job starts afresh; the sign's rank is never late at once |
| A requeued job that never got further | The fix above dropped any smaller checkpoint | Statuses from 64 are trusted, and others save it unfit |
| `chk.new` saved late, a lock file giving no sign, an output opened first, steady writing or a child's `rm` stopping the job | Guesses that were too wide | Each was narrowed |
| A half that had outgrown the last, a temporary name as the restart point, and no commit after a rename | Size proves nothing; only late renames taught; the wait forgot the signs | `MPI_Abort` always marks; timely renames teach too; signs are kept |

A rank that writes fewer files than last time holds the commit until a meeting, with a warning. A side file is copied at the commit, so it can be of a later step, as in 0.5.0. Two more stay, as no rule was found that tells them from a loss. A first `--match` that no restart reads looks like CP2K reading only its guess. Ranks that take turns at whole checkpoints, from rank 0 and with the first two under 2 s apart, look like waves.
