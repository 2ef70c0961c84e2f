# A relaunch under one token got a stale restart point

Found by a tester (a model): `relaunch-gets-a-stale-pick`.

**How it showed.** Only rank 0 of a launch had asked. Rank 1 of the next launch got a version that was marked unfit, exit 3 from a run that had a version, or an older version whose reader had been killed.

**Cause.** A claimed pick outlived its job. A pick of none passed while all versions were unfit. A reader counted for 10 s after its last word.

**Fix.** When a job has no process left, its picks are no longer claimed: if all ranks had had one, the next launch gets a new one, and otherwise an unfit one is refused. None passes only while the run has no version.
A late rank gets an older version only once a reader of it has been heard from since that rank asked.

**Test.** `ANewLaunchUnderAnOldTokenSeesTheMark` and `ARankThatTheLastLaunchNeverReached*` in tests/unit/commit/protocol_test.cpp; `ALateReader*` and `NoVersionIsNoAnswer*` in picks_test.cpp.

**Cost.** A late rank beside a live writer waits up to 3 s, and up to 10 s for its refusal if the reader is dead or paused.

**Not fixed.** A relaunch that comes while the old job may still return (1 s after a crash, a lease after a failover) cannot be told from its late ranks.
