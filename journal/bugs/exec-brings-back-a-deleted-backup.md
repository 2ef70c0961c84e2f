# Under `cairn exec`, a deleted backup was in a restart's way

**Superseded** in release 0.7.0 where it guesses a checkpoint's end, or calls a bug open: `exec` now [commits only on proof](../exec-proofs.md).

- **Found by** a tester (a model).
- **Showed** as ENOTEMPTY when `chk` became `chk.old`, in every restart.
- **Cause:** a restart sees the folder as at the commit, and the program deleted `chk.old` just after that.
- **Fix:** until a job's first commit, a folder that has only older checkpoints' stubs gives way to [most renames](exec-guesses-too-widely.md). Their versions keep the bytes.
- **Rejected:** saving again after each deletion, which would double the saves of most programs.
- **Test:** `test_a_backup_that_was_deleted_is_in_no_renames_way` in test_exec_rules.py.
- **Limit:** the restart still sees that folder, so a `mkdir` of its name fails.
