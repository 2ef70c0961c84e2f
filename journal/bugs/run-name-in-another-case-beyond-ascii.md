# `étoile` was a new run beside `Étoile`

- **Found by:** a tester (a model): `run-name-in-another-case-beyond-ascii`.
- **How it showed:** `restore` exited 3, so the job started afresh.
- **Cause:** Only A to Z were folded.
- **Fix:** utf8proc folds the case, in the call that composes accents.
- **Test:** `test_an_accent_is_the_same_however_it_is_typed` in tests/system/test_run_names.py.
