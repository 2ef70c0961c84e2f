# `cairn exec` dropped a checkpoint that no meeting followed

**Superseded** in release 0.7.0 where it guesses a checkpoint's end, or calls a bug open: `exec` now [commits only on proof](../exec-proofs.md).

- **Found by** a tester (a model): `exec-checkpoint-waits-for-no-meeting`, `exec-exit-drops-*`, `exec-script-saves-nothing-with-exit-0`.
- **Showed** as a restart from an earlier step, after exit 0 or a kill. GROMACS saved nothing on one rank.
- **Cause:** only the program's own barriers committed, and the exits checked only for a commit that had begun.
- **Fix:** [watchers](../exec-watchers.md) commit it. Every exit and `exec` call waits for them, and turns 0 into 4 if something is unsaved.
- **Test:** `test_exec_watchers.py`, and the habits `never_meets` and `aborts_with_0` of `test_exec_differential.py`.
