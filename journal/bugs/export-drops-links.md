# `export` left out symbolic links and empty folders

- **Found by** a tester (a model): `export-drops-links-in-silence`.
- **Cause:** it went by the list of blocks, which has only files.
- **Fix:** both become groups, and a link's has its target as an attribute. HDF5's own soft links were rejected, as Zarr has none, and a target may lie outside the folder.
- **Test:** `test_links_and_empty_folders_become_groups` in tests/python/test_export.py.
