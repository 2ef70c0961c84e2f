# A replaced file kept its old time

- **Found by:** a tester (a model).
- **How it showed:** After `put --base`, the restored file had new bytes and the base's modification time, so it passed for unchanged.
- **Cause:** The block took all the properties of the file that it replaced, for the sake of its mode.
- **Fix:** It gets the time at which the version was opened.
- **Test:** `test_exact_input.py::test_a_file_that_a_put_resizes_has_a_new_time`.
- **Cost:** None. In later versions on that base, the time moves on with each.
- **Open:** A block of the same size is not told from the listed file (`replaced-file-keeps-its-time`), so that fix does not reach it. Its index entry names the transaction that wrote it, but a listing does not pass that on. Comparing it with the list's was written and dropped: transaction IDs are random, so they show no order, and `save --base` also leaves blocks of other transactions, whose times are right. Still to try: look up each such transaction's version, and compare it with the list's.
