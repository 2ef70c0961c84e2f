# Ranks that asked twice for the restart point could not save

Found by a tester (a model): `second-look-stalls-the-job` and `one-version-two-picks`.

**How it showed.** Each rank called `peek` and `restart`, or restored twice, and a late one waited for the version that waited for it. Ranks that each called `restart` twice, or joined a respawned rank, had every save aborted.

**Cause.** One call of a late rank stood for all the rounds that it had missed, so its next call counted as a new launch, or as going back. A rank that joined a new process's round replaced the pick.

**Fix.** The coordinator counts the rounds that each rank has missed, and lets it make them up without a wait or a new pick. A rank that has not been in a respawned rank's round joins it.
Both hold only while the pick is the newest fit version and the rank has joined no open version.

**Test.** `ALateOneMayLookFirst*`, `EachMayRestartTwice*` and `OneGoesBackToJoin*` in tests/unit/commit/picks_test.cpp.

**Cost.** The counts were in memory, and are [now stored](new-process-joins-an-earlier-try.md). If one rank alone has called `restart` twice, and all go back to the same version before another has begun one,
that rank's call counts as made up: the saves abort, or mix two tries if the first rank saves before it has gone back.

**Rejected.** Keeping the pick's ID while its version is unchanged would let any rank that has not gone back share a version with one that has.
