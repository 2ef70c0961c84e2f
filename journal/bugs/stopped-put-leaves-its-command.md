# SIGTERM to `put` left its `--command` running

- **Found by** a tester (a model).
- **How it showed.** `put` ended and its version was aborted, but a producer that was not writing just then ran on.
- **Cause.** `put` ended its command only when it failed by itself.
- **Fix.** Once it has started a command, it does so on SIGTERM, SIGINT and SIGHUP too, unless they are ignored, and then dies of the signal. A command that exits 0 on the signal commits nothing.
- **Test.** `test_a_producer_ends_with_a_put_that_is_told_to_stop`.
- **Cost.** One more thread in such a `put`. SIGKILL cannot be served.
