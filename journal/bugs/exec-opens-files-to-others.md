# A restart under `cairn exec` opened files to other users

- **Found by** a tester (a model): `exec-opens-files-to-others`.
- **Showed** as a folder of mode 700 made with 755, and a file of mode 640 given to another group.
- **Cause:** it set modes without groups, ignored folders, and saved an access list's mask as the group's rights.
- **Fix:** it uses the code of `save` and `restore`. The folders above a checkpoint had the same hole, and are recorded too. A second tester found that a reused file kept its access list, whose mask the saved mode opened; such a file is now replaced.
- **Test:** `test_exec_rules.py::test_a_restart_opens_nothing_to_others`.
