# A job's next try was told that its committed base was not found

Found by a tester (a model): `stale-refusal-of-a-base`. It came from [an earlier fix](refused-rank-leaves-others-waiting.md).

**How it showed.** Rank 0 was refused a missing base, and rank 1 never asked. The base committed, and both tried again, rank 1 first. It exited 3, and rank 0 waited out the deadline.

**Cause.** The coordinator took the first rank of the next try for a late one of the last, and repeated the old error.

**Fix.** Such a rank waits for the refused one to try again, for half the deadline, [up to 30 s](late-rank-is-told-the-store-is-down.md). A cap of 10 s on that refused tries whose ranks were merely slow to start. Only then is it turned away, and as "refused".

**Test.** `LateBase.*` in tests/unit/commit/ownership_test.cpp. Both fail without the fix.

**Cost.** A rank that really is late waits that long for its refusal.

**Not fixed.** A next try whose ranks come between half the deadline and all of it apart is still refused once: `slow-retry-is-refused-a-base`. Until the other rank comes, the store sees the same calls as from a late rank,
so it must either refuse the one or let the other wait out its deadline.
