# Output that did not arrive gave exit 0

- **Found by:** a tester (a model), as F19 (`get-over-quota-exits-0`).
- **How it showed:** `get > FILE` succeeded with half the bytes, on a file system that reports a full quota at the
  close.
- **Cause:** Standard output was flushed, but never closed.
- **Fix:** Each command ends by closing a copy of it.
- **Test:** `test_output_that_fails_only_at_the_close_fails_the_command` in tests/system/test_hosts.py.
- **Cost:** Two system calls.
