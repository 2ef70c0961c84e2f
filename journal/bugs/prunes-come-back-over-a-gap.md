# Prunes came back over a gap

- **Found by** a tester (a model): S19, `prunes-come-back-over-a-gap`.
- **How it showed.** Of 1,099 pruned versions whose deletion hung, 75 were listed again after a recovery.
- **Cause.** Later entries repeat at most 1,024 such prunes.
- **Fix.** A prune also rewrites the copy of the version's record, which stays as long as its index. Over a gap, the copies of all earlier versions are read.
- **Test.** `Surviving.ACopyOfARecordShowsAPruneThatAGapHides`, and `test_more_prunes_than_an_entry_repeats_hold_over_a_gap` in tests/system/test_lost_entries.py.
- **Cost.** One small upload for each pruned version.
