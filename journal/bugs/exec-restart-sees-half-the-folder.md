# A restart under `cairn exec` saw another folder than the commit had

- **Found by** a tester (a model): `exec-restart-lacks-the-older-checkpoint`, `exec-also-keeps-later-files`, `exec-also-leaves-newer-notes`, `exec-puts-back-note-too-late`, `exec-stops-on-fewer-ranks`, `exec-removes-new-folder-after-a-crash`, `exec-cannot-restart-through-a-link`, `exec-reads-own-checkpoint-after-prune`.
- **Showed** as the note of step 3 beside the state of step 2, and as runs that could never go on.
- **Cause:** a version knew only its new files.
- **Fix:** it records the older files' names, the patterns and the links too. A restart lays those out, and moves later side files aside. A note that was read before it went back stops the job once. A pruned file cannot be opened, but can be deleted.
- **Test:** those of `test_exec_rules.py` on restarts.
