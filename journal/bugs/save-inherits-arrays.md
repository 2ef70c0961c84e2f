# `save --base` kept the base's arrays

- **Found by** a tester (a model): F10; `save-on-base-keeps-arrays`.
- **Showed** as step 100's array, given as step 200's.
- **Cause:** `save` erased only the blocks that the folder lacked.
- **Fix:** a saved folder inherits no array.
- **Test:** `test_all_or_nothing.py::test_a_saved_folder_inherits_no_array`.
- **Cost:** adding files to a version with arrays takes `put --base`.
