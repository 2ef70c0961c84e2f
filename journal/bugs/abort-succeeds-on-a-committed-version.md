# `abort` succeeded on a version that had committed

- **Found by** a tester (a model): CO4, CO6, `abort-succeeds-on-a-committed-version`.
- **How it showed.** A rank was paused through a restart of all nodes, and its replacement committed the version. Its `abort` then returned as if it had worked.
- **Cause.** Any failure of the writer passed for an abort, also "committed with another process as this rank".
- **Fix.** The writer notes that ending, and `abort` is refused for it.
- **Test.** `test_its_abort_is_refused`.
