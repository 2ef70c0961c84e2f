# A prune of a base in cold storage deleted what a kept version borrowed

**Found by** a tester (a model): T6 and P12, `prune-of-cold-base-over-gap`.

**Cause.** After a recovery over a gap, the data up to an unknown base must stay. The sweep's path for an index that cannot be read did not ask.

**Fix.** Both paths ask `may_lose_data`, in src/node/sweep.cpp.

**Test.** `test_a_cold_base_keeps_what_is_borrowed_across_a_gap` in tests/system/test_archive.py. **Cost.** None.
