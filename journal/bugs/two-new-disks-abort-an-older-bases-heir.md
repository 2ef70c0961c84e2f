# In an outage, two new disks abort a save on an older base

- **Found by** a developer, as the rest of [a tester's find](two-new-disks-in-turn-abort-an-heir.md).
- **How it showed.** Versions 1 and 2 are persisted, the archive goes away, and two of five nodes get new disks in turn. Version 1 can still be read, but a `put --base 1` exits 4 at its deadline. With one new disk it commits.
- **Cause.** In an outage only the restart point is rebuilt, so the older base has no spare shard. Its heir would not survive another failure unless the archive has the base, and the archive does not answer.
- **Fix.** While a run's restart point is rebuilt in an outage, so are the persisted bases of its open versions. Like the point's, their shards get only the room that is free.
- **Test.** `test_so_does_an_older_base_that_a_save_needs` in `test_last_copy.py`.
