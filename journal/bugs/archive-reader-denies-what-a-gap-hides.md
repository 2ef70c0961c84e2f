# A reader of the archive alone said "not found" of persisted versions

- **Found by** a tester (a model).
- **How it showed.** `archive-reader-denies-a-version-after-a-gap`, `archive-reader-forgets-an-unaccepted-gap`.
- **Cause.** An open reader took one absent entry for the log's end, for up to 10 s. And it ignored `doubted_gap`, so a mend ended its doubt.
- **Fix.** It proves the end before every listing and every "not found". It shares the cluster's `check_gap`, and `--accept-gap` causes an entry.
- **Tests.** `test_a_reader_that_is_open_denies_no_version_*`, `test_a_reader_keeps_a_mended_gap_in_doubt_*`.
- **Cost.** Such a question takes about a dozen requests in place of one.
