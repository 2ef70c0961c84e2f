# A replaced file kept its old time

- **Found by:** a tester (a model).
- **How it showed:** After `put --base`, the restored file had new bytes and the base's modification time, so it passed for unchanged.
  A first fix gave it the time at which the version was opened. That missed a block of the same size, and the time moved on with each heir.
- **Cause:** Nothing in a version said that a put had replaced a listed file, or when.
- **Fix:** The writer notes that in [an empty block](../../docs/formats/files.md), below all the bindings. It reads the base's lists in any case, for the hard links.
- **Test:** `test_exact_input.py::test_a_file_has_the_time_of_the_put_that_replaced_it`.
- **Cost:** One index entry for each replaced file, and the writer holds the base's paths in memory. Versions that were written without the note restore as before.
- **Rejected:** Telling by the transaction in the block's index entry. Those IDs show no order, `save --base` also leaves blocks of other transactions, and a pruned version's time is gone.
