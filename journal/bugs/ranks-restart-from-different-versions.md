# Ranks of one job restarted from different versions

Found by testers (models): R2 `restart-differs-in-one-store`, R3 `take-over-restore-splits-ranks`, R7 and P22 `many-restores-split-a-job`, P23 `restart-of-none-not-remembered`, C2 `second-restart-splits-ranks`,
C3 `restart-beside-own-commit`, C14 `restart-misses-a-fit-mark`, L3 `second-restart-after-reconnect` and S22 `restart-repeated-after-a-failure`.

**How it showed.** With no error, two ranks got two versions, or one got an unfit version or none.

**Cause.** Each `Store` counted its own rounds, and the coordinator guessed from the count, or from the job's live processes, whether a call was late or new.

**Fix.** [One rule](../restart-rule.md) in the coordinator, for `restart` and `peek`.

**Test.** tests/unit/commit/picks_test.cpp, which also tries random orders; `test_ranks_of_one_store_*` in tests/python/test_restarts.py; `test_a_late_rank_does_not_restore_*` in tests/system/test_owners.py.

**Cost.** Two catalog writes and one more round trip for a job of several ranks. New catalog keys, `pick/`, and new queries. Several ranks that are launched again under an old token after a mark,
with no commit since their last restart, are refused.
