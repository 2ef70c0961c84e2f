# A version's deadline started again at each failover

Found by the fault harness: `failover-restarts-the-deadline`. A version with a deadline of 60 s stayed open for up to 209 s.

**Cause.** Only the coordinator's memory had the version's clock.

**Fix.** The copy of an open version that three nodes keep now says how long it has waited for an absent rank, and for the rank that has stalled longest. The next coordinator adds that to its own time.
It first gives such a rank 5 s, since it may have been looking for a coordinator.

**Test.** tests/unit/commit/deadline_test.cpp. Its two `*GoesOnAcrossFailovers` fail without the fix; the others guard against needless aborts.

**Cost.** One small message a second for each open version. A failover still adds its own length and up to 5 s, and a restart of all nodes loses the copies.
