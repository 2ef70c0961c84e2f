# A `put` over a folder of folders left a version that could not be restored

- **Found by** a tester (a model): `put-on-a-folder-of-folders-spoils-the-restart-point`.
- **Cause:** the check looked below the key only for listed files and links, and skipped a tree that had no file.
- **Fix:** it also looks for listed folders, and for blocks that earlier puts have added.
- **Test:** `test_a_put_replaces_no_folder_that_holds_anything` in test_restore.py.
