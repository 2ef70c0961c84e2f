# A steady `save` was aborted for making no progress

- **Found by** a tester (a model): F27; `busy-save-misses-deadline`.
- **Showed** as exit 4 on a slow file system.
- **Cause:** reading a batch of small files, and checking the folders, reported nothing.
- **Fix:** every step on every thread does.
- **Test:** `test_exact_input.py::test_a_save_on_a_slow_file_system_makes_progress`.
- **Cost:** none.
