# Deadlines ran while the store was what a version waited for

- **Found by:** a tester (a model), as C9, C16 and C12 (`waiting-for-room-costs-other-version`,
  `rank-in-line-misses-deadline`, `repair-of-base-aborts-heir`).
- **How it showed:** Versions were aborted while their job waited for the drain in another version, while their shards
  were in line at slow disks, or while their base was being repaired.
- **Cause:** Only a wait for room or for failing nodes, in the version itself, stopped the clock.
- **Fix:** Each of these waits is excused while something moves: while there is something to drain, while any node's
  shards grow, or while what repair owes a node shrinks. Otherwise the deadline runs as before.
- **Test:** `tests/unit/commit/standstill_test.cpp`.
- **Cost:** A flag in a rank's report. A rank that stalls in one version is found later while its job waits for the
  drain in another.
