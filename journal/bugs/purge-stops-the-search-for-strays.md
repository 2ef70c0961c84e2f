# After a purge, the search for stray packs kept failing

**Found by** a developer (a model), in [a check of the promises](../promise-check-register.md): K60.

**How it showed.** A purge took a kept version that borrowed from a pruned one. Status then said "the search for stray packs failed" for ever, and the search ran every 5 s.

**Cause.** The kept version's index says which of the pruned one's packs are needed, and it was gone.

**Fix.** That is an answer, not a failure: all of those packs are spared, as the index may be put back. They go once the purged version is pruned.

**Test.** `test_the_search_for_strays_spares_what_a_purged_heir_may_borrow` in tests/system/test_lost_packs.py. **Cost.** None.
