# A restore stopped midway in a folder with the sticky bit

- **Found by:** a tester (a model), as `restore-stops-midway-in-a-sticky-folder`.
- **How it showed:** The folder mixed two versions, and its owner was shut out.
- **Cause:** Only the folders' write permission was checked.
- **Fix:** The plan checks each name that is to be replaced or moved aside there, before a staging folder exists.
- **Test:** `test_a_sticky_folder_is_refused_before_anything_moves`.
