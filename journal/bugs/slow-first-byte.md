# An archive that took over 20 s to answer could not be read through the nodes

**Found by** a tester (a model): T7, `slow-first-byte-fails-reads`.

**Cause.** Each try was cut at 20 s, and the next began from nothing.

**Fix.** After such a try the node doubles its limit, up to 10 minutes and the reader's own timeout. A quick answer resets it.

**Test.** `test_a_reader_with_time_outwaits_a_slow_archive` in tests/system/test_archive_reach.py.

**Not covered then.** [The drain and the log](late-answers-stop-persisting.md).
