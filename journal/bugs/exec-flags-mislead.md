# Flags of `cairn exec` meant something else than they seemed to

- **Found by** a tester (a model): `exec-number-of-a-decimal-name`, `exec-number-takes-the-3-of-3d`, `exec-also-matches-nothing`.
- **Showed** as a restart from 5 for `flow_1.05`, and as side files in no version.
- **Cause:** `{number}` took the last digits, and braces were plain text.
- **Fix:** a decimal, braces and `**` are refused, `.3d` is an ending, and an `--also` that names nothing is reported.
- **Test:** `test_exec_rules.py::test_flags_that_would_mislead_are_refused`.
