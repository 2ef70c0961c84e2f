# Ranks waited out their deadline for one that had been refused

Found by reading: `refused-rank-leaves-others-waiting`.

**How it showed.** Rank 0 was refused a base that committed just afterwards. Rank 1 was let in, and waited for rank 0 until the deadline.

**Cause.** Nothing remembered a refusal for a missing base, or for the limit on open versions.

**Fix.** The coordinator remembers it for the version's deadline, and refuses each other rank once. It forgets it as soon as a refused rank tries again.

**Test.** `LateBase.IsRefusedToAnotherRank*` in tests/unit/commit/ownership_test.cpp.

**Cost.** A rank that comes between another's refusal and its next try [waits half the deadline](stale-refusal-of-a-base.md) for that, and must otherwise try again too. A failover forgets the refusal, and the deadline then ends the version.

**Rejected.** Recording an aborted attempt, as for an unfit base: ranks that wait for the base and try again would need a higher attempt.
