# Under `cairn exec`, an early sign saved half a checkpoint, or a temporary name

**Superseded** in release 0.7.0 where it guesses a checkpoint's end, or calls a bug open: `exec` now [commits only on proof](../exec-proofs.md).

- **Found by** a tester (a model): `exec-saves-each-wave-as-a-checkpoint`, `exec-saves-temporary-name`, `exec-commits-file-closed-by-an-error`, `exec-commits-half-when-a-marker-is-deleted`, `exec-takes-deleting-a-marker-for-the-end`.
- **Showed** as a restart point with half of the ranks, or with `chk.tmp`.
- **Cause:** nothing looked at what followed a commit, and Fortran's way to delete a marker looked like touching it.
- **Fix:** a second turn of other ranks stops the job, and marks the first unfit. A late rename saves the checkpoint again, and a name with a word such as `tmp` then holds later commits. A marker that is opened and deleted gives no sign.
- **Test:** `test_exec_rules.py::test_nothing_commits_under_a_name_that_has_proved_temporary` and `deletes_its_marker_first`; the habits `waves` and `closes_then_renames`.
- **Wrong guess:** that gfortran closes and then deletes. It deletes first, so the first fix passed its test and failed the script.
