# A run named `/` had questions about the cluster refused

- **Found by:** a developer (a model), when tests/system/test_mount.py failed by the order of its tests.
- **How it showed:** With a run whose name has only slashes, `credential issue` and `cairn log` exited 7.
- **Cause:** Their questions name no run, and that name folds to nothing too.
- **Fix:** An empty name is not checked for its spelling.
- **Test:** `test_no_run_is_taken_for_the_cluster` in tests/system/test_run_names.py.
