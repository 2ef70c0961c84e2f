# A change of an excluded name aborted a save

- **Found by** a tester (a model): `excluded-file-aborts-save`, `excluded-log-between-ranks`.
- **Showed** as exit 4, with advice to exclude DIR itself.
- **Cause:** a folder's times stood for its names, and they change with excluded ones too.
- **Fix:** each folder is listed again at the end, and compared by its names.
- **Test:** `test_changing_files.py`: `test_excluded_names_may_come_and_go`, `test_other_names_may_not`.
- **Cost:** a `save` of 30,000 small files took 0.621 s, against 0.617.
- **Design, and what was rejected:** [all-or-nothing.md](../all-or-nothing.md).
