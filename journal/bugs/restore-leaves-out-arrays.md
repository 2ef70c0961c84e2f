# `restore` left out a version's arrays

- **Found by** a tester (a model): `restore-leaves-out-arrays`.
- **Showed** as a warning and exit 0.
- **Cause:** `restore` writes only files, and only warned of the rest.
- **Fix:** it exits 2, unless `--skip-arrays` is given.
- **Test:** `test_all_or_nothing.py::test_arrays_are_left_out_only_on_request`.
- **Cost:** scripts that want only the files need the flag.
