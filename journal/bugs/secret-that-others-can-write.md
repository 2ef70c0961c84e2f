# A configuration that every user could change was accepted

- **Found by:** a tester (a model), as K54, by reading.
- **How it showed:** A file of mode 602 with the cluster's secret was used, so any user could redirect its owner's
  checkpoints.
- **Cause:** Only the right to read was checked.
- **Fix:** The right to write is checked too, and nothing overrules that.
- **Test:** `test_a_variable_allows_a_readable_secret_but_no_writable_one` in tests/system/test_security.py.
- **Cost:** None.
