# Two restarts under `cairn exec` failed every time

- **Found by** a tester (a model): `exec-is-refused-after-a-put-without-a-step`, `exec-leaves-empty-folders-of-later-checkpoints`.
- **Causes:** after a note with no step, the job counted from 1 again. And a later checkpoint's folder was spared for its `--also` file, which the restart then moved aside.
- **Fixes:** the job takes the last step on the line, and folders that the move empties go, unless the version knows them.
- **Tests:** `test_steps_go_on_after_a_note_that_has_none` and `test_a_side_file_keeps_no_later_folder` in test_exec_rules.py.
