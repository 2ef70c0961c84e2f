# A run's name with a decomposed accent was "not found"

- **Found by:** a tester (a model), as K30 (`run-name-spellings`).
- **How it showed:** `restore restart` exited 3, on which a script starts afresh.
- **Cause:** Names were compared for slips without Unicode's normalisation.
- **Fix:** They are composed first, by utf8proc.
- **Test:** `test_an_accent_is_the_same_however_it_is_typed` in tests/system/test_run_names.py.
- **Cost:** One more library to build with.
