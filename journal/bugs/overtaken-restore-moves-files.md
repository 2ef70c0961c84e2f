# An overtaken restore moved the other's files

- **Found by:** a tester (a model), as `overtaken-restore-moves-files`.
- **How it showed:** A restore was paused, another completed, and the first then moved the other's files aside. The folder looked complete. Where it had a folder for the other's file, it deleted that.
- **Cause:** A later restore fences an earlier one by removing its tree. That stopped moves into the target, but not out of it.
- **Fix:** Files leave the target by a path that passes through the tree, so the one call that moves them fails once that is gone. No check before the call could do that.
- **Test:** `test_restore_meeting.py::test_an_overtaken_restore_takes_no_file_away`.
- **Cost:** None. An overtaken restore can still remove an empty folder where its version has a file, or set a folder's times and mode.
