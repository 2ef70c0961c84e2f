# The watchers of `cairn exec` took the wrong files for one checkpoint

- **Found by** a tester (a model): `exec-commits-between-a-slow-ranks-files`, `exec-splits-checkpoint-at-a-slow-rank`, `exec-abort-commits-file-that-unwinding-closed`, `exec-takes-next-checkpoint-for-a-late-file`, `exec-commits-rotation-as-restart-point`, `exec-saves-old-checkpoint-with-later-side-file`. All came with the watchers, and were in no release.
- **Showed** as fit halves, as two checkpoints in one version, and as a checkpoint with the next step's side file.
- **Cause:** a rank counted as done once it had any bytes, and on another rank count its habits were forgotten. Any end file began the next checkpoint. Any rename or side file renewed the last. A failing exit committed whatever was closed.
- **Fix:** a rank owes the files and the sign that every rank gave. A second sign from the same rank shows a new checkpoint, and takes the mark off. A rename away from the main name renews nothing, nor does a side file that was written in time. A close during C++ unwinding is no sign, and a failing exit saves no closed file that has shrunk.
- **Test:** `test_exec_watchers.py`, `test_exec.py::test_a_file_that_an_exception_closes_ends_nothing`.
- **Wrong guess:** that a version is harmless if the folder once looked like it. It is not, as `--restart` and retention trust the newest version where the program would have looked further.
