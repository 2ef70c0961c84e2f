# `stage` said that a version does not fit while nodes restarted in turn

**Found by** a tester (a model): `stage-is-full-while-nodes-restart`.

**How it showed.** Exit 5 for 96 MiB in an idle buffer of 5 GiB, in 2 of 5 tries.

**Cause.** `stage` took passes that keep fetching for a lack of room. They also do so whenever the segments' owners change.

**Fix.** Only passes under one map count. After 30 passes that never were calm, it exits 6.

**Test.** None in the suites.
