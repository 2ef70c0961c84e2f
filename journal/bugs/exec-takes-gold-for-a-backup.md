# `cairn exec` took `gold.rst` for a backup

**Superseded** in release 0.7.0 where it guesses a checkpoint's end, or calls a bug open: `exec` now [commits only on proof](../exec-proofs.md).

- **Found by** a tester (a model).
- **Showed** as versions that kept the name `tmp.rst`.
- **Cause:** "old" counted at the end of any word.
- **Fix:** it must begin a word, or begin where the two names part, as in `chk` and `chkold`.
- **Tests:** `Renaming.OnlyAWordOfItsOwnMakesABackup`, and `test_a_checkpoint_gets_its_last_name` in test_exec_rules.py.
