# A secret that a container's platform had mounted could not be used

- **Found by:** a tester (a model), as `mounted-secret-is-refused`.
- **How it showed:** The refusal advised a `chmod` on a read-only mount.
- **Cause:** There was no way to overrule the check.
- **Fix:** `CAIRN_ALLOW_READABLE_SECRET=1` does, and the refusal names it.
- **Test:** `test_a_variable_allows_a_readable_secret_but_no_writable_one` in tests/system/test_security.py.
- **Cost:** None.
