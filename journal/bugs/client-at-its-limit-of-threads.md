# A client at its limit of threads was aborted

- **Found by:** a tester (a model), as G7 and G8 (`no-thread-for-lookup-aborts`, `archive-reader-needs-64-threads`).
- **How it showed:** The program was aborted, got a `std::system_error`, or could not read one small version from the
  archive.
- **Cause:** A thread that could not start threw through the library, even where a pool had others.
- **Fix:** `start_thread` throws an IoError that names the limits. A pool that has a thread does without more. A lookup
  with no thread fails that try at connecting.
- **Test:** `test_a_client_at_its_limit_of_threads_names_that` in tests/system/test_hosts.py.
- **Cost:** None.
- **Tried:** G8's script still fails now and then: under `ulimit -v`, the threads that did start can take all the address
  space. This also does not end G6 (`thread-limit-kills-nodes`): a node still dies if a pool needs its first thread after
  others have taken them all.
