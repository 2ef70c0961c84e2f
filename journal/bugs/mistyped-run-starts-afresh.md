# A mistyped run name was "not found"

- **Found by** a tester (a model): `run-name-near-miss`.
- **Showed** as exit 3 for `melt/`, on which a script starts afresh and makes a second run.
- **Cause:** a name could be any bytes, and nothing looked for a near one.
- **Fix:** a new name is refused if its folded form is that of a run which the caller may read.
- **Test:** `test_run_names.py::test_a_mistyped_name_is_refused_with_the_right_one`.
- **Cost:** two new runs cannot differ only in case, blanks, quotes or extra slashes.
- **Design, and what was rejected:** [one-history.md](../one-history.md).
