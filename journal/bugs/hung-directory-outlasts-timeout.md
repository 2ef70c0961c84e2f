# A directory that hung outlasted the timeout

- **Found by:** a tester (a model), as `hung-directory-outlasts-timeout`.
- **How it showed:** `get --archive DIR --timeout 3s` never ended.
- **Cause:** The patience was checked only between calls to the file system.
- **Fix:** A reader of the archive alone makes each such call on a thread that it can leave behind, and says "unavailable" when its patience ends. That holds for every command and library.
- **Test:** `test_timeouts.py::test_a_directory_that_hangs_is_unavailable`.
- **Cost:** A thread for each call and one more copy of the bytes. About 512 threads can stay hung, and further calls then fail at once. One read or listing that takes longer than the timeout now fails. A process that can start no thread waits as before.
