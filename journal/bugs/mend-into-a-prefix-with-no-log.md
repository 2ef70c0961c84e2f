# A version was persisted again in a prefix that had no log

- **Found by:** a tester (a model), as a lead.
- **How it showed:** An S3 prefix was emptied under a running cluster. A version was drained again, listed as `persisted`, and
  evicted, though no reader of the archive alone could find it.
- **Cause:** A mend looked only at packs. A directory with no log refuses them, but S3 takes them, and so does an older copy.
- **Fix:** A mend starts only when the log has taken the record of the loss. Until then the version is `committed`, and kept.
- **Test:** `test_a_prefix_with_no_log_persists_nothing`.
- **Cost:** A mend waits for one entry of the log. While the log cannot be written, `persist` of a version with a loss waits.
