# A rank's new process completed a version of an earlier try

Found by a tester (a model): `respawn-lets-two-tries-mix` and `look-first-lets-a-new-process-in`.

**How it showed.** One rank was started anew under its job's token and attempt, and called `restart`. Its part then committed beside those that the others had saved before they went back.

**Cause.** The new process got the pick's old ID, and so did the ranks that went back to join it. And a round that a rank had missed by `peek` let any later process of it pass an open version.
Both came from counting [missed rounds](ranks-that-ask-twice.md) in memory, without knowing which process had called.

**Fix.** The catalog has each rank's restarts: how many processes, how many further calls, and the last process and pick (`src/commit/tries.cpp`).
A process that replaces one which had the pick waits for open versions and makes a new pick, unless it only matches another rank's. As the counts are stored, a failover between repeated calls no longer aborts saves.

**Test.** `TwoRanks.ANewProcess*`, `EachMayRestartTwiceAcrossFailovers` and `Restarts.OfNewProcesses*` in tests/unit/commit/picks_test.cpp; `test_a_new_process_*` in tests/system/test_tries.py.

**Cost.** Each rank's `restart` writes a record of about 100 bytes, which the job's next commit deletes. After one rank is replaced, saves abort until the others have called `restart` too.
On one crowded machine with six nodes, 1,000 ranks restarted in 0.26 s, against 0.23 s before (medians of five).

**Rejected.** A new ID for every round, with the callers in memory: after a failover, the repeat of a call whose answer was lost would look like a new process, and one ordinary fault would abort every save.
