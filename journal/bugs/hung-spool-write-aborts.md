# A write to the spool that hung aborted the version

- **Found by:** a tester (a model), as `hung-spool-write-aborts-the-version`.
- **How it showed:** On a frozen file system, the version missed its deadline although all could be read.
- **Cause:** One thread both wrote and read.
- **Fix:** Reads have a thread of their own.
- **Test:** `test_a_write_that_hangs_keeps_back_nothing_that_can_be_read`.
