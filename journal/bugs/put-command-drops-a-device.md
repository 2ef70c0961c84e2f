# `put --command` took a device for empty

- **Found by:** a tester (a model), as `put-command-drops-a-device`.
- **How it showed:** With data on a terminal, `gzip -f` committed the compression of nothing.
- **Cause:** Every character device was replaced by `/dev/null`.
- **Fix:** Only the null device is empty. Any other is treated as a pipe is.
- **Test:** `test_exact_input.py::test_a_device_is_not_taken_for_empty`.
- **Cost:** At a terminal, a command that reads an input which it does not need, as `ssh` does, must say `</dev/null`.
