# "Persisted" was believed, not checked

**Found by** a tester (a model): T10, T1, O1, O2 (`drain-into-an-empty-bucket`, `one-node-drains-to-another-archive`, `archive-moved-by-restarts-in-turn`,
`one-node-has-another-prefix`), and later `heir-persisted-after-its-base-is-lost`.

**How it showed.** Packs went to another place, or vanished during the drain. The version entered the log, and `evict` or a rule then took the last copy.

**Cause.** The log's entry rested on the word of the nodes that had drained, and on a look at borrowed packs from the drain's start.
Comparing urls, and draining again after a failure of the log, covered the first four scripts but not the cause.

**Fix.** The node that writes the entry first looks for every pack, own and borrowed, and its size in its own archive (`PackChecker::find_unwhole`). It appends nothing if
one lacks, and that version drains again. A share that is tried again is refused by a node whose log is behind. This replaces draining all again after a failure.

**Test.** `test_a_pack_that_fails_before_the_entry_is_drained_again` and `test_an_heir_whose_base_goes_during_its_drain_is_not_persisted` in tests/system/test_in_doubt.py.

**Cost.** A `HEAD` for each pack, beside the entry's first requests. Beyond 256 packs, S3 is listed instead. One node reads the whole segment table, and the log waits for that. Tasks have new fields.
