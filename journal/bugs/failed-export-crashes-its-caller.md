# A failed export to HDF5 crashed the Python program that had called it

- **Found** by a tester (a model), by reading. Staged with a limit on a file's size: the caller caught the error, and died of SIGSEGV at its exit.
- **Cause:** HDF5 cannot close a file whose writes fail, and its exit handler then crashes. Only the command avoided that, by skipping the handlers.
- **Fix:** HDF5 writes through a file object that keeps failures to itself, and the export raises them after each batch. The command's special exit is gone.
- **Test:** `test_a_program_outlives_a_failed_export` in tests/python/test_export.py.
