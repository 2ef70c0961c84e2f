# Status did not say that a version waited for room through its job

- **Found by:** the fault harness, in `test_the_promises_hold_under_faults` with seed 4, on the work for 0.4.0.
- **How it showed:** With the archive held, status said for three minutes that repair waited for a version "to commit". One of its ranks had
  never come, yet no deadline ended it. Only letting the drain go on would have, and nothing said so.
- **Cause:** A deadline now stops while the job waits for the drain in another version, here in another run under the same token.
  `name_commit` knew only of the version's own wait for room, and of a lower one's.
- **Fix:** It also says when another version of the job lacks room.
- **Test:** `StatusNamesRoomWhenItsJobsOtherVersionStopsAVersionsDeadline` in tests/unit/commit/standstill_test.cpp.
- **Cost:** None. Jobs on different runs that share a token still count as one job, and so stop each other's deadlines while one waits.
