# A second job took a live job's run

Found by testers (models): C10 `rival-wins-when-a-home-stops`, C4 `rival-wins-after-restart` and `rival-wins-after-failover`, and G12 `short-lease-lets-rival-in`.

**How it showed.** While a node stopped, the coordinator changed or all nodes restarted, a job that had not asked to take over got the run, and the live one was fenced for good.

**Cause.** The owner counted as dead while it moved between homes, and 2 s after a failover. A lease of 100 ms lapsed between two heartbeats.

**Fix.** A rival waits for as long as the owner may return: a second after a connection closes without a goodbye, and a lease after a new coordinator takes office. So that a job which has long ended
delays nobody, the run's record says whether a program may still hold it. A client whose home is gone goes on searching between its heartbeats. The shortest lease is 1 s.

**Test.** `Ownership.Outlasts*` and `Ends*` in tests/unit/commit/ownership_test.cpp; the first three tests of tests/system/test_owners.py.

**Cost.** The next job waits 1 s after a crash, and up to a lease if the coordinator changed too. One more catalog write when a program lets go of a run. `RunRecord` has a new field.
