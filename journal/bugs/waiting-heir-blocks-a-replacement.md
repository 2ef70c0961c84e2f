# A finished version that waited for the archive was never repaired

- **Found by** a tester (a model): `waiting-heir-blocks-a-replacement`.
- **How it showed.** In an outage, a save on an evicted base waited. `cairn wait` after a replacement then waited with it.
- **Cause.** `OpenRepair` left every finished version at the head of its run to the commit's own repair. That starts only if the version could not survive a failure.
- **Fix.** It leaves one alone only while that repair runs, or while the version waits for nothing else: not for its base, a prune or its index's room.
- **Test.** `test_an_heir_that_waits_for_the_archive_is_repaired_meanwhile`. The other two waits have no test.
