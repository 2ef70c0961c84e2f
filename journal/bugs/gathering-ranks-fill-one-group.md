# Every 64th rank wrote to the same group

- **Found by:** a tester (a model).
- **How it showed:** A job of 2,048 ranks gathered its state on every 64th. A version of half the buffer was aborted while 29 of 64 nodes were empty.
- **Cause:** A large job's rank keeps one group for its first pack, to spare connections. That group was its number modulo the groups.
- **Fix:** Each round of the groups starts at a hashed offset, so consecutive ranks still spread exactly. A rank keeps its group only while that is under half full.
- **Cost:** In a buffer that is over half full and uneven, such ranks open connections to a second group.
- **Test:** `RanksOneStrideApartStartInManyGroups` and `ALargeJobsRankLeavesAGroupThatIsFillingUp` in `tests/unit/client/placement_test.cpp`.
