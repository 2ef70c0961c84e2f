# Where time stamps have whole seconds, a file was saved in two states

- **Found by** a tester (a model): `whole-second-stamps`, `folder-within-one-tick`.
- **Showed** as exit 0 from `save` and `put`, with a file's first byte of one state and its last of the next.
- **Cause:** a granted lease was taken to mean that any later write changes the stamp. One in the same tick does not.
- **Fix:** one whole tick passes between taking the stamps and reading. Folders are compared by their names.
- **Test:** `test_changing_files.py::test_time_stamps_of_whole_seconds`.
- **Cost:** 1 or 2 s more for each command on such a file system, as on Lustre. None was measurable elsewhere.
- **Design, and what was rejected:** [all-or-nothing.md](../all-or-nothing.md).
