# A `put` on a saved folder left a version that could not be restored

- **Found by:** a tester (a model), as `put-on-a-folder-spoils-the-restart-point`.
- **How it showed:** After `put ./input.cfg=FILE --base restart`, every restore exited 2.
- **Cause:** Only the restore checked that keys can be paths.
- **Fix:** The writer checks them against a base that has files, so all languages do. It does not see a clash between
  two ranks' new keys, or with a folder that only earlier puts made.
- **Test:** `test_a_put_leaves_a_saved_folder_restorable`.
