# A damaged entry of the log was neither seen nor mended

**Found by** a tester (a model): T5, P3 and K61, `verify-passes-damaged-log`.

**How it showed.** `verify` exited 0 and status was healthy, while nothing could be read from the archive alone.

**Cause.** Both only listed the entries' names.

**Fix.** Both read the log as a recovery does. The audit deletes an entry whose checksum is wrong in two reads, and mends the gap from the catalog.

**Test.** `test_a_damaged_entry_of_the_log_is_told_and_mended` in tests/system/test_in_doubt.py.

**Cost.** Each audit and `verify` reads one volume for 128 entries, and up to 127 single ones.
