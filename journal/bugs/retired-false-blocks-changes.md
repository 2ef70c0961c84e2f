# `retired = false` broke `retire` and `add`

- **Found by:** a tester (a model), as G13 (`retired-false-blocks-changes`).
- **How it showed:** The command exited 2 about a draft that did not exist.
- **Cause:** The key was added a second time.
- **Fix:** The old line is dropped.
- **Test:** tests/system/test_member_files.py.
- **Cost:** None.
