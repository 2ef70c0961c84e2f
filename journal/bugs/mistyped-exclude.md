# A mistyped `--exclude` saved what it was meant to leave out

- **Found by** a tester (a model): `mistyped-exclude`.
- **Showed** as a warning, exit 0, and a secret key in the newest version.
- **Cause:** a pattern that matched nothing drew only a warning.
- **Fix:** one without a wildcard must match, or `save` exits 2.
- **Test:** `test_all_or_nothing.py::test_a_name_to_exclude_must_be_there`.
- **Cost:** a name that may be absent is written as `'cor[e]'`.
