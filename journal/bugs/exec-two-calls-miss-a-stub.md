# Two calls did not find a file under `cairn exec`

- **Found by** a tester (a model).
- **Showed** as ENOENT from `pathconf` and `canonicalize_file_name`, for a checkpoint's file that `stat` and `realpath` found.
- **Cause:** they change nothing, so the list of calls that need a hook did not cover them.
- **Fix:** both have hooks.
- **Test:** `test_a_correct_program_is_saved[asks_about_its_path]` in test_exec_rules.py.
- **Left:** `readahead`, `ioctl` and the calls for extended attributes fail on such a file. Each can fail on a real file system too, and a version holds no such attributes.
