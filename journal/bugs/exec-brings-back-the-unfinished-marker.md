# Under `cairn exec`, a deleted marker stayed in its version

**Superseded** in release 0.7.0 where it guesses a checkpoint's end, or calls a bug open: `exec` now [commits only on proof](../exec-proofs.md).

- **Found by** a tester (a model).
- **Showed** with an empty `chk.unfinished` that the program deletes after the barrier. Each restart discarded a whole checkpoint.
- **Cause:** a marker that came straight after a commit had the checkpoint saved again, and one that went did not.
- **Fix:** both do, unless `--end` names the file. If no bytes are left, nothing is saved, and the deletion counts as that of a bad checkpoint.
- **Test:** `test_a_deleted_marker_leaves_its_checkpoint` in test_exec_rules.py.
- **Cost:** such a program saves each checkpoint twice.
- **Limit:** a marker that has bytes, or that goes over 2 s later, stays.
