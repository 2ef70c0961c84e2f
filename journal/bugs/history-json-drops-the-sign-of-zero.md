# `history --json` printed -0.0 as 0

- **Found by:** a tester (a model), on the work for 0.4.0.
- **How it showed:** As the title says.
- **Cause:** The value's text was parsed as JSON, where -0 is an integer.
- **Fix:** That text is given as a real.
- **Test:** tests/python/test_lists.py.
- **Cost:** None.
