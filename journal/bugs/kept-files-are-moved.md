# `--extra move` moved excluded and kept files

- **Found by** a tester (a model): K18; `excluded-files-are-moved`, `kept-files-are-moved`.
- **Showed** as files that no version had, in a folder that may be deleted at any time.
- **Cause:** `find_extras` did not look inside a folder that the version lacks.
- **Fix:** what is meant to stay does so at any depth.
- **Test:** `test_all_or_nothing.py::test_what_is_kept_stays_at_any_depth`.
- **Cost:** none recorded.
