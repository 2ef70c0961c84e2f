# A prune just after a failover took a version that was being restored

Found by reading, when [readers were first spared](../restart-rule.md). The restore then exited 6.

**Cause.** Only the coordinator's memory knew of readers, and they speak every 3 s.

**Fix.** The catalog has the versions that are being read. A new coordinator gives their readers the usual 10 s to be heard.

**Test.** `TwoRanks.ANewCoordinatorKnowsWhatIsBeingRead` in tests/unit/commit/picks_test.cpp; `test_a_restore_is_spared_by_*` in tests/system/test_owners.py. Both fail without the fix, and the second passed ten runs of ten with it.

**Cost.** One catalog write when a version's first reader comes, and one when its last leaves.

**Rejected.** Holding back all prunes after a failover would delay those of runs that nobody reads.
