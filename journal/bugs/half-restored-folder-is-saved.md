# A half-restored folder could be saved

- **Found by** a tester (a model): F5; `save-of-unfinished-restore`.
- **Showed** as a mix of two steps that became the restart point, with `--exclude '.*'` or from the folder above.
- **Cause:** the scan looked for the mark after the patterns, and only at the top.
- **Fix:** it tests every name first.
- **Test:** `test_restore_meeting.py::test_an_unfinished_restore_is_never_saved`.
- **Cost:** none.
